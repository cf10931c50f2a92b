# Model review of wake-ups

A model that had written none of [this feature](../decisions/wake-ups.md) read it, and ran it on three real nodes with their shards spread over threads, against a stub on loopback.

## What was found

| Fault | How it showed | Fix |
|---|---|---|
| A phone that a thief removed got no alert. | With two devices, only the thief was alerted. After a recovery with stolen shares, no one was. | [One last alert](#the-last-alert). |
| `wakeups open` cancelled the next wake-up. | A second message came during the gap, the first wake-up was opened, and none followed. The command connected, and nodes take a device that has called to have its messages. | [Visits in the background](#visits-in-the-background). |
| A stalled push service held up the others. | By reading. All services shared 4,096 places, each held for up to 10 s, so 410 wake-ups a second to one filled them. | One service gets 2,048 of 8,192. |
| An endpoint that ended in a zero-width space was taken. | `wakeups on` said done. A service would answer 404, which silently ends the subscription. | It is refused, with the cause. |

## The last alert

The objection was that it tells a thief when to answer. But a thief can stay connected and hear of the removal at once, and a barred device was already alerted.
An owner whose phone sleeps has no such way, and only three days to vote. The alert names no device and carries no entry, so it gives a removed device nothing that signing in would not.

The subscription stays, marked as out, until the push service has taken that alert. It is woken for nothing else, and later removals do not renew it.
A restore from before the service took it repeats the alert. An account keeps at most 24 such subscriptions.

## Visits in the background

The first fix kept `wakeups open` from connecting. That left every other command that shows no messages, such as `send`, and a phone that signs in and sleeps again before it has caught up.

| Option | Why not, or why |
|---|---|
| Count only `Moved` as having received | Every device asks that when it connects, whatever its program shows, and the answer may never arrive. |
| Acknowledge each message | It costs a call for each message and reader. |
| Say for each connection whether messages are shown | Chosen. It costs a device that has subscribed one call a visit, which its gateway answers alone. |

Such a device signs in as one in the background, which the wake-ups' logic never hears of, and calls `Foreground` once it has caught up. The command line does that only while some process on the home
runs `sync`, `watch` or `ui`. If the call is lost, the device is woken once too often. `wakeups open` is no special case any more.

## What held

Mutes, blocks, requests, reactions, edits, deletions, read marks, renames and departures woke no one. Every body had 2,151 bytes. Sends took 0.07 to 0.15 s while the stub stalled or refused, and those wake-ups were tried again.
With each node frozen in turn, every device was woken once. Mute and pin agreed on three devices, and with archive they outlasted a recovery. After a change of keys, a preview had only the title.
No node's text log had an endpoint's path or a message's text. The filter of addresses was only read and run as a function, and showed no hole.

## The flaky test

The browser test of previews had failed once. It passed 34 further runs, and then failed 3 of 12 with six copies on two cores. The test cut the browser's socket and ran two commands that block its own process,
so its balancer closed the other half only after them. The cluster thus saw the device leave too late for the message to be carried. A cut now closes both halves at once, and 24 of 24 such runs passed at their first attempt.

## A thief's mutes

A thief's list of mutes used to stay at the cluster after its removal, until a device that had subscribed or muted something next synced. A sleeping phone does not sync, so it could stay silent for good.

The store now records which device sent the list. It ignores the list while that device is barred, and empties it in the step that puts the device out. That needs no other device, and holds when a lost removal comes back after a restore.
Having every remover send the list again would have missed bars, programs on the library, and a command that is cut short.
`mutes_end_with_the_device_that_told_of_them_also_after_a_restore` and `a_barred_devices_mutes_do_not_count` both fail without it.

The cost is that an honest device's list ends with it too, so muted chats wake a phone until another device of the app syncs. A mute that a thief saved as a setting comes back then, and [its removal names it](bug-0.4-thiefs-mute.md).

## What is left

- A device says that it shows messages once it has stored them, which is a moment before it prints them. A running `ui` counts as showing them even with no tab open.
- Four services that stall together still fill a node's queue.
