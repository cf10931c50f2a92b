# The baseline

The first commit on which `everyday.toml` ran clean is `f561bc3232468cc09140a1c4f656e7b08a2c6097`. Nothing had been tuned. It was
also the first time that the workload was run, and it ran whole, with `recover`.

    lanternpost-lab run workloads/everyday.toml --nodes 5

One run, release build, five nodes and the generator on one 32-core EPYC VM. Builds and tests were running beside it
(load average 57 to 78), so the tails are the machine's as much as the product's. Times include the workload's injected
delay, which is 2 to 25 ms on each device's link, so 4 to 50 ms from one device to another.

The checker found no violation in 4,574,341 shows on 4,163 devices. No send was refused. Generator lag had a p99 of
7.9 ms, so the run counts.

| Delivery time, ms | Saved/s | p50 | p99 | p99.9 | Max |
|---|---|---|---|---|---|
| Daytime | 352 | 34.9 | 129 | 224 | 466 |
| Evening, with a node killed for 30 s | 1,044 | 42.5 | 169 | 315 | 978 |
| Night | 100 | 39.1 | 172 | 328 | 383 |

The worst 10 s window had a p99 of 238 ms. It began at 203 s, well after the node's death at 150 s and its return at
180 s. The nodes used 1,940 µs of CPU a message, catch-up and reconnections included, and at most 339 MiB each. They
stored 780 MiB in all.

| Catch-up, ms | Count | p50 | Max |
|---|---|---|---|
| After a swap | 3,271 | 168 | 1,061 |
| After the storm | 102 | 105 | 253 |
| Sleeper, 40,000 messages over 300 epochs, in memory | 2 | 908 | 1,374 |
| New device | 54 | 591 | 2,012 |

| Until confirmed, ms | Count | p50 | Max |
|---|---|---|---|
| Add | 40 | 439 | 747 |
| Remove | 39 | 153 | 558 |
| Rotate | 64 | 131 | 385 |
| Race | 10 | 624 | 1,722 |
| Recover | 4 | 495 | 761 |
| Join or leave a group | 122 | 124 | 674 |

## Against the later code
`baseline` and `33d5094` were timed alternately, three times each, on an otherwise idle 32-vCPU EPYC VM, each with its
own lab: `versus steady flat-out --only lanternpost --secs 8`, then `bench sleeper group`. The later build also has
link-time optimisation and AVX-512 signatures. No run had a violation.

| | `baseline` | `33d5094` |
|---|---|---|
| At 10,000/s: p50 until shown | 4.2–4.7 ms | 3.9–4.6 ms |
| p99 | 14.1–35.4 ms | 10.8–13.3 ms |
| p99.9 | 48–88 ms | 15–18 ms |
| Server CPU a message | 397–406 µs | 345–417 µs |
| Flat out, messages a server core-second | 5,320–5,500 | 5,870–6,060 |
| Sleeper caught up | 903–946 ms | 695–733 ms |
| Its first send | 231–247 ms | 91–106 ms |
| Group of 1,000: first message after a removal, saved | 296–311 ms | 96–133 ms |
| Shown by all | 314–328 ms | 164–165 ms |

The tails and the devices' work improved. The median and the CPU a message at 10,000/s did not move beyond the noise,
and flat out gained about 8%.

`everyday.toml` was not timed alternately. One later run, on `8166748` and again on a shared machine, had no violation
in 4,576,698 shows: p99 91 ms by day and 95 ms in the evening, 132 ms in the worst window, 1,551 µs a message.
