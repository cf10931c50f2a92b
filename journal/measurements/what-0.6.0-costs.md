# What 0.6.0's fixes cost

Version 0.6.0 fixes many bugs before any work on speed, so we measured whether those fixes slow the servers.
At half the daily peak, three runs of each version show no clear cost to sends or returns. The median CPU for a healthy send
rose by 2%, which is within the noise. Removals and changes to groups took 11 to 14% longer at the median.

## Method

We compared `311860d9` (0.5.0) with `a41d92dd` (0.6.0), in plain release builds, on a 32-vCPU AMD EPYC virtual machine with 128 GiB
that ran nothing else. Its host had other tenants. The commits took turns, 0.5.0 first, three times each and with no warm-up run.
The phases had their full length, and no run was left out or repeated.

The lab has changed since 0.5.0: it can start several generators, and admins no longer leave groups in its churn. So both versions
were driven by one lab and one workload file, those of `a41d92dd`, and only the nodes' program differed.

```sh
cargo build --release --locked -p lanternpost       # at each commit, then copied to PROGRAM
cargo build --release --locked -p lanternpost-lab   # at a41d92dd only
target/release/lanternpost-lab run workloads/peak-on-one-machine.toml \
  --scale 0.5 --nodes 6 --real-share 0.01 --program PROGRAM --json
```

That is 5,200 sends and 1,550 returns a second. The load was the same in all six runs. Each had 39,232 devices, of which 36,555 were
light and 4,018 were online at first. The four phases had 17,142, 103,883, 129,331 and 129,991 sends, and the report timed 482 operations.
The same node died and the same two were cut off. Devices showed between 7,090,041 and 7,090,478 messages.

## Results

Each cell gives the three runs in order. Times are in ms, and a return is a device's time to catch up.

| | 0.5.0 | 0.6.0 |
|---|---|---|
| Healthy: the nodes' CPU for a send, µs | 1,465; 1,245; 1,273 | 1,264; 1,298; 1,338 |
| Healthy: p50 | 12.5; 10.2; 10.6 | 10.3; 10.4; 10.8 |
| Healthy: p99 | 87.1; 30.1; 31.8 | 31.6; 33.6; 33.2 |
| Healthy: a return's p50 | 45.1; 37.2; 37.7 | 38.0; 37.7; 38.6 |
| Healthy: a return's p99 | 431; 268; 279 | 279; 273; 278 |
| A node dies: p99 of the worst 10 s | 94.4; 56.1; 57.9 | 60.0; 50.1; 54.2 |
| A node dies: CPU for a send, µs | 1,907; 1,565; 1,562 | 1,503; 1,520; 1,525 |
| A zone is cut off: p99 of the worst 10 s | 815; 292; 293 | 292; 291; 291 |
| A zone is cut off: CPU for a send, µs | 2,226; 1,694; 1,712 | 1,698; 1,707; 1,688 |
| Adding a device: p50 | 366; 223; 226 | 219; 220; 228 |
| Removing a device: p50 | 164; 87; 87 | 96; 95; 99 |
| A rotation: p50 | 70; 43; 41 | 42; 41; 41 |
| A change to a group: p50 | 189; 102; 105 | 119; 121; 116 |
| The most memory of one node, MB | 1,152; 1,099; 1,107 | 1,104; 1,103; 1,092 |
| Violations | 0; 0; 0 | 0; 0; 0 |
| The generator's p99 lag | 4.4; 1.8; 2.1 | 2.2; 2.1; 2.2 |
| Valid, with a lag of at most 10 ms | Yes; yes; yes | Yes; yes; yes |
| The vCPUs' wait for the host, s | 413; 1.8; 2.2 | 2.4; 1.4; 1.4 |

No send was refused, and nothing was left unfinished.

## What the figures show

**The first run of 0.5.0 was disturbed.** Its vCPUs waited 413 s in all for the host, against about 2 s in every other run.
It is valid by the lab's rule, but its worse figures are no evidence that 0.6.0 is faster.

Against the other two runs of 0.5.0, the mean CPU for a send was 3% higher in the healthy phase, 3% lower in the phase of the death,
and the same with a zone cut off. The three healthy figures of 0.6.0 differ by 6% among themselves, so these runs can neither show nor
rule out a cost of a few percent. The healthy p99 was about 2 ms higher, which is also about the spread between runs.

Two operations were slower in every run of 0.6.0 than in both of those runs. A removal's p50 rose by about 10 ms, and that of a change to
a group by about 15 ms. Each run timed 60 removals and 230 such changes, over the healthy phase and both faults. We did not look for the cause.

## What they leave out

- **The ledger's cost is not measured.** These clusters had no follower and no ledger, so no change waited for one.
- The devices were those of 0.6.0 in all runs, so the comparison shows only what changed in the servers and in how devices speak to them.
- Only about 4,000 devices were online, and we did not run the full scale.
- Earlier figures for 0.5.0 used another seed and the older lab, so they can't be compared with these.
