# A removed device never learned how an unconfirmed send had ended

## How it showed
A model review found it, by comparing the manual with C2. A device whose send was unconfirmed was removed. The send stayed in `unsettled` for good.

## The cause
Settling takes a fence, and a removed device got no answer to one.

## The fix
A confirmed removal does what a fence does: no shard takes another entry from that device. So a node now answers its `Fence` with the ids and places of its own last entries, once the account has no unconfirmed removal.
It writes nothing, and tells nothing of the conversation's head, key or members. The device asks by itself, and `sync` waits briefly for the answer before it says `removed`.

A real fence was rejected, since a removed device could then make rows at will. A removed device can't read its message back, so the note of a send now has the hashes of its copies, which show that a text under a key is the one that was saved.

## The tests
`a_removed_device_settles_its_unconfirmed_send` in `crates/sim/tests/cluster/edges.rs` was expected to fail until now. `a_removed_device_learns_whether_its_send_under_a_key_was_saved` covers both endings, and what the device is not told.

## Two forms that were left at first
Only the first copy of an attempt was recorded, so a send under a key stayed unconfirmed if the group's key changed while it was on its way. The note now has the hash of every copy:
`a_removed_device_settles_a_send_under_a_key_that_it_had_to_encrypt_again`.

A device may also doubt a key that it has no record of, since its home may be an old copy. Only its whole chain could settle that, and a removed device may not read it. The store
[lists the chain's ids](bug-new-shown-send-called-refused.md) instead: `a_removed_device_with_a_long_chain_settles_its_send_once`.

## What it cost
A removed device with such a send keeps asking every 2 s until its removal is confirmed. A send under a key writes its note again for each further copy.

## Attempts to break it
An independent model tester found that only the `sync` that first heard of the removal waited for the answer. If `status` or `send` had heard first, every later `sync` ended at once.
Each now waits: `a_later_sync_settles_the_send_of_a_device_that_already_knows_of_its_removal`.
