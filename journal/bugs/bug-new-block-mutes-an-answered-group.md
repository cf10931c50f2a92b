# A block muted a group that a linked device had written in

The independent check of the promises found it, on real processes.

**How it showed.** In the check of the promises, with no fault. Someone wrote in a group on a linked device, and blocked
its founder. `sync` then exited 0 without the other members' messages. Version 0.2.0 had no muting.

**Cause.** Only an unanswered group is muted. To find an answer, the group's shard asked the devices of the account's
standing. But a standing is told when keys change, so it lacks the devices that were linked since.

**Fix.** The shard asks the devices that have written on it, which it lists anyway in order to bar them. Marking the answer
as each message is saved would have put a read on the path of every send.

**Test.** `having_written_on_a_linked_device_keeps_a_group_from_being_muted` in `crates/sim/tests/cluster/requests.rs`. Its first
form passed without the fix. It fails once the reader has synced between the block and the message, as the first case did.

**Cost.** A seek for each of the account's devices, when the question is asked. No format changed.

## Attempts to break it

Seven accounts answered a group in different ways, and blocked its founder. They wrote on a linked device, or on one that
was then removed, or before a recovery, or before being removed and added again, or only after the block. One accepted the
group, and one only reacted. In each, `sync` then printed another member's message.
