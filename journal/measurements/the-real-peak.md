# The peak with its real rate of connects

## The problem

[Rounds and a summary](../decisions/what-moved.md) had been chosen on counts, and the one timed trial showed no saving at the peak. The goal was 6.5 cores and a p99 of 15 ms
for 10,400 sends and 3,100 connects a second on 24 nodes, where 0.2.0 took 19.8 cores and 29 ms.

## Where the time went

The first run on several machines had 24 nodes on nine of them, and 20,000 accounts. Its tunnels were overloaded, so its delays mean little. At the peak a node used 0.9 cores:
half on the core thread, an eighth on reads of history, and a tenth each on sockets and handshakes. No function took more than about 3% of the samples.

| Seen | Cause | Change |
|---|---|---|
| A return still sent packets of its own | The round rode with other traffic, but the sign-in ran a barrier, and each shard with news got an urgent question. | At a busy gateway the sign-in joins a round, and the questions after a round are as lazy as it was (`bcf0900`). In the simulator it then sends none. |
| Hashing and encoding, about a tenth of all samples | A device fetches the facts of each person whom it first hears from. The shard and the gateway both parsed them, which hashes their post-quantum keys. | Facts pass through as stored bytes (`6d67064`). |
| Readers spent a fifth of their time yielding | A channel's receiver spins before it sleeps. | A plain queue (`9279dcd`). |
| 900 to 1,100 wake-ups a second for handshakes | Each takes three or four. | Rounds of 5 ms above 100 handshakes a second (`9279dcd`). A trial with 4 ms had 385. |
| SHA-384, nearly a tenth of the handshake thread | Devices offered AES-256 first. | They offer AES-128 and ChaCha20 (`bcf0900`). |
| A seek for each record of a backlog | It was read backwards, one record at a time. | Windows that double (`84a3e8d`). |

## Three designs for fewer packets and wake-ups

Commit `22c9226` has all three behind knobs, and the script. Eight nodes ran on 16 cores of a quiet 32-core EPYC VM, at a third of the rates, so each had the target's load.
The knobs changed every 4 s. Three runs took them in one order and three in the other, since the cost drifts within a run. Cores are the mean of the six, with their range.

| | Cores at the peak | p50; p99 (ms) | Cores with almost no sends |
|---|---|---|---|
| Urgent questions, and a barrier for each sign-in | 7.9 (7.5–8.5) | 3.1–4.1; 8–12 | 3.2 (3.0–3.4) |
| **Lazy questions (kept)** | 7.7 (7.0–8.4) | 3.4–4.6; 9–13, once 27 | 2.7 (2.4–2.8) |
| That, and a beat of 0.5 ms on the core | 6.9 (6.4–7.6) | 6.3–7.2; 14–15 | |
| That, and a beat of 1 ms | 6.3 (5.4–6.9) | 8.0–9.1; 15–19 | 2.5 (2.2–3.0) |
| Lazy questions, and a lazy second follower | 6.5 (5.9–7.1) | 3.5–4.2; 10–13 | |

**Lazy questions** save a sixth when there is little but connects. At the peak their saving is within the noise. They cost a returning device some tens of milliseconds.

**A beat at 433 sends a second on a node** saves up to a fifth, for 3 to 5 ms on every message. That alone takes the p99 to its goal on loopback, and it matters more than CPU, so
[the beat](../decisions/keeping-a-beat.md) still begins at 1,000.

**A lazy second follower** gets its entries with the next packet that goes its way, and answers likewise. It saved about 15% for almost no delay, and is the best lead that is left.
It was not kept because the trial fixed its choice of follower. A slow or dead first follower would then add up to 100 ms to each of its shards' messages. The leader would have to choose by
recent answers, and hurry the second when the first is late.

Two more were considered and not built. Dialling the standby after 4 s would spare one standby in eight, while the device pings each second in its place.
TLS resumption spares the signature, a fourteenth of the handshake thread's time, and not the key exchange, which is a fifth.

