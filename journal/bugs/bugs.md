# The bugs, by subsystem

[Where each bug stands](where-each-bug-stands.md) gives a verdict on each. Those with a number were found by model reviews of 0.2.0, and the lowest was judged the worst.
The bugs that were fixed for 0.7.0 are in the files `bug-0.6-*.md`, and not in either list.

## Accounts, devices and shares
- [The only device removed itself, and a link that lost the last place was told nothing](bug-00-last-device-and-twelfth-place.md)
- [One stolen device took the account](bug-00-one-thief-takes-the-account.md)
- 10: [Shares were erased, or the old ones died, before the owner had the new ones](bug-10-shares-lost-before-shown.md)
- 11: [A thief could overwrite the shares that friends keep](bug-11-entrusted-shares-overwritten.md)
- 20: [A removal is called confirmed from a count of facts](bug-20-confirmed-from-a-count.md)
- 26: [A device that is signing in misses a change to its own account](bug-26-change-during-sign-in.md)
- 28: [A link that is approved while one shard is down hides later mail](bug-28-link-during-an-outage.md)
- 30: [The news that a device was added was lost](bug-30-lost-account-news.md)
- 31: [A removal, or new shares, silently undid a stricter policy](bug-31-policy-silently-undone.md)
- 39: [A free name was called taken, for good](bug-39-free-name-called-taken.md)
- 45: [Anyone who saw a link code could have it let in their own device](bug-45-seen-link-code.md)
- 47: [Replaced shares decrypted later messages](bug-47-replaced-shares-read-on.md)
- 51: [A thief held off recovery, or kept its own removal from being confirmed](bug-51-thief-holds-off-its-removal.md)
- [News of the account went untold](bug-new-account-news-untold.md)
- [A sign-up dropped a link that had been approved](bug-new-approved-link-dropped.md)
- [A barred device could still write facts](bug-new-barred-device-writes-facts.md)
- [Sign-ups that crossed were refused for a false reason](bug-new-crossing-sign-ups.md)
- [A declined proposal was made after all](bug-new-declined-proposal-lands.md)
- [A link that had been declined joined by itself](bug-new-declined-link-joins-by-itself.md)
- [Guests could hold up a device's own changes](bug-new-guests-spend-a-holders-rate.md)
- [A change of policy that was given up undid a later one](bug-new-late-policy-undoes-a-later-one.md)
- [A vote or a decline that came late undid a later one](bug-new-late-vote-undoes-a-later-one.md)
- [A device that removed itself lifted its bars](bug-new-leaving-lifts-the-bars.md)
- [A link to an account with over 10,000 conversations showed old messages as new](bug-new-link-note-is-too-short.md)
- [A device that had been outvoted put the others out](bug-new-outvoted-device-wins.md)
- [A repeated decline was done although the change had been made](bug-new-repeated-decline-misses-the-change.md)
- [Two shares went to one friend](bug-new-two-shares-to-one-friend.md)
- [A slow approval sealed today's epoch to a device that was out](bug-new-slow-approval-seals-to-an-out-device.md)
- [A command said that nothing was changed after it had made its change](bug-new-unreachable-after-a-change.md)

## Names, contacts and blocks
- [A name sent text to a stranger's group](bug-00-name-means-a-strangers-group.md)
- 27: [`sync` judged messages by an old block list](bug-27-old-block-list.md)
- 46: [`send @name` went to a stranger, though the name was listed as verified](bug-46-verified-name-goes-to-a-stranger.md)
- 52: [A thief's block outlasted recovery](bug-52-thiefs-block-outlasts-recovery.md)
- 57: [A stranger could put an accepted chat in anyone's list](bug-57-stranger-escapes-request.md)
- [`send bob` gave the text to whoever had made a group named "bob"](bug-new-bare-name-reaches-a-group.md)
- [Blocking whoever added you hid a whole group](bug-new-block-hides-a-live-group.md)
- [Blocking a group's founder kept back the other members' messages](bug-new-block-keeps-back-other-members.md)
- [A block muted a group that a linked device had written in](bug-new-block-mutes-an-answered-group.md)
- [A keeper's new device lacked the share of someone he had blocked](bug-new-blocked-owners-share.md)
- [A one-to-one message from the time of a block was never printed](bug-new-message-lost-to-an-ended-block.md)
- [A muted group was sometimes not found by its id](bug-new-muted-group-not-found.md)
- [A muted conversation's history was shown as news after a link or a rebuild](bug-new-muted-history-shown-as-news.md)
- [A muted group's message was not printed after the group had been named by its id](bug-new-named-muted-group-not-printed.md)
- [A label or a group's name was read from an old view](bug-new-names-from-an-old-view.md)
- [Two changes at once left the cluster with the older stance](bug-new-older-stance-at-the-cluster.md)
- [A contact that was removed while blocked came back as verified](bug-new-removed-contact-returns.md)
- [`sync` could end well without a conversation that it had just unmuted](bug-new-sync-done-before-unmuted-chat.md)
- [An unblock that was cut short never reached the cluster](bug-new-unblock-never-told.md)

## Sending
- [A rewound home overtakes its own messages](bug-00-rewound-home-overtakes-itself.md)
- ["Saved" is said of a text that the cluster does not hold](bug-00-saved-said-of-another-text.md)
- 24: [A send was called refused, and was saved](bug-24-refused-but-saved.md)
- 25: [A send behind a stalled owner never settled, and was overtaken](bug-25-stalled-owner.md)
- 32: [Send order broke once a device had written in 1,024 conversations](bug-32-order-past-1024-chats.md)
- 33: [One key in two chats gave two messages one id](bug-33-one-key-two-chats.md)
- [A home that was put back saved the page's queued messages again](bug-new-copied-home-sends-its-queue-again.md)
- [A key that had been saved was refused on a device that may not read](bug-new-forgotten-key-refused-when-shut-out.md)
- [A send to a group ended with no answer in an outage](bug-new-lines-unanswered-in-an-outage.md)
- [A removed device never learned how an unconfirmed send had ended](bug-new-removed-device-never-settles.md)
- [A send by name outlasts its timeout behind another conversation's backlog](bug-new-send-by-name-waits-for-the-index.md)
- [A suspended account's send was slow to be refused](bug-new-suspended-send-waits.md)
- [Two running copies of one home could be shown out of order](bug-new-two-copies-cross.md)
- [A message that was saved again from far back had two `seq`s](bug-new-two-seqs-from-far-back.md)
- [A returning device sealed a new key to a stale epoch](bug-new-new-key-sealed-to-a-stale-epoch.md)

## Reading and keys
- ["Current" is said while a saved message is held back](bug-00-current-while-holding.md)
- [A removed member could borrow a key that version 0.1 had made](bug-00-weaker-key-commitment.md)
- 42: [An honest device is blamed for a bad key](bug-42-honest-device-blamed.md)
- 53: [A blocked stranger's edits stopped all of an account's reading](bug-53-edits-of-nothing.md)
- 62: [What a lying store can do with old keys](bug-62-a-store-that-lies.md)
- [Edges that the manual admitted, and that no test showed](bug-new-admitted-edges.md)
- [A key's repair waited because of answers that had been of no use](bug-new-key-repair-waits-for-useless-answers.md)
- [A store that lies can have a skipped message shown after later ones](bug-new-lying-store-shows-a-skipped-message.md)
- [A member who left and came back keeps texts that were deleted or edited meanwhile](bug-new-marks-miss-a-member-who-was-out.md)
- [`sync` never printed a message that moved while it waited](bug-new-moved-message-never-printed.md)
- [A device that was rebuilt or recovered in an outage hid later messages](bug-new-rebuild-in-an-outage-hides-news.md)
- [A repaired message was printed again, after its sender's later ones](bug-new-repaired-text-out-of-order.md)
- [A withheld key record made a device pass over messages](bug-new-skipped-key-record.md)
- [A suspension hid later messages from a recovered device, and went untold](bug-new-suspension-hides-messages.md)
- [On a slow line, `sync` never got anywhere](bug-new-sync-on-a-slow-line.md)

## Groups
- 15: [A past member's new device could not read a long group](bug-15-long-proof.md)
- 22: [A group change that was given up landed later, and a saved one was called refused](bug-22-late-group-change.md)
- 54: [One member could silence a group, and outrun its own removal](bug-54-member-outruns-the-group.md)
- 68: [An unfinished removal of the admin's device stops a group](bug-68-unfinished-removal-stops-a-group.md)
- [A barred device blames the network when it changes a group](bug-new-barred-device-blames-the-network.md)
- [A new key was left unconfirmed in a group that the account had left](bug-new-new-key-unconfirmed-after-leaving.md)
- [An old leaving was confirmed in place of a new one](bug-new-old-leaving-confirmed.md)
- [A leaving that was replayed after an upgrade stored other bytes](bug-new-replayed-leaving-differs.md)

## The command line, the library and the home
- [Three everyday things did not work](bug-00-search-sockets-and-proxies.md)
- [Five wrong assumptions about libraries and standard tools](bug-00-what-libraries-and-tools-expect.md)
- 29: [`sync` counted messages as shown that it had never written](bug-29-lines-that-were-never-written.md)
- 36: [`block` said "blocked" from an old view, and `export` exited 0 with part of the history](bug-36-done-from-an-old-view.md)
- 37: [One flipped bit in the cache silently dropped messages](bug-37-flipped-bit-in-cache.md)
- 40: [`sync` printed text that had been edited away](bug-40-replaced-edit-printed.md)
- 41: [A UTF-16 file was saved as garbage](bug-41-utf-16-saved-as-garbage.md)
- 49: [A home was called encrypted, or was given a key, and opened without it](bug-49-home-opens-without-its-key.md)
- 50: [Pasted shares ended up in the shell's history](bug-50-pasted-shares-reach-the-shell.md)
- 58: [A group's name could forge another person's line](bug-58-title-forges-a-line.md)
- 59: [Idle connections locked commands out of a home, and stalled a node's health check](bug-59-idle-connections.md)
- 67: [With one shard down, traffic elsewhere kept commands waiting for ever](bug-67-live-traffic-renews-the-wait.md)
- 75: [SIGTERM did not end `watch` or `sync` behind a stalled reader](bug-75-stalled-reader-ignores-sigterm.md)
- 77: [A silent keyring hung sign-up, and a dangling `key.json` overflowed the stack](bug-77-silent-keyring-and-dangling-key.md)
- [The example bots skipped messages](bug-new-bot-gives-up-in-a-suspension.md)
- [The example bots died where the manual says that they carry on](bug-new-example-bots-die.md)
- [`export` left out one's own messages to a blocked account](bug-new-export-omits-own-messages.md)
- [`watch` said `online` before it had caught up](bug-new-online-before-caught-up.md)
- [A killed sender left a file in `overdue/` for good](bug-new-overdue-drafts-stay.md)
- [A home whose disk stalled was said to be open in another process](bug-new-owner-greets-no-one.md)
- [A bot's position was accepted by a home that had been put back](bug-new-position-outlives-a-put-back.md)
- [`watch` said `released` before the message that had been held](bug-new-released-before-its-message.md)
- [A removed device waited out its timeout before it said so](bug-new-removed-device-waits-for-a-name.md)
- [A `watch` that was being stopped said `ready` with messages unshown](bug-new-stopped-watch-says-ready.md)
- [Messages that were never shown counted as read](bug-new-unshown-messages-count-as-read.md)
- [A `watch` that was catching up ended behind a slow owner](bug-new-watch-ends-behind-a-slow-owner.md)
- [A `watch` that started under a suspension or a bar ended](bug-new-watch-ends-under-a-suspension.md)
- [A `watch` that started in an outage said nothing for ten seconds](bug-new-watch-starts-silent-in-an-outage.md)

## The page
- [The page lost shares, unsent texts and drafts](bug-00-page-loses-shares-and-texts.md)
- 23: [The page said what was not so, and kept quiet about failures](bug-23-page-says-what-is-not-so.md)
- 40: [Text that was edited away or deleted stayed on the screen](bug-40-page-shows-deleted-text.md)
- 76: [A sixth tab hung the page, typed text was wiped, and states went stale](bug-76-page-hangs-and-goes-stale.md)
- [In an outage, the page froze and lost a message that it showed as "Sending…"](bug-new-page-loses-a-sending-message.md)
- [The page let a user edit or discard a message that had been saved](bug-new-page-discards-a-saved-message.md)
- ["Keep the old ones" erased shares that were in force](bug-new-page-drops-shares-in-force.md)
- [The page's export was incomplete, and did not say so](bug-new-page-export-incomplete.md)
- [Opening a chat marked all its messages as read](bug-new-page-marks-unseen-as-read.md)
- [The page saved two messages in the wrong order](bug-new-page-reorders-unsent.md)
- [The page called a refused message unconfirmed for ever](bug-new-page-stays-unconfirmed.md)
- [Two quick edits in the page could be saved in the wrong order](bug-new-page-swaps-two-edits.md)
- [Reply or Edit dropped an edit that was being typed](bug-new-reply-drops-a-typed-edit.md)

## Devices after a restore or a rollback
- [A restore undoes removals, and a backup dies with one node](bug-00-restore-undoes-removals.md)
- [After a rollback, a reader silently misses messages](bug-00-rollback-hides-messages.md)
- 12: [After a restore, retired shares took the account for good](bug-12-retired-shares-after-a-restore.md)
- 13: [A device that rejoins after a restore can't read what was saved meanwhile](bug-13-rejoin-strands-messages.md)
- 14: [After a restore, a sender that lost its cache is never shown again](bug-14-rebuilt-sender-hidden.md)
- 21: [After a restore, a lost removal never comes back](bug-21-lost-facts-stay-lost.md)
- 38: [One message has two `seq`s](bug-38-two-seqs.md)
- [A device can never send again in a conversation, after several restores](bug-new-chain-ends-in-a-lost-log.md)
- [A contact offered a lost fact only once, and then never wrote to that account again](bug-new-contact-offers-a-fact-once.md)
- [A restore revived a vote that had been declined](bug-new-declined-vote-revived.md)
- [An account could not read or write after facts had come back without their secrets](bug-new-epoch-shut-after-a-refill.md)
- [Facts that a contact gave back stay without their secrets](bug-new-facts-stay-without-secrets.md)
- [A new device goes by an end of history that the store has lost](bug-new-history-ends-in-a-lost-log.md)
- [A lost account with no signed invitation could never return](bug-new-lost-account-cannot-return.md)
- [`watch` ends if a restore has lost the device's approval](bug-new-lost-approval-ends-watch.md)
- [A block that a restore lost undid a later unblock](bug-new-lost-block-undoes-an-unblock.md)
- [A device whose link a restore had lost took very long to catch up](bug-new-lost-link-catches-up-slowly.md)
- [A device was stuck behind a lost policy from 0.2.0](bug-new-lost-policy-has-no-receipt.md)
- [A lost push was linked to a later head, so a device missed a fork](bug-new-lost-push-linked-to-a-later-head.md)
- [After a rollback, a lost block overrode an unblock on devices that were linked later](bug-new-lost-setting-wins-on-a-later-device.md)
- [An account of 0.2.0 did not return after a restore](bug-new-old-account-does-not-return.md)
- [A restore dropped a pending removal and its bars](bug-new-restore-drops-a-pending-removal.md)
- [After a restore, a send that others had seen ended as refused](bug-new-shown-send-called-refused.md)

## Groups after a restore or a rollback
- 60: [After a restore, an admin who had gone is the admin again](bug-60-departed-admin-returns.md)
- [After a rollback, a new admin forgot a member whom it had added](bug-new-joiner-forgets-after-a-rollback.md)
- [A rollback lost a joining for good](bug-new-joining-lost-in-a-rollback.md)
- [A successor dropped a member whose account a restore had lost](bug-new-lost-account-dropped-by-a-successor.md)
- [A removal from a group is called confirmed after a restore has lost it](bug-new-lost-group-removal-confirmed.md)
- [A joining that a rollback has lost is said to come back by itself](bug-new-lost-joining-false-remedy.md)
- [An admin who had left and returned was the admin again after a restore](bug-new-returned-admin-keeps-the-post.md)
- [After a restore, a successor added a removed member again](bug-new-successor-undoes-a-removal.md)

## Gateways, limits and connections
- [One account could stop another, or fill the disks](bug-00-limits-for-accounts-and-input.md)
- [A host name worked only if its first address did](bug-00-one-address-family.md)
- 44: [A violation of unknown kind under overload](bug-44-violation-under-overload.md)
- 55: [Small calls caused work that no limit counted](bug-55-calls-that-no-limit-counts.md)
- 56: [Others could learn who talks to whom](bug-56-who-talks-to-whom.md)
- 70: [An old cluster file cut a working device off, and a sleeper could not be given a new one](bug-70-old-cluster-file.md)
- 74: [A dead stand-in held back pushes, and one bad message took its frame with it](bug-74-dead-stand-ins-and-bad-frames.md)
- 79: [Nodes that all changed their addresses never met](bug-79-all-nodes-move-at-once.md)
- 79: [A gateway took an old answer for a new one](bug-79-stale-answers-at-a-gateway.md)
- [An account passes its limit while its shard is slow](bug-new-limit-passed-behind-a-slow-shard.md)
- [One cut link left removals unconfirmed and syncs failing](bug-new-one-cut-link.md)
- [Two nodes that swapped addresses had no link for ten seconds](bug-new-swapped-nodes-wait-ten-seconds.md)

## Replication
- [One old disk and one partition lost a saved message](bug-00-one-old-disk.md)
- [A majority with sound disks did not serve](bug-00-sound-majority-does-not-serve.md)
- 1: [A read that failed inside `apply` split the replicas](bug-01-failed-read-in-apply.md)
- 2: [A leader removed a voter that it needed](bug-02-needed-voter-removed.md)
- 9: [A restart made a node forget that its disk was old](bug-09-restart-forgets-old-disk.md)
- 17: [One account could write a value too large to copy](bug-17-value-too-large-to-copy.md)
- 63: [Two sound nodes of three had no majority](bug-63-sound-majority-waits.md)
- 65: [A damaged replica never got its vote back](bug-65-damaged-replica-gets-no-vote.md)
- 66: [Nodes whose log was not being read stopped the cluster](bug-66-stalled-log-stops-a-node.md)
- 69: [A hand-over or a drain never ended](bug-69-hand-over-never-ends.md)
- [A shard on another thread missed the end of its write](bug-new-share-misses-a-write.md)
- 71: [A copy started again at each pause, so a large rebuild might never end](bug-71-copies-start-again.md)
- [A node that could take no copy held up the copies to others](bug-new-copy-held-up-by-another.md)
- [Damaged replicas waited for each other for ever](bug-new-damaged-replicas-wait-for-each-other.md)
- [A follower counted a sound fellow as missing for good](bug-new-follower-misses-a-return.md)
- [Nodes that had been given up served for two seconds](bug-new-given-up-majority-serves.md)
- [A fellow that was behind made the only current replicas give themselves up](bug-new-lagging-fellow-costs-replicas.md)
- [A copy that was being pieced together could go on for ever](bug-new-pieced-copy-never-ends.md)
- [A power cut during a promotion needed an operator](bug-new-power-cut-during-promotion.md)
- [A slow disk had a replica rebuilt that could have been repaired](bug-new-probes-cause-a-rebuild.md)

## Disks and the log
- [A flipped bit or a failed fsync silently took back votes and entries](bug-00-log-takes-back-votes.md)
- 3: [One start without `data/log` erased the node's history](bug-03-state-without-its-log.md)
- 4: [One passing I/O error made a node set all its data aside](bug-04-passing-write-error.md)
- 18: [One flipped bit failed every backup, two stopped a shard, and the scrub forgot its place](bug-18-flipped-bits.md)
- 19: [New folders and a node's first log file were never synced](bug-19-unsynced-folders.md)
- 61: [A message in a reused log file could be taken for a Raft batch](bug-61-planted-batch.md)
- 64: [Full disks could not be cured by adding nodes](bug-64-full-disks-cannot-be-cured.md)
- 72: [One bit in a finished log file failed every start](bug-72-bad-bit-in-a-finished-log-file.md)
- [Old state beside a newer log lost saved messages](bug-new-old-state-beside-a-new-log.md)
- [A start on an empty folder hid that a disk was old](bug-new-empty-folder-hides-an-old-disk.md)
- [A node that had lost its history was called whole](bug-new-node-without-history-called-whole.md)
- [A write to the tree that ran out of space could destroy its manifest, and kept its half-written tables](bug-new-tree-write-out-of-space.md)
- [Writes that ran out of space were not undone](bug-new-retries-on-a-full-disk.md)
- [A purge of the log stops a node](bug-new-purge-stops-a-node.md)

## Clocks
- [A node dated messages wrongly just after a clock had leapt](bug-new-clock-leap-misdates-messages.md)
- [Wrong clocks cut short the three days in which an owner can answer](bug-new-clocks-shorten-the-wait.md)
- [A machine that was paused with its clocks acted on what it knew before](bug-new-paused-machines.md)

## Backups and restoring
- 5: [Old nodes that outlived a restore went on saying `saved`](bug-05-old-nodes-outlive-a-restore.md)
- 6: [A repeated restore founded a healthy, empty cluster](bug-06-repeated-restore-founds-an-empty-cluster.md)
- 35: [The operator's folder lost its live cluster](bug-35-operator-loses-its-cluster.md)
- 73: [A backup needed the operator close to every node](bug-73-distant-backup.md)
- [A node that woke called a dead backup fresh](bug-new-backup-looks-fresh-after-a-freeze.md)
- [A backup said more of itself than was true](bug-new-backup-says-more-than-it-holds.md)
- [One flipped bit in an inventory made a sound backup impossible to restore](bug-new-bad-inventory-stops-a-restore.md)
- [A follower whose folder was replaced by a copy spoiled it, and said that it kept up](bug-new-follower-writes-past-a-replaced-folder.md)
- [A backup dropped what only it had, after a fork in a trimmed log](bug-new-fork-in-a-trimmed-log.md)
- [After a restore, one invitation can make a second account](bug-new-invitation-open-after-a-restore.md)
- [A backup took a lagging replica for a fork](bug-new-lagging-replica-taken-for-a-fork.md)
- [After a rollback, a running follower kept its old list of nodes](bug-new-follower-keeps-a-lost-list.md)
- [A follower on a copy of a backup's folder was not waited for](bug-new-copied-backup-passes-for-its-source.md)
- [After a restore, `invitation revoke` said `revoked` and did nothing](bug-new-revoke-after-a-restore.md)

## Founding a cluster, and `trust-disk`
- [Empty data folders founded a new cluster](bug-00-empty-folders-found-a-cluster.md)
- [One node's identity ran twice, or on another's data](bug-00-twins-and-swapped-folders.md)
- 7: [A new disk in the only founder founded a second cluster](bug-07-second-founding.md)
- [A node that `trust-disk` gave up could replace the shard's history](bug-new-given-up-history-returns.md)
- [A cluster's only founder serves alone on a disk from before the cluster grew](bug-new-sole-founder-on-an-old-disk.md)
- [Disks from before the founding passed for whole](bug-new-disk-from-before-the-founding.md)
- [`trust-disk` left three things undone](bug-new-trust-disk-ends-too-soon.md)
- [A bar that `trust-disk` lost stayed on other shards](bug-new-trust-disk-leaves-a-bar.md)
- [`trust-disk` passed over a learner that had the saved messages](bug-new-trust-disk-passes-over-a-learner.md)
- [`trust-disk` let a replica that had been replaced go on alone](bug-new-trust-disk-picks-a-replaced-replica.md)
- [After `trust-disk`, what was saved later went astray](bug-new-trust-disk-takes-an-index-back.md)
- [Nodes with no disks at their first start after the upgrade founded an empty cluster](bug-new-upgrade-founds-an-empty-cluster.md)

## The operator's other commands
- [A removed node was never told so, and slowed devices](bug-00-removed-node-is-not-told.md)
- [Status invited a step that stopped shards, and raised false alarms](bug-00-untrue-status.md)
- 8: [Tokens that were made at the same time shared one node number](bug-08-tokens-share-a-number.md)
- 16: [`node join` and `cluster init` overwrote keys that can't be replaced](bug-16-keys-overwritten.md)
- 34: [A restarted node was called caught up while it lacked the data](bug-34-wait-returns-early.md)
- 48: [Removed nodes got back in, and devices trusted them for ever](bug-48-removed-nodes-get-back-in.md)
- 78: [Operator commands panicked, and `dev` never started after a node was removed](bug-78-operator-commands-panic.md)
- [`dev` could not start again after one node's data was wiped](bug-new-dev-counts-its-end-as-a-reboot.md)
- [`dev` ran no node after a restore into its folders](bug-new-dev-forgets-restored-nodes.md)
- [An operator's command that was held up undid a later one](bug-new-held-up-order-undoes-a-later-one.md)
- [An old copy of the operator's folder made a token that could not join](bug-new-old-folder-makes-a-dead-token.md)
- [The operator's commands overlooked nodes that were running, or could be](bug-new-operator-overlooks-nodes.md)
- [A refused `cluster remove` left a node draining](bug-new-refused-removal-drains-a-node.md)
- [Three of the operator's tasks need a step by hand](bug-new-operator-steps-need-a-hand.md)
- [An invitation was called revoked although no node had heard of it](bug-new-revoked-without-a-node.md)
- [`safe-to-stop` said 200 while another node was stopping](bug-new-safe-to-stop-while-another-stops.md)
- [The operator's commands said "done" too soon](bug-new-operator-says-done.md)
- [Tuning in the wrong unit stopped rebuilds, with no word of the cause](bug-new-tuning-in-the-wrong-unit.md)

## Tests and tools
- [A browser test failed now and then on a locator that matched twice](bug-00-browser-locator.md)
- [Tests that failed only now and then](bug-00-flaky-cluster-tests.md)
- 43: [The lab called devices diverged that were only offline](bug-43-lab-calls-offline-devices-diverged.md)
- [The check took a dying node for a live one](bug-new-check-takes-a-dying-node-for-a-live-one.md)
- [The lab waited for ever for a send that had ended as unconfirmed](bug-new-lab-waits-for-an-unknowable-send.md)
- [Four stories of the simulator fail, and have not been traced](bug-new-four-seeds-that-fail.md)
- [A stopped cluster's ports went to another test](bug-new-ports-taken-between-runs.md)
- [A story compared devices with a journal that had since grown](bug-new-story-compares-with-an-old-journal.md)
- [A story expected a removed device to replace the shares](bug-new-story-expects-a-removed-device-to-act.md)
- [One test's sockets used up the open files of another test's node](bug-new-test-leaks-sockets.md)
- [The thieves' story counted the owner's devices too early](bug-new-thieves-story-counted-too-early.md)

## Found after 0.4.0
- [A full quota shut the app](bug-0.4-a-full-browser.md)
- [A page made a change twice](bug-0.4-a-page-repeats-a-change.md)
- [A browser test's click on Approve did nothing](bug-0.4-a-tests-click-misses-approve.md)
- [An abandoned link tied the vote](bug-0.4-abandoned-link.md)
- [Accepting a group after an unblock hid its messages from `sync`](bug-0.4-accept-after-unblock-hides-a-message.md)
- [`accept NAME` took a stranger's group for the person](bug-0.4-accept-takes-a-group-for-a-person.md)
- [The undoing that waits for a removal had three faults](bug-0.4-awaited-undoing-goes-wrong.md)
- [A background job locked its home](bug-0.4-background-job-locks-its-home.md)
- [After a fork, backups skipped files for good](bug-0.4-backup-skips-files-after-a-fork.md)
- [An open page lost the reason for a quarantine](bug-0.4-banner-loses-the-quarantine.md)
- [An old copy of a barred or removed home refused a key that was saved](bug-0.4-barred-copy-refuses-a-saved-key.md)
- [A barred device declined the owner's link](bug-0.4-barred-device-declines.md)
- [A block kept a group's lost removal from returning](bug-0.4-block-keeps-a-group-removal-lost.md)
- [A blocked sender's message held back everyone](bug-0.4-blocked-sender-holds-back-everyone.md)
- [Five faults of the command line](bug-0.4-blocks-deadlines-and-keys.md)
- [A browser kept files that should have gone](bug-0.4-browser-keeps-files-that-should-go.md)
- [Files in a bucket had no backup](bug-0.4-bucket-has-no-backup.md)
- [A restart forgot a loss in the bucket](bug-0.4-bucket-loss-is-forgotten.md)
- [The chat list hid a chat, or a mention](bug-0.4-chat-list-hides-a-chat-or-a-mention.md)
- [Checks approved the step that lost a file](bug-0.4-checks-approve-losing-a-file.md)
- [A closed account got in during `trust-disk`](bug-0.4-closed-account-during-trust-disk.md)
- [A page that had been closed sent a waiting text to a blocked account](bug-0.4-closed-page-writes-to-a-blocked-account.md)
- [Commands blamed the cluster when their home changed hands](bug-0.4-commands-blame-the-cluster-for-a-takeover.md)
- [Short commands ended before they gave lost changes back](bug-0.4-commands-end-before-giving-back.md)
- [Contacts hid a rollback from an account, whose secrets then stayed lost](bug-0.4-contacts-hide-a-rollback-from-the-owner.md)
- [`node join` took a copy of `before-fork-TIME` that had no files](bug-0.4-copied-fork-backup-has-no-files.md)
- [A growing backup that was copied as the manual said was no backup](bug-0.4-copy-of-a-growing-backup.md)
- [After a crash, one shard's outage stopped all of a device's sends](bug-0.4-crash-stops-sends.md)
- [A current disk was taken for an old one](bug-0.4-current-disk-called-old.md)
- [A device that was cut off said that it was current](bug-0.4-cut-off-device-says-current.md)
- [One damaged record made the app erase its device](bug-0.4-damaged-key-record-wipes-the-browser.md)
- [An object that Garage had damaged was not counted](bug-0.4-damaged-object-is-not-counted.md)
- [Data folders that were put back alone served after a reboot](bug-0.4-data-folder-put-back-alone.md)
- [Backlogs on a dead shard held back other senders](bug-0.4-dead-shard-holds-back-others.md)
- [`profile set` failed while an unrelated shard was down](bug-0.4-dead-shard-stops-a-profile.md)
- [A node's death stopped `cluster remove` halfway](bug-0.4-death-stops-remove.md)
- [A proposal that was declined under 0.3.0 was open again after a restore](bug-0.4-declined-proposal-is-open-after-a-restore.md)
- [Deleting the cache made wake-ups unreadable](bug-0.4-deleted-cache-loses-the-wakeup-key.md)
- [A cluster whose disks filled one after another took no new node](bug-0.4-disks-that-fill-in-turn.md)
- [A download failed at its end in a shared folder](bug-0.4-download-needs-hard-links.md)
- [An edit under a block let a send mark hidden messages as read](bug-0.4-edit-under-a-block-marks-mail-read.md)
- [An edit made its author wait for another sender's facts](bug-0.4-edit-waits-for-anothers-key.md)
- [On slow disks, elections deposed each other for a minute](bug-0.4-elections-on-slow-disks.md)
- [After a restore, an unsent file counted as lost](bug-0.4-ended-upload-is-called-lost.md)
- [A file that was sent across `trust-disk` made a whole backup fail `verify`](bug-0.4-ended-upload-spoils-a-backup.md)
- [Ended uploads were never deleted, and an expired one could stay on the bill](bug-0.4-ended-uploads-stay.md)
- [`cluster remove` hung on a failed disk of files](bug-0.4-failed-files-disk-blocks-remove.md)
- [An appointment that had failed was made later](bug-0.4-failed-group-change-is-made-later.md)
- [A bucket's outage passed for a loss, and a backup ended without files](bug-0.4-failing-reads-pass-for-loss.md)
- [A paused node made a sound device look removed](bug-0.4-failover-calls-a-member-signed-out.md)
- [A node that had been given up made the follower stop a sound shard](bug-0.4-false-fork.md)
- [A node with cut links served texts, and let files time out](bug-0.4-files-beside-cut-links.md)
- [A first backup with an unreadable object was called unfinished](bug-0.4-first-backup-is-called-unfinished.md)
- [A first message was refused while its account's keys changed](bug-0.4-first-message-during-a-key-change.md)
- [A flood stopped a typed removal at its preview](bug-0.4-flood-blocks-a-typed-removal.md)
- [A follower could not restart once its first nodes had been replaced](bug-0.4-follower-cannot-restart.md)
- [A replaced follower was called old, and one slow node held the copier up](bug-0.4-follower-seems-old-or-slow.md)
- [A follower went on skipping the bucket after `skip_backups` was turned off](bug-0.4-follower-skips-bucket-for-good.md)
- [A follower's step back to 0.4.0 made its folder fail `verify`](bug-0.4-follower-steps-back-beside-a-bucket.md)
- [A forged leaving passes a group's post on](bug-0.4-forged-leaving.md)
- [A former contact escaped the limit on a stranger's groups](bug-0.4-former-contact-escapes-the-limit-on-groups.md)
- [`forward` was refused while any shard was down](bug-0.4-forward-needs-every-shard.md)
- [`forward` spread a deleted message](bug-0.4-forward-spreads-a-deleted-message.md)
- [The shard of a group's founder holds back its other senders](bug-0.4-founders-shard-holds-back-a-group.md)
- [The page took 20 s for a fragmented video of 9 MB](bug-0.4-fragmented-video-is-slow.md)
- [A leaked key of the fronts could not be replaced](bug-0.4-front-key-cannot-be-replaced.md)
- [A front stranded a device, or was gone round](bug-0.4-fronts-strand-devices.md)
- [One frozen node failed file sends while a backup followed](bug-0.4-frozen-node-fails-file-sends.md)
- [One failed write in a purge crashed the node later](bug-0.4-full-moment-in-a-purge.md)
- [Nodes that files had filled couldn't be replaced](bug-0.4-full-nodes-cannot-be-replaced.md)
- [On nearly full disks, a stop of all nodes cost a replica](bug-0.4-full-stop-on-tight-disks.md)
- [`group add` ended before it had passed a deletion on](bug-0.4-group-add-ends-before-passing-a-deletion-on.md)
- [A stolen device gave a group away for good](bug-0.4-group-given-away.md)
- [A restore brought back half of an old group's changes](bug-0.4-half-of-an-old-groups-changes-return.md)
- [Amid the switch to a bucket, a hand-over of files never ended](bug-0.4-hand-over-amid-the-switch.md)
- [A send that never left was called unconfirmed after a hand-over](bug-0.4-hand-over-leaves-a-send-unconfirmed.md)
- [A hard reload after an update stopped the app](bug-0.4-hard-reload-mixes-two-versions.md)
- [After an unblock, a send leaves printed messages unread](bug-0.4-hidden-reaction-keeps-messages-unread.md)
- [A hidden tab swallowed a warning for good](bug-0.4-hidden-tab-swallows-a-warning.md)
- [A node whose path to the bucket hung kept its senders](bug-0.4-hung-path-to-the-bucket.md)
- [A node whose reads of history hung kept its shards](bug-0.4-hung-reads-of-history.md)
- [An interrupted first sync hid all mail since the link](bug-0.4-interrupted-first-sync-hides-news.md)
- [Mail after an interrupted recovery was announced on no device](bug-0.4-interrupted-recovery-hides-mail.md)
- [One account's reads exhausted nodes' memory](bug-0.4-journal-reads-exhaust-memory.md)
- [A keeper's device denied a share that it keeps](bug-0.4-keeper-denies-a-share.md)
- [Log that was kept for a dead node filled the other disks for good](bug-0.4-kept-log-fills-the-disks.md)
- [A file whose upload had failed was sent all the same](bug-0.4-keyed-file-skips-the-backup.md)
- [A keyed send of 0.4.0 can be refused when 0.5.0 repeats it](bug-0.4-keyed-send-across-the-update.md)
- [A keyed send was unconfirmed under a random id](bug-0.4-keyed-send-has-a-random-id.md)
- [A killed sync lost the warning of a restore](bug-0.4-killed-sync-loses-a-warning.md)
- [A killed sync skipped a message in silence](bug-0.4-killed-sync-skips-a-line.md)
- [A late bar became final within hours](bug-0.4-late-bar.md)
- [Signing one removal put out a new device too](bug-0.4-late-signature-voids.md)
- [A send on the library overtook an earlier call](bug-0.4-library-send-overtakes.md)
- [A library's send by title reached the title's old group](bug-0.4-library-sends-to-a-titles-old-group.md)
- [A device that was linked soon after a restore had no vote](bug-0.4-link-after-a-restore-has-no-vote.md)
- [A link that 0.3.0 had given up still added a device](bug-0.4-link-given-up-before-the-upgrade.md)
- [A bucket with Object Lock took no file](bug-0.4-locked-bucket-takes-no-file.md)
- [Nearly full nodes kept their log after a peer had caught up](bug-0.4-log-stays-on-tight-disks.md)
- [After 300 epochs, nothing passed a slow line](bug-0.4-long-journal-on-a-slow-line.md)
- [A message under lost keys keeps its readers from being current](bug-0.4-lost-keys-keep-readers-from-being-current.md)
- [With a bucket, one lost object and one dead node failed every backup](bug-0.4-lost-object-and-dead-node.md)
- [One lost piece and one dead node failed every new backup](bug-0.4-lost-piece-and-dead-node-fail-backups.md)
- [A lost rotation stopped a group for good](bug-0.4-lost-rotation-stops-a-group.md)
- [A newcomer whose account was lost keeps a group's members from being current](bug-0.4-lost-signup-keeps-members-from-current.md)
- [An unblock that a restore had lost hid later messages from `sync`](bug-0.4-lost-unblock-hides-later-mail.md)
- [A lost zone stopped the shards that were moving within it](bug-0.4-lost-zone-stops-moving-shards.md)
- [The manual's bot could lose its recovery shares](bug-0.4-manuals-bot-loses-its-shares.md)
- [Many members who changed their keys outran a sender](bug-0.4-many-members-outrun-a-sender.md)
- [A lost file that was sent again did not wait for the backup](bug-0.4-mended-file-skips-the-backup.md)
- [A message waited, unreported, for one that was already shown](bug-0.4-message-waits-for-one-already-shown.md)
- [After `trust-disk`, the backup with the most entries was the older one](bug-0.4-most-entries-names-the-older-backup.md)
- [A name reached the older of two namesakes](bug-0.4-name-reaches-the-older-namesake.md)
- [Closing a name closed another account](bug-0.4-name-that-spells-an-id.md)
- [A display name could say "verified", and an override could reorder a text](bug-0.4-names-that-deceive.md)
- [A namesake could not be closed after a restore](bug-0.4-namesake-after-a-restore.md)
- [`accept` picked between namesakes, and `watch` told of none](bug-0.4-namesakes-that-no-one-told-of.md)
- [Disks that all turn slow can cause needless elections](bug-0.4-needless-elections.md)
- [A new device printed `revised` for an old change](bug-0.4-new-device-is-told-of-an-old-change.md)
- [A new home was served by the device that had been at its path](bug-0.4-new-home-served-by-the-old-device.md)
- [`cluster remove` let the last nodes with a bucket go](bug-0.4-new-nodes-lack-the-bucket.md)
- [Replacing the shares dropped a pending policy](bug-0.4-new-shares-drop-a-policy.md)
- [A node that couldn't use the bucket kept its senders](bug-0.4-node-without-the-bucket-keeps-its-senders.md)
- [Old disks served although a backup followed](bug-0.4-old-disks-beside-a-follower.md)
- [An outdated follower's folder was restored with no quarantine](bug-0.4-old-followers-backup-readmits-the-removed.md)
- [A leaving and a return that an old release lost come back by half](bug-0.4-old-restore-loses-a-leaving-and-return.md)
- [One cursor crashed a majority of nodes](bug-0.4-one-cursor-crashes-a-majority.md)
- [Commands assumed what only the operator can know](bug-0.4-operators-word.md)
- [Mentions, display names and pasted links were misread](bug-0.4-ordinary-input-is-misread.md)
- [Messages were out of order after an update](bug-0.4-out-of-order-after-an-update.md)
- [An outage of one shard used up the three days](bug-0.4-outage-uses-up-the-wait.md)
- [A command kept a home's owner from its new lock file](bug-0.4-owner-cannot-retake-its-lock.md)
- [`ui` showed a blank page with no cache and no cluster in reach](bug-0.4-page-is-blank-without-its-cache.md)
- [A follower that reached only some nodes began no quarantine](bug-0.4-partly-cut-follower.md)
- [A picture or video gives away its place, or arrives changed](bug-0.4-places-in-files.md)
- [After a restore, the removed read new messages](bug-0.4-plain-backup-readmits-the-removed.md)
- [A crash during a move stopped shards whose disks were all current](bug-0.4-power-cut-during-a-move.md)
- [Printed messages stayed unread after an unblock](bug-0.4-printed-mail-stays-unread.md)
- [A profile went to the wrong people, or stayed with them](bug-0.4-profile-goes-to-the-wrong-people.md)
- [A proxy's 404 made a whole file lost](bug-0.4-proxys-404-is-a-lost-file.md)
- [Push services were not treated as their documents ask](bug-0.4-push-services-rules.md)
- [A thief's messages held off its removal](bug-0.4-pushes-hold-off-a-removal.md)
- [A quarantine ended before the lost removal was back](bug-0.4-quarantine-ends-too-early.md)
- [Small faults around a restore](bug-0.4-quarantine-goes-unnamed.md)
- [A quarantine waits for an abandoned link, and is warned of after its end](bug-0.4-quarantine-lasts-too-long.md)
- [Replacing one dead node filled every other disk](bug-0.4-rebuild-fills-the-sound-disks.md)
- [A power cut dropped a rebuilt cache, which hid later mail](bug-0.4-rebuilt-cache-is-not-synced.md)
- [A receipt reached a blocked account](bug-0.4-receipt-reaches-a-blocked-account.md)
- [A device that kept reconnecting never said that a message was held](bug-0.4-reconnecting-device-never-says-held.md)
- [A recovered admin could not hand a group over](bug-0.4-recovered-admin-cannot-hand-over.md)
- [A block in quarantine was called refused, and took effect](bug-0.4-refused-block-takes-effect-in-quarantine.md)
- [A policy that was answered `done` left a weaker request signed](bug-0.4-regretted-policy.md)
- [After a reload, one shard's outage stopped all of a page's sends](bug-0.4-reload-stops-sends.md)
- [A removal did not return after a rollback](bug-0.4-removal-does-not-return-after-a-rollback.md)
- [A removed device was told that a name does not exist](bug-0.4-removal-makes-a-name-look-free.md)
- [One waiting removal had two ids](bug-0.4-removal-with-two-ids.md)
- [A removed device answered no line of `send --lines`](bug-0.4-removed-device-answers-no-line.md)
- [A removed device read a message under a lost epoch](bug-0.4-removed-device-reads-under-a-lost-epoch.md)
- [With two tabs, a removed passphrase could not be set again](bug-0.4-removed-passphrase-cannot-be-set-again.md)
- [A repeated closing lost to an earlier reopening](bug-0.4-repeated-closing.md)
- [A repeated `node join --backup` refused the data that it had loaded](bug-0.4-repeated-join-refuses-its-own-backup.md)
- [A repeated removal overrode a vote back](bug-0.4-repeated-removal.md)
- [A replaced reaction was printed last, and `export` called a friend's group a request](bug-0.4-replaced-reaction-is-printed-last.md)
- [`reply`, `edit` and `delete` took twice their timeout](bug-0.4-reply-takes-twice-its-timeout.md)
- [On nearly full disks, a short stop cost a replica](bug-0.4-restart-on-tight-disks.md)
- [A restarted follower vouched for a file that it had never synced](bug-0.4-restarted-follower-trusts-unsynced-files.md)
- [`restore` approved a backup that lacked its files](bug-0.4-restore-approves-a-backup-without-files.md)
- [A restore overlooked a cluster that only the backup had seen](bug-0.4-restore-beside-unknown-nodes.md)
- [A restore lets a removed member back into an old group](bug-0.4-restore-readmits-to-an-old-group.md)
- [A retired device counted against its owner](bug-0.4-retired-device-outvotes.md)
- [Retired shares took an account for good](bug-0.4-retired-shares-keep-the-account.md)
- [A returned bot was not told of a deletion](bug-0.4-returned-bot-is-not-told.md)
- [A device whose lost link has come back is refused as removed](bug-0.4-returned-device-is-called-removed.md)
- [Abandoned links that came back after a restore tie the vote](bug-0.4-returned-links-tie-the-vote.md)
- [A returned member kept a deleted text, or a changed reaction](bug-0.4-returned-member-keeps-what-was-changed.md)
- [A phone that was taken up again marked unseen messages as read](bug-0.4-returning-phone-reads-unseen-messages.md)
- [`invitation revoke` stopped at a used code](bug-0.4-revoke-stops-at-a-used-invitation.md)
- [The rule for newcomers forgets a returned addition](bug-0.4-rule-for-newcomers-misjudges.md)
- [The same file could be sent only 256 times](bug-0.4-same-file-is-refused-after-256-sends.md)
- [A saved hand-over was called refused](bug-0.4-saved-hand-over-is-called-refused.md)
- [A scrub calls sound objects lost](bug-0.4-scrub-calls-sound-objects-lost.md)
- [After a second block, a new device lacked its account's own messages](bug-0.4-second-block-hides-own-messages.md)
- [The faster of two followers spoke for both](bug-0.4-second-follower-lacks-a-saved-file.md)
- [Reading a log again hid what a restore had lost](bug-0.4-second-reading-hides-a-fork.md)
- [A second restore gave an accomplice a vote](bug-0.4-second-restore-gives-an-accomplice-a-vote.md)
- [A second restore gave strangers what the first had let them take](bug-0.4-second-restore.md)
- [A send by name went to the group that had lost that name](bug-0.4-send-by-name-misses-a-renaming.md)
- [A send marked messages as read that no one had seen](bug-0.4-send-marks-unseen-messages-read.md)
- [A send marked as read what a kill had cost at the end of a block](bug-0.4-send-reads-what-a-killed-unblock-missed.md)
- [A send marked as read what a new cache or a crash had never printed](bug-0.4-send-reads-what-was-never-printed.md)
- [A send after a restore stranded a group's name](bug-0.4-send-strands-a-groups-name.md)
- [A setting by title gave a wrong reason](bug-0.4-setting-by-title-gives-a-wrong-reason.md)
- [A few long texts in many chats left a removal unconfirmed](bug-0.4-short-reads-hold-off-a-removal.md)
- [A single backup gave up when one node died during a long copy](bug-0.4-single-backup-gives-up.md)
- [On a slow line, `mute` chose the wrong group](bug-0.4-slow-line-mutes-the-wrong-group.md)
- [Eight small faults of the operator's commands](bug-0.4-small-faults-of-the-operators-commands.md)
- [Small faults that have no script](bug-0.4-small-finds-that-were-seen-once.md)
- [A restore that was begun earlier could still be founded](bug-0.4-stale-restore-tokens.md)
- [A stalled paste left shares for the shell](bug-0.4-stalled-paste.md)
- [The status misled about a backup and a bucket, and two commands can't be repeated](bug-0.4-status-misleads-about-backups-and-buckets.md)
- [`send --stdin` changed line breaks](bug-0.4-stdin-changes-line-breaks.md)
- [Strangers use up an account's burst of changes](bug-0.4-strangers-use-up-an-accounts-burst.md)
- [The switch to a bucket failed sends](bug-0.4-switch-to-s3-fails-sends.md)
- [The app did not open offline](bug-0.4-the-app-is-not-kept.md)
- [Six more ways to wake the wrong devices](bug-0.4-the-last-wrong-wakeups.md)
- [The page said or did what was not so](bug-0.4-the-page-misleads.md)
- [A thief's mute outlasted its removal](bug-0.4-thiefs-mute.md)
- [A removed device could delete messages for a returning member](bug-0.4-thiefs-passed-on-deletion.md)
- [A throttled bucket took no large file](bug-0.4-throttled-bucket-takes-no-large-file.md)
- [`trust-disk` put every shard in quarantine](bug-0.4-trust-disk-holds-every-shard.md)
- [`trust-disk` readmitted a removed node](bug-0.4-trust-disk-readmits-a-node.md)
- [Others kept seeing the thief's name](bug-0.4-undo-leaves-the-thiefs-name.md)
- [A thief's setting outlasted the undoing after a restore](bug-0.4-undo-misses-settings-given-back.md)
- [What `--undo-hours` still misses](bug-0.4-undo-misses-settings.md)
- [The hours to undo slid while a removal was pending](bug-0.4-undo-window-slides.md)
- [A leader that could not read kept its shard](bug-0.4-unreadable-leader-keeps-its-shard.md)
- [An updated home does not announce the edits that it missed](bug-0.4-updated-home-is-not-told-of-missed-edits.md)
- [An updated home kept a reaction that had been replaced](bug-0.4-updated-home-keeps-a-replaced-reaction.md)
- [An upgrade changes an old group's members](bug-0.4-upgrade-changes-an-old-groups-members.md)
- [The upgrade from 0.3.0 forgot a decline](bug-0.4-upgrade-forgets-a-decline.md)
- [An upgraded backup claimed the bucket's files before it had them](bug-0.4-upgraded-backup-claims-files.md)
- [`verify` took the backup's word for which files it needs](bug-0.4-verify-trusts-the-lists.md)
- [`verify` understated how far back files were missing](bug-0.4-verify-understates-missing-files.md)
- [`cluster wait` called a dead cluster whole](bug-0.4-wait-calls-a-dead-cluster-whole.md)
- [A waiting proposal handed a thief the account](bug-0.4-waiting-proposal.md)
- [A waiting text went to someone who had been blocked meanwhile](bug-0.4-waiting-text-reaches-a-blocked-account.md)
- [Wake-ups passed the quarantine](bug-0.4-wakeup-passes-the-quarantine.md)
- [A warning or a line counted as shown too early](bug-0.4-warning-counts-as-shown.md)
- [Wrong clocks hid news, and made a shown send refused](bug-0.4-wrong-clocks-hide-news.md)
- [A message woke no one, or woke a device for nothing](bug-0.4-wrong-devices-are-woken.md)
- [A follower that failed at each start was called running](bug-new-crashing-follower-is-called-running.md)
- [An idle `watch` woke three times as often](bug-new-idle-watch-looks-for-thefts.md)
- [A reaction left a request half accepted](bug-new-reaction-leaves-a-request-half-accepted.md)
- [One unreadable object kept an upgraded node from being safe to stop](bug-new-unreadable-object-blames-old-nodes.md)
