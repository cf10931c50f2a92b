# Receipts and typing

A model's trial of 0.3.0 as a new user found that the one tick meant only "saved". The goal was delivery and read receipts, and typing, that are encrypted, go to no stranger,
wake no one, never claim anything false, and add under 15% to the nodes' CPU at the peak.

## Options

Only the last was built. The others were judged by counting.

| Option | Why not |
|---|---|
| Quiet messages in the log | Even coalesced, there are about six signals for each message. Each would cost what a message does, would stay in history and backups for good, and would reach bots and old devices as an unknown message. |
| Only relay them to those online | Most devices are offline, so most senders would never see a receipt. |
| A row for each reader, written through Raft in batches | It outlasts a stop of the whole cluster. But it adds about four writes on three disks for each message, and keeps who read what, and when, in every backup. |
| **Relay them, and keep each device's latest receipt in the replicas' memory** | Chosen. A receipt covers everything before it, so a lost one is mended by the next. |

Nothing is pushed to a device that has not asked about that conversation, and catching up carries no receipts. So a returning device costs what it did, and an idle one sends nothing new.
The list of watched conversations is in the gateway's session. At the leader it would have needed renewing, and would be lost in a failover.

A gateway does not wait for the leader. Routed calls would have held places in the window while a shard was down, and so kept messages out. The price is that a receipt is lost if its leader dies just then.

Receipts are kept for each device, since a node can't tell which of an account's ciphertexts says more. In a group of 1,000, one message would cause thousands of them, and each look would fetch a megabyte.
So groups of more than 32 have none. They have no typing either, which keeps it to one rule.

A blocked member still has a group's key. Asking nodes to leave that member out would have rested on their honesty, so the device tells that group nothing.
For the same reason a signal needs as fresh a key as a message, and its author replaces a stale one first. The next message would have had to do that anyway.

## Never false

- Every member has the key, so a device signs its statement. Only readers check that, and it costs nodes nothing.
- A receipt names its last message by id as well as by place, since a rollback uses places again.
- It covers nothing from before the last restore or rollback. The sender may hold messages from then that the reader never got.
- It starts at its author's latest joining, or after the last message that lacks its key, and ends before any message that is held back.
- A device says "read" only for marks that were made on it.
- Typing names the end of the log, so word that arrives after its message is ignored.

## What the tests found

- The first version took the start of a stay from the rosters. But an account that leaves and returns sees no roster without itself, so its receipt covered the messages in between. It now uses the group's facts.
- At first only a new leader was given receipts. A rolling restart emptied the followers, and the leader's turn then lost everything. A leader now refills a replica that returns.

## The traffic

With `--signals`, every light device tells of each delivery, at most once in 5 s. The first of an account's devices to get a message opens that conversation, and sends a read receipt a second later.
A sender opens the conversation, and types at five characters a second, up to 300, with a signal each 10 s. Real devices in the same run send none.
The app sends less than this, since it skips a delivery that another device has already read. Light devices do not write the read marks that the app has always saved in the account's own chat.

## What they cost

These are runs of `mix.toml` cut to 6 s of warm-up and 10 s, with `--nodes 6 --real-share 0.01`, in turns on an otherwise idle 32-vCPU machine. None was void or had a violation.
The code is `9468c084`. The first and last rows also have `4c5066b2`, `2e483739` in part and `308ba4c0`, of which only the first touches a node's signals.

| | The nodes' CPU for each message, µs | Added | Texts' p99, ms |
|---|---|---|---|
| No signals | 1,461, 1,474, 1,406 | | 12.9, 13.1, 13.1 |
| Each signal pushed at once | 2,026, 1,998, 1,997 | 36–42% | 15.4, 15.8, 15.6 |
| Pushes batched for 500 ms on a busy gateway | 1,853, 1,713, 1,889 | 16–34% | 16.0, 16.4, 14.8 |

**The goal of 15% is missed.** The last run shed 15 of 296,000 signals, and the others none. A message brought 5.1 receipts, 2.0 words of typing and 1.7 openings of a chat, and devices were given 35 signals for it, mostly in groups.

The design had counted signals, and not the packets that they cause. In one profile on a busy machine, writes to sockets doubled, and were the largest part of the increase, so those were batched first.
We take most of the rest to be the calls themselves, about seven for each message, but did not profile it again. Two ways on were not built: signals that get no answer, which changes the protocol, and fewer signals in groups.
The full peak has not been measured.

On three idle nodes, `typing` and `receipts` each take 19 to 30 ms, with one chat or 200, which is what a command needs to start and connect.
In either kind of page, a send, its reader's `sync` and `read`, and the filled tick take a median of about 0.2 s together. Those are five runs each of `crates/ui/tests/timing-profiles.js`.

## What is left

- Stopping all of a shard's replicas together loses the receipts that senders have not looked at.
- Someone who opens a chat sees that another is typing only at the next repeat, up to 10 s later.
