# An abandoned order undid the acts of a device that was later retired

- **Found by:** a model that tested the fixes of undoings.
- **How it showed:** `--undo-hours` was interrupted with no connection. Two days later another device retired the same one without that option, and the owner's own acts were undone.
- **Cause:** The fix for a removal that waits for the ledger kept an unanswered order for six days, however often its device was seen to be spared.
- **Fix:** Such an order is called off, with a warning, by the first look after an hour that finds no removal. That is also how long a command can resume it.
- **Cost:** If the command was killed, and its removal then waits unseen for the ledger for over an hour, the hours must be given again.
- **Test:** Only the finder's script, which moves the device's clock. The simulator can't move the app's.
