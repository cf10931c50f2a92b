# What a send itself costs

## The problem

At half the peak on six nodes, a send with its share of returns cost 1,350 µs, and the goal was half of that. [The profile was flat](a-flat-profile.md), but counts suggested three leads: over 200 allocations,
200 KB of copies, and twelve encodings or decodings of each entry. We hoped that one large enum or future made the copies. None does, and **this work saved well under a tenth**.

## Counting first

`cargo nextest run -p lanternpost-sim --test costs --no-capture` prints the messages between nodes by kind, the syncs and the allocations for a send, a return and an idle second. It does so on 3, 6 and 12 nodes with 12 and 96 shards,
and fails if a total passes its budget. The simulator makes the counts repeat exactly.

It can't count copies, which depend on the compiler and need unsafe code to intercept. For those we preloaded a `memcpy` that adds up bytes by caller into six real nodes, at 0.15 of the peak's mix.
A send with its returns made **4,500 calls that copied 840 KB**. This table is of a build with less inlining, which copied 1,010 KB:

| Copies | KB a send |
|---|---|
| Buffers that grow, and bytes that are appended to them or copied out of them | 260 |
| TLS records, on their way in and out | 100 |
| The task that accepts a connection, whose future has 17 KB | 70 |
| All the rest, mostly values of 160 to 530 bytes that are moved, a few times each in some hundred places | 580 |

We take the first two to be mostly contacts' facts, which new devices fetch. By the code, each of their bytes was copied about sixteen times. The last row is large, but those bytes are in the processor's cache.
All of `memmove` is 7.7% of the CPU, and no caller has 0.4%. The largest enums have 200 to 290 bytes, nearly all of it ids, hashes and signatures.

## Each change

Two clusters of three nodes played 0.12 of the mix side by side, one before and one after all five changes, under `perf record -e cpu-clock -g`. The builds had no LTO across crates. A change's gain is the fall in
the samples under the functions that it touches, as a share of all samples before. These are single runs on a shared machine, so differences under 0.3% mean little.

| Change | Samples before; after | Gain |
|---|---|---|
| Dry runs only on leaders, and on followers whose entries queue up | Dry runs: 1,884; 464. Applying: 1,798; 2,362 | 2.6%, with the next row |
| Keys and short windows of ids in place, and short inputs hashed at one go | All hashing: 282; 180 | 0.3% for hashing. We could not part the rest from the row above. |
| Facts lent from the store, and framed in one allocation. A sign-in no longer parses eight facts' seals. | Facts: 1,382; 1,206. Sign-ins: 416; 295 | 0.9% |
| Boxes for what made every event and output large | All of `memmove`: 2,537; 2,186 | 1.1%, with the row above |
| One unanswered notice of commits for all quiet groups | Raft: 437; 431 | None with 48 shards |
| **All** | **32,725; 30,887** | **5.6%** |

On a quiet 32-core machine, six nodes played half the peak for 12 s after a warm-up of 5 s, in plain release builds that took turns. No run was void, and none had a violation.

| | Before (`6401f85b`) | After (`c4224a5f`) |
|---|---|---|
| µs a send | 1,162; 1,115; 1,199 | 1,084; 1,120; 1,107 |
| p99, ms | 20.1; 19.9; 20.6 | 19.3; 20.0; 19.8 |

The medians differ by 4.7%, and the ranges just overlap. Runs this short seldom have a flush, so they are cheaper than the 1,350 µs above.

The copies fell from 840 to 700 KB a send.

Without its dry run, a follower's apply makes the cold reads itself, so 60% of the dry runs' time was saved. A follower now waits for more of its reads, and no sender waits for it.

**Commit notices.** A group that fell quiet sent two heartbeats and got two answers, only so that its followers would apply the last entry. With 96 shards that was 2.8 to 3.8 messages a send, against 0.6 with 12.
A leader now names all such groups in one item for each peer and round, which no one answers. That is 0.2 to 1.2 items a send at 500 sends a second, and never more than 20 a second on a link. A notice can be lost with its
link, so a real heartbeat follows after a quiet second.

**A borrower's flushes.** These changes moved a story's timing, and it no longer healed within its minute. A replica that [borrows keys](../bugs/bug-18-flipped-bits.md) flushed after each entry, and each flush outdated its loans.
It now flushes every 250 ms, and applies about 14 entries a second where it applied 9.

## What we tried or measured, and left

| Idea | Finding |
|---|---|
| `jemalloc`, whose thread cache hands back the block that was freed last. We guessed that `mimalloc`'s 6% was cold memory. | Preloaded with huge pages, side by side: 22,296 samples against 21,100. Both runs were void on a crowded machine. |
| An entry that stays bytes from the gate to the device | With sends alone at 194 µs each, all encoding and decoding of an entry with its hints is 12%, and we reckon 4% in the mix. The gate's and the three applies' parsing must stay, which is 5 of those 12. `Entry`'s fields are public, and are edited, so kept bytes would need a new type in every crate. Hints are now stored without two copies, which we did not time. |
| No work at all for idle shards | Six idle nodes with 256 shards take 0.11 cores, of which the groups' ticks are a fifth: 4 ms a second on each node. A group that slept would have to be woken by every change of liveness. |
| Followers that apply once a tick, so that their code stays warm | Not built. It could save 1.5% at most, and each burst would hold up the node for a millisecond. |

## A profile-guided build

`scripts/build-profiled.sh` trains on a workload of its own. The lab kills its nodes, so they count into mapped files. Its one whole run failed at the merge, since such files lack the profiles of values that their headers promise.
A small program showed the same, and merged and compiled cleanly once those were turned off, as the script now does. [It later saved 13%.](../decisions/cold-turns.md#what-we-tried)

## Where the time is now

With sends alone, signatures take 16%, in batches and with AVX-512. System calls take 18%, applying on three replicas 15%, pushes' framing 6%, and flushes with regrouping and compaction 7%. That run was on three saturated nodes.
The same send costs several times more at the peak's rate on six nodes, where each turn has a send or two, and finds its code and data cold. So what is left is in sharing turns, packets and syncs, and in the layout of the code.

A trap for whoever profiles: `RUSTFLAGS` replaces the flags in `.cargo/config.toml`, and so turns the AVX-512 signatures off. Pass flags with `cargo --config`.
