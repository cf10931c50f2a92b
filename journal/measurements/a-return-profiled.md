# A return, profiled

## The problem

Inboxes, one exchange and standbys that sign in had not made returns cheaper, and no one had profiled them. We believed that returns were over half of the nodes' CPU, and guessed at the standbys' sign-ins.

## Where the CPU goes

This is one profile with call stacks of `687a86e5`. Six nodes and a generator shared twelve vCPUs of a busy Zen 3 machine, with 2,600 sends and 784 returns a second, and 10,000 accounts in circles.
A return made 1.9 connections. The same X25519 took from 49 to 91 µs as the machine's other load changed, so **only the shares are firm**.
A floor is that part's cryptography and system calls alone, as timed in this profile.

| Part of a return | µs | Floor |
|---|---|---|
| Handshakes' threads | 510 by the profile, and 810 by the scheduler's count | 190, of which 128 is cryptography |
| Two sign-ins' signatures | 82 | 82 |
| The cores' reads, writes and closes | About 230 | About 170 |
| Two looks at the role | 60 | 15 |
| The inbox's walk, and the answer | 75 | 25 |
| Rounds | About 60 | 20 |
| All | 1,000 to 1,300 | 500 |

So returns were about 30% of that mix, at 800 to 1,000 for each core-second. The nodes took 3.5 cores, and 2.9 with the sends alone. That difference understates them, since a busier node batches more.
The inbox answered for 99.9% of shards there, and for 99.4% in `peak-on-one-machine`. The standby's sign-in is about 8% of a return, and its handshake about 25%.

## Where the time goes

These are means over bands of returns, in ms, in one run of `peak-on-one-machine` at a quarter, after the changes below. The generator lagged by 7 ms and the nodes waited for CPU, so again only the shares count.

| | Dial and handshake | Until the welcome | Until the answer | Fetching afterwards | Calls for facts |
|---|---|---|---|---|---|
| The middle tenth | 6 | 18 | 1 | 19 | 4.5 |
| The slowest 1% | 32 | 86 | 27 | 1,492 | 54 |

**The slowest returns were the lab's own doing.** A light device stopped at each author whose facts it lacked, and so asked for them one after another. In circles, where it knows them, a return took 14.5 ms at p50 and 34 at p99.
Most of the wait for the welcome is the round: up to 5 ms until it begins, and then a ride to the slowest peer and back.

## What was changed

The handshakes' threads, in cores, for 760 returns a second. Each figure is one run of 8 s, and they took turns.

| | Cores | Times scheduled a second | A return's p50; p99 |
|---|---|---|---|
| Before | 0.72, 0.71 | 4,880, 4,860 | 16.3; 43, and 15.7; 40 |
| A core reads the last flight, no certificate is asked for, and a socket is watched only if it has to wait | 0.63 | 4,420 | 15.8; 43 |
| And no beat of 5 ms | 0.61 | 4,690 | 15.5; 44 |
| **And the kernel holds a socket until it speaks** | **0.56** | 2,830 | 13.8; 37 |
| The same with a beat of 1 ms | 0.58 | 2,870 | 15.4; 40 |

A deferred accept had [gained nothing before](what-a-return-costs.md#cheaper-connections), when the thread was woken for the last flight anyway. A connection keeps its permits until its core has read that flight, so the limits on handshakes hold as they did.

The sign-in's answer now brings the account's shards, so the welcome and the backlog leave in one write. We did not time that by itself.

## An idle device

[Connections were to keep only their keys](../decisions/edge.md#where-an-idle-devices-bytes-go), which needs a key of 256 bits. **No real device's connection to a node ever did,** since devices offer AES-128 first. Only the test's client had asked for AES-256. A node now picks ChaCha20.

We ran three nodes of 128 MiB with 2,430 and with 12,151 devices, each with a standby that had signed in, and divided the difference. These are single runs.

| For each device | Before | After |
|---|---|---|
| The nodes' own memory | 22.8 KiB | 7.4 KiB |
| The nodes' CPU | 4 µs a second | The same |

The kernel adds 7.6 KiB for two sockets, and fronts took 4.9 when they were last measured. That sums to about 20 KiB against the goal of 24. We did not measure them in one run.

## What stands in the way

**The goal of 1,500 returns a core-second is not shown,** and we expect about 1,100 on this machine. A handshake still took 436 µs on a bad day: 140 in the kernel, of which 60 were for waking, 136 in cryptography, and the rest spread thinly over libraries that run with cold caches.

| Idea | Why not |
|---|---|
| A standby only for long visits | The lab's visits last under 3 s, so it would halve the handshakes there. The target's last ten minutes, so it would save little, and leave devices unguarded. |
| Resuming sessions | It spares the signature, which is 6% of a handshake. |
| Another library's X25519 | At best a tenth of a handshake, for a second cryptographic library. Not tried. |
| Handshakes on the cores' threads | It would spare the wake-up, but a storm must not share their priority. Not tried. |
| Urgent rounds, for the goal of 10 ms | By our estimate they would save 4 ms, and add 270 µs to a return. Not tried. |

A round still asks every node and lane, for [the reasons given before](../decisions/homes-and-inboxes.md#rounds).

## Wrong guesses

- We expected one wake-up for each handshake to halve its cost. It saved a fifth.
- We blamed the beat of 5 ms for most of the delay. At that load most threads were too idle to keep it.
