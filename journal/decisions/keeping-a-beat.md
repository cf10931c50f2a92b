# Keeping a beat under load

## The problem
At 10,000 messages a second three nodes spent 376 to 412 µs of CPU on each, against a goal of a third of NATS's.
Saturated, the same code spent about 115. [server-cpu.md](../measurements/server-cpu.md) had traced the difference to wake-ups, tried
pacing, and dropped it because p99 was thought to have no room. That was wrong twice: over half of the p99 was the
generator's ([measuring.md](../measurements/measuring.md)), and that attempt had also given up the gap between log writes.

All figures are from an idle 32-core EPYC VM, a fresh one for each table, with the nodes on ten cores.

## What the parts cost
A 30-line C program with no TLS and no protocol, three runs. It wrote to 8,000 loopback sockets, 17 at a time, with
readers on other cores.

| Part | CPU | A message needs | µs a message |
|---|---|---|---|
| Writing 650 bytes to an idle socket | 18–20 µs | 5 | 90–99 |
| One sleep and wake-up | 27–34 µs | 4.2 to 4.5, before this change | 115–150 |
| Writing 14 KB to the log, and its sync | 74–110 µs | At most 0.3 | 22–33 |
| A signature (on a Xeon) | 16 µs in a large batch, 39 alone | 1 | 16–39 |
| Applying an entry (on a Xeon) | 3.6–4.1 µs | 3 | 11–12 |

A write to a loopback socket also runs the receiver's side of TCP and wakes it, and that is charged to the writer.
So writes, signature and applying make a floor of about 120 µs while frames leave singly. Wake-ups are the one large
part that a design can remove.

## Options
`flood` at 10,000 a second, with the settings changed every 2 s within one run. "Ship" sends entries to followers at
once, without waiting for the leader's next write. The unpaced row was measured first and last; differences under
20 µs are noise.

| Core's round | Sockets' round | Also | µs, two socket threads | One | p50, p99 with one (ms) |
|---|---|---|---|---|---|
| None | None | | 386, 419 | 367, 391 | 2.4, 3.6–5.7 |
| None | 1 ms | | 366 | 327 | 4.1, 9.0 |
| None | 2 ms | Ship; log gap 2 ms | 316 | 278 | 6.1, 8.2 |
| 0.5 ms | None | | 324 | 282 | 3.8, 5.6 |
| 0.5 ms | 0.5 ms | | 335 | 276 | 4.5, 6.3 |
| 0.5 ms | 1 ms, cut short by frames to send | | 336 | 282 | 4.4, 6.5 |
| The same | | Ship | 316 | 290 | 4.2, 5.9 |
| The same | | Ship; gap 2 ms | 332 | 278 | 4.8, 7.4 |
| The same, on a clock that all nodes share | | Ship; gap 2 ms | 356 | 289 | 4.7, 7.8 |
| **0.5 ms** | **1 ms** | **Ship; gap 2 ms** | 289 | **249** | **5.5, 7.6** |
| 1 ms | 1 ms | Ship; gap 2 ms | 266 | 262 | 7.3, 10.7 |
| 1 ms, cut short by a finished write | 1 ms, cut short | Ship; gap 2 ms | 311 | 313 | 6.1, 22.0 |

The guess was that a thread should sleep out its round but wake early for what a message is waiting on. Every such
variant gave back much of the saving. Nodes that tick together were no cheaper either. A plain sleep is the best
and the simplest, since then nobody pays to wake the thread.

## What was built
- **The round follows the rate of calls**: none below 1,000 a second on a node, and 0.6 ms from 2,500. The peak
  spread over 24 nodes is under half of that threshold in sends. The rate doesn't depend on the round, as the share
  of time busy would, so it can't oscillate.
- **One thread serves all sockets while it has time to spare.** One was 25 to 30 µs cheaper than two in the table,
  but caps a node, so the others sleep until it is 70% busy. In `versus` that was 272 against 263 µs, one run each.
- **The log's gap doubles after a write of eight appends.** The log thread went from 40 to 24 µs. The first version
  counted votes too, and a seeded failover test then passed its 440 ms limit. Writes that hold a vote now keep the
  short gap. That may only have moved the dice: in 120 other seeds, two took over 440 ms with this change and one without.
- **Less work to apply**: one exact allocation for an encoded value, one hash of the id, a faster hash for caches.
  In the store's benchmark, on a busy Xeon, 5.4 and 4.3 µs became 4.1 and 3.6.

