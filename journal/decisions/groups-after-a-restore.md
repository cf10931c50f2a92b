# Groups and places after a restore

The ledger, stamps and repeats that this file describes are gone. [Signed facts](groups-on-the-device.md) have replaced them.

## The problem

A restore took every group back to the backup, with no notice, so a removed member read new messages
again. Groups, blocks and read marks newer than the backup were gone for later devices. And a device
that had seen the restore numbered later messages from 2^40 while one linked afterwards did not, so one
read mark from the first made the second count everything as read.

The simulator could not restore: its tests put old disks back and edited the era in `Welcome`. With a real
restore in it, 7 of the first 9 tests written for this failed.

## Places

| Option | Verdict |
|---|---|
| Each device renumbers what survived | Lost messages would sort before the ones that they followed. |
| The store sends each entry's era beside it | Changes a wire type that devices also store, and two numbers must then travel everywhere. |
| A key record states its era | Signed, but any member could then choose where messages sort. |
| **The store skips to `restores << 32`** | Chosen. Readers already cross ranges that they may not see, and nothing else changed. |

A shard learns the count from its index, which a restore raises, so no command or row has a new field.

I first took the era for a count. It was the Unix time, so that an operator's folder from a backup still
gives a new one. It is now the count in the high half and the time in the low. If the count fails to rise,
devices treat that as disks put back by hand.

## Members

| Option | Verdict |
|---|---|
| Give the signed entries back, as with facts | Their generations and chains collide with whatever was written since. |
| At a restore, note the members and restore that list | A tablet that saw an add but not the later removal lets the removed member in again. |
| **Keep each account's latest change with its date, always** | Chosen. It is a last-writer-wins register, and places give it a clock for free. |

A repeat carries the original's date in its entry id, which is signed and the author's to choose. So the
store judges it as any other change, and no format changed. Settings use the same idea one level up: each
device sends its whole state again, with first places.

## What the random stories found

The nine scripted tests passed before any of these was known.

| Seen in | Cause | Fix |
|---|---|---|
| 2 of 300 seeds | A push came between sign-in and starting over. It was opened with a lost key of the same generation number, and stayed unreadable for good. This was older than the change. | Check the era before any push. In 1 of 4,000 later seeds the push even overtook `Welcome`, so one from an unknown restore is dropped. |
| 3 of 300 | A member saw a removal and slept through the re-add. The restore lost both, so the admin had nothing to repeat, and the member refused to send for ever. | See below. |
| 11 of 1,500 | Three slips. A leaving was pushed before the records that it follows, and was not counted. A rejoiner re-added someone who had gone while it was away. A guard for hand rollbacks also stopped a re-add after a late repeated leaving. | Count every leaving, let a joining override only what is earlier in the same log, and guard only after a relapse. |

For the second I first had the admin remove and add such a person again. That made it worse, 23 of 555:
a member who is itself out at that moment sees the removal and not the add. Now the blocked device asks,
with a key record that changes no one, and the admin answers with the date of the joining. One question
serves the whole group.

With D7 switched off, the stories fail on both secrecy and agreement.

One later seed in 50,000 (38560) lost an add that the user had been told was made. The admin's device sent
the record just after a restore, found the log shorter, and rewound, which drops the outbox's drafts. `Saved`
came 2 ms later with no draft to take in, so the ledger would have learnt of the change only by reading it back.
A second restore came first. The check was right. The device now enters the change from the job itself, dated
by the `seq` in the answer, which is the date that reading it back gives.

A leaving and a founding had the same hole, and a test for each showed it. Every kind of job is now matched by name where a draft is missing, so a
new kind can't be forgotten. The founding was hard to reach: a device that knows of a group's first entry sends nothing more until it has read that, so two restores
don't suffice, and the test has to tell it of a fork. Keeping the drafts through a rewind looked simpler. But a record that can't be verified yet
is dropped by the next rewind just the same.

## What chaos found

The stories have no device changes, and each of their changes is over before the next. Chaos on real processes has neither limit, and
[found three faults](../bugs/chaos.md#what-stopped-those-hours): two in leaving, and one that removed a sound member.

## What is left

- An admin's removal is called confirmed if a restore loses it and another device of that admin leaves the group before it is repeated.
- If a restore loses both someone's leaving and their return, they keep their old seniority, and so may be the admin again.
- A device that never saw a removal can't know of it, and sends to that person until a device that did
  see it has connected. A member could show the admin's signed record as proof, but devices keep only a
  digest of it.
- Only the admin at the restored store can repeat a change. If the admin changed after the backup and its
  devices are gone, members who saw a going stay silent in that group.
- Lost messages, edits and deletions are not sent again.
- These stories have no device changes, thieves or node faults between their restores. The mode `aftermath` has, but its group's members don't change.
- Read marks are compared in 40 bits, which leaves room for 255 restores.

## History that came back as news

One `liar` seed in 40,800 (13455) showed a sender's first message as new after its second to fifth. The
first guess was history that had not loaded yet. The trace said otherwise: the message lay above the
boundary. The store had pushed the second with a `prev_seq` below the split, so the live chain began there
and dropped the first. Then the store claimed a loss, the device forgot its chains, and read the first as
news. The guess was a bug too, with an honest store: starting over set every boundary to zero, so all
history that had not loaded became news: 2,301 messages in the scripted test.

- A restore with a new era uses no place again, so boundaries now outlast it. Splits don't, since the
  restored log may end below them.
- Starting over notes where each live chain began. A message from before that is history. Its number
  alone can't say so, since senders use numbers again after a loss, so at first its id also had to be below the
  highest one held. A place in a later era is always news.

A model review then saw that ids need not rise: a send under a caller's key has a hash for its id. In the scripted test, two new
messages went to history and the skipped one was shown. The reader has no hashes below where its chain began, so only the sender or
the store can tell it which is which.

| A message is new if | Verdict |
|---|---|
| Its id is above the highest ordinary one | A keyed message still falls on either side. |
| The store dated it after all that was held | Simple, but a machine that is rolled back may have its clock rolled back too. |
| It follows a marker that its sender wrote at the fork | A marker from an earlier loss looks the same. |
| **Its key is one that the reader did not hold** | Chosen. A sender replaces any key that it held before a relapse. It takes no new format, and no clock. |

The reader can be pushed the new key before it has noticed the loss, so only keys up to its chain's beginning count.

The test failed at first for a larger reason: the reader never noticed the relapse. Only `Open` showed one, and a device that only
reads calls none, so it dropped each new message as a repeat. It now asks when `Moved` gives a lower head than it knew, or an old
place is pushed with a new date. Then its backfill got there first, and filed the news as history. So it takes no page from a log that
ends within its history. A sender could miss the relapse too, if others had written past its old head. It then signed from a tip
that the store no longer had, and every send there was refused. A lower tip now counts as a lower head does.

Once readers noticed a relapse, `the_check_notices_when_every_disk_goes_back` began to fail under load. Its devices set
`keep_messages`, and any such limit also switched off the index of ids. So a device that started over showed every surviving
message again, after a proper restore too. Now only `Some(0)` goes without the index, since the lab holds thousands of such devices in memory.

Left: after a loss with no new era, unloaded history is still news if its sender had no live chain. A store
that announces an era and moves a skipped message into it can still have that shown late. A sender that has lost its cache does
not know to replace the key, so a reader that was still loading history files its messages there until the key changes. A reader
may never notice the relapse if the shard passes its cursor, or the log its old head, first. The sender's test showed that in its
first form, where the reader had seen the lost message and then wrote past it. A chain that forks at a later place would tell it, but
a lying store can offer that without end, so this was not built.
