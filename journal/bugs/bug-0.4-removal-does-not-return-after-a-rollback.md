# A removal did not return after a rollback

**Found by** a model that checked a record of requests against the promises. A rollback lost a link and then a removal. The devices that held both could not send for three days.

**Cause.** No era announces a rollback, so both facts came back as late ones. The link opened a dispute, in which a removal by one device is pending. The other device already took the target to be out, and so could not vote.

**Fix.** A dispute with no open vote and no voter out does not hold up a lost removal of one voter. The target keeps its vote for three days, so a thief gains only what a first removal always gives.

**Test.** `a_link_and_a_removal_return_after_a_rollback`. **Cost.** None.

**A second form.** A further lost removal, or that of a device whose link was lost too, stayed pending. It now returns once a voter other than its author brings it, unless a vote is open against someone else. A target that has a vote keeps it.
Counting that voter's bringing as a vote would have let a thief use an unwitting device to end the dispute. The tests are named `returns_after_a_rollback`.

**Left open.** If only its author holds such a removal, it waits like any second removal by one device.
