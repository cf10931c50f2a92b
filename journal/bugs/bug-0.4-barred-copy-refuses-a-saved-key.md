# An old copy of a barred or removed home refused a key that was saved

**Found by** a model that tested accounts and homes.

**How it showed.** The repeat was refused, although the recipient had the text.

**Cause.** Only a member compared its sender session with the store's, so the copy went unnoticed.

**Fix.** A barred or removed device compares them too.

**Test.** `an_old_copy_of_a_removed_device_does_not_refuse_a_key_that_was_saved`.

**Cost.** None.
