# A second undoing kept the accomplice

- **Found by:** a model that tested devices and thieves, with `second_undoing_keeps_the_accomplice`.
- **How it showed:** The first undoing added an accomplice again, whom the thief had added on one device and removed on another. The second said "undone", and he read on.
- **Cause:** The first undoing's facts passed for the owner's own will.
- **Fix:** A fact says if an undoing made it, and the rightful state leaves those out. See [the decision](../decisions/facts-name-their-cause.md). No one is added who may have had the seat from a device that the stolen one approved.
- **Cost:** A field of a fact, which needs version 7.
- **Test:** `a_wider_undoing_removes_an_accomplice_whom_a_narrower_one_brought_back` and `someone_whom_the_thiefs_other_device_added_is_never_brought_back`. They were seen to fail with the fix taken out.
