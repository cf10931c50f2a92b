# The tail at peak load on separate machines

## The problem
The goal is a p99 of 20 ms at 10,400 sends a second on 24 nodes. The first run gave 51 ms, at a median of 11. A round
trip between machines takes 1.7 ms, and a send needs about three.

## What the first run showed
One node, over 90 s: 282,000 calls for 34,000 saved sends, and about four million TCP segments. With 23 peers nothing
batches, and on this network a packet is the expensive thing. About 4% of sends met a stale roster, so the p99 was simply
the length of the path that replaces a key.

## Attempts
Healthy phases at 10,400 a second, one figure for each run.

| Code | Change | p50, ms | p99, ms |
|---|---|---|---|
| Before `898e30e` | None | 11.1, 7.5, 6.3 | 51, 31, 23 |
| `898e30e` | Presence, progress marks and heartbeats wait for a packet that is leaving anyway. The device that rotates replaces its conversations' keys at once. Small groups' journals are fetched ahead. | 5.8 | 17.8 |
| `6c1b559` | The same, with thin in place of fat link-time optimisation | 5.8, 5.7 | 25, 17 |
| `1bbc17f` | A gateway shares a contact's first page of facts | 6.2, 7.2 | 18, 36 |
| `1837762`, `c073ac5` | Admission by delay; socket threads at lower priority | 8.6, 8.4, 7.2, 8.0 | 35, 41, 21, 41 |

The goal was met in three runs of the middle builds and in none of the last. We don't know how much of that is the
overload changes and how much the machines: one build gave both 18 and 36 ms four minutes apart, and during the last runs
twelve more machines were busy with chaos. The two builds should be run alternately. The lower priority of socket
threads is the first suspect, since the tunnels compete for the same four vCPUs.

That suspect was cleared later. In one run on `9386c11`, the socket and read threads' priority was switched every 10 s.
Lowered, the p99 was 15.7, 21.1, 17.5 and 17.5 ms; at normal priority 17.6, 15.4, 16.3 and 18.4. By then handshakes and
short pages had become cheaper ([reconnect-storm.md](reconnect-storm.md)). Twenty minutes later the same machines gave 18.6,
23.9 and 24.6 ms on `7167b79`, and 21.9, 17.3 and 25.7 on the code before these changes. The goal is within their noise.

## A busy group
With 50 messages a second to a group of 1,000, other people's p99 went from 18 to 169 ms. The guess was the 65 KB roster
in every key record. That was wrong. Each message from an account not seen before made all 1,000 devices fetch that
account's journal at once: up to 50,000 queries a second on core threads. Sharing that first page at each gateway for
500 ms brought it to 34 ms against 18, and in a noisier run 50 against 41. The roster is still sent whole.

## The last runs, on `5d0d0ab`
Healthy p99, in the order run: 50, 49, 49, 35, 24, 27 and 45 ms. We blamed the first four on our own other loads, on up to 36
more machines, but the last run had none of those beside it. The earlier code gave 69 ms between the third and the fourth. So the likeliest limit is the
machines, though we can't rule out the code: the same code ranges over a factor of two, and at best sits near the goal. A freeze run on `7167b79` a little
earlier gave 33 ms when healthy, and 69 ms in its worst 10 s.

## It was the machines
The released code (`6cc6501`), unchanged, gave 10.3 and 10.1 ms on another set of machines of the same size. A bare TCP
round trip between them, taken during the run, had a p50 of 0.9 ms and a p99 of 1.8 ms; on the earlier set it averaged 1.7 ms.
A send needs about three, and waits for the slowest reader. No one had measured the bare network's tail beside a run
before, and it should have been the first thing.

## A busy account
These were the first runs. [The cause was found later](busy-groups-and-accounts.md).

500 messages a second go to one account with twelve devices, some 300 of them in new conversations with strangers.

| Code | Others, calm and meanwhile | Everyone meanwhile |
|---|---|---|
| `5d0d0ab` | 49, 136 ms | 8.4 s |
| The earlier code | 69, 61 ms | 87 ms |
| `5d0d0ab` | 24, 53 ms | 68 ms |

Messages to that account were saved in about 0.1 s in the first run, and shown up to 11.7 s later. We took it for a
regression, but it did not come back, and one machine with one such device gave 116 ms against 72 for the older code. The
cause is not known. The likeliest is that the twelve devices, which share one generator, ran out of CPU: each opens a
sealed key and checks a journal for every stranger.

The profile's top entry, at 7%, was a walk over all rosters for each journal fetched. That is now an index (`424cc10`),
which has not been measured here. Others still suffer because all twelve devices connect to the account's home node,
which then makes 11,000 pushes a second in place of 1,900; a twenty-fourth of all devices share it, and they set the p99.
Spreading one account's devices over nodes was not tried. The earlier attempt on this row was the shared first page of
facts, above. The busy group was at 1.2 and 2.2 times in the same two runs.

## Two million
The limit was 20,000 open files a process, so each of 24 machines ran six nodes, with 1,152 shards, under 120 generators. That ran three times with
no violation: the p99 at 3,471 sends a second was 21 ms, then 20 ms (`011045b`) and 26 ms (`6fe8594`), each on other machines.
