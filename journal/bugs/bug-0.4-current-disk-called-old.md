# A current disk was taken for an old one

**Found by** a model that tested replication. After a power cut one node started without its disk, and after the next it had it again. All shards then waited for `trust-disk`.

**Cause.** The runs on the two disks took the same number of incarnation. A clash ended both, under whichever disk's random id was higher. If that was the real disk's, the node read it as proof that this disk had done things which it no longer showed.

**Fix.** A clash between different disks names neither. The node still begins a new incarnation and asks its peers. The marker is above every real id, so nodes of 0.4.0 pass it on unchanged.

**Test.** `a_current_disk_serves_after_a_boot_without_it` was expected to fail. The fix costs nothing.
