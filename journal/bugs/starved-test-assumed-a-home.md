# A test of starved nodes assumed that its devices were at home

**How it showed.** With three lanes, a model that ran CI saw `starved_nodes_still_pass_over_the_shards_that_have_no_news` count one more shard asked in its second round of syncs.

**The cause.** The test took its first five devices wherever they were. As the nodes began to starve, one left its first home, node 5, for its second, node 6. Its sign-in there was slow, so it raced another dial and settled on node 2.
A node that is not a home has no inbox for the account and asks the shard, as `docs/architecture.md` says. No promise says where a device lands.

**The fix.** The test takes the first five devices that are connected only to their home nodes, and still allows no shard to be asked. Its seed, load and timing are as before, and the product is unchanged. No second model has checked the change.

**A lead.** That device was still on node 2 after 45 s, and had no invitation home. Its welcome had named a home, and a node does not invite a device that it has told already. That costs only time, and was not traced further.
