# The changes of 0.3.0 and 0.2.0, one by one

[The changelog](../../CHANGELOG.md) has their summaries and upgrade steps.

## 0.3.0

### Fixes

[The journal](bugs.md) has an entry for each. Many are fixed only in part: the manual has the [known issues](../../docs/known-issues.md) that remain,
and [where each bug stands](where-each-bug-stands.md) has every form.

**Saved messages, keys and shares**

- A failed read can't make replicas differ, and an I/O error doesn't make a node set its data aside. New folders and the first log file are synced.
- A voter that its shard needs is never removed, no send is saved on too few disks, and a removed replica is kept until its shard is whole.
  A node that knows its disk to be old doesn't forget that at a restart or a reboot. A sole founder notices a data folder from before its cluster grew.
- Values of any size can be copied and backed up. Damaged history is repaired from other replicas, also for backups, and a copy can mostly be pieced
  together from two replicas with damaged keys. A damaged inventory doesn't keep a backup from being restored.
- A repeated `node join --backup`, a reissued token or a new disk in the only founder doesn't found an empty cluster. The first founder's own token still can, in its first day. An old node that finds a restored cluster stops for good.
- A following backup whose folder is replaced exits, and leaves the copy whole. Tokens that are made at once get different numbers. `node join`, `cluster init` and `dev` refuse a folder that holds other keys.
- An unfinished sign-up keeps its shares whatever is run next, and a removed device prints none. A thief can't overwrite the shares that friends keep.
- After a restore, later writes no longer keep lost links, removals and replacements of the shares from coming back, but for the known issues. A device that rejoins reads what was
  saved meanwhile, once a holder of that key connects, and a sender that lost its cache is still shown.
- A device that removed another just before a restore drops no message that others show. A rollback hides none from a new device unless the clocks went back too, and one that had just been linked mostly keeps its history as history.
- A past member's new device can read a group of any length.
- After `trust-disk`, later messages are pushed and synced, removals hold on every shard, and accounts keep their names and shares. It never goes on from a replica that had been replaced,
  and gives up no node that answers as another version.
- A backup notices that disks were put back even after the nodes have trimmed their logs, and keeps its last cut. A joining that such a rollback loses returns once a device of the admin connects.
- Old state beside a newer log is rebuilt, and not served. Nodes that `trust-disk` gave up learn so from any node in reach before they serve. Empty data folders at the first start after the upgrade found no cluster.
- With several following backups, a removal waits for all that are running.
- The page never drops new shares that may be in force. A device that is recovered or rebuilt during an outage or a suspension shows the messages that come later, if the nodes' clocks are right.

**Answers**

- `device remove` says `confirmed` only on the cluster's word that those devices are out. A device that is signing in misses no change to its account.
- A send that was called refused is never saved afterwards, unless you repeat it under its key. One behind a stalled owner of the home is settled, and is not overtaken.
  A change of members that was given up can't undo a later one.
- `sync` and `watch` fetch the latest blocks before they judge messages, and count a line as shown only once it is written. They lose no news of the account,
  and print no text that was edited away. A link during an outage hides no later message.
- Changes to blocks and contacts are not called done from an old view, and a block that a restore lost doesn't undo a later `unblock`. A removal or new shares don't undo a stricter policy.
- A message that is saved again after a restore has one `seq` in every device's history. A cluster refuses its 256th restore.
- A flipped bit in a home's files hides no record. A free name is not called taken, and an honest device is not blamed for a bad key.
- The page says only what is so of the action just taken, works in any number of tabs, and keeps typed text.
- A device's label or a group's name is not taken from an old view. A `policy set` that timed out can't undo a later one, and a late signature doesn't complete a declined proposal.
  A group's name can still miss a newer namesake whose shard is down.
