# Bug 55: small calls caused work that no limit counted

## How it showed

One burst of 1,024 calls on one connection took gigabytes (`Secrets`), stopped others' reads for a minute (`Proof`), or
had their sends refused (`Register`). And 1,000 offers behind a sign-in that failed were all stored, where a guest may
make 100.

## Causes

A call was counted once, whatever it led to, and the calls that a removal needs were not counted at all. Once forwarded,
a call ran even if its caller had gone. Calls behind an unanswered sign-in were charged to no one.

## The fix

- Each connection has lanes (`crates/node/src/calls/lanes.rs`). At once it runs 4 calls for its own secrets, proposals or
  facts, 4 `Removal`, 16 `Proof`, 64 `Open` or `Check`, and registrations until 1,000 accounts are under way. The rest
  wait in the session, and go with it.
- When a sign-in fails, or finds the key out or barred, the calls behind it are charged to the guest's rate.

Refusing past a limit for the whole node would have let one account have everyone refused, and a limit for the account
would have let a thief hold up its own removal. A wait on the caller's own connection does neither. The lanes are apart
so that calls to a shard that is down don't hold up the account's own.

## Tests

`one_connection_has_few_costly_calls_running` and `the_calls_behind_a_sign_in_that_gives_no_rights_are_a_guests` in
`crates/sim/tests/guards.rs`. The first counts open work. Memory and others' latency on real nodes were not measured again.

## Cost

A device with more such calls than a lane holds waits further round trips. No format has changed.

## Still open

- The lanes bound a connection. An account may have 104 connections to a node, and so about 400 large answers on their
  way. Work that a closed connection had already started still runs.
- A fence reads as much as `Open`, and has no lane, since it must keep its order among the appends. Test:
  `known_issue_one_connection_has_few_fences_running`.
- Replaying a journal with thousands of changes side by side takes quadratic time on the thread that serves all shards,
  and guests' batches are not charged for it. No fix was tried. A bound on width must not let a thief who has reached it
  have the owner's removal refused, and old logs must replay without it.
- A handshake that offers the peers' or the operator's protocol name skips the queue.
- A device keeps one key request for each generation and member, with no further bound.
