# A rotation took the key out of the safe

- **Found by:** a model that tested operators' procedures.
- **How it showed:** `authority.key` was a link. It became a file with the new key, and the safe kept the old one.
- **Cause:** The new file was renamed over the link.
- **Fix:** It is written where the link leads, and anything but a file is refused first.
- **Cost:** None.
- **Test:** `a_new_authoritys_key_goes_where_a_link_leads`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
