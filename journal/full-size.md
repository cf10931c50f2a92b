# The first run at full size

## The question

Does a cluster that holds 2 million accounts and 8 million devices keep its promises and its goals for delay at the daily peak, through each fault?
And does a node's memory stay the same when its data grows tenfold?

One machine can't say. Three replicas of that population take about 440 GB, where ours has 70 GB free, and making it there would take over two hours.
Its 32 cores are also nearly full at the peak, with nothing left for a burst of 35,000 sends a second.

[The manual](../docs/performance.md#two-million-accounts) has the figures of run 6 below. We borrowed 24 machines of 6 vCPUs, each with 24 GB of free disk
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

## The question for a second try

With the caches held to their shares and a cheaper scrub, does a node keep to its budget at two sizes ten times apart? And what are the delays in a run that is valid throughout,
with enough generators and a backup that has its first copy? The population still needs 440 GB, so only separate machines can say.
