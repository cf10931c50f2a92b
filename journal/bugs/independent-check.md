# An independent check of the promises

The lab, the simulators and the tests were written by those who wrote the code, and share its
assumptions. So a separate model wrote `check/` from the promises, the command reference and the user
docs, and read nothing under `crates/`. It is a model-written check, not an audit.

## Design

- **Only the command line.** Each device is a real `watch` process, with `send --lines` processes beside
  it. That is slower than linking the client (150 to 200 sends a second for ten people), but it covers
  the processes, the shared home and the printing, and the second bug below was there.
- **Drive, then judge.** The driver writes a record and decides nothing. Each judgement is a function of
  the record, and has planted faults that it must catch.
- **Judge only what is certain.** A change takes effect some time between its command's start and its
  answer. A message that overlaps one may go either way, so long as an account's devices agree.
- **Read back from the store alone.** Caches hide a loss. Each run ends by recovering every account from
  its shares and reading all history again.
- **The time to agree** runs from a heal until every older message has shown on every running device,
  every older change is done, and the last send has failed.

## What it found

| Finding | Seen | Outcome |
|---|---|---|
| P8: after a sender's cache was deleted, a reader that was catching up showed its next message before an earlier one in another chat. | 2 of 5 local runs, both runs on separate machines | Fixed |
| `watch` on a newly linked device exited with "knows no conversation". | 25 times in two runs on separate machines | Fixed |
| P2: sends begun 2 s after the majority died ended unconfirmed, not refused. | 2 local runs | Fixed at the second attempt. In the second run the home had [changed owner](../decisions/refused-means-never.md#a-refusal-must-survive-a-change-of-owner). |
| `cluster status` exited 0 with most disks full. | Separate machines | Fixed |
| After a restore, devices linked or recovered since the backup were stranded, and some accounts could make no change. | 2 of 3 restores under churn | Fixed: 0 of 5 |
| After a restore, old and new caches numbered messages differently, so edits, deletions and reactions did not cross between them. | 3 of 5 restores under churn | Fixed: 0 of 4. Read marks still don't cross: in 3 of those 4, later devices counted new messages as read. |
| A restore undoes group changes made since the backup. | Each restore that had one | Stated in the docs |
| When all replicas lost their last seconds, devices mostly did not notice, and later sends were called saved but never shown. | The build without fsync | Outside the promises. A restore is the remedy. |

A restore of a quiet cluster had passed. Only churn between the backup and the restore showed those bugs.
Following `docs/operating.md` as a new operator also turned up nine unclear or missing points.

## A second round

The docs came to promise more, so another model, under the same rule of reading no implementation, added:

| Promise | How it is judged | Shown to fail by |
|---|---|---|
| What survives a restore | `restore` puts a backup and a restore into a run with churn, under all the usual judgements. Only messages from between the two may be missing. A script compares groups, blocks, contacts, requests, unread counts and shares before and after, on old and new devices. | Planted faults, and a build from before those fixes: 3,312 findings of differing `seq`, 2,612 of outsiders in groups |
| A killed `watch` loses one line at most | Losses are counted across kills; before, each kill excused all that was then due. A script ends `watch` three ways behind a full pipe, and allows no loss. | Planted faults, and that build: 4 of 4 rounds |
| Older messages are not news on a new or rebuilt device | No stream may show what was saved before its `link`, `recover` or rebuild. Order on such devices was judged already. | Planted faults |
| Link codes don't expire | Two codes, one of a waiting device and one after `--no-wait`, are approved after the last fault. | Only the planted fault that all scripts share |
| One node's clock dates no message | `at_ms` must lie within 3 s of the time between sending and saving. | Planted faults |
| `cluster status` exits 0 only when whole | All three disks are wiped in turn, each the moment that it exits 0. | Planted faults, and the first finding below |

| Finding | Seen | Outcome |
|---|---|---|
| `cluster status` exited 0 once a wiped node had its 48 shards back, but not yet the cluster's map. The next wipe cost the map its majority for good. `cluster wait` was right. | Only on a busy machine: the early exit in 3 of 9 wipes, the lost map in 4 of the first 5 such runs | Fixed in `33b8e7b`: 0 of 12 runs |
| P2: after a home changed owner, `watch` printed three sends as refused, and `send` called them saved 8 ms later. | One run at `9386c11`; then 2 of 124 rounds of a race aimed at it | `2389873` had fixed it minutes before: 0 of 124 |
| After `sync`, a new device listed a member who had never written with an empty name. | 3 of 6 devices linked after a restore | Fixed in `978fef8`: 0 of 9 runs |
| A new device's sends to a busy group waited 2.3 s, until it was current, so those with `--timeout 2` were refused on a cluster that was serving. | 13 failed sends, in 2 of 3 runs of over 5 minutes at a load average of 85 on 32 cores. Three were traced. | It broke P4 [on five machines](#five-machines-ten-minutes), and was fixed at the second attempt. |

Wrong guesses: the empty name looked like a fault of restores, since 14 devices on a quiet cluster had
the name; it was a lookup that the command did not wait for. And a `dev` node's `faults.json` looked
like a way to move its clock. A script that set all three clocks ahead and expected a later date showed
that the shipped program ignores it, so a local clock fault would have passed while testing nothing.

## A third round

A third model, under the same rule, compared the docs with what was judged. It added 18 expectations of everyday
commands: requests, pages of history, short ids, labels, dry runs, control codes, verified numbers and blocks, wrong
shares, a bot's lost position, and a wrong key for a home. Each has its own planted fault, in which a real program is
asked the wrong thing. All held at `54c8ed6`.

## A fourth round

For 0.3.0 a further model, under the same rule, listed what the manual had come to promise. There are now 40 judgements, up from 31.

| Promise | How it is judged |
|---|---|
| Twins, and swapped, old and empty folders; reboots; hung and slow disks | They are faults of the new mode `mishaps`, under all the usual judgements. Just the right processes must exit 1 and say why. With a node or zone out, sends must go on. |
| True status and health | All three health checks are asked in four known conditions. `cluster status` is asked every second, and may not exit 0 during a marked fault. |
| A following backup | All nodes and the follower are killed in mid-stream, the moment that a removal is confirmed. Its author never returns. The removal must hold, and a recovered device must read all that was saved 2 s earlier. While the follower is dead, removals and `status` must say so. |
| "Current" | Each `ready`, `online` and finished `sync` is compared with what had been saved before. Each `status` that says `current` is followed by `--no-sync history`. |
| A pending removal bars at once | The target goes on sending and watching for half a second before anyone signs. |
| Thieves, limits, cloned homes, a rollback of all nodes, reused keys, `--keep-trying` | Nine scripts on a quiet cluster. Each has a planted fault, though not each of its steps. |

Two designs were set aside. The `faults.json` of a `dev` node hung no disk in the shipped program, as it had moved no clock, so
a preloaded library stalls `fsync` instead. And losing the cluster under the whole load would have needed an excuse in five
judgements for what the last 2 s may take. So the load is hushed and is owed everything, and three more people are cut off in mid-stream.

### What it found

| Finding | Seen | Outcome |
|---|---|---|
| `status` said `current` on a rebuilt or recovered device that lacked whole conversations. | 4 of 4 runs | Fixed in `38df849` |
| `/health/safe-to-stop` was 200 on a node with no majority and no shards. | Every run | Fixed in `cab8151` |
| A pending removal's `status` was an object, not a string. A barred device's send waited 10 s and blamed the network. A removed device's had the code `denied`. | By hand, while the scripts were written | Fixed |
| After a restore `watch` said `online`, then defined as "current again", with three or four conversations held. | 10 devices in one run | The manual now says that `ready` and `online` leave out what is held. |
| `cluster status` exited 1, not 4, when no node answered. | Whenever it was asked then | The manual now says so. |
| Each restart of nodes began a dead follower's 8 s again. `status` said `behind` 13 s after its death, and two recoveries stayed unconfirmed for 25 s. | 7 of 9 runs | Fixed in `d93e81e`, except when all nodes restart at once, which the manual now states |
| A frozen node returned while its twin was taking over. Each was heard by one peer and refused by the other, so both exited. | 1 of 9 runs | `e51a449` breaks the tie. The race is too rare for these runs to confirm that. |

### Judgements that were replaced

| Old | Why | New |
|---|---|---|
| A removed device's changes all fail. | It may now vote. The first repair excused any exit 5 that said it had barred no one, and let the driver have a target sign its own removal. That dropped the demand that one device can shut another out, and excused a vote after a recovery. | Only a vote on a removal is excused, and not once the shares have been used. No live device may be found barred. A removal that waits must bar its target, which then neither sends nor reads. |
| A node is ready just when it has a majority. | A hung disk now fails it too. | The same demands, with that case and `safe-to-stop` added |
| `cluster status` exits 0 or 4. | The documented exit 1 | Exit 1 passes only if the driver itself finds no node listening. |
| No `ready` or `online` while a conversation is held. | Their new definition | They may lack only messages of conversations that are held at that moment. `sync` and `status` may not claim to be current then. |
| A dead backup is called `stopped` after 8 s. | The stated exception | The 8 s count from its death, or from a later restart of all nodes. It is still never called `following`, or newer than it is. |
| `shares replace` is repeated until it exits 0. | It may now print the new shares and exit 4, while the backup is awaited. | The driver keeps the shares that were printed. Later recoveries use them. |

The check was wrong three times. It expected nodes with empty disks to know of a backup. It took `online` to cover a message that was saved 3 ms
before `offline` was read, though that line comes 2 s after the device fell behind. And it once blamed `watch` for 18 lines
that were lost behind a closed pipe. That matched the eighth of a backlog which a reboot may cost, but the cause was the driver:
a command that another thread was starting held the pipe open until its `exec`. With such starts made slow on purpose, the old
script lost lines in 8 of 8 rounds, and the repaired one in none.

With all those fixes, at `95050ab`, every judgement held in `local` (seed 1, 6,747 saved sends), `restore` (seed 3, 8,502) and `mishaps`
(seeds 6 and 7, which had failed before; 5,485).
None of these runs lost, repeated or reordered a message, or showed one to a device that was out. These were debug builds, on a machine with
a load average of 40 to 200 on 32 cores.

After `6cb7cf4`, the first whole CI run broke two judgements of `mishaps`. One was the product: both twins stopped again ([incarnations.md](../decisions/incarnations.md)). The other was a script that still expected a stranger's
limit to be 20 groups, after the manual had changed to 100. It now tries 102 groups and expects exactly 100. Six seeds passed afterwards.

## A fifth round

A further model, under the same rule, read what the manual and the changelog had come to promise between `6cb7cf4` and `c134594`.
It added these steps to the scripts. They take about 13 s, on the quiet cluster that runs beside `mishaps`, and passed 20 of 20 times at `c134594`.

| Promise | How it is judged | Shown to fail by |
|---|---|---|
| A further backup fetches only what is new | All three disks are wiped in turn between two backups, which is the quickest way to leave no node with the log between them. The second may write half of the first's 960 kB of text; it wrote 46 kB. After a restore, a recovered device must read the old, the new, and a group made in between. | Planted faults. `1ff6275` fails on the size. |
| A stranger's group stays a request when its admin's post passes to you | It is listed by `requests`, and its name sends nothing. | A planted fault, and `1ff6275` |
| In a dispute, a device that one other links alone has no vote | After a restore, one of two devices links a third, and both ask to remove the second. It must stay a member. | A planted fault |
| A node with no data names the nodes that it can't reach | A lone founder's `/health/ready` must give both addresses. | `1ff6275` |

One line of the changelog was wrong. It said that a send is refused at once when most nodes are known to be down. With two of three nodes killed,
`send` tried for its whole timeout and was refused after 9.1 to 9.3 s, in 4 of 4 tries on builds from shortly before `c134594`. What had changed is that a send with a short timeout
is no longer left unconfirmed, and the line now says that.

Two first drafts were wrong, and the program right. An account with `--grant 1` has no dispute except after a restore, so its second removal took effect at once.
And a request's name does send while it is the account's only group.

Tried once, outside the check: 0.2.0 exits 1 on a node's folder and on a home that 0.3.0 made. These new promises remain unjudged: salvaging a bad block, a damaged inventory, the 512 messages
after a device's power cut, order across more than 1,024 conversations, a bar that can't reach one shard, `proposal list` with differing votes, `status` naming a node to upgrade, and those about a lying store.

## Where the check was wrong

- It demanded a refusal whenever the majority was gone. A send handed to a frozen node can only be
  unconfirmed, so it now demands one only when the nodes' links have closed. In both cases nothing may be saved.
- It reported 20 s and more to agree. Those were removed devices, listing old messages when next run.
- On the first run without fsync, whole accounts vanished, and the verdict on P1 still read "held":
  running devices had their caches, and the recoveries that failed left no history to compare. The run
  failed on other counts. An account that can't be read back now breaks P1.

### A model review of those three corrections

A second model, which wrote none of the check, asked of each whether it let through a record that breaks
a promise. Two did. Each repair has a planted fault that the corrected check had passed.

| Correction | Verdict | Repair |
|---|---|---|
| A refusal is owed only once links have closed | The reason is right, but it excused every send in such an outage. Only a connection from before the fault can lead to a frozen node, since a frozen node finishes no handshake. | A new judgement demands a refusal on any home whose running processes all started during the outage. |
| Removed devices don't count in the time to agree | Too wide. It dropped all that a device showed once its removal had *begun*, so a message that was 31 s late by then went unreported. | Such a message now counts as late up to the start of the removal. |
| An account that can't be read back breaks P1 | Stricter than before. Every account that the old rule named is still named, and a read from a cache no longer counts. | None needed |

A third model read both repairs and accepted them, along with a fix to the driver: it could kill a command
that began a few milliseconds after the kill was recorded, and the judge then took that for a crash.

## Results

At `c073ac5`, in a release build without link-time optimisation. The storage nodes were virtual machines with
2 cores each. A further one, with 8, ran the devices of 12 people, each device sending 10 messages a second.

| Run | Sends saved | Links, removals, recoveries | Worst time to agree | Broken |
|---|---|---|---|---|
| 3 machines, 250 s: power loss on all, one and two; three partitions; an old disk beside a stale one | 31,754 | 221, 116, 77 | 1.4 s | None |
| 3 machines growing to 5, 280 s: a rolling restart; freezes; wiped, rolled-back, damaged and full disks; clock jumps; a backup; a node retired | 45,161 | 311, 169, 106 | 1.8 s | None |
| One machine, 8 seeds of `local` | 39,310 | | 1.7 s | None |
| Nodes without fsync, in the first run's power loss on all (3 nodes on 2 machines, 8 people) | 20,203 | | | P1 (2,493 findings) and six more judgements |

At `8c09a35`, three power losses on top of 3% packet loss, 20 to 60 ms of delay and disks capped at 200
operations a second broke nothing either. The search of disks for plaintext, and the demand for a refusal
once a majority is seen to be dead, apply only to `local`. The restores under churn were on one machine,
last at `1837762`. On separate machines only a quiet restore was tried, at `91498ca`.

### Five machines, ten minutes

Five storage nodes of 2 cores, and one machine of 8 for the devices of 12 people, which it saturated (load
average 15). In 620 s: one and four nodes killed; one and three frozen; power lost on one, three and all; two
two-way and two one-way partitions; two wiped disks; one and three full disks; and one clock, later two,
three days ahead for minutes. The machines' speeds vary, and their traffic goes through tunnels.

At `5d0d0ab` **the run failed two judgements**. It had 103,038 saved sends, 604 links, 335 removals and 189
recoveries. Nothing was lost, repeated, out of order or shown to the wrong device.

| Broken | What happened |
|---|---|
| Dates | 87 messages were dated three days ahead, from the moment when the node with the wrong clock restarted along with three others until the end of the next power loss. A node that did not hear most others used its own clock. |
| P4: 210 findings, and 42 s and 71 s to agree | 674 sends failed 5 s or more into a calm, 33 of them with the default timeout. All came from devices whose `watch` was not yet ready, and 625 from caches under 10 s old. A new device's median time to be ready rose from 0.3 s to 6.1 s as history grew. |

The first guess for P4 was the saturated machine. It was wrong: once that was idle, a device with about 21,000
messages and 85 past devices still took 1.8 to 6.8 s to sync from an empty cache, of which under 2 s was CPU,
and its first send to a group waited as long.

After the run, all five clocks were put 400 days ahead, and a code from before that still linked its device. No
node's files held plaintext. On one machine, that commit passed 3 of 3 seeds of `local` (16,311 saved sends, 1.3 s
to agree at worst) and 3 of 3 of `restore` (18,264).

