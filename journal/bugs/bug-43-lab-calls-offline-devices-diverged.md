# The lab called devices diverged that were only offline

**How it showed.** With many races and short visits, `lanternpost-lab run` reported 3 to 8 `diverged` in every run on 0.2.0, with no fault
and no overload. Each time the devices agreed as soon as they were online together.

**The cause** was in the check. The drain synced a user's devices one at a time, and let each go offline again. A device that had signed a
settling rotation just before its last visit ended submitted it during its turn. Those before it were then offline, one fact short, and
were compared all the same.

**The fix** (`crates/lab/src/driver/last_look.rs`) keeps each device connected from its turn until the comparison, and gives them 30 s to
agree with no further sync. That alone would be looser than the old check, which also showed that one sync is enough. So two demands are new:

- Before each sync the lab reads the account's facts over a connection of its own. The device must hold them all when the sync returns.
- During the drain the store may gain only rotations, no more than the account has devices, and facts that a device already held, which it
  gives back after a restore. An account that never comes to rest therefore still fails.

Syncing again until the devices agree was not an option, since it would hide a device that misses a change while it signs in.

**The test** is `a_rotation_that_arrives_during_the_drain_is_no_divergence`. It stops the drain at the last device, and rotates after the first
has had its turn. The old drain reports `diverged` there. To see that the new one can fail, the sync was taken out of it: 93 of 100 users were reported.

**A wrong guess.** The workload that showed it on 0.2.0 was meant to be the test. On 0.3.0 the old check passed it at three seeds of three,
so its trigger has gone, for a reason that was not traced, while the fault in the check had not. The new check passes those seeds too.

**Cost.** The drain makes one more connection for each device, and two for each user. The product is unchanged.

**Left as it is.** The comparison during the phases looks only once if it falls due before they end, so a late rotation in that very instant would
count. That errs on the strict side, and has never been seen.

**Attempts to break it** (a model review). The replacement was looser in one way. The old drain let a device go offline after its sync, so a
sync that returned without a saved message counted as `missing`. Staying connected gave that message time to arrive. What such a device shows
after its sync is now left out of the record. `a_message_that_a_device_shows_only_after_its_sync_is_missing` failed before that.
