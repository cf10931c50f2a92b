# A lost account with no signed invitation could never return

## How it showed
An independent model tester found it, on real processes. People signed up with invitations of 0.2.0, `trust-disk` lost some of their accounts, and the dead nodes were removed as the manual says.
Their devices then failed for good, and advised a step that the manual does not offer. The same befell a device that came back over three days after a restore.

## The cause
Our fix for [bug 48](bug-48-removed-nodes-get-back-in.md). Once any node was retired, a receipt brought an account back only with a signed invitation, or in the three days after a restore.

## The fix
We undid that rule, since a lost account is worse than a forged one. A receipt is enough at any time, as it was in 0.2.0.

| Option | Why not |
|---|---|
| Open the three days after `trust-disk` too | It strands a device that is away for longer. |
| Keep the rule in a cluster that has never been restored or trusted | If all disks are put back across a reboot, the cluster has lost accounts and can't know it. |
| Let the operator give the device a new invitation | The account would no longer return by itself, as 0.2.0 promises. |

## The tests
`a_lost_account_of_version_0_2_0_returns_after_a_node_is_removed` and `a_lost_account_of_version_0_2_0_returns_long_after_a_restore`, in `crates/sim/tests/cluster/invitations.rs`, both failed before.

## What it cost
A removed node's key can again pass a new account off as a lost one. `a_removed_nodes_receipt_makes_no_account` is now a `known_issue_` test. That key still makes no invitation.

## Later
The last of those options was built for another bug, so [the rule is back](bug-48-removed-nodes-get-back-in.md#a-removed-nodes-key-could-make-accounts). Such an account is told to ask for an invitation, and returns with it.
`a_lost_account_of_version_0_2_0_returns_with_a_new_invitation_long_after_a_restore` replaces the two tests.
