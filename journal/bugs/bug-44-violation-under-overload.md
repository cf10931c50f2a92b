# A violation of unknown kind under overload

## How it showed

One run of [the daily peak on six nodes](../measurements/the-real-peak.md#six-nodes) was far beyond what they could carry. Its checker counted one violation in 9.5 million
shows, and neither the kind nor the record was kept. [Another overloaded run](../decisions/reads-off-the-core.md) had one `diverged`. On 0.2.0, overload had also given `missing`.

## The runs

Each had six nodes on one machine, whose load average was between 50 and 225 on 32 cores. *Starved* means that from second 2 all six shared one core, at the lowest
priority, with three busy loops. The workloads were:

- **Churn:** 60 users, 600 sends and 8 changes of devices or groups a second, with one node killed and another frozen. On 0.2.0 it gave `missing` in about half of its runs.
- **Peak:** the run in question at a tenth of its size, so `peak.toml` with 2,000 accounts and no sleepers. It has 10 s of warm-up and 45 s at the peak, and a node is dead from second 25 to 45.

| Workload | Commit | Seeds | Nodes | p99 of the worst 10 s | Shows | Violations |
|---|---|---|---|---|---|---|
| Churn | `1980582` | 8104, 8105, 8106, 8141, 8142 | Starved until second 42 | 39 to 48 s | 3.4 million | None |
| Peak | `1980582` | 2002 | On two cores | 76 s | 781,601 | None |
| Peak | `1980582` | 2003, 2004 | On two cores, which proved enough | 0.4 and 0.6 s | 2.1 million | None |
| Peak | `1980582` | 2005 | Starved until second 100 | 97 s | 817,372 | None |
| Peak | `1980582` | 2006 | The same | 120 s | 925,399 | **1 `diverged`** |
| Peak | `7edce37` | 2006 | The same | 110 s | 925,527 | **1 `diverged`** |
| Peak, with `--failover background` | `baa8c1a` | 2006 | The same | 109 s | 925,101 | **1 `diverged`** |
| Peak, with `--failover background` | `baa8c1a` | 2006 | Starved until second 45 | 64 s | 925,280 | None |
| Peak | `baa8c1a` | 2007, and 2008 at four fifths of the size | Starved from second 30 to 100 | 96 and 103 s | 1.5 million | None |

The runs at `1980582` had the stricter drain of `baa8c1a`. One more churn run without it had no violation either. No run left a send or an operation unfinished.
Three runs gave no verdict. In two the generator ran out of its 20,000 open files, and in one a starved node took over 20 s to die.

## The trace

All three violations are the same one, since a seed fixes the schedule.

1. User 117 rotates its key in the first second.
2. Two of its three devices are offline then. They come back for good at seconds 41 and 54, when the cluster saves 1 to 3 of the 1,040 sends a second that it is offered.
3. The lab compares the devices at second 74, which is 30 s after the dead node's return. It knows nothing of the overload, which is still going on. The two still have the old root.
4. **None of the three calls its view of the account current** at that moment. Only the last of these runs recorded that.
5. Once the nodes have their cores back, one `sync` each brings all three to the new root. No message is missing.
6. With the same seed, and the cores given back at second 45, they agree unprompted at second 56.

So this `diverged` is a delay, and no wrong answer. The devices could not be served, and said so. It has the same count, workload and fault as the violation that was
not read, and it shows at `7edce37` too, which is the nearest commit to that run. That makes it the likely explanation, but the lost record can't prove it.
At that commit a device could also [miss a change while it signed in](bug-26-change-during-sign-in.md) and call itself current, which would have had the same kind.

## What was changed

The product is unchanged. The comparison is too: excusing a device that is not current would hide one that never catches up.

- `versus` printed only the kinds of its violations, and with `--json` only their number. Every report now gives kinds and evidence.
  `every_report_gives_a_violations_kind_and_evidence` shows it.
- A comparison lists the devices that called their view current, which tells a wrong answer from a delay.
- If the drain ran out of time, the users who had not yet been compared were passed over with a warning, and the run could be called clean. Each now counts as `diverged`.
  `a_device_that_never_catches_up_fails_the_run` shows it. None of the runs above took that long.

## What is left

While a cluster is offered far more than it can carry, a device that returns can stay behind for as long as that lasts. It says that it is not current.

No expected-failure test shows that. The delay depends on how much work real processors get through in a second, and we found no count of work at a small size that stands for it.
