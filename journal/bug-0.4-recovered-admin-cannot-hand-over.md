# A recovered admin could not hand a group over

A model that checked our fixes showed it on real processes.

## How it showed
After `recover`, `group hand-over` to a newcomer asked for a second device, which the account did not have.

## The cause
Recovery removes every device and then adds one. Only the first step was published, so the groups' shards kept an empty device set, and G9 did not see that the device was alone.

## The fix
A change to an account that has no device is published too. One case stays open: an only device whose last such change, a recovery or a `policy set`, came before `cluster upgrade`. That needs the device sets to be published again at the upgrade.

## The test
`a_recovered_only_device_can_give_a_group_to_a_newcomer`, and a `known_issue_` test beside it.

## The cost
Each recovery sends one more device set to each of the account's shards.
