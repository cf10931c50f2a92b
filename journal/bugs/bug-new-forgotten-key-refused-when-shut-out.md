# A key that had been saved was refused on a device that may not read

A model review found it.

## How it showed
In the simulator, a running home was copied, saved a message under a key, and was put back from the copy. The account was then suspended. The repeat under that key was
called refused, although the message was saved. The same happened on a removed device. This is a form of [bug 24](bug-24-refused-but-saved.md).

## The cause
A home that may have forgotten its sends doubted a key only when the send failed for an outage. A suspension, a bar or a removal keeps it from looking just as well, but
those are denials. A copy of a stopped home was safe, since the store's run gives it away. A copy of a running home holds the current run.

## The fix
While a device may not read and may have forgotten sends, a send under a key is unconfirmed. It is settled once the device may read again.

Doubting the key after every denial was rejected. The other denials, such as for a group that the account has left, don't stop the device from reading its own messages.
Such a repeat was tried with the reads held back, and was unconfirmed.

## Tests
`a_key_that_the_home_has_forgotten_is_not_refused_while_its_account_is_suspended` and `a_key_that_the_home_has_forgotten_is_not_refused_on_a_barred_or_removed_device`.

## What it cost
Such a copy can't be told from a home whose process was killed. So after a kill, a keyed send on a suspended, barred or removed device exits 4 where it exited 3, and
a removed device never learns how it ended. `sync`, and a send without a key, still name the cause.

## Attempts to break it
Another model review saw the barred form fail without the fix. It also left a key that had never been used in doubt, killed the device, and lifted the suspension. The send was settled
as not saved, and its repeat was saved once: `a_new_key_that_a_suspension_left_in_doubt_is_settled_as_not_saved`.
