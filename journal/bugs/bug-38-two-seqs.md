# Bug 38: one message has two `seq`s

## How it showed

A message was saved and shown, its answer was lost, and the cluster was restored. The sender saved it again. Its reader
kept it at 3, and other devices had it at 4294967297.

A later check from outside found a second form. All disks were put back while a device held only a part of a conversation.
The old messages that it read afterwards sorted after all that it held, and their deletions missed them.

By reading, read marks also went wrong after 255 restores.

## The causes

A reader dropped any entry whose id it knew, wherever it lay. And after a rollback it added 2^40 to every message that it
recorded, so that new messages would sort after lost ones, even if the message was older than the fork.

## The fixes

**A known id in a later era moves its message.** The old place forwards to the new one, so a reader that had yet to take
it from the inbox gets it once. `Message::former_seqs` tells the app, which moves the post with its edits, reactions and
deletion. The sender could have given up instead, but it could then answer neither `saved` nor `refused` truthfully.

**A message keeps its place after a rollback if it is older than the last one held.** The device does not know where the
log forked, since it keeps only its first and last checkpoints. A ladder of checkpoints would narrow that down, but would
make every log's row and every `Check` larger, and still be inexact. So the store's times decide. If its clock was put back
too, a new message can sort among the lost ones, where its displayed time also puts it. Once one entry has counted as new,
all later ones do.

**A cluster refuses its 256th restore.**

## A bug found on the way

A rewind forgot which placeholders waited for a key, and the entries were then dropped as known. So after a restore a
placeholder never opened, even when its key was repaired. It now waits again, or opens at once.

## The tests

Each of these failed in the simulator without its fix:

- `a_message_that_is_saved_again_after_a_restore_has_its_new_seq_on_every_device`
- `a_rollback_leaves_the_messages_that_a_device_had_yet_to_read_in_their_places`
- `placeholders_still_open_after_their_log_has_been_read_afresh`

`a_message_that_moves_leaves_nothing_behind_and_stays_deleted` covers the app's pages.

## What it cost

A byte in each message's row, a new table in the cache, and a new field in `Message`. A log that is read afresh costs one
look-up for each message.

## A reply to the old place

Such a reply showed no excerpt. A pointer from the old place would not help a device that never held it, so the app looks for the id among the messages of later eras, and takes the first.
That is one scan for each view with such a reply, and none in a cluster that has had no restore. The test is `a_reply_to_a_place_that_a_restore_has_lost_quotes_the_message_where_it_was_saved_again`.

## What is left

