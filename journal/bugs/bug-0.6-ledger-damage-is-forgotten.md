# Damage to the ledger is forgotten at a restart

**Found by** a model that tested restores.

**How it showed.** After a restart, `status` exited 0 and called a damaged ledger `whole`, while `verify` exited 1. That lasts until the next pass, an hour or more later. It showed in two runs of two.

**Likely cause.** `Routes::note_damage` keeps the finding only in memory. By reading, a new leader of the first shard lacks it too. A pass also reads only 20 objects a second and begins again after any error or restart, so it may never end on an aged ledger.

**Still open,** and it has no test.
