# A new key was left unconfirmed in a group that the account had left

## How it showed

Repeating `check local` found it, on real processes. Three seconds after a majority had died, a send under a new key ended unconfirmed, where every other was refused.
The device's account was out of that group, the device came from a recovery since, and its home had been put back to an older copy. The load played no part, so any run of CI could have met it.
The send was later settled as refused, so nothing false was said.

## Cause

A recovery cuts the lost devices' chains in every conversation, also in those that the account has left. There the device can't read its own cut, so its chain always seems to have an unread entry.
While it is online it knows that it has read all that it may. In an outage it no longer does, and took the entry for a message that might have had this key.
[Bug 24](bug-24-refused-but-saved.md) had met this, and excused a process that knows its own keys. One that has found its home to be a copy does not.

## Fix

If the account is out, the log is read to its end and this process has caught up once, the unread entries are cuts. They put no key in doubt. It costs nothing.

Dropping the demand to be online for every conversation was rejected. A refusal as stale tells a device of its latest entry but not of the log's end, so a message by another copy could be overlooked.
For the same reason a copy that is back in the group, and has not sent there since, still answers unconfirmed in an outage. It can't show that its unread entry is the cut, and [the docs](../../docs/bots.md) promise a refusal only where it can.

## Test

`a_new_key_is_refused_in_an_outage_where_a_rewound_home_cannot_read_its_own_cut` plays the story in the simulator, after a leaving and after a removal. It failed without the fix.
