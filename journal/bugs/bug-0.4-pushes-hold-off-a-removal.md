# A thief's messages held off its removal

A model that tested the gateway showed it on real processes.

## How it showed
A stolen device sent fifteen long texts a second. On a line of 2 Mbit/s, the owner's `device remove` timed out and changed nothing.

## The cause
Answers queued behind up to 16 MiB of pushes, in the node and in its socket.

## The fix
A device's socket holds about 16 KiB unsent, and so does the front's. Once a line has been behind for half a second, other frames pass its pushes and long pages, and one `Resync` replaces a pile of pushes. Devices of 0.4.0 gain too.

`answers_pass_pages_and_one_resync_stands_for_a_pile_of_pushes` covers the order. Only the tester's script covers real sockets. Our first try changed nothing, because it overlooked the version at the start of a frame.

**Cost.** A device that is behind reads what would have been pushed. A burst takes a few more writes. Neither was measured.
