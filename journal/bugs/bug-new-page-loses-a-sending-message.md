# In an outage, the page froze and lost a message that it showed as "Sending…"

## How it showed
An independent model tester found it in Chromium, in plain use. With the nodes down, the user opened five chats with unread messages, and then a sixth, whose history was not drawn.
A message that she sent there showed as "Sending…". She closed the tab, with no warning, and the message was gone. This happened in 4 runs of 4.

## The cause
There were two. A browser opens six connections to an address. Each read mark held one for its whole timeout, and the stream of news had the sixth, so even the calls that the device answers by itself had to wait.
[Bug 76](bug-76-page-hangs-and-goes-stale.md) had the same limit behind it, and its fix dealt only with the streams.

And a message that the device had yet to take lived only in the tab. A closing tab handed over its drafts, but this text was a draft no more.

## The fix
- Calls that wait for the cluster, and that can pile up, take turns in lanes that all tabs share through Web Locks. Read marks have one, lists of proposals have one, and edits, reactions, deletions and entrusted shares have two.
  Actions such as removing a device have no lane, since they must not wait behind a read mark.
- A closing tab hands over its messages too. Each chat's messages and draft go in one request, to `/api/leave`, because separate requests may overtake each other, and taking a message drops the draft.
- That request can fail, for a browser allows a closing tab only 64 KiB. So the browser also asks before it leaves such a message.

## The cost
While one shard is down, an edit or reaction elsewhere can wait for two that are stuck there. A user who leaves several dialogs waiting in an outage can still use the connections up until those time out. The last two measures cover that.

## The tests
They are "read marks and reactions that wait for the cluster leave the device a connection" and "a tab asks before it leaves messages that only it has, and hands them over in order", in `crates/ui/tests/outage.test.js`.
Both failed before the fix. The tester's case passes, with a closed tab and with a reload.
