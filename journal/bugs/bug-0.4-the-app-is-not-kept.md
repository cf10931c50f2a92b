# The app did not open offline

**Found by** a model that tested the browser and the connectors.

| How it showed | Cause | Fix | Test in `ui/tests/storage.test.js` |
|---|---|---|---|
| Restart was pressed while a still newer version was being fetched. That one was then offered with no files. | A service worker that took over deleted all other caches, also the one being filled. | It deletes only older ones. An installation ends by opening its cache anew and checking it, since the worker of 0.4.0 still deletes all. | "restarting for one version" |
| The host was away for two seconds of the first visit, and no copy was ever kept. | A browser forgets a registration whose first installation fails. | The page says so, and tries again after pauses from 2 s to 15 minutes, until it finds the app in a cache. That also refills a cache that has gone. | "a first download that fails" |
