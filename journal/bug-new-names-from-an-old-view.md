# A label or a group's name was read from an old view

An independent model tester found both, on real processes, in plain use.

## How it showed
A label had passed from one device to another while the phone slept. `device remove work` on the phone removed the first device, and printed `confirmed`.
And `send family` on a laptop that had not synced went to an old group, although a newer one had the same name and a synced device called it unclear.

## The cause
Labels are settings, and the removal did not read them first. A group's name was looked for at the cluster only if the device knew no group of that name.

## The fix
A removal by anything but whole ids first has the cluster confirm the settings. A thief can hold those back, so it waits for 3 s at most. If they are not confirmed, a label that was set by a rename is refused, with the id that
it last meant. The label under which a device was linked is signed and never changes, so it still works. `device list` now warns when it stops waiting for labels.

A command that writes to a group by name first waits for one answer to `Moved`, and for the first record of each conversation that is new to the device. It reads no backlog, and does not wait for a shard that is down.
The client crate does the same for a title.

The tests are in `crates/app/src/removal/tests.rs`, with `a_title_that_a_newer_group_shares_sends_nothing_from_a_device_that_has_just_started` and `a_name_that_a_newer_group_shares_is_unclear_before_a_sync_too`.

**Cost.** One more round trip for a removal by label. With the cluster out of reach, a send to a group by name takes half as long again to be refused. A name still can't be unclear because of a group on a shard that is down.
