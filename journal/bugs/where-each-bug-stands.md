# Where each bug stands

This page gives a verdict, as of 0.5.0, on each bug that has a file in the journal. Open bugs that have no file yet are only in the [known issues](../../docs/known-issues.md).

A model that wrote none of the fixes judged each bug from its journal file, the [known issues](../../docs/known-issues.md) and the `known_issue_*` tests.
It read those, and did not run the first cases again. For 0.4.0, each fix's author changed its rows, and another model compared those with the tests' names and the open forms in the bugs' files. For 0.5.0, a model that wrote none of the fixes went by their authors' reports, the tests' names and the open forms in the files, and ran nothing. [The checks of the promises](promise-checks.md) have the runs.

| Verdict | Meaning |
|---|---|
| fixed | Every form that was found is gone. The bug's file says what that cost. |
| partly fixed | Some forms are gone. The last column has each that stays, with one of the verdicts below. |
| tried and failed | A fix was built, and failed. |
| impossible | The bug's file has an argument that no fix keeps the promises, and we found no gap in it. |
| not reached | Neither of those. Ways to fix it may have been weighed on paper. |

A dagger (†) marks a fault of a test or a tool, and not of the product. A bug that was found while another was being fixed has its own row, so "fixed" does not
say that the same symptom has no other cause. A *rollback* is every disk being put back with no `cluster restore` while no backup follows.
Most forms that are impossible have a test named `limit_*`. A few keep a `known_issue_*` test, and are listed for users as known issues.

| Rows | fixed | partly fixed | tried and failed | impossible | not reached | All |
|---|---|---|---|---|---|---|
| Known before | 6 | 3 | 0 | 0 | 0 | 9 |
| Bugs 1 to 79 | 54 | 23 | 0 | 0 | 1 | 78 |
| Found since, up to 0.4.0 | 123 | 24 | 0 | 0 | 0 | 147 |
| Reviews of 0.3.0 and tests of 0.4.0 | 14 | 3 | 0 | 0 | 1 | 18 |
| Found after 0.4.0 | 171 | 53 | 2 | 0 | 7 | 233 |
| All faults of the product | 368 | 106 | 2 | 0 | 9 | 485 |
| Faults of tests and tools, not counted above | 9 | 1 | 0 | 0 | 0 | 10 |

## Known before the model reviews of 0.2.0

