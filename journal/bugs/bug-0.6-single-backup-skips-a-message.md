# A single backup held a message without the one before it

**Found by** a model that checked a record of sends, with `single_backup_holds_an_answer_without_its_question`. The backup's machine was 150 ms further from one node than from the others.

**Cause.** Since [cuts lost their markers](../decisions/cuts-without-markers.md), each node noted its shards when the backup's own question reached it.

**Fix, in part.** For a single backup, a node again makes its note when it first hears of a round, and tells its peers ahead of all else. That orders a device's sends through one node with one lane. Otherwise the gap shrinks to the delay between nodes. A follower's cuts and a bucket's still have no common instant.

A whole fix would end each shard before the first message whose hint leads past another shard's end. Hints name places, which only a shard that has applied its log knows, and each founder loads only its own shards. So we did not build it.

**Test.** Only the script shows it.
