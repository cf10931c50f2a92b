# A recovered admin could not hand a group over

A model that checked our fixes showed it on real processes.

## How it showed
After `recover`, `group hand-over` to a newcomer asked for a second device, which the account did not have.

## The cause
Recovery removes every device and then adds one. Only the first step was published, so the groups' shards kept an empty device set, and G9 did not see that the device was alone.

## The fix
A change to an account that has no device is published too.

That left an only device whose last such change, a recovery or a `policy set`, came before `cluster upgrade`. Publishing every account again at the upgrade would cost a command for each.
Asking the account's shard before each resignation would make a leaving wait for that shard. So the node asks only after a refusal by G9, tells the group's shard, and tries once more.

## The test
`a_recovered_only_device_can_give_a_group_to_a_newcomer`, and `an_only_device_gives_a_group_away_after_a_policy_from_before_the_upgrade`.

## The cost
Each recovery sends one more device set to each of the account's shards. A refusal by G9 takes three more commands, and waits for the account's shard.
