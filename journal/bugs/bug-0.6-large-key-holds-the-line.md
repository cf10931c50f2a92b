# A phone could not send to a group of 1,000, nor remove a thief while it tried

**Found by** a model that tested large sizes. Another, which tested delivery, found that a file never passed a front at 48 kbit/s.

**How it showed.** At 256 kbit/s five `send`s in a row exited 4. Beside `send --keep-trying`, `device remove` exited 4, and the thief sent on.

**Cause.** The group's new key was one frame of 1.2 MB on the device's only connection, and the command's 10 s ran on while it travelled. Through a front, the node heard nothing until a whole TLS record of 16 KiB had passed, so the device took a slow line for a dead one.

**Fix.** [Uploads keep to a window, long ones go in parts, and their time is given back](../decisions/large-things-on-slow-lines.md). A part on a slow line has 1 or 2 kB, so each is a record of its own, and fronts needed no change.

**Cost.** A new call, `Part`, from version 7. Before `cluster upgrade` the frame is still whole: its send gets there, but a removal waits behind it.

**Tests.** `crates/sim/tests/chats/slow_lines.rs`, and those of `session/uplink.rs`. They were written with the fix, and the testers' two scripts failed before it and hold now.