- A change that was made is never said to have changed nothing, and a `group leave` that was not confirmed can be repeated on its device.
- Of two crossing changes to one person's standing, the cluster keeps the later. A block hides no group in which others write, and the messages of muted conversations are printed after it.
- `--after` says `reset` if a home that was put back has other messages before the position. A running `watch` tells of a suspension. News of the account is told however many changes follow it.
- The page sends each chat's messages in order, and settles each that was unconfirmed. A home that is put back doesn't save them twice. The page's export syncs first, and says if it may be incomplete.
- `watch` is not `ready` or `online` with messages unshown, and prints a held message before `released`. A removed device learns how its unconfirmed sends ended, except under a key that it may have forgotten.
- The example bots skip no message during a suspension, and the Rust one answers replies. Two commands can't entrust two shares to one person.
- A second restore from one backup's folder uses no `seq` again, whatever the operator's folder. For that, `cluster restore` leaves an empty file `restored-N` there.
- A policy that a restore lost doesn't undo one that was set since. After `trust-disk`, no one can take a name whose claim was lost, and no removal is confirmed before every shard has it.
- A send that a restore may have lost is never called refused. Two running copies of a home keep one order.
- A link to an account with very many conversations shows no old messages as new. A node dates no message wrongly because its clock is overruled, or has just leapt if it hears a majority within 2 s.
  A new device hides no message that was written between a rollback and a restore, unless the clocks went back too or 0.2.0 approved its link.
- A `group add` or `group remove` that changes no one overrides an earlier change that was lost. A return to a group outlasts a rollback. A write to a name that several groups share reads them all first.
- A running `watch` or page completes an `unblock`, `accept` or `contact add` that was cut short. A `watch` that starts in an outage says `offline` after 2 s.
- The page doesn't let a message that may have been saved be edited or discarded as unsaved, and marks no unseen message as read.
- An unconfirmed `proposal decline` can be repeated. A late signature doesn't list a removal that was made.
- `cluster token` and `cluster invitation revoke` go by the cluster, and not by an old copy of the operator's folder.
- Two `sync` or `watch` commands on one home print a message exactly once when a block begins or ends between them. `sync` doesn't exit 0 before it has read a conversation that it has just unmuted.
- After a restore, a member who becomes the admin keeps those whom they saw join, or knew to have returned. An admin who left and returned repeats the removals from the time between.
- `shares reveal` and `shares held` find a blocked owner's share on a new device. The page keeps its edits of a message in order.
- `cluster status` doesn't call a dead backup fresh after a node was frozen. `/health/safe-to-stop` fails while another node is stopping, or if the others don't reach each other, and status names the missing link.
- `cluster trust-disk` ends only once a restart can't undo it. A `drain`, `resume`, `remove` or change to an account that was held up can't undo a later one.
- After a rollback, a lost setting mostly doesn't override a crossing one on later devices, and a member who had become the admin repeats their own additions.
- `export` includes your own messages to accounts that you have blocked. A command that names a muted group by its id always finds it. A key that 0.2.0 left unconfirmed keeps its id after a restore.
- `cluster wait`, `cluster status` and the health checks count a replica with damaged history as short until it is repaired. A disk is known to be old even if it is from before the founding, or if the node has run on an empty folder since.
- `cluster wait` waits until a restarted node has its data. The operator's folder finds its cluster again after a restore that it missed or gave up.
- Sign-ups that cross are not told that a free name or invitation is taken. A link code that its home has given up adds no device, unless its approval had already begun. A `link` that waits is refused once its home turns to another account.
- After a restore, `cluster invitation revoke` stops a sign-up that had begun, and refuses an invitation whose account the cluster has. Of any other from before the restore it says `expired` and not `revoked`, since an account that the restore has lost can still return.
- The operator's commands ask a node again if the cluster has lost its removal. A repeated `cluster remove` revokes every token of that name that 0.2.0 left working.
- A `cluster remove` that would leave too few nodes is refused before any of them is drained.
- A node that `trust-disk` gave up is rebuilt when it returns, and brings back neither its old map nor its history, unless the kept disks missed an earlier `trust-disk` and the clocks have gone back since.
- `trust-disk` goes on from a replica that was still being brought into a shard, if that has the most.
- A home whose disk stalls is not said to be open in another process. A device whose approval a restore has lost names that as a possible cause.
- A person's name without its `@` doesn't send to someone else's group of that name. `contact remove` also works under a block.
- The page stays usable in an outage, hands its messages over when a tab closes, and asks before it drops an edit that you have typed.
- A message that waited in the page, a tab in the background and a shard that is down don't make unseen messages count as read.

**Security**

