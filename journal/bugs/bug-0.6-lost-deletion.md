# A text that had been deleted was shown after a restore

**Found by** a model that tried leads, with `restore_shows_a_deleted_text_again`.

**Cause.** A deletion is a message, and nothing repeated a lost one.

**Fix.** After each restore, a device asks the store where each chat with its account's deletions now ends, and sends the later ones again. It leaves out those of removed devices, which may be a thief's. It costs one pass over the device's messages, and one read for each such chat. The repeat is under a new key, so a reader's `sync` printed the text before it had that. In a restored cluster, `sync` therefore prints nothing until it has ended, or for a second. A longer one can still print the text and then its retraction, as after any change of keys.

**Test.** `only_a_deletion_that_a_restore_has_lost_is_repeated`. It was written with the fix, and the script showed the failure.
