# An envelope that lets versions mix

## The problem

Frames were postcard, which has neither tags nor lengths. Any new field broke old readers, and one unknown kind of entry would have disconnected an old device whenever it
fetched that page. Signatures covered a re-encoding of the body, so an unknown body could not even be checked. The upgrade to 0.3.0 had to stop every node and refuse every device.
[The wire format](../../docs/wire.md) describes the result.

## Choosing the library

`scripts/envelope-bench` at `2c197a6` times the frames of a send and of a connection. Each cell is bytes, then nanoseconds to encode and to decode. They are the best of 903 rounds in three runs
of a release build, on a Xeon that was busy with other work, where medians were up to 1.7 times as high.

| Frame | postcard (0.3.0) | minicbor | prost |
|---|---|---|---|
| Append of 140 bytes | 388; 221, 399 | 412; 129, 547 | 415; 287, 396 |
| Its answer | 56; 94, 86 | 72; 74, 241 | 63; 79, 103 |
| Its push | 394; 227, 375 | 424; 132, 514 | 426; 316, 406 |
| Append of 64 KiB | 65,785; 2,295, 2,190 | 65,814; 2,094, 3,829 | 65,815; 2,041, 380 |
| Sign-in | 132; 78, 105 | 142; 52, 181 | 141; 87, 116 |
| 20 heads | 715; 739, 783 | 863; 472, 1,419 | 872; 1,285, 1,642 |

The minicbor column is the product's own code, with all its checks. The prost column is flattered: it leaves out the enums' nesting, and the conversion to the protocol's types.

On the three frames of a send the two are within 4% of each other, and 0.2 µs behind postcard. Checking the entry's signature by itself takes 45 µs. So speed did not decide.
We chose minicbor because it derives on the existing types. prost needs a second set of types with conversions, drops the bytes of an unknown variant, and reads a missing field as zero, which is the fault that we were removing.

## What each later change gained

| Change | Before | After |
|---|---|---|
| Writing the payload in place, and leaving room behind it, to encode 64 KiB | 6.8 to 13.5 µs | 2.1 µs |
| The limit on nesting, through minicbor's `Decoder`, to decode an append | 416 ns | 897 ns |
| The same limit, from the values' heads alone | 897 ns | 547 ns |
| Hashing the payload by itself, for an entry's hash | 713 ns | 889 ns |

The gateway hashes an entry once, and the hash travels with the command. An entry in memory holds its parsed body, and keeps the payload too only if encoding the body would give other bytes.
So a ciphertext is held once, and no code can change a body and leave a stale payload beside it. The price is one comparison on decoding, which is about 1.6 µs for 64 KiB.

## Agreeing on a version

A first `Hello` would add a round trip to every connection, or else be sent ahead and prove nothing. A version in ALPN is out of a browser's reach. One byte in each frame, and the active version in `Welcome`, cost neither.

## Unknown kinds of entry

| Option, for what happens after an update | Verdict |
|---|---|
| Read the conversation again from its start | It needs the network, downloads all history, and goes through the code for forks. |
| Drop what follows a stop, and move the cursors back | A page in flight would move them forward again. |
| Keep the payload in the placeholder, park what follows a stop, and put off the effect of key records | Chosen. It reuses the placeholders of missing keys, and the holds. |

Two things had to go on despite a stop. A sender's later messages elsewhere hint at the stopped ones, so they would all have waited. Such a hint is now treated like one to a lost message.
And a removal needs a cut in every conversation, so cuts are still written and read.
A store that lies could stop a conversation for good with one push, so the device reads that place again at each connection, and goes on if another entry is there.

Nodes refuse unknown fields in entries as well as unknown kinds. An entry is stored for good, so an invented field would gain a meaning, or fail to parse, in the release that defines it.

The made-up next version is chosen at run time, since a feature flag would have CI build everything twice. Its additions are not declared in the protocol's types, so an ordinary program meets them as it would real ones.

## Rows of earlier releases

The fields that 0.3.0 had added to a home's rows were read with `unwrap_or_default`, so any error passed for an old row. Now a row that ends exactly before one of those fields is completed with zeros, and any other error fails the command.
We did not rewrite the rows on opening, since that would take time in proportion to the history.

## Wrong guesses

- We took the start of a push's frame to be the same for all its readers. minicbor leaves out a last field that is `None`, which changes the array's length, so the second reader got a broken frame. The hints now come last.
- minicbor's derived code takes an unknown variant inside an `Option` for `None`. Such fields go through `cbor::option`.
- We first accepted only rows that end where 0.2.0's did. One of the kept fixtures then failed to open, since it has some of the added fields.
