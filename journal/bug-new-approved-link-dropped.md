# A sign-up dropped a link that had been approved

An independent model tester found it, on real processes.

## How it showed
After `link --no-wait` and its approval, `signup other` or `link other` in that home succeeded with the same device key. The first account kept a member that could never act, and that counted towards its signatures.

## The cause
A home that was still joining passed for free. Only its next sign-in could have told it of the approval, and those commands did not wait for one.

## The fix
A sign-up, a link or recovery for another account, and a change to another cluster's file now wait for a sign-in that began after them. If the device has been added, it joins, and the command fails as in any home that has an account. They go on only if the cluster says that it is no member.
The change of cluster can now come later than its command, so the driver renews its trust when the certificate differs, and no longer when the command arrives.

`a_home_gives_up_its_link_for_another_account_only_if_that_was_not_approved` covers all four.

**Cost.** One sign-in. A home that has asked to join a cluster which has since gone can't be used for another, and the error says to use another folder.

A code that is approved after its home has given it up still adds a device that never acts, as when the home is deleted. So does an approval that a replica which is cut off has not heard of. `device remove` ends either.
`known_issue_a_code_that_its_home_has_given_up_adds_no_device` shows the first. No request withdraws an offer, and none was built. One would not help a deleted home, or an approver that has already fetched the offer.
A program that passes another cluster's file when it opens the device is not checked, since nothing can be asked at that point.
