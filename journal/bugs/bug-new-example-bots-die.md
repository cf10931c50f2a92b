# The example bots died where the manual says that they carry on

## How it showed
An independent model tester found two forms, on real processes.

- A bot whose home had no cache was started while no node answered. It ended at once.
- A restore lost an answer that was in doubt, and the bot was then taken out of that group. The Python bot ended at every start, and answered no one.

## The cause
Both bots began by asking for the account's status, which is made from facts in the cache.

The second form came with [sends that stay unconfirmed for good](bug-new-shown-send-called-refused.md). The Python bot left every unconfirmed answer to its next start, where the repeat was unconfirmed again.

## The fix
The Rust bot asks `joined`, which needs only the vault. The Python bot repeats `status` for as long as that exits 4, and gives up an answer whose line has a `code`. The manual now says so where it advises a repeat.

## The tests
`crates/ui/tests/bot.test.js` runs the Python bot against a script that plays the command line, and both of its tests fail on the old bot. The Rust bot has no test. It was run by a script, on real processes.

## What it cost
The Python bot no longer prints the lines of its sends. The Rust bot now ends with an error if its device is known to be removed when it starts.
