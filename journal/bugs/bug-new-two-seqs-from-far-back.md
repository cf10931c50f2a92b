# A message that was saved again from far back had two `seq`s

A model review of what the manual admitted led to it.

## How it showed

The journal admitted it, and a test in the simulator then showed it. A restore lost a keyed message and 16,384 later ones. The key was sent again. A device that had held the message kept it at its old
place, and a device that was linked afterwards had it at the new one. That breaks C6.

## The cause

[The fix for bug 38](bug-38-two-seqs.md) found the old place by scanning the conversation, and stopped after 16,384 messages. With no bound, a member could have made each of its entries cost a scan of everything, by repeating ids.

## The fix

An index from a message's device and id to its `seq` replaces both scans. A conversation gets it when a message is first missing from its expected place after the store has lost data, and keeps it up to date from then on.
The rule for which messages move is unchanged.

| Option | Verdict |
|---|---|
| Scan with no bound. | Repeated ids would cost quadratic time. |
| Index every message as it comes. | Every device would pay for what few need, and caches from 0.2.0 would still have to be scanned. |
| Keep the scans, and index only past their bound. | The random stories would never reach the index, and there would be two mechanisms. |
| Index a conversation when it is first searched. | Chosen. It works on any cache, and a repeated id costs a few look-ups. |

## The tests

`a_message_that_is_saved_again_from_far_back_has_one_seq` failed before the fix, when it was an expected failure. Bug 38's tests now run through the index, and move a message in both directions.
The simulator's suite passed, and so did 200 seeds each of `restores`, `aftermath`, `rollbacks` and `follows`.

## What it cost

There is a new table in the cache. A conversation that needs it is scanned once, in one step and one commit, and has one more small row for each message from then on. The device does nothing else during that scan, and no bound limits it.
For 51,200 messages, the send that caused it took 0.24 s, and the next such send 2 ms (one run, in the simulator's memory storage, test profile). It was not measured on a real disk.
In a conversation whose log has been read afresh, filing a message costs one more look-up.

## Attempts to break it

A model that did not write the fix tried a throwaway story in the simulator, with 24 seeds, and found nothing. Each run had three restores, from one backup or from two in turn, and 4 or 300 lost messages.
After each restore, keys were sent again in another order, and both readers were killed within 25 ms of each send. In half of the runs one reader had `keep_messages` at 5.
Every device that keeps all held each message once, no device held one twice, and every `seq` agreed with that of a device whose cache had just been rebuilt.

Homes from 0.2.0 were checked only by reading. They lack the row that says a conversation is indexed, so the first search builds the index, with the same decoder that the old scans used.
