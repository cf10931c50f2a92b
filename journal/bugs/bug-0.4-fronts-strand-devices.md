# A front stranded a device, or was gone round

Models that tested connectors, outside assumptions and ordinary input found these. Each one's script failed before the fix and passes now.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Files went straight to the nodes after a switch to a front. | Only the main connection was closed. | The second connection follows the first one's way in at every step. | `takes_its_files_along_to_a_front` |
| A sleeper never connected once its nodes were drained and switched off. | A listed node's tunnel led only to that node. | A tunnel to a silent node leads to another. Keeping a spare tunnel on the device would not have helped those of 0.4.0. | `a_tunnel_to_a_silent_node` |
| A browser kept the content policy that named a front's old address. | A host's 304, or its late headers, left the old header in the app's cache. | The service worker holds its version's policy, and sets it itself. | "a browser follows its app to a front", in `ui/tests/web.test.js` |
| A proxy that passed no WebSockets looked like a silent cluster. | The refusal was a plain I/O error. | The error gives the HTTP status, unless waiting can cure it. | `a_refused_websocket_is_named` |
| A key or certificate with a byte order mark was refused. | It was parsed as data. | It is dropped. | `saved_with_a_byte_order_mark` |
| A front on 127.0.0.2 ignored forwarded addresses. | Its proxy called from 127.0.0.1. | All of loopback counts. | `only_a_front_on_loopback_believes` |
