# Bug 77: a silent keyring hung sign-up, and a dangling `key.json` overflowed the stack

## How it showed

With a session bus that took the connection and said nothing, `signup` never ended. With `key.json` behind a link to an
unplugged stick, `status` said that there was no device, and `link` then aborted.

## The causes

No call to the keyring had a limit. And reading the link said "not found" while creating the file said "exists", which
`unlock` took for a race with another command, so it called itself without end.

## The fix

Each call to the keyring runs on its own thread, and is given up after 45 seconds with an error that names the keyring.
The limit is not `--timeout`, because the keyring may be asking a person for a password. A new home does not fall back to
no protection then, since its user does have a keyring and would expect it to be used.

A missing key counts as a new home only if there is no link and no vault. Otherwise the error names the file and the
link's target. After losing a race, `unlock` reads once more and does not recurse. `protect` replaces the link's target, where
it used to replace the link and so put the key back in the home.

## The tests

`a_key_behind_a_link_stays_there_and_is_never_drawn_again` and `a_keyring_that_stays_silent_is_given_up`, in
`crates/app/src/key/tests.rs`. The second tests the limit alone. The whole command was run against a silent socket.

## What it cost

Someone who takes over 45 seconds at the keyring's prompt must run the command again.

## Attempts to break it

GNOME Keyring 42 was run on a bus of its own. Sign-up and `protect`, to and from the keyring, worked. With the daemon stopped by a signal, `signup`, `status` and
`protect keyring` each gave up after 45 s, named the keyring and changed nothing, and the homes worked once it went on. With the keyring locked and no way to prompt,
`status` and `protect keyring` failed at once and named it. A new home then does without protection, as it does with no keyring, and says so.

`status`, `link` and `protect` were also run with a `key.json` that was a link to itself, a folder, an empty file or a chain of links to nothing, and with a home that was a link to
nothing. None hung or crashed. No fault was found.
