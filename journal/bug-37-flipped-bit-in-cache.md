# Bug 37: one flipped bit in the cache silently dropped messages

**How it showed.** With one bit flipped in `cache/cache.db`, `export`, `history` and `sync` exited 0 with a few messages
missing. Of 250 random flips, 6 did that.

**Cause.** Each value is authenticated together with its key, but SQLite finds rows through an index that holds a second
copy of each key. A flip there misleads the search, and "no such row" was believed. `Feed::read` skipped a message that
it listed and could not find, and a lost page of the app's index read as an empty one.

**Fix.** A binary search that a damaged key has misled ends right beside that key. So after a miss, and at both ends of
a scan, the storage compares the neighbouring keys of the index with the keys in their rows. That covers every table of
both files. Besides, a listed message that is missing now counts as damage, unless `keep_messages` is set. The error says
that moving the cache folder away mends it.

**Options.**
- `PRAGMA integrity_check` at each start reads the whole cache, for every command.
- Checksums on pages would catch every flip. They need a SQLite VFS, which means unsafe code, and a migration of each file.
- The check in `Feed::read` alone would have left the app's index, the senders' chains and the shown ids unguarded.

**Test.** `a_flipped_bit_in_a_key_never_hides_a_row` in `crates/client/src/storage/tests.rs` flips a bit in every copy of
each of 400 keys. It failed before the fix.

**Cost.** Two more look-ups for each miss and each scan. No format changed.

**Still open.** A flip in the structure of an index page, such as its count of cells, can take a key out whole, and its
neighbours are then sound. In 5,000 flips at random non-zero bytes of a file of 300 rows, 2 hid a row from the storage's
reads. If that row is a message, `Feed::read` notices. If it is any other, nothing does.
`known_issue_a_flipped_bit_in_a_pages_count_of_cells_hides_a_row` shows that.