## The result

[The manual](earlier-figures.md#the-peak-with-all-its-connects) has every run. Against 0.2.0 on the same machines, delivery takes half as long, and a connect costs 3.1 ms where it cost 4.8.
Every goal is missed. The profile behind these causes is from before most of the changes above, and none was taken of the final build.

| Miss | Attempts | Cause |
|---|---|---|
| 21 cores, not 6.5 | Lazy questions with the smaller changes; a beat; a lazy follower | The cost is spread thin. A third is the kernel's, for packets and wake-ups that 23 links can't share at 433 sends a second. The two designs that cut those save 15 to 20% each. |
| 3.1 ms a connect, not 0.9 | Rounds and a summary; lazy questions; a beat | Two handshakes with their sockets take about 1 ms, and an idle node's heartbeats 0.3. Rounds still wake each node about 1,000 times a second. |
| 1.1 ms a send, not 0.35 | Facts unparsed; a beat; a lazy follower | The figure is a difference between two phases, so it includes reading the backlogs and first fetches of facts that sends cause. It is worse than 0.2.0's 0.7. That build's barriers may have paid for packets and wake-ups that its sends then shared; this is not confirmed. |
| A p99 of 39 ms, not 15 | Lazy questions; a beat; a lazy follower | The tunnels take over half as much CPU as the nodes, and a message has a p50 of 7 ms with almost no sends. On loopback the same load on each node gives a p99 of 9 to 13. |
| 11,000 returns a second, not 67,000 | Rounds and a summary; sign-ins that share rounds | The generators lagged, so this is a floor. But at 3.1 ms a connect, 96 cores could take no more than about 30,000. |
| 2.2 times for 1,000 idle conversations | Rounds and a summary; cheaper encoding and summaries | Bytes between nodes were the same as with 10. The cursor names about 250 shards, and is parsed, looked up and encoded on each return. The cases also ran at different rates, 85 and 250 a second, so the slower shared its rounds less. With 12 nodes the ratio was 1.0. |

## Wrong guesses

- A sum of the costs of packets, wake-ups and handshakes promised 8 or 9 cores. It left out the store's reads and the fetches of facts, and took each step at its cost with warm caches.
- Packets between nodes were thought to be the peak's bottleneck, so that lazy questions would mend it. They mended the connects alone.
- A lazy return was thought to cost messages nothing. A device that sends just after it connects waits for two rounds. With 100 sends a second the p99 was 33 to 45 ms, and 16 to 21 for bystanders.
  Visits of 6 s make that five times as common as the target does. Letting the first `Moved` use the sign-in's round would halve the wait, but the pushes that are dropped before a sign-in ends would have to be kept.

## Six nodes
One run at `c134594` put the same rates and 20,000 accounts on six machines of 4 vCPUs, with 256 shards and 18 generators on nine machines. Their lag was 4.5 ms at p99. One node was killed 25 s in.

| | Saved a second | Offers refused | p50 | p99 |
|---|---|---|---|---|
| 15 s with no fault | 9,959 | 537 | 168 ms | 6.1 s |
| 30 s with the kill | 9,263 | 24,782 | 1.4 s | 32 s; 34 s in the worst 10 s |

The goal was 100 ms. The nodes used 8.6 cores, so the likely limit is each node's one core thread, but no profile was taken. Nothing was tried to mend it.

**The checker found one violation, and I released the machines before reading which.** That was my mistake. The likeliest kind is `diverged`, since devices were over 30 s behind and one such
came in [another overloaded run](../decisions/reads-off-the-core.md). That is a guess. Four overloaded runs of 900 accounts on one machine, at `629d3ea` with a kill, had a worst p99 of 60 to 106 s and no
violation in 22 million shows. Seven other tries gave no verdict: three ran out of open files, and four did not finish in time. [A smaller repeat](../bugs/bug-44-violation-under-overload.md) later gave one `diverged`, which was traced.
