# Light devices

## The problem

Real devices needed more than 20 cores to play the daily peak, and 1.1 MB for each account. On one 32-core machine, all six runs at
the full rates were void, with lags of 65 to 282 ms. Dormant accounts filled the store, but could take no part in the traffic.

## The design

An account is light or real as a whole, and both kinds share conversations, the schedule, the record and the checker.
[The lab's page](../docs/lab.md#light-devices) says what a light device does, and has the current figures.

| Choice | Instead of | Why |
|---|---|---|
| Users who change their devices or groups are real. | Light versions of six operations | Those would be a second account logic. Light contacts still pay for each change, with fetches and key records. |
| A reader compares an entry's hash with that of the copy which was signed, or first verified. | Decrypting on every device | It covers every byte, and needs no journal of the sender's. Real devices show that the bytes decrypt. |
| The client's session and link, through `bare` in its `testing` feature | A dialler of the lab's own | Standbys, pings and failover are much of a node's load, and must not drift from the product's. |
| The dormant accounts' enrolment and key records | New code | They already made real accounts with no device. |

None of the alternatives in the middle column was measured.

Two things are written twice, since the client's versions rest on its database: the choice of hints, and when to read or fetch.
If the client changes those, compare `answers` again.

## What failed, and wrong guesses

- Compiling the client's private files into the lab by path worked for the session, but not for the link, which uses private
  constructors of errors. A copy of the link ran, and was dropped for `bare`.
- The first comparison had 711 calls to begin a run, against none from real devices. The guess was that a device begins its run at its
  first send. Real ones had all done so during setup, and now light ones do too.
- It also had 275 stale entries against 10. A founder's device did not know the end of its own chain, since setup had written its first key
  record for it. Neither mistake caused a violation, so only the counts showed them.