Both faults were worked on, and the whole run was repeated once, with the same faults, limits, seed and machines.
**It still failed P4.** The other 26 judgements found nothing, though three of them (restores, `cluster status` and
the search for plaintext) have nothing to judge in an `outside` run.

| | `5d0d0ab` | `a73d541` |
|---|---|---|
| Sends saved | 103,038 | 114,518 |
| Links, removals, recoveries | 604, 335, 189 | 679, 381, 218 |
| Messages with a wrong date | 87 | 0 |
| Sends that failed 5 s or more into a calm (with the default timeout) | 674 (33) | 89 (6) |
| P4 findings: failures over 30 s after a heal | 210 | 28 |
| Worst time to agree | 71 s | 60 s |
| A new device's median time to be ready, in the last 260 s | 6.1 s | 2.1 s |

All 89 were sent from a cache under 10 s old, before `watch` was ready, to a group that the account had left
before. That is the wait which [catching-up.md](../decisions/catching-up.md) describes. No send failed in a calm on a device that
was ready. The time to agree runs to the last failed send, so it measures that wait and not the fault before it: through
the first 12 heals, while histories were shorter, it was 1.8 s at most. One seed of `restore` passed on this commit.

### The same kinds of fault, once sends no longer waited for history

At `54c8ed6`, **all 31 judgements held**, at the first attempt. Four have nothing to judge in an `outside` run:
restores, `cluster status`, health checks and refusals. The judgement that a starting device sends in 2 s is new since
the runs above. People, rate, seed and the machines' sizes were as before. The machines were others, and the
devices' was a little less busy (load average 13 at most). The faults' order and times were chosen anew.

