# Answers that never left an overloaded node

## The problem
Past its capacity a cluster saved a third less than at capacity, and one message in a hundred waited until all load had ended. We had blamed starved handshakes.

## Method
Three nodes had one core each, and their data in memory. The people were those of `peak-on-one-machine.toml` at a quarter, with 775 returns a second throughout. They sent 5,000 a second, which about fills the nodes,
then 11,000 for 8 s, and then 2,000. Each figure is one run, on cores of their own in a busy machine. No run had a violation.

## The limit
In calm, these nodes carry 5,000 sends a second with their returns. So they owe 48,000 after the surge. With 3,000 a second to spare, no order of work clears that in under 16 s, and a fair one has no message wait for much over 10.

## Where the time went
| Share of the nodes' CPU, of which none was idle | At capacity | In the surge | Afterwards |
|---|---|---|---|
| The lane | 41% | 36% | 39% |
| The core | 42% | 30% | 32% |
| Handshakes | 12% | 12% | 12% |
| Reads of shards | 1% | 9% | 9% |
| Flushes and compaction | 0% | 12% | 4% |

Nothing there explains a wait of 29 s. The devices' own logs did. The slowest senders had signed in, heard nothing for 8 s, given the link up, and done all that again, three or four times.

A connection with over 32 KiB waiting is written after the others, and only two of those were written in each round. A saturated node makes few rounds, and most returning devices have that much coming.
So their answers stood in a queue that no admission saw, with their pongs behind them. The node had done all the work, and the device came back with a longer backlog.

## The change
Whatever has waited for 50 ms is written too (`d90e8001`). Holding such bytes back sheds nothing, since they have been paid for.

| | Before, a release build | After, without link-time optimisation; two runs |
|---|---|---|
| Questions of what has changed that were lost with their link, after the sign-in | 6,025 | 0; not logged |
| Sign-ins for each such question that was answered | 1.42 | 1.02; 1.01 |
| Saved a second at 5,000 offered | 4,913 | 4,800; 4,941 |
| Saved a second in the surge | 5,605 | 4,610; 5,544 |
| Saved a second from 7 to 14 s after it | 2,965 | 2,415; 4,020 |
| The p50 of messages from that time | 1.3 s | 1.5; 0.3 s |
| The p99 of the surge's messages | 24.7 s | 26.9; 22.5 s |

The first column, and the first run after, logged every refusal. Another run before, without that log, saved 6,811 in the surge and 3,008 later, with a p99 of 21.5 s.
So the loop is gone, but **these runs show no gain in throughput or in the tail.** The builds differ, and the runs differ more.

## What stands in the way
- **The work is flat.** After the change, a profile of the recovery has no waste to remove: applying 15%, writing to devices 12%, handshakes 10%, flushes 7%, queries 6%, signatures 5%. A surge's first seconds save 7,900 a second, since
  deliveries to devices that are away or in line come later. It then falls to 3,300 while those are made.
- **Refusals are not fair.** A refused device pauses for up to 4 s, and then has no more right than a newcomer. So the slowest 1% still wait until the backlog is gone, which is twice the fair wait. Letting those who have waited
  fill a second window would even that out, and make new messages wait in their place. It was not built.
- **A small budget is passed.** With the default of 1,024 MiB, nodes ended these runs with 925 to 930 each before the change, and 790 to 810 after it. With `memory_mib = 256` they took 325 at 3,000 a second,
  and up to 408 after the surge. About 33 of that is the program's code. We did not find where the rest goes.
