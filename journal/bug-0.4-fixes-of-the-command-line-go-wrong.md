# Three fixes of the command line made new faults

**Found by** a model that checked [those fixes](bug-0.4-blocks-deadlines-and-keys.md). These are open, and have no test.

| How it showed | Cause |
|---|---|
| With round trips of 1 s, `mute team` muted the group that had lost that title, and `block` failed. | The sync got half the timeout, and the title was then read from stale state. |
| A suspended account's keyed send was unconfirmed under a new id each time, and was never settled. | Its line took a fresh id, and the device noted nothing. |
| After an unblock, `sync` printed edits and deletions of messages that it had never printed. | It did not ask whether their target had been shown. |
