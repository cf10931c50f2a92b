# Commands assumed what only the operator can know

**Found by** a model that checked the known issues. Three faults had been filed as limits.

| How it showed | What the command had assumed | It now needs |
|---|---|---|
| Two old nodes restarted after a restore, out of the new nodes' reach, and saved messages that were lost. `trust-disk` allowed the same. | A silent node stays off. | `--off NAMES` |
| A restore from copies of the operator's folder and the backup used an earlier restore's `seq`s again. | The folder has seen every era. | `--missed COUNT` |
| A copy of the folder from just after `init`, which is when most people make one, founded a second cluster. | No other copy has founded. | `cluster wait --found` |

**Cause.** Each argument showed that two runs look alike, and then took it that the command must go ahead in both. It can refuse in both.

**Fix.** `restore` refuses until each old node whose address no new node takes is named. A refused connection no longer counts as being off, since a supervisor may restart the node. `trust-disk` asks the same once the silent nodes could be most of a shard's.
The folder records its own inode and time of birth, at `init`, at `restore` and whenever it meets the serving cluster. So a copy knows that it is one, until it has met the cluster. The manual's commands are unchanged where they were safe.

| Other options | Why not |
|---|---|
| A lease from the follower | The backup would become a single point of failure. |
| A copy skips 16 eras unasked. | Two restores from one stored copy, which is the likeliest case, would still collide. |
| A count that follows the clock | [It was built, and failed.](bug-35-operator-loses-its-cluster.md#still-open) |

**Tests.** The three in `declarations.rs`, on real processes. Each begins with a command that used to succeed.

**Cost.** One refusal that names its flag. A folder that moves to another file system counts as a copy. Each missed restore spends four of the 255 eras, since tries that were given up spend one each.

**What is left.** The word is a guard and no proof: two `limit_` tests in `founding.rs` give a false one. A snapshot of the operator's whole disk keeps the inode, an original does not know what a copy has done,
and a copy that 0.4.0 last wrote has no record. Those look like the newest folder.
