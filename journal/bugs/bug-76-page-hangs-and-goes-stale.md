# Bug 76: a sixth tab hung the page, typed text was wiped, and states went stale

## The sixth tab

Each tab held a stream of the device's news open, and a browser opens six connections to an address. With six tabs, no
command of any tab was answered.

Now the tab that holds a Web Lock reads the one stream, and passes it on over a `BroadcastChannel`. When that tab ends, the
browser gives the lock to the next. A WebSocket would have worked too, but it can't carry the token in a header, so it
would have needed a second way in to guard, and another dependency.

The test is "eight tabs all work, also once the first is closed", in `crates/ui/tests/chat.test.js`.

## Typed text

- An edit that was saved late cleared whatever edit was in the box by then. It now clears only itself.
- A text that had just been sent could come back as a draft. This was found when the longest browser test failed once on a
  busy machine. A read of the drafts that was waiting for its turn when Enter was pressed ran before the device had been
  given the message, and brought the old draft back. The page counted changes from the start of the read, which was too
  late. It now leaves out each chat whose draft or message the device has yet to be given.

The tests are "an edit that is saved late …" and "a text that is sent while the device is slow …", in
`crates/ui/tests/outage.test.js`. Each failed before its fix.

## Stale states

- The list of devices, opened in an outage, was already drawn from what the device holds. The proposals, which do need the
  cluster, are now asked for again until they come.
- A device that removed itself said "Removing…" for good. It now says that it is out, and that only the others can tell
  when that is confirmed.
- A sign-up in another tab already ended the first tab's welcome.
- "Not encrypted" can no longer go stale, since [`protect`](bug-49-home-opens-without-its-key.md) refuses an open home.
- Going back from a slow link left it running, and its code later replaced whatever form was there. Back now ends it.
- "Already has 12 devices" stayed after one was removed. It now goes when the list gets shorter.
- A refused invitation named an option that `ui` lacks. The page now tells a missing invitation from one that was not accepted.

The last three have tests at the end of `crates/ui/tests/account.test.js`, which failed before their fixes.

## A thirteenth device, and a used invitation

A device that waits to be linked is no member, so it could not learn that the account was full. The approver now leaves
word where a decline is left, and the new device shows it as a warning. It goes on waiting, since its code works once a
place is free. Ending the wait would have made the user link it again. The test is "a full account refuses a link only
while it is full", which failed before the fix.

The cluster gave one refusal for a mistyped invitation and a used one. It now says that a genuine one has been used, as
it already did of one that is revoked or has expired. The test is the end of
`invitations_are_listed_revoked_tied_to_a_name_and_expire`. No format changed.

## Attempts to break it

The first case passes. The page's tests passed in 22 runs, 12 of them starved of CPU, and with the page's requests
delayed at random. The sharing of the stream was also read, and nothing was found.
