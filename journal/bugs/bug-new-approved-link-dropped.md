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

## A code that was approved later
A code that was approved after its home had given it up still added a device that never acts. The home now withdraws the code before it asks whether it was approved. It leaves an empty offer under an id that follows from
its offer's, at the same shard, and the store's query denies an offer that has one. No request, command or stored format is new. If the command ends between the withdrawal and leaving the link, `link` gives a new code.

At first the approver asked for the withdrawal itself. That cost every approval a round trip, and so changed the stories of two tests with fixed seeds. Having the store look costs an approval nothing.

`a_code_that_its_home_has_given_up_adds_no_device` failed before, and covers all four commands. `a_home_that_has_withdrawn_its_code_can_be_linked_with_a_new_one` covers the way back.

**Cost.** Giving a link up takes a write, so it waits for a majority of the offer's shard. If the link had been approved after all, a repeat of that approval is refused, although the device is a member.
Someone who has seen a code can withdraw it, as they could already spoil it.

## A `link` that was still waiting
Another independent model tester saw that a waiting `link` went on waiting after another command in its home had given the code up. If that command made or recovered another account, `link` exited 0 as `linked`.
The wait asked only whether the device had joined, and not which account. It is now refused once the home has left the account that it asked for. `a_wait_for_approval_ends_when_its_home_turns_to_another_account` failed before.

## An approval that had begun
An approval that had fetched the offer still added the device, as when it waited for a second signature. One key was then in two accounts. And a waiting `link` went on waiting if the other command failed before the home had left its link.

The home now also signs its withdrawal for the account's own shard, which decides between that and the approval in one log. It drops the proposal and refuses the key, and the home draws new keys. A withdrawal under the device's id among the offers was
rejected: anyone could leave one, and a signer's look at it would still race its fact. The home notes that it has begun, and finishes by itself if its command is cut short. That ends any wait.

The tests are `an_approval_that_began_before_its_code_was_given_up_adds_no_device` and `a_wait_for_approval_ends_when_its_home_turns_to_another_cluster`, which failed before.

**Cost.** A second write in place of a sign-in, and at most 1 KB for an account.

## A restore that lost the withdrawal
The restored cluster listed the proposal again, and signing it added a device that no home had. The home had thrown its signed word away with its keys, and no other device was ever shown it.

Now the home keeps the word, and `Pending` shows it to the account's devices if a ballot approves that key. Whoever has it repeats it after each loss of data, before it looks at any proposal. The home alone would not do,
since it may have gone to another cluster. Ending all waiting links at a restore was rejected: the code's offer comes back too, so approving it again would add the same device.

`a_link_that_was_given_up_stays_so_after_a_restore` has each kind of witness return alone. **Cost.** A device keeps the last 32 words in its vault, and makes one call for each after a restore.

## What is left
A home that is deleted gives nothing up. After a restore, a withdrawal is missing until a device that has it connects, and a lost approval can come back. The account then lists a device that never acts, as if it had been lost, and `device remove` ends that.
A program that passes another cluster's file when it opens the device is not checked, since nothing can be asked at that point.
