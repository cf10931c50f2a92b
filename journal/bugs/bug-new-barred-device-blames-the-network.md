# A barred device blames the network when it changes a group

## How it showed
An independent model tester found it, on real processes. On a barred device, `group leave` and `group remove` waited out their timeout, and exited 4 with "check the network". `send` named the bar at once.

## The cause
A bar may be lifted, so a barred device keeps its outbox, and gives up only what a user waits for. It took that to mean messages alone. A change of members stayed queued until its deadline, and then ended as in an outage.

## The fix
It now also gives up every job that a command waits for: creating a group, adding, removing, leaving, and opening a conversation. A change that may already have reached the store still ends as unconfirmed.
The same holds on a device whose account a restored cluster will not take back.

**Cost.** Such a command no longer succeeds if the bar is lifted before its timeout. It has to be repeated, as a send has.

## The test
`a_barred_device_is_told_why_it_cannot_change_a_group` fails without the fix.

## Three more commands
Another independent model tester found that `block`, `safety` and `contact add` still blamed the network, for a name that the device had never looked up. They ask for the name through the account's own commands,
whose wait knew of a removal but not of a bar. That wait now ends with the bar too. `a_barred_device_is_told_why_it_cannot_look_a_name_up` fails without the fix, and the tester's script now gets exit 3 at once for all three.

A third tester found the same of `unblock`, which, like `contact remove`, gave one error whenever the settings were not current. They now name the bar. The command line's test of a barred device checks `unblock`.
