# A page made a change twice

**Found by** a model that tested the browser, and one that used the page as a new user would.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A phone muted a chat and was put away. When it was picked up, it undid a laptop's later unmute. | A tab gives its unanswered calls to the next worker, however much later, and settings counted as safe to repeat. | They no longer do, so a stopping device waits up to 5 s for them, and a repeat is answered as unconfirmed. The same holds for erasing and for a new passphrase, and for a call that slept before any worker had it. | "a setting that a closed tab's worker had", in `ui/tests/tabs.test.js` |
| Forward, pressed again after "Not confirmed yet", sent two copies. | Each try drew a new id. | The page gives each forward a key, as a bot would, and keeps it while a try is in doubt. | "Forward tells namesakes apart", in `ui/tests/dialogs.test.js` |
| The same happened after a reload. | The key was in the tab's memory. | The home keeps it from before the first try, for up to a day. We first used `localStorage`, but `ui` has a new origin at each start. | "a forward that is tried again after a reload", in the same file |
| An edit that waited in a closed page overwrote a later one. A model found this by reading. | It was sent whatever had become of its message. | The device keeps hashes of the texts that it was meant to replace, reads the chat, and refuses it for any other. | "an edit that waited in a closed page", in `ui/tests/tabs.test.js` |

A repeat could have carried its first deadline instead, which would spare the user a second press after a quick hand-over. But another device can act within any deadline.

Putting forwards among the unsent messages would also have outlasted a reload, but would send them long after the check that the original still stands.

An edit could have been compared by its time, but a device's clock can be wrong. So it is also refused if the other edit came first and this device had not heard of it. It stays listed, and can be sent again. An edit from the page now takes one more round trip, which was not timed. One whose try is in doubt is not checked, since it may be the saved one.