- Someone who sees a link code can't put another device behind it. Nothing goes to a name that is saved for another account.
- `shares replace` gives new keys to the 256 latest conversations before it ends. When it is repeated, it refuses another quorum than the one in force. Pasted shares don't reach the shell, unless the paste stalls for 300 ms.
- `protect` draws a new key, so an earlier `key.json` opens nothing.
- Nodes refuse removed nodes and their unused tokens, and so do devices that have connected since. The operator signs invitations, so a removed node's disk can make none, though it can still pass a new account off as a lost one.
- The three days in which an owner can answer a thief count the time for which the cluster serves, so no clock shortens them.
- If a restore loses an admin's leaving, devices that saw it go send nothing to that admin, and the group mostly carries on. A store that lies can't show a past member's new message to a device that has already read past its going.
- A thief can't delay its removal with long notes or many groups, and in the app its blocks, unblocks and read marks don't outlast it.
- A stranger's edits can't stop an account's reading, a stranger's group stays a request, and a group's name can't forge a line.
  A member can't silence a group with key records, or outrun its own removal. Until it is removed, it can still hold messages back by changing its own keys without pause.
- Costly calls, guests' calls, key requests, handshakes and an account's changes side by side all have bounds.
  A stranger can't learn whether two people have talked.
- A removed device is given no entries, even by a node that is cut off from its account. No clock decides whether it has its vote after a restore.
- An account's limits hold while its own shard is slow.
- A device asks again, with a warning, for a pending removal that a restore has lost, and repeats a lost decline. The known issues say when it can't. Such a removal waits for a following backup, as a confirmed one does.
- A device completes no link by itself that a restore or a late request has listed again after its decline. It warns instead.
- A member's vote or decline that arrives late doesn't undo its later one. A device that has been outvoted puts no one out, and the store refuses a leaving that would lift its author's bars.
- Reused log files are filled with zeros, so a message's bytes can't be taken for a part of the log.

**Hangs and crashes**

- A hung or full node holds up no copy to another. Two sound nodes of three serve after a brief stall. Hand-overs and drains end, and damaged replicas are all rebuilt.
- Full nodes can be emptied, and a full cluster takes new nodes and serves reads. A flipped bit in a finished log file doesn't stop every start.
- Nodes that all change their addresses find each other through `seeds`. An old cluster file doesn't cut a device off, and `device use-cluster FILE` gives a sleeper a new one.
- A node or a following backup goes on if its output is not read. A backup works with nodes that take up to 5 s to answer.
- Live traffic doesn't keep commands waiting while a shard is down, and a `watch` that is catching up outlasts a slow owner of its home. SIGTERM ends `sync` and `watch` behind a stalled reader, and neither Ctrl-Z nor idle connections lock other commands out.
- A silent keyring is given up after 45 s. A missing `key.json` is named, operator commands don't panic, and `dev` starts after a node was removed or emptied.
- An unfinished removal of the admin's device doesn't stop members who had verified its last change before they heard of that. Erasing a replica frees its tables at once, and a slow disk causes no needless rebuild.
- One cut link between two nodes doesn't hold up removals, syncs or sends. An idle shard serves reads with one node dead and one full and far behind.
- A group mostly carries on after a rollback has lost its admin's leaving. A device whose link a restore has lost shows new messages before it has all its history.
- `sync` goes on while a page is still coming in on a slow line, for up to six more timeouts. The example bots start in an outage, with or without a cache.
- `cluster resume` of a node that is down doesn't change the map again and again, and no longer cuts a returning node's probation short. A `watch` that is the first command after an approved link waits out an outage.
- `dev` resumes a cluster that was restored into its folders.
- Two nodes that swap addresses link without a wait of 10 s.
- A device that hears of its removal during `send @name` says so at once, and a barred one names its bar at once when it changes a group or looks a name up.
- After a restore, an admin's successor mostly doesn't add someone again whose departure it slept through. An admin who leaves hands on the joinings of accounts that have yet to come back.
- A device that holds a lost policy from 0.2.0 is not stuck once `grant` is raised, if that policy had enough signers, at least two, and all are still trusted.

**What they cost**

