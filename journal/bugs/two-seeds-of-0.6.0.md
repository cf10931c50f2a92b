# Two seeds that fail on 0.6.0

The Rust code of `f2abfc51` played 10,820 new seeds from 5,000,000, about 540 in each of twenty modes, and a third of them with three lanes. The aim was 5,000 in each, which takes about 23 core-hours. Two failed, and both repeat. Neither is fixed.

## `outages`, seed 5000423

A device that was new after the story's restore holds all 17 messages of a group, in order, but each `seq` is higher by 2^40 than the store's. That breaks P5 as the simulator judges it.

The ledger had just come back, and changes of that group landed while the device was catching up. It asked the store to check four of its checkpoints, warned of a restore 10 ms later, and read the group anew.
Our guess is that one checkpoint lay in a stretch that its account may not read, and that the device took the answer for a fork. [That was so](bug-0.6-barred-member-is-pushed-a-marker.md) on real processes, and the seed passes since that fix.

## `slow`, seed 5000047, with `SIM_LANES=3`

One node finds three nodes slow, which is half of that cluster or more. The seed passes with one lane, where it tells another story. We have not traced it, or tried it on the code from before lanes shared their proofs of a delay.
