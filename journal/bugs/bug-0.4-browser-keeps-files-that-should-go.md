# A browser kept files that should have gone

**Found by** a model that tested the browser and the connectors.

| How it showed | Cause | Fix | Test in `ui/tests/tabs.test.js` |
|---|---|---|---|
| A phone was put away while its passphrase was being set. A copy of its profile then opened without it. | The files under the old key were left for the next start, which a resting tab never makes. | `Store::protect` removes them as soon as the new key is stored. | "a new passphrase leaves no open copy" |
| With a full quota, Erase failed and all chats stayed. | It stored a new key before it freed anything. | It deletes the key's databases, which takes no room, and then the files. | "a device can be erased while the browser's quota is full" |

A browser that is killed between storing the new key and removing the old files still keeps them until its next start. No step can change both IndexedDB and the files, and removing the files first would lose the device. But the page has then never said that the passphrase is set, and the next start removes them before it asks for one.
[Another entry](bug-0.4-a-full-browser.md) has how the next device finds room.
