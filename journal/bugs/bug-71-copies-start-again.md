# Bug 71: a copy started again at each pause, so a large rebuild might never end

## How it showed

In 0.2.0, a copy began from nothing after any pause of 0.45 s, new leader or broken link. By reading, it also began again
for ever if `copy_bytes_per_s` was so low that a copy waited over 30 s for its next turn.

## The cause

The receiver threw away what it had whenever a copy was broken off.

## The fix

The first version of 0.3.0 had fixed it. The receiver keeps a partial copy through new senders and restarts, and
[asks only for what it lacks](../../crates/replica/README.md#copies). A copy that waits too long is still broken off, but the next
builds on it.

One form was left: a read that failed on the receiver, for any reason, counted as damage and threw the partial copy away.
That went with [bug 1](bug-01-failed-read-in-apply.md).

## Tests

In `crates/replica/tests/sim/copies.rs`: `a_copy_resumes_after_a_pause_a_restart_and_a_new_leader`, and the new
`copies_end_however_low_their_rate_is`, which passed at once. `a_copy_resumes_after_its_receiver_has_failed_to_read`
shows the form that was left.

## Cost

A copy that resumes first compares what the receiver has, at 4,096 keys or 128 logs a round trip. A link that broke more
often than that comparison takes still kept a copy from ending. Over a link with a round trip of 140 ms that broke each second,
a shard of 5,000 keys was copied in 4 s, and one of 20,000 had not been after 120 s.

A receiver could already go on from where it stopped, if it was offered the very same state. So the sender now keeps that state for 30 s, and offers it again, with no new message.
`a_copy_ends_although_its_link_breaks_before_all_that_it_has_is_compared` shows it. The cost is that the state's files and the log since then stay for that long. A new leader still compares from the start.

## Attempts to break it

A model review found [tuning in the wrong unit](bug-new-tuning-in-the-wrong-unit.md), and
[copies that others held up](bug-new-copy-held-up-by-another.md). Both kept a rebuild from ending, and both are fixed.
