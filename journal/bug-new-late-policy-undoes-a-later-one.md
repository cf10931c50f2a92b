# A change of policy that was given up undid a later one

An independent model tester found it, on real processes.

## How it showed
`policy set --grant 1` timed out on a slow link. `policy set --grant 2`, the policy in force, printed `done`. Then the first call arrived, and the account had the weaker policy.

## The cause
A change to the policy in force wrote nothing, so nothing outranked the late fact. Writing a fact is not enough: the two have the same parents, and the late one wins by its id half of the time. So a later change to a third value could be undone too.

## The fix
The store refuses a new fact by devices that would change the policy, unless every other fact that sets a policy is in its past (S1). A device that is still waiting for that answer says that another change crossed its own, and a proposal that has been crossed is no longer listed.
Setting the policy in force now writes a fact, if this device could have completed a change: alone, or by signing a proposal that waits.

`a_policy_that_was_given_up_does_not_undo_a_later_one_that_is_called_done` covers both values on six seeds.

**Cost.** Repeating `policy set` adds a fact. Of two changes that cross, the first to be saved now always wins.

A replacement of the shares repeats the policy, and nothing may delay the shares. So one that is given up and arrives late is not refused by this rule.
