# The page's export was incomplete, and did not say so

## How it showed

An independent model tester found it, on real processes. With two nodes down, the page's export had none of 40,000 saved messages, and nothing said so.

## The cause

The page runs every command without a sync, so its export always counted as done. The page also looked only at a command's error, and not at its exit code.
[Bug 36](bug-36-done-from-an-old-view.md) had been fixed only for the command line.

## The fix

The page's export syncs first. If that fails, it still gives what the device holds, since a removed device could otherwise never export. But the file has `incomplete`
in its name, and the page says that it may lack messages. Warnings and progress stay out of the file.

## The test

The browser test "an export that could not catch up says so, and has what the device holds" fails without the fix. The tester's script passes, with and without the outage.

## What it cost

In an outage, the export waits for its timeout.
