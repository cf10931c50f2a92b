# A new member never opened a group with a long history on a slow line

**Found by** a model that tested large sizes.

**How it showed.** With 4 MB of facts at 2 Mbit/s, eight `sync`s each fetched the same 2.5 MB and exited 4. With 4,500 epochs, a stranger's first `send` took five tries.

**Cause.** Pages of a group's facts were kept only in memory, and no page of facts or secrets counted as progress.

**Fix.** The cache keeps each page under the cursor that it follows. A later process takes those again through the same checks, and asks the store for the rest, which starts afresh if its list has changed.
Pages are sized to the line, and [their time is given back to the open commands](../decisions/large-things-on-slow-lines.md).

**Cost.** A long list is written twice. On a fast line it takes two or three more round trips, while its pages grow from 64 KiB.

**Tests.** `one_sync_gets_a_long_history_of_changes_through_a_slow_line` and the two after it. They were written with the fix, and the tester's script failed before it and holds now.
