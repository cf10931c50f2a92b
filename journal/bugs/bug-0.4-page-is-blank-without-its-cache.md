# `ui` showed a blank page with no cache and no cluster in reach

**Found by** a model that tested the browser.

**How it showed.** The page stayed empty until the cluster was back.

**Cause.** The page drew nothing before the device's first answers, and waited for those in silence.

**Fix.** A page that is still empty after two seconds says that it is connecting.

**Test.** `a home with no cache and no cluster in reach`, in `returns.test.js`.

**Cost.** None.
