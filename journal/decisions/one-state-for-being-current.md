# One state for being current

**The problem.** Whether a device was current was spread over seven types. The session kept whether the account was suspended, the conversations whether that had been told, and the app rebuilt a state from five events and the text of a warning.
Whether the heads were known was kept twice, and the copy was a flush behind.

**The design.** There are two owners, and neither has a clock or a connection.

- `Listing` knows whether the store has listed every conversation since pushes were last interrupted. A part that needs a fresh list says so there, and it takes effect at once.
- `CatchUp` takes the account's standing, the conversations' progress, and three typed causes: a suspension, a quarantine and silent shards. It decides one `SyncState`.

`Behind` is a state of its own, beside `CatchingUp`, because a `watch` that lags is not offline. A lag of under a second is not told, since every push that needs facts makes one.
The events `Current`, `Holding` and `Behind` were going to be deleted. The library's manual promises them, so they are now derived from the state.

A suspension that any call meets now has the conversations listed again. Only a listing shows that it has ended, and before, nothing asked for one.

**What was left.** The account's flows still wait on a snapshot that holds only just after a flush. Reading the machine directly would let an answer that arrives between a push and its flush see an old "caught up".

## A `ready` that came too early

In one soak, `watch` said `ready`, with nothing listed as held, 0.3 s before it showed a message whose sender was being removed. Its record is gone, so we read the code for a way to get there.
`watch` syncs, and then asks what is held. The report on a chain was dropped as soon as its first entry was accepted, although the next might wait for something else, and a new report takes at least half a second.
In between, the list was empty and a message was hidden. The simulator shows that, and a conversation is now released only once all that it held has been shown. We can't prove that this was the soak's cause.

The same soak's `watch` lacked groups' messages after restores. We found no cause besides the quarantine that we could show: 400 new seeds each of `rollbacks` and `aftermath` pass.
By reading, a restore has conversations read again, which in 0.5.0 met [the stall on old hints](hints-without-calls.md).
