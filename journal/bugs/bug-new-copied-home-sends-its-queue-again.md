# A home that was put back saved the page's queued messages again

## How it showed

A model review suspected it, and real processes confirmed it. A home was copied while messages of the page's waited in it, and they were then saved. After 600 more messages the copy was put back, and two of
the three were stored a second time. Devices that had the first copy dropped the second, but someone who had joined the group in between was shown it.

## The cause

The first try of a queued message was sent as new, with no search for its id. The home's word that it had never been tried is not true of a copy. The store itself knows only a device's last 256 ids.

## The fix

Whatever is already queued when the page starts sending is treated as a repeat, so its id is looked for first.

## The test

`what_a_copy_of_a_home_still_has_queued_is_not_saved_again` failed without the fix.

## What it cost

Such a message waits until the device has read its own earlier messages in that conversation.
