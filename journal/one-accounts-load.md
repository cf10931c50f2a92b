# One account's load on others

Limits counted calls, not the work that a call causes, and every replica applies a command on the thread
that serves all its shards. A model review named the suspects without measuring them.

## One command

The time to apply it on one replica, in a release build (`crates/store/tests/store/load.rs`). Each figure
is one run on a busy 32-core machine.

| Command | Before | After |
|---|---|---|
| A rotation while 192 proposals of 12 signatures wait | 109 ms | 0.6 ms |
| 64 facts of 12 signatures | 41 ms | Refused in 1.1 ms |
| 64 facts dated back behind 10,000 | 48 ms | Refused in 4.8 ms |
| One such fact | 2.1 ms | 1.7 ms |
| 64 facts on the head | 4.4 ms | 4.2 ms |
| Publishing an epoch to 10,000 groups at one shard | 16 ms | 13 ms, not changed |

- Waiting proposals were checked in full at every fact. Their signatures and their past can't change, so
  now only today's holders are looked at.
- A submission has at most 128 signatures.
- Each fact that forks or merges can replay the journal. A batch may have four, and more only while the
  journal is short. Refusing old parents outright would break S1, which keeps a thief from starving a
  removal.

## Someone else's sends

Three local nodes. One device sends to 24 groups in turn, while another account repeats a call on four
connections (`latency_beside_a_busy_account`). Each run lasts 4 s, so with few sends p99 is nearly the
slowest one.

| The other account | p99 before, two runs | p99 after |
|---|---|---|
| Does nothing | 2.5, 6.0 ms | 2.8 ms |
| Reads full pages | 8.5, 2.1 ms | 5.5 ms |
| Rotates while proposals wait | 224, 321 ms | 14 ms |
| Submits 64 facts of 12 signatures | 347, 373 ms | 21 ms |
| Submits 10 facts of 12 signatures | 52, 43 ms | 92 ms |
| Submits 64 facts dated back behind 30,000 | Not measured | 103 ms |

I expected large reads and many conversations to matter. Reads run off the core thread, and the worst
case was the proposals. The row with 10 facts is under the new limit and does the same work as before; the
machine was busier for that run.

## Left

The last two rows show the limit of bounding single commands: an account can still keep a node's core
busy, and more calls in flight would lengthen the queue. The cure is to charge a submission against the
account's rate by its signatures. That was not built: it would also slow the lab's journals of 100,000
facts, and needs a rule that a thief can't use to delay its removal.
