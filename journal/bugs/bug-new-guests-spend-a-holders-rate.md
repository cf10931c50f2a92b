# Guests could hold up a device's own changes

A model review found it.

## How it showed
In the simulator, guests submitted a fact that a device had signed and the store had not admitted, again and again. That device's own next change was then refused for its rate.
A contact holds such a fact after a restore, and a proposal shows a thief one. So a thief could have held up its own removal.

## The cause
The fix for [bug 55](bug-55-calls-that-no-limit-counts.md) charged a guest's facts to their author, as if it had signed in. That took from the rate that each key has to itself,
which exists so that no one else can use it up.

## The fix
What guests bring in a key's name has a rate of its own, beside that of the key when it has signed in. Charging only the account's common rate would have let a thief who drains it
keep a device from giving its facts back after a restore.

## The test
`guests_who_repeat_a_holders_refused_fact_do_not_hold_up_its_own_changes`.

## What it cost
An account can cause a further eighth of its rate for each of its keys.

## Attempts to break it
Another model review read the fix, and saw its test fail without it. Guests who hold a key's refused fact can still use up what other guests may bring in that key's name.
That was only read. It delays a device only while it can't sign in.

We then tried to stop others with it. In `strangers_at_their_limits_hold_up_no_sign_up_link_or_recovery`, strangers use up that rate, the account's common one and those of their own connections, at every node and without pause.
A sign-up, each step of a link and a recovery still end within a second. None of them draws on a rate that a guest shares: a guest's are for its connection, and a recovery signs in with its own key.
The simulator's nodes take no time to work, so this says nothing of a flood that fills a node's processors.
