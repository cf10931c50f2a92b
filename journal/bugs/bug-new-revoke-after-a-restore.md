# After a restore, `invitation revoke` said `revoked` and did nothing

## How it showed
An independent model tester found it, on real processes. After a restore, the command succeeded for an invitation that had made an account. It also succeeded for one whose sign-up an outage had interrupted,
and that sign-up then finished.

## The cause
A restore [ends all earlier invitations](bug-new-invitation-open-after-a-restore.md), so the command returned at once for those. But a sign-up that holds its invitation's claim may still finish, and a used invitation needs another answer.

## The fix
The command returns early only if no one holds the claim. No sign-up can take it then, and a lost account that returns can still record it. Otherwise the invitation is revoked as any other is.

## The test
`an_invitation_that_was_used_after_the_backup_stays_used` now also asks to revoke the used code, and expects a refusal. It is on real processes, since the operator's commands are not simulated.

## What it cost
Revoking an invitation from before a restore now needs the shard that has its claim.

## An account that has yet to return
If the invitation's account was lost, the cluster can't know of the use, and the command still said `revoked`. We called that impossible to fix, but only the knowledge is impossible, and the answer need not claim it.
For an invitation from before a restore the command now says `expired`, and that an account which was made with it since the backup can still return. The same test checks that with a second account, which stays away.

After a rollback nothing marks the loss, so such an invitation [counts as unused](bug-new-invitation-open-after-a-restore.md), and is called revoked.
