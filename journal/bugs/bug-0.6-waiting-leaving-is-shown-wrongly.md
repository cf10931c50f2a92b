# A waiting leaving showed only on the device that asked, and not as it stood

- **Found by:** a model that tested the page.
- **How it showed:** An owner could not see a thief's request. The asker's notice outlived a call-off elsewhere and a new heir, and went when a call-off was unconfirmed.
- **Cause:** The list came from the asking home's own note.
- **Fix:** The store lists an account's requests to all its devices. The page's notice follows that list, and has its own words.
- **Cost:** For an admin, `chats` and `status` make one more call, and wait at most 1 s for it. A page in sight makes it every 20 s.
- **Test:** `every_device_shows_a_request_until_it_ends`, and three in `thefts.test.js`. They were seen to fail with the fix taken out.
