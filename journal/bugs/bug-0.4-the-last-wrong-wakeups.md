# Six more ways to wake the wrong devices

**Found by** a model that tested wake-ups, which showed the first two on real processes, and by models that read the code.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Muted chats woke a phone after a laptop had removed itself. | The shard drops the mutes that a removed device told it, and the remover tells them again. Here there was no other remover. | Under version 5 they stay, unless that device was barred. | `mutes_outlast_a_device_that_removes_itself` |
| A former contact's request woke a phone. | An acceptance marked the chat as answered for good. | Under version 5, a chat that only an acceptance had answered is unanswered again when that ends. The limit on a request's size returns with it. | `a_former_contact_wakes_only` |
| A message just before a long connection's last call woke no one. | The call counted as proof, although it had crossed the push. | Each call names the last push that came before it. | `a_long_connections_last_call` |
| A `ui` with no tab was never woken. | The process counted as showing messages. | It counts only while a tab follows it. | `a_ui_whose_last_tab_has_closed` |
| Four stalled push services held up all others. | Each could take a quarter of the shared requests and of the queue. | Each service has 16 requests and 256 places beside those. It now takes 32 stalled ones. | `a_service_is_reached_while_stalled` |
| A restore undid a `wakeups off` that 0.4.0 had made. | That version noted no era for it. | Its emptied row counts as an end that has yet to be told. | `the_end_of_a_subscription_under_0_4_0` |

We weighed a margin of some seconds in place of the new field. It would wake a phone for a message that it had just read, whenever its read mark was its last call. Devices of 0.4.0 name no push, so their calls count as before.

Our first fix for former contacts silenced an old friend, as a model that tested it found. Up to version 4, a removed device's message was recorded as a mere acceptance. So a chat is now a request again only if it was one when it was accepted under version 5, which `a_friend_whom_only_a_device_removed` shows. Earlier contacts go on waking after their removal.

A thief who mutes chats behind the app's back and then removes its own device now leaves those mutes until a subscribed device syncs. The removal's alert still wakes every device.

**Cost.** A call is 9 bytes longer, and a gateway keeps up to 16 hashes for a subscribed device's connection. Nothing was timed.
