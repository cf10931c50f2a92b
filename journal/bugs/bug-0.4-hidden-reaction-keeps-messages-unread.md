# After an unblock, a send leaves printed messages unread

**Found by** a model that tested the command line's answers. It is [fixed in 0.6.0](../decisions/shown-is-read.md).

**How it shows.** The last entry that a block hid is a reaction or an edit. After the unblock, `history` prints the hidden messages, and a send leaves them unread. That ended 7 of 70 random stories. A second `history` and send marks them.

**Cause.** It was not traced. By reading, the span of hidden entries includes reactions and edits, and a send wants its last entry to have been listed. But `history` notes only up to its last post.

**Fix.** None was tried, and no test shows it. Leaving reactions and edits out of the span, as is done for missed messages, may be enough.
