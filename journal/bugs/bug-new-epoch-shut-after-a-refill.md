# An account could not read or write after facts had come back without their secrets

**How it showed.** The simulator's `aftermath` seed 4353, at `7db2195`, failed P10. After several restores, a contact sealed its keys to an epoch that none of the
account's devices opened. They showed its messages as placeholders, and could not send.

**Causes.** There were two, and the seed needed both.

1. A device rotated, and a restore came before it had fetched that fact's secrets. Someone else gave the fact back without them. The author then fetched empty secrets,
   counted them as fetched, and never opened its own epoch, although it held the whole fact and supplied it to the store. Another device's rotation could not link to that epoch either.
2. The store publishes no epoch whose secrets are missing. A later rotation and an add came back without theirs. When the rotation's were supplied, the add's were still
   missing, and when the add's were, the batch had no rotation. So the store went on publishing the shut epoch, which devices took to be behind a good rotation.

**Fix.** A device that is given no secrets for a fact that it holds whole takes them from its own copy. When secrets are supplied, the store publishes the sending epoch if any
rotation lies between that and the published one.

**Tests.** `a_device_opens_its_own_epoch_although_it_first_fetched_that_without_secrets` and
`a_rotation_is_published_once_the_facts_after_it_have_their_secrets_too`. Each failed without the fix, and the seed passes with it.

**What was not changed.** A device that is not the author still does not ask again for secrets that were missing. It relies on the author, which now opens the epoch and so
rotates with a link to it (K2). That path had no test of its own, and [did not work](bug-new-lost-link-catches-up-slowly.md#the-100-s-reproduced), so devices now ask again.

**Cost.** None that was measured.
