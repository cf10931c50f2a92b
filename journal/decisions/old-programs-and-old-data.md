# Old programs go, and old data stays

## The problem

Ten known issues came from releases 0.2.0 to 0.4.0, and about 70 live files named one. Two kinds of code had been mixed up. One
serves an old *program* that is still running. The other reads what such a program once *stored*. Only the second is promised. No test had
ever run a released program beside a new one, so the promise of a serving upgrade was unchecked too.

## The oldest version

| Option | Result |
|---|---|
| Refuse a disk whose active version is below 5, and ask for 0.5.0 first | It breaks the promise that stored data opens in every later release. |
| Keep every gate, and refuse only old frames | A cluster could still serve under version 4, so no gate could go. |
| Activate 5 as a disk is opened | Chosen. It is one line, and every gate for version 5 went. |

A restore still replays a backup under the backup's own version, and the founder activates 5 when it opens the result. Raising the
version during the load was rejected: a founder of 0.5.0 would load the same backup to another state.

The cost is that one new node stops every node of 0.4.0 that hears it. Each says why, and its data stays whole.

We expected the activation to change nothing else, and the fixture of 0.3.0 showed otherwise. Version 5 skips places after a power cut, and
the place of an old leaving was worked out as the one before the group's first fact. It moved from 4 to 565,490. It is now noted when it is read.

## Lost changes in old formats

Devices used to sign again what a restore had lost of a group from before facts. That took 690 lines, mostly about whose repeat wins,
and two known issues remained in it. It served only a restore of a backup from before 0.4.0. It is gone. What stays is the safe half: a device seals to no one whom
it saw go, and its refusal names them. Repeats that are in logs already, or that devices of 0.5.0 still write, have no date, and so vouch for no one
whom this device saw go. An admin's dated addition does.

One outside check is lost by this. Under 0.3.0 a restore loses a removal, and the cluster is upgraded before the admin connects. Her device used to remove that
member again. Now she and the other member are refused, with that member's name, until she does so herself.

## The other conversions

| Old data | Before | Now |
|---|---|---|
| A crashed log of 0.2.0 | A crafted message could be taken for a write. | It is refused if its last file may be a reused one. That is judged by file numbers and length, which no sender chooses. A test of the last bytes was rejected, since a sender can choose those. |
| A link's note with no hashes | News could be taken for history after a rollback. | It has no history, so old messages are shown as new. |
| The subscription of 0.4.0 | It left the cache when it was first read, which a send never does. | It moves when the home is opened. |
| Amendments that an earlier release read | Each group was looked at whenever it next moved, and kept a mark. | All are looked at when the cache is first opened, with one mark. The first `sync` still waits for the second reading, since the device is not current without it. |
| One bit for an acceptance and a cut writer | A block under version 4 erased it. | From version 6, a block or the end of a contact looks through the chat's writers once. It must take the cached ones too, since replicas write those back at different times. |

## The upgrade in CI

CI builds 0.5.0 from its commit, in the build folder that holds the dependencies already. Both programs are built beside the tests and
go to folders of their own, so the phase that only built the program is gone.

The fixture of 0.5.0 taught us that a follower is known by its path, so disks that are unpacked elsewhere wait for it for ever. Starting a
follower at the new path did not help, and neither did `retire-backup`, which dials the addresses in the old map. The tests mark it as retired in the nodes' notes.

## What is left

- A contact who was removed under version 4 left the same row as one who was unblocked and then accepted, so it stays accepted.
- A contact who was accepted under version 4 and removed under version 5 goes on waking a phone. No later command visits that row.
- The operator's connection carries no version, so an old operator's program is not refused.
