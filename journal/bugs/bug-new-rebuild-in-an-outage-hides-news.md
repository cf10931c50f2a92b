# A device that was rebuilt or recovered in an outage hid later messages

## How it showed
An independent model tester found it, on real processes. With one shard down, a device was recovered, or its cache was deleted. People then started conversations with it on healthy shards.
No `watch` or `sync` ever printed their messages, and `sync` exited 0. They were only in `history`. So were messages on the shard that had been down, if the device was off when it returned.

## The cause
Until one round of `Moved` had been complete, every conversation's history ended at the head with which it was first listed, however late that was. It is the kind of [bug 28](bug-28-link-during-an-outage.md).

## The fix
A sign-in now tells the cluster's time, and the device stores it when it begins to look for the end of history. If that search meets a silent shard, or is interrupted, it is *late*.
A conversation that is then listed with an entry from after that time is read from its start, and each entry from that time on is news. A search that goes smoothly uses no clock.

An end for each shard would need no clock either, but it says nothing about the shard that was down, whose first answer can come days after it returned. Calling all of that shard's history new would make a bot answer it all again.

## The test
`a_device_that_is_rebuilt_while_a_shard_is_down_shows_all_that_comes_later_and_nothing_older` in `crates/sim/tests/chats/homes.rs` covers a device that runs on and one that is off meanwhile.
`a_rebuilt_device_reads_what_it_can_while_a_shard_is_out_of_reach_and_keeps_order` had expected such a message to be hidden. It now expects it in its turn.

## What it cost
`Welcome` has one more field. Such a conversation loads oldest first, so its new messages wait for its history. If most nodes' clocks are set back during a late search, a message that is
dated before its start is still taken for history. Nothing else at the store says when an entry came, so no device can do better without showing old messages as new.

## A bug that this fix caused
The simulator found it, in seed 930292 of `cluster`. The node of the sign-in gave a time 157 ms behind, so a message that had been shown just before the cache was lost counted as news again.
The test is `a_rebuild_in_an_outage_shows_nothing_again_although_its_node_is_a_little_slow`.

We first drew the line 2 s after the sign-in, which is how far a node's clock may stray. That was worse: an independent model tester and a model review both found that it hid the messages of those 2 s, with no clock wrong.
The line now lies at the sign-in, or just after the latest head of the first answer if that is later. `a_rebuild_in_an_outage_shows_what_is_sent_a_second_later` is the test.

## One wrong clock was enough
The simulator found two more, in seeds 21827 and 22736 of `cluster`. In one a message was shown again. In the other some were taken for history, and a later one then overtook an earlier one.
A node whose clock the others had overruled gave the time of their last readings, which stood still until the next vote. It was 950 ms behind in the first seed, and dated the entries of over 100 ms alike in the second.
The readings and the vote now run on by the node's steady clock, so it is behind only by the delay of a link. Both seeds pass, and it costs nothing.
`a_node_whose_clock_is_overruled_keeps_pace_with_the_others` found a message dated 162 ms wrong without that.

Seed 31820 at `53d1cd1` seemed to need no wrong clock, because the trace did not mention nodes' clocks, as it now does. One had been set back by three days, and that node's sign-in was 208 ms behind.
With only that change applied, the same story has it 4 ms behind, and passes.

## A clock that is less than 2 s out
The vote left such a clock alone, since a late reading looks like a slow clock, and going by the median would set right clocks back under load. But a reading is never early. So a node that sees most readings
ahead of its clock knows that it is slow, and by how much at least. A node that is fast can't see that, so its peers now tell it. Either moves its dates by what most nodes prove, and right clocks send nothing more.
What stays is the delay of a reading, which is some tens of milliseconds. `a_clock_that_is_off_by_under_two_seconds_dates_no_message` shows it.

## The moment after a small step
In seed 530958 of `cluster` at `c4c0f660`, one of five nodes jumped 1,779 ms ahead, and dated two messages 2 ms later. A device showed them, lost its cache while nodes were failing, and showed them again.
The correction above takes a round of readings, about 200 ms, and only a leap of over 2 s made calls wait for one. The test of that correction waited 500 ms before it sent, and so missed this.
The rebuilt device has no margin, since a margin hides news. A clock that was set right again had the opposite fault, because its old correction lingered.

| Option | Outcome |
|---|---|
| Count every step as a leap | Not built. The first vote ends a leap's wait, and a clock within 2 s passes that vote before any peer has said that it is ahead. |
| Date by the steady clock for a while | Not built. No call would wait, but a short suspension looks the same to the node, and there the steady clock is the wrong one. |
| Let calls wait for 500 ms once the two clocks part by over 100 ms in one turn | Chosen. Old corrections lapse in that time, and new ones come. It refuses no call, and a lone node does not wait. |

`a_small_step_of_a_clock_dates_no_message_before_peers_have_judged_it` fails without it, and the seed passes with it.
The server had read its steady clock at the start of a turn and its wall clock after the input, so a slow turn would have looked like a step. It now reads them together.

## Slips, and a node that has just started
A second model read that fix. It does what it says, and left six gaps.

| Gap | How it showed |
|---|---|
| A slip of up to 100 ms was no step. | A rebuilt device showed a message again, in `a_rebuild_in_an_outage_tells_news_from_history_just_after_a_clock_has_slipped`. |
| Slips added up, so 100 ms was no bound. | One of 90 ms in each tenth of a second dated a message about 180 ms ahead (`slips_that_add_up_date_no_message`). |
| A clock within 20 ms was never corrected. | By reading |
| A node did not wait at its start, nor at a step before its first vote. | By reading. No scripted restart gave a wrong date, since a sign-in needs the peers too. |
| Only new calls waited. A sign-in that was under way at a step still got its time from that clock. | By reading |
| A thread that lost its core for 100 ms between its two clocks held all calls for 500 ms. | By reading |

