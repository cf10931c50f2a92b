# A restore lifted a bar until the very device that had asked ran again

- **Found by:** a model that checked a record of clients.
- **How it showed:** A barred tablet and a barred member read new messages after a restore with the whole ledger, although other devices had connected.
- **Cause:** Only the asker knew of the request.
- **Fix:** The store shows the signed request with a receipt to the account's devices or the group's members, and any of them gives it back. See [the decision](../decisions/bars-that-last.md).
- **Cost:** Each new bar in a group writes a marker, and has its members fetch the list of facts.
- **Test:** `a_bar_that_a_restore_has_lost_returns_with_any_device_that_has_seen_it`, `a_lost_bar_does_not_return_once_it_has_ended`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
