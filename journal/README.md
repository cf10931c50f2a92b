# The journal

The journal records why Lanternpost is built as it is. Each entry says what the problem was, what was tried, and what failed.
Its figures and names are those of their day, and [the manual](../README.md#documentation) has the current ones.

| Folder | What it has | Where to begin |
|---|---|---|
| `decisions/` | One file for each design decision | [The architecture](../docs/architecture.md), and then the twelve entries under [Start here](#start-here) |
| `measurements/` | Runs and profiles, with their methods | [Where the time goes](measurements/where-the-time-goes.md) at full size, [crowds on one machine](measurements/crowds-measured.md), [how we measure](measurements/measuring.md), and [the figures of earlier code](measurements/earlier-figures.md) |
| `bugs/` | Bugs, and the checks and model reviews that found them | [The bugs by subsystem](bugs/bugs.md), [where each stands](bugs/where-each-bug-stands.md), [the checks of the promises](bugs/promise-checks.md), the tests that were replaced [up to 0.6.0](bugs/replaced-tests.md) and [since](bugs/replaced-tests-0.7.md), and [those that stand for scripts](bugs/scripts-with-no-verdict.md) |

## Start here

- [Reducing a journal, and what a checkpoint is](decisions/journal-reduction.md). An account is a set of signed changes, and every device computes the same state from them.
- [One device is not the account](decisions/one-device-is-not-the-account.md). Why a thief with one device can't remove all the others.
- [How an account's changes reach its conversations](decisions/standings-and-bars.md). How a removal reaches every conversation, although no send asks the account's shard.
- [Each sender's chain decides what is shown](decisions/chains-not-cursors.md). How messages that arrive late, twice and out of order are shown once and in order.
- [When a send may be called refused](decisions/refused-means-never.md). Why a send is saved, refused or unconfirmed, and never guessed at.
- [Groups as signed facts](decisions/groups-as-facts.md). A group's members follow from signed changes, so they outlast a restore.
- [Failover without Raft's timers](decisions/failover-without-ticks.md). Hundreds of Raft groups share one heartbeat between two nodes.
- [Proving that a disk is current](decisions/incarnations.md). How a node proves that its disk is not an old one, and when none can.
- [A ledger ahead of every fact](decisions/ledger.md). Changes are written outside the nodes first, so that a restore brings back no one who was removed.
- [Homes and their inboxes](decisions/homes-and-inboxes.md). One node has all of an account's news, so a returning device asks no shard.
- [A standby that takes over](decisions/takeover.md). A device's spare connection carries on when its node dies.
- [One simulator over the real code](decisions/simulator.md). The real code runs in virtual time, so that one seed replays any failure.

## Accounts and keys

- [Which concurrent change wins](decisions/winner-rule.md). What counts when two devices change an account at once.
- [Linking a device, and signing at different times](decisions/linking-and-proposals.md). One short code links a device through a cluster that may lie.
- [One ballot for each device](decisions/ballots.md). Each device's votes and signatures are one numbered record, which outlasts a restore.
- [The rules of a dispute, and a search of them](decisions/searching-disputes.md). The rules for outvoting a thief, and a test that searches them for a way round.
- [Undoing a theft](decisions/undoing-a-theft.md). Every device skips what a stolen one did.
- [Facts name their cause](decisions/facts-name-their-cause.md). A device marks the changes that it makes by itself, so that they can be repeated safely.
- [Bars that outlast an outage and a recovery](decisions/bars-that-last.md). A thief is shut out while the ledger is down, and stays out.
- [Finishing a removal while the ledger is down](decisions/finishing-without-the-ledger.md). What an account can send after a device has removed itself.
- [A recovery in one batch](decisions/a-recovery-in-one-batch.md). The old devices go and the new one joins in one step.
- [Renewing device sets at every opening](decisions/renewing-device-sets.md). Shards compare their lists of devices after any possible loss.
- [Who replaces a stale key, and when](decisions/who-replaces-a-stale-key.md). Keeping changes of keys from slowing messages.
- [What a new key stores](decisions/what-a-new-key-stores.md). Making changes of keys take less room.
- [Repairing a key after someone has left](decisions/keys-after-leaving.md). Mending a spoiled key between accounts that no longer share a group.
- [Accounts that never stop changing](decisions/restless-accounts.md). What happens to accounts that replace devices without pause.
- [Shares as words, found in any text](decisions/shares-as-words.md). How recovery shares are written, and read back as people paste them.
- [Leaving a share with a friend](decisions/entrusted-shares.md). A friend keeps a share that a thief of your device can't read.

## Groups

- [A joiner checks the line of admins](decisions/first-sight-of-a-group.md). How a new member checks who may speak for a group.
- [A group's facts on the device](decisions/groups-on-the-device.md). How a device fetches, checks and keeps a group's changes.
- [An admin's resignation waits](decisions/resignations-wait.md). Why one device can't give a group away at once.
- [Passing on missed edits and deletions](decisions/missed-edits.md). A member who returns learns of edits and deletions from the others.
- [What a group's name means](decisions/what-a-name-means.md). Why a group's name reaches only a group that you have accepted.
- [A name is pinned to its group](decisions/pinned-titles.md). Where a name leads while a shard is down.
- [What proves a group's signer once a restore has lost it](decisions/what-proves-a-signer.md). Checking a change whose author a restore has lost.
- [A closing is signed in parts](decisions/closings-in-parts.md). Each group gets only its own part of a closed admin's facts.
- [Groups and places after a restore](decisions/groups-after-a-restore.md). Replaced. The first way in which groups outlasted a restore, and why `seq`s jump.
- [Lost changes of groups that are older than facts](decisions/lost-changes-of-old-groups.md). Replaced. How devices repeated lost changes from before 0.4.0.

## Sending and reading

- [An envelope that lets versions mix](decisions/envelope.md). An encoding in which programs of different versions understand each other.
- [Getting a saved entry to the devices that are online](decisions/delivery.md). How a shard's leader finds the nodes on which readers are online.
- [One command for a try, and what a refusal says of its key](decisions/one-send-command.md). Six commands for sending became one.
- [Hints that cover what was saved, not what was sent](decisions/order-across-conversations.md). Keeping one sender's order between chats.
- [Meeting a hint without a call](decisions/hints-without-calls.md). Checking that order without asking the cluster.
- [A backlog in the order of its conversation](decisions/backlogs-in-order.md). When one sender's missed message waits for another's.
- ["Current" means that every saved message has been shown](decisions/current-means-shown.md). A device that holds a message back does not call itself up to date.
- [One state for being current](decisions/one-state-for-being-current.md). One state machine replaced seven types' flags.
- [Where history ends: the heads are taken twice](decisions/end-of-history.md). How a new device tells old messages from new ones.
- [Noticing that a log has forked](decisions/log-hashes.md). A running hash tells a device that the cluster has lost entries.
- [A home that is a copy, and a key that is used again](decisions/copies-of-a-home.md). How a device finds out that it was put back from a copy.
- [Files on the nodes](decisions/files-on-nodes.md). Files are saved on a majority, apart from the Raft log.
- [Files on a device](decisions/files-on-a-device.md). Large files resume, take little memory and hold up no text.
- [Large things on slow lines](decisions/large-things-on-slow-lines.md). Long calls travel in parts, and progress extends a deadline.

## Coming back online

- [Catching up: the send goes first](decisions/catching-up.md). A device with a long backlog can send at once.
- [Where a returning device learns what moved](decisions/what-moved.md). How a device learns which conversations have grown.
- [A return in one exchange](decisions/one-exchange.md). Signing in and asking for news share a round trip.
- [Cheaper connections](decisions/cheaper-connections.md). Fewer round trips and less CPU for a new connection.
- [Cheap returns](decisions/cheap-returns.md). Cutting the nodes' work for a returning device.
- [Backlogs from memory](decisions/backlogs-from-memory.md). Replicas keep recent messages in memory.
- [Renewing a long visit's cursor](decisions/renewing-cursors.md). A long connection still ends in a cheap return.
- [Returning devices take turns](decisions/returns-take-turns.md). A node catches up only a few devices at once.
- [A return asks only its own shards](decisions/returns-ask-their-own-shards.md). A returning device waits for no node that it does not need.

## The device and the app

- [Nothing leaves a device before its commit](decisions/device-commits.md). A crash at any step sends nothing that the device has forgotten.
- [One commit for a home's two files](decisions/one-commit-for-two-files.md). A device's keys and its cache change together.
- [Encrypting a home](decisions/encryption-at-rest.md). How a device's files are encrypted, and under which key.
- [Several processes on one home](decisions/sharing-a-home.md). The first command runs the device, and serves the others.
- [Each conversation owns its state, and a scheduler gives turns](decisions/one-conversation.md). How the device's code for chats is divided.
- [Search, edits and unread counts under encryption at rest](decisions/search-and-edits.md). Searching 100,000 messages with no plaintext on disk.
- [Where an unsent message waits](decisions/unsent-messages.md). Drafts and unsent texts are kept by the device, and not by the page.
- [What counts as read](decisions/read-marks.md). What a read mark covers.
- [A message is read only if it has been shown](decisions/shown-is-read.md). One rule for unread messages, in place of four wrong answers.
- [A version for each setting](decisions/versions-of-settings.md). Which of two settings is the later, even after a rollback.
- [What `watch` waits for](decisions/watch-looks-again.md). Why `watch` was slow to say that it was offline.
- [Pulses in place of pings](decisions/pulses.md). An idle device notices a silent line with few wake-ups.
- [A push is printed with no call](decisions/pushes-need-no-call.md). How a device knows that its blocks are current without asking.
- [Exit 0 means that the thing was done](decisions/exit-0-means-done.md). No command succeeds without having done its job.
- [Slow name servers](decisions/name-servers.md). A slow look-up outlives the dial that began it.
- [Keeping the page to its own user](decisions/page-access.md). Keeping other users and other sites from the local page.
- [The page draws what the device reports](decisions/the-page-draws-what-the-device-reports.md). The page keeps no rules of its own.
- [A device in a browser](decisions/device-in-a-browser.md). The same Rust client runs as WebAssembly.
- [Waking a sleeping phone](decisions/wake-ups.md). Notifications through push services that learn no content.
- [Every replica keeps what devices are owed](decisions/wake-ups-on-every-replica.md). A notification outlasts a change of leader.
- [Receipts and typing](decisions/receipts-and-typing.md). They are relayed and kept in memory, but never saved.
- [Mentions](decisions/mentions.md). A mention passes a mute, although nodes don't learn of whom.
- [Display names and pictures](decisions/profiles.md). A profile is an encrypted message in each conversation.

## Storage

- [What a shard stores for a message](decisions/conversation-storage.md). One record for each message, however many read it.
- [History in the LSM tree, or in segments](decisions/history-in-segments.md). Why messages are kept in append-only files.
- [Regrouping history, and copying only what is lacking](decisions/regrouping-history.md). Bringing each conversation's old messages together on the disk.
- [Keeping reads of the disk off the core thread](decisions/reads-off-the-core.md). The thread that applies commands never waits for a read.
- [A lane reads what the page cache has](decisions/reading-the-page-cache.md). A cold row costs microseconds, and no trip to another thread.
- [A bad block in the tree](decisions/salvaging-the-tree.md). One bad block costs only the keys near it.
- [Patching a damaged replica](decisions/patching-a-replica.md). A peer that is behind can still mend a damaged one.
- [Comparing replicas](decisions/comparing-replicas.md). Finding a replica that has gone wrong with sound checksums.
- [A log that lost writes](decisions/a-log-that-lost-writes.md). Noticing that a flipped bit has taken back a vote.
- [Rebuilding a node faster](decisions/rebuild-speed.md). Where the time of copying a shard went.
- [Old history in a bucket](decisions/old-history.md). Messages move to S3, and the disks keep only an index.
- [A pass over old history goes by the index](decisions/passes-by-the-index.md). Finding what can move without reading it.
- [Keeping a node within its memory budget](decisions/memory-budget.md). How one setting bounds caches and queues.
- [Every bound from one budget](decisions/one-budget.md). The bounds in bytes are shares that a test adds up.

## When nodes fail

- [A death, in milliseconds](decisions/a-death-in-milliseconds.md). The timeline of a node's death among many devices.
- [A death in a crowd](decisions/a-death-in-a-crowd.md). Why one death overloaded the dead node's neighbours, and how idle devices now wait for spare time.
- [Moving devices off a silent node](decisions/moving-off-a-silent-node.md). How devices learn that their node has frozen.
- [Losing a zone](decisions/losing-a-zone.md). A device's spare connection goes to another zone.
- [A lost zone, at one node's pace](decisions/a-zone-at-one-nodes-pace.md). Spreading the sign-ins and standbys of a zone's devices.
- [A resting device sends in two round trips](decisions/resting-senders.md). It asks about its key while it signs in.
- [Moving devices off a node that stops, and home again](decisions/gentle-moves.md). Why a restart was worse than a crash, and no longer is.
- [The slowest message after a node fails](decisions/a-crowd-after-a-failure.md). Keeping sends quick while a dead node's devices sign in elsewhere.
- [Brakes on false alarms](decisions/false-alarms.md). Keeping the cluster's reactions to noise from bringing it down.
- [Doubting a node before its crowd leaves](decisions/doubt-before-leaving.md). Why only devices with something to do leave a node that stalls or is late.
- [A slow node: demote it, or go round it](decisions/slow-nodes.md). Two designs for a slow node, measured against each other.
- [Finding slow nodes: what the thresholds missed](decisions/finding-slow-nodes.md). Tuning the test for a slow node on real processes.
- [Judging nodes on noisy machines](decisions/judging-noisy-nodes.md). A node is demoted only if it stands out from the noise.
- [When leaders move, and when they don't](decisions/moving-leaders-gently.md). Hand-overs that don't make a fault worse.
- [Going round a cut link](decisions/detours.md). A third node relays between two that can't reach each other.
- [No answer rests on one clock](decisions/clocks.md). A wrong clock expires nothing, and shortens no wait.
- [Coming back with a disk that may be an old one](decisions/old-disks.md). Replaced. The first way to tell an old disk from a current one.

## Backups and restores

- [A backup that follows](decisions/following-backup.md). A process copies whatever is saved, and loses at most two seconds.
- [Cuts without markers](decisions/cuts-without-markers.md). A consistent backup of shards that are read one by one.
- [A further backup that adds only what is new](decisions/backup-increments.md). A backup that has fallen behind copies only what it lacks.
- [Backups in a bucket](decisions/backups-in-a-bucket.md). The nodes write their own backup, side by side.
- [Keeping a bucket: trimming, the scrub and the second copy](decisions/keeping-a-bucket.md). Deleting what is no longer needed, and mending what is lost.
- [A store that is not trusted](decisions/an-untrusted-store.md). Listings are checked, and what can't be read is not taken for absent.
- [One reading of a backup](decisions/one-reading-of-a-backup.md). `verify`, `restore` and `copy-backup` share their checks.
- [Whose word lets history leave the disks](decisions/whose-word-lets-history-go.md). Only the follower that has the copy counts.
- [The backup as a witness](decisions/backup-as-witness.md). Rebooted nodes ask the backup whether their disks are old.
- [Preparing a change, and applying it once the ledger has it](decisions/prepare-then-apply.md). What a shard does with a change until the ledger has it.
- [Operating the ledger](decisions/operating-the-ledger.md). Where the ledger is kept, and how it is moved.
- [An aged ledger](decisions/an-aged-ledger.md). Why old records no longer slow a change, and why none is trimmed.
- [How a restore finds its ledger](decisions/finding-the-ledger.md). The backup names its ledger by an id.
- [No sign-up before a backup](decisions/no-sign-up-before-a-backup.md). A new cluster waits for its ledger.
- [The operator's word begins an era](decisions/eras.md). Every recovery is announced, so that no number is used twice.
- [Skipping places after a power cut](decisions/skipping-places.md). Why `seq`s jump after a power cut.
- [Facts after a restore](decisions/facts-after-a-restore.md). Devices give back the changes that a restore has lost.
- [A roll call after a restore](decisions/roll-call-after-a-restore.md). Without a ledger, an account waits for all its devices.
- [What no design closes](decisions/what-no-design-closes.md). The faults that no design could notice.
- [A backup that shows one instant](decisions/backups.md). Replaced. The first backup, which paused every node.

## Operating and upgrading

- [Certificates, and joining with one token](decisions/certificates-and-tokens.md). One file sets up a node.
- [Operators that can be revoked](decisions/operators.md). Named operators, an audit log, and keys that can be replaced.
- [A node hears of revocations before it obeys](decisions/hearing-before-obeying.md). What a node that is cut off does for an operator.
- [The keys of fronts and buckets are recorded in the cluster](decisions/recorded-settings.md). No node depends on one operator's folder for a key.
- [A status that can be acted on](decisions/true-status.md). "Healthy" means that you may stop a node.
- [Reaching a node](decisions/reaching-a-node.md). One dialler for hosts with several addresses.
- [Limits for each account](decisions/limits-for-accounts.md). No account can fill the disks or flood another.
- [The cluster's active version](decisions/active-version.md). A cluster upgrades while it serves, and can go back.
- [Old programs go, and old data stays](decisions/old-programs-and-old-data.md). Which code for earlier releases is kept.
- [Upgrading from 0.2.0](decisions/upgrading.md). What upgrading a real old cluster showed.

## Crowds and overload

- [The front, the link, and the page on a phone](decisions/front.md). Browsers reach nodes through a tunnel that can read nothing.
- [The front as an edge](decisions/edge.md). A front carries all its devices on one link to each node.
- [Idle links](decisions/idle-links.md). Idle pings and beats share one exchange a second, and three nodes watch over each front.
- [Connections that give way](decisions/connections-that-give-way.md). Idle and hostile connections can't keep devices out.
- [A crowd waits in line for its handshakes](decisions/storms-wait-in-line.md). A node tells a crowd when to come back.
- [Crowds that feed themselves](decisions/crowds-that-feed-themselves.md). Three places in which retries kept a crowd stuck.
- [An overloaded cluster that stayed down](decisions/overload.md). Why a cluster did not recover, and where it now refuses work.
- [Why an overload outlasted a lost zone](decisions/overload-after-a-lost-zone.md). How a failover made every device catch up at once.
- [Why throughput fell past capacity](decisions/demotions-under-overload.md). Busy nodes were taken for slow ones.
- [One scheduler, and a connection for bulk](decisions/one-scheduler.md). Five controls of load became one.
- [One account's load on others](decisions/one-accounts-load.md). Limits count the work that a call causes.
- [One class from end to end](decisions/one-class-from-end-to-end.md). A removal passes every line between a device and its shard.
- [A large group's frames are shared, and served last](decisions/shared-frames.md). A busy group does not hold up other people's messages.

## Threads and CPU

- [Lanes](decisions/lanes.md). Each of a node's threads has its own shards, log and links.
- [A hub and cores](decisions/a-hub-and-cores.md). Devices' calls run on as few threads as will do.
- [Keeping a beat under load](decisions/keeping-a-beat.md). A busy node gathers work, so that messages share packets and syncs.
- [Cold turns](decisions/cold-turns.md). Where a send's CPU goes, and what each saving gained.
- [A turn's fixed costs](decisions/a-turns-fixed-costs.md). Code in huge pages, an earlier beat, and why a small memory budget is passed.
- [The path of a message](decisions/the-path-of-a-message.md). What each pause on the way costs in delay, and saves in CPU.
- [Splitting the node's state, and a design for several cores](decisions/splitting-the-node.md). Dividing the node's state among owners.
- [Owners in the gateway and the group](decisions/owners-in-the-gateway-and-the-group.md). Dividing the two largest types.
- [Which thread does what in a node](decisions/threads-and-sockets.md). Replaced. The first layout of threads.
- [Running a node's shards on several threads](decisions/spreading-the-shards.md). Replaced. Shards were lent to other threads under load.

## Testing and writing

- [Light devices](decisions/light-devices.md). Devices that decrypt nothing let one machine play millions.
- [Crowds in the lab](decisions/crowds-in-the-lab.md). Playing very many connections.
- [Cheaper generators, and quicker runs](decisions/cheaper-generators.md). Making the lab itself take less CPU.
- [Taking the outside check into the project](decisions/soak-run.md). A check that shares no code with the product.
- [Checking the operator's procedures](decisions/checking-procedures.md). The manual's steps are played in random order, amid faults.
- [Fuzzing past the signatures](decisions/fuzzing.md). Getting random input past the signatures.
- [A shorter manual, ordinary names, and no import cycles](decisions/manual-and-names.md). How the manual is divided, and which words were replaced.
