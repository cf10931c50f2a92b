# A waiting text went to someone who had been blocked meanwhile

A model that tested the clients showed it on real processes.

## How it showed
A text waited in a closed page, and another device blocked its recipient. When the page was opened, the text was sent.

## The cause
The page checked the settings that the device had, and the send then waited for the connection.

## The fix
A try first waits until the settings are current. While they are out of reach, it goes on only if the account's shard knows of no block that they lack. A message that an earlier try may have saved is still repeated, since only that settles it.

`a_text_to_a_person_waits_until_the_latest_blocks_are_known` shows it.

**Cost.** A device that is current asks the cluster nothing more. While the settings' shard is down, each message to a person waits 3 s for it. If the account's shard is down too, the message waits for one of them.
