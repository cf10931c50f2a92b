# Bug 49: a home was called encrypted, or was given a key, and opened without it

## How it showed

1. After `protect passphrase`, the home's earlier `key.json` still opened everything, later messages included.
2. An interrupted `protect none` left a file with the bare key in a home that `status` called encrypted.
3. A sign-up with `LANTERNPOST_KEY` made an unencrypted home if an earlier command, such as a failed sign-up, had run
   there without it. `protect key` ignored a `LANTERNPOST_NEW_KEY` that was not UTF-8.
4. Sign-up advised a `protect` command without `--home`. That made a new, empty home and called "this device" encrypted.

## The causes

`protect` wrapped the same key again, in a draft with a random name. An existing `key.json` won over whatever was given.
The advice and the answer named no folder.

## The fix

`protect` holds the home's lock, draws a new key, and takes three steps.

1. It copies the vault, the cache and the overdue sends under the new key, beside the originals.
2. It writes `key.json.next`. From the moment that this file is whole, it *is* the key file, for `status` and for opening.
3. It renames the copies, and then the key file.

Whoever takes the home's lock next finishes step 3, or deletes the copies if step 2 was not reached. That needs no key.
Drafts that 0.2.0 left behind are deleted at the same time.

A command that is given a key or a passphrase fails if the home has no protection or only the keyring's, also when it
would join a process that has the home open. The advice, in the terminal and in the page, carries `--home`. `protect`
names its folder, and says so if there was no device in it.

## Options

| Option | Why not |
|---|---|
| A draft with a fixed name, deleted at the next opening | Until then the bare key lies in a home that is said to have a passphrase. Making that file the decision leaves no such moment. |
| Encrypt the rows again in place, with both keys in the key file | A full disk or a damaged row would be met after the point of no return, and would keep the home shut. Old pages would also stay in the file. |
| Encrypt a home by itself when a key turns up in the environment | One stray variable would shut every other program out of it. |
| Let `protect` run beside other commands | Each of them holds the key, in case it must take over. |

## The tests

`crates/app/src/key/tests.rs` stops a change after each of its steps, and reads every row back. It also tries the old
key, an open home, an old draft and a secret that is not needed. `protect_names_its_home_and_sign_up_advises_it_for_the_right_one`
runs the real commands. Two older tests asserted the bug, namely that the key survives `protect`, and that `status` with a
key succeeds on a bare home. They now assert the opposite, and all else that they did.

`protect` was also killed 150 times on a home of 3,000 messages, 70 of them between its decision and its last rename. Each
time exactly one of the two keys opened the home, with every message. Power loss between the steps was reasoned about and not tested.

## What it cost

`protect` reads and writes the whole home, needs room for a second copy, and refuses a home that is open. A script that
sets a key for a home which has none now fails until `protect key` has been run. No format changed.

Copies of the home's files from before the change still open with the old key. Nothing on the device can undo that.

## Attempts to break it

`protect key` was killed 59 times by `strace`, at its successive syncs, renames and unlinks and at a sample of its writes. Each time exactly
one key opened the home, with its history, and no copy was left after that. Homes that 0.2.0 had made with no protection, a key and a passphrase
opened whole, before and after `protect`, also when that was the first command of the new version. No fault was found.
