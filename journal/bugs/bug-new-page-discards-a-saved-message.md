# The page let a user edit or discard a message that had been saved

## How it showed
An independent model tester found it in Chromium. A message waited for the network. Its next try left, and the answer was lost. The user pressed Edit meanwhile, and the recipient read both texts.

## The cause
Discarding waited for that try, removed the message, and told of the doubt in a warning. The page dropped the warning, and put the text back in the box.

Three more forms were found by reading. `unsent` called a message waiting for good if `ui` had been killed during a retry. Discarding a message whose hand-over had got no answer
ignored the device's word that it had been saved. And the page dropped the warnings of `shares entrust`.

## The fix
The page tells the device whether the user has been shown the doubt. If not, a message that may have been saved stays, and Edit or Discard fails with that cause. The page then shows it as unconfirmed.
`unsent` takes a try for lost if no process holds the lock on sending. After a failed hand-over, the page looks for the message in the device's list and in the chat's history. Entrusting shows its warnings.

I did not show each retry as "Sending". In an outage a try lasts its whole timeout, so the buttons would be gone for half of the time.

## The tests
`a_waiting_message_is_not_discarded_unasked_once_a_try_may_have_saved_it` and `a_message_whose_retry_died_with_its_process_is_listed_as_unconfirmed` run on a model of the device, as does
"a message that is shown as unsaved is not discarded if it may have been saved" for the page. The warnings of entrusting have no test.

## What it cost
Discarding a message that the device does not keep, after a failed hand-over, reads that chat's whole history.

## Attempts to break it
Each of the three tests fails with its fix taken out. A model review found that the page looked only among a chat's latest 200 messages, so in a busy chat Edit could still repeat a saved text.
The page's test showed that, and the page now looks at them all. If the history ends with an error, as it does before a chat's first message, only what came before the error is searched.