In 630 s there were a rolling restart and 17 faults: the 15 above, a rolled-back disk, and flipped bits in every file of
one node. Outages lasted 8 to 15 s and calms 15 to 35 s, the last one longer. One clock was three days ahead from 45 s, and a
second from 316 s, both until 599 s.

| | `a73d541` | `54c8ed6` |
|---|---|---|
| Sends saved | 114,518 | 118,691 |
| Links, removals, recoveries | 679, 381, 218 | 748, 421, 245 |
| P4 findings | 28 | 0 |
| Worst time to agree | 60 s | 3.6 s |
| Sends in a calm before `watch` was ready | | 4,933: median 0.04 s, slowest 0.64 s |

Afterwards `cluster status` called every shard whole, and no node's files or logs held plaintext. The cluster was
founded by following `docs/operating.md`, which needed no correction. The machines don't run systemd, so its steps were
followed only as far as a unit that `systemd-analyze verify` accepts, and a node that ran as the unit's user.

As a control, the same commit was built without fsync, and all five nodes lost power 35 s into a run of 70 s. The check failed
it, with 6,917 findings against P1 and three more judgements broken:

```sh
cargo build --release -p lanternpost -p lanternpost-replica --features lanternpost-replica/no-fsync
```

### The release build

A repeat at `011045b` **gave no verdict**: the devices' machine filled its disk 582 s into the 630. The check keeps every
home, and 1,279 of them took 10,234 MiB. Judged as far as its record is whole, that run has one kind of finding: no account was read
back, since it never got that far. So it says nothing about P1.

