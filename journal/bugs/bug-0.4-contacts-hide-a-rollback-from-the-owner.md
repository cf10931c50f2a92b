# Contacts hid a rollback from an account, whose secrets then stayed lost

**Found by** a model that checked records of clients' requests, in two forms.

**How it showed.** A rollback lost a member's recovery. Although everyone synced, her groups then took no message until she
happened to rotate. Where a rotation was lost, a device that was linked afterwards could read no message at all.

**Cause.** Contacts give lost facts back without their secrets, and the store publishes no epoch that lacks them. The
account's own devices supply the secrets once they notice a loss, by a new era or by a shorter journal. A rollback begins no
era, and if a contact came first, the journal was whole again.

**Fix.** A sign-in names those of the account's latest eight facts that lack their secrets. A member that holds one of them
then supplies all that is missing, as after a restore. The field is optional and nothing is stored, so this does not wait for
`cluster upgrade`. A stored list would have no bound, but would need a new form of row. The loss still goes unnoticed if devices
that lack those secrets add eight facts before any device that has them connects.

**Test.** `a_device_supplies_secrets_although_a_contact_has_hidden_a_rollback_from_it`, in `crates/sim/tests/account/refills.rs`.

**Cost.** A sign-in reads up to eight more rows. That was not benchmarked.
