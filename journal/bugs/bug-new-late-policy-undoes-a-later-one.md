# A change of policy that was given up undid a later one

An independent model tester found it, on real processes.

## How it showed
`policy set --grant 1` timed out on a slow link. `policy set --grant 2`, the policy in force, printed `done`. Then the first call arrived, and the account had the weaker policy.

## The cause
A change to the policy in force wrote nothing, so nothing outranked the late fact. Writing a fact is not enough: the two have the same parents, and the late one wins by its id half of the time. So a later change to a third value could be undone too.

## The fix
The store refuses a new fact by devices that would change the policy, unless every other fact that sets a policy is in its past (S1). A device that is still waiting for that answer says that another change crossed its own, and a proposal that has been crossed is no longer listed.
Setting the policy in force now writes a fact, if this device can set it alone. Otherwise it asks for signatures if an earlier change may yet arrive: this device has submitted one that is neither saved nor crossed, or a restored cluster waits for lost facts.

`a_policy_that_was_given_up_does_not_undo_a_later_one_that_is_called_done` covers both values on six seeds.

**Cost.** Repeating `policy set` adds a fact. Of two changes that cross, the first to be saved now always wins.

A replacement of the shares repeats the policy, and nothing may delay the shares. So one that is given up and arrives late is not refused by this rule.
We listed that as open, wrongly. It brings in a holder, so it must leave one head (S2), and the store answers it with the facts that it has missed.
`new_shares_that_were_given_up_do_not_undo_a_later_policy` was written to show the fault, and passes on six seeds, with and without an earlier restore.

## Attempts to break it
An independent model tester found two gaps, on real processes. The first fix asked for a signature whenever a proposal of a policy waited, and after any lone removal, where 0.2.0 said `done`. The device now goes by the facts that it has itself submitted.
And after a restore, one device called the restored policy done, and a lost one then undid it. That now waits for signatures. The three tests follow the first one in `races.rs`.

## A policy that a restore has lost
A policy that is really written after a restore, by devices that know nothing of the lost one, has the same parents as that one, and lost to it half of the time (J5). It always lost if the lost branch was longer.
The store can't refuse the lost fact, because lost removals may descend from it. This was first left open, on the wrong guess that devices hold nothing that says which fact came later. They know how often the cluster has been restored.

The last signer now writes that count into the fact, and policies are compared by it before their rank. A fact inherits the highest count in its past, so a descendant still always wins. A count of 0 is left out, so every fact and checkpoint
of 0.2.0 has the bytes and the state that it had. A false count gains nothing that a chain of rotations would not.

| Option | Why not |
|---|---|
| Put the count into the change | A proposal that the backup holds would be completed with the old count. |
| Raise the fact's depth | The epoch's number, which users see, would jump. |
| Have devices set the later policy again | The lost one would hold meanwhile, and may ask for more signatures than those devices have. |

Setting the policy in force was also called done with no fact once the three days were over, although a member can give a lost one back at any time. It is now written if no policy has been set since the last restore.

`a_policy_that_a_restore_lost_does_not_undo_one_that_was_set_since` was expected to fail before. `the_restored_policy_is_signed_once_however_late_and_then_outlasts_a_longer_lost_branch` covers the late case,
and the journal's property tests now draw counts, and compare with the reference.

**Cost.** One byte in such a fact. After each restore, the first `policy set` needs its signatures even if it changes nothing.

The count tells only of restores. If every disk is put back with no `cluster restore`, two policies still went by rank, [until they got dates](#a-policy-that-a-rollback-has-lost).
Devices that never saw the lost fact are then in the very state of devices whose cluster lost nothing. Only a clock could order the two, and we feared that a fast one would let a given-up policy beat later ones.

A thief can't use `Resubmit` to void a policy alone (`a_thief_cannot_void_a_policy_by_calling_its_back_dated_removal_lost`). By reading, enough stolen devices to remove others can, within three days of a restore. They could remove every other device anyway.

## The count was the wrong measure
An independent model tester broke that fix, on real processes. A restore with an old copy of the operator's folder counts from that copy. With equal counts, depth decided as before. With a higher count in the lost era, the lost policy won at any depth, which was a regression.
The fact now carries the time of the last restore, by which eras are ordered everywhere else. That takes six bytes instead of one.

The same tester noted that no one checked the number, and that only the last signer signs it. A thief who completed a policy could claim the highest, outrank every policy beside it, and leave all later ones tied. So the claim above, that a false count gains nothing, was wrong.
A node now refuses a fact with no receipt that names a later restore than its own. Naming an earlier one only weakens the signer's own fact.

`a_lost_policy_undoes_no_later_one_although_the_last_restore_counts_from_old_copies` and `a_policy_cannot_name_a_restore_that_has_not_happened` show both.

## A policy that a rollback has lost
We had called this impossible, and tried nothing. But a rollback puts back the nodes, and not the devices' clocks. A policy now also carries its last signer's time, which is compared after the restore's and before the rank.

The fear of a fast clock was unfounded. The store still refuses a given-up policy that crosses another, a descendant inherits the highest date in its past, and a restore outranks any time.
So the clock only decides what the depth and the hash decided before. A thief who claims the highest time leaves later policies tied, which is the old behaviour. The three tests of thieves' policies now claim that time.

`a_policy_that_a_rollback_lost_does_not_undo_one_that_was_set_since` was expected to fail before, and now plays six seeds. The journal's property tests draw both numbers.
With the first signer's clock an hour ahead, the story still fails, as `limit_a_policy_that_a_rollback_lost_*`. A clock that was once far ahead leaves the account's policies tied until then, or until a restore.

**Cost.** Seven bytes in such a fact, and contacts can see when it was signed. Older facts and checkpoints keep their bytes.

## With a follower
Since 0.4.0, [a following backup stops the shards](../decisions/backup-as-witness.md) whose disks were put back. What is said above of such disks now needs a cluster with no follower in reach.
