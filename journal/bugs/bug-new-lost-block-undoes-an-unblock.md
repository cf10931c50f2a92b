# A block that a restore lost undid a later unblock

**How it showed.** The outside check found it, with seed 3302. A restore lost a block that only the phone held. The laptop
ran `unblock`, which exited 0. Then the phone connected and gave its block back, and `sync` never printed that account's
messages.

**Cause.** The laptop saw no block, so it saved nothing. A setting that is given back keeps its old place, and loses to
any later one, but there was no later one.

**Fix.** `block`, `unblock`, `accept @NAME`, `contact add`, `contact remove` and `safety --verify` save the standing that
they print, even if the account has it already. Doing so only after a restore would miss a rollback that the device has
not noticed.

**Test.** `a_block_that_a_restore_lost_does_not_undo_a_later_unblock` in `crates/cli/tests/binary/restore.rs`.

**Cost.** Such a command now writes one message, and can be refused like any send. The standing that it prints outranks
every lost one, so `unblock` also undoes a lost `contact add` of that person.