| Option | Outcome |
|---|---|
| Lower the 100 ms, and keep the fixed wait | Not built. A machine whose clock is stepped by a few milliseconds every few seconds would stall for half a second each time. |
| Take a slip back by the steady clock | Not built, as above: after a short suspension the steady clock is the wrong one. |
| Bound each peer's clock from both sides, and wait for those bounds | Chosen |

Readings had since come to prove their age. So one reading says both how early and how late a peer's clock can be, and a fast node needs no one to tell it. The message for that is gone, with its lifetime and its floor of 20 ms.
Each date is the node's own time, moved into the bounds that most nodes' readings prove. The bounds run on by the steady clock, so they also catch a clock that creeps.

A step is now any parting of over 2 ms, which is what rounding can cause. On one virtual machine the two clocks parted by 0.04 ms in 3 s. After a step or a start, the node drops its readings, and dates nothing until most nodes agree with its clock or all have answered.
That is one round trip after the next sweep. The 500 ms remain only as a limit, which counts again from the first peer that is heard. The server reads its clocks again if over 0.5 ms passed between them.

After a step, new calls wait for that. At first they did after a start too, pings included, and `idle_nodes_that_are_far_apart_keep_no_long_line` then failed with 21 devices left in line. So a node that starts only refuses what needs a date.
That test passes narrowly: in eight seeds, with or without the wait, the answers levelled off after 12 to 19 s.

With no vote, the bounds are those of the middle clock. That also mends seed 89296's kind where all nodes are in reach, so `a_rebuild_in_an_outage_shows_nothing_again_although_the_clocks_have_no_majority` now passes.

## A reading that a link held up
In seed 54001260 of `files` at `bcf9716a`, one clock of four was five years ahead, and one of that node's links had just stalled for 141 ms. The node dated a message 65 ms ahead, and a device that was rebuilt 2 ms later showed it again.

A wrong clock was moved only to the nearest edge of what most readings prove. With three or four nodes that takes every peer, so the slowest reading set the date.
A clock that is known to be wrong now goes on to the least delayed readings within those bounds. A clock that is right is still never moved.
`a_wrong_clock_is_not_corrected_by_a_reading_that_a_link_held_up` fails without that. With it, the same story dates that message right.

Keeping the reading from before the stall was the other option. It would have covered only short stalls. By reading, a clock that is out by less than one reading's delay still passes for right, since a delay looks the same.

## What is left
Since 0.5.0 [the line needs no date](bug-0.4-wrong-clocks-hide-news.md), and both tests below pass. This section now holds only across a restart of all nodes, and before `cluster upgrade`.

Both edges need a clock that no vote corrects, so half or more of the nodes' clocks must be wrong or out of reach. A slow one can repeat the messages that the silent shard took before the cache was lost, going back as far as that clock is slow. A message that is taken for history is in `history`, but no `watch` or `sync` prints it.
- `a_rebuild_in_an_outage_shows_what_is_sent_after_the_clocks_were_set_back`
- `a_rebuild_in_an_outage_shows_nothing_again_although_two_clocks_stray_apart`

The simulator found both kinds again, in two seeds of `cluster` at `cda6ebc`, and we traced each to its end. In both, the device lost its cache and then its connection, so its search was late.

| Seed | What happened |
|---|---|
| 104732 | The node of the sign-in was 312 ms slow, which no vote then corrected. So the line lay 285 ms before a message that had been shown 9 ms before the cache was lost. |
| 89296 | Of four nodes, one was 40 s slow and one nearly six years fast. All were killed, and the last vote went with them. No three clocks agreed afterwards, so the fast node dated two messages by its own. The device showed them, lost its cache, signed in at a node that was right, and showed them again. |

Seed 61011577 of `files`, at `d3a3e009`, is of the first kind, and still fails. Two of four clocks were wrong and a node was down. The node of the sign-in had restarted 2.9 days slow.

We weighed two narrow fixes, and built neither. Taking a date far in the future for history would mend 89296, but the same node dated the next messages only 79 and 232 ms later, and those were news.
Moving the line up to the device's own clock would mend 104732, but a device that is a little fast would then hide news, as the line at 2 s did.

A corrected clock can still be out by a reading's delay one way, plus 2 ms. No exchange can do better, since a slow clock and a slow link give the same readings. That is less than a message takes to be saved and shown, unless readings are held up and entries are not.

**We first argued that no fix is possible.** Let a shard be out of reach of the device's node, and go on serving others. In one run a message is saved there a second before the rebuild, by a right clock. In another it is saved a second
after, by a clock that is 2 s slow. No word passes between the two sides meanwhile, so we held that every node and device has the same bytes in both runs.

A model review found the gap. The nodes' steady clocks do differ between those runs, and once the sides meet they could compare how long ago each thing happened. The argument holds only if that knowledge is lost too,
as when the nodes of one side restart and their wall clocks change meanwhile. Neither test has such a restart.

**The attempt.** So we kept each node's time from ever running slower than its steady clock. Both tests above then gave the right answer. But a date that had once been too far ahead stayed so for good, even after
the clocks were set right, and four tests of dates failed, among them `a_wrong_vote_ends_once_the_two_nodes_that_are_left_agree`. With all nodes restarted as their clocks went back, the message was still hidden. It was undone.

The date that people see must be able to go back, and the time that draws this line must not. So a fix needs a second time in every stored entry, such as the cluster's running time. That changes the stored record and the command,
and the running time is itself only good to 1 s. It is not built. Only a rebuild that waits for every shard, as a link does, needs no time at all, and it would hide all that the healthy shards take until then.
