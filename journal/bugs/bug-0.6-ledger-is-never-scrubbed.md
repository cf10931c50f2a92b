# Nothing noticed that the ledger had lost an old object

**Found by** a model that read the manual.

**How it showed.** `status` called the ledger whole, and a restore from an older backup then refused it, and had to begin a quarantine.

**Cause.** A leader looks only at its latest records.

**Fix.** The node that leads the first shard reads every record, 20 a second, an hour after its start and then weekly. Damage that it sees twice makes the cluster name a new ledger in the same place, to which the shards copy their present rows. A record can't be written again, since no shard keeps its past ones.

**Cost.** One GET for each record a week. A restore while the new ledger is incomplete begins a quarantine, as in any move.

**Test.** `a_ledger_that_has_lost_an_old_record_is_replaced_by_a_whole_one`

**What is left.** Beside a backup in a bucket, a new ledger would begin that backup anew, so `status` only says `damaged`. A pass begins again whenever its node restarts.
