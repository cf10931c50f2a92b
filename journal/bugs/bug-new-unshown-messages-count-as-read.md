# Messages that were never shown counted as read

An independent model tester found three forms. Each hid the badge, and no text was lost.

## A message that had waited
In an outage the user sent "on my way" from the page, and left the chat. Two messages came before hers went out, and `unread` was 0. The count stopped at the account's own last message, by its place and not by what its author had seen.

| Option | Why not |
|---|---|
| Go by read marks alone | Every chat that a script or a user of 0.2.0 has answered, and never marked, would turn unread. |
| Compare the time in the message's id | It trusts two clocks, and misses what was saved while the author was already offline. |
| A new setting that names the waiting message | It needs a second shard for a send, or leaves a gap in which a crash loses it. |

The page marks exactly what it has shown, so its messages need not count as marks at all. It now puts three fixed bytes in each id, and every device passes over such a message when it counts. No format changed, and old messages count as they did.
The page also marks a chat whose newest message is the user's own, opens it at the first unread message, and gives a count in a notification where it would have quoted the user.

It costs this: what was read in an outage, when no mark could be saved, stays unread even if it was answered. An id from the page has 56 random bits for each millisecond, and not 80.

The test is "a message that had to wait does not mark what came meanwhile as read", in the browser. The tester's case passes.

## A mark covered a message that was held back
With one shard down, Bob's message waited for his earlier one in another chat. Cat's later message was shown and marked, and a mark covers every lower place. When Bob's appeared, it was already read.

A mark now stops below the first entry that waits for another conversation or for an account's facts. The page repeats its mark while the chat has anything unread. The first version missed a process that had just started,
in which such an entry waits for the store to confirm the log. The simulator's test showed that.

It costs this: Cat's message stays unread too, until the user looks again. The tester's case expects a count of 1 and now gets 2, where it got 0.

The tests are `a_read_mark_stops_short_of_a_message_that_waits` and `a_device_tells_the_place_of_a_message_that_waits_for_another_conversation`.

## A tab in the background
A hidden tab followed the end of its chat, and drew only the last 60 messages. When it came back it marked them all. A hidden tab now stays at the first unread message if the end would hide it, as a chat does when it opens. It cost nothing.

The test is "a tab that comes back from the background is at its first unread message". Both browser tests and the test of the mark failed before their fixes.

## The later fix
A send from the command line still marked all before it, and a mark still covered a message that waited for a removal, a key or a gap.
[Marks that list their exceptions](../decisions/read-marks.md) ended both, and the two costs above.
