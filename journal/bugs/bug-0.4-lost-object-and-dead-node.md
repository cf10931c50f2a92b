# With a bucket, one lost object and one dead node failed every backup

**Found by** a model that tested the operator's tools.

**How it showed.** On Garage, a backup exited 1 after 30 s, blamed the sound store, and copied none of that shard's later files.

**Cause.** A backup passes over a piece that most homes lack, and asks again later. That rule applied only to disks, so with a bucket it needed the dead node's word too.

**Fix.** The rule now applies to both.

**Test.** `a_backup_gets_past_a_lost_object_while_a_node_is_dead`.

**Cost.** None.
