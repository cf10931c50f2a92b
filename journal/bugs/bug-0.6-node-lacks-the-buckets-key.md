# A new or returning node lacked the bucket's key

- **Found by:** a model that tested operators' procedures, and one that tested the ledger.
- **How it showed:** A node whose token a named operator had made, or that had been away while the key was replaced, stopped its shards' changes and backup.
- **Cause:** Only the folder that had named the bucket had the key, and it compared places and not keys.
- **Fix:** The key is a [recorded setting](../decisions/recorded-settings.md), which nodes get from tokens and from each other.
- **Cost:** Naming a bucket takes one more round to the nodes.
- **Test:** `a_node_gets_the_key_to_a_bucket_that_the_maker_of_its_token_never_had`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
