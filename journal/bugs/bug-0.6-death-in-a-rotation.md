# A node's death in a rotation left no way on

- **Found by:** a model that tested operators' procedures.
- **How it showed:** `rotate` said to remove the node, `remove` to add one, and `token` to rotate. The founder's `invite` failed too.
- **Cause:** The errors named a step that three nodes can't take.
- **Fix:** They name `revoke-node`, which needs no spare node. The founder signs invitations with her own key meanwhile.
- **Cost:** None.
- **Test:** `a_replacement_is_finished_without_a_node_that_has_died_in_it`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
