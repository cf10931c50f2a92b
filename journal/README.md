# The journal

One file for each design decision, and one for each [bug](#bugs): the problem, what was tried, and what failed. Figures here are those of their day;
[the manual](../README.md#documentation) has the current ones.

## Accounts and keys
- [The rules of a dispute, and a search of them](decisions/searching-disputes.md)
- [Reducing a journal, and what a checkpoint is](decisions/journal-reduction.md)
- [Which concurrent change wins](decisions/winner-rule.md)
- [Linking a device, and signing at different times](decisions/linking-and-proposals.md)
- [How an account's changes reach its conversations](decisions/standings-and-bars.md)
- [Who replaces a stale key, and when](decisions/who-replaces-a-stale-key.md)
- [What a new key stores](decisions/what-a-new-key-stores.md)
- [Repairing a key after someone has left](decisions/keys-after-leaving.md)
- [A joiner checks the line of admins](decisions/first-sight-of-a-group.md)
- [Shares as words, found in any text](decisions/shares-as-words.md)
- [Leaving a share with a friend](decisions/entrusted-shares.md)
- [One device is not the account](decisions/one-device-is-not-the-account.md)
- [Undoing a theft](decisions/undoing-a-theft.md)
- [An admin's resignation waits](decisions/resignations-wait.md)
- [One ballot for each device](decisions/ballots.md)
- [Renewing device sets at every opening](decisions/renewing-device-sets.md)
- [Operators that can be revoked](decisions/operators.md)

## Sending and reading
- [An envelope that lets versions mix](decisions/envelope.md)
- [What each release's fixes cost, and the time of CI](measurements/what-each-release-cost.md)
- [Figures of earlier code](measurements/earlier-figures.md)
- [A shorter manual, ordinary names, and no import cycles](decisions/manual-and-names.md)
- [The changes of 0.3.0 and 0.2.0](bugs/earlier-changes.md)
- [When a send may be called refused](decisions/refused-means-never.md)
- [Each sender's chain decides what is shown](decisions/chains-not-cursors.md)
- [Hints that cover what was saved, not what was sent](decisions/order-across-conversations.md)
- [Meeting a hint without a call](decisions/hints-without-calls.md)
- [A backlog in the order of its conversation](decisions/backlogs-in-order.md)
- [One state for being current](decisions/one-state-for-being-current.md)
- [Accounts that never stop changing](decisions/restless-accounts.md)
- [Where history ends: the heads are taken twice](decisions/end-of-history.md)
- [Catching up: the send goes first](decisions/catching-up.md)
- [Backlogs from memory](decisions/backlogs-from-memory.md)
- [A standby that takes over](decisions/takeover.md)
- [A death, in milliseconds](decisions/a-death-in-milliseconds.md)
- [Brakes on false alarms](decisions/false-alarms.md)
- [Homes and their inboxes](decisions/homes-and-inboxes.md)
- [A return in one exchange](decisions/one-exchange.md)
- [A return, profiled](measurements/a-return-profiled.md)
- [Renewing a long visit's cursor](decisions/renewing-cursors.md)
- [Cheap returns](decisions/cheap-returns.md)
- [What a return costs, and the inbox timed](measurements/what-a-return-costs.md)
- [Where a returning device learns what moved](decisions/what-moved.md)
- [The peak with its real rate of connects](measurements/the-real-peak.md)
- [Getting a saved entry to the devices that are online](decisions/delivery.md)
- ["Current" means that every saved message has been shown](decisions/current-means-shown.md)
- [Files on the nodes](decisions/files-on-nodes.md)
- [Files on a device](decisions/files-on-a-device.md)
- [Noticing that a log has forked](decisions/log-hashes.md)
- [A home that is a copy, and a key that is used again](decisions/copies-of-a-home.md)

## The device and the app
- [One commit for a home's two files](decisions/one-commit-for-two-files.md)
- [The front, the link, and the page on a phone](decisions/front.md)
- [The front as an edge](decisions/edge.md)
- [Nothing leaves a device before its commit](decisions/device-commits.md)
- [Encrypting a home](decisions/encryption-at-rest.md)
- [Several processes on one home](decisions/sharing-a-home.md)
- [Search, edits and unread counts under encryption at rest](decisions/search-and-edits.md)
- [Keeping the page to its own user](decisions/page-access.md)
- [The page draws what the device reports](decisions/the-page-draws-what-the-device-reports.md)
- [A device in a browser](decisions/device-in-a-browser.md)
- [Waking a sleeping phone](decisions/wake-ups.md)
- [Every replica keeps what devices are owed](decisions/wake-ups-on-every-replica.md)
- [Receipts and typing](decisions/receipts-and-typing.md)
- [Mentions](decisions/mentions.md)
- [Display names and pictures](decisions/profiles.md)
- [Each conversation owns its state, and a scheduler gives turns](decisions/one-conversation.md)
- [Where an unsent message waits](decisions/unsent-messages.md)
- [What a group's name means](decisions/what-a-name-means.md)
- [Exit 0 means that the thing was done](decisions/exit-0-means-done.md)
- [What counts as read](decisions/read-marks.md)
- [A message is read only if it has been shown](decisions/shown-is-read.md)
- [What `watch` waits for](decisions/watch-looks-again.md)
- [A push is printed with no call](decisions/pushes-need-no-call.md)
- [One command for a try, and what a refusal says of its key](decisions/one-send-command.md)
- [A version for each setting](decisions/versions-of-settings.md)
- [Passing on missed edits and deletions](decisions/missed-edits.md)
- [Slow name servers](decisions/name-servers.md)

## Storage
- [What a shard stores for a message](decisions/conversation-storage.md)
- [History in the LSM tree, or in segments](decisions/history-in-segments.md)
- [A history larger than memory](measurements/deep-history.md)
- [Regrouping history, and copying only what is lacking](decisions/regrouping-history.md)
- [Rebuilding a node faster](decisions/rebuild-speed.md)
- [A bad block in the tree](decisions/salvaging-the-tree.md)
- [A further backup that adds only what is new](decisions/backup-increments.md)
- [Keeping reads of the disk off the core thread](decisions/reads-off-the-core.md)
- [What one write to the log costs](measurements/log-writes.md)

## Failures
- [Failover without Raft's timers](decisions/failover-without-ticks.md)
- [Coming back with a disk that may be an old one](decisions/old-disks.md)
- [Proving that a disk is current](decisions/incarnations.md)
- [The operator's word begins an era](decisions/eras.md)
- [Skipping places after a power cut](decisions/skipping-places.md)
- [A log that lost writes](decisions/a-log-that-lost-writes.md)
- [No answer rests on one clock](decisions/clocks.md)
- [Moving devices off a silent node](decisions/moving-off-a-silent-node.md)
- [Moving devices off a node that stops, and home again](decisions/gentle-moves.md)
- [Connections that give way](decisions/connections-that-give-way.md)
- [The slowest message after a node fails](decisions/a-crowd-after-a-failure.md)
- [How long a device takes to come back](measurements/back-after-a-heal.md)
- [A slow node: demote it, or go round it](decisions/slow-nodes.md)
- [Finding slow nodes: what the thresholds missed](decisions/finding-slow-nodes.md)
- [When leaders move, and when they don't](decisions/moving-leaders-gently.md)
- [A fault at 60% of capacity](measurements/faults-at-sixty-percent.md)
- [Losing a zone](decisions/losing-a-zone.md)

## Operating and restoring
- [Certificates, and joining with one token](decisions/certificates-and-tokens.md)
- [The cluster's active version](decisions/active-version.md)
- [Old programs go, and old data stays](decisions/old-programs-and-old-data.md)
- [A backup that shows one instant](decisions/backups.md)
- [A backup that follows](decisions/following-backup.md)
- [Cuts without markers](decisions/cuts-without-markers.md)
- [Backups in a bucket](decisions/backups-in-a-bucket.md)
- [Old history in a bucket](decisions/old-history.md)
- [Keeping a bucket: trimming, the scrub and the second copy](decisions/keeping-a-bucket.md)
- [The backup as a witness](decisions/backup-as-witness.md)
- [What no design closes](decisions/what-no-design-closes.md)
- [The limits, read again](bugs/limits-read-again.md)
- [A ledger ahead of every fact](decisions/ledger.md)
- [Preparing a change, and applying it once the ledger has it](decisions/prepare-then-apply.md)
- [Operating the ledger](decisions/operating-the-ledger.md)
- [A roll call after a restore](decisions/roll-call-after-a-restore.md)
- [Facts after a restore](decisions/facts-after-a-restore.md)
- [Groups as signed facts, and closing an account](decisions/groups-as-facts.md)
- [Groups and places after a restore](decisions/groups-after-a-restore.md)
- [A group's facts on the device](decisions/groups-on-the-device.md)
- [Lost changes of groups that are older than facts](decisions/lost-changes-of-old-groups.md)
- [A model's test of groups and of closing accounts](bugs/testing-groups.md)
- [What proves a group's signer once a restore has lost it](decisions/what-proves-a-signer.md)
- [A status that can be acted on](decisions/true-status.md)
- [Reaching a node](decisions/reaching-a-node.md)
- [Upgrading from 0.2.0](decisions/upgrading.md)

## Load
- [An overloaded cluster that stayed down](decisions/overload.md)
- [Returning devices take turns](decisions/returns-take-turns.md)
- [Why an overload outlasted a lost zone](decisions/overload-after-a-lost-zone.md)
- [Faults near capacity: every run](measurements/faults-at-capacity.md)
- [What faults at full size led to](measurements/faults-at-full-size.md)
- [Why throughput fell past capacity](decisions/demotions-under-overload.md)
- [Answers that never left an overloaded node](bugs/answers-that-never-left.md)
- [Going round a cut link](decisions/detours.md)
- [One scheduler, and a connection for bulk](decisions/one-scheduler.md)
- [What others see of a reconnect storm](measurements/reconnect-storm.md)
- [A crowd waits in line for its handshakes](decisions/storms-wait-in-line.md)
- [Crowds that feed themselves](decisions/crowds-that-feed-themselves.md)
- [One account's load on others](decisions/one-accounts-load.md)
- [Limits for each account](decisions/limits-for-accounts.md)
- [What a busy group or account costs everyone else](measurements/busy-groups-and-accounts.md)
- [Keeping a node within its memory budget](decisions/memory-budget.md)
- [What an idle connection costs, and what presence does](measurements/idle-memory.md)

## Speed
- [What the fixes of 0.5.0 cost](measurements/what-0.5.0-costs.md)
- [What the fixes of 0.6.0 cost](measurements/what-0.6.0-costs.md)
- [Measuring without fooling ourselves](measurements/measuring.md)
- [The baseline](measurements/baseline.md)
- [The tail at peak load on separate machines](measurements/separate-machines.md)
- [Light devices](decisions/light-devices.md)
- [Towards two million accounts](measurements/two-million.md)
- [Crowds in the lab](decisions/crowds-in-the-lab.md)
- [Cheaper generators, and quicker runs](decisions/cheaper-generators.md)
- [Crowds and the peak, measured](measurements/crowds-measured.md)
- [The runs at full size](measurements/full-size.md)
- [What a message costs the nodes](measurements/server-cpu.md)
- [What more cores buy one node](measurements/splitting-the-core.md)
- [Which thread does what in a node](decisions/threads-and-sockets.md)
- [Keeping a beat under load](decisions/keeping-a-beat.md)
- [Splitting the node's state, and a design for several cores](decisions/splitting-the-node.md)
- [Running a node's shards on several threads](decisions/spreading-the-shards.md)
- [A hub and cores](decisions/a-hub-and-cores.md)
- [Owners in the gateway and the group](decisions/owners-in-the-gateway-and-the-group.md)
- [Lanes](decisions/lanes.md)
- [The last try for a third of the CPU](measurements/a-flat-profile.md)
- [What a send itself costs](measurements/what-a-send-costs.md)
- [Cold turns](decisions/cold-turns.md)
- [Cheaper connections](decisions/cheaper-connections.md)

## Checking
- [One simulator over the real code](decisions/simulator.md)
- [Chaos on real processes](bugs/chaos.md)
- [Fuzzing past the signatures](decisions/fuzzing.md)
- [An independent check of the promises](bugs/independent-check.md)
- [Checking the promises from outside](bugs/promise-checks.md)
- [Taking the outside check into the project](decisions/soak-run.md)
- [Slow first sends on a busy machine](measurements/slow-first-sends-on-a-busy-machine.md)
- [A model's test of backups, ballots and upgrades](bugs/backups-ballots-and-upgrades-tested.md)
- [Leads that testers left, and their verdicts](bugs/untraced-leads.md)
- [Are the replaced tests as strict?](bugs/replaced-tests.md)
- [The promises and their tests](bugs/promises-and-their-tests.md)
- [What the checkers excused](bugs/checker-exemptions.md)
- [Model review of the protocol code](bugs/model-review-protocol.md)
- [Model review: what the code assumes of its libraries](bugs/model-review-libraries.md)
- [A model review of storage and consensus](bugs/model-review-storage.md)
- [Model review of the tests behind the promises](bugs/model-review-tests.md)
- [Model review of the browser's device and the front](bugs/model-review-phones.md)
- [Model review of wake-ups](bugs/model-review-wake-ups.md)
- [Model review of a node's threads](bugs/model-review-cores.md)
- [Model review of files](bugs/model-review-files.md)
- [Model review of mentions, receipts and profiles](bugs/model-review-everyday.md)
- [Model review: a removed member tries to read and to send](bugs/model-review-removed-member.md)

## Bugs

Each bug has a file, and [the index](bugs/bugs.md) lists them by subsystem. [Where each bug stands](bugs/where-each-bug-stands.md) gives a verdict on each, and lists the forms that stay open.
