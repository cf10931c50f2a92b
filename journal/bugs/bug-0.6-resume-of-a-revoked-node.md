# `resume` said that a revoked node takes its share again

- **Found by:** a model that tested operators' procedures.
- **How it showed:** The command exited 0, though the node can never link again.
- **Cause:** It asked only the map.
- **Fix:** It refuses a revoked node.
- **Cost:** None.
- **Test:** `a_revoked_node_gives_up_its_address`. That line was written with the fix.
