# The runs at full size

## The question

Does a cluster that holds 2 million accounts and 8 million devices keep its promises and its goals for delay at the daily peak, through each fault?
And does a node's memory stay the same when its data grows tenfold?

One machine can't say. Three replicas of that population take about 440 GB, where ours has 70 GB free, and making it there would take over two hours.
Its 32 cores are also nearly full at the peak, with nothing left for a burst of 35,000 sends a second.

[The manual](earlier-figures.md#two-million-accounts) has the figures of run 11, of [the second try](#the-second-try). For the first, we borrowed 24 machines of 6 vCPUs, each with 24 GB of free disk
for its 18 GB of data. Ten of 8 vCPUs ran generators, and one the follower.

## Every run

Times are the p99 of the worst 10 s, but for the healthy phase, where it is that of the whole phase. † marks a phase in which the generators lagged by over 10 ms.

| | Where, and on what | Accounts | Healthy | Death | Slow link | Zone | Verdict |
|---|---|---|---|---|---|---|---|
| 1 | Nine nodes on one overloaded machine, `c9cc6f85` | 30,000 | 24 s† | 45 s† | 36 s† | 25 s† | Void; no violation in 16 million shows |
| 2 | Fifteen on one idle machine of 32 vCPUs | 200,000 | 854 ms† | 664 ms† | 869 ms† | 1.1 s† | Void; none in 16 million. The nodes alone took 23 cores. |
| 3 | Three small machines, at a tenth of the rates, to try the commands | 5,000 | | | | | Void; none |
| 4 | The 24 nodes | 200,000 | 100 ms | | | | Valid, with a lag of 9.9 ms; none in 12 million. The backup of 14 GB was verified. |
| 5 | The 24 nodes, `a57c616c` | 2 million | 3.5 s† | 7.4 s† | 312 ms | 3.6 s | Void; none in 96 million |
| 6 | The same again | 2 million | 94 ms | 149 ms | 473 ms | 1.4 s | Void, for its burst and its storm; [12](#the-violations) in 96 million |
| 7 | The same, with `awake = 600` and 20 generators | 2 million | 166 ms | 163 ms | | | Void, for its storm; [37](#the-violations) in 35 million; 277 offers refused in the storm |

So no rehearsal on one machine was valid, and no run at full size was valid throughout.

In run 5, one generator's host withheld half its time for 75 s. The follower was still taking its first copy until the healthy phase ended. Two shards were short of a replica throughout, so the cut
stopped them, and no node was safe to restart. Its burst gave 1.5 s with a sound generator, and its storm took 5.3 s†. For run 6 we chose the six generators' machines that had been quietest.
The node that was killed was fixed beforehand, and had been the busiest in run 5. It died 1.7 s later than the file says.
In run 7's storm, nearly all of the devices that took over 30 s were of the two generators on a machine whose host withheld half its time. The nodes' lines were empty after about 20 s.

## The machines

A bare round trip had a p99 of 14 ms, and a delivery needs about three. So these machines could hardly have shown 25 ms with any code. We replaced one node's machine, which had lost half its time to its host,
and then saw that the noise moves from machine to machine within minutes. Runs 4 and 6 have about the same p99 with ten times the data, but also differ in their code. We can't say how much of each miss is the product's.

## Where the backup went

A backup takes 69 KB for each account, or about 140 GB, in one folder. No machine that we could borrow has that. A follower reads only its inventories again, which are a seventh of it.
So a script freed the blocks of every copy and closed log as it was written. The nodes and the follower did all their usual work, and removals waited for it, but **nothing could have been restored from it.**
The first copy took nine minutes, under load.

## What making the accounts showed

It took 42 minutes at 750 to 1,050 accounts a second, with every core thread full. We had expected 30. A pause for the trouble below, and a mistake of ours in a node's settings, cost eight more.
Twenty nodes had a budget of 12 GiB for the last quarter, which made it no faster.

- **A full node fell behind on 16 of its replicas for eight minutes, and was not demoted.** Its rounds took 15 ms, and each replica got about one cache miss served in each round.
- **Compaction starved the copy that was to rescue one of them.** Both use one lane, where compaction always went first, and under heavy writes it is never done. The copy moved 10 MB in five minutes.
  Now copies get the lane for as long as the last step of compaction had it (`6c3716ad`). Taking turns step by step would have given a copy one part for each step of seconds, and it needs hundreds. Only the simulator has run the fix.
- **A copy pins the sender's whole tree while it lasts.** That sender kept 4.8 GB of dead tables and 3 GB of log, and was minutes from a full disk when we restarted it.
- **A copy starts its comparison again when its shard's leader moves.** Two shards stayed short for over 13 minutes while their receiver was short of CPU, and their leader changed meanwhile. [Both have since been mended](faults-at-full-size.md#slow-copies).

## What the peak showed

| Cores of all nodes, when healthy | Run 4 | Run 6 |
|---|---|---|
| Sockets, gateways and shards | 16.4 | 20.8 |
| Reading for them | 3.4 | 4.9 |
| Log and flushes | 2.3 | 2.6 |
| Scrub and compaction | 0 | 8.1 |
| Handshakes, the backup and metrics | 13.4 | 3.7 |

In profiles of two nodes, the tree's code had 24 to 27% of the samples in run 4 and 21 to 25% in run 6. The kernel had 20 to 23% and 24 to 27%, and cryptography under 5%. Those count only the 400 commonest symbols, which were three quarters of all.

**The backup's fresh copies took 11 cores in run 4.** All shards fall due together, every node then reads a whole shard, and the pace counts only the bytes that are sent. By calculation that would never have stopped at full size.
Now they take turns (`b641053c`), and the last row shows the gain. The price is a longer log for a restore, by calculation about 30 GB at the peak. A higher limit on the log would have kept the bursts.
The cost itself, several seeks of the tree for each conversation, is unchanged.

**The scrub still costs by conversations and is paced by bytes,** [as it was](two-million.md#the-run). Run 4's nodes had started empty, so they had nothing to scrub.

**Summaries spare fewer shards as a run goes on.** In run 6 a return asked 8 of its 23 shards at first, and 18 after five minutes.

**The slow link was judged only after 7 s in run 6,** and the p99 stayed above 350 ms until then. Four other nodes were demoted already, which may be why. In run 5 it was high for 2 s.

**Memory rose by a step of 230 MiB between 5 and 6 GB of data,** on all four nodes that we watched. We have not found out why.

## The violations

In run 6, three light devices of one account each logged four messages that the run had never sent. All came in the first answer of a visit. They stood just before the new messages of three conversations,
two in the first and one in each of the others. Run 5 had sent exactly two, one and one there.

A device asks for the entries after a time, unless its cursor names a place in that conversation. The time is a guess, taken from the newest head of the last answer. If an answer came in two parts, the guess can be too early,
and the store sends entries again, which a device drops. A light device checks such repeats, but accepted an earlier run's messages only during setup. An account's devices all start from one state, so all three met it.

Run 7 had 37 more, on 19 devices of six accounts, each in a catching up or in the drain. Within an account, the devices had them at the same places in their logs. We did not match those with earlier messages.

Those records did not keep unknown messages, so for a while that was only a guess. **We then reproduced it,** on six local nodes with 1,500 accounts:

| Run on one population | Violations in 38,000 shows |
|---|---|
| The first | 0 |
| The second | 0 |
| The third, with two nodes paused for 6 s during setup, so that answers came in parts | 106, all `unsent` |
| Second runs on two new populations, with that pause | 0 and 7 |
| Two more on the first with that pause, after the fix | 0, 0 |

We matched the 7 with the earlier run's record. Each was a repeat of that run's message, at its right place. **The lab was wrong, and the store was not:** a backlog may repeat entries, and real devices drop them.
The 49 themselves can no longer be matched one by one.

`5ad732cd` passed any signed repeat, so it would have missed one at the wrong place. It was reverted. Now setup checks the signature of each earlier message, which it never did, and notes
its bytes, place, time and running hash. Every later copy must match. A record now keeps the whole entry of each show that was not intact, the place of every show, and the ids of the conversations.

## Run 6 in full

This was `two-million` on `a57c616c`. **Every send was saved and every message arrived, but every goal for delay was missed.**
The lab calls the run void as a whole, since its generators lagged in the two phases marked †. In each of the others they lagged by under 8 ms at p99.

| Set-up | |
|---|---|
| Nodes | 24 in three zones, with 256 shards and default settings. Each had an AMD EPYC virtual machine of 6 vCPUs and 24 GB, whose page cache could hold most of its data. |
| The machines' noise | Their hosts withheld 13 to 19 vCPUs from the nodes in all, and about half the time of the worst. Four nodes at a time were [demoted](../../docs/monitoring.md#slow-nodes) in every phase. A bare round trip had a p50 of 2.3 ms and a p99 of 14 ms. |
| Population | 2 million accounts with about 8 million devices, in 451 GB. The traffic was drawn from all their [circles](../../crates/lab/README.md#circles), and reached 1.3 million devices, of which 27,000 were real and the rest [light](../../crates/lab/README.md#light-devices). The earlier run had played the same schedule. |
| Load | 10,400 sends, 3,100 connects and 10 changes a second, from six generators. 31,000 devices were online, each with a standby. A send had 4.5 live and 19.3 total deliveries. |
| Background | Every node was scrubbing, and a backup followed. No machine had room for its 140 GB or so, so its copies were discarded once written, and it was not verified. |

| Phase | p50 | p99 of the worst 10 s | Goal |
|---|---|---|---|
| Healthy, 60 s | 14 ms | 197 ms; 94 ms over the whole phase | 25 ms: **missed** |
| A node is killed for 25 s, and returns | 16 ms | 149 ms | 50 ms: **missed** |
| A node sends 150 ms late for 20 s | 15 ms | 473 ms | 100 ms: **missed** |
| A zone is cut off for 20 s | 19 ms | 1.4 s | 300 ms: **missed** |
| 35,000 sends a second for 20 s† | 45 ms | 699 ms | 250 ms: **missed** |
| Every online device returns at once† | 22 ms | 5.0 s; all were current in 9 s, or 3,400 a second | 67,000 a second: **missed** |
| All nodes restart in turn, in 92 s | 18 ms | 231 ms | 100 ms: **missed** |

| Also | |
|---|---|
| Violations | The checker reported 12 in 96 million shows, all `unsent` and of one account. The record points to [a fault of the lab's](#the-violations), which took repeats of the earlier run's messages for new ones. That run had none. |
| Refused offers | None |
| A returning device catches up, when healthy | p50 164 ms, p99 599 ms |
| CPU of all nodes, when healthy | 40 cores, of which scrubbing and compaction took 8 |

A further run had 153,700 devices online, each with a standby, which took most nodes to their limit of 17,391 connections. Its p99 was 166 ms when healthy, and 163 ms in the worst 10 s of a node's death.
When all returned at once†, 92% were current within 21 s, and one overloaded generator machine's took 79 s. It had 37 violations of the same form.

**A node's memory passed its budget of 1,024 MiB, but then stopped growing.** These figures are of four nodes of `c9cc6f85`, which ran without a restart while the accounts were made.
At the peak, with 19 GB and up to 4,000 connections each, nodes held 1,400 to 1,625 MiB. The most that one ever held was 1,781 MiB.

| Data on the node | 1.7 GB | 3 GB | 6 GB | 16.5 GB |
|---|---|---|---|---|
| Resident memory, MiB | 756–872 | 973–1,124 | 1,318–1,371 | 1,326–1,428 |

These sizes are too small to test [the model for 5 TB](earlier-figures.md#a-model-for-5-tb), which is **an extrapolation**.

## The question for a second try

With the caches held to their shares and a cheaper scrub, does a node keep to its budget at two sizes ten times apart? And what are the delays in a run that is valid throughout,
with enough generators and a backup that has its first copy? The population still needs 440 GB, so only separate machines can say.

## The second try

We borrowed 24 new machines of the same size, three of 8 vCPUs to make the accounts, and nine more for the measured runs. The follower ran from the start, and its copies were discarded as before.
The nodes ran from the lab's program, which has the same commands. Times and † are as in the first table.

| | Code | Accounts | Healthy | Death | Slow link | Zone | Burst | All current | Restarts | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|
| 8 | `839a508f` with `b44fbaac` | 900,000 | 379 ms | 195 ms | 439 ms | 3.3 s | 1.8 s | 5.0 s† | | Valid; no violation in 71 million |
| 9 | `24014087`, before a rebase | 2 million | 141 ms | 383 ms | 192 ms | 8.1 s† | 12.4 s† | 8.8 s† | 4.1 s | Void; none in 96 million; 76 offers refused |
| 10 | `385143bb`, a second cluster | 200,000 | 134 ms | | | | 3.2 s | | | Valid; none in 52 million |
| 11 | `15443b39` | 2 million | 100 ms | 256 ms | 164 ms | 1.9 s | 1.1 s | 4.8 s† | 817 ms | Valid; none in 96 million |
| 12 | The same, with `awake = 600` | 2 million | 237 ms† | | | | | 83 s† | | Void; [2](#five-times-the-connections) in 44 million; 598 offers refused |

In run 9, one generator's host withheld five of its eight vCPUs. We left out that machine and the next noisiest for run 11. The node that was killed was chosen during the warm-up, among those that led most shards.
Runs 9 and 11 met earlier runs' messages, and the `unsent` violations did not come back.

**Run 11 was slower than run 6 in most phases.** Its median was 29 ms against 14, and the death, the zone, the burst and the restarts were all worse. The slow link and the storm were better.
The machines differed, and the restarts came twice as fast. We did not run the two versions on the same machines, so a regression is not ruled out.
Run 10 had the same median with a tenth of the data, so the population is not the cause.

### Five times the connections
Run 12 had 153,700 devices online, from 20 generators on ten machines. The nodes held 313,000 connections. Even its warm-up had a spell with a p99 of 5.4 s, which we did not trace.

In its storm, half of the devices were current after 14 s and 99% after 47 s, by when the load had ended. Messages had a p99 of 42 s in the worst 10 s. The nodes retransmitted 76,000 segments a second, against 1,200 in run 11's storm, so packets were
lost or very late. One generator's host also withheld half its time. We can't say how much the tunnels, that host or the nodes' limit on connections added.

The checker found two `diverged`, each 30 s after a change that was made during the storm. In the drain, all devices of both accounts agreed, and had every message.

| Change | The device at fault | What else the record has of it |
|---|---|---|
| A device was added. | It lacked the sending key, and said that it was not current. | It was back 9 s after the storm began, and showed some messages from then on. |
| A rotation | It lacked the sending key, but `account_current` was true. | It showed nothing for 50 s around then, and its sends were refused. |

A device fetches new facts first, and then their secrets. Both states fit a device between those steps, since `account_current` stayed true from the last such pass that ended.
The simulator reproduced that wrong status, which is now fixed (`a_device_that_waits_for_its_newest_key_is_not_current`). The wait itself is open. We kept only extracts of the record, and it did not say where their calls waited.

### The generators
Each dial used to start a thread to look up its node's name. Dials now share an answer for 250 ms. A generator also finds its own steps before the start, where it passed over all the others' while it played.
Neither was timed alone, and there were also more generators. The burst's lag was 4 to 5 ms in runs 8, 10 and 11.

**The storm still lags by 80 to 120 ms.** At one instant, each generator begins 3,000 connections, and 2,000 held sends fall due. Those sends are under 1% of a run's, so the run is valid but that phase is not.
Taking the sends before dialling would have hidden the lag, and made nothing sooner. It is a fortieth of the time that the returns took.

### A node collapsed onto its hub
While the accounts were made, three nodes fell behind for ten minutes, one of them on a quiet host. Its hub used 86% of a core, its shards' threads 10%, and its rounds took 90 ms.

At each tick the hub gathers the shards, and reads any of their mail that is 50 ms old. Once one such round took over 50 ms, the next was a tick too, and all mail was old. So the hub did all the work, for as long as the load lasted.
Now a round counts for at most 25 ms of that wait, and between two spreadings the hub applies only 32 KiB (`b44fbaac`).
Before, a hub was above 70% in 50 of 322 node-minutes. Afterwards it was in none of 476, under the same load.

### A slow follower kept its log in memory
Those nodes grew to 2,634 MiB. A replica is meant to refuse entries once 4 MiB wait to be applied. It counted only those that Raft had handed over, which is 16 KiB a round. It now counts the rest too.
In the simulator, such a follower took 194 MiB before, and under 16 after.

We restarted all three on the fix at once, two of them with over a gigabyte to apply, and making accounts stopped for 85 s. Most likely those two shared a shard, and both refused entries until they had caught up.

### One thread took turns with the hub
In run 9's zone and burst, busy nodes had 2.5 vCPUs idle, and rounds of up to 50 ms. The hub used half a core, and all shards' threads together another half.
A thread got help when it worked for 80% of the time. But it stands still while the hub has gathered, so it never did. In run 10's burst we sampled the hubs. Most hardly waited for input, and spent 10 to 30% of their time on locks.

Now shards also get more threads while the hub is strained (`a8b0a846`), and in run 11's burst most nodes used three. That run also has [a bound on the line](faults-at-full-size.md#the-line) and [calmer demotions](../decisions/demotions-under-overload.md),
so we can't divide the gain among them. The hub is still the limit.

### Memory
[Huge pages](../decisions/memory-budget.md#at-full-size) were most of what passed the budget.

### What is left
- **Making the accounts took 47 minutes,** without the pause for run 8. Twice as many calls at once gained about a tenth.
- **A rebuild under those writes is slow.** A node with an empty disk had 19 of its 32 replicas after ten minutes, and all within 15, by when they held 16 GB. Its senders kept up to 1 GB more than other nodes, where one had kept 7.8 GB.
- **The follower asks every busy shard for new files, one at a time on each of four connections.** While the three nodes were behind, it reported files as behind for 15 minutes, though there were none.
  It did so three times in run 11, for 8 to 14 s. A file's message waits for the backup, so by the code such sends would have waited or failed. We sent none.
- **Scrubbing and compaction took 1.5 cores,** where they had taken 8.1.
- **Reading for returns grows as a run goes on,** from 4.5 cores to 9.5. A return asked 10 of its 23 shards at first, and 19 after five minutes.
