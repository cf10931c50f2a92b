# Cheap returns

## The problem

A connect with its backlog cost sixteen times its floor. The goal was 1,000 returns for each core-second, against 220.

We profiled six nodes under `workloads/mix.toml`. The machine's load was 70 to 90 on 32 cores, so those runs are void and only shares mean anything.
Looking keys up took about a fifth of the nodes' CPU, although every block was cached. Reading threads and waking them took 9 to 12%, and handshakes 11%.
The rest is flat: sockets, waits and an allocator at 12% whose largest caller has 0.35%.

## What was built

| Change | Verdict |
|---|---|
| **Rows.** Each replica keeps the values that it has read lately, by key, in an eighth of the node's memory. | Kept. Look-ups fell to 6% of the profile. |
| **Backlogs in place.** A backlog that is in memory is read on the shard's own thread. | Kept. Reading threads were scheduled 2,900 times a second in place of 6,700. Their share fell from 9.9% to 7.0%, but the shard's thread gained 2.4%, so no saving of CPU is shown. |
| **Periods vouch for cursors** at the shards that are asked, as they did for those passed over. | Taken out. It spares a read that was 1% of the profile, but the simulator's three stories of the peak failed on a build that had it. The cause was not traced. |
| An inbox for each account at its gateway (`f760dae8`) | Taken out. [Timed later](../measurements/what-a-return-costs.md#the-inbox-against-its-parent), it saved nothing in the mix. |
| `Moved` sent together with the sign-in | Taken out. |
| A first standby only after 2.5 to 5 s | Not kept. |

A row can't admit a removed device. It lies under the store, and each write or undoing takes its key out, so it holds only what the replica holds.

[The first try](backlogs-from-memory.md) at reading in place still went to the disk for the entry *before* a backlog, to learn that it was old. Memory now knows the date after which it has every record.

The inbox keeps an account present after its devices have left, and keeps what is pushed for it. A cursor that rests on one of those entries is answered with no question to the shard.
It holds each entry once for every gateway with a reader, where a shard holds it once. It also listed no muted conversation. An inbox on disk was not built: it would write each message again for about four accounts.

**No change has a clean timing.** Each was put behind a switch, and played with full caches and with small ones, four clusters at a time on 32 cores.
We had guessed 15 s for setup. It took 47 to 62 s, so our own time limit ended all 24 runs before they reported.
On the busy machine the nodes took 4.06 cores before, 3.98 with rows, and 3.97 with backlogs in place too, in one void run each.
So neither goal is shown, and the inbox went on an estimate: at best 4% saved, and a loss once it no longer fits.

## What failed, and wrong guesses

- **One exchange** showed a short backlog after three round trips in place of four. But a device that says "current" must hold all that was saved before it said "online".
  Both answers can be on their way together, and a message that is saved meanwhile then comes behind them. Seed 86 of the lying store showed it. The remedy is to weaken that promise or to spend the round trip, so the change went.
- **A later standby** leaves a young visit up to 1.3 s on a frozen node, in place of 0.3 s. It also failed the test that a device has a standby in another zone within 6 s.
  The mix flatters it, since its visits last 9 s and the target's about ten minutes.
- We expected a few large parts. After the look-ups, no part that belongs to a return alone is over 6%, but for the handshake.
- A run of the mix makes six calls for facts with each connect, since its devices have yet to meet most authors. That counts against returns here.

[A later entry](../measurements/what-a-return-costs.md) has a whole profile, and timings on an otherwise idle machine.

## A plain send

It cost 294 to 302 µs against 265 to 287 at `ed98e36`. In one profile of each, side by side on a busy machine, encoding and decoding had grown from 9% to 12%, which is the change to CBOR.
That is about a third of the difference, and the rest did not stand out from the noise. Rows take look-ups from 4.1% to 1.1%, and the two profiles then had 6,231 and 5,974 samples.

## A phone that has nothing to do

A quiet `sync` asked for the account's changes, its removals and its proposals in turn. They now go together, and it takes four round trips in place of seven. If there is a change or a proposal, it asks again in the old order.

An idle `watch` should wake at most 60 times a minute. These are its threads' voluntary context switches, in a debug build on a busy machine.

| Change, each on top of the last that was kept | Wake-ups in a minute |
|---|---|
| The owner looks for its socket every 2 s, in place of twice a second. | 136; 137 |
| It has inotify watch the folders, and the device moves its Tokio timer once a ping is answered. Only the first part was kept. | 62 in one run of three, and at most 60 in the others |
| The device's thread keeps its own timer. | 25 in four runs, and 30 in one |

We had suspected the pings, but there are only five or six a minute, and they are unchanged, so failover is too. `strace` showed that one Tokio timer costs three or four
wake-ups, since it stops at each level of its wheel. A timer that is moved later still wakes a worker at its old time, and workers wake each other. A ping took eleven wake-ups, and now takes five.
Moving the sockets to the device's thread too was not built: a slow commit would then look like a silent node.

A second model found that the first version made a new inotify instance for each look. `strace` showed its closing block the owner for 22 ms, just as another command asked to join, so the instance is now kept.
By reading, it also found that an overdue send which the vault had refused was no longer offered again. No test shows that.
With inotify's instances or watches made to run out, the owner went back to a look every 2 s, and replaced a deleted socket.
