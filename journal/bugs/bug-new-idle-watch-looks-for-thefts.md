# An idle `watch` woke three times as often

**Found by** the scripted case that counts an idle phone's wake-ups, which allows 60 in a minute. It counted 71 to 78, where the build before had 25.

**Cause.** To [finish the undoing of a thief's settings](bug-0.4-undo-misses-settings.md), `watch` read its list of thefts every 10 s, even if that was empty. Each read woke several threads.

**Fix.** The list is read every 10 s only while an undoing is awaited. Otherwise it is read when the account has news, and every five minutes.

**Test.** Only that case shows it, since it has to watch a real process for over a minute. CI has no test of it.
