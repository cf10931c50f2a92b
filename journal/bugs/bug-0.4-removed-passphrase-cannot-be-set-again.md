# With two tabs, a removed passphrase could not be set again

**Found by** a model that tested the browser.

**How it showed.** The dialog said that the passphrase was empty, and the device stayed unprotected.

**Cause.** The second tab kept the old key, and gave it to its worker. The worker took any key as the sign of a passphrase.

**Fix.** A worker first starts the device with no key, and drops the tab's key if that works. That also covers a tab that was frozen during the change.

**Test.** `a passphrase can be set again`, in `returns.test.js`.

**Cost.** None.
