# Lanes

A lane is a whole `Host` with some of a node's shards, its own log and its own links. It replaces [the spreading of shards](spreading-the-shards.md).
