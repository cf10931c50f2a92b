# An open page lost the reason for a quarantine

**Found by** a model that tested the browser.

**How it showed.** After a short toast, the banner said only that it was connecting.

**Cause.** The banner keeps a warning that comes while the device is behind, and this one came just before.

**Fix.** A page is told of a quarantine again once its device is behind.

**Test.** `a_page_hears_of_a_quarantine_again_once_it_is_behind`.

**Cost.** None.

**Left open.** A model that checked this fix found that a second tab of `ui` still gets no reason. By reading, `follow.js` greets a new tab with only the latest change. No fix was tried, and no test shows it.
