# A browser test failed now and then on a locator that matched twice

**How it showed.** "sign up, link, chat, make a group, remove a device, recover" failed in CI with a strict mode
violation: `getByLabel('Remove phone')` had resolved to two elements.

**Cause.** The test was wrong. A label matches by substring, and hidden elements count. The closed dialog "Remove
phone?" and the device's row both stay in the page for a few milliseconds after a removal, and two matches fail at once.

**Fix.** Commit `610c0ac` waits for each of the two, by its exact label, to leave the page. It also looks for "This
device was removed" in the banner alone, since a notice can have the same words.

**Is it as strict?** Yes, by a model review that did not write it. The old wait needed every element with such a label
to go, and there are just these two. Looking only in the banner is narrower than before. No limit or timing changed.

## Attempts to break it

The recipe delays the list of devices, and the removal of a closed dialog, by 1.5 s each. All runs but the last two rows
were at `1980582`, on a machine that was busy with builds.

| What ran | Failed |
|---|---|
| The recipe, with the old locator | 3 of 3, with the message from CI |
| The recipe, with the repair | 0 of 50 |
| The whole suite, two copies at a time | 0 of 10 |
| The whole suite, four copies on four cores | 0 of 12 |
| The whole suite, with requests and answers delayed by up to 0.8 s at random, and closed dialogs kept for 1.5 s | 0 of 6 |
| The whole suite, after the later fixes to the page | 0 of 6 |

Every other locator in the suite was read for a second match, and the row with random delays was meant to force any that
was missed.
