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

## A port that the user chooses

`--port` undid the random port's protection, and the manual recommended it. Another user can serve a known port while `ui` is
stopped. If the owner's browser visits it once, as a restored tab does, a service worker stays behind and reads the next link's token.

| Option | Verdict |
|---|---|
| Warn in the manual | No fix |
| Send `Clear-Site-Data`, or unregister workers from the page | The worker answers first, so neither our header nor our script arrives. |
| A random address in 127.0.0.0/8 | Only 24 bits, and the documented `ssh -L` listens on 127.0.0.1 alone. |
| A random name under `localhost` | Chosen. Browsers resolve these to loopback themselves, and each name is an origin of its own. |

Such a name also leads to `::1`, which browsers try first. Anyone who listened there would be handed the page's load, so `ui`
binds that port too, without listening. The cost is that the permission to notify never outlasts a start.

## What the browser keeps

Chromium saves the contents of form fields in its session files, and every address in its history. So drafts and contacts' names lay
in the clear beside an encrypted home. The one function that makes elements now gives every field `autocomplete=off`, and an
address holds a chat's id, which the cluster knows anyway. A person with no chat yet gets a random alias that lasts as long as the tab.
