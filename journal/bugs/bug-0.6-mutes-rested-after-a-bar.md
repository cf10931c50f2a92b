# Muted chats woke a phone during a removal, and after `shares use`

**Found by** a model that tested clients, with `muted_chat_wakes_after_a_bar`.

**Cause.** The cluster passes over a barred device's list of mutes, and a device told its own again only after a finished removal.

**Fix.** A device tells it after any change of its own that may have barred or removed another.

**Test.** `a_mute_holds_while_the_device_that_told_it_last_is_being_removed`. It was written with the fix, and the script showed the failure.
