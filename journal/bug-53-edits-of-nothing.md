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

**Still open.** The number of an account's own settings has no bound, so a thief with one of its devices who writes some ten
million could make the head row too large. No stranger can.
