# Edges that the manual admitted, and that no test showed

A model review compared these edges with [the list of promises](../../check/promises.md). Most of them break one, so they are open bugs. Each of those now has a test
that asks for the promise and is expected to fail. All but one are in `crates/sim/tests/cluster/edges.rs`. One has since been fixed, and fixes for three more were built and failed. The other ways out below were only
thought through, unless a link says more.

## A send that was shown ends as refused after a restore (P2, C2)

The message is saved and shown, its answer is lost, and a restore then loses the message. The sender settles it by asking the restored store, which has never had it.
A send that is still running is saved again, but the note of an unconfirmed one has no text. Keeping the text until the send is settled would let the device save it again.

**The attempt.** The vault kept each message's text beside its note. A send that was about to be settled as refused was queued again under its id, if the store had lost data since.

| Trial | Result |
|---|---|
| The log's count of rewinds tells of the loss. | Still refused. The likely cause, which was not traced, is that the fence is answered before the log is rewound. |
| The cluster's count of restores tells of it. | The first test below passed. |
| The same, and the admin removes the sender before it wakes. | **Still refused,** since the store takes nothing more from it. |

It was not kept. It narrows the fault, but a sender that can't save again has no true answer among saved and refused. The count of restores also misses a rollback, and notes do not record the order
in which several sends would have to be repeated. Every send would write its text to the vault.

This is now [fixed with a third ending](bug-new-shown-send-called-refused.md), but for one form after a rollback.

## A departed admin adds the members again after a restore (B3, G1)

This is [fixed](bug-60-departed-admin-returns.md#a-fourth-form-the-admin-removes-the-members-and-adds-them-again).

## Clocks that jump ahead shorten the three days (N1)

This is [fixed](bug-new-clocks-shorten-the-wait.md).

## A key that another running copy of the home has saved is refused (P2, W3)

One copy saves a message under a key, and the cluster goes down before the other hears of it. The other then refuses that key. It is in the very state of a home that has no copy,
where P2 demands the refusal, so [no answer is right in both cases](bug-24-refused-but-saved.md#what-a-refusal-means-under-a-key).

`limit_a_key_that_another_running_copy_of_the_home_has_saved_is_not_refused`

## A rollback loses a joining (G3)

The admin's device [now repeats it](bug-new-joining-lost-in-a-rollback.md). One form is left, which that file describes.

## A contact that holds a fact which can't return stops sending (N4)

A restore loses a replacement of the shares, and another device of the account replaces the old shares again. A contact that saw the first replacement can't give it back, and finds no
epoch that descends from it, so it refuses to write to that account.

**No fix is safe.** Take two histories. In one, the owner made the second replacement. In the other, a thief with the retired shares did, and the owner's device merely rotated after it, as every device does.
Only the old recovery key signs a replacement, so the facts are the same in both, and the second new key knows every later epoch. A contact that sends in the first history gives its message to the thief in the second.
The store could take the lost replacement back, but the two would void each other (J4), and the account would have no recovery key for good. Only the user can tell the histories apart, by asking the owner.
A contact with a rebuilt cache no longer holds the fact, and writes again (`a_contact_that_holds_an_overtaken_replacement_writes_again_once_it_has_rebuilt_its_cache`).

If the old shares are only *used*, nothing is broken. The contact gives the replacement back, which voids the device that they let in, and it writes again once the owner has recovered with the new shares
(`a_contact_writes_again_once_the_owner_has_recovered_from_a_use_of_the_old_shares`).

The manual also named a device that was both linked and removed after the backup. Sixteen orders had not shown that, and [a seventeenth did](bug-new-contact-offers-a-fact-once.md). It is fixed.

`limit_a_contact_that_holds_an_overtaken_replacement_of_shares_can_still_write`

## A removed device never settles an unconfirmed send (C2)

This is [fixed](bug-new-removed-device-never-settles.md).

## A link shows history as new (C7)

The approver notes where each conversation's history ends. The form in which a shard is out of reach is [fixed](bug-28-link-during-an-outage.md#a-link-now-waits-for-every-shard).

The note had room for only 10,000 conversations. That is [fixed](bug-new-link-note-is-too-short.md) too.

## A message that is saved again from far back kept two `seq`s (C6)

This is [fixed](bug-new-two-seqs-from-far-back.md).

## A repaired text comes out of its sender's order (P8)

This is [fixed](bug-new-repaired-text-out-of-order.md).

## Edges that break no promise

| Edge | Why |
|---|---|
| After a restore, a device that never saw someone go still sends to them. | Neither that device nor the store has any trace of the change. The list accepts that a restore lacks what its backup lacks, and devices warn that data was lost. |
| A deletion that a restore has lost is not repeated. | A deletion is a message, and the same exception covers it. Devices that had it keep it. |
| UTF-16 with no mark is saved with a NUL beside each letter. | Those bytes are valid UTF-8, and are carried exactly (C5, L1). A line that is not is refused. [Guessing was rejected](bug-41-utf-16-saved-as-garbage.md). |
