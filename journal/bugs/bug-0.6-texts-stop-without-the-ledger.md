# Texts stopped while the ledger was down, if a device had removed itself

- **Found by:** a model that checked a record of clients.
- **How it showed:** The phone could send nothing, and held back what the laptop had written.
- **Cause:** The account needed a rotation, and the laptop's chains needed ends. Both waited for the ledger.
- **Fix:** While that is down, they are applied at once and written afterwards. See [the decision](../decisions/finishing-without-the-ledger.md).
- **Cost:** A restore can lose that one rotation, until a device gives it back. `sync` waits out its timeout meanwhile, since the removal is not confirmed.
- **Test:** `texts_go_on_without_the_ledger_after_a_device_has_removed_itself`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
