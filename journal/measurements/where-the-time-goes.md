# Where the time goes

## The question

With 2 million devices connected through fronts, at 10,400 sends and 3,100 returns a second, how long does a message take while a node dies, and what takes that time?

One machine of 32 vCPUs holds an eighth of that. The whole has 4 million sockets on each side of the fronts, which take over 300 GB with their generators.
It also has what an eighth lacks: each node has a link to each of 320 fronts, and a dead node's devices and shards go to 23 others. Only many machines can show that.

Before it, a few machines at the same density are to say how many packets a machine can pass, since that decides their size.

[The fourth run](#the-fourth-run-the-whole-target) has where we stand. Each run was played once, so none of its figures has a spread.

## How it was run

`two-million-online` has 1.12 million lean accounts, a third of the usual size, with 2.06 million devices online. Each has its own sockets and both handshakes, and all but one in 200 are [light](../../crates/lab/README.md#light-devices).
A send has 4.4 live deliveries, but a return has missed two or three messages, where the target's has missed fifty. There was no old history, backup or ledger.

In the first run, the 24 nodes had 8 vCPUs each, two lanes, 256 shards and `memory_mib = 4096`. **That is 192 vCPUs, and the goal allows 48.** 320 fronts and 320 generators shared 160 machines of 3 vCPUs.

**These are poor machines for delays.** All traffic goes through a tunnel on one thread, which with its helpers costs about 27 µs for each packet, and is full at about 100,000 packets a second.
Their hosts withheld 14 to 42 of the nodes' 192 vCPUs, and up to 60% of the worst machine. The same sum took twice as long at p99 as at p50.

| Between the nodes' machines, ms | p50 | p99 |
|---|---|---|
| A bare round trip, with no device | 5.4 | 96 |
| While accounts were made | 13 | 109 |
| At the peak, with the tunnels full | 50 | 414 |
| A write of 4 KiB with its sync | 0.9 | 17 |

## The limits

**Delay.** A message crosses from its front to a gateway, to the leader, to a follower and back, to the reader's home and to its front. That is six crossings, or three round trips, and one sync.
On these machines at rest it comes to **17 ms** for a typical message. One round trip alone has a p99 of 96 ms, so no code could show a p99 under about **110 ms** here. A return needs three round trips to its node and one to a shard, or 22 ms.
With round trips of 0.2 ms, both would be under 2 ms.

**The nodes' CPU.** This is calculated from what can't be left out.

| | Each | A second | Cores |
|---|---|---|---|
| A send: one signature, three logs and applies, and ten packets each way at 5 µs | 250 µs | 10,400 | 2.6 |
| A return: two handshakes and two sign-ins | 300 µs | 3,100 | 0.9 |
| A ping, with links that batch | 5 µs | 172,000 | 0.9 |
| **All** | | | **4.4** |

## The first run: it collapsed twice

The programs were those of `687a86e5`. **No phase was valid or judged.**

### With fronts on machines of their own

There were no sends yet, and 7,000 devices came online a second. **At 1.42 million the crowd collapsed, and did not come back.** In 6 s a node went from hearing 315 fronts to 63.
Two minutes later it had 108 connections of its 160,000, and three quarters of its CPU were idle. One front that we watched opened no tunnel in 36 s, and failed 650 handshakes a second.
Its machine had 24,000 sockets whose callers had already hung up. One generators' machine had 53,000 dials open for about 17,000 devices. All 160 machines were full.

We read the chain from counts, and did not test its links. Noise demotes a node, whose devices all move. That burst fills the fronts' tunnels, so beats come late, and the nodes call most fronts lost.
Every device then dials again, several times at once, and the fronts serve those who have waited longest, and have left.

### With two fronts beside each two generators

Now only the traffic between fronts and nodes crossed the network, which leaves out two of a message's crossings. 2 million devices came online. The tables are of this try, but for making the accounts. A step of setup is timed from when half of the machines had ended the one before.

| Phase | Limit | Half of the machines | 90% | The last | Why it was last |
|---|---|---|---|---|---|
| Making the accounts, s | | 390 | 399 | 417 | Its host withheld over half of its time. All others waited for the nodes' busiest lanes. |
| Reading each account's conversations, s | | 106 | 121 | 174 | The host again. The lab keeps only 3,200 open. |
| Connecting, s | 172, the lab's pace | 187 | 199 | 551 | It had begun to collapse. A few such machines missed the start. |
| Failover after the death | 0.02 s | Could not be told from the other moves | | | |
| All return at once | 13 s on 48 cores | Never | | | The crowd collapsed. |
| The drain | | Cut off at 300 s | | | |

The times below are of the 154 generators that reported, with 993,000 devices. We gave the machines back before the others had. **All are void:** the generators' p99 lag was over 4 s.

| In seconds | Saved: p50; p99 | Shown: p50; p99 | A return: p50; p99 | Failover: p50; p99 |
|---|---|---|---|---|
| The limit here | 0.012; 0.11 | 0.017; 0.11 | 0.022; 0.12 | |
| The first second of sends | 0.26; 1.4 | 0.31; 2.2 | 0.96; 59 | 0.96; 64 |
| No fault, from 30 s | 4.4; 80 | 35; 246 | 56; 246 | 64; 471 |
| A node dies and returns | 1.3; 95 | 76; 216 | 80; 207 | 83; never |
| 35,000 sends a second | 0.96; 103 | 91; never | 56; 113 | 67; never |

The nodes kept saving 9,000 to 12,000 sends a second, and 27,000 in the burst. It was the readers who were missing. We left out the late node and the zone.

| Cores of all nodes' machines | No device | 2 million, no sends | The peak | The storm |
|---|---|---|---|---|
| Links to fronts (`edge`) | 6.1 | 19.9 | 20.5 | 18.3 |
| Gateways (`core`) | 0 | 15.2 | 19.7 | 0.9 |
| Shards (`hub`, `lane`) | 3.4 | 14.7 | 24.2 | 13.3 |
| Handshakes (`front`) | 1.9 | 7.0 | 10.9 | 13.7 |
| Reading, log, flushes | 0 | 2.3 | 9.7 | 2.9 |
| **The nodes' processes; the limit is 4.4** | **11** | **58** | **84** | **50** |
| The machines' tunnel and its helpers | 25 | 44 | 46 | 44 |
| Withheld by the hosts | 42 | 26 | 14 | 28 |
| Waiting for the disk | 0.2 | 0.2 | 1.4 | 0.9 |
| Idle | 114 | 65 | 46 | 74 |
| Packets a second, in and out, thousands | | 1,450 | 1,680 | 1,170 |
| Calls a second, thousands; those refused | 0 | 86; 0.1 | 156; 44 | 11; 0 |
| Failed handshakes a second, thousands | 0 | 0.5 | 19 | 72 |
| Devices in line, thousands | 0 | 6 | 860 | 0 |

At the peak, the fronts took 134 cores and the generators 160, a third of each in the kernel or more. Their threads waited 2.5 to 6.5 times as long for a CPU as they ran.

**The machines were busy, but not with messages.** With no send at all, the nodes took two thirds of what they took at the peak.

1. **Demotions never let the crowd rest.** Four to six nodes were demoted at all times, and others every few seconds. Each gives up about 200,000 connections, so 540,000 devices were always away from home.
   A front had opened two tunnels for each that it held. A moved device makes two handshakes, signs in twice, misses the caches, and may wait in line.
2. **A device without a standby pings every second,** and not every fifteenth. Devices got 2.4 times the bare answers that calm would bring.
3. **A link sends a packet for nearly every frame.** There are 7,680 links, so each has too little traffic to batch by chance. Their beats alone take 6 cores.
4. **Each beat repeats the list of lost fronts.** When we had killed all 320, the nodes sent 1 GB a second and spent 22 cores on it. So the more fronts are lost, the later the others' beats come.
5. **Dialling feeds itself.** We paused seven eighths of the generators, which left the nodes idle. A machine with 12,900 devices and two fronts stayed collapsed all the same.

The checker counted 2.1 million `missing` and 2,609 `diverged`, since the drain never ended. It also found one `unsent`. Its offer was refused just as the lab closed its sender, and a light device that ran on showed it 30 s later.
The lab counts the error of a closed device as a refusal, which it is not. We take that for the cause, though the record lacks that offer's reason. Light devices now stop first.

**The lab had a fault too.** It stopped its devices one after another, and on a full machine each waited for all the others' turns. So a collapsed run took minutes more to report, if it ever did.

## The question for a second run

Devices now dial less and ping more slowly, fronts serve their newest callers first, crowds leave a demoted node late, beats are short, and returns can pass the line. Does the crowd then come to rest, and what does a death cost?

## The second run: it holds, and a death costs ten seconds

The programs were `e39f9453` with the changes of `e1712ca1`, `7316c68c` and `4d161429`, built without link-time optimisation. **The set-up changed too, so the gain is not the code's alone.**
There were 36 nodes of 6 vCPUs, to pass fewer packets each, and their hosts were quieter. The 160 machines with two fronts and two generators each had 4 vCPUs.

2,063,312 devices were online. **The checker found one violation in 15.8 million shows, and no message was lost.** Every send was saved in the end, and 176 offers were refused on the way.
The violation is a `diverged`: 30 s after the zone was back, a device still lacked its sending key, and said that it was not current. It agreed in the drain.

Half of the generators stopped sending after the death, so that a later collapse could not cost their verdict. **So the phases marked ½ have half of the sends and returns.** That half's devices stayed connected, and drained, until about 55 s into the storm.
† marks a void phase, with the generators' p99 lag.

### Single sends and returns

The limit is three bare round trips and a sync. With the crowd idle, a round trip took 3.2 ms, and 40 at p99. That gives **11 ms** for a typical message, and about **50 ms** at p99. Times are in ms.

| Phase | Saved: p50; p99 | Shown: p50; p99 | Shown: p99 of the worst 10 s | Goal | A return: p50; p99 | Bare round trip: p50; p99 |
|---|---|---|---|---|---|---|
| The limit | 7; 45 | 11; 50 | | | 13; 50 | 3.2; 40 |
| The warm-up | 41; 774 | 51; 1,483 | 3,683 | | 156; 4,380 | 7.0; 85 |
| **Healthy** | 30; 274 | **36; 299** | **387** | 25 | 131; 651 | 5.6; 75 |
| **A node dies and returns** †12 | 41; 1,360 | 48; 3,683 | **9,553** | 50 | 170; 7,692 | 7.0; 94 |
| A node is 150 ms late ½ | 34; 2,097 | 44; 2,287 | 7,366 | 100 | 163; 4,574 | 7.4; 157 |
| 17,500 sends a second ½ | 60; 710 | 75; 774 | 2,287 | 250 | 230; 1,689 | 11; 92 |
| A zone is cut off ½ †44 | 170; 24,777 | 326; 32,132 | 41,670 | 300 | 1,194; 38,211 | |
| 1.03 million return at once ½ †4,194 | 68; 19,952 | 93; 22,721 | 25,874 | | 12,389; 29,465 | 9.8; 96 |

**Every goal for delay is missed.** The death's phase is void by a little, and for want of a few machines: the quieter half lagged by 2.3 ms, and has the same p50 and p99 for the phase.
A healthy message is saved after five sixths of its time. It takes 3.3 times the limit, or twice what the round trips under that load would need.

### Phases

These are seconds until half of the generators' machines had finished, 90% of them, and the last.

| Phase | Limit | Half | 90% | The last | Why it was last |
|---|---|---|---|---|---|
| Making the accounts, on eight machines | | 410 | 455 | 455 | The one that we looked at was full, and its host withheld two fifths of its time. |
| Reading each account's conversations | | 67 | 71 | 105 | We did not find out. |
| Connecting | 138, the lab's pace | 138 | 143 | 184 | The same machine, which had begun late |
| The death, until 172,000 devices are current again | 0.5 | 20 | 21 | 21 | All waited alike, for the nodes. |
| The zone, for 720,000 | 4.5 | 59 | 64 | 67 | The same. Four machines also kept the cut for minutes, by a fault of the network's. |
| The storm, for 1.03 million | 6.4 | 34 | 34 | 35 | The same. That is 29,000 a second, so 2 million would take 70 s, against a goal of 60. |
| The drain, of the half that played all phases | | 90 | 93 | 122 | The lab syncs twelve devices at a time. The last was one of those four machines. |

The limits are 300 µs on 48 cores for each device that had to move. **There is hardly a long tail among machines,** so moving work between them would gain nothing.

### What the machines did

| Cores of the nodes' 216 | 2 million, no sends | Healthy | The death's first 10 s | The storm's first 30 s |
|---|---|---|---|---|
| Links to fronts (`edge`) | 19.8 | 17.6 | 20.5 | 23.5 |
| Gateways (`core`) | 0.7 | 14.1 | 23.4 | 25.1 |
| Shards (`hub`, `lane`); the hub also runs idle gateways | 19.1 | 26.4 | 27.9 | 31.8 |
| Handshakes (`front`) | 1.4 | 4.0 | 7.4 | 16.2 |
| Reading, log, flushes | 0 | 6.7 | 5.7 | 6.7 |
| **The nodes' processes; the limit is 4.4** | **40** | **70** | **79** | **102** |
| Sending: the machines' tunnel and its helpers | 55 | 58 | 56 | 55 |
| The meter | 6 | 6 | 6 | 6 |
| Withheld by the hosts | 7 | 6 | 6 | 11 |
| Waiting for the disk | 0.1 | 2.4 | 1.4 | 0.7 |
| Idle | 110 | 77 | 64 | 41 |
| Gateways' threads waiting for a CPU | 0.8 | 21 | 51 | 90 |
| Packets a second, in and out, thousands | 880 | 1,140 | 1,350 | 1,540 |
| Calls a second, thousands | 6 | 38 | 86 | 128 |
| Cache misses a second, thousands | 2 | 19 | 33 | 48 |

When healthy, the fronts took 80 cores, half of that in the kernel, and the generators 66. Their machines were three fifths idle. A node held 2.8 GB on average, with 113,000 connections.
A profile of one node was flat: no function of the product's had 1% of the machine.

### What stands in the way

1. **A death sets off a second wave.** The dead node had about 77,000 devices, but 172,000 lost their connection within 5 s. Between 1 and 2 s after the death, a node called two live peers silent.
   Open calls rose from 2,000 to over 100,000 and stayed there for 10 s, with 31,000 on one node, while a third of the CPUs were idle. Half of those devices needed 8 s to be current.
   Meanwhile the nodes asked shards seven times as many questions for catching up. We did not trace what those calls waited for. With 6,400 devices on a node, a death has none of this.
2. **Being connected costs nine times the limit of the whole job.** With no send, the nodes took 40 of the goal's 48 cores. That is 230 µs for each ping, and five packets.
   The 11,520 links have 15 pings a second each, so every ping wakes a thread, and has packets of its own. Fronts with 100,000 tunnels each would batch more, which the limit on open files keeps us from trying.
   Fronts that answer for idle devices, or links that hold pings until their next beat, have not been tried.
3. **Calm is not calm.** Six to ten of the 36 nodes were demoted at any time, and 1,270 devices a second lost their connection with no fault. We did not count how much of the p99 is theirs.
4. **These machines can't show the goals.** Their tunnel takes nearly as much CPU as the nodes, and one bare round trip has a p99 of three times the healthy goal.

We did not pin the nodes to 48 vCPUs, since they used 70. Rolling restarts, fronts' faults and fronts on machines of their own were not run on this code.

**The generators are no cheaper than they were.** A profile of one at a tenth of the peak was flat: a quarter in the kernel, about a sixth in the handshakes' key exchange, and no function above 4%. Most of it is the client's own connection, which the lab is there to run.

## The question for a third run

With 2 million accounts, a ledger, a backup and old history in a bucket, what do the open calls wait for after a death, why are live nodes called silent or slow, and what does a restart cost?
One machine has neither 57,000 devices on each of 36 nodes, nor the links of 320 fronts, nor room for a backup of 90 GB. The run has only the faults that answer this: one death, and two restarts.

## The third run: one gap is the whole tail

The programs were `5e351984` without link-time optimisation, and logged each worker's queues twice a second. The machines were as in the second run, but their hosts withheld 26 to 34 of the nodes' 216 vCPUs.
There were 2 million accounts, which took 9 minutes to make and 4.7 GB on each node, and 2,061,984 devices were online. Groups were larger than before, so that a send still had 4.5 live deliveries.

**All phases are void,** with a p99 lag of 20 to 28 ms. **The run is not judged either,** since we cut its drain short. It was waiting for removals to reach a ledger that we had retired.

| Times in ms | Shown: p50; p99 | p99 of the worst 10 s | Bare round trip: p50; p99 |
|---|---|---|---|
| Healthy | 55; 404 | 597 | 7.9; 96 |
| A node dies, and returns | 75; 1,483 | 10,417 | 9.8; 123 |
| Two nodes restart, 35 s apart | 75; 2,097 | 9,553 | 10; 140 |

**The death itself was mild.** In each of its first five seconds the p99 was 340 to 500 ms. The ten seconds came from this chain:

1. A node whose host withheld half of its time had long been demoted. Its 73,000 connections then left within a second, which had nothing to do with the death. The same happened three more times with no fault.
2. Six of its neighbours each got 10,000 to 25,000 calls in that second, and one of them was called silent.
3. Another node then had a gap in the feed of one shard. It doubted all its 136,000 sessions, and put 125,000 checks of their roles in the queue of sign-ins. **Those were the open calls.** Every send that needed a check waited behind them for 10 s.

The first restart had the same chain, with gaps on two nodes. There were five gaps in 200 s, and the three that we looked at came within a second of a live leader's silence.

We first guessed that the feed's 3.5 s of kept changes were too few, and then that a new leader had yet to apply its log. The logs show no stall that long, and a leader serves only once it has applied the earlier terms.
What does give such a gap in the simulator is this. While a leader is silent, nodes follow another replica, which may apply sooner, since the leader's commands wait for its disk. Back at the leader, their cursor is ahead of it, and it took that for another history.
The simulator had never slowed those reads. The run did not log the gaps' reasons, so it does not prove that this was the cause. Nodes now log them.

| What else it showed | |
|---|---|
| Demotions | Seven or eight nodes were demoted even with no device, for round trips of 27 to 40 ms. |
| A starved node's line | One node kept 3,000 to 4,000 returning devices in line for 30 s. The slowest messages, of 25 to 36 s, were due in that time. |
| A restart | SIGTERM took 21.5 s. `cluster wait` had not returned 80 s later. |
| The first backup | Garage keeps a bucket's index on one server, and read 1,000 of its rows for every listing. That server sent 130 to 260 MB a second, and the ledger counted as down, so sign-ups were refused. After 5.5 minutes the bucket had 65 GB, and no shard's ledger was whole, so we gave it up. |

## The question for a fourth run

With the causes that the third run found removed, what does each of the target's faults cost at the full load, beside a ledger, a backup and old history? Is the backup whole afterwards?

## The fourth run: the whole target

The programs were a release build of `7c821df9`. **2,061,984 devices of 2 million accounts were online, and the checker found no violation in 65.5 million shows.** Every send was saved, and all 9,097 changes to accounts and groups ended.
1,165 offers were refused on the way, all in the storm. **Every goal for delay is still missed.**

**The set-up changed again, so the gains are not the code's alone, and no change was timed by itself here.** We tried 56 machines for 20 s, and gave the nodes the 36 whose hosts withheld least. That made them quieter than in the third run, and noisier than in the second.
Two later changes were not in it: `f39d00fd` calls more of a dead node's idle devices in early, and `6ff2224a` demotes a late node sooner.

| The target has | This run had |
|---|---|
| 48 vCPUs of nodes | 216, on 36 machines |
| Accounts of 73 KB | 29 KB on each replica, and 4.9 GB on each node |
| Returns that have missed fifty messages | A few |
| A year of history | 1.4 GB in the bucket at the start, and 1.8 GB at the end. It left the disks after 20 s, in place of a day. |
| A bucket that loses nothing | Garage on nine machines, with one copy and no syncs. It had the ledger and the backup too, and ended with 162 GB in 469,000 objects. |
| Fronts on machines of their own | Two beside each two generators |
| A death of any node | That of a node with 111,000 connections. **Noise had demoted it shortly before, so it led two shards in place of seven.** |
| A restart of one node after another | One node alone, and later all 36, zone by zone and 5 s apart. By the manual, that would have taken an hour or so. |

### Single sends and returns

Every phase had the full load. The limit is three bare round trips and a sync, which under that load is **12 ms** for a typical message. With one of the three at its p99, it is about **55 ms**.
Times are in ms. † marks a void phase, with the generators' p99 lag. The others' lag was 6.3 to 9.7 ms, so they are valid by little.

| Phase | Saved: p50; p99 | Shown: p50; p99 | Shown: p99 of the worst 10 s | That in the second run | Goal | A return: p50; p99 | Bare round trip: p50; p99 |
|---|---|---|---|---|---|---|---|
| The limit | 8; 53 | 12; 55 | | | | 15; 60 | |
| The warm-up | 30; 371 | 36; 371 | 502 | 3,683 | | 143; 844 | 3.9; 126 |
| **Healthy** | 26; 185 | **31; 194** | **274** | 387 | 25 | 131; 524 | 3.8; 48 |
| **A node dies and returns** | 24; 178 | 26; 178 | **460** | 9,553 | 50 | 120; 548 | 3.3; 32 |
| A node is 150 ms late | 22; 251 | 25; 240 | 355 | 7,366 at half the load | 100 | 131; 680 | 3.1; 61 |
| 35,000 sends a second | 51; 741 | 60; 710 | 921 | 2,287 at half | 250 | 262; 4,194 | 5.5; 75 |
| One node restarts | 22; 163 | 26; 170 | 262 | | 50 | 120; 481 | 3.1; 31 |
| A zone is cut off | 78; 1,360 | 97; 1,420 | 2,494 | 41,670 at half | 300 | 326; 4,016 | |
| All return at once †3,377 | 110; 39,903 | 211; 49,554 | 56,432 | 25,874 at half | | 572; 51,748 | 6.6; 79 |
| All nodes restart †10.6 | 85; 809 | 106; 1,095 | 12,937 | | 50 | 422; 8,760 | 6.8; 58 |

A healthy message takes 2.6 times its limit, and the slowest 1% take 3.5 times theirs. It is saved after five sixths of its time. A return takes nine times its limit.

A death now has no second wave: its worst second had a p99 of 710 ms, and 10 s later 6,900 calls were open. Feeds had gaps only for the nodes of the lost zone, when it came back.
The restart of all nodes began 100 s after the storm, while a third of the connections, which were standbys, had yet to be made again. Four or five nodes were stopping at any time, and each took 21 s.

Beside the crowd, 600 real devices each caught up on 2.5 MB of old history from the bucket. That took 0.8 s, and 4.7 s at p99, with no violation. Their generator lagged by 30 ms, so those times are void.

### Phases

These are seconds. Setup and the drain are counted by generators' machines, and the rest by devices.

| Phase | Limit | Half | 90% | The last | Why it was last |
|---|---|---|---|---|---|
| Reading each account's conversations | | 77 | 78 | 86 | We did not find out. |
| Connecting | 129, the lab's pace | 129 | 131 | 138 | The same machine, which had begun late |
| The death, until about 68,000 devices are current again | 0.4 | 4.6 | | 35 at p99 | Idle devices wait for their node's spare time, and get their messages meanwhile. |
| The zone, for about 600,000 | 3.8 | 30 to 40 | | Over 76 | The same. The storm came before the last had their turn. |
| The storm, for 2.05 million | 13 | 28 | 54 | **64, against a goal of 60** | All waited alike. A tenth of the nodes' machines was idle. |
| The drain | | 67 | 69 | 83 | |

The limits are 300 µs on 48 cores for each device that had to move. Making the accounts took under 7 minutes, with `5e351984`.

### What the machines did

| Cores of the nodes' 216 | No sends | Healthy | The death's first 10 s | The storm's first 30 s |
|---|---|---|---|---|
| Links to fronts | 4.1 | 7.8 | 8.9 | 18.5 |
| Gateways' workers | 0 | 4.8 | 5.7 | 16.8 |
| Shards; the first lane also runs idle gateways | 9.4 | 22.5 | 23.1 | 24.6 |
| Handshakes | 0.7 | 3.5 | 4.4 | 16.4 |
| Reading, log, flushes | 0.2 | 7.2 | 5.7 | 9.5 |
| **Those together; the limit is 4.4** | **15** | **46** | **47** | **79** |
| The same in the second run | 40 | 70 | 79 | 102 |
| The bucket's threads, at low priority | 40 | 41 | 38 | 33 |
| **The nodes' processes** | **55** | **87** | **85** | **112** |
| Sending: the machines' tunnel and its helpers | 27 | 43 | 45 | 57 |
| Withheld by the hosts | 23 | 21 | 17 | 18 |
| Waiting for the disk | 0.2 | 1.8 | 1.3 | 0.3 |
| Idle | 111 | 65 | 67 | 21 |
| Packets a second, in and out, thousands | 377 | 861 | 946 | 1,980 |
| Calls a second, thousands | 2 | 46 | 61 | 171 |
| Cache misses a second, thousands | 2 | 52 | 57 | 125 |
| **Besides: the fronts** | **23** | **51** | **64** | **155** |

"Those together" is the processes' time less the bucket's threads'. The rows above it are read from single threads, and add up to a little more or less.

**The bucket's threads took a whole core on every node.** A profile shows them seeking in the store. They took 1 to 3 cores in all until old history was switched on, and a leader looks through all of a shard for history to move once in each wait.
So we take this for the price of our 20 s, which a wait of a day should not have. We did not run that.

### The backup

With `05c59b40`, the first backup ran at about 550 MB a second, and the ledger was not seen down. That was 90 to 240 in the third run, before listings asked for few names, but the bucket's machines were larger now too.
231 shards were whole after two minutes. **Three never ended their copy,** and after two minutes more `cluster history` gave up. No node gave a cause, and we found none in the code. They were whole 15 s after all nodes had restarted.

During the phases we read the status ten times. Eight times a restore would have lost 1.0 to 1.9 s, and twice one shard had yet to catch up.
When the zone came back, its former leaders logged 14 times that their disks lack changes that the ledger has. They had been deposed, and no shard stopped.

**Afterwards, with all nodes gone, `verify` found the backup whole:** 64.5 GB and 46.9 million entries. We did not restore it.
That took 22 minutes on one of the bucket's machines, with a fifth of a core. It takes one shard after another and reads rows twice. Four times the backup's size crossed that machine's loopback, which we did not trace.
From another machine it read only 40 to 60 MB a second, and we did not let that one end.

### What stands in the way

1. **These machines can't show the goals.** One bare round trip has a p99 of twice the healthy goal, and the hosts withheld a tenth of the nodes' time.
2. **Calm is still not calm.** Six to eight nodes were demoted at any time. Their crowds now leave slowly, but 3,300 devices a second changed their node with no fault. We did not count how much of the p99 is theirs.
3. **The state is cold.** A healthy second has 52,000 cache misses, and commands wait for the disk 27,000 times. That is more than twice for each send.
4. **A storm is bound by the nodes' CPU,** at 33,000 devices a second. Messages of devices that are not yet back wait for them.
5. **The restart of all nodes** had its worst seconds 40 s after it began, and a p99 of 8 s again in the second zone. We did not trace those.

## The question for a fifth run

With the changes of 0.7.0, what does the death of a node with its full share cost among 2 million devices, beside the limit on the same machines? Do fronts on machines of their own hold when all their devices return at once?
Does the backup of 2 million accounts restore, and how long does that take? What do a storm and a restart by the manual cost? One machine holds an eighth of that crowd, and none of the links between machines.

A rehearsal at a hundredth of the size, on eleven small machines, first checks the steps that only separate machines have: a bucket on several servers, distant fronts, and a restore.

The rehearsal found that `restore` took 107 s for 1.5 GB, since it followed a chain of layers one request at a time. That was mended before the run.

## The fifth run: a death costs less, and a lost zone much more

The programs were a release build of `a39ed112`. 2,061,984 devices of 2 million accounts were online. **Every phase is void,** since the generators' p99 lag was 14 to 30 ms, and seconds in the storm. The machines were noisier than in the fourth run, so compare the two by their limits.

| The set-up | |
|---|---|
| Nodes | As before, 36 of 6 vCPUs. They were the quietest of 46 in a trial of 15 s, and yet their hosts withheld 32 of the 216 vCPUs, and up to 61% of one machine. |
| Devices | Half came through two fronts beside each two generators, as before. The other half came through 160 fronts on 40 machines of their own. |
| Bucket | Garage on twelve machines, with one copy and no syncs. Old history had the default wait of a day, so none left the disks. |
| The death | The node led nine shards and held 125,000 connections, which is more than its share. |
| A slip of ours | The late link and the zone's cut began 16 s later than the workload says, though within their phases. |

### Single sends and returns

The limit is three bare round trips and a sync. While healthy that is **15 ms** for a typical message, and **78 ms** with one of the three at its p99. In the death's phase the latter is **92 ms**. A return's is 19 ms.
Times are in ms. They are of the half with fronts beside it, but for the last column, which leaves out the two machines that collapsed.

| Phase | Saved: p50; p99 | Shown: p50; p99 | Shown: p99 of the worst 10 s | That in the fourth run | A return: p50; p99 | Bare round trip: p50; p99 | Distant fronts: worst p99 |
|---|---|---|---|---|---|---|---|
| The warm-up | 37; 240 | 44; 240 | 262 | 502 | 78; 502 | 7.4; 103 | 2,190 |
| **Healthy** | 25; 163 | **30; 178** | **251** | 274 | 53; 355 | 4.8; 68 | 312 |
| **A node dies and returns** | 29; 240 | 34; 240 | **371** | 460 | 72; 548 | 5.1; 81 | 481 |
| A node is 150 ms late | 25; 163 | 30; 170 | 202 | 355 | 58; 441 | 4.6; 153 | 312 |
| 35,000 sends a second | 60; 422 | 68; 404 | 548 | 921 | 126; 962 | 10; 82 | 680 |
| One node restarts | 34; 286 | 41; 299 | 422 | 262 | 93; 651 | 6.4; 86 | 481 |
| **A zone is cut off** | 89; 3,683 | 115; 9,148 | **19,106** | 2,494 | 299; 22,721 | | 19,952 |
| All return at once | 101; 22,721 | 149; 49,554 | 64,264 | 56,432 | 441; 47,453 | 11; 137 | 76,423 |
| Two nodes restart by the manual | 29; 211 | 34; 230 | 387 | | 75; 460 | 5.2; 88 | 2,494 |

| Goal | The fourth run | This one | |
|---|---|---|---|
| A death: twice the limit | 8.4 times | 4.0 times | Missed |
| Healthy p50 and p99: twice | 2.6; 3.5 | 2.0; 2.3 | Nearly |
| A return's p50: three times | 9 | 2.8 | Met, in a void run |
| A zone: 600 ms | 2,494 | 19,106 | **Missed, and much worse** |
| The nodes' cores: 30 | 87, or 46 without the bucket's threads | 49 | Missed |
| One device in a thousand moves in a calm minute | A tenth | About 25 in a thousand | Missed |
| All are back in 30 s | 64 s | 91 s | **Missed, and worse** |
| A restart by the manual: no message over 1 s | | The slowest took 1.8 s, and 11 s behind distant fronts. | Missed |

### Phases

These are seconds. Setup and the drain are counted by generators' machines, and the rest by devices. The limits are counted as before.

| Phase | Limit | Half | 90% | The last | Why it was last |
|---|---|---|---|---|---|
| Reading each account's conversations, beside the ledger's first copy | | 177 | 178 | 205 | That machine later collapsed. |
| Connecting | 129, the lab's pace | 135 | | 152 | The same machine |
| The death, until the 67,000 devices of its first second are current | 0.4 | 12 | | 59 at p99 | Idle devices rest on their standbys, and take their turns. |
| The zone, for about 720,000 | 4.5 | 26 | 62 | 64 | The same. The storm came before the last had their turn. |
| The storm, with fronts beside | 13 | 12 | 28 | 91 | We did not find out. |
| The storm, with distant fronts | 13 | 42 | 64 | 91 | They came after the other half. We did not find out why. |
| The drain | | 110 | 121 | 212 | It had collapsed. |

### What the machines did

| Cores of the nodes' 216 | Healthy | The death's phase | The storm's phase |
|---|---|---|---|
| Links to fronts | 8.2 | 9.0 | 14.3 |
| Gateways' workers | 3.6 | 5.3 | 15.5 |
| Shards, with the writes of the log that they now make | 30.8 | 30.5 | 32.9 |
| Handshakes | 3.2 | 4.0 | 10.7 |
| Reading, flushes and the bucket | 2.9 | 3.2 | 5.7 |
| **The nodes' processes; the limit is 4.4** | **49** | **52** | **79** |
| Sending: the machines' tunnel and its helpers | 48 | 49 | 51 |
| Withheld by the hosts | 32 | 31 | 33 |
| Waiting for the disk | 3.8 | 3.4 | 1.8 |
| Idle | 88 | 86 | 56 |

### What the checker found

**Two of the 40 generators' machines with distant fronts collapsed after the burst, and never came back.** They had 51,659 devices. The one that we looked at lost two fifths of its time to its host, and timed out on 19,000 packets a second.
We ended their parts, so their 124,419 unfinished sends, 229,316 `missing` and five `diverged` are not judged. We don't know whether the product's dialling kept them down, or only the machines. The other distant fronts held, in the storm too.

The other 312 parts saved every send, and checked 63.8 million shows. **Two of them report violations, which we have not traced.** Light devices were given 167 entries of conversations that the lab did not know, and seven saved messages were `missing` on devices of the same two parts.
The entries that we read are of a group, and date from the setup, when calls were being repeated. So the lab may have founded a group twice. That would not by itself explain the seven, so we count them as an open bug.

### The backup

The first backup took about five minutes, and its last three shards were again the slowest, but ended by themselves. The ledger was whole after nine. While it was being copied, the backup fell 89 s behind. In the first eight phases, each reading of the status said that a restore would lose 1.1 to 1.4 s.

**Afterwards all nodes were emptied, and the backup restored: every shard served again after nine minutes.** The bucket then had 154 GB in 514,000 objects.
`cluster restore` read and checked the backup in three minutes, where `verify` had taken 22. Half of the nodes had loaded their 4.8 GB after 158 s more, and the last shard served after 323 s. Half of the shards were then still moving, and four were three minutes later.
One part of the lab then found its 6,250 accounts, and played 30 s with no violation. That does not show that every message came back.

### What stands in the way

1. **The machines.** One bare round trip has a p99 of 68 ms, and the hosts withheld a seventh of the nodes' time. Five to eight nodes were demoted at any time, for pauses of 40 to 500 ms. One that was always among them had the noisiest host.
2. **The CPU for a message did not fall.** The bucket's 41 cores are gone, and reading is cheaper, but shorter rounds spent that gain. [A wake-up costs about 80 µs](../decisions/the-path-of-a-message.md) on such machines, so delay and CPU lie on one curve.
3. **A lost zone is eight times worse.** The p99 of sends rose for fifteen seconds after the cut, from 2.7 to 12 s, and returns slowed with it. That looks like a queue, and two changes added one: [a zone's crowds share one node's pace](../decisions/a-zone-at-one-nodes-pace.md), and fronts keep a whole storm in line. Neither was ever timed at this size. We have not tested that guess.
4. **A storm is no longer bound by the nodes' CPU,** of which a quarter was idle. The generators lagged by 5 s in it, so its times are partly theirs.
5. **A restart by the manual takes two minutes a node.** SIGTERM took 21 s, and `cluster wait` about 100 s, which was its limit once.
