# A message woke no one, or woke a device for nothing

Models that tested connectors, outside assumptions and upgrades found these. The tests are among the `wakeups` of the simulator and of the command line, and the last is in a browser.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A request woke a phone once a second member wrote, and a friend's group woke no one. | Nodes judged a group by a message's author, and the app by who added the reader. | Under version 5, the group's shard says who added each reader that has not answered. | `a_group_wakes_each_reader` |
| A drain dropped wake-ups that were owed. | They were only in the old leader's memory. | It tells the next leader of them as of new messages, which nodes of 0.4.0 understand too. | `a_planned_hand_over_keeps` |
| A hand-over woke a device for what it had had. | The new leader heard of the last messages, but not of who had left since. | Gateways tell it of the last 10 s of leavers. | `a_planned_hand_over_wakes_no_device` |
| A `sync` cancelled the wake-up for a message that it never showed. | Its last call counted as proof of all that was saved before. | For 5 s after a device asks what has changed, its calls prove no more than that question. | `the_calls_that_end_a_sync` |
| A device was never woken again after one 410. | It told its subscription once in each era. | Each sync tells it. | `a_sync_renews_a_subscription` |
| A restore undid `wakeups off`. | The home kept no era for that. | It keeps one. | `wakeups_stay_off_after_a_restore` |
| Removing a device made muted chats wake a phone. | The cluster drops that device's list, and nothing told it again until a sync. | The device that ends a removal tells its own list. | `a_mute_outlasts_the_removal` |
| The page promised wake-ups that had ended. | It looked at its subscription once for each load. | It looks at each catch-up. | `a subscription that the browser has ended` |

A model that tested those fixes found that some were incomplete, and that some had made new faults.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A rolling restart dropped most owed wake-ups. | A node stopped before the next leader had asked for them. | It waits for that, within the 3 s that a stop had. That was not the whole cause: the finder's script still lost 7 of 16. | `stops_once_it_holds_no_wakeups` |
| A drain forgot a phone that had fallen asleep while connected. | Connected devices were owed nothing. | Their last five minutes are handed over too. | `keeps_what_went_into_a_dead` |
| `Retry-After` on a 201 held back an alert. | The status was ignored. | Only a refusal pauses. | `only_a_refusal_asks` |
| An offline `wakeups off` said that nothing had changed. | The home changes first. | It is unconfirmed. | `out_of_reach_is_unconfirmed` |
| Each sync of a subscriber was billed as storage. | A renewal counted as new bytes. | A device's one subscription counts no bytes. | `renewing_a_subscription_is_not_billed` |
| After `recover` and `wakeups on`, muted chats woke the phone. | No one had told the mutes again. | `wakeups on` does. | `tells_the_mutes_again` |

Hand-overs went on losing and repeating wake-ups, until [every replica came to keep what is owed](../decisions/wake-ups-on-every-replica.md).

None of the costs was timed. A question of whom to wake takes one more read for each reader and group in it. A subscribed device's sync takes one more commit. A message that comes within 5 s of a sync may wake a device that has shown it.

[Another entry](bug-0.4-the-last-wrong-wakeups.md) has the faults that were left after these.
