# `send bob` gave the text to whoever had made a group named "bob"

## How it showed
An independent model tester found it with no fault. Alice had verified Bob. Mal made a group named "bob" and added her. She left out the `@`, and `send bob TEXT` said `saved`. Mal read the text, and Bob got nothing.
It worked if that was her only group, or if she had ever written to Mal. Version 0.2.0 has it too.

## The cause
[The rule for names](../decisions/what-a-name-means.md) weighed only mix-ups between groups. But `block`, `safety` and `contact add` all take a bare `bob`, so the slip is an easy one.

## The fix
`send` refuses a title that is also the name of the user, of a contact or of someone whom the user has written to, unless the user has made that group, accepted it or written in it. The error gives both `@name` and the group's id.

It is kept narrow, so that scripts go on working. Strangers' names don't count, or anyone could stop `send work` by signing up as "work" and writing once.
`group add` can't mean a person, and `reply` needs the id of a message in that chat, so neither is checked.

## The cost
A script that sends to such a group by name needs `accept NAME` once, or the id. A send by title lists the conversations once more.

## The test
It is `a_persons_name_without_its_at_sign_does_not_send_to_someone_elses_group`, which failed before the fix. Both of the tester's cases pass.

## The second fix
A slip in a first message to someone who was no contact still reached a stranger's group of that name, if it was the user's only group. That exception is gone, so a title never sends to a request.
The test is `a_first_message_with_no_at_sign_does_not_reach_a_group_of_that_name`. A new member's first send by name now needs `accept` before it.

A group from someone whom the user knows is an ordinary chat in the list, and its title works. Looking that title up as an account's name would catch a slip there too, but would tell the cluster a title that is otherwise encrypted.
