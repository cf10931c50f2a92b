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

## Charging for the work

The last two rows show the limit of bounding single commands: the account just keeps the core busy with more
of them. So a submission or proposal now spends an allowance of 200 signatures a second, for each account
and node.

- **A long journal costs more.** One fact dated back replays it, for one signature. A gateway can't tell which
  facts will, so each of a batch's first four pays one signature for every 300 facts of the journal.
- **A thief can't spend the remover's allowance.** Once the account's is gone, each key draws on an eighth of
  its own, where a fact with its merge never costs more than a second.
- **Debts outlast connections,** or reconnecting would clear them. A guest pays for each connection, since
  charging the account that it names would let strangers block that account's return after a restore.
- **The socket thread has a limit too.** It checks signatures before the core sees the call, and a quick refusal
  from the core would only bring the next batch sooner.

The same measurement, with the limit lifted and in force. One run, on a machine with a load average of 60:

| The other account | Its calls served in 4 s | Others' sends in 4 s | p50 | p99 |
|---|---|---|---|---|
| Does nothing | | 3,055 | 1.2 ms | 2.9 ms |
| Submits 10 facts of 12 signatures, no limit | 255 | 175 | 14 ms | 102 ms |
| The same, limited | 25 | 1,579 | 1.5 ms | 16 ms |
| Submits 64 facts dated back behind 30,000, no limit | 215 | 73 | 56 ms | 107 ms |
| The same, limited | 9 | 1,112 | 2.6 ms | 14 ms |

The first attempt allowed 500 a second with a burst of a whole second. It cut p50 from 30 to 8 ms and from 125 to
9 ms, but left p99 at 148 and 115 ms (load average 90). The likely cause is that three gateways each let a burst
through at once. The burst is now 100 ms.

What is left is the length of one command, which is paid for but not split. The compaction scenario lifts
the limit, since it writes 100,000 facts to one account in minutes.
