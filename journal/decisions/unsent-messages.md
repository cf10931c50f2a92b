# Where an unsent message waits

With two nodes down, the page held refused texts and drafts in its own memory. A reload lost them with no
word, another tab never saw them, and the list of chats showed no failure. The promise that a send with no
majority is refused, and never queued and called saved, had been read as "nothing may wait anywhere".

| Place | Verdict |
|---|---|
| The browser's storage | Plain text on the disk, outside the home's encryption. It also belongs to a port, and the port changes at each start. Not built. |
| The app's rows in the cache | The manual calls the cache safe to delete, and these can't be fetched again. Not built. |
| The library's own queue, with no deadline | Every caller's "refused means never" would need an exception. Not built. |
| The app's rows in the vault, above the library | Chosen. Each try is an ordinary send, with an ordinary answer. |

The page draws the message's id, and every try uses it. So handing a message to the device twice, trying it
after an unconfirmed try, and restarting halfway are all the same case, which the library already had: at
most one message is saved under an id. The page's own way of settling an unconfirmed send, by listing,
syncing and searching history, was deleted.

The `ui` process sends, and no tab does. A closed tab stops nothing, and five tabs don't race. Only each chat's
first message is tried, which keeps their order.

**Doubt sticks.** Once a try is unconfirmed, or its process dies during it, a later refusal speaks only for
itself. So such a message is never again shown as "not saved", and can be stopped but not edited. That is
too careful when the process died with no connection at all, but the app can't tell.

**Wrong guesses.**

- The device was to draw the id. Then a suspended owner of the home made the handing-over time out, and it
  could still land. Giving the text back to the box invited a second copy.
- The page was to hand a message over again when the device next became current. A suspended owner that wakes
  need not change state at all, and the browser test hung. It now tries on a timer.
- Tries were to follow one another at once. Offline, each lasts its whole timeout, and Discard must wait for a
  try to end in order to tell the truth. So an offline device rests for 10 s between tries.

`send --keep-trying` is the same loop with no storage, since a bot has its own position and keys. With
`--lines` it gives up pipelining: otherwise a line that is refused could be passed by the next.

**Notifications** have the same trouble as the browser's storage, since permission belongs to a port. Reusing
the last port would mend that. But another user of the machine could take a known port while `ui` is stopped,
and leave a service worker there to catch the next token. The port stays random, and the cost is a click.

## Text is always in at least one row

A model review found four ways to lose typed text. In each, the text was for a moment only in the tab.

- **Edit on a waiting message** discarded it on the device, and then wrote the draft from the page. A reload between the two lost it.
  One command that moves the text was the first idea, but the tab may hold a newer draft than the device, and would overwrite the result.
  Writing the draft first can send the text twice, since a try may succeed meanwhile. So there are three steps: `withdraw` stops the
  tries and keeps the row, the page stores the draft, and only then is the row discarded. An interruption leaves the text twice, and sends it never.
- **Edits** went straight to the cluster, with retries and notices of their own. They now wait in the same queue as messages, and that code is gone.
  The row gained a field, so `migrate` moves the rows of 0.3.0.
- **A chat that takes no more writing** hid its box, and the draft with it. The box now stays, read-only, while it has text.
- **A deletion under an edit** emptied the box, so the rest of the typing became a new message. A dialog now takes the focus. Its text has
  the focus and not its button, or the next space would press that.
