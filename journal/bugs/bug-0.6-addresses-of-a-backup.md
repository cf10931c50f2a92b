# A restore overlooked nodes that only its backup knew

**Found by** a model that tried leads, with `damaged_addresses_hide_a_running_cluster_from_restore`. With an empty `addresses.json`, a restore began beside a node that went on saving. The known issues also admitted that it never asked about a silent one.

**Cause.** A list that could not be read counted as empty, and only the operator's own list was held against `--off`.

**Fix.** Such a list fails `verify` and `restore`. An address that only the backup knows must be taken by a new node or named in `--off`.

**Test.** `a_restore_asks_about_every_node_that_its_backup_knows`. It was written with the fix, and the script showed the failure.
