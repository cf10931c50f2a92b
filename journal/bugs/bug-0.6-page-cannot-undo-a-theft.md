# The page could not undo a theft once the device was out

- **Found by:** a model that tested the page.
- **How it showed:** It had no place to give the hours later. A removed device promised an undoing that it could not make, and notices contradicted each other.
- **Cause:** The hours were only a field of the removal, and each report added a notice.
- **Fix:** The page lists removed devices, each with its changes and a way to undo them. A device has one notice, and a promise ends with its removal. A removed device says where to give the hours.
- **Cost:** None.
- **Test:** Three in `thefts.test.js`. They fail on 0.6.0.
