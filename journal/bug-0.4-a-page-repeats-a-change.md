# A page made a change twice

**Found by** a model that tested the browser, and one that used the page as a new user would.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A phone muted a chat and was put away. When it was picked up, it undid a laptop's later unmute. | A tab gives its unanswered calls to the next worker, however much later, and settings counted as safe to repeat. | They no longer do, so a stopping device waits up to 5 s for them, and a repeat is answered as unconfirmed. The same holds for erasing and for a new passphrase, and for a call that slept before any worker had it. | "a setting that a closed tab's worker had", in `ui/tests/tabs.test.js` |
| Forward, pressed again after "Not confirmed yet", sent two copies. | Each try drew a new id. | The page gives each forward a key, as a bot would, and keeps it while a try is in doubt. | "Forward tells namesakes apart", in `ui/tests/dialogs.test.js` |

A repeat could have carried its first deadline instead, which would spare the user a second press after a quick hand-over. But another device can act within any deadline.

A forward's key is in the tab's memory, so a forward after a reload is a new one. Putting forwards among the unsent messages would mend that, but would send them long after the check that the original still stands.
