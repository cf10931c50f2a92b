# Mail after an interrupted recovery was announced on no device

**Found by** a model that checked a record of requests against every promise.

**How it showed.** `recover` was stopped after it had put the old device out. A message that came before it was repeated was only in `history`.

**Cause.** History ended wherever the conversations stood when the device finished joining.

**Fix.** The vault gets the cluster's time and the recovery's first fact before that is submitted. If the fact is in the journal when an interrupted recovery ends, whatever the store has dated since is news. If it never took effect, the next try notes its own time.

**Cost.** That boundary rests on the nodes' clocks, as that of an interrupted rebuild does, so clocks that disagree can move it. A recovery that runs through still goes by heads.

**Test.** `an_interrupted_recovery_announces_all_mail_since_the_old_device_was_put_out`.
