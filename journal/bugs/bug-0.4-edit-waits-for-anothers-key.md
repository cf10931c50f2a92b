# An edit made its author wait for another sender's facts

**Found by** a model that checked a record against every promise.

**How it showed.** Ada's shard was down after she had written a key record. Cy edited a text under it, and all of Cy's later messages were held.

**Cause.** An amendment waited for the verified roster, which says who has missed it.

**Fix.** It is shown at once and kept. Who has missed it is worked out once its record is verified.

**Test.** `an_edit_does_not_wait_for_the_facts_of_whoever_wrote_its_key`.

**Cost.** One more look into the cache for each key record.
