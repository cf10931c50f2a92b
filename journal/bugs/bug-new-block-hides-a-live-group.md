# Blocking whoever added you hid a whole group

An independent model tester found it, on real processes, in plain use.

## How it showed
A contact added the user to a group, in which others wrote. The user read it, never wrote there, and blocked that contact. The group was gone from `export`, `chats` and the page, with the others' messages, and its name no longer worked.

## The cause
The app hid every unanswered group whose host was blocked. The cluster mutes one only until another member writes.

## The fix
Such a group is hidden only while it has no message that the block leaves visible. Otherwise it is a request. `a_block_of_whoever_added_the_user_hides_no_group_in_which_others_have_written` fails without that.

**Cost.** Listing chats reads the index of each such group, back to its latest visible message.
