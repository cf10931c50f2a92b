# A full browser's reserve was smaller than SQLite's log

The browser test `a full browser has one banner, covers no message, and can still remove a device` failed once in CI. With 15 to 18 copies at once, about one run in four failed. The test was right, and showed four faults of the page.

| What a user saw | Cause | Fix |
|---|---|---|
| A message said "Sending…" for as long as the browser was full. | It had fitted in the queue, but the note that it waits had not. | While storage fails, the page shows every kept message as waiting. |
| The list of devices stayed empty. | A read fails while another write does, and only a removal could free the reserve. | The list frees it too. |
| A removal said "Failed", and had taken effect. | The page took a failure of storage for the end of an action. | It says "Not confirmed". |
| A removal failed although the reserve had been freed. | The reserve was 4 MiB. In every failed run that we measured, SQLite's log had grown from 1 to 4 MiB, and the next step of Chromium's allowance did not fit. | The reserve is 16 MiB. |

Our first guess for the last was that the page tried again too soon. Trying for 10 s, with the other fixes, left 12 failures in 108 runs. With the larger reserve, 90 of 90 passed. The test is unchanged.

A model review then found that changes other than removals were repeated too, and that a later try's error could still be shown as "Failed". Both are fixed, with no test of their own.

A backlog that is larger than the reserve can still take it all, which is a [known issue](../../docs/known-issues.md).
