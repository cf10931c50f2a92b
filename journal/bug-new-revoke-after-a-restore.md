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
Revoking an invitation from before a restore now needs the shard that has its claim. If its account was lost and has yet to return, the cluster can't know of the use, and still says `revoked`.
