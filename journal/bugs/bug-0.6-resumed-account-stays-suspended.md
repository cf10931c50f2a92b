# A resumed account could not send

- **Found by:** a model that tested the fixes of bars.
- **How it showed:** On a quiet cluster `account suspend` and `resume` failed after 10 s, and an account that had rotated while suspended stayed so.
- **Cause:** The fix that tells conversations' shards of a suspension filled the shard's outbox, but the leader looked there only after other changes to accounts.
- **Fix:** A restriction counts as a change to its account.
- **Cost:** None.
- **Test:** `an_account_that_has_rotated_while_suspended_sends_once_it_is_resumed`. It fails without the fix.
