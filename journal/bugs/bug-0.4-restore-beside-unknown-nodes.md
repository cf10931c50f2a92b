# A restore overlooked a cluster that only the backup had seen

**Found by** a model that tested the operator's tools.

**How it showed.** An operator's folder from before every node was replaced restored beside the live cluster. And the tokens of a restore that was given up stayed good, if only the follower saw the old cluster serve again.

**Cause.** The follower kept both things to itself.

**Fix.** A backup notes the nodes' addresses, and `restore` asks those too. A follower surveys the cluster for as long as its operator's folder holds such tokens.

**Test.** `a_restore_asks_the_nodes_that_only_its_backup_knows`. Only the finder's script shows the second fault. **Cost.** One small write whenever the nodes change.

**Left open.** A silent node that only the backup knows need not be declared off.
