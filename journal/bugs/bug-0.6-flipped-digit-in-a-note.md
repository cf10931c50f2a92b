# One flipped digit in `ledger.json` lets an old disk serve

**Found by** a model that tested restores.

**How it showed.** With that damage and a data folder from before the ledger, a removed device saved a message. The sound twin was overwritten. It failed in four runs of four, and fails in 0.6.0 too.

**Likely cause.** `read` in `twin_files.rs` trusts the first copy if it parses. By reading, the same holds for a count in `followers.json`, where an even one means that the follower is retired.

**Still open,** and it has no test. A checksum should do.
