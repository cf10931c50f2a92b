# A store's listings were trusted

- **Found by:** a model that tried public bug reports.
- **How it showed:** Unsorted listings restored an old state. With `start-after` ignored, trimming deleted the backup. A listing that was cut short passed for whole, and a proxy's page for an empty one.
- **Cause:** The library checks none of this, and one name was asked for and taken for the least.
- **Fix:** Each page is checked, a store that breaks the order is listed whole, and an unfit store is refused when it is named. See [the decision](../decisions/an-untrusted-store.md).
- **Cost:** Finding the first name asks for 16. Naming a bucket leaves 20 empty objects there.
- **Test:** The tests in `crates/server/src/s3/tests.rs`. It was written after the fix, and was not run on the old code. The finder's script failed before, and holds now.
