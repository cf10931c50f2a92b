# A flood stopped a typed removal at its preview

A model that tested accounts showed it on real processes.

## How it showed
After 900 rotations by a thief, `device remove` without `--json` exited 4 on a line of 768 kbit/s, and barred no one.

## The cause
The command and the page first made a preview, which needs every fact, and gave up if that failed.

## The fix
Both wait two seconds for the preview, and then go on without it. No removal voids a device any more, so the command has nothing to ask.

The page's test of a removal that can't be previewed shows it. Only the tester's script covers the command.

**Cost.** On a slow line, the list of devices that the target approved may be left out. The person is told to check her devices.
