# A waiting text went to someone who had been blocked meanwhile

A model that tested the clients showed it on real processes.

## How it showed
A text waited in a closed page, and another device blocked its recipient. When the page was opened, the text was sent.

## The cause
The page checked the settings that the device had, and the send then waited for the connection.

## The fix
A try first waits until the settings are current. While they are out of reach, it goes on only if the account's shard knows of no block that they lack.

`a_text_to_a_person_waits_until_the_latest_blocks_are_known` shows it.

**Cost.** A device that is current asks the cluster nothing more. While the settings' shard is down, each message to a person waits 3 s for it. If the account's shard is down too, the message waits for one of them.

## An unconfirmed text
The first fix skipped the check for a message that an earlier try may have saved, in the belief that only a repeat settles it. A model that tested the browser sent a text into a silent line, blocked its recipient on another device, and saw the text arrive when the line returned. A waiting edit skipped its own check in the same way.

Both checks now come before every try. If one objects, nothing is sent, and the page goes by how the device has settled the earlier tries. If `sync` has taken that answer, the device is asked to find it again. `returns.test.js` has one test for a text that never left, and one for a text that was saved.

**Cost.** An unconfirmed message also waits for the settings. If a restore makes its end unknowable, it stays unconfirmed until it is discarded or the block ends.
