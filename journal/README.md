# The journal

One file for each design decision, and one for each [bug](#bugs): the problem, what was tried, and what failed. Figures here are those of their day;
[the manual](../README.md#documentation) has the current ones.

## Accounts and keys
- [The rules of a dispute, and a search of them](searching-disputes.md)
- [Reducing a journal, and what a checkpoint is](journal-reduction.md)
- [Which concurrent change wins](winner-rule.md)
- [Linking a device, and signing at different times](linking-and-proposals.md)
- [How an account's changes reach its conversations](standings-and-bars.md)
- [Who replaces a stale key, and when](who-replaces-a-stale-key.md)
- [What a new key stores](what-a-new-key-stores.md)
- [Repairing a key after someone has left](keys-after-leaving.md)
- [A joiner checks the line of admins](first-sight-of-a-group.md)
- [Shares as words, found in any text](shares-as-words.md)
- [Leaving a share with a friend](entrusted-shares.md)
- [One device is not the account](one-device-is-not-the-account.md)
- [Undoing a theft](undoing-a-theft.md)
- [An admin's resignation waits](resignations-wait.md)
- [One ballot for each device](ballots.md)
- [Renewing device sets at every opening](renewing-device-sets.md)
- [Operators that can be revoked](operators.md)

## Sending and reading
- [An envelope that lets versions mix](envelope.md)
- [What each release's fixes cost, and the time of CI](what-each-release-cost.md)
- [Figures of earlier code](earlier-figures.md)
- [A shorter manual, ordinary names, and no import cycles](manual-and-names.md)
- [The changes of 0.3.0 and 0.2.0](earlier-changes.md)
- [When a send may be called refused](refused-means-never.md)
- [Each sender's chain decides what is shown](chains-not-cursors.md)
- [Hints that cover what was saved, not what was sent](order-across-conversations.md)
- [Meeting a hint without a call](hints-without-calls.md)
- [A backlog in the order of its conversation](backlogs-in-order.md)
- [One state for being current](one-state-for-being-current.md)
- [Accounts that never stop changing](restless-accounts.md)
- [Where history ends: the heads are taken twice](end-of-history.md)
- [Catching up: the send goes first](catching-up.md)
- [Backlogs from memory](backlogs-from-memory.md)
- [A standby that takes over](takeover.md)
- [A death, in milliseconds](a-death-in-milliseconds.md)
- [Brakes on false alarms](false-alarms.md)
- [Homes and their inboxes](homes-and-inboxes.md)
- [A return in one exchange](one-exchange.md)
- [A return, profiled](a-return-profiled.md)
- [Renewing a long visit's cursor](renewing-cursors.md)
- [Cheap returns](cheap-returns.md)
- [What a return costs, and the inbox timed](what-a-return-costs.md)
- [Where a returning device learns what moved](what-moved.md)
- [The peak with its real rate of connects](the-real-peak.md)
- [Getting a saved entry to the devices that are online](delivery.md)
- ["Current" means that every saved message has been shown](current-means-shown.md)
- [Files on the nodes](files-on-nodes.md)
- [Files on a device](files-on-a-device.md)
- [Noticing that a log has forked](log-hashes.md)
- [A home that is a copy, and a key that is used again](copies-of-a-home.md)

## The device and the app
- [One commit for a home's two files](one-commit-for-two-files.md)
- [The front, the link, and the page on a phone](front.md)
- [The front as an edge](edge.md)
- [Nothing leaves a device before its commit](device-commits.md)
- [Encrypting a home](encryption-at-rest.md)
- [Several processes on one home](sharing-a-home.md)
- [Search, edits and unread counts under encryption at rest](search-and-edits.md)
- [Keeping the page to its own user](page-access.md)
- [The page draws what the device reports](the-page-draws-what-the-device-reports.md)
- [A device in a browser](device-in-a-browser.md)
- [Waking a sleeping phone](wake-ups.md)
- [Every replica keeps what devices are owed](wake-ups-on-every-replica.md)
- [Receipts and typing](receipts-and-typing.md)
- [Mentions](mentions.md)
- [Display names and pictures](profiles.md)
- [Each conversation owns its state, and a scheduler gives turns](one-conversation.md)
- [Where an unsent message waits](unsent-messages.md)
- [What a group's name means](what-a-name-means.md)
- [Exit 0 means that the thing was done](exit-0-means-done.md)
- [What counts as read](read-marks.md)
- [A message is read only if it has been shown](shown-is-read.md)
- [What `watch` waits for](watch-looks-again.md)
- [A push is printed with no call](pushes-need-no-call.md)
- [One command for a try, and what a refusal says of its key](one-send-command.md)
- [A version for each setting](versions-of-settings.md)
- [Passing on missed edits and deletions](missed-edits.md)
- [Slow name servers](name-servers.md)

## Storage
- [What a shard stores for a message](conversation-storage.md)
- [History in the LSM tree, or in segments](history-in-segments.md)
- [A history larger than memory](deep-history.md)
- [Regrouping history, and copying only what is lacking](regrouping-history.md)
- [Rebuilding a node faster](rebuild-speed.md)
- [A bad block in the tree](salvaging-the-tree.md)
- [A further backup that adds only what is new](backup-increments.md)
- [Keeping reads of the disk off the core thread](reads-off-the-core.md)
- [What one write to the log costs](log-writes.md)

## Failures
- [Failover without Raft's timers](failover-without-ticks.md)
- [Coming back with a disk that may be an old one](old-disks.md)
- [Proving that a disk is current](incarnations.md)
- [The operator's word begins an era](eras.md)
- [Skipping places after a power cut](skipping-places.md)
- [A log that lost writes](a-log-that-lost-writes.md)
- [No answer rests on one clock](clocks.md)
- [Moving devices off a silent node](moving-off-a-silent-node.md)
- [Moving devices off a node that stops, and home again](gentle-moves.md)
- [Connections that give way](connections-that-give-way.md)
- [The slowest message after a node fails](a-crowd-after-a-failure.md)
- [How long a device takes to come back](back-after-a-heal.md)
- [A slow node: demote it, or go round it](slow-nodes.md)
- [Finding slow nodes: what the thresholds missed](finding-slow-nodes.md)
- [When leaders move, and when they don't](moving-leaders-gently.md)
- [A fault at 60% of capacity](faults-at-sixty-percent.md)
- [Losing a zone](losing-a-zone.md)

## Operating and restoring
- [Certificates, and joining with one token](certificates-and-tokens.md)
- [The cluster's active version](active-version.md)
- [Old programs go, and old data stays](old-programs-and-old-data.md)
- [A backup that shows one instant](backups.md)
- [A backup that follows](following-backup.md)
- [Cuts without markers](cuts-without-markers.md)
- [Backups in a bucket](backups-in-a-bucket.md)
- [Old history in a bucket](old-history.md)
- [Keeping a bucket: trimming, the scrub and the second copy](keeping-a-bucket.md)
- [The backup as a witness](backup-as-witness.md)
- [What no design closes](what-no-design-closes.md)
- [The limits, read again](limits-read-again.md)
- [A ledger ahead of every fact](ledger.md)
- [Preparing a change, and applying it once the ledger has it](prepare-then-apply.md)
- [Operating the ledger](operating-the-ledger.md)
- [A roll call after a restore](roll-call-after-a-restore.md)
- [Facts after a restore](facts-after-a-restore.md)
- [Groups as signed facts, and closing an account](groups-as-facts.md)
- [Groups and places after a restore](groups-after-a-restore.md)
- [A group's facts on the device](groups-on-the-device.md)
- [Lost changes of groups that are older than facts](lost-changes-of-old-groups.md)
- [A model's test of groups and of closing accounts](testing-groups.md)
- [What proves a group's signer once a restore has lost it](what-proves-a-signer.md)
- [A status that can be acted on](true-status.md)
- [Reaching a node](reaching-a-node.md)
- [Upgrading from 0.2.0](upgrading.md)

## Load
- [An overloaded cluster that stayed down](overload.md)
- [Returning devices take turns](returns-take-turns.md)
- [Why an overload outlasted a lost zone](overload-after-a-lost-zone.md)
- [Faults near capacity: every run](faults-at-capacity.md)
- [What faults at full size led to](faults-at-full-size.md)
- [Why throughput fell past capacity](demotions-under-overload.md)
- [Answers that never left an overloaded node](answers-that-never-left.md)
- [Going round a cut link](detours.md)
- [One scheduler, and a connection for bulk](one-scheduler.md)
- [What others see of a reconnect storm](reconnect-storm.md)
- [A crowd waits in line for its handshakes](storms-wait-in-line.md)
- [Crowds that feed themselves](crowds-that-feed-themselves.md)
- [One account's load on others](one-accounts-load.md)
- [Limits for each account](limits-for-accounts.md)
- [What a busy group or account costs everyone else](busy-groups-and-accounts.md)
- [Keeping a node within its memory budget](memory-budget.md)
- [What an idle connection costs, and what presence does](idle-memory.md)

## Speed
- [What the fixes of 0.5.0 cost](what-0.5.0-costs.md)
- [What the fixes of 0.6.0 cost](what-0.6.0-costs.md)
- [Measuring without fooling ourselves](measuring.md)
- [The baseline](baseline.md)
- [The tail at peak load on separate machines](separate-machines.md)
- [Light devices](light-devices.md)
- [Towards two million accounts](two-million.md)
- [Crowds in the lab](crowds-in-the-lab.md)
- [Cheaper generators, and quicker runs](cheaper-generators.md)
- [Crowds and the peak, measured](crowds-measured.md)
- [The runs at full size](full-size.md)
- [What a message costs the nodes](server-cpu.md)
- [What more cores buy one node](splitting-the-core.md)
- [Which thread does what in a node](threads-and-sockets.md)
- [Keeping a beat under load](keeping-a-beat.md)
- [Splitting the node's state, and a design for several cores](splitting-the-node.md)
- [Running a node's shards on several threads](spreading-the-shards.md)
- [A hub and cores](a-hub-and-cores.md)
- [Owners in the gateway and the group](owners-in-the-gateway-and-the-group.md)
- [Lanes](lanes.md)
- [The last try for a third of the CPU](a-flat-profile.md)
- [What a send itself costs](what-a-send-costs.md)
- [Cold turns](cold-turns.md)
- [Cheaper connections](cheaper-connections.md)

## Checking
- [One simulator over the real code](simulator.md)
- [Chaos on real processes](chaos.md)
- [Fuzzing past the signatures](fuzzing.md)
- [An independent check of the promises](independent-check.md)
- [Checking the promises from outside](promise-checks.md)
- [Taking the outside check into the project](soak-run.md)
- [Slow first sends on a busy machine](slow-first-sends-on-a-busy-machine.md)
- [A model's test of backups, ballots and upgrades](backups-ballots-and-upgrades-tested.md)
- [Leads that testers left, and their verdicts](untraced-leads.md)
- [Are the replaced tests as strict?](replaced-tests.md)
- [The promises and their tests](promises-and-their-tests.md)
- [What the checkers excused](checker-exemptions.md)
- [Model review of the protocol code](model-review-protocol.md)
- [Model review: what the code assumes of its libraries](model-review-libraries.md)
- [A model review of storage and consensus](model-review-storage.md)
- [Model review of the tests behind the promises](model-review-tests.md)
- [Model review of the browser's device and the front](model-review-phones.md)
- [Model review of wake-ups](model-review-wake-ups.md)
- [Model review of a node's threads](model-review-cores.md)
- [Model review of files](model-review-files.md)
- [Model review of mentions, receipts and profiles](model-review-everyday.md)
- [Model review: a removed member tries to read and to send](model-review-removed-member.md)

## Bugs

Each bug has a file, and [the index](bugs.md) lists them by subsystem. [Where each bug stands](where-each-bug-stands.md) gives a verdict on each, and lists the forms that stay open.