A round of 0.5 ms gave 249–255 µs and a p99 of 8.7–12.7 ms, and 0.7 ms gave 221–254 µs and 10.2–12.1 ms (`versus`,
three runs each). The choice lies between.

## The result
`lanternpost-lab versus steady flat-out --secs 4`, three runs each, in turn:

| | Before (d4ba2ae) | After (dcd0e50) | NATS 2.15.1 |
|---|---|---|---|
| At 10,000/s: µs a message | 376–412 | 217–250 | 748–788 |
| p50 until shown | 2.6–3.0 ms | 6.3–6.8 ms | 7.1–7.9 ms |
| p99 until shown | 4.6–6.0 ms | 8.9–9.7 ms | 36–42 ms |
| Flat out: messages a second | 42,500–44,400 | 45,200–47,100 | 40,900–41,500 † |
| Messages a core-second | 5,640–5,840 | 6,410–6,530 | 4,290–4,360 † |

† Two runs, on other machines of the same kind.

Two fifths of the CPU went, for 4 ms of delay that only a busy node adds. Beside NATS, the goals for CPU (0.30) and
p99 (0.23) hold by the medians; the worst CPU run is level with a third of NATS's best.
Against the design's reference figures neither does: 230 µs for 227, and 9.6 ms for 3.5 to 4.5. Those
two can't be had together here. Unpaced, with senders that cost nothing, p99 was 3.6 to 6.5 ms at 367 µs or more.

## Flat out: still missed
Twice NATS is 115 µs a message, and the nodes take 153 to 156, which is 1.5 times. On four cores it is 1.6 times
(115 against 182 µs, one run, with the first attempt below in place). The goal lies under the floor above, so it needs
several frames in each write, and that means holding them.

**Attempt 1: hold frames from 60% busy, not 90% (5f44bcb, removed).** One or two runs each:

| Holding from | `versus` flat out | `flood` flat out | `flood` at 35,000/s |
|---|---|---|---|
| 90% (kept) | 153–156 µs | 69,300/s, 118 µs | p99 25 ms, 218 µs |
| 60% | 127–129 µs | 61,400/s, 108 µs | p99 115 ms, 155 µs |
| 45% | 121 µs | | |

It reached 1.8 and 1.9 times NATS by making people wait while cores stood idle, and still missed.

**Attempt 2: longer rounds.** At 45,000 a second in `flood`, rounds of up to 2 and 4 ms took 176 µs to 160–172. The
sockets and cores there already wake only 0.13 times a message. The beat and the cheaper encoding together gave the 13% above.

**Not kept.** Fat LTO with one codegen unit did not finish building in 200 s on 32 cores, so it gave no figure. The
devices' profile is 55% signature checks, so no cheap change lets the generator saturate ten cores. When `flood` does,
a message costs 118 µs: 69 on the sockets' threads, 37 on the cores and 12 on the disk's. In a profile at 10,000 a second, no
function of the core took over 5% by itself.

## Flat out, a second try: a few percent, and still missed
The runs are `versus steady flat-out --secs 8` on Zen 3 cores, three of each in turn, listed in order.

**Attempt 3: less work for each message (kept).** The sizes here are from the commits' messages. The three were
only timed together.

- 10b181c: a send scans 512 bytes of fingerprints on each replica, where it read 4 kB.
- 5eaac1e: a device's key is decompressed once a connection. That was a quarter of a signature's cost in a batch.
- 8d32458: a device checks waiting pushes in one batch. Checking them singly was 40% of a busy device's time. This
  speeds the generator, not the nodes.

The host took CPU from this VM during the first two rounds, so the third is the one to trust. Other commits also lie
between the two that are compared.

| | Before (6cc6501) | After (b871eeb) | NATS 2.15.1 |
|---|---|---|---|
| Flat out: µs a message | 154, 167, 142 | 144, 148, 142 | 265, 284, 180 |
| Thousands of messages a second | 33.9, 24.7, 49.8 | 41.2, 35.6, 53.5 | 35.8, 33.0, 52.8 |
| On four cores (`--cores 4 --secs 6`): µs a message | 123, 126, 102 | 116, 117, 96 | 226, 275, 150 |
| At 10,000/s: µs a message | 244, 283, 213 | 275, 278, 239 | 760, 783, 797 |

Four cores gained 6 to 7% in every round, which is less than the rounds differ by. Ten gained nothing in the quiet one.
That round is 1.3 times NATS on ten cores and 1.6 on four. The medians say 1.8 and 1.9, but only because a busy host
hurts NATS more. The last row looked like a loss, so it was run four more times on another VM, a much slower one:
378–408 µs before and 373–413 after.

