# A send by name outlasts its timeout behind another conversation's backlog

An independent model tester found it, on real processes under heavy load. It costs time, and the answers are right.

## How it showed
On a device that had just been linked or rebuilt, `send @name` took 37 to 47 s with a timeout of 3 or 10 s. With 60,000 messages in one group, on a device that ran a tenth of the time, it took 8 to 10 s with a timeout of 3 s.
A send to the same conversation by its id did not wait so.

## The cause
Before it sends to a name, the app compares that name with the saved contacts and blocks. Those are in the index, which takes in the messages of all conversations in one order, and has no deadline.

The first guess was that the command waited for the account's chat with itself, since that wait goes on while the whole device's backlog shrinks. We timed each step in three runs, which took 6.6 to 6.7 s each.
The settings were confirmed in 0.5 to 0.6 s, within the timeout, and that wait was never extended. The index then took 2.9 to 3.1 s, and ended with all 60,000 messages. The slower runs were not timed so, and that wait may add to them.

## The fix

| Option | Why not |
|---|---|
| Stop the index at the deadline, and go by what it has | It may lack the contact, so the message could go to another account than the one that was saved. |
| Stop it at the deadline, and refuse the send | Sends that are now saved late would be refused, on any device whose index is behind. |
| Fold the settings from the own chat alone, with a cursor of their own | Chosen. The client skips other chats in its list of stored messages without opening them. The index takes its settings from there, so they are folded in one place. |

## The test
`a_name_is_checked_without_the_backlog_of_another_conversation` counts the messages that a name's check goes through, on a model of the device.
