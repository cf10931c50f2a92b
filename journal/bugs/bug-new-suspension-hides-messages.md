# A suspension hid later messages from a recovered device, and went untold

## How it showed

An independent model tester found both on real processes, with no fault.

- An operator suspends a stolen account, its owner recovers it, and the operator resumes it, as the manual advises. `sync` on the new device exited 0, and never printed what had been saved
  between the recovery and its first connection after the resume.
- A running `watch` said nothing when its account was suspended, so its last word stayed `ready`. After the resume, `status` said `current: false` in up to half of its answers.

## Cause

A new device takes the heads of its conversations as the end of history. A suspended account was denied those, so the recovery ended without them, and the device took them after the resume.

Nothing carried a denial to the device's events. The flag that it set was cleared only by `sync`, so `status` went on answering before its own refresh had ended.

## Fix

A suspended account is given heads if it asks for no entries with them. A device asks so only until it knows where history ends, and a recovery waits for that.
Such an answer makes no device current, since no pushes follow it. The next question asks for a backlog, and is denied.

A device that has been caught up warns once of each suspension, and `watch` says `offline` until it has caught up again. The first whole answer clears the flag.

We weighed ending history by the store's time at the recovery. Entries' times come from different nodes' clocks, so that could still hide a message.

**Cost.** A new device's first sync takes one more round trip. A suspended account can learn how long its conversations are, and when they last grew.

## Tests

Both tests in `crates/sim/tests/cluster/suspension.rs` fail without the fix. The tester's two scripts pass with it.
