# Light devices

## The problem

Real devices needed more than 20 cores to play the daily peak, and 1.1 MB for each account. On one 32-core machine, all six runs at
the full rates were void, with lags of 65 to 282 ms. Dormant accounts filled the store, but could take no part in the traffic.

## The design

An account is light or real as a whole, and both kinds share conversations, the schedule, the record and the checker.
[The lab's page](../../crates/lab/README.md#light-devices) says what a light device does, and has the current figures.

| Choice | Instead of | Why |
|---|---|---|
| Users who change their devices or groups are real. | Light versions of six operations | Those would be a second account logic. Light contacts still pay for each change, with fetches and key records. |
| A reader compares an entry's hash with that of the copy which was signed, or first verified. | Decrypting on every device | It covers every byte, and needs no journal of the sender's. Real devices show that the bytes decrypt. |
| The client's session and link, through `bare` in its `testing` feature | A dialler of the lab's own | Standbys, pings and failover are much of a node's load, and must not drift from the product's. |
| The dormant accounts' enrolment and key records | New code | They already made real accounts with no device. |

None of the alternatives in the middle column was measured.

Two things are written twice, since the client's versions rest on its database: the choice of hints, and when to read or fetch.
If the client changes those, compare `answers` again.

## What failed, and wrong guesses

- Compiling the client's private files into the lab by path worked for the session, but not for the link, which uses private
  constructors of errors. A copy of the link ran, and was dropped for `bare`.
- The first comparison had 711 calls to begin a run, against none from real devices. The guess was that a device begins its run at its
  first send. Real ones had all done so during setup, and now light ones do too.
- It also had 275 stale entries against 10. A founder's device did not know the end of its own chain, since setup had written its first key
  record for it. Neither mistake caused a violation, so only the counts showed them.

## A model review, with planted faults

A second model planted faults that the first tests lacked. Each now has a test, which fails without its check.

| A light device used to pass | Now |
|---|---|
| Messages whose key record was missing | A message needs the current generation. |
| A missing or wrong seal, since one reader opened the key for all | Each account opens its own. |
| An altered copy of an entry that it also had intact | Copies are checked too. |
| Two readers with different logs, each with sound hashes | A message has one running hash in a generator. |

It also never asked again when `Moved` failed on a link that stayed up, and took itself for current. That was found by reading, and has no test.
Still unchecked are `prev_seq`, the hashes in heads, a fork that falls exactly between generators, and a last entry that is missing and is no message.

## Circles

The target has 2 million devices online, and a generator has sockets for 9,000. Drawn evenly from 8 million, even 100,000 would give a send
0.2 live deliveries. A returning device would also have missed only what the run had sent so far.

| Option | Why it was or was not built |
|---|---|
| A fixed active part, and dormant accounts | It is what we had. The active part fits in the caches. |
| Backlogs written in setup | The target's half hour of absence is 20 million messages, and it adds no live audience. |
| A sliding window with random swaps inside it | Devices miss the end of their window, and by calculation only 180 accounts a second are new. |
| Circles, whose absent devices visit after the turn | Built. By calculation about 775 accounts a second are new, and stays last 10 s or more. |

Only the last was built. By the schedule alone, `tenth` has 4.5 live and 20.9 total deliveries in its healthy phase. A test holds both large workloads near the target.
With only two circles awake, the edges of turns dominate: a run at `--scale 0.04` had 2.6 and 15.6.

A circle needs nothing from outside itself, so it is made with constant memory, and one generator plays it. Keys follow from names, and names from the circle's
shape. One last account marks a circle as whole, so no file has to stay in step with the cluster. Setup connects one device of each account, and copies its state to the rest.

We expected the generator to be the cost of making accounts. In a short profile on three busy nodes it was 17% of the CPU, and the nodes' core threads were 68%,
much of it in look-ups in the tree. Over a whole making on six nodes, the generator used 17 ms for each account and the nodes about twice that, on 13 of 32 cores.
So making is no faster than before, at 3 to 4 ms for each account, and two million would take over two hours on one machine. The gain is that it happens once,
and more nodes should shorten it. Batches would need new calls.

A run of 20,000 accounts had stored 4.6 GB after 226,000 messages, which looked like a leak. It is the population: 8,000 accounts and next to no messages
left 586 MiB on each node, as 376 of tree, 160 of history and 51 of log. That is 73 KB for each account and replica, or 4.4 GB for that run.

## The calls, compared again

Light devices waited 25 ms or more after any failure, and as long as the node asked. Real ones repeat some calls at once, start from 10 ms, and ignore `retry_ms` for reads.
Light ones now do the same. These are single runs of 350 users on three nodes of a very busy machine, with lags of 9 to 14 ms. They show no more than a rough match.

| | Healthy: real | Light | Three faults: real | Light |
|---|---|---|---|---|
| `facts`; `saved` | 9,043; 6,417 | 8,922; 6,415 | 13,335; 10,033 | 13,155; 10,037 |
| `moved`; `done` | 1,952; 1,415 | 1,953; 1,560 | 3,546; 2,856 | 3,410; 2,768 |
| `page`; `failed` | 365; 25 | 306; 25 | 1,236; 208 | 1,228; 218 |
| `chat`; `stale`; `other` | 151; 5; 145 | 140; 4; 125 | 562; 2; 277 | 844; 14; 141 |
| Nodes' CPU seconds | 14.0 | 11.2 | 22.9 | 20.5 |

Before the change, `failed` under faults was 8,969 against 2,829 in one pair, and 65 against 265 in another. So the machine's load matters more than the change,
and its effect is not shown. The nodes' CPU was 10 to 20% lower with light devices here, which needs a quiet machine to confirm or refute.

## What is open

- The first two tries at the full rates were ended by the benchmark's own limit. [Later runs](../measurements/full-size.md#every-run) ended, but none on one machine was valid.
- The second try's setup spent 20 s on deriving keys, 15 s on the real users' conversations, and 32 s on reading. Its 5.7 GiB include an estimated 1,000 real users.
- Setup reads all that earlier runs wrote in a circle, so it slows as a population is reused.
- Real devices fetch the facts of each new author in a group of over 32, which is nearly half of a short run's calls. Light devices in circles do not.
