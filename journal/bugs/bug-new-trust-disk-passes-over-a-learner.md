# `trust-disk` passed over a learner that had the saved messages

## How it showed

An independent model tester stopped one voter, saved 30 messages, and began to replace that voter. The other two voters died
before the learner was promoted, and the stopped voter returned. `trust-disk` went on from that voter, so the 30 messages were
lost, although the learner had them and answered throughout. The manual says that the best replica that answers goes on. The
learner then refused every copy, which had [another cause](bug-new-given-up-history-returns.md).

## Cause

Only voters' logs were compared, and only a voter could strike out the others. That is right while a majority is left, because
a majority has all that was saved. It is wrong once an operator's word replaces the majority.

## Fix

On an operator's word, a member whose log is better than every voter's that is left makes itself a voter, and strikes out the
lost voters, provided that no one leads. It then puts those changes into the log. A voter that hears of such a log strikes out no one, and if it
was in doubt, it votes for no shorter log. A learner with no voter left goes on in the same way.

The first version failed its own test. The learner sent a voter a copy whose list already had the promotion. That voter came to
lead, and saw nothing to put into the log, so the learner was a learner again after a restart, for good. A copy now
carries the members as the log has them, and a leader does not hand over until the log has its changes. Voters that were struck out were open to the same fault.

## Tests

`a_learner_that_has_the_best_log_goes_on_in_place_of_a_lost_majority` and
`a_learner_that_has_the_best_log_goes_on_beside_voters_on_old_disks` are in `crates/replica/tests/sim/identity/leaps.rs`. Both
fail without the fix. The tester's script now keeps all 30 messages, and the cluster becomes whole with new disks.

## Cost

If `trust-disk` is given one node's name, and a learner on another node has a better log, the shard goes on waiting until that
node gets the word too. It was already so for a voter with a better log. A copy that has not ended is no replica, and still counts for nothing.
