# A recovery could leave an account with no device

- **Found by:** models that tested devices, and that followed leads on real processes.
- **How it showed:** A `recover` during an outage of the ledger later removed every device and added none. `shares use` on two devices at once removed both.
- **Cause:** The removal and the joining were two changes, and the store let the shares remove the last member whatever their author had known.
- **Fix:** Both facts go in one batch, which may cross a thief's facts. The store refuses a removal that was to keep a device which is out by now. See [the decision](../decisions/a-recovery-in-one-batch.md).
- **Cost:** If a thief has removed this device first, the shares have to be used on a new one, even while that removal is only prepared.
- **Test:** The four tests of `crates/sim/tests/account/last_device.rs`. The tests came after the fix, and those of the fault itself fail with the store's new rules switched off. The finder's script fails on 0.6.0.
