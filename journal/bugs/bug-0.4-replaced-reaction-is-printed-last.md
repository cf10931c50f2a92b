# A replaced reaction was printed last, and `export` called a friend's group a request

**Found by** a model that tested the command line.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Ada's phone reacted, and her laptop changed that. `sync` printed the two the other way round, so a bot kept the first. | The phone's entry waited for its earlier message in another chat. | A reaction is left out if the one that replaces it is not still to come in the inbox. | `a_replaced_reaction_is_never_printed_after_the_one_that_stands` |
| `export GROUP` said `request` where `chats` did not. | Whom the user knows was worked out from the selected chat alone. | It goes by all chats. | `export_of_one_group_knows_that_a_friend_made_it` |

**Cost.** One more read of the cache for each reaction that has been replaced.
