# Bug 53: a blocked stranger's edits stopped all of an account's reading

**How it showed.** A changed client sent 16,000 edits of 64 KiB, each naming a message that did not exist. Every command
that reads then failed with "string or blob too big", even after the cache had been rebuilt.

**Cause.** A page of the index is one row. It kept each account's latest edit for every id that was named, with its text.

**Fix.** A page keeps an edit's text only if its message is there and is that account's. Of marks that name no message,
it keeps one for each place, kind and account. When a message comes after its edit, as on a new device, the text is read
again from the history. So a page holds at most two texts for each of its 256 places. In the index's head row, names and
labels are bounded, and entrusted shares have rows of their own.

**Option.** One waiting edit with its text for each place and account would allow 16 MiB an account, and 60 accounts in one
group could still reach SQLite's limit.

**Tests.** `marks_that_do_not_count_leave_a_page_small` in `crates/app/src/index/page.rs`, and for the second reading,
`an_edit_that_loads_before_its_message_still_counts` in `crates/cli/tests/binary/reading.rs`.

**Cost.** One more read for each message that loads after its edit. If an account names one place with two ids before the
message has come, devices can differ on its own mark.

**A thief's settings.** The number of an account's own settings had no bound, so a thief with one of its devices could
make the head row too large in the same way. The index now keeps the latest 100,000 of each kind, which is under 80 MB.
Keeping the first ones instead would have let the thief stop the owner from ever blocking anyone again. A flood can push
out the owner's older settings, but a thief could already overwrite those. The index is folded anew once, since an
accepted chat now has its setting's place. The test is
`a_flood_of_settings_stops_growing_the_index_and_later_ones_still_count` in `crates/app/src/index/tests.rs`.

## Attempts to break it

The page's code was read for other things that grow: reactions, deletions, marks on later places and authors. Each is
bounded for a place and an account. The first case's gigabyte of edits was not sent again.
