# A long audit log stopped reaching the ledger

- **Found by:** a model that tested large sizes.
- **How it showed:** With 11,000 lines, no new line reached the bucket after a restart, and a restore brought a revoked operator back.
- **Cause:** The whole listing had 5 s, and nothing was written until it had succeeded.
- **Fix:** A store times each page. The lines that decide who counts have a task of their own, and a short folder of their own, `standing/`.
- **Cost:** Each such line is stored twice.
- **Test:** The finder's script, which takes minutes. The project's own tests have no log that long.
