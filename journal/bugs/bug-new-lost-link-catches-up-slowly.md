# A device whose link a restore had lost took very long to catch up

## How it showed

A promise check by an independent model tester, on real processes and a badly overloaded machine, had a device that was linked between a backup and its restore. It was not current for 100 s, until it was removed.
It said that it waited for its own account to finish removing a device. The record was not kept. In a second run such devices took 17 to 28 s, and others 6 to 9 s.

## The trace

The restore loses the places at which the device's history ends. So it can't start near the end of each conversation, and reads all of it, oldest first. The account had had dozens of devices. The messages of each
wait for its cut, and that cut counts only once the next device's messages have been accepted. So nearly all the history is parked, and is released one device at a time. That explains the reason that it gave.

The first guess was a round trip for each step, or a wait that never ends. The simulator ruled both out for that history: with 20 or 40 past devices, the device was current after 44 ms of virtual time at most, and 18 reads.
But its processor time rose from 0.3 s to 1.6 s. A profile put over half of the device's time in one question: whether a held chain hides a message. Every page and every cut wakes all held chains, and
the question decoded up to 256 parked entries of each, although the second mostly answers it.

## The fix

That question now reads two entries, and then twice as many each time.

## The test

`a_device_whose_link_a_restore_has_lost_does_not_read_what_waits_over_and_over`, in the simulator, has 12 past devices and 2,400 messages. The device scanned 12,236 rows before the fix, and 1,345 after.
With the tester's script on real processes, one run each, such a device took 3.9 s before and 2.1 s after. One that was linked before the backup took 2.0 s and 1.5 s.

## The wait for all history

The 100 s were not reproduced, so it is not shown that this waste and the machine's load explain all of them. But such a device also showed no new message until it had read its whole history, where one
that was linked as usual reads the end first. The rewind had dropped the split between the two, and had put all history in doubt, in case the restore hid a rollback.

A device that is still loading its history now splits it again after a rewind, at the end of what is certain to be old:

| The loss | What is old |
|---|---|
| A restore, before the device first heard of the log | All that is left below the end of history. It holds no time from before the restore, so the doubt could change nothing. |
| Any other | All up to the highest [rung](bug-new-history-ends-in-a-lost-log.md) that stands. |

`a_device_whose_link_a_restore_has_lost_shows_news_before_it_has_all_history` and `a_device_whose_link_a_rollback_has_lost_shows_news_before_it_has_all_history` keep one old page from the device. Both failed before.

Such a device is now like any other. Every new device is *current* only once it has all its history. Every device that has itself seen a part of a log that is then lost reads that conversation
[again from its start](../decisions/log-hashes.md#a-rewind-reads-the-conversation-from-its-start), unless a rung stands and it was still loading. Splitting there too was rejected: a restore can hide a rollback, whose messages would then be shown late, and out of order.

## What it cost

One more number for each conversation in the cache.

## Every cut woke every chain

We tried again with more past devices, each of which had written 60 messages across four conversations. In the simulator, a new device took 0.03, 0.18 and 2.7 s with 10, 40 and 160 of them, even with no restore.
Each cut had the device look again at every held chain, although it can free only that of the device which it names. It now wakes only that one.
With 100 past devices and a lost link, the device scanned 70,808 rows before and 5,202 after, and took 0.81 and 0.51 s. Those are single runs on a busy machine, from a script that was not kept.
The 100 s were again not reproduced.

## The 100 s, reproduced

Every earlier attempt had scripted one tidy history, in which the approver gave the link back. This one drew stories: up to 23 rounds of links, removals and messages, a backup, the link amid more of them,
and a restore with some devices asleep and a contact awake. In 28 of 240, the device took over 10 s of virtual time, and the rest took under 3 s. In the one that was traced, it said that it waited for its own account to finish a removal, as in the first report.

That reason was a symptom. The cuts that it waited for lay behind messages that waited for their keys. There were two causes.

1. **The device never asked for secrets twice.** The contact was the first to give the link back, and so without its secrets. The new device fetched them empty, and counted them as fetched. The approver supplied them a moment later,
   but saw nothing wrong with its own links, so it mended none. The device's earlier epochs stayed shut for good, and it could read its history only where another account answered its requests for keys.
   [An earlier fix](bug-new-epoch-shut-after-a-refill.md) had relied on the author to mend this.
2. **Each missing key had its own 10 s.** A sender's next key is found missing only when the wait for the last has ended. With ten keys and no one to answer, a scripted story took 100,090 ms.

**The fixes.** A device notes the facts whose secrets came empty. It asks for them again at each sign-in and `sync`, and whenever its account changes. And keys that are found missing within 20 s of another in the same conversation share its wait.

| Test | Before | After |
|---|---|---|
| `a_device_that_lacks_many_keys_waits_for_them_all_at_once` | 100,090 ms | Under 15 s |
| `a_device_that_joined_without_its_links_secrets_reads_its_history_once_they_are_back` | All ten messages unreadable | All readable |
| The 240 stories | 28 over 10 s | The slowest took 2.0 s. |
| 600 more | Not run | The slowest took 2.1 s. |

The two fixes were measured only together on the drawn stories, of which the suite keeps twelve. The first report's record was not kept, so it can't be proved that this was its cause. The symptom, the stated reason and the time all fit.

**Cost.** A device makes one more call at those moments for as long as some secrets are missing, which is for good if no one has them. A key that goes missing just after another's wait has ended shows as a placeholder at once.
