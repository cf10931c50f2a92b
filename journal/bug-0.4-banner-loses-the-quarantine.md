# An open page lost the reason for a quarantine

**Found by** a model that tested the browser.

**How it showed.** After a short toast, the banner said only that it was connecting.

**Cause.** The banner keeps a warning that comes while the device is behind, and this one came just before.

**Fix.** A page is told of a quarantine again once its device is behind.

**Test.** `a_page_hears_of_a_quarantine_again_once_it_is_behind`.

**Cost.** None.
