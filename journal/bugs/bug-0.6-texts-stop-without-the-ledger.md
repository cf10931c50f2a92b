# Texts stopped while the ledger was down, if a device had removed itself

- **Found by:** a model that checked a record of clients.
- **How it showed:** The phone could send nothing, and held back what the laptop had written.
- **Cause:** The account needed a rotation, and the laptop's chains needed ends. Both waited for the ledger.
- **Fix:** Only in part. While the ledger is down, chain ends are saved at once and written afterwards. The same for the rotation was built and taken out again, so such an account still sends nothing. See [the decision](../decisions/finishing-without-the-ledger.md).
- **Cost:** None for the chain ends.
- **Test:** The store's `a_removal_is_not_confirmed_before_the_devices_prepared_facts_are_applied`, and for the rest `known_issue_texts_go_on_without_the_ledger_after_a_device_has_removed_itself`.
