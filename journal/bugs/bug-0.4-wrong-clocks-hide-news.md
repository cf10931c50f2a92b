# Wrong clocks hid news, and made a shown send refused

**Found by** the simulator, and shown on real processes by a model that checked clients' records.

**How it showed.** A device was rebuilt while a shard was down, and the nodes' clocks were then set back. A later message was never announced. With clocks that strayed the other way, an old one was shown again.
And after a rollback whose nodes booted over a minute slow, a send that others had seen was called refused.

**Cause.** Both decisions compared dates, and [a date must be able to go back](bug-new-rebuild-in-an-outage-hides-news.md#what-is-left).

**Fix.** The cluster has an *uptime*. The leader of shard 0 begins it under a random origin, unless it has heard of one. Each node runs it on by its steady clock, sends it with its clock readings, and takes any higher count.
A sign-in, a head and each message carry it, and two of them with one origin are compared without their dates.
A new origin means that all nodes have been down. A send that was in doubt across that ends as unknown if its shard has ever skipped places, whatever the date of the skip.

| Option | Verdict |
|---|---|
| The running time that measures waits | It is good only to 1 s, stops in an outage, and loses up to a minute when all nodes restart. |
| A date that never goes back, stored beside the true one | One wrong leap would stay in it, and a restart that forgot the leap would turn all history into news. An origin says when counts can't be compared, so nothing need be saved. |
| The device's clock as a witness of the step | A phone whose clock is corrected would show old messages again. |
| Ask the shard for the last place before a time | Gateways stamp entries a little out of order, so a search could pass over news, and a scan has no bound. |

None of those was built.

**Tests.** `a_rebuild_in_an_outage_shows_what_is_sent_after_the_clocks_were_set_back` and `a_rebuild_in_an_outage_shows_nothing_again_although_two_clocks_stray_apart` were expected failures. `a_send_that_was_shown_is_not_refused_after_a_rollback_that_set_the_clocks_back` is new.

**Cost.** By their encodings, a message takes about 11 more bytes on disk and on the wire, and so does a head. We did not time it. On a cluster that has ever had a power cut, a send that is in doubt while all nodes restart is never called refused.

**What is left.** Dates still draw the line before `cluster upgrade`, across a restart of all nodes, and in a group that the account has left. A rollback that skips no places still refuses such a send.

Nothing can order two moments across a restart of all nodes but their dates. So a device that has to go by those warns of it, and names `history`.

## A date in the future

Seed 26 of `cluster` showed ten messages twice. All nodes had restarted, two of four clocks were wrong, and the sign-in after a lost cache was dated 55 s slow. The cluster had been up since that sign-in, and the head had another origin, so it was older. The dates said otherwise.

Origins alone can't decide, since nodes that were apart can have two at once, and news would then be hidden although all clocks were right. So they overrule only a head whose date is over 5 s ahead of the cluster's present, which shows that a clock is wrong. The device still warns.
With two origins at once and a wrong clock, it can now leave news unannounced that it used to show. It narrows the fault and does not end it: a smaller error stays, and so do old entries below a head that is news.

## No rule on the device ends both

We looked for one, and there is none, since two histories give the device the same frames. In both it signs in under origin X, and later gets a head of origin Y with a later date.

| History | The head is |
|---|---|
| Y was the uptime before all nodes restarted, and their clocks are now slow. | old |
| Some nodes restarted out of the others' reach, began Y with fast clocks, and saved a message. They have since taken up X. | news |

The counts don't help. Of two origins at once the lower count gives way, but an earlier uptime can have been short too, and the device may have signed in on the side that gave way.
Only a node that gives an origin up knows how the two counts relate. It would have to pass that on to all nodes for as long as any of them runs, and each listing would have to carry it, since the sign-in may be older than the meeting.
That is a new frame on both sides, for a case that needs a lost cache, an outage, a restart and a wrong clock at once, and in which the device warns and `history` is whole. We did not build it, and the rule above stays.
