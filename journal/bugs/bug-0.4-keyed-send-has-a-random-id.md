# A keyed send was unconfirmed under a random id

**Found by** a model that tested other fixes.

**How it showed.** While an account was suspended, each `send @bo --key 7` printed an unconfirmed line with a new id, and none was ever settled.

**Cause.** [An earlier fix](bug-0.4-blocks-deadlines-and-keys.md) stopped calling such a send refused, since an earlier try may have saved it. But a key's id follows from the chat, which the device may not look up, so the fix made one up.

**Fix.** The command still exits 4, and prints an unconfirmed line with a `code` and a `reason`, but no `id`. Our first fix printed only a warning, which left scripts without a `code`. Undoing the earlier fix would have called a saved key refused again.

**Test.** `a_key_whose_chat_may_not_be_looked_up_is_given_no_id`.

**Cost.** Such a try sends nothing, so nothing settles it, and a script must repeat it. A send to the chat's id needs no look-up.
