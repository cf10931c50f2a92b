# A second rotation locked devices out

- **Found by:** a model that tested operators' procedures.
- **How it showed:** Every device and front that had connected since the first `authority rotate` refused all nodes after the second.
- **Cause:** `pin` checked the node's certificate against the pinned authority with no intermediates.
- **Fix:** It verifies the whole chain up to the pin.
- **Cost:** One more signature check for each rotation that a device has missed.
- **Test:** `a_device_goes_on_after_each_replacement`. It was written after the fix. The finder's script was seen to fail before it, by the finder, and holds after it.
