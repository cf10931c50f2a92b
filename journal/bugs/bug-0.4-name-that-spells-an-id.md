# Closing a name closed another account

**Found by** a model that tested the operator's tools. It was a regression within 0.5.0, from letting `account` commands take an id.

**How it showed.** Someone signed up under the 64 digits of another account's id. `account close @NAME` closed that other account.

**Cause.** Whatever could be read as an id was one, even after `@`.

**Fix.** `@` always means a name. A bare word is looked up both ways, and refused if it fits two accounts. Code that has an id or a name asks for just that.

**Test.** `a_name_that_spells_anothers_id_closes_only_its_own_account`.
