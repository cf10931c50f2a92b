# A revocation on half of the nodes was called done

- **Found by:** a model that tested operators' procedures.
- **How it showed:** Two of four nodes had it, and the other two later obeyed her.
- **Cause:** `>=` in place of `>`.
- **Fix:** Done means more than half.
- **Cost:** A cluster of two needs both nodes for a revocation.
- **Test:** `a_revocation_on_half_of_the_nodes_is_not_done`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
