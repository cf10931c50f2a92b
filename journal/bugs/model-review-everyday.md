# Model review of mentions, receipts and profiles

A model that had written none of this code read it, and then used it on real processes: through the command line, both libraries, and both kinds of page at 390 pixels, one light and one dark.

## What was wrong

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A blocked account was shown a picture that was set after the block. | A group was told if any one member was not blocked. | Such a group gets only the name. | `a_group_gives_no_picture_…` |
| A restore brought back an old display name and a removed picture, for good. | The sender still held its lost message, and took the conversation as told. | What a conversation was told holds only until a restore. | `a_profile_that_a_restore_lost_…` |
| A group's list showed `@eve admin` for a plain member, and People showed `@mal bob Vеrified`, with a Cyrillic letter. | A display name looked like the page's own words. | It is in quotation marks, as it was in a terminal. | `a display name is quoted…` |
| One contact's long display name pushed every **Details** button, and so **Block**, off a phone's screen. A long `@name` was cut with no ellipsis, and so read as a shorter one. | The box for both could not shrink. | It can, and the display name gives way first. | The same |
| A display name could stack 40 Thai, Arabic or Latin marks on one letter. | The limit counted only marks that are not alphabetic, and many are. | It counts all that extend a letter. | `no_name_has_an_at_sign_…` |
| `O‘Brien` and `Jean‑Luc` were refused as a word processor writes them. | Only one hyphen and two apostrophes were listed. | The others are too. | `names_in_any_script_…` |
| An account that had taken a contact's name was `bob#id` everywhere but in receipts and typing. | Those took the cluster's name for it. | They ask the index, as the rest do. | `nothing_goes_to_a_name_that_is_saved_…` |
| `typing` blamed the network on a removed device, and said "Done" in a group that the account had left. | It took a failed sync for a warning, and a signal with no audience for a needless one. | Both are refused. | `a_switch_holds_…`, `a_group_with_a_blocked_member_…` |
| The page said that strangers are never told of reading. | Every member of an accepted group is. | It speaks of requests. | None |

No browser test had pinned or archived a chat, or asked for the camera, and no test on real processes had used these features through a library. Those were added, and found nothing.

## What held

- No receipt was false: after part of a chat had been printed, after a removal, on a linked or recovered device, with a node killed, or for a message that a restore had lost.
- A request and a group with a blocked member were told nothing, and both switches held on other devices.
- An edit, a deletion or a block took a mention back, and its chat returned to the archive. A caption's mention counted.
- A change of profile did not make a chat unread, or bring it out of the archive.
- Conversations from 0.2.0 and 0.3.0 took all three features.
- We gave the command 29 pictures, and a browser 12 of them. They included CMYK, 16 bits, a turned photo, one pixel, transparency, an animation, a wrong extension, SVG and 900 megapixels.
  Each gave the right picture or a clear refusal. The command makes what it can of a JPEG that is cut short.

## What nodes learn of a mention

The flag is set in one place, and only where the sender knows of two or more other members. So nodes see the same call with or without a mention in a chat of two, which
`nodes_are_not_told_of_a_mention_…` shows by its wake-ups. Any `@name` sets it, even one that is no member's. A woken browser judges the message without calling the cluster, and a
mention takes a chat out of the archive without a write. What remains is in [the manual](../../docs/security.md#what-is-not): in a group of three, one of two is probably meant.