| Kind | Files | Verdict | What stays open |
|---|---|---|---|
| Twins, old disks and logs | [One node's identity ran twice, or on another's data](bug-00-twins-and-swapped-folders.md). [One old disk and one partition lost a saved message](bug-00-one-old-disk.md). [Empty data folders founded a new cluster](bug-00-empty-folders-found-a-cluster.md). [A flipped bit or a failed fsync silently took back votes and entries](bug-00-log-takes-back-votes.md) | partly fixed | With no [follower](../decisions/backup-as-witness.md), [three cases](../decisions/incarnations.md) look just like a power cut, a pause or a first day: *impossible*. No test makes a real disk fail an fsync. |
| Backups and restores | [A restore undoes removals, and a backup dies with one node](bug-00-restore-undoes-removals.md) | partly fixed | A [quarantine](../decisions/roll-call-after-a-restore.md) now covers up to three days. From its end, a lost removal is missing until a device that knows connects: *impossible*. |
| Serving and status | [A majority with sound disks did not serve](bug-00-sound-majority-does-not-serve.md). [Status invited a step that stopped shards, and raised false alarms](bug-00-untrue-status.md). [A removed node was never told so, and slowed devices](bug-00-removed-node-is-not-told.md). [A host name worked only if its first address did](bug-00-one-address-family.md) | fixed |  |
| "Current" and "saved" | ["Current" is said while a saved message is held back](bug-00-current-while-holding.md). ["Saved" is said of a text that the cluster does not hold](bug-00-saved-said-of-another-text.md). [After a rollback, a reader silently misses messages](bug-00-rollback-hides-messages.md). [A rewound home overtakes its own messages](bug-00-rewound-home-overtakes-itself.md) | partly fixed | After a rollback that loses more than [the logs skip](../decisions/skipping-places.md), and takes the clocks and the sender back too, [a new message can be filed as history](../decisions/log-hashes.md#history-that-a-device-never-saw): *tried and failed*. The two `seq`s are bug 38. |
| Names, thieves and the page | [A name sent text to a stranger's group](bug-00-name-means-a-strangers-group.md). [One stolen device took the account](bug-00-one-thief-takes-the-account.md). [The only device removed itself, and a link that lost the last place was told nothing](bug-00-last-device-and-twelfth-place.md). [The page lost shares, unsent texts and drafts](bug-00-page-loses-shares-and-texts.md) | fixed |  |
| What was kept for 0.1 | [A removed member could borrow a key that version 0.1 had made](bug-00-weaker-key-commitment.md) | fixed |  |
| Limits | [One account could stop another, or fill the disks](bug-00-limits-for-accounts-and-input.md) | fixed | A full node makes room at the cost of the busiest address. |
| Everyday use | [Three everyday things did not work](bug-00-search-sockets-and-proxies.md) | fixed |  |
| Libraries and tools | [Five wrong assumptions about libraries and standard tools](bug-00-what-libraries-and-tools-expect.md) | fixed |  |
| Tests | [Tests that failed only now and then](bug-00-flaky-cluster-tests.md). [A browser test failed now and then on a locator that matched twice](bug-00-browser-locator.md) | partly fixed † | `check local` and `check restore` still miss their limit of 2 s on a starved machine: *not reached*. Three of the causes were in the product, and are fixed. |

## Found by the model reviews of 0.2.0

| Bug | Files | Verdict | What stays open |
|---|---|---|---|
| 1 | [A read that failed inside `apply` split the replicas](bug-01-failed-read-in-apply.md) | fixed |  |
| 2 | [A leader removed a voter that it needed](bug-02-needed-voter-removed.md) | partly fixed | A shard waits if its third voter dies while a damaged one is being replaced: *tried and failed*. |
| 3 | [One start without `data/log` erased the node's history](bug-03-state-without-its-log.md) | fixed |  |
| 4 | [One passing I/O error made a node set all its data aside](bug-04-passing-write-error.md) | fixed |  |
| 5 | [Old nodes that outlived a restore went on saying `saved`](bug-05-old-nodes-outlive-a-restore.md) | partly fixed | An old majority that was [falsely declared off](bug-0.4-operators-word.md), and reaches no new node, goes on saving: *impossible*. |
| 6 | [A repeated restore founded a healthy, empty cluster](bug-06-repeated-restore-founds-an-empty-cluster.md) | fixed |  |
| 7 | [A new disk in the only founder founded a second cluster](bug-07-second-founding.md) | partly fixed | An operator's folder from before the founding founds again if it [does not look like a copy](bug-0.4-operators-word.md): *impossible*. |
| 8 | [Tokens that were made at the same time shared one node number](bug-08-tokens-share-a-number.md) | fixed |  |
| 9 | [A restart made a node forget that its disk was old](bug-09-restart-forgets-old-disk.md) | fixed |  |
| 10 | [Shares were erased, or the old ones died, before the owner had the new ones](bug-10-shares-lost-before-shown.md) | fixed |  |
| 11 | [A thief could overwrite the shares that friends keep](bug-11-entrusted-shares-overwritten.md) | fixed |  |
| 12 | [After a restore, retired shares took the account for good](bug-12-retired-shares-after-a-restore.md) | partly fixed | Once [the quarantine](bug-0.4-retired-shares-keep-the-account.md) has ended, whoever replaces the revived shares first keeps the account: *impossible*. They read the history until the lost replacement is back: *impossible*. |
| 13 | [A device that rejoins after a restore can't read what was saved meanwhile](bug-13-rejoin-strands-messages.md) | partly fixed | The device shows placeholders until a holder of that key connects, or the shares are used: *impossible*. |
| 14 | [After a restore, a sender that lost its cache is never shown again](bug-14-rebuilt-sender-hidden.md) | fixed |  |
| 15 | [A past member's new device could not read a long group](bug-15-long-proof.md) | fixed |  |
| 16 | [`node join` and `cluster init` overwrote keys that can't be replaced](bug-16-keys-overwritten.md) | fixed |  |
| 17 | [One account could write a value too large to copy](bug-17-value-too-large-to-copy.md) | fixed |  |
| 18 | [One flipped bit failed every backup, two stopped a shard, and the scrub forgot its place](bug-18-flipped-bits.md) | partly fixed | No copy is pieced together if a replica needs a damaged key for a command that its only fellow has flushed, along with a change to that key or over 16 flushes ago: *tried and failed*, with two kinds of loan. The same goes for a record whose index it has lost. A lost checkpoint no longer matters. |
| 19 | [New folders and a node's first log file were never synced](bug-19-unsynced-folders.md) | fixed |  |
| 20 | [A removal is called confirmed from a count of facts](bug-20-confirmed-from-a-count.md) | fixed |  |
| 21 | [After a restore, a lost removal never comes back](bug-21-lost-facts-stay-lost.md) | partly fixed | A removal from 0.2.0 stays lost if it misses today's threshold, and waits if only its author has it: *impossible*. A late removal that would only void a policy stays lost, and stops no one: *impossible*. |
| 22 | [A group change that was given up landed later, and a saved one was called refused](bug-22-late-group-change.md) | fixed |  |
| 23 | [The page said what was not so, and kept quiet about failures](bug-23-page-says-what-is-not-so.md) | fixed |  |
| 24 | [A send was called refused, and was saved](bug-24-refused-but-saved.md) | partly fixed | In an outage, one of two running copies of a home refuses a key that the other has saved: *tried and failed*. |
| 25 | [A send behind a stalled owner never settled, and was overtaken](bug-25-stalled-owner.md) | fixed |  |
| 26 | [A device that is signing in misses a change to its own account](bug-26-change-during-sign-in.md) | fixed |  |
| 27 | [`sync` judged messages by an old block list](bug-27-old-block-list.md) | partly fixed | A store that lies can hide a block: *impossible* if all nodes lie, and [otherwise](limits-read-again.md#the-rest) *not reached*. |
| 28 | [A link that is approved while one shard is down hides later mail](bug-28-link-during-an-outage.md) | fixed |  |
| 29 | [`sync` counted messages as shown that it had never written](bug-29-lines-that-were-never-written.md) | fixed | A kill still loses one line, as the manual has always said. After a restart of the computer, the lines in doubt are named and not printed. |
| 30 | [The news that a device was added was lost](bug-30-lost-account-news.md) | fixed |  |
| 31 | [A removal, or new shares, silently undid a stricter policy](bug-31-policy-silently-undone.md) | fixed |  |
| 32 | [Send order broke once a device had written in 1,024 conversations](bug-32-order-past-1024-chats.md) | fixed |  |
| 33 | [One key in two chats gave two messages one id](bug-33-one-key-two-chats.md) | fixed |  |
| 34 | [A restarted node was called caught up while it lacked the data](bug-34-wait-returns-early.md) | fixed |  |
| 35 | [The operator's folder lost its live cluster](bug-35-operator-loses-its-cluster.md) | partly fixed | A restore uses `seq`s again if neither folder has seen the one before it, and [the operator is not asked, or answers wrongly](bug-0.4-operators-word.md): *impossible* if the clock is wrong too, and otherwise *tried and failed*. |
| 36 | [`block` said "blocked" from an old view, and `export` exited 0 with part of the history](bug-36-done-from-an-old-view.md) | fixed |  |
| 37 | [One flipped bit in the cache silently dropped messages](bug-37-flipped-bit-in-cache.md) | fixed |  |
| 38 | [One message has two `seq`s](bug-38-two-seqs.md) | partly fixed | After a rollback that loses more than [the logs skip](../decisions/skipping-places.md), devices differ in `seq`: *tried and failed*. A message that was printed before a restore, and that its caller has saved again under its key or id, was printed under its old `seq`: *impossible*. |
| 39 | [A free name was called taken, for good](bug-39-free-name-called-taken.md) | fixed |  |
| 40 | [Text that was edited away or deleted stayed on the screen](bug-40-page-shows-deleted-text.md). [`sync` printed text that had been edited away](bug-40-replaced-edit-printed.md) | fixed |  |
| 41 | [A UTF-16 file was saved as garbage](bug-41-utf-16-saved-as-garbage.md) | fixed | |
| 42 | [An honest device is blamed for a bad key](bug-42-honest-device-blamed.md) | fixed |  |
| 43 | [The lab called devices diverged that were only offline](bug-43-lab-calls-offline-devices-diverged.md) | fixed † |  |
| 44 | [A violation of unknown kind under overload](bug-44-violation-under-overload.md) | not reached | The product is unchanged. One `diverged` was reproduced, and traced to a delay under overload. That it was the violation of unknown kind is likely, and not shown. That delay: *not reached*. 0.2.0's `sync` without a saved message did not show again. Tracing it, and the agreement that took 56 s: *not reached*. |
| 45 | [Anyone who saw a link code could have it let in their own device](bug-45-seen-link-code.md) | fixed |  |
| 46 | [`send @name` went to a stranger, though the name was listed as verified](bug-46-verified-name-goes-to-a-stranger.md) | fixed |  |
| 47 | [Replaced shares decrypted later messages](bug-47-replaced-shares-read-on.md) | partly fixed | Nodes see a message that crosses the change: *impossible*. |
| 48 | [Removed nodes got back in, and devices trusted them for ever](bug-48-removed-nodes-get-back-in.md) | partly fixed | A node's key can change the list of nodes: *tried and failed*, and *impossible* with three replicas under Raft. A device that has not connected since a removal trusts that node: *impossible*. |
| 49 | [A home was called encrypted, or was given a key, and opened without it](bug-49-home-opens-without-its-key.md) | fixed |  |
| 50 | [Pasted shares ended up in the shell's history](bug-50-pasted-shares-reach-the-shell.md) | fixed | In a terminal that marks no pastes, [the prompt waits for a word](bug-0.4-stalled-paste.md). |
| 51 | [A thief held off recovery, or kept its own removal from being confirmed](bug-51-thief-holds-off-its-removal.md) | fixed | |
| 52 | [A thief's block outlasted recovery](bug-52-thiefs-block-outlasts-recovery.md) | fixed | |
| 53 | [A blocked stranger's edits stopped all of an account's reading](bug-53-edits-of-nothing.md) | fixed |  |
| 54 | [One member could silence a group, and outrun its own removal](bug-54-member-outruns-the-group.md) | fixed | Many members together have [their own fix](bug-0.4-many-members-outrun-a-sender.md). |
| 55 | [Small calls caused work that no limit counted](bug-55-calls-that-no-limit-counts.md) | partly fixed | A wide journal that 0.2.0 stored is as slow to replay as it was: *not reached*. |
| 56 | [Others could learn who talks to whom](bug-56-who-talks-to-whom.md) | fixed | Whether the time of an answer tells a stranger anything was not measured. |
| 57 | [A stranger could put an accepted chat in anyone's list](bug-57-stranger-escapes-request.md) | fixed |  |
| 58 | [A group's name could forge another person's line](bug-58-title-forges-a-line.md) | fixed |  |
| 59 | [Idle connections locked commands out of a home, and stalled a node's health check](bug-59-idle-connections.md) | fixed |  |
| 60 | [After a restore, an admin who had gone is the admin again](bug-60-departed-admin-returns.md) | partly fixed | A departed admin's addition is undone: *impossible*. A group waits for an admin whose lost leaving is from before 0.4.0, if members can't give it back: *not reached*. |
| 61 | [A message in a reused log file could be taken for a Raft batch](bug-61-planted-batch.md) | partly fixed | The last log file of a 0.2.0 that crashed is still open to it: *not reached*, since [a node could refuse it](limits-read-again.md). |
| 62 | [What a lying store can do with old keys](bug-62-a-store-that-lies.md) | partly fixed | Replaced shares void the new ones: *impossible*. A removed device stops sending for as long as the store lies: *impossible*. A past member posts to a device that has not seen it go: *tried and failed*. |
| 63 | [Two sound nodes of three had no majority](bug-63-sound-majority-waits.md) | fixed |  |
| 64 | [Full disks could not be cured by adding nodes](bug-64-full-disks-cannot-be-cured.md) | partly fixed | With one node dead and one full and far behind, a busy shard serves no reads: *impossible*. |
| 65 | [A damaged replica never got its vote back](bug-65-damaged-replica-gets-no-vote.md) | fixed |  |
| 66 | [Nodes whose log was not being read stopped the cluster](bug-66-stalled-log-stops-a-node.md) | fixed |  |
| 67 | [With one shard down, traffic elsewhere kept commands waiting for ever](bug-67-live-traffic-renews-the-wait.md) | fixed |  |
| 68 | [An unfinished removal of the admin's device stops a group](bug-68-unfinished-removal-stops-a-group.md) | partly fixed | A device that hears of the removal before it has verified the change can't send until its user vouches: *impossible*. No one can vouch for a mere removal from before 0.4.0: *not reached*. |
| 69 | [A hand-over or a drain never ended](bug-69-hand-over-never-ends.md) | fixed |  |
| 70 | [An old cluster file cut a working device off, and a sleeper could not be given a new one](bug-70-old-cluster-file.md) | fixed |  |
| 71 | [A copy started again at each pause, so a large rebuild might never end](bug-71-copies-start-again.md) | fixed |  |
| 72 | [One bit in a finished log file failed every start](bug-72-bad-bit-in-a-finished-log-file.md) | fixed |  |
| 73 | [A backup needed the operator close to every node](bug-73-distant-backup.md) | partly fixed | A node that takes over 25 s to answer, or 3 s for a handshake, can't be backed up from: *not reached*. |
| 74 | [A dead stand-in held back pushes, and one bad message took its frame with it](bug-74-dead-stand-ins-and-bad-frames.md) | partly fixed | [Returns now take turns](../decisions/returns-take-turns.md), and [an overload ends once a lost zone is back](../decisions/overload-after-a-lost-zone.md). Since 0.4.0, a message of an unknown kind is skipped, but a malformed one takes its frame with it. |
| 75 | [SIGTERM did not end `watch` or `sync` behind a stalled reader](bug-75-stalled-reader-ignores-sigterm.md) | partly fixed | SIGSTOP on a home's owner holds up its other commands: *impossible*. |
| 76 | [A sixth tab hung the page, typed text was wiped, and states went stale](bug-76-page-hangs-and-goes-stale.md) | fixed |  |
| 77 | [A silent keyring hung sign-up, and a dangling `key.json` overflowed the stack](bug-77-silent-keyring-and-dangling-key.md) | fixed |  |
| 78 | [Operator commands panicked, and `dev` never started after a node was removed](bug-78-operator-commands-panic.md) | fixed |  |
| 79 | [Nodes that all changed their addresses never met](bug-79-all-nodes-move-at-once.md). [A gateway took an old answer for a new one](bug-79-stale-answers-at-a-gateway.md) | partly fixed | Any node can drain or remove another, which is bug 48: *tried and failed*. `cargo install --git` still leaves out the build's settings: *not reached*. |

Two limits at the full target size were left out of that list, since their fixes are work on speed, and both are *not reached*. Two million devices can't all return within 30 s.
And at 5 TB on a node, compaction would stall flushes and memory would outgrow its budget.

## Found since

| File | Verdict | What stays open |
|---|---|---|
| [News of the account went untold](bug-new-account-news-untold.md) | fixed | A proposal that ends and is made again between two looks is told only once, which a tester took for a bug. |
| [Edges that the manual admitted, and that no test showed](bug-new-admitted-edges.md) | partly fixed | A contact who holds a replacement of the shares that another has overtaken can't write to that account: *impossible*. Its other edges have their own rows. |
| [A sign-up dropped a link that had been approved](bug-new-approved-link-dropped.md) | partly fixed | A home that is deleted can still be added: *impossible*. So can one whose withdrawal a restore has lost, until a device that has it connects: *impossible*. |
| [A node that woke called a dead backup fresh](bug-new-backup-looks-fresh-after-a-freeze.md) | fixed |  |
| [A backup said more of itself than was true](bug-new-backup-says-more-than-it-holds.md) | fixed |  |
| [One flipped bit in an inventory made a sound backup impossible to restore](bug-new-bad-inventory-stops-a-restore.md) | fixed |  |
| [`send bob` gave the text to whoever had made a group named "bob"](bug-new-bare-name-reaches-a-group.md) | fixed | |
| [A barred device blames the network when it changes a group](bug-new-barred-device-blames-the-network.md) | fixed |  |
| [A barred device could still write facts](bug-new-barred-device-writes-facts.md) | fixed |  |
| [Blocking whoever added you hid a whole group](bug-new-block-hides-a-live-group.md) | fixed |  |
| [Blocking a group's founder kept back the other members' messages](bug-new-block-keeps-back-other-members.md) | fixed |  |
| [A block muted a group that a linked device had written in](bug-new-block-mutes-an-answered-group.md) | fixed |  |
| [A keeper's new device lacked the share of someone he had blocked](bug-new-blocked-owners-share.md) | fixed |  |
| [The example bots skipped messages](bug-new-bot-gives-up-in-a-suspension.md) | fixed |  |
| [A device can never send again in a conversation, after several restores](bug-new-chain-ends-in-a-lost-log.md) | fixed |  |
| [The check took a dying node for a live one](bug-new-check-takes-a-dying-node-for-a-live-one.md) | fixed † |  |
| [A node dated messages wrongly just after a clock had leapt](bug-new-clock-leap-misdates-messages.md) | fixed | Each reading now proves its age. |
| [A machine that was paused with its clocks acted on what it knew before](bug-new-paused-machines.md) | partly fixed | It serves until a link breaks or a dial is answered: *impossible*. |
| [Wrong clocks cut short the three days in which an owner can answer](bug-new-clocks-shorten-the-wait.md) | fixed |  |
| [A contact offered a lost fact only once, and then never wrote to that account again](bug-new-contact-offers-a-fact-once.md) | fixed | |
| [A home that was put back saved the page's queued messages again](bug-new-copied-home-sends-its-queue-again.md) | fixed |  |
| [A node that could take no copy held up the copies to others](bug-new-copy-held-up-by-another.md) | fixed |  |
| [Sign-ups that crossed were refused for a false reason](bug-new-crossing-sign-ups.md) | fixed |  |
| [Damaged replicas waited for each other for ever](bug-new-damaged-replicas-wait-for-each-other.md) | fixed |  |
| [A declined proposal was made after all](bug-new-declined-proposal-lands.md) | fixed | |
| [A link that had been declined joined by itself](bug-new-declined-link-joins-by-itself.md) | partly fixed | A lost decline is missing until a device that saw it connects: *impossible*. |
| [A restore revived a vote that had been declined](bug-new-declined-vote-revived.md) | partly fixed | A lost decline is missing until a device that saw it connects: *impossible*. |
| [`dev` could not start again after one node's data was wiped](bug-new-dev-counts-its-end-as-a-reboot.md) | partly fixed | After `dev` is killed, a copy that is put back counts as an old disk until a reboot: *not reached*. |
| [`dev` ran no node after a restore into its folders](bug-new-dev-forgets-restored-nodes.md) | fixed |  |
| [An account could not read or write after facts had come back without their secrets](bug-new-epoch-shut-after-a-refill.md) | fixed |  |
| [The example bots died where the manual says that they carry on](bug-new-example-bots-die.md) | fixed |  |
| [`export` left out one's own messages to a blocked account](bug-new-export-omits-own-messages.md) | fixed |  |
| [Facts that a contact gave back stay without their secrets](bug-new-facts-stay-without-secrets.md) | fixed | |
| [A follower counted a sound fellow as missing for good](bug-new-follower-misses-a-return.md) | fixed |  |
| [A follower whose folder was replaced by a copy spoiled it, and said that it kept up](bug-new-follower-writes-past-a-replaced-folder.md) | fixed |  |
| [A key that had been saved was refused on a device that may not read](bug-new-forgotten-key-refused-when-shut-out.md) | fixed |  |
| [A backup dropped what only it had, after a fork in a trimmed log](bug-new-fork-in-a-trimmed-log.md) | fixed |  |
| [A node that `trust-disk` gave up could replace the shard's history](bug-new-given-up-history-returns.md) | fixed |  |
| [Nodes that had been given up served for two seconds](bug-new-given-up-majority-serves.md) | partly fixed | A majority that was [falsely declared off](bug-0.4-operators-word.md), and reaches no node that was left, goes on saving: *impossible*. |
| [Guests could hold up a device's own changes](bug-new-guests-spend-a-holders-rate.md) | fixed |  |
| [An operator's command that was held up undid a later one](bug-new-held-up-order-undoes-a-later-one.md) | fixed |  |
| [A new device goes by an end of history that the store has lost](bug-new-history-ends-in-a-lost-log.md) | partly fixed | After a rollback that loses more than [the logs skip](../decisions/skipping-places.md), history can be shown as new, or out of order: *tried and failed*. A link that 0.2.0 approved can take for history what older programs wrote after a rollback: *not reached*, by [a second reading](limits-read-again.md). |
| [After a restore, one invitation can make a second account](bug-new-invitation-open-after-a-restore.md) | partly fixed | After a rollback, an invitation that was used since is open until its account returns: *impossible*. |
| [After a rollback, a new admin forgot a member whom it had added](bug-new-joiner-forgets-after-a-rollback.md) | fixed |  |
| [A rollback lost a joining for good](bug-new-joining-lost-in-a-rollback.md) | partly fixed | A return that two rollbacks leave in no order with a removal is void: *impossible*. Someone whose removal was lost is seated until a device that holds it connects: *impossible*. |
| [A key's repair waited because of answers that had been of no use](bug-new-key-repair-waits-for-useless-answers.md) | fixed |  |
| [The lab waited for ever for a send that had ended as unconfirmed](bug-new-lab-waits-for-an-unknowable-send.md) | fixed † |  |
| [A fellow that was behind made the only current replicas give themselves up](bug-new-lagging-fellow-costs-replicas.md) | fixed |  |
| [A backup took a lagging replica for a fork](bug-new-lagging-replica-taken-for-a-fork.md) | fixed |  |
| [A change of policy that was given up undid a later one](bug-new-late-policy-undoes-a-later-one.md) | partly fixed | A policy that a rollback lost can undo a later one if a signer's clock was wrong: *impossible*. It also can if the later one changed nothing and [was not written](limits-read-again.md): *not reached*. |
| [A vote or a decline that came late undid a later one](bug-new-late-vote-undoes-a-later-one.md) | fixed | |
| [A device that removed itself lifted its bars](bug-new-leaving-lifts-the-bars.md) | fixed |  |
| [An account passes its limit while its shard is slow](bug-new-limit-passed-behind-a-slow-shard.md) | fixed |  |
| [A send to a group ended with no answer in an outage](bug-new-lines-unanswered-in-an-outage.md) | fixed |  |
| [A link to an account with over 10,000 conversations showed old messages as new](bug-new-link-note-is-too-short.md) | fixed |  |
| [A lost account with no signed invitation could never return](bug-new-lost-account-cannot-return.md) | fixed | Such an account needs a new invitation. |
| [A successor dropped a member whose account a restore had lost](bug-new-lost-account-dropped-by-a-successor.md) | fixed | |
| [`watch` ends if a restore has lost the device's approval](bug-new-lost-approval-ends-watch.md) | fixed | |
| [A block that a restore lost undid a later unblock](bug-new-lost-block-undoes-an-unblock.md) | fixed |  |
| [A removal from a group is called confirmed after a restore has lost it](bug-new-lost-group-removal-confirmed.md) | fixed |  |
| [A joining that a rollback has lost is said to come back by itself](bug-new-lost-joining-false-remedy.md) | fixed |  |
| [A device whose link a restore had lost took very long to catch up](bug-new-lost-link-catches-up-slowly.md) | fixed | |
| [A device was stuck behind a lost policy from 0.2.0](bug-new-lost-policy-has-no-receipt.md) | partly fixed | A link or policy that is lost before its holder first connects after the upgrade stays lost: *impossible*. |
| [A lost push was linked to a later head, so a device missed a fork](bug-new-lost-push-linked-to-a-later-head.md) | fixed | |
| [After a rollback, a lost block overrode an unblock on devices that were linked later](bug-new-lost-setting-wins-on-a-later-device.md) | fixed | |
| [A store that lies can have a skipped message shown after later ones](bug-new-lying-store-shows-a-skipped-message.md) | partly fixed | A skipped message before the last can still be shown late: *impossible*. |
| [A member who left and came back keeps texts that were deleted or edited meanwhile](bug-new-marks-miss-a-member-who-was-out.md) | fixed |  |
| [A one-to-one message from the time of a block was never printed](bug-new-message-lost-to-an-ended-block.md) | fixed |  |
| [`sync` never printed a message that moved while it waited](bug-new-moved-message-never-printed.md) | fixed |  |
| [A muted group was sometimes not found by its id](bug-new-muted-group-not-found.md) | fixed |  |
| [A muted conversation's history was shown as news after a link or a rebuild](bug-new-muted-history-shown-as-news.md) | fixed |  |
| [A muted group's message was not printed after the group had been named by its id](bug-new-named-muted-group-not-printed.md) | fixed |  |
| [A label or a group's name was read from an old view](bug-new-names-from-an-old-view.md) | partly fixed | A namesake that was taken up while its note's shard was out of reach, by a device that has not been back: *impossible*. |
| [A new key was left unconfirmed in a group that the account had left](bug-new-new-key-unconfirmed-after-leaving.md) | fixed |  |
| [An account of 0.2.0 did not return after a restore](bug-new-old-account-does-not-return.md) | partly fixed | A home that first connects after the restore needs an invitation: *impossible*. |
| [An old copy of the operator's folder made a token that could not join](bug-new-old-folder-makes-a-dead-token.md) | fixed |  |
| [An old leaving was confirmed in place of a new one](bug-new-old-leaving-confirmed.md) | fixed |  |
| [Old state beside a newer log lost saved messages](bug-new-old-state-beside-a-new-log.md) | fixed |  |
| [Two changes at once left the cluster with the older stance](bug-new-older-stance-at-the-cluster.md) | fixed |  |
| [One cut link left removals unconfirmed and syncs failing](bug-new-one-cut-link.md) | partly fixed | Nodes now [go through a third](../decisions/detours.md). Ways of three links, and the files of a device that reaches no other node: *not reached*. |
| [`watch` said `online` before it had caught up](bug-new-online-before-caught-up.md) | fixed |  |
| [The operator's commands overlooked nodes that were running, or could be](bug-new-operator-overlooks-nodes.md) | fixed |  |
| [Four stories of the simulator failed](bug-new-four-seeds-that-fail.md) | fixed | |
| [After a rollback, a running follower kept its old list of nodes](bug-new-follower-keeps-a-lost-list.md) | fixed | By reading, it keeps the old address of a node that moves before the map has passed its old version. |
| [A follower on a copy of a backup's folder was not waited for](bug-new-copied-backup-passes-for-its-source.md) | fixed |  |
| [In an outage, the page froze and lost a message that it showed as "Sending…"](bug-new-page-loses-a-sending-message.md) | fixed |  |
| [A refused `cluster remove` left a node draining](bug-new-refused-removal-drains-a-node.md) | fixed |  |
| [Three of the operator's tasks need a step by hand](bug-new-operator-steps-need-a-hand.md) | partly fixed | Some programs of 0.2.0 don't say to upgrade: *not reached*. |
| [A device that had been outvoted put the others out](bug-new-outvoted-device-wins.md) | fixed |  |
| [A killed sender left a file in `overdue/` for good](bug-new-overdue-drafts-stay.md) | fixed |  |
| [A home whose disk stalled was said to be open in another process](bug-new-owner-greets-no-one.md) | fixed | That this was the cause in the first run is likely, and not shown. |
| [The page let a user edit or discard a message that had been saved](bug-new-page-discards-a-saved-message.md) | fixed |  |
| ["Keep the old ones" erased shares that were in force](bug-new-page-drops-shares-in-force.md) | fixed |  |
| [The page's export was incomplete, and did not say so](bug-new-page-export-incomplete.md) | fixed |  |
| [Opening a chat marked all its messages as read](bug-new-page-marks-unseen-as-read.md) | fixed |  |
| [The page saved two messages in the wrong order](bug-new-page-reorders-unsent.md) | fixed |  |
| [The page called a refused message unconfirmed for ever](bug-new-page-stays-unconfirmed.md) | fixed |  |
| [Two quick edits in the page could be saved in the wrong order](bug-new-page-swaps-two-edits.md) | fixed |  |
| [A copy that was being pieced together could go on for ever](bug-new-pieced-copy-never-ends.md) | fixed |  |
| [A stopped cluster's ports went to another test](bug-new-ports-taken-between-runs.md) | fixed † |  |
| [A bot's position was accepted by a home that had been put back](bug-new-position-outlives-a-put-back.md) | fixed |  |
| [A power cut during a promotion needed an operator](bug-new-power-cut-during-promotion.md) | fixed |  |
| [A slow disk had a replica rebuilt that could have been repaired](bug-new-probes-cause-a-rebuild.md) | fixed |  |
| [A device that was rebuilt or recovered in an outage hid later messages](bug-new-rebuild-in-an-outage-hides-news.md) | partly fixed | With a wrong clock that no vote corrects, a new message is hidden or an old one is shown again, where [the cluster's uptime](bug-0.4-wrong-clocks-hide-news.md) can't decide: *tried and failed*. |
| [`watch` said `released` before the message that had been held](bug-new-released-before-its-message.md) | fixed |  |
| [A contact that was removed while blocked came back as verified](bug-new-removed-contact-returns.md) | fixed |  |
| [A removed device never learned how an unconfirmed send had ended](bug-new-removed-device-never-settles.md) | fixed |  |
| [A removed device waited out its timeout before it said so](bug-new-removed-device-waits-for-a-name.md) | fixed |  |
| [A repaired message was printed again, after its sender's later ones](bug-new-repaired-text-out-of-order.md) | fixed |  |
| [A withheld key record made a device pass over messages](bug-new-skipped-key-record.md) | partly fixed | A store can still pass a message off as one from before the reader joined, if the next is from before 0.4.0, or stays a placeholder: *impossible* while a joiner is shown no earlier entry. |
| [A repeated decline was done although the change had been made](bug-new-repeated-decline-misses-the-change.md) | fixed |  |
| [A leaving that was replayed after an upgrade stored other bytes](bug-new-replayed-leaving-differs.md) | fixed |  |
| [Reply or Edit dropped an edit that was being typed](bug-new-reply-drops-a-typed-edit.md) | fixed |  |
| [A restore dropped a pending removal and its bars](bug-new-restore-drops-a-pending-removal.md) | partly fixed | Where no [quarantine](../decisions/roll-call-after-a-restore.md) holds, the targets are free until a device that cast or saw the vote connects: *impossible*. |
| [An admin who had left and returned was the admin again after a restore](bug-new-returned-admin-keeps-the-post.md) | fixed | |
| [After a restore, `invitation revoke` said `revoked` and did nothing](bug-new-revoke-after-a-restore.md) | fixed | After a rollback, [a used invitation counts as unused](bug-new-invitation-open-after-a-restore.md), which has its own row. |
| [An invitation was called revoked although no node had heard of it](bug-new-revoked-without-a-node.md) | fixed |  |
| [`safe-to-stop` said 200 while another node was stopping](bug-new-safe-to-stop-while-another-stops.md) | fixed |  |
| [A send by name outlasts its timeout behind another conversation's backlog](bug-new-send-by-name-waits-for-the-index.md) | fixed | |
| [After a restore, a send that others had seen ended as refused](bug-new-shown-send-called-refused.md) | partly fixed | After a rollback, a send that was shown is called refused if [nothing was skipped](../decisions/skipping-places.md#what-is-left): *not reached*. After a restore, a send stays unconfirmed for good: *impossible*, unless it may have two `seq`s. |
| [A cluster's only founder serves alone on a disk from before the cluster grew](bug-new-sole-founder-on-an-old-disk.md) | partly fixed | If the whole machine is put back, and no follower reaches it, it serves alone until a peer calls, and what it saves is lost: *impossible*. |
| [Disks from before the founding passed for whole](bug-new-disk-from-before-the-founding.md) | fixed |  |
| [A start on an empty folder hid that a disk was old](bug-new-empty-folder-hides-an-old-disk.md) | fixed |  |
| [A node that had lost its history was called whole](bug-new-node-without-history-called-whole.md) | fixed |  |
| [A `watch` that was being stopped said `ready` with messages unshown](bug-new-stopped-watch-says-ready.md) | fixed |  |
| [A story compared devices with a journal that had since grown](bug-new-story-compares-with-an-old-journal.md) | fixed † |  |
| [A story expected a removed device to replace the shares](bug-new-story-expects-a-removed-device-to-act.md) | fixed † |  |
| [After a restore, a successor added a removed member again](bug-new-successor-undoes-a-removal.md) | fixed | |
| [A suspended account's send was slow to be refused](bug-new-suspended-send-waits.md) | fixed |  |
| [A suspension hid later messages from a recovered device, and went untold](bug-new-suspension-hides-messages.md) | fixed |  |
| [Two nodes that swapped addresses had no link for ten seconds](bug-new-swapped-nodes-wait-ten-seconds.md) | partly fixed | If all nodes take each other's addresses, they can still take 10 s to meet: *not reached*. |
| [`sync` could end well without a conversation that it had just unmuted](bug-new-sync-done-before-unmuted-chat.md) | fixed |  |
| [On a slow line, `sync` never got anywhere](bug-new-sync-on-a-slow-line.md) | fixed | |
| [One test's sockets used up the open files of another test's node](bug-new-test-leaks-sockets.md) | fixed † |  |
| [The thieves' story counted the owner's devices too early](bug-new-thieves-story-counted-too-early.md) | fixed † |  |
| [A write to the tree that ran out of space could destroy its manifest, and kept its half-written tables](bug-new-tree-write-out-of-space.md) | fixed |  |
| [`trust-disk` left three things undone](bug-new-trust-disk-ends-too-soon.md) | fixed |  |
| [Writes that ran out of space were not undone](bug-new-retries-on-a-full-disk.md) | fixed |  |
| [The operator's commands said "done" too soon](bug-new-operator-says-done.md) | fixed |  |
| [A bar that `trust-disk` lost stayed on other shards](bug-new-trust-disk-leaves-a-bar.md) | fixed |  |
| [`trust-disk` passed over a learner that had the saved messages](bug-new-trust-disk-passes-over-a-learner.md) | fixed |  |
| [`trust-disk` let a replica that had been replaced go on alone](bug-new-trust-disk-picks-a-replaced-replica.md) | fixed |  |
| [After `trust-disk`, what was saved later went astray](bug-new-trust-disk-takes-an-index-back.md) | fixed |  |
| [Tuning in the wrong unit stopped rebuilds, with no word of the cause](bug-new-tuning-in-the-wrong-unit.md) | fixed |  |
| [Two running copies of one home could be shown out of order](bug-new-two-copies-cross.md) | partly fixed | In an outage, one copy refuses a key that the other has saved: *tried and failed*. |
| [A message that was saved again from far back had two `seq`s](bug-new-two-seqs-from-far-back.md) | fixed |  |
| [Two shares went to one friend](bug-new-two-shares-to-one-friend.md) | fixed |  |
| [An unblock that was cut short never reached the cluster](bug-new-unblock-never-told.md) | fixed |  |
| [A command said that nothing was changed after it had made its change](bug-new-unreachable-after-a-change.md) | fixed |  |
| [Messages that were never shown counted as read](bug-new-unshown-messages-count-as-read.md) | fixed | |
| [Nodes with no disks at their first start after the upgrade founded an empty cluster](bug-new-upgrade-founds-an-empty-cluster.md) | fixed |  |
| [A `watch` that was catching up ended behind a slow owner](bug-new-watch-ends-behind-a-slow-owner.md) | fixed |  |
| [A `watch` that started under a suspension or a bar ended](bug-new-watch-ends-under-a-suspension.md) | fixed |  |
| [A `watch` that started in an outage said nothing for ten seconds](bug-new-watch-starts-silent-in-an-outage.md) | fixed | |

## Found by the model reviews of 0.3.0 and tests of 0.4.0

These are told in the files of the designs that mended them. Those with a file of their own are in the table above.

| File | Verdict | What stays open |
|---|---|---|
| [Commands exited 0 for what they had not done, a passphrase was called wrong, times had no zone, and the manual's bot skipped replies](../decisions/exit-0-means-done.md) | fixed |  |
| [The page lost typed text in four ways](../decisions/unsent-messages.md#text-is-always-in-at-least-one-row) | fixed |  |
| [A chosen port could leak the page's token, and the browser kept drafts and names](../decisions/page-access.md#a-port-that-the-user-chooses) | fixed |  |
| [A removal that had failed was said to be stored](bug-00-untrue-status.md#a-removal-that-was-only-a-guess) | fixed |  |
| [A slow name server passed for a dead cluster](../decisions/name-servers.md) | fixed |  |
| [Standbys, vanished devices and silent addresses kept devices out](../decisions/connections-that-give-way.md) | partly fixed | A thousand addresses together can still delay new connections: *not reached*. |
| [Busy leaders kept their shards, and sound nodes were demoted or replaced](../decisions/moving-leaders-gently.md) | partly fixed | A node can be demoted while it catches up, and keepers of the map that reach only each other give up the rest: *not reached*. |
| [Followers, removals, rebuilds and updates](backups-ballots-and-upgrades-tested.md) | fixed |  |
| [Groups after closings, renamings and lost accounts](../decisions/what-proves-a-signer.md) | partly fixed | A post that an admin's stolen device [gave away](bug-0.4-group-given-away.md) does not return, and a lost addition stays in doubt if its device was removed before it came back: *impossible*. A lost signer at the end of a line of 257 devices, and a closing none of whose named facts comes back: *tried and failed*, although both are now far rarer. A member waits for a lost cut after 18 replacements of its device, where it took two: *tried and failed*. |
| [A browser kept notifications' names and text](model-review-phones.md#notifications-that-outlast-the-device). [A refused sign-up changed a device's front](model-review-phones.md#a-refused-sign-up-changed-the-way-in) | fixed |  |
| [A slow approval sealed today's epoch to a device that was out](bug-new-slow-approval-seals-to-an-out-device.md) | fixed |  |
| [A shard on another thread missed the end of its write](bug-new-share-misses-a-write.md) | fixed |  |
| [A returning device sealed a new key to a stale epoch](bug-new-new-key-sealed-to-a-stale-epoch.md) | fixed |  |
| [Compaction starved a copy, which filled its sender's disk](../measurements/full-size.md#what-making-the-accounts-showed) | fixed | [A copy pins only its shard's tables, and outlasts its sender's term](../measurements/faults-at-full-size.md#slow-copies). |
| [A busy node collapsed onto its hub](../measurements/full-size.md#a-node-collapsed-onto-its-hub) | fixed | A long round no longer gives the hub its shards' work. |
| [A slow follower kept its log in memory](../measurements/full-size.md#a-slow-follower-kept-its-log-in-memory) | fixed | It refuses entries while 4 MiB wait. |
| [A storm of 153,700 returns kept two devices from a new key for over 30 s](../measurements/full-size.md#five-times-the-connections) | not reached | Both agreed once the overload had ended. |
| [A visit that showed no messages cancelled a wake-up](model-review-wake-ups.md#visits-in-the-background) | fixed |  |

## Rough edges of 0.3.0

These are not counted above. A model that had written none of the first fixes checked them, and mended the last three faults in the page's row.

| Edge | Verdict | How we know, and what stays open |
|---|---|---|
| A read-only `/tmp`, a backup on a new disk, a follower as process 1, a roster with a byte order mark, other keyboard layouts, and [an idle device's work](../decisions/cheap-returns.md#a-phone-that-has-nothing-to-do) | fixed | The scripts that showed them now pass on real processes. |
| [A withdrawn `link` waited](bug-new-approved-link-dropped.md). [A load could not resume, and a follower lost moved nodes](bug-new-operator-steps-need-a-hand.md). [`watch` said `offline` late](bug-new-watch-starts-silent-in-an-outage.md). Only its owner could read `authority.crt`. | fixed | Each has a test. |
| No alert covered a failed scrape, and a term in JSON was too large for a double. | fixed | This is from reading. |
| [A send stayed unconfirmed](bug-new-shown-send-called-refused.md). [SIGSTOP held a home](bug-75-stalled-reader-ignores-sigterm.md). | partly fixed | What stays is *impossible*, as their rows above say. |
| [Distant nodes defeated backups](bug-73-distant-backup.md). | partly fixed | A handshake still has 3 s: *not reached*. A longer wait would also delay a follower's return to a rebooted node, which waits only 8 s for it. |
| [A copy of a killed `dev` cluster waits](bug-new-dev-counts-its-end-as-a-reboot.md). | not reached | Keeping the counters in its folder would mend it. But a copy that was made while the nodes ran could then pass for whole, and a twin in another folder would not meet their lock. |
| In the page: search results, the reply bar at 390 px, stale details and quotes, missing words of success, wrong words for codes, shares and links, a removed device's controls, an outvoted device's, and a request that could not be put away | partly fixed | Most were tried in Chromium, and the rest were read. A removed device's banner outlasts the thief's removal, and now says that the device is not told of that. An approver hears only that a dropped link no longer waits, and not why. Both are *not reached*. |

## Found after 0.4.0

Some of these were caused by other fixes, and were never released. [The changelog](../../CHANGELOG.md) says which fixes wait for `cluster upgrade`.

| File | Verdict | What stays open |
|---|---|---|
| [A full quota shut the app](bug-0.4-a-full-browser.md) | fixed | Under `lanternpost ui`, the pieces from a closed tab stay for a day. |
| [A page made a change twice](bug-0.4-a-page-repeats-a-change.md) | fixed |  |
| [A browser test's click on Approve did nothing](bug-0.4-a-tests-click-misses-approve.md) | fixed † | The cause is likely, and not shown. |
| [An abandoned link tied the vote](bug-0.4-abandoned-link.md) | partly fixed | Two links from before `cluster upgrade` still tie a vote: *not reached*. An erased home can still be added: *impossible* while `link --no-wait` exists. |
| [Accepting a group after an unblock hid its messages from `sync`](bug-0.4-accept-after-unblock-hides-a-message.md) | fixed |  |
| [`accept NAME` took a stranger's group for the person](bug-0.4-accept-takes-a-group-for-a-person.md) | fixed |  |
| [The undoing that waits for a removal had three faults](bug-0.4-awaited-undoing-goes-wrong.md) | fixed | Whoever declines [withdraws the report](../decisions/undoing-a-theft.md). |
| [A background job locked its home](bug-0.4-background-job-locks-its-home.md) | fixed |  |
| [After a fork, backups skipped files for good](bug-0.4-backup-skips-files-after-a-fork.md) | fixed |  |
| [An open page lost the reason for a quarantine](bug-0.4-banner-loses-the-quarantine.md) | partly fixed | A second tab of `ui` gets no reason: *not reached*. |
| [An old copy of a barred or removed home refused a key that was saved](bug-0.4-barred-copy-refuses-a-saved-key.md) | fixed |  |
| [A barred device declined the owner's link](bug-0.4-barred-device-declines.md) | fixed |  |
| [A block kept a group's lost removal from returning](bug-0.4-block-keeps-a-group-removal-lost.md) | fixed | Muted conversations of two are still not checked. |
| [A blocked sender's message held back everyone](bug-0.4-blocked-sender-holds-back-everyone.md) | fixed |  |
| [Five faults of the command line](bug-0.4-blocks-deadlines-and-keys.md) | partly fixed | A setting can take twice its timeout while only some shards are down: *tried and failed*. |
| [A browser kept files that should have gone](bug-0.4-browser-keeps-files-that-should-go.md) | partly fixed | A browser that is killed while a passphrase is set keeps an open copy until its next start: *not reached*. |
| [Files in a bucket had no backup](bug-0.4-bucket-has-no-backup.md) | fixed |  |
| [A restart forgot a loss in the bucket](bug-0.4-bucket-loss-is-forgotten.md) | fixed |  |
| [The chat list hid a chat, or a mention](bug-0.4-chat-list-hides-a-chat-or-a-mention.md) | fixed |  |
| [Checks approved the step that lost a file](bug-0.4-checks-approve-losing-a-file.md) | fixed |  |
| [A closed account got in during `trust-disk`](bug-0.4-closed-account-during-trust-disk.md) | partly fixed | A node that starts during the command can serve that account until the command's last step: *not reached*. |
| [A page that had been closed sent a waiting text to a blocked account](bug-0.4-closed-page-writes-to-a-blocked-account.md) | fixed |  |
| [Commands blamed the cluster when their home changed hands](bug-0.4-commands-blame-the-cluster-for-a-takeover.md) | fixed |  |
| [Short commands ended before they gave lost changes back](bug-0.4-commands-end-before-giving-back.md) | fixed |  |
| [Contacts hid a rollback from an account, whose secrets then stayed lost](bug-0.4-contacts-hide-a-rollback-from-the-owner.md) | partly fixed | The loss goes unnoticed if eight facts are added before a device with the secrets connects: *not reached*. |
| [`node join` took a copy of `before-fork-TIME` that had no files](bug-0.4-copied-fork-backup-has-no-files.md) | fixed |  |
| [A growing backup that was copied as the manual said was no backup](bug-0.4-copy-of-a-growing-backup.md) | fixed |  |
| [After a crash, one shard's outage stopped all of a device's sends](bug-0.4-crash-stops-sends.md) | partly fixed | The wait stays after a kill during a send, after a reboot, and in a browser: *not reached*. |
| [A current disk was taken for an old one](bug-0.4-current-disk-called-old.md) | fixed |  |
| [A device that was cut off said that it was current](bug-0.4-cut-off-device-says-current.md) | partly fixed | The page, `watch` and the library's local status lag some seconds: *impossible*. A device of 0.4.0 is not told. |
| [One damaged record made the app erase its device](bug-0.4-damaged-key-record-wipes-the-browser.md) | fixed |  |
| [An object that Garage had damaged was not counted](bug-0.4-damaged-object-is-not-counted.md) | fixed |  |
| [Data folders that were put back alone served after a reboot](bug-0.4-data-folder-put-back-alone.md) | partly fixed | A snapshot from the last second, or an old folder after a run on an empty one, is not noticed: *not reached*. |
| [Backlogs on a dead shard held back other senders](bug-0.4-dead-shard-holds-back-others.md) | fixed |  |
| [`profile set` failed while an unrelated shard was down](bug-0.4-dead-shard-stops-a-profile.md) | fixed |  |
| [A node's death stopped `cluster remove` halfway](bug-0.4-death-stops-remove.md) | fixed |  |
| [A proposal that was declined under 0.3.0 was open again after a restore](bug-0.4-declined-proposal-is-open-after-a-restore.md) | fixed |  |
| [Deleting the cache made wake-ups unreadable](bug-0.4-deleted-cache-loses-the-wakeup-key.md) | partly fixed | A home of 0.4.0 that only sends keeps the key in its cache: *not reached*. |
| [A cluster whose disks filled one after another took no new node](bug-0.4-disks-that-fill-in-turn.md) | fixed |  |
| [A download failed at its end in a shared folder](bug-0.4-download-needs-hard-links.md) | fixed |  |
| [An edit under a block let a send mark hidden messages as read](bug-0.4-edit-under-a-block-marks-mail-read.md) | fixed |  |
| [An edit made its author wait for another sender's facts](bug-0.4-edit-waits-for-anothers-key.md) | fixed |  |
| [On slow disks, elections deposed each other for a minute](bug-0.4-elections-on-slow-disks.md) | fixed |  |
| [After a restore, an unsent file counted as lost](bug-0.4-ended-upload-is-called-lost.md) | fixed |  |
| [A file that was sent across `trust-disk` made a whole backup fail `verify`](bug-0.4-ended-upload-spoils-a-backup.md) | fixed |  |
| [Ended uploads were never deleted, and an expired one could stay on the bill](bug-0.4-ended-uploads-stay.md) | partly fixed | They stay in a bucket, and a sender that gives up just after the charge still pays: *not reached*. |
| [`cluster remove` hung on a failed disk of files](bug-0.4-failed-files-disk-blocks-remove.md) | fixed |  |
| [An appointment that had failed was made later](bug-0.4-failed-group-change-is-made-later.md) | fixed |  |
| [A bucket's outage passed for a loss, and a backup ended without files](bug-0.4-failing-reads-pass-for-loss.md) | fixed |  |
| [A paused node made a sound device look removed](bug-0.4-failover-calls-a-member-signed-out.md) | fixed |  |
| [A node that had been given up made the follower stop a sound shard](bug-0.4-false-fork.md) | fixed |  |
| [A node with cut links served texts, and let files time out](bug-0.4-files-beside-cut-links.md) | fixed |  |
| [A first backup with an unreadable object was called unfinished](bug-0.4-first-backup-is-called-unfinished.md) | fixed |  |
| [A first message was refused while its account's keys changed](bug-0.4-first-message-during-a-key-change.md) | fixed |  |
| [A flood stopped a typed removal at its preview](bug-0.4-flood-blocks-a-typed-removal.md) | fixed |  |
| [A follower could not restart once its first nodes had been replaced](bug-0.4-follower-cannot-restart.md) | fixed |  |
| [A replaced follower was called old, and one slow node held the copier up](bug-0.4-follower-seems-old-or-slow.md) | partly fixed | A slow leader may still hold the copier up: *not reached*. |
| [A follower went on skipping the bucket after `skip_backups` was turned off](bug-0.4-follower-skips-bucket-for-good.md) | fixed |  |
| [A follower's step back to 0.4.0 made its folder fail `verify`](bug-0.4-follower-steps-back-beside-a-bucket.md) | not reached |  |
| [A forged leaving passes a group's post on](bug-0.4-forged-leaving.md) | tried and failed | Both forms of the check stopped honest groups, and the same three parties can seat a reader without a leaving. |
| [A former contact escaped the limit on a stranger's groups](bug-0.4-former-contact-escapes-the-limit-on-groups.md) | partly fixed | A contact who was removed before `cluster upgrade` still escapes it: *not reached*. |
| [`forward` was refused while any shard was down](bug-0.4-forward-needs-every-shard.md) | fixed |  |
| [`forward` spread a deleted message](bug-0.4-forward-spreads-a-deleted-message.md) | fixed |  |
| [The shard of a group's founder holds back its other senders](bug-0.4-founders-shard-holds-back-a-group.md) | not reached | It needs a design of its own. |
| [The page took 20 s for a fragmented video of 9 MB](bug-0.4-fragmented-video-is-slow.md) | fixed |  |
| [A leaked key of the fronts could not be replaced](bug-0.4-front-key-cannot-be-replaced.md) | fixed | Its file lists the other keys' powers, which stay. |
| [A front stranded a device, or was gone round](bug-0.4-fronts-strand-devices.md) | fixed |  |
| [One frozen node failed file sends while a backup followed](bug-0.4-frozen-node-fails-file-sends.md) | fixed |  |
| [One failed write in a purge crashed the node later](bug-0.4-full-moment-in-a-purge.md) | fixed |  |
| [Nodes that files had filled couldn't be replaced](bug-0.4-full-nodes-cannot-be-replaced.md) | fixed |  |
| [On nearly full disks, a stop of all nodes cost a replica](bug-0.4-full-stop-on-tight-disks.md) | partly fixed | After a restart, a stopped follower's long hold still costs the backlog: *not reached*. |
| [`group add` ended before it had passed a deletion on](bug-0.4-group-add-ends-before-passing-a-deletion-on.md) | fixed |  |
| [A stolen device gave a group away for good](bug-0.4-group-given-away.md) | partly fixed | [A resignation waits](../decisions/resignations-wait.md). Two stolen devices, or three unnoticed days, still give a group away. |
| [A restore brought back half of an old group's changes](bug-0.4-half-of-an-old-groups-changes-return.md) | fixed |  |
| [Amid the switch to a bucket, a hand-over of files never ended](bug-0.4-hand-over-amid-the-switch.md) | fixed |  |
| [A send that never left was called unconfirmed after a hand-over](bug-0.4-hand-over-leaves-a-send-unconfirmed.md) | fixed |  |
| [A hard reload after an update stopped the app](bug-0.4-hard-reload-mixes-two-versions.md) | fixed |  |
| [After an unblock, a send leaves printed messages unread](bug-0.4-hidden-reaction-keeps-messages-unread.md) | not reached |  |
| [A hidden tab swallowed a warning for good](bug-0.4-hidden-tab-swallows-a-warning.md) | fixed |  |
| [A node whose path to the bucket hung kept its senders](bug-0.4-hung-path-to-the-bucket.md) | fixed | A device of 0.4.0 stays with its node. |
| [A node whose reads of history hung kept its shards](bug-0.4-hung-reads-of-history.md) | fixed |  |
| [An interrupted first sync hid all mail since the link](bug-0.4-interrupted-first-sync-hides-news.md) | fixed |  |
| [Mail after an interrupted recovery was announced on no device](bug-0.4-interrupted-recovery-hides-mail.md) | fixed |  |
| [One account's reads exhausted nodes' memory](bug-0.4-journal-reads-exhaust-memory.md) | fixed | The bound is for each account. Many together are bounded only by the node's count of open calls. |
| [A keeper's device denied a share that it keeps](bug-0.4-keeper-denies-a-share.md) | fixed |  |
| [Log that was kept for a dead node filled the other disks for good](bug-0.4-kept-log-fills-the-disks.md) | fixed |  |
| [A file whose upload had failed was sent all the same](bug-0.4-keyed-file-skips-the-backup.md) | fixed |  |
| [A keyed send of 0.4.0 can be refused when 0.5.0 repeats it](bug-0.4-keyed-send-across-the-update.md) | partly fixed | A file with a place: *not reached*. The changelog has a step that avoids it. A used key now passes the same lines with CRLF: *not reached*. |
| [A keyed send was unconfirmed under a random id](bug-0.4-keyed-send-has-a-random-id.md) | fixed | Such a send now has no id, and must be repeated. |
| [A killed sync lost the warning of a restore](bug-0.4-killed-sync-loses-a-warning.md) | fixed |  |
| [A killed sync skipped a message in silence](bug-0.4-killed-sync-skips-a-line.md) | fixed |  |
| [A late bar became final within hours](bug-0.4-late-bar.md) | fixed |  |
| [Signing one removal put out a new device too](bug-0.4-late-signature-voids.md) | fixed |  |
| [A send on the library overtook an earlier call](bug-0.4-library-send-overtakes.md) | fixed |  |
| [A library's send by title reached the title's old group](bug-0.4-library-sends-to-a-titles-old-group.md) | fixed |  |
| [A device that was linked soon after a restore had no vote](bug-0.4-link-after-a-restore-has-no-vote.md) | partly fixed | It has none beside its approver if a vote is open before a second device has connected: *impossible*. Nor has it if the backup is of version 4: *not reached*. |
| [A link that 0.3.0 had given up still added a device](bug-0.4-link-given-up-before-the-upgrade.md) | fixed |  |
| [A bucket with Object Lock took no file](bug-0.4-locked-bucket-takes-no-file.md) | fixed |  |
| [Nearly full nodes kept their log after a peer had caught up](bug-0.4-log-stays-on-tight-disks.md) | partly fixed | One key can keep trimmed files of the log: *not reached*. |
| [After 300 epochs, nothing passed a slow line](bug-0.4-long-journal-on-a-slow-line.md) | fixed |  |
| [A message under lost keys keeps its readers from being current](bug-0.4-lost-keys-keep-readers-from-being-current.md) | not reached |  |
| [With a bucket, one lost object and one dead node failed every backup](bug-0.4-lost-object-and-dead-node.md) | fixed |  |
| [One lost piece and one dead node failed every new backup](bug-0.4-lost-piece-and-dead-node-fail-backups.md) | fixed |  |
| [A lost rotation stopped a group for good](bug-0.4-lost-rotation-stops-a-group.md) | tried and failed | Its fix let a removed device read, and was undone. |
| [A newcomer whose account was lost keeps a group's members from being current](bug-0.4-lost-signup-keeps-members-from-current.md) | not reached |  |
| [An unblock that a restore had lost hid later messages from `sync`](bug-0.4-lost-unblock-hides-later-mail.md) | fixed |  |
| [A lost zone stopped the shards that were moving within it](bug-0.4-lost-zone-stops-moving-shards.md) | partly fixed | A node that returns can take back six shards within a second: *not reached*. |
| [The manual's bot could lose its recovery shares](bug-0.4-manuals-bot-loses-its-shares.md) | fixed |  |
| [Many members who changed their keys outran a sender](bug-0.4-many-members-outrun-a-sender.md) | fixed |  |
| [A lost file that was sent again did not wait for the backup](bug-0.4-mended-file-skips-the-backup.md) | fixed |  |
| [A message waited, unreported, for one that was already shown](bug-0.4-message-waits-for-one-already-shown.md) | fixed |  |
| [After `trust-disk`, the backup with the most entries was the older one](bug-0.4-most-entries-names-the-older-backup.md) | fixed |  |
| [A name reached the older of two namesakes](bug-0.4-name-reaches-the-older-namesake.md) | fixed |  |
| [Closing a name closed another account](bug-0.4-name-that-spells-an-id.md) | fixed |  |
| [A display name could say "verified", and an override could reorder a text](bug-0.4-names-that-deceive.md) | fixed |  |
| [A namesake could not be closed after a restore](bug-0.4-namesake-after-a-restore.md) | partly fixed | The stranger is shown under that name until it is closed: *not reached*. |
| [`accept` picked between namesakes, and `watch` told of none](bug-0.4-namesakes-that-no-one-told-of.md) | fixed |  |
| [Disks that all turn slow can cause needless elections](bug-0.4-needless-elections.md) | not reached |  |
| [A new device printed `revised` for an old change](bug-0.4-new-device-is-told-of-an-old-change.md) | fixed |  |
| [A new home was served by the device that had been at its path](bug-0.4-new-home-served-by-the-old-device.md) | fixed |  |
| [`cluster remove` let the last nodes with a bucket go](bug-0.4-new-nodes-lack-the-bucket.md) | fixed |  |
| [Replacing the shares dropped a pending policy](bug-0.4-new-shares-drop-a-policy.md) | fixed |  |
| [A node that couldn't use the bucket kept its senders](bug-0.4-node-without-the-bucket-keeps-its-senders.md) | fixed |  |
| [Old disks served although a backup followed](bug-0.4-old-disks-beside-a-follower.md) | partly fixed | Whole machines from before the first follower serve while it is silent: *impossible*, by an argument that has had no second reader. |
| [An outdated follower's folder was restored with no quarantine](bug-0.4-old-followers-backup-readmits-the-removed.md) | partly fixed | A follower that lost sight of a cluster which then served begins none for a day: *not reached*. |
| [A leaving and a return that an old release lost come back by half](bug-0.4-old-restore-loses-a-leaving-and-return.md) | partly fixed | A departure that a device of 0.4.0 repeats still wins, since it names no place: *not reached*. |
| [One cursor crashed a majority of nodes](bug-0.4-one-cursor-crashes-a-majority.md) | fixed |  |
| [Commands assumed what only the operator can know](bug-0.4-operators-word.md) | partly fixed | The word can be false, and an old folder can look like the newest: *impossible*. |
| [Mentions, display names and pasted links were misread](bug-0.4-ordinary-input-is-misread.md) | fixed |  |
| [Messages were out of order after an update](bug-0.4-out-of-order-after-an-update.md) | fixed |  |
| [An outage of one shard used up the three days](bug-0.4-outage-uses-up-the-wait.md) | fixed |  |
| [A command kept a home's owner from its new lock file](bug-0.4-owner-cannot-retake-its-lock.md) | fixed |  |
| [`ui` showed a blank page with no cache and no cluster in reach](bug-0.4-page-is-blank-without-its-cache.md) | fixed |  |
| [A follower that reached only some nodes began no quarantine](bug-0.4-partly-cut-follower.md) | partly fixed | It still begins none if no replica in its reach commits: *not reached*. |
| [A picture or video gives away its place, or arrives changed](bug-0.4-places-in-files.md) | fixed |  |
| [After a restore, the removed read new messages](bug-0.4-plain-backup-readmits-the-removed.md) | partly fixed | Someone who stays away for three days is not protected: *impossible*. [The quarantine's other gaps](../decisions/roll-call-after-a-restore.md#what-it-leaves-open): *not reached*. |
| [A crash during a move stopped shards whose disks were all current](bug-0.4-power-cut-during-a-move.md) | fixed |  |
| [Printed messages stayed unread after an unblock](bug-0.4-printed-mail-stays-unread.md) | fixed |  |
| [A profile went to the wrong people, or stayed with them](bug-0.4-profile-goes-to-the-wrong-people.md) | fixed |  |
| [A proxy's 404 made a whole file lost](bug-0.4-proxys-404-is-a-lost-file.md) | fixed |  |
| [Push services were not treated as their documents ask](bug-0.4-push-services-rules.md) | fixed |  |
| [A thief's messages held off its removal](bug-0.4-pushes-hold-off-a-removal.md) | fixed |  |
| [A quarantine ended before the lost removal was back](bug-0.4-quarantine-ends-too-early.md) | fixed | [The quarantine has other gaps](../decisions/roll-call-after-a-restore.md#what-it-leaves-open). |
| [Small faults around a restore](bug-0.4-quarantine-goes-unnamed.md) | fixed |  |
| [A quarantine waits for an abandoned link, and is warned of after its end](bug-0.4-quarantine-lasts-too-long.md) | partly fixed | A warning now names the awaited devices. An abandoned link still holds its account, and a page can warn of a quarantine that has ended: *not reached*. |
| [Replacing one dead node filled every other disk](bug-0.4-rebuild-fills-the-sound-disks.md) | fixed |  |
| [A power cut dropped a rebuilt cache, which hid later mail](bug-0.4-rebuilt-cache-is-not-synced.md) | fixed |  |
| [A receipt reached a blocked account](bug-0.4-receipt-reaches-a-blocked-account.md) | fixed |  |
| [A device that kept reconnecting never said that a message was held](bug-0.4-reconnecting-device-never-says-held.md) | fixed |  |
| [A recovered admin could not hand a group over](bug-0.4-recovered-admin-cannot-hand-over.md) | fixed |  |
| [A block in quarantine was called refused, and took effect](bug-0.4-refused-block-takes-effect-in-quarantine.md) | fixed |  |
| [A policy that was answered `done` left a weaker request signed](bug-0.4-regretted-policy.md) | fixed |  |
| [After a reload, one shard's outage stopped all of a page's sends](bug-0.4-reload-stops-sends.md) | partly fixed | A page that is opened over a minute later, or after a kill, waits for every shard: *not reached*. |
| [A removal did not return after a rollback](bug-0.4-removal-does-not-return-after-a-rollback.md) | partly fixed | A second lost removal that only its author holds stays pending: *not reached*. |
| [A removed device was told that a name does not exist](bug-0.4-removal-makes-a-name-look-free.md) | fixed |  |
| [One waiting removal had two ids](bug-0.4-removal-with-two-ids.md) | fixed |  |
| [A removed device answered no line of `send --lines`](bug-0.4-removed-device-answers-no-line.md) | fixed |  |
| [A removed device read a message under a lost epoch](bug-0.4-removed-device-reads-under-a-lost-epoch.md) | fixed | |
| [With two tabs, a removed passphrase could not be set again](bug-0.4-removed-passphrase-cannot-be-set-again.md) | fixed |  |
| [A repeated closing lost to an earlier reopening](bug-0.4-repeated-closing.md) | fixed |  |
| [A repeated `node join --backup` refused the data that it had loaded](bug-0.4-repeated-join-refuses-its-own-backup.md) | fixed |  |
| [A repeated removal overrode a vote back](bug-0.4-repeated-removal.md) | fixed |  |
| [A replaced reaction was printed last, and `export` called a friend's group a request](bug-0.4-replaced-reaction-is-printed-last.md) | fixed |  |
| [`reply`, `edit` and `delete` took twice their timeout](bug-0.4-reply-takes-twice-its-timeout.md) | fixed |  |
| [On nearly full disks, a short stop cost a replica](bug-0.4-restart-on-tight-disks.md) | partly fixed | A backlog of a few MiB needs a copy: *not reached*. |
| [A restarted follower vouched for a file that it had never synced](bug-0.4-restarted-follower-trusts-unsynced-files.md) | fixed |  |
| [`restore` approved a backup that lacked its files](bug-0.4-restore-approves-a-backup-without-files.md) | fixed |  |
| [A restore overlooked a cluster that only the backup had seen](bug-0.4-restore-beside-unknown-nodes.md) | partly fixed | A silent node that only the backup knows need not be declared off: *not reached*. |
| [A restore lets a removed member back into an old group](bug-0.4-restore-readmits-to-an-old-group.md) | fixed |  |
| [A retired device counted against its owner](bug-0.4-retired-device-outvotes.md) | fixed |  |
| [Retired shares took an account for good](bug-0.4-retired-shares-keep-the-account.md) | partly fixed | Retired shares still recover, and can be replaced once the quarantine has ended: *impossible*. An owner with only her shares waits three days to replace them: *not reached*. |
| [A returned bot was not told of a deletion](bug-0.4-returned-bot-is-not-told.md) | fixed |  |
| [A device whose lost link has come back is refused as removed](bug-0.4-returned-device-is-called-removed.md) | not reached | A fix passed its tests, and was taken out, since no one had tried to break it. |
| [Abandoned links that came back after a restore tie the vote](bug-0.4-returned-links-tie-the-vote.md) | partly fixed | They tie it for three days, in which they look like devices that sleep: *impossible*. |
| [A returned member kept a deleted text, or a changed reaction](bug-0.4-returned-member-keeps-what-was-changed.md) | partly fixed | [The store lists edits and deletions](../decisions/missed-edits.md#when-no-member-has-it), but no reaction, and none by 0.5.0: *not reached*. |
| [A phone that was taken up again marked unseen messages as read](bug-0.4-returning-phone-reads-unseen-messages.md) | fixed |  |
| [`invitation revoke` stopped at a used code](bug-0.4-revoke-stops-at-a-used-invitation.md) | fixed |  |
| [The rule for newcomers forgets a returned addition](bug-0.4-rule-for-newcomers-misjudges.md) | fixed |  |
| [The same file could be sent only 256 times](bug-0.4-same-file-is-refused-after-256-sends.md) | fixed |  |
| [A saved hand-over was called refused](bug-0.4-saved-hand-over-is-called-refused.md) | fixed |  |
| [A scrub calls sound objects lost](bug-0.4-scrub-calls-sound-objects-lost.md) | fixed |  |
| [After a second block, a new device lacked its account's own messages](bug-0.4-second-block-hides-own-messages.md) | partly fixed | It still can in a chat that was blocked and unblocked before `cluster upgrade`: *not reached*. |
| [The faster of two followers spoke for both](bug-0.4-second-follower-lacks-a-saved-file.md) | fixed |  |
| [Reading a log again hid what a restore had lost](bug-0.4-second-reading-hides-a-fork.md) | fixed |  |
| [A second restore gave an accomplice a vote](bug-0.4-second-restore-gives-an-accomplice-a-vote.md) | fixed |  |
| [A second restore gave strangers what the first had let them take](bug-0.4-second-restore.md) | partly fixed | Without invitations, an altered program can claim an earlier era: *not reached*. |
| [A send by name went to the group that had lost that name](bug-0.4-send-by-name-misses-a-renaming.md) | fixed |  |
| [A send marked messages as read that no one had seen](bug-0.4-send-marks-unseen-messages-read.md) | fixed |  |
| [A send marked as read what a kill had cost at the end of a block](bug-0.4-send-reads-what-a-killed-unblock-missed.md) | fixed |  |
| [A send marked as read what a new cache or a crash had never printed](bug-0.4-send-reads-what-was-never-printed.md) | fixed |  |
| [A send after a restore stranded a group's name](bug-0.4-send-strands-a-groups-name.md) | fixed |  |
| [A setting by title gave a wrong reason](bug-0.4-setting-by-title-gives-a-wrong-reason.md) | fixed |  |
| [A few long texts in many chats left a removal unconfirmed](bug-0.4-short-reads-hold-off-a-removal.md) | fixed |  |
| [A single backup gave up when one node died during a long copy](bug-0.4-single-backup-gives-up.md) | fixed |  |
| [On a slow line, `mute` chose the wrong group](bug-0.4-slow-line-mutes-the-wrong-group.md) | partly fixed | A setting can take twice its timeout while only some shards are down: *tried and failed*. |
| [Eight small faults of the operator's commands](bug-0.4-small-faults-of-the-operators-commands.md) | partly fixed | A slow copy of an old folder can still pass for the original, in one order of its files: *tried and failed*. |
| [Small faults that have no script](bug-0.4-small-finds-that-were-seen-once.md) | partly fixed | An account that a restore has lost can't be closed: *not reached*. |
| [A restore that was begun earlier could still be founded](bug-0.4-stale-restore-tokens.md) | partly fixed | A copy of the operator's folder knows only of what was done through it: *not reached*. |
| [A stalled paste left shares for the shell](bug-0.4-stalled-paste.md) | fixed |  |
| [The status misled about a backup and a bucket, and two commands can't be repeated](bug-0.4-status-misleads-about-backups-and-buckets.md) | partly fixed | The status can miss a dead bucket or advise only `trust-disk`, and an interrupted `init` or `copy-backup` needs a new folder: *not reached*. |
| [`send --stdin` changed line breaks](bug-0.4-stdin-changes-line-breaks.md) | fixed |  |
| [Strangers use up an account's burst of changes](bug-0.4-strangers-use-up-an-accounts-burst.md) | fixed |  |
| [The switch to a bucket failed sends](bug-0.4-switch-to-s3-fails-sends.md) | fixed |  |
| [The app did not open offline](bug-0.4-the-app-is-not-kept.md) | fixed |  |
| [Six more ways to wake the wrong devices](bug-0.4-the-last-wrong-wakeups.md) | partly fixed | Contacts from before `cluster upgrade` go on waking after their removal: *not reached*. |
| [The page said or did what was not so](bug-0.4-the-page-misleads.md) | fixed |  |
| [A thief's mute outlasted its removal](bug-0.4-thiefs-mute.md) | partly fixed | Every removal lists it, and `--undo-hours` [ends it](../decisions/undoing-a-theft.md). Ending it by default: *tried and failed*. |
| [A removed device could delete messages for a returning member](bug-0.4-thiefs-passed-on-deletion.md) | fixed |  |
| [A throttled bucket took no large file](bug-0.4-throttled-bucket-takes-no-large-file.md) | fixed |  |
| [`trust-disk` put every shard in quarantine](bug-0.4-trust-disk-holds-every-shard.md) | partly fixed | A shard whose rollback skipped no places is spared while another waits, or in a repeat of the command: *not reached*. |
| [`trust-disk` readmitted a removed node](bug-0.4-trust-disk-readmits-a-node.md) | fixed | A whole machine that is put back takes the key until the ledger or the operator has told it. |
| [Others kept seeing the thief's name](bug-0.4-undo-leaves-the-thiefs-name.md) | fixed |  |
| [A thief's setting outlasted the undoing after a restore](bug-0.4-undo-misses-settings-given-back.md) | fixed | A copy [keeps its author](../decisions/undoing-a-theft.md). |
| [What `--undo-hours` still misses](bug-0.4-undo-misses-settings.md) | fixed | Every device [skips it](../decisions/undoing-a-theft.md), whenever it comes. |
| [The hours to undo slid while a removal was pending](bug-0.4-undo-window-slides.md) | partly fixed | A repeat on another device counts from its own time: *not reached*. |
| [A leader that could not read kept its shard](bug-0.4-unreadable-leader-keeps-its-shard.md) | fixed |  |
| [An updated home does not announce the edits that it missed](bug-0.4-updated-home-is-not-told-of-missed-edits.md) | partly fixed | The first commands after the update can still wait: *not reached*. |
| [An updated home kept a reaction that had been replaced](bug-0.4-updated-home-keeps-a-replaced-reaction.md) | fixed |  |
| [An upgrade changes an old group's members](bug-0.4-upgrade-changes-an-old-groups-members.md) | fixed |  |
| [The upgrade from 0.3.0 forgot a decline](bug-0.4-upgrade-forgets-a-decline.md) | fixed |  |
| [An upgraded backup claimed the bucket's files before it had them](bug-0.4-upgraded-backup-claims-files.md) | fixed |  |
| [`verify` took the backup's word for which files it needs](bug-0.4-verify-trusts-the-lists.md) | fixed |  |
| [`verify` understated how far back files were missing](bug-0.4-verify-understates-missing-files.md) | fixed |  |
| [`cluster wait` called a dead cluster whole](bug-0.4-wait-calls-a-dead-cluster-whole.md) | fixed |  |
| [A waiting proposal handed a thief the account](bug-0.4-waiting-proposal.md) | fixed |  |
| [A waiting text went to someone who had been blocked meanwhile](bug-0.4-waiting-text-reaches-a-blocked-account.md) | fixed |  |
| [Wake-ups passed the quarantine](bug-0.4-wakeup-passes-the-quarantine.md) | fixed |  |
| [A warning or a line counted as shown too early](bug-0.4-warning-counts-as-shown.md) | fixed |  |
| [Wrong clocks hid news, and made a shown send refused](bug-0.4-wrong-clocks-hide-news.md) | partly fixed | Dates still decide across a restart of all nodes, and in a group that the account has left: *not reached*. |
| [A message woke no one, or woke a device for nothing](bug-0.4-wrong-devices-are-woken.md) | partly fixed | Wake-ups can still be lost, repeated or needless, in the ways that [the known issues](../../docs/known-issues.md#browsers-the-front-and-wake-ups) list: *not reached*. |
| [A follower that failed at each start was called running](bug-new-crashing-follower-is-called-running.md) | partly fixed | Files and changes still wait up to 8 s: *not reached*. |
| [An idle `watch` woke three times as often](bug-new-idle-watch-looks-for-thefts.md) | fixed |  |
| [A reaction left a request half accepted](bug-new-reaction-leaves-a-request-half-accepted.md) | fixed |  |
| [One unreadable object kept an upgraded node from being safe to stop](bug-new-unreadable-object-blames-old-nodes.md) | fixed |  |

## The exact conditions of some open bugs

[The known issues](../../docs/known-issues.md) say what a user sees. These need more conditions than fit there.

- Every node's whole folder is put back to [before a follower first ran](bug-0.4-old-disks-beside-a-follower.md#disks-from-before-the-first-follower), and it is over 1 s late. The nodes save messages and serve removed devices until it reaches them, and a restore then loses those messages. If they also forget a ledger in a bucket, they go on until `cluster status` reminds them. So do machines that go back with their memory to before a backup in a bucket began, unless they lack a change.
- Nodes that were [falsely declared off](bug-0.4-operators-word.md) go on saving while they reach neither the ledger nor another node. `restore` asks for no such word about [a silent node that only the backup knows](bug-0.4-restore-beside-unknown-nodes.md). An operator's folder from before the founding can found a second cluster if it does not look like a copy, as in a snapshot of a whole disk. A copy of the folder [keeps a restore's tokens](bug-0.4-stale-restore-tokens.md) that were ended through another. If a copy founds a restore that the original began, the original takes it for unfounded, and can restore again from the old ledger with no quarantine.
- While no backup follows, [old disks or a machine's snapshot](../decisions/incarnations.md) can serve without what was saved since. That takes each node's whole folder, or a data folder from [its last second](bug-0.4-data-folder-put-back-alone.md). A ledger stops the shards that lack a change, and machines that go back with their memory within a minute, but not those that lack only some thousand messages of each chat.
- A shard, or the cluster's map, loses one disk while [both other replicas have damaged keys](bug-18-flipped-bits.md#what-is-left). It stops for good if one of them needs its damaged key or lost history for a command that the other has flushed, unless neither that key nor any that is read in one scan with it has changed since, and that was at most 16 flushes ago. Otherwise it heals, which can take minutes.
- [A store that lies](bug-62-a-store-that-lies.md) can hide a block or a removal. By hiding a link, it can have a device sign a chain end that holds back its own later messages in a chat. With a removed device or replaced shares, it can [pass a group's admin post on](bug-0.4-forged-leaving.md), [seat a reader](../../docs/security.md#stolen-keys-and-accomplices) with a member's help, or void the new shares. One node that is taken over is enough.
- A member who returns to a group [keeps a changed text](../decisions/missed-edits.md#when-no-member-has-it) if no member who saw the change is left, and it was made before `cluster upgrade`, by a device of 0.5.0, or by a device that has since been removed. The same goes for any changed reaction. While her departure waited for the ledger, only those who changed something then count as having seen it.
- A contact who was removed under 0.4.0 or earlier still counts as accepted, and so escapes the limit on groups. One who was accepted then, and removed under 0.5.0, [still wakes a phone](../decisions/old-programs-and-old-data.md#what-is-left).
- A device is [rebuilt or recovered in an outage](bug-new-rebuild-in-an-outage-hides-news.md#what-is-left), while half or more of the nodes' clocks are wrong or out of reach, or one is out by less than a link's delay. That [matters only](bug-0.4-wrong-clocks-hide-news.md) if all nodes restart meanwhile, or in a group that the account has left. It can leave a new message unannounced, or show an old one again. Nodes that restart apart from the others can also leave one unannounced, if a clock is over 5 s out or a sign-in's answer is that late. After such a restart the device warns that it had to go by clocks.
- One stolen device of three ties the vote if the third [has no vote](bug-0.4-link-after-a-restore-has-no-vote.md). That takes a link that your other device approved within three days of a restore, and a vote that is open before a second earlier device has connected.
- After a recovery without a whole ledger, the quarantine [can end before a lost removal is back](../decisions/roll-call-after-a-restore.md#what-it-leaves-open): after three days, or if only devices whose links were lost know of both those links and the removal.
- While another shard waits, or within an hour of its last run, `trust-disk` [begins no quarantine](bug-0.4-trust-disk-holds-every-shard.md) on a serving shard whose rollback skipped no `seq`s. That takes machines that are put back with their memory.
- A restore loses an account that changed a group from [the 257th device in a line](../decisions/what-proves-a-signer.md#what-is-left), each approved by the one before. The group's later changes wait for that account, so someone who has gone can read on.
- A restore from before an admin's closing [voids what it had granted](../decisions/what-proves-a-signer.md#what-is-left), if no device saw any of [the last changes that the closing names](../../docs/groups.md#at-the-store) in that group. The members are told.
- A restore [uses `seq`s again](bug-0.4-operators-word.md) if the operator's folder and the backup have both missed the restore before it, and either the folder does not look like a copy or `--missed` is too low. [A slowly made copy](bug-0.4-small-faults-of-the-operators-commands.md) of an earlier release's folder can pass for the original, if it keeps no times and makes the roster and `cluster.json` last.
- After a rollback, [a second lost removal](bug-0.4-removal-does-not-return-after-a-rollback.md), or that of a device whose link was lost too, stays pending if only its author holds it.
- A restore loses an admin's changes to a group, and [18 replacements of its device in a row](../decisions/what-proves-a-signer.md#what-is-left) since. A member who missed those changes can't send there.
