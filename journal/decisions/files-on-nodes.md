# Files on the nodes

## The problem

"Saved" has to cover a file, through everything that a message survives. At the target, files are 3 TB a day. A piece of 1 MiB
must not stand ahead of a vote or a text on a link, a thread or a disk. [The manual](../../docs/settings.md#files) has the result.

The options below were weighed by argument, and only the chosen ones were built.

## Where pieces travel

| Option | Verdict |
|---|---|
| In the Raft log | Every byte would be written up to five times, behind the one sync that all shards share. |
| On the links' bulk connections | The core thread encrypts for its links, so each piece would hold it up once for each copy. |
| A separate server, with its own sign-in | The rules for removed, barred and suspended devices would exist twice. |
| Ordinary calls, which the gateway checks and then passes by reference to a file service | Chosen. The core never touches a piece's bytes. |

The file service is asynchronous code over a small `Runtime` trait, where the rest of a node is a state machine. Its work is chains of
waits with time limits, which futures say briefly. The simulator polls the same tasks itself, so a seed still replays them. It sends no
message and draws no random number while a cluster has no files, so the earlier stories are as they were.

## Who checks that a file is whole

The first design had the leader check the pieces when the message arrived. That would have delayed one entry in a device's
pipeline, and the texts behind it would have overtaken it and been refused. So the check is a call of its own, whose result is a Raft
command. The message then takes the plain path, and every replica decides alike. It costs one more commit for each file.

The first design also listed the pieces in the signed entry. Nodes only need to know which message opens which file, and readers
take the hashes from the encrypted content. So the file's id travels beside the entry, and no stored format of entries changed.

## Moving a shard

The first design held a shard's change of members until the new replicas had every piece. That would make Raft wait for terabytes.
Instead pieces follow the map, and a former home deletes a piece only when every present home has read back a sound copy. A home gives that
word only under the same version of the map, and not while it is deleting. Otherwise two nodes could each delete on the other's word.
Only the operator's `wait` and `remove` wait for pieces.

At first they waited for a node whose disk hung, too. An existing test of removing such a node caught that.

## Deleting

Naming pieces by their hash alone would let an expiry delete the pieces of a later upload of the same bytes, at a node that hears of it late.
So a name also holds the shard's index at the reservation. A node deletes a piece only on a committed expiry of that very upload, and never because its shard
does not know the piece: a shard on old disks doesn't know many.

An unsent upload ends with its era, and its pieces stay. A restored cluster may share a bucket with a history in which that upload was sent,
and a later restore may bring that history back.

## Backups

If a cut waited for its files, a removal would wait behind a video, and more texts would be lost with the cluster. A message
without its file is still more than no message. So cuts don't wait, and the follower copies pieces beside them.

That alone let a restore bring back a message without its file. So the sender waits instead: the follower tells each shard how far it has copied, and the call that ends an upload
is answered once that covers the file. The gateway looks again at each cut, so a follower should add 200 to 400 ms to a file, which is reckoned and not measured.
The simulator's follower does not tell the shards, so only a test on real processes covers this.

At first the sender gave up after 8 s of cuts. So a follower with a slow link or a full disk went on taking messages whose files it lacked. There were three ways to close that.

| Option | Verdict |
|---|---|
| A cut stops before a message whose pieces it lacks | Not built. A shard has one log, so a removal behind that message would wait for the video, or be lost with it. |
| A restore leaves such a message out | Not built. Its sender's later messages are chained to it, so those would go too. |
| **The sender waits for as long as cuts come** | Built. After 4 s the call is answered `BackupBehind`, and the device asks again, for its time limit or for 2 s a piece if that is longer. |

A follower that has just started may have hours of files to copy, and no one could have sent a photo meanwhile. So it tells each shard when it has first reached the end of its file log, and until then the 8 s hold.
It reports `ready` only after that. The cost is that a follower which runs but can't copy stops all files until it is mended or restarted.
`a_file_is_not_sent_while_a_follower_makes_cuts_but_cannot_copy_it` shows it.

A file that is sent while no follower is ready is in no backup for a while, under any design that lets it be sent. Its message then reaches the backup first, and `status` and `verify` say that files are behind.
A shard keeps one position, so of two followers a file waits only for the quicker.

A backup also passed over a piece that no node had, for good. It now notes such pieces apart, and asks again at each run, or every 10 s while it follows.

## Tests

The simulator's mode `files` passed seeds 40 to 1,539. Its first 760 seeds had 20 failures, all of the check itself: the story's `trust-disk`
closed the connection of the final fetch. The check now begins after that.

Two rules were broken on purpose: the majority, and the wait before a former home deletes. A scripted test caught each, and 40 random stories caught
neither. The homes fetch small pieces within milliseconds, so the stories rarely meet that window. The stories now also count copies at each step, which still
did not catch the first in 40 seeds.

## Timings on an idle machine

These are all the runs of `bba39e7b` behind [the manual's figures](../measurements/earlier-figures.md#files-and-wake-ups). Runs with and without photos took turns. None was void, and none had a violation.
The photos came from `lanternpost-lab files --cluster FILE --senders 26 --rate 130 --count 110`, so they were added to the texts, and sent by other devices.

| At a quarter of the peak | Without photos | With 130 a second |
|---|---|---|
| Texts: p50 until shown, ms | 6.9, 7.0, 6.6 | 7.9, 7.7, 7.4 |
| p99, ms | 16.8, 14.9, 14.0 | 17.0, 15.9, 15.1 |
| The nodes' CPU for each text, µs | 1,538, 1,516, 1,447 | 2,281, 2,227, 2,142 |
| A photo: p50 until saved, ms | | 50, 47, 47 |
| p50 until saved and fetched, ms | | 59, 55, 54 |
| p99, ms | | 126, 103, 109 |

| On three idle nodes | Each run |
|---|---|
| 200 KB saved and fetched: p50 of 100, ms | 14.6, 14.5, 13.5 |
| p99, ms | 19.5, 18.1, 17.9 |
| 100 MiB saved: median of three, ms | 482, 571, 523; the slowest of all 607 |
| 100 MiB fetched: median of three, ms | 225, 207, 197; the slowest of all 226 |

The photos raise the nodes' CPU by 47%, or 1.9 cores, which is about 14 ms for each. Under that load a photo takes four times as long as on idle nodes, mostly to be saved.
Neither has been profiled.

### Fewer syncs

A home synced a piece's folder each time that it was asked whether it had the piece, which was six of a photo's twelve syncs. It now does so only if that name may not be on the disk yet.
The command that ends an upload also says whether to wait for a backup, which saves a read. The two were timed only together (`308ba4c0` on `9468c084`), in turns, for 12 s of the same load on another such machine.

| A photo saved and fetched, ms | Before | After |
|---|---|---|
| p50 | 60.2, 60.0, 61.9 | 56.6, 56.5, 59.3 |
| p99 | 106, 81, 85 | 74, 75, 80 |

We had guessed that this would save 8 ms, and it saved 3. The nodes' CPU did not change, so **50 ms is still missed**. A save is four commits in a row, three reads and the write of its piece, and under this load a text alone takes 7 ms.
One call that charges, stores and completes a small file would take away some of those steps. It changes the protocol, and was not built.

## What is left

- Pieces of uploads that a restore or `trust-disk` ended [stay in a bucket](../bugs/bug-0.4-ended-uploads-stay.md). One that arrives after its expiry stays until the next scrub, or for good in a bucket.
- A file stays on its account's bill if its sender gives up between the charge and the reservation.
- Nothing deletes a file that has been sent.
