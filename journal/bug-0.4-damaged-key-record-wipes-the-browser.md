# One damaged record made the app erase its device

**Found by** a model that checked what the code assumes of browsers.

**How it showed.** After one bit flipped in IndexedDB's files, Chromium answered with an empty database. The page greeted a new user, and had deleted the device's sound files, with an unsent message in them.

**Cause.** `Store::mount` took a missing record for a first visit, made a new key, and removed all files of other keys.

**Fix.** A record is written before any file, so files without one are a device that has lost its key. They stay, and the page says so and offers to erase them. The unsent messages still can't be read.
A second copy of the key beside the files would save them, but the browser's own key can be stored only in IndexedDB.

**Test.** "a device whose key the browser has lost is named, and stays until it is erased", in `ui/tests/tabs.test.js`.
