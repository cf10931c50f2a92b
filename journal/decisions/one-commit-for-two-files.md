# One commit for a home's two files

## The problem
All of a device's code assumed that a commit is atomic, but the vault and the cache committed one after the other. [One result](../bugs/bug-0.4-interrupted-first-sync-hides-news.md) was hidden mail.

## Options
These were weighed on paper, and only the last was built.

| Option | Verdict |
|---|---|
| Note in the vault that the end of history is still owed. | It mends joining, and no other commit. |
| Attach one SQLite file to the other. | With a write-ahead log, SQLite does not commit attached files atomically. |
| Use one file. | The cache could no longer be deleted. |
| **Put a redo record for the cache in the vault's commit.** | Chosen. |

## The design
The vault's commit decides the transaction. If the cache then fails, the commit has still succeeded: reads see the cache's part from memory, and the next commit fails unless it can write that part first.

A record must never reach a cache that was deleted or put back. A count of commits would not do, since a rebuilt cache counts through the same numbers. So every commit of the cache stores a version, counted from a random start in each process, and the record names the one that it follows. Earlier releases would write without changing the version, so the files' format rises to 4.

## Cost
Each commit of the cache writes one more small row, and a commit to both files writes the cache's part twice. A cache takes one more commit in its life, for its first version. The vault holds that copy, encrypted like the rest, until its next commit.
