# A front that could not start panicked

- **Found by:** a model that followed the manual as a new user.
- **How it showed:** A port in use or a bad certificate gave exit 101, and no cause.
- **Cause:** A runtime was dropped inside another before it had been wrapped.
- **Fix:** It is wrapped as it is built.
- **Cost:** None.
- **Test:** `a_front_that_cannot_listen_says_why`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
