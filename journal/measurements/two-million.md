# Towards two million accounts

## The problem
The target is 2 million accounts with 8 million devices, at 10,400 sends and 3,100 connects a second. The lab kept a real device in memory for every
one, and made each by the real steps. We measured that first, with 5,000 accounts of `peak.toml`'s shape on three nodes of an overloaded machine.

| For each account | Real devices | No device (`e16473d`) |
|---|---|---|
| Generator CPU | 82 ms | 11 ms |
| Generator memory | 1.1 MB | A few KB, until its conversations are made |
| CPU of three nodes | 76 ms | 18 ms |
| Stored on each replica | 67 KB | 63 KB |

Two million real accounts would take 2.2 TB of generator memory. About two fifths of the CPU went on each device's first catching up.

## Options
- **Real devices that are dropped after setup** solve the memory, but the nodes' CPU is the limit. Enrolling and founding alone took them about 45 ms.
- **Writing straight to stopped nodes' state**, as `aged make` does, was not built. Each replica would need the same signed facts, and standings from other shards.
  It would also have hidden what sign-up costs.
- **A light client that makes the ordinary calls** was built. It adds all of an account's devices in one `Submit`, and reads nothing. Real devices then recover a sample by their
  shares, which shows that its accounts are real. With a key sealed to the wrong epoch, that check fails.

Active accounts write only to each other. Open files allow about 100,000 devices online on twelve generators. Spread over 8 million devices, that would leave most
messages with no audience, and they would count as delivered once saved. The price is a working set of 110,000 accounts.

## Making the accounts
A node's core thread is the limit. On one quiet node, 60,000 accounts took 233 s, and three quarters of that was founding conversations. Reads of the tree were about
half of the core's time. Most look for a key that is absent, and each seeks a partition of every run's filter. A first standing also scans for writers to bar.

With cache misses retried off the core (`731ac9d`), the same took 363 s. Dry runs were 30% of the profile. They shorten a wait for the disk, but when the core is
the limit they only repeat its work. None of this was changed, since real sign-ups are rare.

Facts and seals are half of an account's bytes, and live in the tree. A node wrote 45 GB to store 5.4 GB.

We expected 36 nodes on 18 machines to make two million in 16 minutes, and they made 995,000 in 19. The estimate used the quiet node's 4 ms for each account and replica.
With 35 peers and shared machines it was about 6.5 ms, the tunnels took their share, and another job ran beside it. The machines were not free for long enough
to make the rest. A rehearsal at a tenth was cut short in its setup for the same reason, so the phases were rehearsed only at a hundredth, on one machine.

## The run
[The figures](#a-million-accounts-at-the-peak) are from one run, and no second attempt was made. Setup of the active accounts took 508 s.
Nothing was lost, and the healthy p99 was 1.08 s against a goal of 20 ms. [The same commit and rates](the-real-peak.md) gave 39 to 49 ms with 20,000 accounts, on 24 nodes that had more CPU each.
So we can't separate the effect of the population from that of the machines. Three things were seen.

**Demotion feeds on itself when every node is short of CPU.** With two nodes and the tunnels on four vCPUs, some process was always pausing for 50 to 170 ms. The limit of six
demoted nodes held at each moment, but a node that is slow now displaces one that is recovering, so the set changed more than once a second. One node's log has 87 demotions
of 29 nodes in the healthy minute, and 40 of those say that the node already looked well. Each sends away thousands of devices, whose sign-ins make other nodes pause.
Between samples, the cluster's connections swung by up to 30,000. A limit on how often the set may change is the first thing to try.

**The scrub is paced by bytes, and costs by conversations.** The nodes had restarted nine minutes before the phases. The thread that scrubs and compacts took 18 to 29% of a core in
each node, and over 40% at times when the node wrote nothing. The scrub looks up each conversation's log in the tree, and these logs have one record each.
Pacing it by its own CPU time would bound that.

**Some devices were stuck long after the zone returned.** Saving was back to its rate in two seconds. But the slowest messages of each second after the cut were all
shown at about the same moment, 51 s after the cut and 13 s after the load ended. That fits TCP's doubling of its retransmission time, and it also fits an overloaded node that held back
catching up until the load stopped. The record was not kept, so we can't tell which.

## A million accounts at the peak

This was one run of `two-million` on `c134594`, with 1.1 million accounts, which is as many as the machines could make
in the time that we had them. **Every promise held, and all three goals for delivery time were missed by far.** [Two million came later](full-size.md).

| Set-up | |
|---|---|
| Nodes | 36 in three zones, with 288 shards and `--memory-mib 4096`. They ran two to a machine, on 17 machines of 4 vCPUs and one of 8. |
| Generators | 12 machines of 8 vCPUs. Their lag was 2.4 ms at p99. |
| Accounts | 1,111,990 by the cluster's own count, with about 4.4 million devices and 10 million conversations |
| Active accounts | 110,000, with 440,000 real devices, every one of them checked. They made all the traffic, and wrote only to each other. |
| Other accounts | [Dormant](../../crates/lab/README.md#dormant-accounts): a journal, and a key record in each conversation, but no messages. An earlier build made nearly all of them, and the nodes then restarted on that data. So here the active accounts' data was the newest. |
| Online | 96,766 devices, each with a standby. The generators held up to 16,300 of their 20,000 open files. |
| Load | 10,400 sends, 3,100 connects and 10 changes of devices or groups a second |

| Phase | p50 | p99 | Goal |
|---|---|---|---|
| Healthy, 60 s | 100 ms | 1.08 s | 20 ms: **missed** |
| One of the two busiest nodes is killed for 25 s | 156 ms | 2.3 s in the worst 10 s | 100 ms: **missed** |
| One machine, and so two nodes, sends 150 ms late for 20 s | 209 ms | 2.2 s in the worst 10 s | 100 ms: **missed** |
| A zone is cut off for 20 s | 457 ms | 40 s in the worst 10 s | 500 ms: **missed** |

Each fault came 10 s later than the file says. The first two hardly stand out from the healthy phase, and the worst seconds of the kill's phase came before the kill.
After the zone was cut off, some devices showed nothing until 31 s after it had returned, and we have not found out why.

| Also | |
|---|---|
| Violations | None in 42 million shows. Every send was saved, and every operation was confirmed. |
| Saved a second | Over 10,200 in each of those phases. Offers were refused only in the zone's phase, 6,651 of them. |
| Dormant accounts that real devices recovered whole | All 192 that were tried after the run |
| CPU of all nodes | 34 cores. With the tunnels, the storage machines were about 85% busy before any fault. |
| Peak memory of a node | 1.8 GB |
| Stored | 233 GB, or 70 KB for each account and replica |

The machines were short of CPU, and two faults of the product made that worse.

- **Demotions did not settle.** In the healthy minute, 29 of the 36 nodes were [demoted](../../docs/monitoring.md#slow-nodes) for pauses, 87 times in all. Their devices crowded onto the rest, so one node held a single
  connection while another held 12,800. Before and after the phases, a node was at its limit of 17,391. Verdicts have been held for longer since `629d3ea`, and the run has not been repeated.
- **Background work took about a quarter of the nodes' CPU.** It was compaction, and the scrub that follows every start.

**By extrapolation**, two million accounts need about 420 GB, or 12 GB on each of 36 nodes, before any history. This run says nothing about their delivery times on
machines with CPU to spare, or about 1.8 million devices online.
