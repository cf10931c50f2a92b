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

## What is open

All of this was measured at `f60701e7`, on 32 vCPUs with six nodes unless stated.

- `light-peak` set up in 74 s and played its 70 s. A limit of 255 s on the benchmark then ended it with no report, although the drain alone
  may take 300 s. It logged no warning. It is not known whether the nodes were still behind, or a device of either kind was stuck.
  At `--scale 0.04`, on a busy machine, the same file drained in 5 s with no violation.
- At that scale, with its three faults, light devices got 1,523 pages, 609 states of conversations and 98 failures. Real ones got 2,291, 955 and 367,
  in a run that was void. The five commonest kinds of answer were within 6%. So light devices seem to press a failing cluster less.
- Of 100,000 accounts, enrolment took 62 s. About 70% of them had opened their conversations when the same limit ended the run.
  By extrapolation, two million need 20 minutes for accounts and 90 for conversations. Opening only the conversations that a run touches would
  shorten that, but would shrink the store too.
- The generator's CPU only halved, while its memory fell to a sixth. It has not been profiled.
- The size of a resting device was not measured by itself.
- Nearly half of all calls in a short run fetch facts, from real devices too. A likely cause is the first message of each author in a group of over 32.
  A longer warm-up would then change the mix.
