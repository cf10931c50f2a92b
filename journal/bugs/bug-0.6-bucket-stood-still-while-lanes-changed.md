# A backup in a bucket stood still while lanes changed

- **Found by:** a model that tested lanes.
- **How it showed:** A restore lacked 597 of 1,500 saved messages.
- **Cause:** A node with two replicas of a shard fed both to one backlog, and took whichever answered last.
- **Fix:** The writes of each replica are kept apart. Reads go to the one that leads, and only a leader that hears a majority says that it lacks a head.
- **Cost:** The second replica's last 15 s stay in memory.
- **Test:** `a_second_replica_on_the_node_neither_ends_the_track_nor_continues_its_writes`, which was written after the fix. A first test in the simulator passed with the fix switched off, so it shows only that changes of lanes lose nothing. The finder's script failed before, and holds now.
