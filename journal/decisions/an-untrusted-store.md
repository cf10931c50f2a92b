# A store that is not trusted

## The problem

Testers' scripts showed that the backup believed whatever a store said, and took what it could not read for absent. Nothing below was timed. The costs are counted, and only the chosen designs were built, except where it says so.

## A shard opens, and the newest head is damaged

| Option | Verdict |
|---|---|
| Go by the head before | Old disks serve if only the damaged object shows them up. |
| Wait for the operator | Safe, but one flipped bit and an ordinary power cut would then stop a sound cluster. |
| **Repeat the heads in the receipt, and wait only if both are damaged** | Chosen. It takes no further request, and 0.6.0 never reads a receipt. |

We first had the shard wait whenever neither could be read. `a_power_cut_of_the_bucket_is_mended_long_before_the_next_scrub` then failed: a store that does not sync leaves both empty when the whole site loses power.
It may as well leave no trace of either, which no one can notice. So an object of which the store has no byte, in itself or its receipt, counts as never stored. Old disks serve then only if they lack nothing that a sound head has.

## Listings

Refusing every odd store would have locked out backups that 0.6.0 has written to one. So a listing that breaks the order or the bound is repeated without a bound, and filtered, and only naming such a store is refused.
One name can't show disorder, so the first is taken from 16. The library drops `IsTruncated` and accepts any markup, so the connector under it reads the root element itself.

## Damage that looks like an outage

MinIO answers a flipped bit with a broken body or a 503, and so does a store that limits its rate.

| Option | Verdict |
|---|---|
| Go by the error's code | It differs by store, and a broken body has none. |
| Count failures while any other request succeeds | Under a limit on the rate, some request nearly always does. |
| **Read a receipt right after each failure, and demand eight successes in a row** | Chosen. A store that has just refused for its rate refuses that too. |

## Timing by progress

A response shows progress with each frame. A request shows it only until the kernel or a proxy has buffered it, and in the tester's script all of it was buffered at once. So sent bytes add time at 50 kB/s.
Our first connector sent no body at all, since the library's `is_empty` of a request's body is inverted. The scripts showed that, and the tests with mocks did not.

## Requests of 2 MiB

Multipart uploads need parts of 5 MiB. Splitting objects inside the store's client would have made them unreadable for 0.6.0. Copies, folds and old history could simply be smaller, and a long base became a chain, which 0.6.0 reads.
A layer could not be cut into several, since its writes are not ordered by command. It got a list of further spans, which is used from version 7. Its overflow goes into packs that repeat the earlier heads, so readers and trimming need no new kind of object.
Old history now takes 2.7 times as many objects.
