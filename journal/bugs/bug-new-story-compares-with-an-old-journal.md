# A story compared devices with a journal that had since grown

The simulator found it: `aftermath`, seed 106255, at `cda6ebc`. The story was wrong, and the product was not changed.

## How it showed
The run ended with "P4: d0 disagrees". During the last checks a contact gave back a rotation that a restore had lost, which left the account with two heads. The story read the store's three facts,
and then asked each member for its status. In between, 84 ms after the fact had come back, a member merged the heads with a fourth. Both members held all four when they were compared with the three.

## The fix
If the members differ from the journal after a fact has come back, the story reads the store's facts once more. Only if those have changed does it compare again, once, and with no wait.
Every other story runs as it did.

That seed now plays another story, so `members_agree_with_the_store_once_they_have_merged_a_rotation_that_a_contact_gave_back` scripts this one.
