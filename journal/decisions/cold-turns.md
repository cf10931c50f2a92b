# Cold turns

## The problem

At half the peak a send, with its share of returns, took 1,536 to 1,751 µs, and the goal was about 700. The p50 and p99 were 10 and 25 ms, against goals of 6 and 15. No one had profiled the node since it got lanes and inboxes.
**Both goals are still missed.** One lane in place of two saved about 15%, and the profile-guided build 13%. Everything else that we tried saved 3% or nothing.

## Where the time goes

This is `perf record -e cpu-clock -g` of six nodes of `687a86e5`, with one lane each, built without LTO. They shared twelve vCPUs of a Zen 3 machine with the generator, while compilers filled the other twenty. Each column is one run.
The first two have no returns or changes, and people whose facts are known. The last is the second half-minute of `peak-on-one-machine` at a quarter, with a flush.
The parts are summed from the call tree, to within about a twentieth.

| µs a send | 3,120 sends a second | 5,200 | The mix, 2,600 | Limit |
|---|---:|---:|---:|---:|
| Applying on three replicas, with dry runs | 185 | 162 | 179 | 12 |
| Of that, lookups of keys | 70 | 65 | 45 | |
| The rest of Raft and its host | 89 | 66 | 110 | |
| Feeds, their parsing, inboxes and pushes | 112 | 88 | 118 | |
| Entries' signatures | 61 | 60 | 62 | 26 |
| Sockets: the kernel's sending and receiving | 138 | 90 | 226 | 44 |
| TLS records | 43 | 30 | 146 | 8 |
| The log, and waking its thread | 123 | 50 | 123 | 18, with the next row |
| Sleeping and polling | 43 | 31 | 101 | |
| Handshakes, sign-ins' signatures and closing | 0 | 0 | 302 | 54 |
| Queries, answers from inboxes, and rounds | 0 | 0 | 400 | 18 |
| The rest | 220 | 151 | 368 | |
| **All** | **1,014** | **728** | **2,135** | **about 180** |

