# What a busy group or account costs everyone else

## The problem
Other people's p99 may at most double beside a group of 1,000 that gets 50 messages a second, or an account with twelve
devices that gets 500. [Earlier runs](separate-machines.md#a-busy-account) gave 1.2 to 2.8 times on machines so noisy that
no change could be judged. On quiet ones the same code repeated to within 2%, and missed: 2.3 times for the group, and 2.0
for the account.

## Finding the cause
Every send of `hot-spots.toml` was sorted by what it might have waited for: a sender that had just connected, a key that
had just gone stale, a sender's first message there, a large group, or nothing. In calm, sends that waited for nothing
were a ninth of the slowest 1%. Beside the busy group they were nearly half, and their *median* had risen from 4.5 to
7.4 ms. So it was not a protocol path. Nor was it the network, whose bare p99 went from 1.8 to 3.5 ms, or a lack of CPU:
core threads were under a quarter busy.

It was our own [beat](../decisions/keeping-a-beat.md). It followed the rate of calls, and each new voice in the group makes a thousand
devices fetch a journal. That took a node from 1,100 calls a second to 2,500, which is the full beat.

What remained came in bursts of about 50 ms. A device that returns to the group asks for hundreds of journals at once, at
about 10 KB each, and its gateway fetched them all in one round.

## Attempts
24 nodes and 12 generators, the same machines within ten minutes. Each row adds to the one above. The figures are ordinary
sends' p50 and p99, in ms. No run had a violation.

| Change | Calm | Busy group | Busy account |
|---|---|---|---|
| None (`6cc6501`), two runs | 4.6, 10.3; 4.5, 10.1 | 7.5, 23.9; 7.4, 23.7 | 6.3, 20.0; 6.2, 20.2 |
| The beat follows saved entries, not calls (`3c31756`) | 4.3, 10.0 | 4.7, 20.7 | 4.7, 18.5 |
| Eight journals at a time for a connection, and a busy account's devices spread out (`37c2914`) | 4.4, 9.9 | 4.9, 16.4 | 5.0, 13.9 |

That is 1.7 and 1.4 times. The price is CPU: 930 µs a message became 1,130 beside the group, on nodes that are mostly idle.
The last two changes were measured together. The busy account's phase follows the group's, and devices still return to that
group during it, so its gain is not all from spreading.

## Where an account's devices connect
An account's devices prefer one node, so a message crosses to it once. For a busy account that node made six times its
usual pushes, and a twenty-fourth of everyone shared it.

| Design | Verdict |
|---|---|
| Always spread an account's devices | Every message to every account would cross more links, to help a few. Not built. |
| Any node sends away an account that is too busy | With fewer nodes than devices they would move for ever. Not built. |
| **Only the account's home node does** | Chosen. Each device moves once, to its standby, by a notice that devices already obey. |

## Where the limit is
The queue for journals is at the gateway, where a turn takes a round trip between nodes. In the device it would take a
round trip over its own link: 6 s for a thousand journals at 50 ms.

Each device still fetches and checks each member's whole journal once. A fact's id covers all its bytes, most of them
post-quantum keys that a reader does not need, so fetching less takes a new format for facts.

The wrong guess, twice, was the busy account's home node alone. Spreading was the only change planned, and the beat had
not been suspected, since its thresholds had been compared with sends and not with calls.

## The calls for facts
A later run counted 904,000 calls for facts beside a group of 1,000, and the plan was to batch them. We measured first: three nodes of two cores, 3,000 people, and 1,500 sends a second, of which 50 went to that group for 20 s.
Both runs are void, since the generator lagged by 41 and 196 ms, so only their counts and large changes mean anything.

| | Calls for facts | The p99 of all sends | A return's p99, beside the group | In calm |
|---|---|---|---|---|
| Light devices ask for one author at a time | 605,000 | 4.5 s | 13.5 s | 88 ms |
| They ask for a backlog's authors together, as real ones do (`8f5f5bab`) | 667,000 | 0.5 s | 1.7 s | 16 ms |

**So most of that tail was the lab's.** The second build also has other changes to the nodes, which we did not separate.

The count is about the least that the formats allow. By calculation, some 630 members speak for the first time, and each of about 1,000 devices must check each one's journal, once in its life. The nodes' CPU rose from 1.6 cores to 4.3.
A third of it went on sealing and sending bytes, 4% on encoding facts, and 5% on admitting all calls. A batch saves only part of the last, and only for returning devices, since a live one meets one new author at a time. So batches were not built.
Fewer bytes need facts whose ids don't cover the post-quantum keys themselves.

**A key change still costs 1.26 MB.** [Pair secrets](../decisions/what-a-new-key-stores.md#what-to-build) help only an author who has written a record there before, and among 1,000 members the next author seldom has. They need the store to choose the author, and were not built.
