# Bug 46: `send @name` went to a stranger, though the name was listed as verified

**How it showed.** A restore lost bo's account, and a stranger took the name. A newly linked device listed @bo as verified,
and sent to the stranger. A lying store could do the same to any new device.

**Cause.** A device pins a name to the first account that it sees with it. Only the contact commands compared that with
the account's saved contacts.

**Fix.** Sends, replies, edits, `group create` and `group add` make the same comparison, and are refused if it fails.
An account whose name is saved for another is shown as `name#id` in messages, quotes, reactions and the list of chats. A
name's first use on a device looks the name up, and then has the cluster confirm the account's own chat. If that fails,
the send is refused. Later uses go by the settings at hand.

**Options.** Sending to the saved account, whatever the cluster says, would let a thief who saves a false entry redirect
the owner's messages in silence ([bug 52](bug-52-thiefs-block-outlasts-recovery.md)). Waiting for the own chat at every
send would make all sends depend on its shard.

**Tests.** `nothing_goes_to_a_name_that_is_saved_for_another_account` and
`nothing_goes_to_a_new_name_while_the_contacts_are_out_of_reach`, in `crates/cli/tests/binary/changed_client.rs`.

**Cost.** A `send` to a name now brings the app's index up to date first. A name's first use on a device, which includes
the first after an upgrade or a rebuild, takes one more round trip and is refused while the own chat's shard is down. So
are `group create` and `group add`. With `--key` the command then exits 4 with no line, because an earlier try may have
saved the text. The client library knows nothing of the app's contacts, and goes by the names that it has pinned.

## Attempts to break it

The first fix waited 3 s for the own chat and then sent unchecked, and a `send --lines` that began in an outage stayed
unchecked for good. The second test shows that.

With the second fix, on five nodes with only the own chat's shard down, a first send was refused as `unavailable` at its
timeout, and was saved once the shard was back. A suspended account and a removed device are told their own cause at
once. A wrong step on the way put one timer around the look-up too, which gave a barred device `unavailable` in place of
`denied`. An older test caught it.

A second model review found that a first send also waited for any shard that the own chat's latest setting hinted at.
[Bug 27](bug-27-old-block-list.md) has the fix, which sends share with `sync`.
