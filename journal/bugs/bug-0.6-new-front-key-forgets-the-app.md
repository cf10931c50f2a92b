# A new key for the fronts forgot the app

- **Found by:** a model that followed the manual as a new user.
- **How it showed:** `cluster front URL --new-key` pointed later invitations at the front, and advised `--serve-app`.
- **Cause:** `--app` defaulted to the front, whatever was stored.
- **Fix:** An `--app` that is left out keeps its value.
- **Cost:** None.
- **Test:** `a_new_front_key_keeps_the_apps_address`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
