# What others see of a reconnect storm

## The problem
When half of all devices return within a second, other people's p99 may at most double. It had been measured once, at
2.6 times. That figure counted the returning devices' own sends, which fall due on their return and wait for a
handshake. They are a tenth of the phase, so they *are* its p99. The lab now also reports *bystanders*: sends from
devices that had been online for 5 s.

## Attempts
| Change | Why | Kept |
|---|---|---|
| X25519 in place of P-384 | It was most of a handshake ([overload.md](../decisions/overload.md)). | Yes |
| Each shard remembers recent authors (`9386c11`) | A record names its author once an epoch, so even a page that was still in memory cost a seek and a disk read for each author. | Yes; not timed alone |
| Arrivals take turns ([a-crowd-after-a-failure.md](../decisions/a-crowd-after-a-failure.md)) | They were refused, and paused. | Yes |
| Leaders answer "what moved" in rounds of 10 or 20 ms (`a000a3d`) | A device asks about 25 shards, at five packets each. | No |
| 32 turns at once in place of 512 | A shorter queue in front of messages. | No |

TLS resumption was not built. With X25519, handshakes took 2 to 4% of a core in the five seconds around a storm.

## Measured
24 nodes and 12 generators, the population of `crowds.toml`, 10,400 sends a second. One run had eight calm phases of
10 s and eight storms in phases of 15 s, with the last two changes switched on and off while it ran. It had no violation
and a valid generator. Half the generators also played a small second workload.

| Phase | Bystanders' p99, ms | Everyone's p99, ms |
|---|---|---|
| Calm | 15.3 to 21.0, median 17.3 | 15.4 to 21.1 |
| Storm | 29.2, 28.8 | 72, 75 |
| Storm, rounds of 10 ms | 26.7, 28.9 | 80, 76 |
| Storm, 32 turns | 25.6, 30.1 | 70, 86 |
| Storm, 32 turns and rounds of 20 ms | 28.5, 24.3 | 112, 83 |

Others see 1.4 to 1.7 times over the phase. In the one second of the return they see 40 to 52 ms, up to three times.
Neither switch showed above the noise, so both went. Counted the old way the ratio is over four.

Two shorter runs followed on the same machines, with three calm phases and two storms each:

| Build | Calm, bystanders | Storm, bystanders | Storm, everyone | Catching up, p99 |
|---|---|---|---|---|
| Before any of this | 21.7, 17.3, 25.3 | 36, 40 | 141, 125 | 286 ms |
| `7167b79` | 18.5, 23.8, 24.3 | 40, 43 | 84, 113 | 203 ms |

So the goal is met, at 1.7 to 1.8 times, but it was met before too: the miss was in the counting. The changes helped
the returning devices, and can't be shown to have helped bystanders. The machines' noise is as large as any of it.
