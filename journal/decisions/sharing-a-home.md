# Several processes on one home

A device is a hash chain per conversation and a cursor, so two processes can't both run it. Yet
`watch`, the page and twenty sends must work at once, and any of them may be killed.

| Option | Verdict |
|---|---|
| Take turns on a lock | `watch` would hold it for ever. Not built. |
| A background daemon | Something to install, upgrade and stop, which outlives the command that unlocked the key. Not built. |
| The first process serves whole commands to the rest | The first plan. A half-printed `history`, a `watch` and a half-sent `--lines` would each need their own way to resume under a new owner. Dropped before it was written. |
| The first process serves the client library's single calls | Chosen. |

With the boundary that low, everything that crosses it is one request and one answer. One task keeps
the unanswered requests in order, and submits them again to whoever owns the device next. Paging,
streaming and pipelining run in the process that prints, and know nothing of hand-over. Only three
kinds of request needed thought:

- A send has its id before it is submitted, so repeating it is safe.
- Taking messages for `sync` is a compare-and-swap on one row. If the owner dies between the write
  and its answer, the repeated write fails; a random tail in the value tells the writer that it had
  won.
- Sign-up, approval, recovery and creating a group can't be repeated blindly. A leaving owner finishes
  them, and after a kill they are reported as unconfirmed.

A leaving owner gives others' sends 300 ms and then hands them on, so that one command's exit does
not wait out another's timeout. It first [waits for the answers](refused-means-never.md#a-refusal-must-survive-a-change-of-owner)
to copies that have left.

The socket is not in the home. A home's path can exceed the 108 bytes of a socket address, and a
socket left by a killed process breaks tools that copy folders. The lock file names the socket
instead. A copied home would then point at the original's owner, so the socket's name includes the
lock file's device and inode, and a mismatch is ignored.

The tests kill or stop the owner during 3,000 pipelined sends and during 20 concurrent ones. Each
message is saved once, and the pipelined ones in order.

**A wrong guess.** Every command first asked the device for its local status, to learn whose it is.
A status is computed from facts, which are in the cache, so the first send after deleting the cache
failed at once. Two end-to-end tests caught it on their first run.

**What it costs.** A suspended owner (Ctrl-Z) blocks the others until their timeout. Taking the
device from it would be unsafe, since it may wake in the middle of a write.

## Marking each line as shown
"At most once" means marking a message before printing it, and a durable mark costs an fsync. So a
backlog was marked 64 messages at a time, and a kill lost the rest of those. The worst case was the
likeliest: a `watch` behind a slow reader spends nearly all its time blocked with a part in hand. Three
kills and a closed pipe lost 251 of 3,000 messages.

| Option | Verdict |
|---|---|
| Mark after printing | A kill shows a message twice, which is the one thing promised not to happen. |
| An fsync for each message | 40,000 fsyncs for a long backlog. Not built. |
| Each reader notes what it has taken, and others reclaim it when it dies | Needs a liveness test and a list of holes. Not built. |
| **Reserve durably in parts, and mark each line in a file that is never synced** | Chosen. |

A write that is never synced survives its process, and is lost only with the kernel. So the file
carries the boot id. After a restart it is ignored and the durable reservation counts, which can lose
messages but never repeat one. Taking a message is "raise the number if it is lower" under a file lock,
so several readers need nothing more. The printer first waits until its output has room, so a kill
behind a full pipe, or a closed one, costs nothing. The same test now loses none.

It costs six system calls a line. A `sync` that fetches and prints 40,000 messages into a pipe went from
0.77 to 0.95 s of CPU (medians of five, alternated; the machine was too busy for wall times).

What remains is one line, between its mark and its write, and the rest of a part if the computer
restarts before the next reader runs.

## A long backlog through the command line
`sync` of 40,000 messages over 300 epochs should take 0.6 s as a whole command. `scripts/time-sleeper.sh` makes that backlog. These are three alternating runs at a raised priority, on a machine whose load
average was near 200, so compare them only with each other.

| | Wall time |
|---|---|
| At first: 625 reservations of 64 messages, each a durable commit | 3.1, 3.5, 3.8 s |
| A full batch of 512 is reserved at once (`635b95c`) | 1.9, 2.1, 1.9 s |
| The next batch is read and turned into lines while one is printed (`5d0e79d`) | 1.8, 2.1, 1.7 s |

The second step cut the time from the first line to the last from 1.3 s to 0.85 or 1.0. The first gives up little: output that was written just before a power cut is in the page cache, and is lost as well.

The goal is missed. The device's one thread fetches, checks and stores the backlog, which took 0.77 s with nothing printed. It then reads and decrypts every message twice more, once for the index of edits and once for the inbox, so the first line came after a second.
Each line also costs six system calls. The next step would be to hand messages to the printer as they are stored.

### A second look
In 15 runs each on an idle machine, it took 1.2 to 1.7 s at `b2a2949`, and 1.1 to 1.5 s in 0.3.0. Both medians were 1.3 s.
A profile of `839a508f` had 1.47 s of CPU: 56% on the device's thread, 28% on the printer's, and 16% in the app's tasks. These changes keep the promises about kills and power cuts as they were.
Each figure is from one profile before and one after all of them.

| Change | That part's CPU, ms |
|---|---|
| Neighbouring messages are read in one scan, not one by one. | 214 to 173 |
| Output to a file is not polled for room, which took two system calls a line. A pipe still is. | 46 to 0 |
| Ids are turned into hex in one step. The figures are for all of a line's JSON. | 86 to 50 |
| The queue of lines holds a whole batch, so the printer doesn't wake the command for each. | 17 to 2 |
| A batch is reserved before the next is asked for. The device had answered both together, while the printer waited. | It saves a wait, which was not timed by itself. |

Together they took system calls from 329,000 to 242,000, and context switches from 12,500 to 6,600. In seven alternating runs at a load average of 60, the time went from 1.64–2.01 s to 1.36–1.74 s, with medians of 1.88 and 1.52.

The goal, now 0.5 s, is still missed. The device's thread alone takes 0.8 s: 0.22 to check and decrypt, 0.2 to commit, 0.2 to read everything back twice, and the rest for keys and the rows' encryption. The printer then takes 0.3 s,
most of it for the five system calls that make a kill lose at most one line. We had expected scans to halve the reading, but each row is still decrypted, decoded and found in two indexes.

| Not built | Why |
|---|---|
| Printing while fetching | A batch of 512 lines needs six answers from the device, each of which waits for a commit of up to 4,096 entries. Reserving more at once would put more lines in doubt after a power cut. We estimate a gain of 0.2 s. |
| Keeping new messages in memory | About 0.1 s for 10 MB, and repairs and restores would have to clear it. |
| Committing on another thread | About 0.3 s, but the device would act on what a failed commit must take back. |
