# Upgrading from 0.2.0

Data stored by 0.2.0 must open whole. The checked-in fixtures hold one node and one home, so we also did the upgrade as
an operator would, with the released 0.2.0 program, by a script that is not kept.

## What we ran

A 0.2.0 cluster of three nodes and 8 shards on one machine had five accounts with eight devices, direct chats, a group
with a removal and a leaving, a removed device, a block, an edit, an entrusted share, 2,950 messages and a backup.
While three homes each sent up to 100 messages a second, we stopped the nodes: once by SIGTERM, a second apart, and once
by SIGKILL. Then we followed the changelog, without its optional renewal of certificates.

The first runs proved little: no node had flushed, so everything was replayed from the log. In the later ones, one node
flushed every 0.2 s, one every 1.5 s and one by default, so that 0.2.0 had applied a different part of the log on each.

| | SIGTERM | SIGKILL |
|---|---|---|
| Messages reported saved by 0.2.0 | 3,910 | 3,556 |
| Of those, missing, doubled or out of their sender's order, in five old homes | 0 | 0 |
| The same with each node down in turn, after new sends, in a home with no cache | 0 | 0 |
| The same on a newly linked device, and after a recovery from the old shares | 0 | 0 |
| The old backup's 2,350 group messages that a recovered device read after a restore | All | All |

The removed device and the removed member were refused. The two who had gone kept just the history that they had. The
block, the edit and the entrusted share held. The check first reported 250 missing messages, which were those of the
blocked account in the blocker's homes.

Entries, standings and the layout of backups changed again before the release, so a smaller form of this was repeated at `c134594`. It had four accounts, a removed device, a leaving, and three
homes that sent into one group while the nodes were stopped. Of 3,173 messages saved before a SIGTERM and 2,651 before a SIGKILL, none was missing, doubled or out of order, in three old homes or on a recovered device.
The removed device and the member who had left were refused.

## What failed

**0.2.0 did not know that newer data was newer.** It called a node's folder damaged ("Hit the end of buffer"), and stopped
only because one record had happened to get shorter. It opened a home as its own.

`node.toml` can't carry the mark, since a node may be unable to write it. A shard's format byte is read too late, after
the node has opened its replicas. But 0.2.0 reads the log's mark before all other records, and every start writes that mark. So
the host's records are now of format 2, and a home's two files get `user_version` 2 once the key has opened them. 0.2.0
then exits with a request to upgrade. By checksums, it changes only a home's `owner` file, and deletes outdated
manifests of the tree, as any start does. 0.3.0 served everything from those folders afterwards.

One gap is left. A node's first move of history does not wait for its first write to the log, so a crash between the
two could leave a folder unmarked.

**Neither side was told what to upgrade.** A node linked to one of 0.2.0 logged "unknown format" ten times a second, and
a new device that met an old cluster was told to upgrade itself. The new node now logs one line and says so in
`cluster status`, and the device names both sides. A 0.2.0 device is told to upgrade. A 0.2.0 node still logs its own line.

## What we saw and left

We restored a backup from before an account's recovery. In two of three runs, a contact who had seen that recovery could
not send to their common group: "a removed device changed this group, and its removal has not finished". Once the
recovered device had synced, it could.

## After the round of fixes

The fixes since then changed certificates, the map, commands and homes, so we ran the upgrade again on real processes,
at `1fb54d4`, on one machine. The 0.2.0 cluster had three nodes, 8 shards, invitations and five accounts. It also had homes
with a passphrase, a key and no protection, a removed device, a group with a removal and a leaving, replaced and entrusted
shares, a block, a send under a key, an unused invitation, an unused token, a waiting link and a backup. Three homes sent
50 messages a second each while its nodes were stopped. The new program was killed three times in its first moments on
each node and each home.

| How the nodes were upgraded | Saved in two runs | Missing, doubled, out of order, or refused and shown |
|---|---|---|
| SIGTERM, and certificates renewed | 2,050 and 2,030 | 0 |
| SIGKILL | 1,829 and 1,818 | 0 |
| One at a time, as 0.2.0's manual says | 3,239 and 3,396 | 0 |
| SIGKILL, with one node gone for good and `trust-disk` | 1,822 and 1,833 | 0 |
| A cluster that 0.2.0 had restored, with one certificate renewed | 1,929 and 1,934 | 0 |

Each run then joined a node with the old token and removed an old node. It read the history in the old homes, in a home
with no cache while each node was down in turn, on a newly linked device, and after a recovery from the old shares. Four
of the five also restored a new backup, the old one or both, some with the operator's folder from before the upgrade.
`sync` neither repeated nor passed over a message, and every `seq` that 0.2.0 had shown stayed. An old device was told to
upgrade, and saved nothing. In the upgrade of one node at a time, 768 and 489 sends were refused once most nodes were new.

The first runs found three things.

- **The new `restore` went ahead beside running 0.2.0 nodes, and `status` and `wait` did not say to upgrade them.** Both are
  fixed: see [bug 35](../bugs/bug-35-operator-loses-its-cluster.md).
- **A link code from 0.2.0 is refused,** since a code is now a hash of its offer. The error says to run `link` again, which
  works in the same home. Taking old codes would undo that fix, so it is a step of the upgrade.
- **A contact who had seen a recovery that a restore lost could not send to their group** until the recovered device had
  synced. It is what we saw and left above, and needs no upgrade to show. The contact does bring the recovery back, but has
  none of its secrets, and the store publishes no key whose secrets it lacks. So it is a refusal by design, which ends when
  that device connects, and the script lets it sync first.

All five scenarios were played again at `9c295cc` and at `3a70611`, and lost nothing.

An independent model tester repeated the five scenarios at `b2bc98e`. Unchanged, each stopped where it uses an invitation of 0.2.0 after a node's removal, which the changelog's step 7 now rules out.
With that one step changed to demand the refusal, all five passed, with 1,831 to 3,448 saved messages each.