- The old place was looked for only among the last 16,384 messages of earlier eras. [That bound is gone](bug-new-two-seqs-from-far-back.md).
- A message that was printed before a restore, and that its caller then has saved again under its key or id, was printed under its old `seq`. [No design avoids that](#a-send-in-flight-at-a-restore).
- After disks are put back with no restore, a device may show as new some messages from before it was linked, and the form below stays.

## A send in flight at a restore

A send that was still running when the cluster came back was saved again by itself. If a reader had printed it just before the loss, it had two `seq`s. That broke C6 in
[several runs of the outside check](promise-checks.md), and was filed as a limit. But only the second save causes it, and nobody had asked for that.

**What no design can do.** Ada's message is saved and shown to Bob, and she hears nothing. In a second run, Cyd's message comes just before, so hers has the next `seq`. In a third, hers never arrives.
A restore then loses all of it, and Bob and Cyd stay off. Ada and the store are in one state in all three runs, so the send ends alike in each.

| Ending | What it breaks |
|---|---|
| Refused | P2, since Bob was shown it. |
| Saved again | C6, since one `seq` can't match both of the first two runs. |
| Saved, with nothing done | P1, in the third run. |
| Unconfirmed for good | C2, which says that it ends as saved or refused. |

These ways round it were worked through, and not built.

| Idea | Why it fails |
|---|---|
| The second save carries, signed, the `seq` of the first. | A sender that knows that `seq` has been told "saved", and sends nothing again. In the runs that break C6 it never knows. |
| The sender names the place that it expects, and the store refuses any other. | It then knows the `seq`. But in the third run that place may be another lost message's, and writers in a busy group would refuse each other. |
| Readers wait until the sender, or the backup, has the `seq`. | Every message pays a round trip or a cut. A sender that dies needs a time limit, after which the case is back, and an older backup can always be restored. |
| A reader gives the message back, with its place. | That tells the runs apart only once every reader has connected, and one may never do so. |

**The fix.** Of the four endings only the last says nothing false, so a send takes it, as one whose time had run out already did. If a copy is in doubt, and the cluster has lost data since it left, no other copy leaves.
The send is answered as unconfirmed, with a cause, and is settled as saved if the store turns out to have it. The same holds when another process resumes it.
The message is then like those that were sent a moment earlier, which the restore also lost and no one repeats.

A caller that names the message, by a key, an id, `--keep-trying` or the page's outbox, has asked for it to be saved whatever happens. It still is, is shown once, and moves to its new `seq`.

`a_message_in_flight_at_a_restore_is_given_no_second_seq` covers a kept and a lost copy, each with and without a change of process. Its predecessor was an expected failure, and
`limit_a_message_that_is_saved_again_under_its_key_keeps_the_seq_under_which_it_was_shown` has what is left.

**The cost.** A plain send that is in flight at a restore or `trust-disk` used to end as saved, and now exits 4, even if it never arrived. Sending its text again makes a new message, which a reader of the first sees twice.
So this trades a rare second `seq` for more sends that stay unconfirmed. The outside check accepts "unconfirmed" as a send's settlement, although C2's words don't.

A second model judged this the better trade. It touches only sends that cross a restore, whose neighbours are lost anyway, and a false `seq` would mislead a bot silently. The page and `--keep-trying` keep the text and save it.
A plain send's text stays with its caller, as after any exit 4, and its line says to ask a recipient or send it again.

## After a rollback

Logs now [skip the lost places](../decisions/skipping-places.md), so this holds only where they skip too few. Devices that saw the rollback give later messages a `seq` that is higher by 2^40 than other devices do, also after further restores.
`a_message_has_one_seq_on_devices_from_before_and_after_a_rollback` shows it. In a check from outside, 14,097 messages had two `seq`s.

**The attempt.** Devices were made to give each message its place at the store, and to add 2^40 only if a lost message held that very place. The test above then passed, and two others
failed: new messages sorted before lost ones, and after later ones. A bot that reads on from the last `seq` that it saw would have missed them silently, which is worse. It was undone.

**Why no change to devices can fix it.** A device that saw the lost messages has printed one of them as, say, number 10. A device that did not see them, and the store, are in just the state that they would
have with no rollback, so they call the next message number 5. The first device can agree with that only by giving up its order, or by giving two messages one number.

| Change to the store | Verdict |
|---|---|
| A device that finds the fork has the store skip past the lost places. | The messages that are saved before any such device connects still have two numbers. Any member could also make a log skip. Not built. |
| A shard skips ahead by the clock whenever all its replicas have restarted. | Built, and not kept: see below. |

**The attempt in the store.** A leader that had seen no other since its process began first proposed a new command, with the time. That raised the shard's *floor* to 16 places for each second since the shard
first served, and every log went on above the floor. Devices added 2^40 only if they held a lost message at or above the new one's place, and took a hint into any gap as void.

| Trial | Result |
|---|---|
| The expected-failure test, and a rollback that loses 5 messages | One `seq` everywhere |
| 300 seeds each of `rollbacks`, `restores`, `aftermath` and `follows` | All passed. |
| A rollback that loses 300 messages, which were sent within about 2 s | **Two `seq`s:** 51 and 2^40 + 51. The log had outrun the clock. |
| The clocks go back an hour too | Two `seq`s, as expected |
| The simulator's suite | **Ten tests failed.** Four are the random stories with no rollback at all, each with "P1: a log has a gap". The other six were not traced. |

It was not kept, for two reasons.

- **It only narrows the fault.** The floor has to rise faster than any conversation grows, for the cluster's whole life, within the 32 bits below the count of restores. At 1,000 places a second those last 50 days.
  More bits would have to come from that count or from the devices' 2^40, and both are in stored data.
- **Every cluster would pay.** A shard can't tell a rollback from a power cut. A stricter trigger than this one would skip less often, but still after each power cut. The check that a log has no gap is how the
  simulator finds lost entries, and it would have had to be weakened.

A fix that holds under load needs a `seq` that is wider than a JSON number, such as a pair of a start time and a place. That changes every interface. Data from 0.2.0 was not tried, since the attempt had already failed.

None of this follows a restore, or `trust-disk`, which [begins an era](../decisions/eras.md) too. It takes a rollback that no one notices.

### What no design can do

Take these promises. A printed `seq` is that message's on every device, and no other message's (C6). A message that is sent after another was saved sorts after it. Neither depends on a clock (O9). And a cluster
whose nodes have all restarted saves messages again, with no operator and whichever devices are off. No system keeps all four through a rollback.

1. Stop all nodes, and call their disks D. Bob's device is off, and stays off until step 3.
2. In the first run, start the nodes on D. Ada sends a message, is told its number *s*, and goes off. Stop the nodes, and put D back.
3. Start the nodes on D, with the clocks as they were in step 2. Bob sends a message. By the fourth promise he is told a number, *t*. By the first two, *t* must be above *s*.
4. In the second run, Bob sends in step 2 and Ada in step 3, each with the same random draws as before. Each send starts from the same state as in the first run, since nothing that is awake holds any trace of the other. So Bob is told *t*
   and Ada *s*, and now *s* must be above *t*.

One of the two runs breaks a promise. Random numbers don't help, since the two runs are equally likely. Nor does a later renumbering, by a device or by the store, since both numbers have been printed. Noticing a copied folder, by its
files' times, would not see a snapshot of the volume, and would give the same answer in steps 2 and 3 if D is a copy both times.

So a fix has to give up one of the four.

| Give up | What follows |
|---|---|
| Serving after all nodes have restarted | Every power cut would wait for an operator, who must also recall every earlier start. |
| The order | Each start could number from a random point. A bot that reads on from its last `seq` would then miss messages, as in the first attempt. |
| Independence of the clock | That is the attempt in the store. It is possible with right clocks and a wider `seq`, and is not shown to be impossible. One start with a clock that is decades ahead would spend the numbers for good. |
| One `seq`, after a rollback only | This is what is built. No message is missed or out of order on any device, and `id` is the same everywhere. |

## Attempts to break it

A message was in flight while a second backup was taken. The older backup was restored, the message was saved again and moved, and then the newer backup was restored. Devices kept it at its second place,
and a new device had it at its first, because a held message was looked for only in earlier eras. It now moves back, unless the device keeps only its last messages.
`a_message_that_was_saved_again_moves_back_when_a_backup_with_its_first_save_is_restored` fails without that. The simulator's mode `aftermath` also compares each message's `seq` between devices, with restores in the middle of sends.

`a_message_that_was_saved_in_three_eras_follows_each_backup_in_turn` restores three such backups in all six orders. The message had the store's `seq` each time, and was shown once.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
