# A newcomer whose account was lost keeps a group's members from being current

**Found by** a model that tested the operator's tools. It is open.

**How it shows.** `trust-disk` loses a newcomer's whole account, and keeps its message in a group. Sends go on, but another member's `sync` still exits 4 after 35 s, while the newcomer stays away. That happened in 2 of 3 runs.

**Cause.** It was not traced. Readers probably wait for the author's facts, as they do after [a lost rotation](bug-0.4-lost-rotation-stops-a-group.md).

**Fix.** None was tried, and no test shows this form.
