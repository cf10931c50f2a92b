# A suspended account's send was slow to be refused

## How it showed
In the black-box check, a suspended account's send from a device that had just started was refused only after 3.1 s. The manual said that it might wait out its whole timeout.

## The cause
A device that has just started reads before it sends, and a suspension denies those reads. They were tried again, and the send ended early only if one of its own calls was denied.
That was the first guess, and the simulator showed such a wait. But the check failed again, at the same 3 s. A name's first use now reads the account's settings, and that waited
for a shard which had already said no.

## The fix
When any call about conversations is denied for a suspension, the wait for the settings ends, and the entries that wait to be sent are given up, except for cuts.

## The test
`a_send_is_refused_at_once_if_a_suspension_stops_the_reads_that_it_waits_for`.

## What it cost
A send no longer outlasts a suspension that is lifted within its timeout.

## Attempts to break it
In 30 runs of the simulator, a read was denied while 900 sends were queued and some of their copies or answers were held back. About 270 were saved each time and the rest refused, and the reader showed just the saved ones.
But [a key that the home had forgotten was refused](bug-new-forgotten-key-refused-when-shut-out.md), although it had been saved.
