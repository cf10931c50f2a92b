# An invitation was called revoked although no node had heard of it

## How it showed
An independent model tester found it, on real processes. A restore was rehearsed with the operator's own folder and given up, and the old cluster ran on. `cluster invitation revoke` exited 0, and the invitation then made an account.

## The cause
A restore ends all earlier invitations, so the command does nothing for one of an earlier era. If no node of the folder's era answered, it took the folder's word for the era.

## The fix
Only a node's map counts. With none, the command fails and says why.

## The test
`an_invitation_is_not_called_revoked_on_the_folders_word_that_a_restore_has_ended_it`.

## What it cost
Nothing.
