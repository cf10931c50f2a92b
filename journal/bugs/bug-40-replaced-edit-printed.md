# Bug 40: `sync` printed text that had been edited away

**How it showed.** A message was edited to a secret, and edited again. A device that held both edits printed the secret
in an `edited` event, and `sync --after start` did so for as long as the cache lasted.

**Cause.** The event took its text from its own note, though messages were already printed as they now stand.

**Fix.** An edit gets a line only if it is the one that gives the message its present text. Printing the latest text for
each edit would have hidden the secret too, but with repeated lines that say nothing.

**Test.** `text_that_a_later_edit_has_replaced_is_not_printed` in `crates/cli/tests/binary/reading.rs`, which failed
before the fix.

**Cost.** A reader no longer sees how many edits it has slept through. The page's form of this bug is a separate matter.

## Attempts to break it

One secret was edited in, replied to and deleted. Another was sent, reacted to and edited away. A device that had slept,
one that already held it all and a new one each ran `sync`, `sync --after start`, `export`, `search` and `chats`. None
printed either secret. The first case passes.