The limits are those of [an earlier count](../measurements/a-flat-profile.md#the-profile-and-the-roofline), with [12 µs for applying](keeping-a-beat.md#what-the-parts-cost). They are timings of each step alone and warm, for sends that share every sync and packet.
The first column's build also had the switches below, which made its allocator a little slower.

- **Applying takes ten times what it takes in a benchmark.** The instructions are the same. No function has 5%, and the largest are those that first touch a line of memory.
- **Any sleep leaves a thread cold here.** A program that follows pointers through 128 KB, spread over 512 pages, took 6.4 ns for each. After a sleep of 50 µs it took 16.8, and after 1 ms 17.6, on an idle machine. Pinning it changed nothing.
  We think that each exit from the virtual machine empties the TLB, but had no hardware counters to show it. A turn has one or two sends, so each stage pays that price again. Real hardware was not tried.
- **The mix gets dearer as it runs,** from 1,360 to 1,625 µs within a minute. Backlogs grow, and each new author's facts cross a link and a device's socket. We reckon facts at a sixth of the last column.

Delay was not traced message by message. By the code, a send waits eight times for a thread's next round, or six if the cores are on the lane's thread, and once for the log. With rounds of 1 ms and turns of half that, this comes to the 9 ms that we measured.
Halving the round took 2 to 2.3 ms off the p50, which fits.

## What we tried

Switches changed every 1.5 s within one run, forward and then backward, since two runs differ by more than most gains. The machine had 32 otherwise idle vCPUs, and six nodes played half the peak in plain release builds.
Figures are medians of four or five windows. The cost rises through a run, so **differences under 4% mean little**. Rows of different runs compare only roughly. The switches were not kept, and `1bd769f7` has them.

| Run | Design | µs a send | p50; p99, ms |
|---|---|---:|---|
| 1 | Two lanes, unchanged | 1,505 | 9.0; 22 |
| | A filter for each new table, and no copies on a first attempt. **Kept** | 1,457 | 9.0; 20 |
| | A stack of freed blocks in front of the allocator | 1,415 | 8.7; 18 |
| | Followers apply every 10 ms; every 100 ms | 1,503; 1,510 | 9.1; 24 and 26 |
| | No dry runs | 1,587 | 9.3; 29 |
| | The third replica's appends and answers wait for another packet | 1,511 | 9.8; 21 |
| 2 | Two lanes, unchanged | 1,451 | 8.9; 23 |
| | Rounds of 0.5 ms; of 1.5 ms | 1,687; 1,362 | 6.9; 22 and 10.9; 27 |
| | 2 ms between writes to the log | 1,509 | 8.3; 25 |
| | The cores always on the first lane's thread | 1,452 | 9.4; 20 |
| | The cores on one other thread, and that in step with the lanes | 1,524; 1,506 | 8.9; 21 and 8.1; 21 |
| 3 | **One lane. Kept** | **1,253** | 9.5; 18 |
| | Rounds of 0.5 ms | 1,402 | 7.2; 13.6 |
| | Rounds of 1.5 ms | 1,216 | 11.9; 31 |
| | The cores always on the lane's thread | 1,197 | 10.9; 26 |
| 4 | Two lanes, and 2 cores in place of 16. **Kept in part** | 1,394 | 9.0; 19 |

Builds were compared within one cluster: three nodes ran each, and the halves swapped for a second run.

| Build | CPU against the plain build, in each run |
|---|---|
| **Profile-guided, by `scripts/build-profiled.sh`** | **0.85; 0.89** |
| `opt-level = "s"`, but for the cryptography and the allocator | 1.15; 1.17 |
| The stack of freed blocks, up to 4 KiB, on a crowded machine | 1.00; 1.07 |
| The same, up to 64 KiB | 1.04; 0.99 |

- **The stack of freed blocks looked like the best switch, and saved nothing.** With the switch off, every block still took the allocator's slower path for alignment. We took that for the cause, and did not prove it. The commit "Try a stack of freed blocks in front of the allocator" has it.
- **We guessed that smaller code would suit cold caches.** It was much worse.
- **Followers that apply in batches** made applying a sixth cheaper in a profile, which the totals did not show. A new leader would also have had more to catch up on.
- **Entries still do not stay bytes.** In the second column, the parsing and encoding that this would remove is about 30 µs, or 4%, and half that share of the mix.
- **The filter's gain is within the noise,** though four of its five windows were cheaper than the unchanged ones near them. It also spares the reads that a new table's own filter would miss.

## One lane fewer on a shared machine

Each lane has its own packets, syncs and sleeps. Six founders on 32 vCPUs counted five each, and took two lanes. These are single runs of 12 s at the whole peak, after 5 s of warm-up, on the idle machine. Both were valid.

| Lanes | µs a send | The nodes' vCPUs | p50; p99, ms |
|---|---:|---:|---|
| 1 | 1,299 | 13.5 | 13.5; 43 |
| 2 | 1,534 | 15.9 | 11.7; 38 |

So founders that share a machine now take one lane fewer, and start threads only for their part of it. A node with a machine or `cpus` of its own chooses as before. One lane was not tried through a fault at the whole peak.

## Pauses in a flush

A lane froze its shards for a flush in consecutive rounds. In one profile that was about 110 ms a node in rounds of 5 ms, and a message meets three rounds at its leader. It now pauses between shards, for about four times as long as the last took.
The work is the same. We did not measure the tail with and without it.

## What stands in the way

- **The pacing can't give both goals.** With one lane, each millisecond of the p50 costs about 65 µs. Rounds of 0.5 ms meet the goal for the p99, and would be the choice if delay mattered more than CPU. We kept the rounds as they were, since the full size is short of CPU.
- **Half the CPU needs turns that are several times fuller,** or a machine on which a sleep costs less. [Flat out](../measurements/what-a-send-costs.md#what-we-tried-or-measured-and-left), a send alone took 194 µs.
- **Twelve nodes still cost about 1.5 times six,** against a goal of 1.25. In single runs of a fifth of the peak on a crowded machine, they took 2,926 and 1,866 µs a send. Their threads woke 17 times a send, against 9.
- **NATS was not compared again.** Debian's is 2.9, and the lab needs 2.10.
- **35,000 sends a second do not fit one machine with their generators.** Six nodes with two lanes took 15.7 vCPUs and 586 µs a send, and the generators 12.2. That run was void, with a p99 of 13 s, and had no violation.
