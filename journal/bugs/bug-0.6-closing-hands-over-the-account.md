# Closing an account handed it to the thief

- **Found by:** a model that checked a record of operators' orders.
- **How it showed:** A thief barred the owner's devices, and the account was closed for three days. Her votes were refused, and his first `sync` after the reopening removed her devices.
- **Cause:** The three days stood still only when a whole shard did.
- **Fix:** A command goes ahead of each closing and reopening. It ends a dispute that has run out by the closing, and starts the waits of any other again at the reopening.
- **Cost:** An owner's own pending removal takes three days more after a reopening.
- **Test:** `the_time_in_which_an_account_is_closed_does_not_count_for_a_thief`. It was written after the fix, and was not seen to fail. The finder's script fails on 0.6.0.