**Attempts 4 to 6 (all removed).** One VM. The variants are 4d27ad1 with different settings. The host disturbed the first round.

| | Flat out, µs | At 10,000/s, µs | p50 at 10,000/s, ms |
|---|---|---|---|
| None (54c8ed6) | 142, 130, 132 | 263, 210, 213 | 7.5, 6.2, 6.2 |
| 4: encrypt 64 writes, then make them (042327b) | 141, 136, 143 | 249, 206, 214 | 6.9, 6.1, 6.3 |
| 5: that, and a core's round of 0.4 ms, not 0.6 (071a44e) | 138, 125, 129 | 244, 221, 239 | 6.0, 5.7, 5.9 |
| 6: make 64 writes with one `io_uring` call (4d27ad1) | 126, 133, 133 | 218, 218, 219 | 6.4, 6.4, 6.4 |

The guess behind 4, which its commit's message states as a finding, was that going back and forth between TLS and the
kernel costs as much as `io_uring` would save. Neither saved anything here. The shorter round takes 0.3 to 0.5 ms off
the median (its message says 0.8), but costs 5 to 12% more CPU at 10,000 a second, where that goal has no room.

**The limit.** `perf record -e cpu-clock` on the three nodes for 6 s flat out, at b871eeb, on a shared Zen 5 VM:

| Where | Share of the nodes' CPU |
|---|---|
| Sockets' threads: the kernel | 32% |
| Sockets' threads: curve arithmetic for signatures | 11% |
| Sockets' threads: the rest | 15% |
| Cores | 31% |
| State, log and bulk threads | 11% |

No function takes 5%. The largest part is the kernel's work for devices' sockets, and `io_uring` spares only the way
in, not TCP. That run took 66 µs a message. An earlier single run on Zen 5 gave the same 66 against NATS's 143, which is
over twice, while one Zen 3 VM gave 156–160 against 229–272 before attempt 3. So the ratio depends on the processor
more than on anything tried here.

## The beat was tuned to one processor
All of the above was chosen on Zen 3, where NATS's p99 was 24 to 40 ms, and 4 ms of beat looked free. On Zen 5 NATS came close to
the design's reference: a p50 of 2.6 ms, a p99 of 10 to 13, and 620 µs. Beside that, `011045b` had a p50 of 4.9 ms and a p99 of 6.9, which
is 0.63 of NATS's and a miss. It used only 0.20 of the CPU, and its nodes used 1.2 of their ten cores. It was saving what no one needed.

Zen 5, 10,000 a second, one run of 4 s each. The sockets' round is twice the core's.

| Core's round | Log's gap | p50, p99 (ms) | µs a message |
|---|---|---|---|
| 0.6 ms | 2 ms | 5.1, 8.3 | 142 |
| 0.3 ms | 2 ms | 3.5, 5.0 | 148 |
| **0.3 ms** | **1 ms** | **2.9, 4.2** | **144** |
| 0.2 ms | 1 ms | 2.4, 3.9 | 164 |
| 0.1 ms | 1 ms | 1.9, 2.8 | 198 |
| None | 1 ms | 1.5, 6.5 | 257 |

A shorter round everywhere had just lost on Zen 3 (attempt 5), so the round had to depend on the machine. The first idea was to scale it
by what a sleep costs the thread. That was 20 µs here against 27 to 34 there, too close to steer by. The share of time that the core works is
a better sign, and says what matters: whether there is CPU to spare. It was 0.15 here. The round is now the lesser of what the rate allows and
0.6 ms times that share over 0.33. We had once ruled that share out, for fear that it would oscillate. Averaged over 250 ms, it stayed
within 0.14 to 0.23. The log's gap now doubles from 24 appends, not 8.

`011045b` and `6fe8594` in turn, three runs each:

| At 10,000/s | Zen 5, before | After | Zen 3, before | After |
|---|---|---|---|---|
| p50, ms | 5.0–5.1 | 2.6–2.7 | 6.4–6.7 | 5.5–6.0 |
| p99, ms | 7.4–7.7 | 3.9–4.3 | 9.4–12.9 | 8.8–9.2 |
| µs a message | 122–143 | 155–165 | 226–251 | 260–273 |
| Flat out, µs | 66–69 | 67–68 | | |

Each design misses one goal on one processor: the old one the p99 on Zen 5, the new one the CPU on Zen 3 (0.34 of NATS's 756–780 µs, where the old had
0.31). The new one was kept. People feel the delay, and the extra CPU is spent only while most of it is idle.
