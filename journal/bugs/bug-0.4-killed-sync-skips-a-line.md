# A killed sync skipped a message in silence

**Found by** the project's own review, and reproduced by a model that checked a record of requests against every promise.

**How it showed.** `sync` was killed in the middle of a long line. The next one exited 0, and neither printed nor named that message.

**Cause.** A line counts as shown just before it is written, so that no two readers print it. Nothing recorded that the writing had ended.

**Fix.** Each reader locks a file in `printing/`, and notes there the line that it is writing. The next reader names, in a `missed` event, any line in a file that no one has locked. Printing it again could show a message twice.

**Cost.** Each line takes two more writes, which are not synced. A line that was written just before the kill may be named too.

**Test.** `a_line_whose_reader_dies_is_named_until_that_is_told`.
