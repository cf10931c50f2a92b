# `trust-disk` freed a thief who was reported barred

- **Found by:** a model that tested the ledger.
- **How it showed:** After an outage of the ledger, a power cut and `trust-disk`, the barred phone read all that had been sent since its bar.
- **Cause:** Every recovery dropped all prepared changes.
- **Fix:** The changes of each account or group that has a bar are set aside during the replay, and prepared again unless the ledger shows that it has moved on. See [the decision](../decisions/bars-that-last.md).
- **Cost:** A replay reads one more row for each row that it installs.
- **Test:** `trusted_disks_keep_their_bars_although_no_device_gives_them_back`, `a_backup_s_waiting_expulsion_is_not_repeated_against_a_later_seat`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