Deleting removed devices' caches would have made room, but those devices go on trying with what they have, so that
would have weakened the check. Instead `--second-dir` puts half of the homes on a second disk.

At `6fe8594`, with that option and the same people, rate, seed, faults and limits, **all 31 judgements held**, at the
first attempt. The same four had nothing to judge.

| | `54c8ed6` | `011045b`, cut short | `6fe8594` |
|---|---|---|---|
| Sends saved | 118,691 | 104,970 | 108,406 |
| Links, removals, recoveries | 748, 421, 245 | 656, 368, 202 | 625, 355, 202 |
| Worst time to agree | 3.6 s | 3.7 s | 4.1 s |
| Sends in a calm before `watch` was ready: median, slowest | 0.04 s, 0.64 s | 0.04 s, 0.73 s | 0.08 s, 1.71 s |
| Highest load average on the devices' 8 cores | 13 | 15 | 25 |

The slowest of those sends came near its limit of 2 s. The devices' machine was busier and got less done, and why
was not established: the build and the disks both changed, and the machines' speeds vary. Homes on the two disks
had much the same times (medians of 0.08 and 0.09 s).

Afterwards every shard was whole, no node had panicked, and no node's files or logs held plaintext. The control without
fsync failed again, with 4,868 findings against P1 and three more judgements broken. On one machine, `6fe8594` passed
3 of 3 seeds of `local` (17,390 saved sends, 1.4 s to agree at worst) and 3 of 3 of `restore` (19,861), with the two kinds
running side by side.

