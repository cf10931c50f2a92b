# When the first command on a home ended, the others were refused

**Found by** a model that checked the promises.

**How it showed.** `watch` was ended while an approval on the same home waited for the ledger. For 10 s, a bot's sends there were refused.

**Cause.** The owner stopped listening and reading, and only then waited for the calls that no other process can repeat.

**Fix.** It waits first, and serves everyone meanwhile. The hand-over begins once no such call is open.

**Cost.** If such calls keep coming, the first command can take 20 s to end, where it took 10.

**Test.** `an_owner_that_stays_for_one_request_serves_the_others_meanwhile`. It was written with the fix, and the tester's script failed before it and holds now.
