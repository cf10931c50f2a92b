# Checking the operator's procedures

A model that tested the operator's procedures wrote this, and [the check](../../check/procedures/README.md) that it describes.

## The problem

In 0.6.0 the nodes lost no saved message to kills, pauses or power cuts, yet testers found about 80 bugs in backups and operators' commands. Most needed two or three procedures in a certain order, or a command that was interrupted.
The simulator leaves out `admin`, and the soak run plays each procedure once and undisturbed. No check mixed the procedures with each other and with faults.

## The design

| Choice | Why | The other option |
|---|---|---|
| Really restore after each step. | `verify` and `status` are among the accused, so only a restored cluster can say what a backup has. With four shards that takes about 3 s. | Reading the objects would tie the check to formats that were being changed. |
| Give each trial a private network, and a clone of the store. | `restore` refuses while old nodes answer, and it claims the ledger. In a namespace the new nodes have the old addresses and the buckets have the old URLs, and the live cluster notices nothing. One thread can enter a namespace, so the trial stays in the same process. | Stopping the live nodes for each trial would hide every bug that a restart ends. |
| Lend the follower's own folder to `restore`, and put it back. | The program knows the ledger's folder by its inode, so a copy would always mean a quarantine. The follower is frozen until the founding, and all other folders are hidden. | A copy is used for the operator's folder, where `--missed` makes up for it. |
| Look with devices that have slept since the start. | A current device brings back what a restore has lost, and so hides the loss. | |
| Keep a set of owed facts for each backup. | It grows when a command or `status` calls the backup whole. So "nothing makes a backup worse" needs no model of ledgers, eras or cuts. | |
| Try a restore's options in order. | A refusal is right if there is a way on, so the check passes any fix that refuses. | Expecting one outcome would have broken with each fix. |
| Remember every write to the store. | The store can then be wound back into the middle of a step, which tests twelve moments of loss for the price of twelve runs of `verify`. | A random kill tests one. |

## What it found on 0.6.0

All of these were run with `--program` naming the release. A seed fixes the choices and not the timing, and a change to the steps changes the stories.

| Options | Rule | Bug |
|---|---|---|
| `--seed 4` | `locked-out` | The newest key and an old folder can't restore. |
| `--seed 1 --steps add_operator,bucket`, and likewise 2 | `quarantined` | A named operator's restore skips the ledger. |
| `--seed 1 --steps rotate --count 2` | `locked-out` | A second rotation locks devices out. |
| `--seed 1 --steps front_key --count 2` | `locked-out` | Restored nodes lack the fronts' new key. |
| `--seed 8 --steps rehearse_too_far` | `quarantined` | A rehearsal's backup hides the live one. |
| `--seed 9 --steps rehearse_too_far` | `quarantined` | A rehearsal retires the live ledger. |
| `--seed 8 --steps ledger --without throttled,full,down,node_away,node_dies,all_die,follower_dies` | `undone` | An interrupted move ends the backup. |
| `--seed 1 --steps old_disks --careful`, and likewise 6, 7 and 8 | `lost` | A bucket restores a backup from before `trust-disk`. |
| `--seed 1 --steps damage --careful` | `unrestorable` | `restore` passes a damaged bucket, and `node join` then fails. |
| `--seed 7` | `spoiled` | New: a follower that is seeded from a copy never verifies again. |
| `--seed 18` | `quarantined` | New: an old bucket that no longer answers keeps a restore from the later ledger. |

Earlier versions of the check also met the restore from a stale source that overwrites the bucket's backup, the `status` that goes on missing a retired follower, the new node that takes the fronts' leaked key, and the `verify` that passes a damaged audit log.
Two more new bugs came from reading `find_ledger` beside these runs. An outdated ledger is replayed over a newer backup, and a folder that first met the cluster after a restore skips a whole ledger. No seed has shown those two.

## What failed

- Trusting `age_ms` to the millisecond gave false losses. Without its ledger, a follower's folder restores a slightly earlier cut. A backup now owes only what is 2 s old, as promised.
- History leaves the disks after half a second here, and a follower looks for it every 15 s. With `--durable` or two followers, that looked like a spoiled backup. Such a follower must now only come to verify.
- While the nodes first copy into a bucket that has an earlier copy, `verify` fails and `restore` needs `--give-up-messages`. Nothing owed is lost, so that is accepted in the middle of a step.
- A `status` just after a bucket was lost can't know it yet. The check now waits for it to notice.
- The folder was first lent only for `restore`. A fix then had `cluster wait` mark it too, so a trial ended the live ledger.
- A quarantine keeps a readmitted phone from reading, and so hid it. The check now counts the account's devices too.
- A few frequent bugs ended most seeds early, which is why `--careful` exists. With it, about 70 seeds of earlier versions held, and none showed a new bug. The new ones needed an operator's folder that had been away, or a reused folder.
- Uniform choices seldom wrote to one bucket both before and after a `trust-disk`. Eighteen seeds missed that bug, so `old_disks` now does it on purpose.
- No seed has yet shown the interrupted `copy-backup` that ruins its target, or any bug that needs wrong listings or much data.
