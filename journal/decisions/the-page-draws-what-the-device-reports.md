# The page draws what the device reports

Models used the web app of 0.5.0 as new users would, and found 14 leaks and untrue answers. Most had one of two causes.
The page worked something out for itself, such as what a mention is. Or it showed a status once and never again, such as
"This has to wait". So the device now reports each of these, and the page draws it anew whenever the device has news.
Each choice below was made by reading and by browser tests. None was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| A removed device asks for a removal. | The device names removed and barred signers. `proposal decline` hides such a request on that device, until it bars anyone or another device signs. | Dropping the vote at the cluster: it may be the owner's answer to a thief, who could then drop it too. A shared setting: the thief's device could hide the owner's answer from the others. |
| What can a link's second signer compare? | 80 bits of the new device's id, which both screens show. | The link code: the proposal does not carry it, and it opens the offer. The eight digits that lists show: a thief can find a key that starts alike. |
| A forwarded photo has a location. | The device reads the first piece. It fetches an image or a video whole, and encrypts it anew only if cleaning has changed it. | Going by the named type, which is only the sender's word. Always encrypting anew, which would upload a clean file again. The cost is one download, and the file's size in memory. |
| A group's creation loses its answer. | A group's id follows from a nonce, so the device keeps the nonce until it has an answer. The page adds a key for an answer that is lost between it and the device. | Looking for a group of the same name: the first try may still be on its way. |
| Which words are mentions? | One parser gives both the answer and the places. | A second pattern in the page, which is what had drifted. |
| `@sam.` beside `@sam` | A pick ends such a name with U+2060, which makes it exact. 0.5.0 reads that as it did. | "The longest member's name wins": a stranger who joins as `sam.` would take every mention of Sam at the end of a sentence, the answer would change with the members, and a wake-up has no list of them. |
| When is a chat out of the archive? | Each message is judged as it came: its first text and its latest edit, and whether its author was blocked then. | Storing an unarchiving when a mention is seen, which makes reading write, and lets devices race. |
| Notices cover messages. | They take room of their own above the app. | Moving them elsewhere on the screen: several at once cover something wherever they are. |
| A full browser can't remove a stolen device. | 4 MiB are set aside, and given up for that change. | A removal that stores nothing: the device would not know its own fact after a crash. A backlog can still win the race for the freed room. |
| Shares begin with "abuse". | The first 11 bits are the version and most of the quorum. Version 2 gives "acoustic" to "actual", and both versions combine. New shares get it once the cluster is at protocol 6. | A wording that 0.5.0 reads: there is none, since it checks that byte. |

## A phone that vanishes

A browser was put behind a proxy that stopped passing bytes and kept its own connection to the front open, as a balancer may.
A message to that phone woke it in none of the next 330 s. The front and the node found a vanished caller only by the kernel's probes,
which the proxy answers, and a device that seems connected is not woken. So [the front now asks](edge.md#a-phone-that-vanishes).

## Wrong guesses

- The first test of unknown joiners passed on 0.5.0. It added them with a command that blocked the test's own proxy, so the names
  had no delay to arrive in. It fails there once the command runs beside the proxy.
- A sign-up ends before the device has signed in, and so before it knows the cluster's version. The first rewording therefore never
  applied. A sign-up whose shares go to a person now waits for that round trip, for 1.5 s at most.
- Suppressing notifications during every catch-up also dropped those that came while a new passphrase restarted the device. Only a catch-up
  that follows a closed or hidden app counts now.
- Playwright calls covered text visible, and `elementFromPoint` passes through a notice that ignores the pointer. The tests' `readable` turns
  pointer events on for everything before it looks.
