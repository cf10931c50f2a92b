# One damaged record made the app erase its device

**Found by** a model that checked what the code assumes of browsers.

**How it showed.** After one bit flipped in IndexedDB's files, Chromium answered with an empty database. The page greeted a new user, and had deleted the device's sound files, with an unsent message in them.

**Cause.** `Store::mount` took a missing record for a first visit, made a new key, and removed all files of other keys.

**Fix.** A record is written before any file, so files without one are a device that has lost its key. They stay, and the page says so and offers to erase them.

The record is also stored twice, and each start mends a copy that is gone or does not open. The browser's own key can be stored only in IndexedDB, and Chromium keeps all of a bucket's databases in one set of files.
So the spare has a storage bucket of its own, or a database of its own where there are no buckets. A bare key beside the files would have been simpler, but would give up whatever a browser does to guard its keys.

Damage to a log can also bring an earlier record back, which made the app remove the files of the present key. A record now counts only if its files are there.

A model that tested these fixes then flipped a bit in a file's name. SQLite's pool keeps that in a header with no checksum, so the vault's log passed for another key's file and was removed. A bit in an unused header had the whole pool refused.
A device's files can have only six names, so `pool.js` first puts right any header that is one byte from a sound one. A pool that is refused all the same can be erased. The test is "a flipped bit in the name or the flags".

**Test.** "a device whose key the browser has lost is named, and stays until it is erased", in `ui/tests/tabs.test.js`, and "a flipped bit in either copy" and "an earlier key that comes back", in `storage.test.js`.