- Delivery is [slower than in 0.2.0](../measurements/what-each-release-cost.md). Each byte of a node's log is written twice.
- `sync` and `watch` take one more round trip for each batch, and a home's cache is about 13% larger. Contact and block commands save a message even if nothing changes.
- When a message is first saved again after a restore, each device scans that conversation once, and does nothing else meanwhile.
- A node that starts, or wakes after 4 s, serves up to 2 s later if a peer's address is silent. Founding a cluster takes 500 ms longer.
- Each shard stores four more bytes for each command. A new device's first sync takes one more round trip, and a block one more commit. A link's note is up to 20 KiB larger, and takes one more rotation for every 7,482 conversations that don't fit in it.
- A removal from 0.2.0 that a restore loses, and that only its author holds, bars its target at once but takes three days or a second device.
- After `trust-disk`, sign-ups, look-ups of unknown names and the confirmation of removals wait until every shard has served.
- After damage to history, `cluster wait` takes as long as reading that replica at 10 MB/s, or the whole node if there is more damage. It does not end while no node has a damaged piece.
- With several following backups, a removal takes as long as the slowest, and up to 8 s just after one has died.
- An account that sends over 256 KiB in one round trip to its own shard is slowed. Each message and each read of a conversation take one more read of a key.
- A removed device has its vote again after a restore, if the backup was made within its three days. A lost removal that returns late needs a second device or three days.
- If a group's admin leaves after a restore or rollback, on a device that never saw a lost joining, that member has to be added again.
- After a restore, a member who had left and returned sends nothing until those who were removed meanwhile are out again.
- After a freeze or a leap of its clock, a node's calls wait for its peers' time, usually under 0.4 s and at most 2 s. After a step of its wall clock by over 0.1 s they wait for 0.5 s, so that the new clock dates nothing unchecked.
- A group's members learn whom the admin removed, even if that account was never in the group.
- An outage of the whole cluster lengthens a pending removal's three days. A cluster that 0.2.0 restored counts its first three days after the upgrade as days after a restore.
- After a restore, an admin's `group leave` is refused while a lost joining can be neither repeated nor handed on to its successor.
- A link that was approved before a restore completes by itself only once it is signed again. On a removed device that has declined a removal, `sync` waits up to 1.5 s to sign in.
- Giving a link up waits for a write. A home of 0.2.0 fetches one page of its facts again, once. After `trust-disk`, the map's version has 16 digits, and a shard's `term` can have 19.
- What you read in an outage can stay unread until you look again, even if you answered it in the page. While a shard is down, the page's edits and reactions can wait for each other.

### The cluster

- Each pair of nodes keeps a second connection, on the same port, for copies of shards and long pages of history. Votes
  and messages no longer queue behind those.
- A node that runs twice, from a copied folder or a token used again, no longer loses saved messages. One of the two
  processes exits and says why. A node refuses the data of another node or cluster, and empty folders found no new cluster.
