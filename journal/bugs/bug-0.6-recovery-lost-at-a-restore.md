# A restore lost `shares use`, or a suspension, with no word

**Found by** a model that tested bars.

**How it showed.** Both bar at once while the ledger is down. After a restore the thief or the suspended account was back, and nothing said so.

**Cause.** A device noted only its own removals, to ask again, and the recovery key is not kept. No one noted a suspension.

**Fix.** The device notes the recovery's targets, and asks with its own key. If that does not put them out, it tells its owner to use the shares again. The operator's folder notes the suspension, and `cluster wait` or `trust-disk` repeats it in a later era. That order names the state that it followed, so it overrules no later `resume`.

**Cost.** One row in a home's vault, and `suspensions.json`.

**Test.** `a_device_asks_again_for_what_its_shares_barred_in_an_outage_or_says_that_it_cannot`, and `a_suspension_from_an_outage_comes_back_after_a_restore`

**What is left.** `recover` on a new device has to be repeated, and that device says that it has no account. Another operator's folder knows nothing of the suspension.
