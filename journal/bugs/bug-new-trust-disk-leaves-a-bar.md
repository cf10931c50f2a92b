# A bar that `trust-disk` lost stayed on other shards

## How it showed
An independent model tester found it, on real processes. An account's shard lost a pending removal at `trust-disk`. The barred device could neither sync nor send, and there was nothing to decline.

## The cause
Reconciling left alone any standing that was ahead of its account, since devices give back the facts behind it. But a bar is no fact.

## The fix
A shard now reports a digest of each standing's members and epoch. If one is ahead with the account's own members and epoch, the account publishes its standing again at a new index, with the bars that it has.
Doing that for every standing that is ahead would let a device back in whose removal was lost. There the facts come back, and publish a standing themselves.

## The test
`a_bar_that_its_accounts_shard_has_lost_is_lifted_on_other_shards`, in `crates/sim/tests/cluster/trusted_disks.rs`, failed before.

## What it cost
Each standing takes 32 more bytes while shards reconcile. The pending removal is lost with its shard's log, and has to be begun again.
