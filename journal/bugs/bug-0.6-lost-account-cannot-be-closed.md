# An account that a restore had lost could not be closed

**Found by** an earlier tester, and listed as a known issue.

**Cause.** The command looked the account up first, although every shard keeps a closing by its id alone.

**Fix.** After a recovery, `account close` and `reopen` take an id that no account has. Such a closing holds no name.

**Test.** `an_account_that_a_restore_has_lost_can_be_closed_and_is_so_when_it_returns`, which was a `known_issue_` test.
