# Two changes at once left the cluster with the older stance

## How it showed

A model review suspected it, and a test on a model of the device and the cluster reproduced it. One process ran `block bob`, and its `SetStance` was slow. Another
process of the same home ran all of `unblock bob` meanwhile. The settings then had no block, but the cluster kept bob muted, and no `sync` put that right.

## The cause

A home notes what it has told the cluster in one row. The second process noted the later setting there. The first then compared the settings only with that row, and
saw nothing to tell, although its own older word had arrived last.

## The fix

`tell_stances` now also remembers what it has just told, and tells again wherever the row differs from that. So whoever arrives last with an old stance corrects it.
The cost is one more call for each account that another process changed meanwhile. The test is `of_two_changes_at_once_the_cluster_keeps_the_later`, which failed before the change.

## What stays open

If the overtaken process is killed or loses the cluster before it has corrected itself, the older stance stays. It lasts until the next `block`, `unblock` or `contact`
command for that person, or the next removal. No message is lost, but a muted one is not fetched until then. The test is
`known_issue_a_change_that_is_overtaken_and_then_killed_leaves_the_older_stance`.

No fix for that was built, for lack of time. A lock would not do, since a request outlives the process that sent it. The cluster would have to order stances by the
place of their setting. That changes the protocol, and needs a rule for a thief's made-up place and for a restore.
