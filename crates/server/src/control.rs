//! What an operator and a node say to each other: a line of JSON each way, in turn.
//!
//! The two may be of different versions. Unknown fields are skipped, an unknown order is refused in
//! words, and a field that is added later must have a default.

use lanternpost_node::backup::{Ask, Lag, Point, Reader};
use lanternpost_node::{AccountLimits, Inquiry};
use lanternpost_replica::{Admin, BackupFolder, ClusterMap, NodeId, ShardId, Status, Version};
use lanternpost_store::Outcome;
use lanternpost_wire::Failure;
use serde::{Deserialize, Serialize};

/// The longest line.
pub const MAX_LINE_BYTES: u64 = 8 << 20;

/// How a node refuses a change from a program that has not [said](Order::Speaks) that it is new enough.
pub const OLD_PROGRAM: &str = "this program is older than the cluster's active version, and could \
    undo what newer ones have done; upgrade it";

/// What an operator asks of a node.
#[derive(Debug, Serialize, Deserialize)]
pub enum Order {
    /// Answered [`Reply::Report`].
    Report,
    /// The caller's program speaks this version. It says so when a node refuses it with [`OLD_PROGRAM`].
    Speaks(Version),
    /// Change the list of nodes. From version 6 it must be signed.
    Change(Admin),
    /// The same, with the operator's signature on [its digest](crate::audit::change_digest).
    SignedChange(Admin, Vec<u8>),
    /// Found the cluster, on this [`Report::founding_disk`].
    Found(u32),
    /// Keep this for the coming `TrustDisk`. Its closures add to this connection's earlier ones. From version 5.
    Brief(lanternpost_node::Briefing),
    /// The disks within reach will do, these nodes are gone for good, and this era begins.
    TrustDisk(Vec<NodeId>, u64),
    /// The answer follows the reply, as one chunk.
    Backup(Ask),
    /// Pins a shard. Its chunks follow the reply.
    Export(ShardId, Reader, Option<Point>),
    /// Answered once the shards have heard what accounts have used at the node.
    ReportUsage,
    /// Answered [`Reply::Outcomes`].
    Inquire(Vec<Inquiry>),
    /// Fetches a piece of a file from any node. It follows the reply as one chunk, unless it is lost.
    Piece(lanternpost_files::PieceName),
    /// Raise the cluster's active version.
    Activate(Version),
    /// A follower says whether it lacks files that it should have by now. It keeps repeating a yes.
    FilesBehind(bool),
    /// No longer wait for this follower after a reboot.
    RetireBackup(BackupFolder),
    /// From version 6.
    Ledger(LedgerOrder),
    /// Looks at the claims of so many shards, and whether the ledger still reaches these places.
    /// Answered [`Reply::LedgerSurvey`]. From version 7.
    SurveyLedger(u16, Vec<(ShardId, lanternpost_backup::Place)>),
    /// After the reply, the connection is a [link](crate::ledger::link). From version 6.
    HoldLedger(Holder),
    /// Asks for a shard's segments of old history, from this number on. From version 6.
    OldSegments(ShardId, u64),
    /// Answered [`Reply::Digests`].
    AuditDigests,
    /// The caller's lines in these parts of the audit log. Answered [`Reply::Lines`].
    SwapAudit(Vec<u8>, Vec<String>),
    /// Log this, which the operator has done with her folder alone. It comes with a number, by which a
    /// repeat is known.
    Note(u64, String),
    /// Draw a key, for this connection's next order. Answered [`Reply::PublicKey`].
    DrawKey,
    /// Use that key, with these certificates, and go on trusting the outgoing authority.
    UseKey(String),
    /// Trust only the authority that has issued the node's certificate, and close what others opened.
    DropOutgoingAuthority,
    /// The authority [vouches](crate::pki::Authority::vouch) for this connection's further orders.
    Vouch(String),
    /// Keep these keys of secret settings. They are durable when answered. From version 7.
    GiveKeys(crate::audit::Keyring),
    /// Only a node may ask this. Answered [`Reply::Keys`]. From version 7.
    FetchKeys,
}

/// An operator's word on the ledger.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum LedgerOrder {
    /// Keep this, once it has been seen to work.
    Grant(crate::ledger::Access),
    /// The ledger is to be at this [place](crate::ledger::Place::text). One node is told.
    Name(String),
    /// The same, for the folder of the follower that runs at this path.
    NameFollower(String),
    /// Take this unless there is a later word. It is durable when answered.
    Learn(lanternpost_backup::Choice),
}

/// A follower, which offers to keep the ledger in its folder.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holder {
    /// Where the backup is.
    pub path: String,
    /// The backup's number, as in [`BackupFolder`].
    pub folder: u64,
    /// As in [`Place::Follower`](crate::ledger::Place::Follower).
    pub identity: u64,
    /// The era in which the backup's cluster was founded.
    pub era: u64,
}

