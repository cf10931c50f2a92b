# A file that was sent across `trust-disk` made a whole backup fail `verify`

**Found by** a model that tested the operator's tools.

**How it showed.** `verify` and `restore` said that a backup had never copied a piece, although it had every saved file.

**Cause.** The check counted a file as sent once its message was in the log. After a new era the shard refuses that message, and leaves the upload out of its file log.

**Fix.** A logged message counts only if its upload is of the era in which it was logged. The terms of the log tell whether `trust-disk` came before it.

**Test.** `a_backup_needs_no_upload_that_a_new_era_had_ended_before_its_message_came`.

**Cost.** Files whose messages were logged between two runs of `trust-disk` are not checked against those messages until their shard is copied again. Their listed pieces are still read.
