# Bug 46: `send @name` went to a stranger, though the name was listed as verified

**How it showed.** A restore lost bo's account, and a stranger took the name. A newly linked device listed @bo as verified,
and sent to the stranger. A lying store could do the same to any new device.

**Cause.** A device pins a name to the first account that it sees with it. Only the contact commands compared that with
the account's saved contacts.

**Fix.** Sends, replies, edits, `group create` and `group add` make the same comparison, and are refused if it fails. An
account whose name is saved for another is shown as `name#id` in messages and in the list of chats. A name's first use on
a device waits for the account's own chat to be read, and later ones go by the settings at hand.

**Options.** Sending to the saved account, whatever the cluster says, would let a thief who saves a false entry redirect
the owner's messages in silence ([bug 52](bug-52-thiefs-block-outlasts-recovery.md)). Waiting for the own chat at every
send would make all sends depend on its shard.

**Test.** `nothing_goes_to_a_name_that_is_saved_for_another_account` in `crates/cli/tests/binary/changed_client.rs`.

**Cost.** A `send` to a name now brings the app's index up to date first. A name's first use can wait 3 s for a shard that
is down.

**Still open.** If the own chat is out of reach for those 3 s, a device that has never read the contact sends unchecked.
Quotes and the lists of reactions show the bare name. The client library knows nothing of the app's contacts.
