# Nothing noticed that the ledger had lost an old object

**Found by** a model that read the manual.

**How it showed.** `status` called the ledger whole, and a restore from an older backup then refused it, and had to begin a quarantine.

**Cause.** A leader looks only at its latest records.

**Fix.** The node that leads the first shard reads every record, 20 a second, an hour after its start and then weekly. Damage that it sees twice makes `status` say `damaged`. At first it also named a new ledger, which [was unsafe](bug-0.6-scrub-retires-a-needed-ledger.md).

**Cost.** One GET for each record a week.

**Test.** `a_ledger_that_has_lost_an_old_record_is_reported_and_left_to_the_operator`

**What is left.** A pass begins again whenever its node restarts, and what the last one found is forgotten.
