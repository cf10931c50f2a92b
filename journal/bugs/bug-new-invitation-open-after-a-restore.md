# After a restore, one invitation can make a second account

## How it showed
An invitation was used after the backup. After the restore its account returned by itself, and the same code then made
another account.

## The cause
The claim on the invitation is lost with the account. A device gives the account back with a receipt, which stands in for
the invitation and does not say which one that was.

## The fix
A restore ends all invitations that were made before it. A code now names the era that it was made in, and a node of another era refuses it with that cause.
A sign-up whose claim is in the backup can still finish. `invitation list` shows the others as `expired`.

We had first thought of having the account claim its invitation as it returns. It now does that too, for [bug 48](bug-48-removed-nodes-get-back-in.md), but that alone leaves the code open until a device connects,
which may be never. The restored cluster holds the same state whether a code was used since the backup, revoked since, or neither. So to refuse the first two it must refuse the third.

## The tests
`an_invitation_that_was_used_after_the_backup_stays_used` on real processes, which was expected to fail before, and `a_restore_ends_the_invitations_whose_use_it_may_have_lost`, where the account has not returned.
Two older tests had a stranger take a lost account's name with that account's own code. They now give the stranger a new one, and assert what they did before.

## What it cost
After a restore, people who have not yet used their invitations need new ones. `cluster invite` asks the nodes for the era, which takes up to 2 s if one is silent. With none in reach it goes by the folder,
unless a restore is waiting for its nodes. Disks that are put back with no restore keep their era, so a code that was used since is open again until its account returns.
The cluster is then in the state of one where the code was never used, so no check can tell. `limit_an_invitation_stays_used_after_all_disks_are_put_back` shows it, and `an_invitation_outlasts_a_reboot_of_every_node` is the other run.
No one answer suits both, since refusing a good code after a power cut is a wrong answer too.

## A second look at rollbacks
We looked for anything outside the disks that could tell the two states apart, and built none of these.

| Witness | Why not |
|---|---|
| The count of writes in each machine's memory | It already does: the nodes wait for an operator. What is left is a rollback with a reboot, which [is a power cut to every node](../decisions/incarnations.md#what-no-design-can-detect). |
| End all invitations whenever all nodes have rebooted | Every power cut would void them. And `invite` works with no running cluster, so a code could not say which side of the reboot it is from. |
| The operator's folder | It hears of a use only if someone lists the invitations in between, and the nodes never ask it. |
| The account's devices | They do claim it again, as soon as one connects. No one else knows of the use. |

## What else we tried
Six sign-ups and a revocation raced for one code three times, and exactly one won each time. A code survived a taken name and a
wrong one. A suspension outlasted a kill of all nodes and a recovery, and what was sent meanwhile arrived after `resume`. Limits
of 1 and of 2^64 - 1 harmed no node.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
