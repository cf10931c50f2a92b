# A restore revived a leaving that had been called off

- **Found by:** a model that followed leads on real processes.
- **How it showed:** After a restore from last night's backup and the whole ledger, the phone went on leaving a group, despite `group stay`.
- **Cause:** The ledger did not hold withdrawals.
- **Fix:** A withdrawal takes effect at once, and is answered when the ledger has it.
- **Cost:** `group stay` ends as unconfirmed while the ledger is down.
- **Test:** `a_leaving_that_was_called_off_stays_off_after_a_restore`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
