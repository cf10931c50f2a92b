# A hidden tab swallowed a warning for good

**Found by** a model that tested the browser.

**How it showed.** A restore lost a message while the tab was in the background, and its user never saw the warning.

**Cause.** A toast's six seconds ran while the tab was hidden.

**Fix.** They begin once the tab is in sight.

**Test.** `a warning waits for a hidden tab`, in `returns.test.js`.

**Cost.** None.
