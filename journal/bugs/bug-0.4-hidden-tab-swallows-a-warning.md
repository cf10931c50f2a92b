# A hidden tab swallowed a warning for good

**Found by** a model that tested the browser.

**How it showed.** A restore lost a message while the tab was in the background, and its user never saw the warning.

**Cause.** A toast's six seconds ran while the tab was hidden. And a warning counted as shown once a page had read its line.

**Fix.** They begin once the tab is in sight. Only then does the page tell the device that it has shown the warning, so a tab that is closed unseen swallows none.

**Test.** `a warning waits for a hidden tab`, in `returns.test.js`, and `a_warning_that_a_page_has_only_read_does_not_count_as_shown`.

**Cost.** One local command for each warning.
