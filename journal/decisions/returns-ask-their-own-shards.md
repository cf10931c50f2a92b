# A return asks only its own shards
