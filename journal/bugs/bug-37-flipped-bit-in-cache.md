# Bug 37: one flipped bit in the cache silently dropped messages

**How it showed.** With one bit flipped in `cache/cache.db`, `export`, `history` and `sync` exited 0 with a few messages
missing. Of 250 random flips, 6 did that.

**Cause.** Each value is authenticated together with its key, but SQLite finds rows through an index that holds a second
copy of each key. A flip there misleads the search, and "no such row" was believed. `Feed::read` skipped a message that
it listed and could not find, and a lost page of the app's index read as an empty one.

**Fix.** Each file has a second index of its keys. A row counts as absent only if both indexes say so, and a scan must
find the same keys in both. One flipped bit damages only one of them. Besides, a listed message that is missing counts
as damage, unless `keep_messages` is set. The error says that moving the cache folder away mends it.

**Options.**
- The first fix compared the keys beside each answer with their rows, since a misled search ends right beside the
  damaged key. That caught every flip in a key. But a flip in a page's structure, such as its count of cells, takes a
  key out whole and leaves sound neighbours. Of 5,000 random flips in a file of 300 rows, 2 hid a row.
- `PRAGMA integrity_check` at each start reads the whole cache, for every command. So would a stored digest of the keys.
- Checksums on pages would catch every flip. They need a SQLite VFS, which means unsafe code, and a migration of each
  file.
- The check in `Feed::read` alone would have left the app's index, the senders' chains and the shown ids unguarded.

**Tests.** In `crates/client/src/storage/tests.rs`, `a_flipped_bit_in_a_key_never_hides_a_row` flips a bit in every copy
of each of 400 keys. `a_flipped_bit_in_the_structure_of_a_page_never_hides_a_row_or_brings_one_back` flips each bit of
the first 16 bytes of every page but the schema's. It replaces the test that was expected to fail.

**Cost.** Each new row is entered in two indexes, and each miss and each scan reads both. A cache of 20,000 short
messages grew from 6.7 to 7.6 MB. A home of version 0.2.0 gets the index when it is first opened, which reads it once
and needs that much room.

## Attempts to break it

The first fix fell to flips in a page's structure, as above. A home that version 0.2.0 wrote, with 3,000 messages, an
edit, a deletion, a reaction, a block and a verified contact, gave the same `export`, `chats`, `contact list` and
`search` afterwards, with the cluster stopped. One whose process had been killed exported the same texts. The first case
passes.

Thirty copies of a home of 0.2.0 with 20,000 messages were each killed up to three times while they were first opened.
Ten were left between the steps, with the index or the new format number in one file only. All passed SQLite's own check,
and then gave the whole history and the block.
