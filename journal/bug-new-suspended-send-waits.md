# A suspended account's send was slow to be refused

## How it showed
In one run of the black-box check, on a busy machine, a send from a device that had just started was refused as suspended only after 3.1 s. The manual said that it might wait out its whole timeout.

## The cause
The record doesn't show what that send waited for. But a device that has just started reads before it sends, a suspension denies those reads, and they were tried again with growing pauses. The send
ended early only if one of its own calls was denied. The simulator shows that wait.

## The fix
When any call about conversations is denied for a suspension, the entries that wait to be sent are given up, except for cuts.

## The test
`a_send_is_refused_at_once_if_a_suspension_stops_the_reads_that_it_waits_for`.

## What it cost
A send no longer outlasts a suspension that is lifted within its timeout.
