# After a restore, one invitation can make a second account

## How it showed
An invitation was used after the backup. After the restore its account returned by itself, and the same code then made
another account.

## The cause
The claim on the invitation is lost with the account. A device gives the account back with a receipt, which stands in for
the invitation and does not say which one that was.

## Still open
We built no fix. The receipt would have to name the invitation, and the account would have to claim it as it returns. That
changes the protocol and what a device stores, and still leaves the code open until that device connects. It takes someone who
had a good invitation, gives one account for each restore, and `cluster invitation revoke` closes it.
`known_issue_an_invitation_that_was_used_after_the_backup_stays_used` shows it.

## What else we tried
Six sign-ups and a revocation raced for one code three times, and exactly one won each time. A code survived a taken name and a
wrong one. A suspension outlasted a kill of all nodes and a recovery, and what was sent meanwhile arrived after `resume`. Limits
of 1 and of 2^64 - 1 harmed no node.
