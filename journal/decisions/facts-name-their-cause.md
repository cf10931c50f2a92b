# Facts name their cause

## The problem
A device signs two kinds of change to a group by itself: the steps of an undoing, and the repeat of a waiting leaving. In 0.6.0 both looked like a decision that its user had just made.
So a later undoing built on an earlier one's mistakes and half-done work, and a repeat began a request that had been called off. Six scripts showed that.

## The options

| Option | Verdict |
|---|---|
| The home remembers which facts its undoings made. | Lost. Another device must be able to finish or widen the undoing. |
| A setting lists those facts. | Lost. A kill between the fact and the setting leaves the old bug. |
| Sign a whole undoing as one entry. | Lost. It ends interruptions, but not a second undoing, and an entry holds few facts. |
| The store remembers each withdrawal until it has refused every repeat. | Lost. It can't know how many there will be, which was the bug. |
| **The fact carries its cause.** | Chosen. It is signed with the change, and outlasts a restore. Members can see that an undoing took place. |

A repeat names its request by its device and its kind, since a device has one request in a group. A number would add nothing: the store still judges the wait.

## How a thief would use it
- He marks his own facts. They are his all the same, and are skipped.
- An accomplice marks hers. Only the owner's account's marks are heeded. Another account's undoing counts, since its theft does too.
- He asks to leave with one heir, hides the request by appointing another, and later puts the first back. So a new heir deletes the request, and the list shows all that the store would honour.
- He writes no note of his request. So the list comes from the store.

## Two wrong guesses
We first left every fact of an undoing out. Then fewer hours, or a device that had yet to read an earlier theft's report, would add an accomplice again. So an undoing's removals count, and the owner is told if that keeps someone out.
A device whose settings lag removes only those whom the thief added.

A title that is put back gets a new salt, so its commitment never equalled the rightful one, and the undoing renamed without end. An older random test caught that. Titles are compared as text.

## What is left
The store tells no device of a request. `chats`, `status` and the page ask, and `sync` and `watch` don't, since that would cost every admin's sync a call.