### 0.3.0 on five machines

At `c134594`, in the release build, **all 40 judgements held**, at the first attempt. Those about restores, health checks, twins and refusals have nothing to judge in an `outside` run.
The five nodes were in zones of two, two and one, on virtual machines with 4, 4, 4, 8 and 2 cores. A sixth, with 8 cores and a load average of up to 20, ran the devices of 12 people,
each device sending 10 messages a second for 390 s, with seed 1. A backup followed, and was dead for 15 s half way. The machines' speeds vary, and their traffic goes through tunnels.

| Sends saved | Refused | Unanswered | Unconfirmed | Links, removals, recoveries | Messages shown or listed | Confirmed removals: backed up, and not |
|---|---|---|---|---|---|---|
| 72,713 | 15,065 | 47 | 42 | 376, 210, 125 | 1,453,787 | 449, 37 |

A rolling restart came first, and failed no send. Outages lasted 10 to 14 s, and one clock was three days ahead from the first fault until the last.

| Fault, in order | Time to agree |
|---|---|
| Power loss on one node | 0.4 s |
| A zone cut off | 0.4 s |
| A hung disk | 0.7 s |
| Power loss on all | 2.4 s |
| A reboot on an old disk | 0.1 s |
| A slow, lossy link, and a slow disk | 0.6 s |
| A twin, from a token on another machine | 6.8 s |
| Power loss in a zone | 0.7 s |
| Four nodes killed | 1.5 s |
| A wiped disk | 0.6 s |
| A zone frozen | 1.0 s |
| A one-way partition, and a full disk | 0.9 s |
| Power loss on all, again | 2.4 s |