- A node with no data that reaches none of the nodes that its token names says so, in its log and in `/health/ready`.
- A restarted node proves that its disk is current, so an old disk beside a partition loses nothing, except in [the cases that no node can know](../../docs/replication.md#what-no-node-can-know). After processes are
  killed or stopped, a majority serves with no operator. `cluster trust-disk` acts on the whole cluster, shows its
  evidence, and works with nodes that are gone for good.
- A log that has lost synced writes counts as damaged, and a failed fsync is not forgotten at the next start. A stray
  file no longer empties a node.
- `cluster backup DIR --follow` keeps a backup up to date. While it keeps up, a restore loses at most 2 s of messages and
  no confirmed removal. When it has stopped, removals say `"backed_up": false`, and status and the metrics say so too.
  A backup survives the death of a node, and `cluster verify DIR` checks one. If a shard loses entries, the backup copies it
  again and keeps its cut from before. A further backup fetches only what is new, however long ago the last one was.
- A bad block among a node's keys costs the keys of the replicas that it touches, and no longer all that the node holds.
- When most of a shard's nodes are known to be down, a send there ends as refused, and not unconfirmed, even with a short `--timeout`.
- Fixed: a node that `cluster trust-disk` went on without could bring lost entries back. A power cut while a replica was being
  promoted could leave a shard with no leader. A node that was stopped during a very long compaction could start empty.
- Status, `wait` and the health checks count a hung disk as a missing replica, and say what one more loss would cost.
  `/health/safe-to-stop` is new. Status and the metrics give each node's version, and status names a node that has to be upgraded.
- A removed node is told so, and exits. SIGHUP is ignored. A host is reached by whichever of its addresses answers.
  Devices and operators use HTTP and SOCKS5 proxies. Clients with no TLS exporter can sign in.
- Operators can list, limit, suspend and resume accounts, and list, revoke, expire and name invitations.
- A block mutes an account at the cluster, which therefore learns of blocks, contacts and accepted groups. It mutes that account's group only while
  no one else has written there. After that, devices fetch its messages and hide them.

### Slow nodes, lost zones and old data

- A node with a slow disk, a bad link or a stuttering process is [demoted](../../docs/monitoring.md#slow-nodes) by its peers, and status says why.
  A leader answers once any majority has an entry, without waiting for its own disk.
- Losing a zone no longer stalls devices for seconds. A device keeps its standby in another zone, and nodes tell it which nodes to shun.
- A returning device's gateway asks only the shards that have had news for it. A short backlog is shown four round trips after dialling.
  At the daily peak with all its connects, messages arrive in half the time and a connect takes a third less CPU. Catching up there takes about 70 ms longer.
- A node no longer waits for the disk on its core thread when its state [outgrows its memory](../measurements/earlier-figures.md#state-larger-than-memory).
  Its cache of conversations is shared among the replicas that it holds, so in a large cluster it uses more of `memory_mib` than before.
- History is regrouped by conversation in the background, so old history takes [far fewer reads](../measurements/earlier-figures.md#performance-of-a-year-old-store).
- A copy of a shard sends only what the receiver lacks, and resumes after a pause, a new leader or a restart. A damaged run of
  history is fetched from another replica. The scrub resumes after a restart.
- The lab makes and measures a year-old store, and its workloads and chaos have slow nodes, zones, twins and restores.
- A workload's `dormant_users` fills a cluster with accounts that stay offline, without a device for each.
  Its report counts refusals by reason, and gives each fault's cost. The simulator has a mode `slow`.

### Devices

- One stolen device of three or more can no longer take the account. See [devices, theft and recovery](../../docs/devices.md).
- After a restore, a lost change to an account comes back from any device or contact that saw it, with [some exceptions](../../docs/security.md#restores). A lost account
  returns by itself, unless 0.2.0 made it and none of its homes has synced since the upgrade. No step deletes a cache any more.
- A device notices any loss in a conversation's log, and reads only that conversation again. A stored message takes
  8 more bytes, and each of its hints 14. A sender's messages keep their order across conversations through such a loss,
  and however many conversations it writes in.
- A new device proves the history of a group that its account has left in two round trips, where it took one for each past device.
- A home that was put back from a copy, or is used in two places, warns its user and keeps its messages in order.
- `held` and `released` events, and a banner in the page, say which chat holds messages back and what for.
- A lying store with a past admin can no longer put a false roster after a group's history. Keys made by the unreleased
  0.1 are no longer read. `keep_messages = Some(0)` no longer reports a message twice after a restore.
- The home keeps the page's drafts and unsent messages, and new recovery shares until you confirm them. The old shares
  work until then, and the store refuses messages under keys that those could open as soon as they are replaced.
- A change to a group's members that was reported done is put back after a restore, and one that was given up is not. Where the admin has changed, it can stay lost. The library's removals wait for a following backup.
- A device that restarts in the middle of a removal finishes it, even if a replica that is behind answers its sign-in.
- A device is told of a waiting proposal even if such a replica answers, or its node has missed the notice.
- A lying store can no longer have a member who is unaware of a removal link a later key to an epoch that the removed device holds.
  A missing key is asked for again on time after a clock jumps or a device sleeps.
- A leaving names its generation, so a lying store can't use it again once that member is back.
- A first sync takes time in proportion to the number of groups.
- New: `send --keep-trying`, a `code` on each refused send, `unsent`, `shares use`, `shares entrusted`, `device rename`
  and `group log`. A new device is labelled with its computer's name.
- The page has notifications, links, a line for new messages, joins and leavings, and more search results. Search and
  names ignore Unicode form.
- The manual is rewritten in plainer sentences, and has [a glossary](../../docs/glossary.md).

## 0.2.0

- With `keep_messages` above zero, a client no longer shows messages twice after a restore.
- A crowd that reads old history holds up live messages far less. A read that has waited 10 s in line is refused, and a refused device waits as long as the node asks.
- A busy group or account slows others less: a busy account's devices spread over nodes, and journals are fetched eight at a time.
- A node that can't reach a shard's leader gets new messages from another replica.
- The time comes from most of the cluster, so a few nodes with wrong clocks can't outvote it by being cut off together.
- A node takes less CPU to check a message, and a busy device checks waiting messages together.
- `check outside --second-dir` spreads homes over two disks, and the check runs with an odd `--people`.
- An operator whose credentials are for another cluster is told so.
- Behind a suspended owner of the home, the page stays open and no longer calls a send refused too early.
- A `settled` line is kept until it has been printed.
- `shares entrust` refuses a share that is another account's, or replaced. Shares made by 0.1 can't be checked until `shares replace`. Older devices show no label for a newer account's first device.
- A verified safety number outlasts a block, and a removal resumes by label.
- A foreign certificate at some of the cluster's addresses no longer turns an outage into exit 3.
- `dev` leaves alone a node that was restarted from outside, and lists its real process.
- A new or rebuilt device sends without first reading a conversation's history, also in a group that its account has left and rejoined.
- A damaged replica on a draining node is kept until its shard has removed it, so damage on a second node no longer stops the shard for good.
- A device whose folder was put back from a copy keeps its messages in order across conversations, however long its backlog. This needs upgraded nodes, so upgrade those first.
- After a cluster loses data without a restore, a device that only reads notices it, and new messages are no longer filed as history.
- A wrong vote on the time ends once the two nodes that are left agree.
- Recovery shares that a crash left in the vault's free space are scrubbed at the next start.
- A repeated `signup` gives shares of the quorum that it asks for. It could print an earlier attempt's under the wrong count.
- SIGINT and SIGTERM let `sync` finish its line, and stop a `watch` whose reader has stalled.
- The page no longer calls a removal confirmed on a device that can't know.
- A short id is the end of a message's id, or the start of a device's or a proposal's. `contact remove` and `safety --verify` no longer end a block, and `shares entrust` refuses your own name.
- A new or rebuilt device catches up, and sends, sooner in a group that its account has left and rejoined. `send` to a group's id no longer waits for a whole sync.
- A node under steady load uses about a third less CPU, and delivers 1 to 4 ms later: the busier, the later.
- Handshakes use X25519, so a busy node keeps up with reconnects. Under overload a device starts again slowly, and refuses a send that has less than 3 s left.
- A conversation's key is bound to its roster, so a lying store and a removed member or device can't get it from a member whom they mislead.
- `sync` on a new device no longer returns before it has what removed devices wrote in a group that the account has left.
- An account's changes are limited by their signatures (`account_signatures_per_s`).
- Link codes no longer expire, and a waiting device keeps its own alive. A node's wrong clock is overruled by the others' when it dates a message.
- A sender's messages keep their order across conversations on a device that was linked, recovered or rebuilt while they were sent, after a restore, and after sends to more than 64 conversations.
- A spoiled group key is repaired even after the asker, or everyone else, has left the group. This adds two kinds of entry, which need upgraded nodes and devices.
- Devices that move off a failed node wait their turn instead of being refused, which shortens the longest stall.
- After an outage a device reconnects within about 10 s, however many retired addresses it knows. Custom drivers should report `Input::Progress`.
- A killed `sync` or `watch` loses at most the line that it was writing, and none behind a full or closed pipe.
- An account with a very long journal opens about seven times faster from a cold disk.
- A device's first sight of a group is checked back to its creator, so a lying store can't seat a stranger.
- After a restore, devices repeat the changes to groups, blocks, contacts and read marks that it lost, and send nothing to someone whom they saw go.
- History that a new device had not loaded when the cluster was restored is no longer shown as new messages.
- After a restore, a message has the same `seq` on every device. `Message::RESTORE_SHIFT` is now `RELAPSE_SHIFT`.
