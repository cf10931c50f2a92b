# A quarantine waits for an abandoned link, and is warned of after its end

**Found by** a model that checked [the stricter quarantine](bug-0.4-quarantine-ends-too-early.md). These are open, and have no test.

| How it showed | Cause |
|---|---|
| An abandoned link held its account and its groups. | It may have connected after the backup, so it must be awaited. The refusal names no device. |
| A reloaded page warned of a quarantine that had ended. | It was not traced. |
