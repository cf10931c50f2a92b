# A crowd's reads of journals had other people's messages refused

**Found by** a model that tested load. After a hundred first texts in a group of 8,000 devices, sends in other chats were refused for half a minute.

**Cause.** When sockets were read late, the node refused only messages, whatever had made it late.

**Fix.** It then refuses requests for contacts' journals, and refuses messages only if they are at least half of what comes. The script holds, but the crowd's frames were made cheaper at the same time, so it does not show what this part gains.

**Cost.** A message from a new sender can show up to 4 s later on a node that is late.

**Test.** `sockets_that_other_calls_make_late_shed_journals_and_no_message`, which uses the new interface.
