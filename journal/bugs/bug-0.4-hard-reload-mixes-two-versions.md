# A hard reload after an update stopped the app

**Found by** a model that tested the browser.

**How it showed.** After Ctrl+Shift+R in Chromium, every tab showed an error from `WebAssembly.instantiate`.

**Cause.** The page bypassed the service worker and fetched the new module, while its worker got the kept scripts.

**Fix.** A page that was reloaded past an active service worker reloads itself once, plainly, before it starts the device. Having the worker fetch the module would not help with the kept worker of 0.4.0.

**Test.** `a hard reload while another version is published`, in `returns.test.js`.

**Cost.** A hard reload loads the page twice.
