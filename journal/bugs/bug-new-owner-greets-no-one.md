# A home whose disk stalled was said to be open in another process

## How it showed
An independent model tester found it, on real processes under heavy load. `send --lines --timeout 3` exited 1 with "open in another process", although the home's owner was neither killed nor paused.

We repeated it by holding up the owner's `fsync`. The first send then ended as unconfirmed, and the next exited 1 with that message. If no send had ended as unconfirmed, the next was refused, with exit 3.
An outage of the cluster did not cause it, even with the cache lost. The record of the first run does not show whether its disk had stalled, so that is only likely.

## The cause
An unconfirmed send [is left in `overdue/`](bug-25-stalled-owner.md), and the owner hands it to the device before it serves another process. That waits for the device's thread, and so for the disk.
Meanwhile the owner greeted no one, and a process that is not greeted within its timeout takes the owner for stopped.

## The fix
The owner greets each process at once. As before, it reads that process's requests only when the device has every send that was left before the process joined.

## The test
`a_process_is_greeted_while_an_overdue_send_waits_for_a_stalled_device` holds the device's thread, and fails without the fix.

## What it cost
Nothing. With no overdue send, the steps are the same as before. A stalled disk still holds up every command of the home.
