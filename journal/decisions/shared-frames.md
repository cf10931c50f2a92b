# A large group's frames are shared, and served last

## The problem

One text of 60 kB to 3,000 devices on a node threw them off 15,000 times, and a hundred first texts to 8,000 devices had everyone else's sends refused.
Short of either, ten texts a second to a group of 1,000 raised other people's p99 from 5 or 7 ms to 74 to 99 ms.

Four things cost the group's size for each device, or made others wait for it.

- A frame was charged in full to each connection, and copied whole when it was sealed.
- A reader's hints or seal made a copy of the frame. A key record of 1,000 seats was so copied 1,000 times.
- A kept journal was encoded again for each call.
- The crowd's writes, and the calls that they cause, stood in the same two lines as everyone's.

## The limit

Each device needs each new sender's journal, and TLS is end to end, so those bytes must be sealed and written once for each device: 100 senders, 8,000 devices and 24 kB are 19 GB.
No sharing in the node changes that. What can be had is one copy, little else for each call, and the lowest place in line.

## What each step gained

All runs are on one machine of 32 cores that eight other builders kept at a load of 40 to 110. The measured processes had ten cores to themselves, but shared the disk.

| Step | Commit | Gain |
|---|---|---|
| Shared bytes that count once and leave in parts; a line of their own for writes | `67d3f2ee` | Long texts: 15,000 or more drops to 0. Others' p99 beside the group: 74 to 99 ms became 10 to 17, with a calm p99 of 5 to 7. First texts: 632,000 calls in 21 s, against at most 430,000 in 28 s, but one send in four was still refused. |
| A line of their own for the crowd's calls, which paces its writes; none to a crowded link | `57b9e520` | First texts: all 834,000 calls in under 18 s, and no send refused. Through a front, one long text a second: p50 3.6 s to 0.8, p99 6.1 s to 2.7, and the front's peak 116 MB to 76, for both steps together. |

These are all the runs of others' p99 with both steps, in ms, for windows of 5 s.

| Data | Calm | Beside the group | Note |
|---|---|---|---|
| On disk, before either step | 7, 5 | 74, 99, 74, 86 | |
| The same | 10, 58 | 60, 55, 43, 62 | |
| On disk | 10, 7 | 10, 10, 9, 238 | We did not trace the last window. |
| The same | 14, 9 | 11, 11, 44, 550 | Nor this one. The group's generator had only four cores in both. |
| The same | 34, 207 | 439, 22, 28, 21 | The calm windows show the machine's noise. |
| In memory, twice | 29 to 34 | 33 to 59 | Void: compilers ran on the same cores. |
| In memory | 22, 23 | 9, 7, 6, 8 | |
| In memory | 7, 6 | 6, 9, 9, 7 | |

One further run had the others' lab on a single core, and gave 27 to 33 calm and 14 to 26 beside the group.

The method for others' p99: three nodes of one core, 3,000 devices of one group with ten texts a second from random members, most of them first texts, and a second lab with 300 sends a second among 200 other accounts.
The group's own generator lagged in every run, before and after, so its own delays are void. The others' generator did not, unless a run is called void.

## Options that lost

| Option | Why not |
|---|---|
| One call for many journals | Not built. It saves a frame's header for each 24 kB, needs a new call, and does nothing for devices of 0.6.0. So a device still asks for each journal, and only the node fetches and encodes it once. |
| Pushing the journal with a first text | Not built. The node does not know which devices hold it. |
| Counting shared bytes by their address, in the sockets | Not built. Frames move between workers with their connections, and a count that falls when the bytes are dropped can't be wrong. |
| Writing everything once the budget is passed | Not built. Shared bytes are freed only by the last of thousands of writes, so one round could take longer than the 15 s after which a node exits. Pushes give way to a `Resync` instead. |
| Yielding the processor after each turn | No gain could be seen in one run each, of which the calm p99 was 27 ms for another reason. It was never committed. |

## Wrong guesses

- We expected the order of writes to be enough. Cheap pushes then made calls faster than the node could read them, and the shedder took the late sockets for an overload.
- A lab on a single core adds about 25 ms to its own p99, which hid the effect in three runs.

## What is left

- Entries that a standby is pushed when it takes over are counted once, but encoded for each device.
- A front holds a copy for each device, since it can't read them. The node's window of pushes bounds that.
- Queuing a push still takes the worker a step for each device, ahead of other work.
