# Ended uploads were never deleted, and an expired one could stay on the bill

**Found by** the model that built files, by reading.

**How it showed.** The pieces of an upload that was unsent at a restore or `trust-disk` stayed for good. If a leader died between an expiry and its refund, the account kept paying for the file.

**Cause.** A shard logged nothing for such an upload, since the lost history may have sent it, and a backup of that history may rely on the same bucket. And an expiry forgot its charge before the refund was made.

**Fix.** From version 5 the shard logs `Ended`, and homes delete those pieces from their disks. It also keeps the last expiry's charge, and names it to each try until one reports the refund.

**Tests.** `an_upload_that_a_restore_has_ended_is_deleted`, `an_upload_that_a_restore_has_ended_stays_in_a_bucket` and `from_version_5_an_expiry_names_its_refund_until_that_is_made`.

**Cost.** One row is written and deleted for each expiry. A shard's later expiries wait while the account's shard can't take the refund.

**What is left.** Such pieces stay in a bucket on purpose. A sender that gives up between the charge and the reservation still pays.
