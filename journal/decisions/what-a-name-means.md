# What a group's name means

`send work TEXT` looked through every group that the device held. A blocked account made a group called
"work". While the real one lasted, the name was ambiguous because of a group that the user could not even
see. Once the user was removed from the real one, the text went to the blocked account, with exit 0.

The library could not have done better, since contacts, blocks and accepted requests belong to the app.
So the app now resolves names, and gives the library ids.

| Rule | What it does to the cases |
|---|---|
| Leave out blocked accounts' groups | A stranger who is not yet blocked gets the same text. |
| Accepted groups first, and otherwise the one request of that name | Closes the first case. But a stranger can make "wrok", or a look-alike, and wait for a slip. |
| Accepted groups only | Chosen in the end. The cost is that the first thing that a new user or a 0.2 script does in a group is to write in it by name, and writing has always been a way to accept. |
| Accepted groups only, unless a request is the user's only group | Chosen at first. |

We took the harm to be that text meant for one group reaches another, and with a single group there is no other.
That was wrong: the text may have been [meant for a person](../bugs/bug-new-bare-name-reaches-a-group.md).

Two details came out of the test, and neither was in the first guess.

- A group that the user has left must keep its name. The library preferred the group that one is still
  in, which is sensible among friends and was the very step that leaked.
- `accept NAME` has to rank the other way round, or the left group would hide the new one for good.

Reading or leaving by name still reaches a request, since that gives nothing away.

## The library's titles

That left `ChatRef::Title` as it was, so a program on the library could still write to a stranger's group. The library can't see the app's
contacts and blocks, but it does not need them if it admits only what the user chose: a group that the account made or has written in, or that
was passed to `accept` on this device. There is no exception for an only group, since without the blocks that could be a blocked account's, and
a program has the id in every message that it answers. Another device's `accept` is not known here, which errs on the side of a refusal that gives the id.

Both layers had also counted a group as the user's own if the user was its admin. But a stranger can seat the user second and an accomplice third, and then leave.
The post passes to the user, and the name, even a blocked account's, led to the accomplice. It is now the group's maker that counts, whom its id names.

## Comparing

Names are compared by one function, which search and device labels share: compatibility decomposition,
no invisible characters, lower case and then capitals, and composition. Capitals alone missed `ẞ`, and
lower case alone has two sigmas. Accents still count, since "año" is not "ano". ASCII skips all of it.

## Renaming

An admin of two of the user's groups could swap their titles, and a send by title would reach the other one. So a title that another of the user's groups has had sends nothing, unless this account gave it
to the group that has it now. A group that others rename to a person's name does not catch a forgotten `@` either.

Pinning a title at its first use would miss a title that the user knew and had never typed, and would cost a setting for each. The rule needs only the titles that the device has read.
It costs this: when someone else reuses an old group's name, the user needs the id.
The tests are `no_one_elses_renaming_leads_a_name_to_another_group` and, for the library, `a_title_that_has_passed_to_another_group_sends_nothing`.
