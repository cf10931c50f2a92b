# A suspension was refused while the ledger was down

- **Found by:** a model that tested operators' procedures.
- **How it showed:** `account suspend` exited 1, and the account's texts went on.
- **Cause:** It was prepared like any change that bars no device.
- **Fix:** It takes effect at once, and is written afterwards. An earlier resumption that is written first does not end it.
- **Cost:** A restore from a backup that lacks it, before the ledger is back, undoes it. The command says so.
- **Test:** `a_suspension_holds_without_the_ledger_and_its_end_waits_for_that`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
