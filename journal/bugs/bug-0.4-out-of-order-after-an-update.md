# Messages were out of order after an update

**Found by** a model review.

**How it showed.** A newer version's entry stopped a group on an older device. Its sender's later messages in other chats were shown, and the group's came after them once the device was updated.

**Cause.** A hint to a message behind such a stop counted as met, on purpose. P8 has no such exception.

**Fix.** The exception is gone, so those messages are held and reported like any that follow one which can't be shown.

**Test.** `any_other_kind_stops_its_conversation_and_keeps_each_senders_order_until_an_update`.

**Cost.** Until its update, the older device shows nothing more from a device that has written in the stopped group.
