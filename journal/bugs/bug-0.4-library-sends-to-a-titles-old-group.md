# A library's send by title reached the title's old group

**Found by** a model that tested the library.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A client slept, or its link died unnoticed. Another device renamed "team", and made a new one. The client's next send went to the old group. | It trusted heads that it had heard before the command. | The group's shard must answer a question that was asked after the command. | `a_title_is_asked_for_although_the_link_seems_alive` |
| A program began a renaming, a founding and a send without awaiting them, with the same end. | A title was looked up without regard to queued changes. | A command waits for each change that gives or takes its title, and such a change keeps its turn among the commands that name it. | `a_title_waits_for_the_devices_own_renamings_and_foundings` |

A whole search for groups before each send would have cost 2 s whenever any shard is down, so we did not build that.

**Cost.** One more round trip for a command by title, which commands that wait together share. We did not time it. A send by id pays nothing.

## A second group of one title

A sleeper still sent to the first group if another device had made a second one and renamed nothing. The first group's shard confirmed its title before the store had said what had moved. After any interruption of pushes, a command by title now waits for the store's first answer, as it does in a process that has just started. An interruption after the command does not prolong that, so repeated syncs can't starve it.

The test is `a_sleeper_hears_of_a_second_group_of_one_title_before_it_sends`. It costs up to one round trip after a reconnection or a sync.
