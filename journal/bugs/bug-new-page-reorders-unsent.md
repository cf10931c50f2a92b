# The page saved two messages in the wrong order

## How it showed

An independent model tester found it in Chromium. Two messages were typed while the home's owner was stalled, and the second was saved first.

## Cause

When the device did not take one message, the page went on to the next of the same chat, and tried the first again 2 s later.
By reading, discarding such a message never told the device, which might have taken it after all.

## Fix

The rest of that chat waits. Discarding always tells the device, and fails if that does not answer.

**Cost.** A message can't be discarded or edited while the device does not answer.

## Tests

"a message that the device has not taken is not overtaken by the next", in the browser, fails without the fix. So does "a message whose hand-over got no answer is discarded only once the device has heard",
which runs the page's list on a model of the device, with no browser.
