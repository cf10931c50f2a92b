//! Every kind of key in a shard's ordered store, and the encoding of values.

use bytes::Bytes;
use lanternpost_replica::Kv;
use serde::Serialize;
use smallvec::SmallVec;

use crate::legacy::v1_rows::{Fields, Row};

/// How many pairs a scan holds in memory at once.
const SCAN_BATCH: usize = 256;

/// How the ledger holds a kind of row.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum InLedger {
    /// As it is stored. While the shard records, it changes only when a record is applied.
    Row,
    /// In a form of its own, since the row also holds what depends on messages or on the log.
    Part,
    /// Not at all. A recovery derives it from what the ledger holds, or loses it with the last messages.
    No,
}

/// Declares the spaces, none of which can leave out how the ledger holds it.
macro_rules! spaces {
    ($($(#[$doc:meta])* $name:ident = $byte:literal, $held:ident;)*) => {
        /// The first byte of a key. Each comment gives the rest of the key, then the value.
        #[derive(Clone, Copy, PartialEq, Eq)]
        #[repr(u8)]
        pub(crate) enum Space {
            $($(#[$doc])* $name = $byte,)*
        }

        impl Space {
            /// Each, with how the ledger holds it.
            pub(crate) const ALL: &[(Self, InLedger)] = &[$((Self::$name, InLedger::$held)),*];
        }
    };
}

spaces! {
    /// Nothing: the version of this layout.
    Format = 0, No;
    /// Digest: the account that has claimed it.
    Claim = 1, Row;
    /// Offer id: the offer.
    Offer = 2, No;
    /// A count of offers: the id and stamp of that one. With no count: the range that is kept.
    OfferQueue = 3, No;
    /// Account: its summary.
    Account = 4, No;
    /// Account, a key of the journal's own: the journal's value.
    Journal = 5, Row;
    /// Account: its waiting proposals.
    Proposals = 6, Row;
    /// Nothing: the device sets that other shards have not acknowledged.
    Outbox = 7, No;
    /// Account: its device set, as this shard's conversations know it.
    DeviceSet = 8, No;
    /// Conversation: the end of its log.
    Log = 9, No;
    /// Conversation: its members.
    Members = 10, No;
    /// Account, conversation: what the account may read there.
    Access = 11, No;
    /// Conversation, device: the device's chain.
    Writer = 12, No;
    /// Account, device, conversation: the membership index of a writer that is not barred.
    Unbarred = 13, No;
    /// Account, device, conversation: nothing. The writer is barred and has no chain end.
    Uncut = 14, No;
    /// Account: how many conversations it has here, and which if they are few.
    Listing = 15, No;
    /// Account: true. Its sign-up was overtaken, and it can never be created.
    Abandoned = 16, Row;
    /// Account, device: the device's latest sender session.
    SenderSession = 20, No;
    /// Account, device: the lowest number of a sender session whose messages this shard takes.
    LeastSenderSession = 70, No;
    /// Nothing: the shard's last entry.
    LastEntry = 21, No;
    /// Account: the offer id that it last asked for here in vain.
    Reservation = 24, No;
    /// Such an id: the offer, if it has come since.
    ReservedOffer = 25, No;
    /// Account: its voters and pending removals.
    Dispute = 30, Row;
    /// Account: its devices that are barred for now, as this shard's conversations know them.
    Bars = 31, No;
    /// Nothing: how far the running time had come, for disputes.
    Served = 32, No;
    /// Account: the latest ballot of each of its devices.
    Ballots = 33, Row;
    /// Account: the votes from before a loss of data that their devices have not renewed.
    Doubts = 34, Row;
    /// Account: the latest keys that have given up joining it.
    GivenUp = 35, Row;
    /// Nothing: how much of the running time the shard did not serve while a dispute was open.
    Unserved = 36, No;
    /// Account, device: when its link came back after a loss, or 0. It is a member, and has never signed in.
    Unconnected = 38, No;
    /// Account: what it has used, and its own limits.
    Quota = 40, No;
    /// Account, another account: its stance on that one, and that one's open group requests.
    Acquaintance = 41, No;
    /// Account, other account: the device that told the stance which is in force.
    StanceBy = 90, No;
    /// Account, another account, group: nothing. The other has had leave to add it there.
    AddedBy = 42, No;
    /// Account: how many groups strangers have added it to lately.
    Strangers = 43, No;
    /// Account, conversation, another account: its stance on that one, and that stance's turn.
    Stance = 44, No;
    /// Account: the shard's index at an operator's last change to its quota.
    Restricted = 45, Part;
    /// Nothing: the running hash of the shard's commands.
    LogHash = 50, No;
    /// Account: the shards that had registered with it before a restore lost it whole.
    Awaiting = 51, No;
    /// Nothing: how far the shard has jumped.
    IndexJump = 60, No;
    /// Nothing: the places that logs skip after power cuts.
    Skips = 67, No;
    /// Nothing: the shards whose device sets have yet to be renewed.
    Renewal = 170, No;
    /// Account: the invitation that it was made with.
    Invitation = 61, Row;
    /// A number of commands, divided by 256: part of the running hash after each of those.
    LogHashIndex = 52, No;
    /// Account: its devices' subscriptions to wake-ups.
    Subscribers = 120, No;
    /// Account: true. One of those is owed an alert.
    Alerts = 121, No;
    /// Account: a turn, and the conversations that wake none of its devices.
    Muted = 122, No;
    /// Group: what its facts come to.
    Group = 80, Part;
    /// Group, fact: true. The fact is held.
    GroupFact = 81, No;
    /// Group: whose change goes first.
    GroupTurns = 82, No;
    /// Group: who has lately joined it.
    Newcomers = 161, No;
    /// Group, account: the devices that have asked for its resignation as an admin. The ledger has each withdrawal.
    Resignations = 171, No;
    /// Account: when its newer devices joined, and when its shares were last used.
    Tenure = 172, Row;
    /// Group, place, account: its last edit or deletion of that message, for members who were out.
    Amendment = 173, No;
    /// Account: the operator's latest closing or opening of it.
    Closure = 83, Row;
    /// Account: the recovery key that has stopped its devices' facts, and when.
    Recovering = 84, No;
    /// Nothing: the roll call after a restore, while it lasts.
    RollCall = 140, No;
    /// Account: which of its devices have checked in.
    AccountRoll = 141, Row;
    /// Account: that it has checked in for this shard's groups.
    CheckedIn = 142, No;
    /// Group: whether its quarantine has ended, and who has tried to write there.
    GroupRoll = 143, No;
    /// Nothing: the end of the file log, and the next expiry.
    Files = 100, No;
    /// File: its pieces, and the messages that carry it.
    File = 101, No;
    /// The shard's index: what became of an upload then.
    FileLog = 102, No;
    /// Time, file: nothing. The file expires then, unless it is sent.
    FileExpiry = 103, No;
    /// Account: what its files take.
    FileQuota = 104, No;
    /// File, at its account's shard: what was charged for it, and when.
    FileCharge = 105, No;
    /// File, place: nothing. A message that carries it, past those that its own row names.
    FileSend = 106, No;
    /// Nothing: the charge of an upload that has expired, until its account is known to have the refund.
    FileRefund = 137, No;
    /// Nothing: how far each following backup has copied the file log.
    FileCopiers = 108, No;
    /// File: why no message may carry it for now.
    FileHold = 109, No;
    /// Account, group, device: the last fact that it has signed there as an admin.
    LastFact = 180, Part;
    /// Group, device: a chain end of it that the log has lost, and that has been given back.
    LostChainEnd = 181, Part;
    /// Conversation, device, tip: a chain end that names that tip, with the last links of its chain.
    Ending = 184, Part;
    /// By group, account and device: who last chain end that device, and the fact that the chain end names.
    NamingCut = 183, No;
    /// Nothing: how far the shard has come with its ledger.
    Ledger = 200, No;
    /// A count of prepared changes: that change.
    Prepared = 201, No;
    /// An account, a claim's digest or a group: the counts of its prepared changes.
    PreparedFor = 202, No;
    /// Nothing: the record that is being written.
    Record = 203, No;
    /// Nothing: how far the earlier rows have been copied into records.
    Copied = 204, No;
    /// Account: the devices that its prepared changes bar or put out, each with the device that asked.
    EarlyBars = 205, No;
    /// Account: how it stood before a replay, until that has ended.
    Replayed = 206, No;
    /// Group: the members that its prepared changes put out, and that are barred meanwhile.
    Expelled = 207, No;
    /// Account: an era. It is closed, and no fact is prepared that takes it out of its groups here.
    Unseating = 208, No;
    /// Nothing: where the running time began in the last era that opened with a whole ledger.
    WholeEra = 209, No;
    /// Account: what its devices are shown of its prepared changes.
    Preview = 210, No;
    /// An account or a group: its prepared changes, which bar someone, until a replay has ended.
    SetAside = 211, No;
    /// Nothing: which ledger the shard follows, and whether it serves.
    Gate = 220, No;
    /// Nothing: how far the shard's time has come on each count, as far as its ledger has been told.
    TimeReached = 221, Row;
    /// Nothing: how far its history has moved to a bucket.
    OldHistory = 230, No;
    /// A number: that segment of old history.
    OldSegment = 231, No;
    /// Shelf, place: the author that the record there names, once that has moved.
    MovedAuthor = 232, No;
    /// Shelf, device: the ids of its latest messages that have moved.
    MovedMessages = 233, No;
    /// The host's own index of the records that have moved.
    MovedRuns = 0xf0, No;
}

const _: () = assert!(Space::MovedRuns as u8 == lanternpost_replica::MOVED_KEYS);

/// A key, or a prefix of keys.
#[derive(Clone)]
pub(crate) struct Key(SmallVec<[u8; 88]>);

impl Space {
    /// That of a stored key, with how the ledger holds it.
    pub(crate) fn find(key: &[u8]) -> Option<(Self, InLedger)> {
        Self::ALL.iter().copied().find(|(space, _)| key.first() == Some(&(*space as u8)))
    }

    pub(crate) fn key(self) -> Key {
        Key(SmallVec::from_slice(&[self as u8]))
    }

    pub(crate) fn of(self, part: impl AsRef<[u8]>) -> Key {
        self.key().and(part)
    }
}

impl Key {
    pub(crate) fn and(mut self, part: impl AsRef<[u8]>) -> Self {
        self.0.extend_from_slice(part.as_ref());
        self
    }

    pub(crate) fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub(crate) fn get<T: Row>(&self, kv: &Kv) -> Option<T> {
        kv.get(&self.0).map(|value| decode(&value))
    }

    pub(crate) fn put<T: Serialize>(&self, kv: &mut Kv, value: &T) {
        kv.put(&self.0, encode(value));
    }

    pub(crate) fn delete(&self, kv: &mut Kv) {
        kv.delete(&self.0);
    }

    /// The first `limit` pairs under this prefix and above `after`, without the prefix.
    pub(crate) fn page(&self, kv: &Kv, after: Option<&[u8]>, limit: usize) -> Vec<(Suffix, Bytes)> {
        let after = after.map(|suffix| self.clone().and(suffix));
        let pairs = kv.scan(&self.0, after.as_ref().map(Key::bytes), limit);
        pairs.into_iter().map(|(key, value)| (Suffix(key.slice(self.0.len()..)), value)).collect()
    }

    /// Every pair under this prefix, in order and without the prefix.
    pub(crate) fn all(self, kv: &Kv) -> impl Iterator<Item = (Suffix, Bytes)> {
        let first = self.page(kv, None, SCAN_BATCH);
        let next = move |page: &Vec<(Suffix, Bytes)>| {
            let (last, _) = page.get(SCAN_BATCH - 1)?;
            Some(self.page(kv, Some(&last.0), SCAN_BATCH))
        };
        std::iter::successors(Some(first), next).flatten()
    }
}

/// What follows a prefix in a key.
pub(crate) struct Suffix(pub Bytes);

impl Suffix {
    /// What follows the space in a whole `key`.
    pub(crate) fn of(key: &Bytes) -> Self {
        Self(key.slice(1..))
    }

    /// Takes the next part off the front.
    pub(crate) fn take<const N: usize>(&mut self) -> [u8; N] {
        let part = self.0.split_to(N);
        std::array::from_fn(|i| part[i])
    }
}

pub(crate) fn encode<T: Serialize>(value: &T) -> Bytes {
    lanternpost_wire::to_bytes(value).into_boxed_slice().into()
}

pub(crate) fn parses<T: Row>(bytes: &[u8]) -> bool {
    Fields(bytes).take::<T>().is_ok()
}

/// The disk checksums what it returns, so a value that doesn't parse is a bug.
pub(crate) fn decode<T: Row>(bytes: &[u8]) -> T {
    Fields(bytes).take().expect("a stored value has its key's type")
}
