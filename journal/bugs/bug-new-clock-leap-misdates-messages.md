# A node dated messages wrongly just after a clock had leapt

## How it showed
An independent model tester found it, on real processes. A node's steady clock was moved on, and a message was dated 400 s ahead. A device that rebuilt its cache 155 s later showed it as new.
A [late search](bug-new-rebuild-in-an-outage-hides-news.md) for the end of history goes by those dates, and one failed call makes a search late. We inferred that step, and did not trace it.

## The cause
Between votes, the agreed time runs on by the steady clock, and overrules the wall clock. That is right only while the steady clock is. The simulator and a test of the pure core showed four forms.

| What happened to the node | The date, until the next vote |
|---|---|
| Its steady clock jumped. | Ahead by the jump |
| Both its clocks jumped. | The same |
| It was suspended, which its steady clock does not count. | Behind by the suspension |
| It was frozen, and voted on readings that had waited meanwhile. | Behind by up to the freeze |

A node can't tell these apart by itself. A suspension looks like a jump of the wall clock, and a freeze like a jump of both.

## The fix
If either clock leaps forward by over 2 s between two turns, the node drops its readings, and devices' calls wait for the next vote. To a device that is a short delay, and nothing is refused.
For the first 300 ms no vote may set the node back, since a reading that has waited errs only in that direction. 

At first a node went on as before if no vote came in 2 s, since we feared stopping calls that shards could serve. But a node that hears no one can save nothing anyway, so it now refuses those calls.
One peer that has had no leap ends that, by lending its voted time. If its peers are heard for 2 s and know no better, it goes on, since they may be a majority.
`a_jump_of_the_steady_clock_dates_nothing_although_no_peer_is_heard` failed before.

Trusting the clock that has moved less would mend only the first form.

## The tests
`a_jump_of_a_nodes_steady_clock_dates_no_message`, `a_jump_of_both_of_a_nodes_clocks_dates_no_message` and `a_node_that_was_frozen_or_suspended_dates_no_message_early` are in the simulator, and failed before.
`readings_that_have_waited_through_a_freeze_overrule_nothing` covers the last form. The tester's run was not repeated.

## What it cost
After such a leap, calls wait until most nodes have been heard. That takes up to 100 ms, 400 ms if the node's own clock is ahead, and 2 s if the node is cut off.

## Readings that are all late
A reading carried no proof of its age, so readings that were all over 2 s late still set a node back. The 300 ms above were only a guess at how long they could wait.

Each reading now gives back the receiver's last steady time, and how long the sender has held that, as NTP does. The round trip bounds its age, so it stands for a span of time, and counts as the point of that span that is nearest to the node's own clock.
Lateness alone then moves no clock, and a wrong clock is off by at most a round trip. A reading that answers a stamp from before a leap is dropped, which replaces the 300 ms. A peer's voted time travels in the same message, under the same rule.

Dropping late readings outright was the other option. A cluster on a slow link would then have had no vote at all. `readings_that_are_all_late_set_no_clock_back` fails if the age is ignored.
A reading is about 20 bytes longer, and a link's first one is answered at once. That shifted the simulator's dice, and [two stories](replaced-tests.md#two-stories-that-depended-on-the-dice) had depended on them.

## What is left
If the clocks of all the nodes in reach leap at once, and disagree, none of them knows the time.

## Attempts to break it
An independent model tester found that a node whose clock was behind dated sends 2 s early after a freeze, since readings that had waited were set aside only if they put it ahead.
Now they overrule its clock in neither direction. `a_clock_that_is_behind_is_not_set_by_readings_that_have_waited` shows it.
