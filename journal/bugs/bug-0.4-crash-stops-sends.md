# After a crash, one shard's outage stopped all of a device's sends

**Found by** a model that tested the browser, [for pages](bug-0.4-reload-stops-sends.md). The command line and the library had it too.

**How it showed.** An idle `watch` was killed, and one group's shard went down. A send to another group was refused.

**Cause.** A home that has crashed looks like [a copy of a running one](../decisions/copies-of-a-home.md), which may have forgotten messages on any shard.

**Fix.** Something outside the home can tell them apart. Each rest between sends gets a new id in the vault, and the runtime keeps it in a file in `/dev/shm`, which it clears before a message leaves. A home that holds the same id knows all that it has sent, and counts as stopped.
An older copy holds another id, and a disk that is put back has no such file. The account's shard still checks the sender session.

| Option | Verdict |
|---|---|
| Go by the vault's inode | `cp` over the old file keeps it, and so does a snapshot of the disk. |
| Keep the note in the temporary folder | A snapshot could hold it together with the home. |
| Count a kill during a send too | That message may be saved, and the next would have no hint to it. |

None of those was built.

**Test.** `a_crash_counts_as_a_stop_only_for_the_home_that_was_last_at_rest`. The file was checked by a script on real processes, in which the crashed home sent and an older copy in its place did not.

**Cost.** Two writes to memory for each burst of sends, and a row in two of its commits. We did not time it. A killed process leaves a file of 8 bytes until its home is next opened, or the machine restarts.

**What is left.** The wait stays after a kill during a send, after a reboot, in a browser, and on systems other than Linux.
