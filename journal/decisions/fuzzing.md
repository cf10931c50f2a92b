# Fuzzing past the signatures

Random bytes never carry a valid signature or chain hash, so a plain fuzzer tests only the first few lines of each
parser. The targets in `crates/fuzz` sign what they are given, and repair `n` and `prev`, so that the journal and the
shard see the input. They also assert more than "no panic": a frame means the same when written again, a fact gives the
same state whether it comes first or last, and every account reads back exactly what was saved for it, also from a
reopened shard.

A first run at `fbe2b30` took 66 million inputs and found nothing. Its seeds had no sign-in, proposal, page, cut or change
of admin, and nothing fuzzed what a device does with a frame once it has parsed.

## A whole device
The `device` target opens a real device from a stored snapshot and plays the store: the input is a run of answers, pushes,
pauses and sends, and entries are signed afresh with the other members' keys. Building a simulated cluster for each input
would be far slower, so one is built once, and the seeds are a recording of what it told the device. Facts are always
answered truthfully, which keeps inputs short. The device must not panic, show a message twice or keep working without
time passing, and its storage must open again.

It found a fault within three minutes, in ten inputs with one cause. An entry that named an unknown epoch of the reader's
own account made the device fetch its facts again on every answer, for ever: 1,808 calls in 10 simulated seconds. Fetches
of a contact's facts backed off, but one's own went by another path. They share the pause now, and
`an_entry_that_names_an_unknown_epoch_of_ones_own_account_starts_no_busy_loop` is the test. The simulator had missed it
because its checks are about what is shown, not how much is asked.

## Longer runs
Ten minutes of libFuzzer on two cores each, at `7167b79`, from the corpus of the shorter runs, with overflow checks and no
sanitizer:

| Target | Inputs | Findings |
|---|---|---|
| `frames` | 81.6 million | None |
| `facts` | 10.3 million | None |
| `entries` | 7.2 million | None |
| `device` | 230,000 | None |

At `011045b`, eight minutes on six cores each, from the seed corpus, gave 396, 47, 37 and 1.4 million inputs, and no finding.

`device` manages only about 380 inputs a second, so its search is shallow, and it can't encrypt new messages. Not fuzzed at
all: frames between nodes, files on disk, the opening of a fact's seals and links, and the app's notes inside a message.

## The parsers added since 0.3.0
A model went through the changes since `ed98e36` for parsers, by searching for their usual names and calls. Four kinds had no target.

| Target | What it parses | What it asserts |
|---|---|---|
| `groups` | A group's facts and title, and runs of changes that cross | Members have an admin, and another order gives the same state. |
| `links` | Links, fronts' addresses, invitations and a front's preamble | Each link and address means the same once written again. |
| `messages` | A message's plaintext: its sequel, content, amendment, disclosure and mentions | The parsers agree with each other. |
| `commands` | A shard's commands, also in the formats of 0.2.0 and 0.3.0 | Little more than that none panics |

`links` found a bug within two minutes. The punctuation that people put around a link was also trimmed from its front, so `https://[2001:db8::1]` lost its bracket, and the link was refused. Only the terms that can end a link are trimmed now.

Some parsers still have no target. They are derived by serde or minicbor, or are one call of a library: rows on a device's or node's own disk, a backup's files, and `X-Forwarded-For`. The one exception is the checksummed record of fixed size in a backup's list of pieces.

## Profiles and detours
Two more targets came with those features. `notes` parses the app's notes, and asserts that no display name has an `@` or a control code. `gateways` parses what nodes' gateways and shards say to each other. It also reads each byte as a step for four nodes, and asserts that no detour skips, repeats or reorders a frame.

Each target then had five minutes on one core of a busy machine, with overflow checks and no sanitizer. None found anything. The code was `839a508f`, but for `facts` and the second run of `gateways`, which came after policies were dated and detours were kept to members.

| Target | Millions of inputs | Target | Millions of inputs |
|---|---|---|---|
| `attachments` | 10.9 | `links` | 7.6 |
| `commands` | 28.3 | `messages` | 15.2 |
| `entries` | 1.3 | `notes` | 4.8 |
| `facts` | 4.2 | `peers` | 6.4 |
| `frames` | 13.9 | `pieces` | 27.8 |
| `gateways` | 9.3 and 7.9 | `signals` | 1.0 |
| `groups` | 5.7 | | |

**A target that tested nothing.** Between those two runs, `gateways` missed a planted fault that let a detour skip a frame. Detours had just come to need a list of the cluster's members, and the target gave none, so none opened. A run of 11 million inputs in that state counts only for the parser.
With the list, the fault was found in 7,311 inputs, and a test now shows that a frame gets through.

## The edge, buckets, old history and operators
The edge had no target, although any caller reaches its cutting of TLS records. `sockets` sends plaintext through a real handshake, spoils a byte, and asserts that only what was sent comes out, and that its WebSocket messages don't depend on how it is read.
`fronts` gives raw HTTP/2 to a node's end of a link, and asserts only that it comes to rest without a panic.

Each of these had 150 s on one core of a very busy machine, from its seeds, with overflow checks and no sanitizer. Only our own crates reported coverage, so the search was blind inside `h2` and `rustls`. None found anything. The code was about `5411993e`.

| Target | Millions of inputs | Target | Millions of inputs |
|---|---|---|---|
| `audit` | 0.56 | `gateways` | 1.4 |
| `buckets` | 0.33 | `history` | 12.6 |
| `commands` | 6.7 | `links` | 2.8 |
| `frames` | 3.1 | `peers` | 1.6 |
| `fronts` | 2.9 | `sockets` | 0.025 |

`sockets` pays for a handshake with each input, so its search is shallow.
