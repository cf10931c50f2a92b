# A ledger that moved while its follower was down passed for whole

**Found by** a model that tested backups, with `ledger_moved_while_its_follower_is_down`. An operator who had missed the move restored the follower's folder with no warning, and a removed phone read on.

**Cause.** Only the nodes wrote the mark that names the next ledger, and they write to a folder only through its follower.

**Fix.** If the nodes don't reach the folder, the command that moves the ledger writes the mark itself, once the nodes have taken the new word. If it can't write there either, it refuses, and changes nothing.

**Cost.** A ledger whose folder is lost must be retired before another is named, as the runbook already said.

**What is left.** Three moves leave no mark until the nodes reach the old ledger again. One is from a bucket that is down, which is how a store gets a new address. One is to the same path on another machine, for which the first follower must stop. The third is a command that is killed between the word and the mark. See [what can't be known](../decisions/finding-the-ledger.md#what-cant-be-known).

**Tests.** Those in `ledger::leaving`. They were written with the fix, and the script showed the failure.
