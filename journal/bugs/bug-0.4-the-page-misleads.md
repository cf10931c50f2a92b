# The page said or did what was not so

**Found by** models that used the page as a new user would. The tests are in `ui/tests/dialogs.test.js`, in the words of each row, unless another place is given.

| How it showed | Cause | Fix |
|---|---|---|
| Saving an empty passphrase removed the protection. | Empty meant "remove", and nothing asked for the present one. | Removing is a dialog of its own. The worker checks the present passphrase before any change. See `tabs.test.js`. |
| A sheet or a photo's viewer kept a deleted message. | Dialogs were drawn once. | `closeWith` reads the message again at each change of the chats. |
| Files were sent after Close. | Nothing stopped the hand-over. | Close stops it, and names the files. Other dialogs say that their work goes on. |
| Failures lay behind an open sheet. | A modal dialog covers all else, and makes even a popover inert. | The notices move into the top dialog. |
| "Not confirmed" stood beside "nothing was changed". | Both errors have exit code 4. | A page is also told the cause. Refusals count as failures too. |
| A sign-up in an outage advised checking a status. | Those were the command line's words. | It advises pressing Continue again. |
| A reply left a muted group in the archive. | Only an unread mention counted. | One's own message counts too. See `cli/tests/binary/wakeups.rs`. |
| The archive hid unsent and unread messages. | It showed only a number of chats. | A chat with an unsent message is in the main list, and the archive has a badge. |
| A deleted message counted as unread. | The count ignored deletions. | It no longer counts. |
| An unchanged edit was sent, and a caption could not be emptied. | The box checked only for emptiness. | It compares with the message. |
| Forward listed two groups alike. | It showed titles alone. | Namesakes show their ids and some members. |
| Adding a present member, leaving as the only admin, choosing and removing a picture, and asking for previews under a passphrase were met with silence. | No words were written for them. | Each has some. The last is in `storage.test.js`. |
| New shares were called another account's, and a friend was shown the dead share first. | The page did not compare or sort. | It does. |
| A closed account's page gave the reason for 6 s, and then said that it was catching up. | Warnings were only passing notices. | The banner keeps the last warning until the device has caught up. |
| One draft that could not be stored kept all others from being stored. | The loop ended at its first failure. | It goes on. |
| A long unread message opened at its middle, and marks cut a name. | The message was centred, and the marks never gave way. | It opens at its start, and marks wrap. |
| A muted group went back to the archive as its mention was read. | Only an unread mention counted. | Any mention since the archiving counts. See `cli/tests/binary/wakeups.rs`. |
| "Typing" lasted 15 s after it was turned off. | The switch also stopped the word of its end. | An end goes if its beginning may still be shown. See `cli/tests/binary/receipts.rs`. |
| A pending removal dropped the hours in which a stolen device's settings were to be undone. | The command's warning never reached the page. | A lasting notice says so, with a button that repeats the command. A reload still loses that notice. See `devices.test.js`. |
| Very big text cut a chat's heading, and left the box one letter wide. | It had one line, in a bar of fixed height. | The heading and both bars wrap. |
| An open page went on without a word after the browser had wiped its files. If the service worker went too, it reloaded, and lost what was unsent. | Browsers tell a page nothing of it. | The page looks for its files every 3 s, stays, and says that they are gone. See `storage.test.js`. |
