# What the fixes of 0.5.0 cost

The lab ran the quarter peak on six nodes, on an otherwise idle machine of 32 cores. The two programs ran alternately, three times each.
No run had a refusal or a violation, and no generator lagged.

| | 0.4.0 (`a1311591`) | `addfa2c4` |
|---|---|---|
| The nodes' cores | 3.97, 3.96, 3.84 | 4.01, 4.33, 3.90 |
| p50, in ms | 8.7, 8.6, 8.5 | 8.7, 9.1, 8.5 |
| p99, in ms | 20.3, 18.9, 17.9 | 19.0, 19.4, 17.9 |

A second set compared it with `d7792115`, which has the quarantine after a restore.

| | 0.4.0 (`a1311591`) | `d7792115` |
|---|---|---|
| The nodes' cores | 3.93, 3.87, 4.08 | 3.89, 4.18, 3.85 |
| p50, in ms | 8.7, 8.5, 8.8 | 8.4, 8.9, 8.5 |
| p99, in ms | 18.8, 17.8, 18.4 | 17.7, 18.4, 17.5 |

A third set ran `b59271ae`, whose replicas all keep the wake-ups that are owed. The machine grew faster with each run, and the new program ran second, so these figures show no cost but no gain either.

| | 0.4.0 (`a1311591`) | `b59271ae` |
|---|---|---|
| The nodes' cores | 4.40, 4.33, 3.97 | 4.33, 4.01, 3.82 |
| p50, in ms | 9.4, 9.2, 8.7 | 9.2, 8.8, 8.4 |
| p99, in ms | 22.9, 19.9, 18.7 | 19.4, 18.4, 18.1 |

In the first set, the nodes took 1%, 9% and 2% more CPU in the three pairs. These costs were not measured by themselves:

- A long journal takes eight times the round trips, a new connection begins with three reads, and nodes and fronts pace their sockets.
- `chats` walks every unread message, and a send by a group's name reads ahead of other groups' backlogs.
- Choosing whom to wake takes one more read for each reader and group.
- In a bucket, each home asks once about each new piece, and backups copy all of them.

The fixes after `d7792115` add these, which were not measured by themselves either:

- A message and a head take about 11 more bytes, and a call takes 9. A sign-in reads up to eight more rows, and a change to a group writes one more.
- Each replica of a shard keeps the wake-ups that are owed.
- A node that writes syncs one more small file each second, and each read of flushed history takes two short locks.
- Each scrub reads a bucket's objects, at ten a second for each node.
- An edit from the page, and a library's command by title, take one more round trip.
- A group from before 0.4.0 takes a row for each account. A `sync` reads one more row, and so does a `watch` or a page, every 10 s while an undoing is awaited.

## New waits and refusals

[The changelog](../../CHANGELOG.md#050) has the steps for an upgrade, and a bug's own file has its smaller costs.

| What waits | For how long |
|---|---|
| An account with several devices, its groups, and the replacement of its shares, [after a restore or `trust-disk`](../decisions/roll-call-after-a-restore.md). Only [a follower that saw the cluster stop](../bugs/bug-0.4-old-followers-backup-readmits-the-removed.md) spares a restore that. | Until devices have connected, and three days at most |
| Shards, after a power cut | Until every follower has spoken or is retired |
| A file's message | Until every running follower has the file, [even if the bucket can't read it](../bugs/bug-0.4-failing-reads-pass-for-loss.md) |
| Files and changes, [beside a follower that keeps crashing](../bugs/bug-new-crashing-follower-is-called-running.md) | Up to 8 s |
| A link or a stricter policy, during a dispute | Until the dispute ends |
| A change of keys, while many members make them | Up to 2 s for each step |
| [`group add`](../bugs/bug-0.4-group-add-ends-before-passing-a-deletion-on.md) | Until missed changes are passed on, and up to half its timeout for a held message |
| [A page's unsent or unconfirmed message](../bugs/bug-0.4-waiting-text-reaches-a-blocked-account.md) | Until the latest blocks are known |
| A second group of one name | Until the account's other devices can be told |
| [The first commands after the update](../bugs/bug-0.4-updated-home-is-not-told-of-missed-edits.md) | While a long group is read again |
| `sync` in an outage, [while an undoing is owed](../bugs/bug-0.4-undo-misses-settings.md) | Up to 3 s more |
| [A refusal to hand a group over](../bugs/bug-0.4-recovered-admin-cannot-hand-over.md) | Until the account's shard answers |
| A read, past its account's bound on open answers | Until there is room, or it is refused as overload |
| [`cluster remove` of a node with a bucket](../bugs/bug-0.4-new-nodes-lack-the-bucket.md) | Until nodes of 0.5.0 that stay have found every piece |
| [`safe-to-stop` beside nodes of 0.4.0](../bugs/bug-0.4-checks-approve-losing-a-file.md) | Up to 2 s for each check, until they have shown every piece |
| `drain`, `resume` and `remove`, while the cluster's map has no majority | 40 s, before they fail |
| `cluster upgrade`, after a follower was replaced | Up to 10 s |

| What is refused, or fails | When |
|---|---|
| `cluster restore` | An old node is not named in `--off`, a copied folder lacks `--missed`, or the backup lacks files. |
| Founding a restored cluster | An old node answers. |
| `cluster trust-disk` | Silent nodes that could be a majority are not named in `--off`, or [a running node can't be told of a closing](../bugs/bug-0.4-closed-account-during-trust-disk.md). |
| `cluster verify` | The backup [leaves its bucket out](../bugs/bug-0.4-small-faults-of-the-operators-commands.md), or lacks an unreadable object. |
| A single backup | The bucket lists an object that it can't read. |
| `cluster status` | Any follower is silent. |
| `cluster front` | The app's address has a path. |
| `node join` | The backup's `files` is a broken link. |
| [Handing a group to a newcomer](../bugs/bug-0.4-group-given-away.md) from one device of several | The newcomer joined in the last three days, or [its addition came back](../bugs/bug-0.4-rule-for-newcomers-misjudges.md) in them. |
| [A setting](../bugs/bug-0.4-slow-line-mutes-the-wrong-group.md#the-second-fix) | The settings' shard is out of reach, or the cluster can't confirm which group has the title. |
| `accept` | The name could also mean a person. |
| `forward` and `download` | The author is blocked. `forward` also needs the shards of that chat and of the settings. |
| A picture or video | Its location can't be taken out, or a picture changes while it is read. |
| A page's waiting text or edit | Its recipient was blocked, or another device edited that message, meanwhile. |
| `device remove --undo-hours` | The device names itself. |
| `sync --after` | It has just [undone a thief's block](../bugs/bug-0.4-awaited-undoing-goes-wrong.md), and needs a repeat. |
| `proposal sign` | The removal would put out a device that it does not name. It is then asked for afresh. |

A send that is in doubt across a power cut now ends as unconfirmed, and so does [a keyed send whose chat can't be looked up](../bugs/bug-0.4-keyed-send-has-a-random-id.md).
