# Bug 52: a thief's block outlasted recovery

**How it showed.** A thief's changed client blocked bob, and saved another account under his name. After a recovery,
`unblock bob` was refused because of that false entry, and no command could drop it.

**Cause.** Every change of a standing began with the check of the name, which even entries of strangers could fail.
Settings also counted in any chat, by that chat's places, so one in a long chat outranked all that the owner did later.

**Fix.** `unblock` and `contact remove` skip the check, and act on every account that has the name or is saved under it.
Only contacts and blocks count in the check, so those two commands clear any false entry. Settings count only in the
account's own chat, and a block of the account itself is ignored.

A thief could also make a chat read for good, with a mark far beyond its end. Such a mark now covers only the messages that
are older than itself, and the latest mark is kept beside the highest. Ignoring it would have been wrong after a restore,
when a true mark can name a message that is lost. Dating all marks would have made unread counts depend on nodes' clocks.

**Option.** Dropping all of a removed device's settings would also drop the true ones of every phone that is replaced.

**Tests.** `a_thiefs_blocks_and_false_names_can_be_undone_after_a_recovery` and
`a_thiefs_read_mark_does_not_cover_later_messages` in `crates/cli/tests/binary/changed_client.rs`.

**Cost.** A name that was a contact's and has been removed is no longer guarded on new devices.

**Attempts to break it.** The fix was first read against each form that had been found, and its tests cover them all. A thief who writes 100,000
settings of one kind pushes out the owner's older ones, but it could as well overwrite them, and the owner can set them again.

A second model review found another form. A block is also told to the cluster, which then mutes the conversation. A thief could call `set_stance` and write no
setting. After its removal, or a recovery, `sync` exited 0 without bob's messages, no list showed a block, and `unblock` saw nothing to undo.

Now the cluster lists the accounts that it has a stance on, with the new call `Acquaintances`. Whenever more devices are out, each device goes through that list
and tells the cluster again of everyone in it. It saves its place after each page, so a thief's long list is got through in the end.
Making `unblock` always tell the cluster was not enough, since the owner can't know whom to unblock.

The test is `a_block_that_a_thief_told_only_the_cluster_of_ends_with_its_removal`. The cost is one call for each such account, on each device, after each removal or restore and on a new
device. A block that a program made with `set_stance` alone ends then too, if the account also has a device of the app.

A third model review found three faults in the first form of that check, which never sent a block and went by whatever settings the device had.

- A thief could end the owner's block at the cluster alone, and that outlasted its removal. The app still hid the messages, but they were fetched again, and a program on the
  library got them. `a_block_that_a_thief_ended_only_at_the_cluster_is_back_after_its_removal` failed before the change.
- A device whose own chat held back a real block took that block for a thief's, and ended it until it caught up.
- A `block` in another process of the same home could be overtaken by the check. The home had then noted the block as told, and never told it again.

The last two were found by reading. The check now sends blocks too. It has the cluster confirm the settings before each page, and again after it,
and tells again whatever changed meanwhile. The cost is two reads of the own chat's head for each page. While the own chat holds something back, the check waits with a warning, so
a thief's muting lasts that long. `watch` and the page try again when what is held changes.

A fourth model review ran the app on a model of the device and the cluster. `the_check_after_a_removal_ends_no_block_that_is_held_back` and
`the_check_after_a_removal_undoes_no_change_by_another_process` both fail with the first form of the check. That `watch` and the page try again has no test.
It also read whether a thief can drop an account from the list by making it a stranger, or have the check block the owner's own account. Neither works: the store keeps the row,
and a node refuses a stance on oneself. It found [the same race between two ordinary changes](bug-new-older-stance-at-the-cluster.md).

**The library.** It keeps no list of blocks, so its sync ended without bob's message. The store now records which device told it each stance. After a removal, a sync
ends the blocks of the devices that are out, and warns of each. It uses each block's own turn, so it undoes no later one.

A thief's block looks just like a true one by a device that was lost, so that one ends too. Only reporting them would keep both, and a bot that reads no warnings would go on missing messages.
We chose the error that can be seen: unwanted messages come again. The app turns this off with `keeps_stances`, since its settings know better. Blocks from 0.3.0 name no device, and stay.
The test is `a_thiefs_block_ends_with_its_removal_for_a_program_on_the_library`.
