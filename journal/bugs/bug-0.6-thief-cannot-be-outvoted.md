# A thief could not be outvoted while the ledger was down

- **Found by:** two models, one that tested devices and one that checked a record of clients.
- **How it showed:** A stolen device barred the other two. Their votes against it were refused, however often, and it read and sent on.
- **Cause:** A shard took only what bars by itself, or signs a proposal. The first of two votes bars no one. A device that a prepared fact had put out also went on submitting facts, which are refused, and never cast the vote that it still had.
- **Fix:** Every ballot that asks for a removal is taken within its device's allowance, and a device casts one whenever its removal has to wait. See [the decision](../decisions/bars-that-last.md).
- **Cost:** One more ballot for each removal that waits.
- **Test:** `two_devices_outvote_a_thief_who_has_barred_them_without_the_ledger`, `a_thief_can_use_up_only_its_own_votes_and_lifts_no_bar`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
