# Wake-ups passed the quarantine

**Found by** a model that tested the quarantine.

**How it showed.** A restore lost a phone's removal. Its `sync` got no new message, but its notifications showed their text.

**Cause.** A wake-up carries its message, and only reads and pushes on a connection heeded the [quarantine](../decisions/roll-call-after-a-restore.md).

**Fix.** The account's shard is asked before each wake-up. In quarantine it says that no message or mention deserves one. Alerts of removals still go out.

**Test.** `no_message_wakes_an_account_until_its_quarantine_ends`.

**Cost.** Messages from during a quarantine wake no device, then or later. While one may last, the shard opens a subscriber's journal to answer. That was not timed.
