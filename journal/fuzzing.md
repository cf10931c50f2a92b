# Fuzzing past the signatures

Random bytes never carry a valid signature or chain hash, so a plain fuzzer tests only the first few lines of each
parser. The targets in `crates/fuzz` sign what they are given, and repair `n` and `prev`, so that the journal and the
shard see the input. They also assert more than "no panic": a frame means the same when written again, a fact gives the
same state whether it comes first or last, and every account reads back exactly what was saved for it, also from a
reopened shard.

Ten minutes of libFuzzer on each, at `fbe2b30`, without a sanitizer:

| Target | Inputs | Findings |
|---|---|---|
| `frames` | 55.7 million | None |
| `facts` | 5.4 million | None |
| `entries` | 4.9 million | None |

The wire format and the store have changed since, and only the seeded mutations in the tests have run on those changes.
A device's handling of hostile entries is not fuzzed; the simulator's lying store is what covers it.
