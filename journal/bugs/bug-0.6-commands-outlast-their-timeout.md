# A removal or a setting took twice its timeout

**Found by** a model that checked the promises. The part on settings was [known](bug-0.4-slow-line-mutes-the-wrong-group.md#the-second-fix).

**How it showed.** With frozen nodes, `--timeout 4 device remove` with the start of an id took 7.5 s. With some shards down, `block` took 8.1 s.

**Cause.** Each step had a whole timeout, or 3 s of its own, however long the steps before it had waited in vain.

**Fix.** A removal looks its device up with three questions at once. Unless the cluster has answered them, that time counts against the one deadline, as does the listing of the device's acts, which had 3 s of its own.
After a sync that has used up a setting's time, a further step gets as long as ten answers of the settings' shard take, and at least a tenth of the timeout.

One plain deadline for all steps had been tried before, and failed on a line with round trips of 1 s. So time that has led to answers still does not count.

**Cost.** In such an outage, a setting has only 1 s by default in which to outlast an election.

**Tests.** `a_removal_by_label_keeps_its_timeout_in_an_outage`, which was written with the fix, and `a_setting_keeps_its_timeout_if_only_a_later_step_lacks_its_shard`, which was expected to fail.
