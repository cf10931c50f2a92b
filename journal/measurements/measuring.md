# Measuring without fooling ourselves

## The problem
Every figure in this project comes from the lab, and a load generator has many ways to flatter. These are the
choices that mattered, and the mistakes that were caught.

## One record, one checker
The driver only writes down what happened. The checker and the report read that record and import nothing from the
product. The same record is made of a run on NATS, so one piece of code times both systems. Each of the nine kinds of
violation is planted in a test, and another test deletes one line from a real run's record and expects exactly one loss.

A message may be one byte long, so its number can't ride in its text. Padding would have changed the workload, and
joining ids afterwards would have left a receiver unable to check the bytes. The client lets its caller choose the
message id instead, and the bytes follow from the number in it.

`everyday.toml` was clean on its first run, which says little about a checker. `restless.toml` (slow links, two nodes
of five cut off) found two misordered messages among 481,487 shows on the same commit. The likely cause was a send
whose answer was lost and which the device then read back as saved: it left no hint for the next message. That bug
has since been fixed. Workloads of our own were worth more than repeats of the given one.

## Where the generator gives out
Devices do their real cryptography. Flat out, over half of the generator's profile is Curve25519: one signature and
four verifications a message. On 22 cores it stopped at 45,000 to 48,000 messages a second while the servers used 7.7
of their 10 cores. Sharing verdicts between devices would lift that, but would also shorten the delivery times that
are reported, so it was not done. Flat-out figures are therefore given per server core-second, and count only messages
that were both saved and shown. Contacts' journals are shared between the devices of a process, to save memory; the
devices timed by `bench sleeper` and `bench history` don't share them.

Lag is taken when the device's own task picks a send up, not when the pacing thread releases it. That is what voided a
run of `workplace.toml` on a machine at a load average of 111 (lag p99 252 ms, delivery p99 16 s). At half the scale,
on a calmer machine, delivery p99 was 74 ms. The overloaded run still had no violation.

With the servers cut to four cores they became the limit, and Lanternpost's cost fell from 165–170 µs a message to
102–116 µs; NATS's went from 215–266 to 157–217. Both batch better when saturated. The goal of twice NATS's messages a
core is missed either way, at 1.45 and 1.6 times. At 10,000/s the goal of a third of its CPU is missed at 0.46. The
attempts on both are in `threads-and-sockets.md` and `log-writes.md`.

## Is the driver fair to NATS?
The design's reference figures for NATS were 77,000 to 80,000 a second flat out, at 120 to 124 µs. Under this lab it
did 46,000 to 48,000 at 197 to 204 µs on a quiet machine, so the driver was suspected. One run each, on a busy machine:

| NATS, flat out | µs a message |
|---|---|
| A subject for each sender, and all 8,000 connections send (kept) | 171 |
| A subject for each conversation | 174 |
| That, with all sends on 12 connections | 139 |

The guess was that 32,000 subscriptions overflowed its subject cache. They made no difference. Few busy publishers do,
since their writes batch. Lanternpost's senders are all separate devices, so the first row is like for like, but part
of the gap is unexplained. `docs/performance.md` gives both sets of figures.

One unfairness was real: NATS connections outlived their servers and kept redialling during the next run. Around a
fault, NATS's connections ping each second, since at the client's default of a minute they would never leave a frozen
server.

### The generator's own share of the p99
At 10,000 a second whole devices saw a p99 of 12 ms where `flood`'s senders saw 4, and the devices' code was blamed.
It was the generator's threads. One run each, on idle machines:

| Generator's threads, on 22 cores | Lanternpost: p50, p99 | NATS: p50, p99 |
|---|---|---|
| 22 | 4.2, 12.4 ms | 11.0, 70 ms |
| 21, each pinned to a core | 3.2, 6.6 ms | 10.2, 56 ms |
| 10 | 2.7, 5.6 ms | 5.8, 30 ms |
| 11, now the default unless flat out (three and five runs) | 2.6–3.0, 4.6–6.0 ms | 7.1–9.2, 23–42 ms |
| 11, with all sends on 12 connections (`--nats-publishers 12`) | | 7.7, 20 ms |

The likely cause is that a virtual CPU that has slept longer is slower to wake; that was not measured. NATS's p99
varies widely between machines (28–41 ms with 22 threads, earlier), so its gain is less sure than Lanternpost's.

No setting brought NATS near the reference's 2.3 and 7–9 ms. In all of them it used 748 to 822 µs a message, which
keeps about eight of its ten cores busy, so it queues. The same generator, doing far more work for Lanternpost,
delivers in under 3 ms, which bounds what it can be adding. The rest is therefore in the servers: this machine, or a
difference in subjects or streams from the reference's driver, which we don't have. Both sets of figures stay.

## Memory for each idle connection
The goal is 20 KiB. The growth of the nodes' resident memory as 15,000 devices connect gave four answers:

| Nodes | KiB a connection |
|---|---|
| As setup left them | 4.7 |
| Restarted first, default budget of 1 GiB | 27.8 to 33.3 |
| The same, returning freed memory and without huge pages | 26.4, 27.2 |
| Restarted first, budget of 64 or 128 MiB | 11.5 to 11.8 |

The first is wrong: connections moved into memory that setup had freed. For the second the allocator was blamed, and the
third row cleared it. The fourth shows that the rest follows the budget, as caches do: each sign-in reads its
account. It agrees with the 11,189 bytes measured for a connection that never signs in. So a connection costs about
12 KiB, and the goal is missed until the caches are full. Both readings stay, as `bench idle` and `bench idle-tight`.

## Stored bytes
`bench stored` counts all growth of the nodes' folders, the log and its other working files included. That gave 303
bytes beyond the plaintext over 300,000 messages, and 214 over a million. The goal of 250 holds only once a node has
stored enough to dilute the fixed part.

## Superseded figures
Lanternpost was measured again at `c073ac5`, after the changes to overload handling, on another machine of the same
kind and without NATS. The ratios of 0.46 and 1.45 above belong to the earlier column.

| Three runs each | Earlier (load at `33d5094`, faults at `6c1b559`) | `c073ac5` |
|---|---|---|
| At 10,000/s: p50 until shown | 3.9–4.6 ms | 4.5–5.8 ms |
| p99 until shown | 10.8–13.3 ms | 13.2–16.0 ms |
| Server CPU a message | 345–417 µs | 371–379 µs |
| Flat out: messages a second | 42,300–47,200 | 37,000–41,000 |
| Messages a server core-second | 5,870–6,060 | 5,980–6,280 |
| Longest stall, node killed | 156–170 ms | 369, 154 and 381 ms |
| Longest stall, node frozen | 421–439 ms | 730 ms (one run) |

The lower rate looks like the machine: `baseline`, run in turn with `c073ac5`, did only 31,200–37,900 a second there.
The stalls are another matter, since both failover goals went from met to missed. With a kill, p99.9 stayed at
144–167 ms, and with a freeze it was 416 ms, so about eight messages of 8,010 at most took the extra 200 to 300 ms. The
381 and 730 ms came in the quietest of the three runs, which argues against noise. The earlier commit's fault cases were not
run on this machine, so a regression is possible but not shown. Two freeze runs were cut off by a 100 s limit on the
four cases together, which left no time for `bench sleeper` either.
