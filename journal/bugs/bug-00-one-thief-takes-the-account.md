# One stolen device took the account

**How it showed.** Under the default policy, a thief with one device of three removed the other two, and then linked its own
alone. After a restore, a device that had been removed did the same, and its lost removal never came back.

**Cause.** One signature removed a device, and each threshold sank as the account shrank. A lost removal was judged as a new one,
so it was refused once its author was out.

**Fix.** The store lets one device remove only one other at once. Further removals bar their targets and wait for three days, in which the others can
outvote it (S7). A lost fact comes back with the cluster's receipt (S8). [One device is not the account](../decisions/one-device-is-not-the-account.md) has the
design and what it leaves, and [another entry](../decisions/standings-and-bars.md#bars-that-can-be-lifted) says how a bar holds.

**Tests.** `a_thief_with_one_device_does_not_take_the_account` runs seeded stories, and two tests check that those fail without S7 and without S8.
`a_barred_device_is_told_why_and_catches_up_once_the_others_outvote_the_thief` and `a_new_removal_does_not_pass_for_a_lost_one` are
scripted. In the browser, "a removed device and a barred one outvote the thief".

**Cost.** `device remove` can exit 5, and a lone survivor needs the shares or three days to link again. The protocol has votes, bars and receipts.
