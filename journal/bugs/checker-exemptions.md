# What the checkers excused

A model review of 0.2.0 listed twelve places where a checker looked away, and most hid a bug. This is what became of each.

| Exemption | Now |
|---|---|
| A keyed send could be refused and yet be stored. | Gone. Only a later try under the key may save it. |
| A `key_check` that was null on all devices counted as agreement. | Gone. The judge demands a key on each device, and a planted record shows that it can fail. |
| Any command of the black-box check may exit 1. | **Kept.** Under faults, 1 is the documented code of a refusal. Sends, and the changes that the check waits for, are judged by their answers. |
| The black-box check pauses sending and churn for a restore. | Kept there. The simulator's modes `restores`, `aftermath` and `follows` restore in the middle of sends and changes. |
| Chaos never retires the first node. | **Kept.** The manual says that one address of a cluster file has to last. `device use-cluster` has tests of its own. |
| Chaos harmed one disk at a time, and had no restore, power loss or failed fsync. | It has restores. Power loss and I/O errors are in the simulator and the storage tests. It still harms one disk at a time, which is what three replicas survive. |
| The lab keeps a device online until its sends are saved, and delays a removal for them. | Kept, since the lab times deliveries. The simulator does neither. |
| The simulator did not check order across conversations over a lost cache or a rewind. | Gone. |
| It allowed a gap in any log that had a leaving. | Gone. Entries may be missing only while a group has no members, when no reader is given them. `a_gap_is_noticed_although_someone_has_left` shows that the check can fail. |
| Its restore stories skipped every group whose creator had left, and had no thieves, device changes or node faults. | The modes `aftermath` and `thieves` have those. With the skip taken out, 84 of 1,000 stories failed at `53d1cd1`, and 23 of 600 after [the next fixes](bug-60-departed-admin-returns.md). **Partly kept:** such a group gets a weaker check if a restore lost a joining there, or a departed admin made one. |
| It recovers an account with a thief before it checks, and allows a placeholder where every seat is spoiled. | Kept in `devices`, where a thief may rightly hold an account of one or two. The mode `thieves` checks who ends up with it. No one has the key of such a placeholder. |
| A test waits out a gateway's shared copy of the facts. | Kept, [for its reason](model-review-tests.md#a-test-that-passed-by-its-seed): it takes a store that both forges and withholds a removal. |

The review also noted that frames between nodes, files on disk, seals, links and the app's notes are [not fuzzed](../decisions/fuzzing.md). That is still so.
