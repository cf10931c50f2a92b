# A quarantine waits for an abandoned link, and is warned of after its end

**Found by** a model that checked [the stricter quarantine](bug-0.4-quarantine-ends-too-early.md). Both are open.

| How it showed | Cause |
|---|---|
| An abandoned link held its account and its groups. | It may have connected after the backup, so it must be awaited. One device alone can only bar it, since a thief would remove the owner in the same way. |
| A reloaded page warned of a quarantine that had ended. | By reading, `old_warnings` repeats the latest warning to each new tab, even if it was shown. |

The refusal also named no device. `Welcome` now lists the awaited ones, and a device warns of them by id and label whenever that list changes (`a_quarantine_names_the_devices_that_it_waits_for`).
