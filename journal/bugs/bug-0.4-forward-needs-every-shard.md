# `forward` was refused while any shard was down

**Found by** a model that tested recent fixes.

**How it showed.** A forward within one sound shard was refused, although `send` worked there.

**Cause.** [An earlier fix](bug-0.4-forward-spreads-a-deleted-message.md) demanded a whole sync.

**Fix.** If the sync fails, the shards of the first chat and of the settings are asked alone. The code that did so for the settings now serves any conversation.

**Test.** `one_conversation_is_confirmed_by_its_own_shard_alone`.

**Cost.** In an outage, a forward spends half of its timeout on the sync, as a reply does.
