# Keeping the page to its own user

A loopback port is open to every user of the machine, and to every page in the browser.

| Option | Verdict |
|---|---|
| A Unix socket | Browsers can't open one. |
| A session cookie | Browsers send cookies to every port of a host, so another user's server on loopback would be handed it. |
| Checking the connecting process's user | Differs on each system, and does nothing about other pages. |
| A token in the link's fragment, sent as a header | Chosen. Storage is per port, a fragment is never sent, and a foreign page can't set the header. |

Opening the link would put the token in the browser's arguments, which other users can read. The
command opens a private file that redirects instead.

The page has no framework and no build step, so that installing needs only Rust. It keeps at most 300
messages in the document and asks the device for the rest by place, so a chat's length does not
matter: opening one of 100,000 messages took 29 ms.

**What failed.** The guard first covered every path that starts with `/api`, which included the
page's own `/api.js`. The guard's test passed, since it only asked for what should be refused and for
the front page. The browser test showed a blank page.