The twin exited 1 within 2 s and named the cause. The 6.8 s was not its doing: the backup was killed a second before that heal, and a recovery and a replacement of shares waited out
its 8 s. The 1,528 sends made in a calm before `watch` was ready took a median of 0.05 s, and 1.58 s at worst, against a limit of 2 s.
Afterwards every shard was whole, no node had panicked, and no node's files or logs held plaintext. The control without fsync was not repeated.
The same load and faults had passed at `6cb7cf4`, with 68,415 saved sends. On one machine, `c134594` passed one seed each of `local`, `restore` and `mishaps`.

A 30 s rehearsal on those machines **failed one judgement**: `status` called the backup `behind`, not `stopped`, up to 11.1 s after its death. All five nodes had been
started again 3.6 s after that death, and the manual says that the 8 s then begin again. The last `behind` came 7.4 s after that start. `mishaps` tells the judge of such a restart, but `outside` had no way to.
It now has the mark `all-restarted`, with which that record passes. The full run has no such overlap, and was judged without the mark.

## What it can't see

- **Keys.** P6 is checked as "a removed device shows nothing later". Whether its keys would open stolen
  ciphertext needs the implementation, as does a device that ignores its removal. P3 is checked through
  `root` and `key_check`, and P11 through recovery.
- **P9** is checked only as "nothing is late or missing". It can't withhold a single message.
- **A store that lies,** the browser page, keyrings and passphrases, a node under systemd, five replicas and
  `trust-disk` were not tried.
- **Scale.** A dozen people on five nodes says nothing of the race, sleeper and compaction cases at
  full size, or of overload.
- **Power loss** was a virtual machine's unsynced writes being dropped. No block was half written, and
  devices never lost power.
- **Restores** are checked only on one machine. Apart from one stream of sends and two removals, every live device is up to date and
  no send is under way. The cases in which no device that saw a change is left were not tried with a single backup.
- **Three days** never pass, so no pending removal ends by waiting. A message is held only when a run happens to cause it, as restores do.
  The page's unsent messages, the limits on rates, and the goals for latency beside a slow node are not judged.
- **Replay.** A seed fixes the choices but not the timing, so a finding comes with its record, not a recipe.
