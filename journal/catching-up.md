# Catching up: the send goes first

## The problem
A sleeper must store 40,000 messages under 300 epochs in a second, and send within 100 ms. The first version
took 989 ms and 248 ms.

## What was tried
`lanternpost-lab bench sleeper`: medians of five sleepers, on a machine at a load average near 60 on 32 cores.
Each line includes those above it.

| Step | Caught up | First send |
|---|---|---|
| At first | 989 ms | 248 ms |
| Long reads wait up to 150 ms for a send that was already queued; a faster ChaCha20-Poly1305; SQLite scans compiled once | 870 ms | 122 ms |
| A page's signatures are checked in one batch | 717 ms | 92 ms |

A send needs the key records but not the messages, so it reads those alone and goes ahead. But each of its round
trips queued behind a batch of 4,096 entries and that batch's commit. Leaving the backlog alone until the send is
saved costs the backlog nothing that it would not have lost anyway.

Two guesses were wrong. SQLite was expected to dominate, and was well behind the cipher: the Poly1305 in use
called its AVX2 instructions as functions. And one signature was expected to vouch for a whole page, which it
does, except in a read of key records alone, where no two entries are neighbours on a chain.

Most of what remains of the first send is the account's own 300 facts and their secrets, which come before it.

## Getting clear of 100 ms
On an idle machine the first send took 91 to 106 ms, which is no margin. A trace of the device's thread, with its CPU time at
each frame, showed where it went. The guess had been round trips and commits; most was arithmetic.

| Step | CPU before | After | Change |
|---|---|---|---|
| 300 facts | 15 ms | 4 ms | Their authors' signatures are checked in one batch |
| Their secrets | 18 ms | 9 ms | Each secret is checked by making its X-Wing key pair. Links are now followed ahead, and the key pairs made on several threads. One call fetches them all, not two |
| Key records | 5 ms | 5 ms | Asked for beside the first copy of the send, not after its refusal, if the account has a new epoch |
| All, with commits | 52 ms | 31 ms | |

The threads move work off the device's own, and save none. Checking old epochs only when they are used would save it, but
the keyring's record of which links are good rests on that check, and so does every link that the device later writes.

Three alternating pairs of `bench sleeper`, at a load average of 55 to 75 on 32 cores:

| | First send | Caught up |
|---|---|---|
| Before | 161, 124, 107 ms | 1,457, 784, 739 ms |
| After | 75, 75, 81 ms | 706, 692, 777 ms |

## A million messages
`lanternpost-lab bench history`, 200 conversations, one run each.

| Entries in the recent lane | Recent conversations | All | Memory growth | Load average |
|---|---|---|---|---|
| 200 | 1,038 ms | 15.6 s | 23 MiB | about 50 |
| 64 | 50 ms | 9.4 s | 6 MiB | about 25 |

The load differs and other changes came between, so the two lines do not isolate the lane's length. Memory is
bounded by construction: at most 12 reads are open, 8 of them long, and what must wait is parked on disk.

With the heads [taken twice](end-of-history.md), one run at a load average near 75 took 111 ms and 13.3 s, and grew by 5 MiB.
