# Bug 23: the page said what was not so, and kept quiet about failures

## How it showed

All three forms were still there in the first version of 0.3.0.

1. After one removal had been confirmed, a second one failed because two nodes of three were stopped. "Removal confirmed"
   stood throughout, and the second device went on reading.
2. A dialog that was closed while it waited never told of its failure, whether it removed a device or deleted a message.
3. Ten seconds after a true "Removal confirmed", a notice said that "nothing was changed".

## The causes

1. The line of progress belonged to no action. It was written on success only, and named no device.
2. A form wrote its error into itself, also when it had left the page.
3. The page's own reads showed their errors just as a user's actions do, and the words for a missing answer are written
   for a change.

Reading the code showed a fourth. The pane turned "Removing…" into "confirmed" on any status that lacked `removing`,
even one that it had asked for before the removal began.

## The fix

- The line belongs to the latest action, names it, and is rewritten when that begins, ends or fails. A late answer to
  an earlier action leaves it alone. Someone else's unfinished removal has a line of its own.
- "Removing…" becomes "confirmed" only on a current status that was asked for after the removal's answer, and only if
  the device is no longer listed.
- A form or button that is out of sight when it fails leaves a notice that stays until it is dismissed. Notices no
  longer replace each other. The notice says "not confirmed" and then gives the device's own words, since only the
  device knows whether a change was refused or is in doubt.
- A read of the page's own that gets no answer is repeated every two seconds and says nothing. The banner already says
  that the page is not up to date.
- **Rotate the keys** used to say "new keys" whatever status came back. It now reports through the same line.

Keeping a dialog open while it waits was the other option. Esc can't be relied on to be blocked, and the user could
still leave by the address bar or the Back button.

## The tests

In `crates/ui/tests/outage.test.js`, in Chromium. Each failed before the fix.

- "a removal that fails is not called confirmed, …" and "a deletion that fails is told of, …" stop two real nodes.
- "a read that fails after a removal is repeated, …" fakes the read's error, because nodes can't be stopped reliably
  within the few milliseconds between a removal and the next read.

The fourth cause has no test of its own. The older test "a device that is behind does not call a removal confirmed" faked
a removal that never happened, which the page now notices. It removes the device for real, and fakes only the answer.

## A removal that was confirmed after a wait

The page took "confirmed" from the status, which does not say whether the backup has the removal, so it left out that
the backup had stopped. Once the status shows the removal finished, the page now asks the device to confirm it, and
reports that answer. The test is "a removal that is confirmed after a wait says that the backup has stopped", in
`crates/ui/tests/browser.test.js`. It failed before the fix. It fakes the slow removal and the stopped backup, and the
rest is real.

## What it cost

Such a removal takes one more call. No format changed.

## Attempts to break it

The tests that stop two real nodes passed in 22 runs, 12 of them starved of CPU. They also passed with the page's
requests delayed at random and its closed dialogs left in place ([the browser suite](bug-00-browser-locator.md)).
Reading the pane's code showed no other form.
