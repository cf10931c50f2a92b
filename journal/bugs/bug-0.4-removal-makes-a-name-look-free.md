# A removed device was told that a name does not exist

**Found by** a model that tested accounts and homes.

**How it showed.** A first send to a name crossed the device's removal, and ended with "no account is named bo".

**Cause.** Any denial of a lookup counted as the name's absence.

**Fix.** Only `NoSuchAccount` does. Any other denial is given as what it is.

**Test.** `a_lookup_that_is_denied_does_not_make_a_name_look_free`.

**Cost.** None.
