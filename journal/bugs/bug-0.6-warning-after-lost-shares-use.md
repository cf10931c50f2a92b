# The warning after a lost `shares use` can be wrong

**Found by** a model that tested restores.

**How it showed.** With three or four devices, it said "your other devices are still in", although they were barred again.

**Likely cause.** The warning may not look at whether [the repeated request](bug-0.6-recovery-lost-at-a-restore.md) has barred them. This was not traced.

**Still open,** and it has no test.