/// What a node answers.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    /// How the node is.
    Report(Box<Report>),
    /// The order has been carried out.
    Done,
    /// Where the pinned shard stands.
    Pinned(lanternpost_node::backup::Pin),
    /// A shard's state, and the next few of its segments.
    OldSegments(lanternpost_store::OldHistory, Vec<lanternpost_store::OldSegment>),
    /// The latest era that has claimed the ledger, and why no recovery could use that, if so.
    LedgerSurvey(u64, Option<lanternpost_backup::Halt>),
    /// No node has the piece.
    Lost,
    /// The bucket lists the piece and fails to read it, which may be damage or an outage.
    Unreadable,
    /// Why the order was not carried out.
    Failed(String),
    /// That of each part of the audit log.
    Digests(Vec<u64>),
    /// The lines that the caller lacks in those parts.
    Lines(Vec<String>),
    /// Those of the secret settings that count.
    Keys(crate::audit::Keyring),
    /// In PEM.
    PublicKey(String),
    /// One for each inquiry, and the node's default limits.
    Outcomes(Vec<Result<Outcome, Failure>>, AccountLimits),
}

/// How a node's copy of the audit log stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct AuditStatus {
    /// The digest of the part that decides who counts.
    pub standing: u64,
    /// Whether its disk has all of that part.
    pub is_saved: bool,
    /// Whether it has seen all of that part in the ledger.
    pub is_in_ledger: bool,
    /// Whether a replacement of the authority is unfinished there.
    pub is_between_authorities: bool,
    /// The operators whose followers are connected.
    pub followers: Vec<String>,
    /// The secret settings whose keys it lacks.
    #[serde(default)]
    pub lacking_keys: Vec<crate::audit::SettingName>,
    /// The keys that it was given before the log could record them, each with its digest.
    #[serde(default)]
    pub unrecorded_keys: Vec<(crate::audit::SettingName, String)>,
}

/// What a node says of itself.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    /// The release that it runs.
    pub release: String,
    /// How long it has run.
    pub uptime_s: u64,
    /// Why devices should go elsewhere. Empty if it is ready.
    pub unready: Vec<String>,
    /// Whether it is handing over its work, to stop.
    #[serde(default)]
    pub stopping: bool,
    /// Whether a restart could still undo some of a `trust-disk`.
    #[serde(default)]
    pub acting_on_trust: bool,
    /// Connected devices.
    pub connections: u64,
    /// How many devices are soon to move from it to a node that has returned.
    #[serde(default)]
    pub away_from_home: u64,
    /// Resident memory, where the system tells.
    pub memory_bytes: u64,
    /// The most resident memory so far.
    pub peak_memory_bytes: u64,
    /// User and system time so far.
    pub cpu_s: f64,
    /// The disk space that its data takes, but for files' pieces.
    pub stored_bytes: u64,
    /// Free space on the disk of its data.
    pub disk_free_bytes: u64,
    /// How far a following backup is behind, if one has ever followed.
    pub backup: Option<Lag>,
    /// How the shards that it leads stand with a backup in a bucket.
    #[serde(default)]
    pub bucket_backup: lanternpost_bucket::BucketStatus,
    /// How far the shards that it leads have moved their history to a bucket.
    #[serde(default)]
    pub old_history: lanternpost_node::OldHistoryReport,
    /// The newest version that every running backup speaks, if any runs.
    pub backup_version: Option<Version>,
    /// The followers that it would wait for after a reboot, each with whether it has spoken lately.
    #[serde(default)]
    pub followers: Vec<(BackupFolder, bool)>,
    /// The ledger, and how the shards that it leads stand with that.
    #[serde(default)]
    pub ledger: lanternpost_node::LedgerStatus,
    /// See [`Settings::awaits_backup`](crate::Settings::awaits_backup).
    #[serde(default)]
    pub awaits_backup: bool,
    /// The [places](crate::ledger::Place::text) whose followers are connected, or to which it has a key.
    #[serde(default)]
    pub ledger_routes: Vec<String>,
    /// How its files' pieces stand.
    #[serde(default)]
    pub files: lanternpost_files::FileStatus,
    /// What the files of an account may take by default.
    #[serde(default)]
    pub account_file_bytes: u64,
    /// Whether its settings have backups leave its bucket out.
    #[serde(default)]
    pub backups_skip_bucket: bool,
    /// Whether a follower has just said that it lacks files.
    #[serde(default)]
    pub backup_lacks_files: bool,
    /// Its audit log. A node of 0.5.0 has none.
    #[serde(default)]
    pub audit: Option<AuditStatus>,
    /// Its replicas and peers.
    pub status: Status,
    /// The number that was drawn when its cluster was founded.
    pub cluster: Option<u32>,
    /// The present era, which each restore and each `trust-disk` begins.
    pub era: u64,
    /// Its disk's number, if all founders have met and it only waits for the order to found.
    pub founding_disk: Option<u32>,
    /// The newest map that it has heard of.
    pub map: Option<ClusterMap>,
}
