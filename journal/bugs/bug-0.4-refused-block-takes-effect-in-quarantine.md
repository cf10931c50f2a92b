# A block in quarantine was called refused, and took effect

**Found by** a model that tested the quarantine.

**How it showed.** While a message was withheld, `block`, `unblock`, `accept` and `contact add` exited 3, although every device then had the change. A `watch` that started then ended instead of waiting.

**Cause.** In [quarantine](../decisions/roll-call-after-a-restore.md), a sync fails with `Unavailable` in place of `NotCurrent`, so as to name the cause. Its callers went on only after `NotCurrent`.

**Fix.** Those commands succeed, and `watch` warns and waits. `Unavailable` for any other cause, after the setting has been saved, is reported as unconfirmed.

**Tests.** `a_standing_that_is_saved_in_quarantine_is_not_called_refused` and `a_watch_that_starts_in_quarantine_waits_for_its_end`.

**Cost.** None. The commands still wait out two timeouts while a message is withheld.
