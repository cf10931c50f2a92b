# A full quota shut the app

**Found by** a model that tested the browser and the connectors.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Only "Not connected to your device" was shown, even after a reload. | Reading the index saved it first, and that error ended `follow`. | What can't be saved of the index or the settings stays in memory. A failed commit fails all open commands, so `follow` and the page's own reads try again. | `what_a_full_disk_does_not_take`, in `app` |
| That card had no Erase. | A worker that had failed took no orders. | Taking the files is a step of its own, which is enough to erase them. | "a device that does not open" |
| After Erase, no new device could start. | The app's own files had all but 80 kB of the quota. | The page says that no device is left, and that it needs room. | "a browser that can store nothing more" |
| An attachment that did not fit kept 27 MB for a day. | Nothing dropped the pieces of a failed hand-over. | The page does. A tab holds a lock for each file, so the worker also drops those of a tab that has gone. | "a file that does not fit", "a file that a tab had not finished" |

We also tried deleting the app's own files to make room for a new device. Chromium went on counting the deleted cache, so that was dropped.

The quoted tests are in `ui/tests/storage.test.js`. Under `lanternpost ui`, the pieces from a closed tab still stay for a day.
