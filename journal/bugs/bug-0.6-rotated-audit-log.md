# Rotating the audit log let a revoked operator back

- **Found by:** a model that tried public bug reports.
- **How it showed:** After logrotate and a restart of all nodes, a revoked folder revoked the founder.
- **Cause:** `audit.jsonl` was the only list of revocations.
- **Fix:** Every holder also keeps that part in `standing.list`. A node fills it at its first start.
- **Cost:** A second small write for each revocation.
- **Test:** `a_revocation_outlasts_the_rotation_of_every_nodes_audit_log`, `who_counts_outlasts_the_trimming`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
