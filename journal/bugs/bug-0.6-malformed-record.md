# A record with a sound checksum and a senseless row crashed a restore

**Found by** a model that tried leads, with `malformed_ledger_record_crashes_a_restore`.

**Cause.** A replay trusted every row of a record that it could decode.

**Fix.** A record is refused before it is proposed if a row's key is of no kind that a ledger holds, or is too short, or if a name's row holds no account. The values of accounts' rows are still trusted.

**Test.** `a_row_that_no_ledger_holds_is_refused_before_it_is_proposed`. It was written with the fix, and the script showed the failure.
