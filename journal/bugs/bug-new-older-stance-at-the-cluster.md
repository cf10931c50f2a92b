# Two changes at once left the cluster with the older stance

## How it showed

A model review suspected it, and a test on a model of the device and the cluster reproduced it. One process ran `block bob`, and its `SetStance` was slow. Another
process of the same home ran all of `unblock bob` meanwhile. The settings then had no block, but the cluster kept bob muted, and no `sync` put that right.

## The cause

A home notes what it has told the cluster in one row. The second process noted the later setting there. The first then compared the settings only with that row, and
saw nothing to tell, although its own older word had arrived last.

A model review also suspected a second form, which a test confirmed. A device whose own chat was held told the cluster of a block that another device had since ended.

## A first fix, which was not enough

`tell_stances` remembered what it had just told, and told again wherever the row differed. If the overtaken process was killed or lost the cluster first, the older stance
stayed. A lock would not do either, since a request outlives the process that sent it.

## The fix

The cluster now orders stances. A device asks for a *turn*, which is the index of an empty command at its account's shard. It then has its settings confirmed, and tells
under that turn only those that it knew before. The account's shard and each conversation keep the stance with the highest turn. Whoever makes the last setting takes a turn
afterwards, and anyone with a later turn has read that setting. So the highest turn always carries the last setting, whatever arrives when. A device that can't confirm its settings tells nothing.

| Option | Outcome |
|---|---|
| Order by the setting's place | A thief could name a place that never comes, and the account's shard can't check it. |
| Compare and set | It needs a read for each account, and still a number for the conversations, whose commands also cross. |
| A turn | Chosen. One serves a whole batch. A made-up turn counts as the present one, and indexes rise across a restore. |

We feared that after `trust-disk` a conversation could hold a turn that the account's shard had yet to reach again, and would ignore stances until then. It can't, since turns [leap](bug-new-trust-disk-takes-an-index-back.md) with the shard's index.
`a_stance_after_its_accounts_shard_went_back_holds_on_other_shards` passes, and fails if turns are taken without the leap. A shard that goes back [with no one noticing](../decisions/incarnations.md#what-no-design-can-detect) does not leap, and loses saved messages too.

## The tests

In `crates/app/src/stances/tests.rs`, `a_change_that_is_overtaken_and_then_killed_leaves_the_later_stance` was expected to fail until now, and
`a_device_whose_own_chat_is_held_tells_no_block_that_may_have_ended` shows the second form. They run the app on a model of the cluster.
`a_stance_that_arrives_late_gives_way_to_that_of_a_later_turn` in `crates/sim/tests/cluster/requests.rs` and `a_conversation_keeps_the_stance_of_the_later_turn` in the store's tests check the real one.

## What it cost

Telling stances takes one more commit and one more read. `SetStance` has a new field and `StanceTurn` is new, both within 0.3.0's protocol. A conversation keeps a row for each stance that it is told.
A block that is made while the own chat is held hides at once, but mutes only after a later sync.
