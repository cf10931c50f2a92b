# After `trust-disk`, what was saved later went astray

## How it showed
An independent model tester found five forms, on real processes. Each follows a `cluster trust-disk` that has lost the end of one shard's log, and concerns what was saved *afterwards*.

1. A `watch` said `ready`, and never got that shard's new messages.
2. An account of that shard never again synced the conversations on other shards that it had joined in the lost stretch.
3. A later removal in such an account was `confirmed`, but other shards ignored it. The group refused all sends, and the removed device could still send.
4. If it was a group's shard that went back, a removal that it had lost never reached it again.
5. The name of a live account, whose claim was lost, was free for a stranger.

## The cause
A shard's index went back, and the rest of the cluster went on comparing it with what it had seen before. Gateways dropped pushes below their cursors. Conversations' shards ignored
standings below the one that they held. And a registration was lost at the account's shard, while the other shard's standing said that it had been made.
A restore raises every index and makes registrations again, and `trust-disk` did neither. The reverse was open too: a shard could lose a standing that it had acknowledged, and was never told it again.

## The fix
A node that is given the operator's word has every shard *leap*, with a command in its log. A node that comes to lead a shard proposes that before any device's command.

- From then on the shard adds 2^32 to the index that it gives accounts, so their standings, vouchers and quotas are later than all that was lost.
- A gateway's cursor names the leap that it is from. With another leap, or beyond the leader's own index, it is answered with a gap, and the gateway has its devices sync.
- The shard's leader claims the names and recovery keys of its accounts again, where those are free.
- It also has each standing that the shard holds checked at the account's shard. That registers the shard again, tells it of a later standing, and reopens a removal that it has missed or has no cut for.
  The shard's state says whether this is done, so a new leader takes it up. A standing that is ahead even of the leap shows that a leap was lost too, and causes a further one.

| Option | Why not |
|---|---|
| Raise the log's own index, as a restore does | Backups, feeds and summaries count commands without gaps, and devices can count only 255 restores. |
| Leap only where entries were lost | No node knows which those are, and the checks must run at the shards that lost nothing. |
| Have a shard answer an older standing with its own index | That needs no command from the operator, but a voucher from the lost stretch can be higher than any standing, and a lost registration causes no answer at all. |

## The tests
The five in `crates/sim/tests/cluster/trusted_disks.rs`. Each fails if the shards are not made to leap.

## What it cost
Three commands, two queries, a key in each shard, and a field in two messages between nodes. After `trust-disk`, every connected device syncs, and every standing and account in the cluster is read once
for each node that was given the word, at most.

## The time before the checks have run
At first a stranger who took a free name in that time kept it, and a removal could be confirmed before a shard whose registration was lost had heard of it. That lasted seconds, or for as long as the other shard was down,
since only that shard knew of the name or the conversation.

A shard that has leapt is now *in doubt* until its leader has seen every shard finish its check. Meanwhile it gives out no free name, does not say that a name or a set of shares has no account, and calls no removal confirmed and no bar told.
The removal itself takes effect at once, wherever the shard can tell of it. An account that returns with its receipt takes its name without waiting, and so does one whose name a restore mends
(`a_restore_mends_the_name_of_an_account_although_its_shard_is_in_doubt`).

A shard that has not leapt yet would look as if it had finished. So a leap carries a number for the operator's word, and a shard in doubt passes that on to any that has a lower one. That also makes the word outlast the nodes that were given it.

| Option | Why not |
|---|---|
| Have each shard fetch what it may have lost | Every shard would read every account of the cluster. |
| Doubt only where entries were lost | No node knows which shards those are. |
| Take the name back from the stranger later | Contacts would have pinned it to the stranger by then. |

`a_name_whose_claim_was_lost_is_never_free` and `a_removal_waits_for_a_shard_whose_registration_was_lost` were expected to fail before. Each now also checks that the wait ends.

**Cost.** Two commands and a query. After `trust-disk`, sign-ups and the confirmation of removals wait in the whole cluster until every shard has served and been checked. If a shard has lost all its replicas, that takes a restore.
