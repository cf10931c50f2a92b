//! Every kind of key in a shard's ordered store, and the encoding of values.

use bytes::Bytes;
use lanternpost_replica::Kv;
use serde::Serialize;

use crate::migrate::v1_rows::{Fields, Row};

/// How many pairs a scan holds in memory at once.
const SCAN_BATCH: usize = 256;

/// The first byte of a key. Each comment gives the rest of the key, then the value.
#[derive(Clone, Copy)]
#[repr(u8)]
pub(crate) enum Space {
    /// Nothing: the version of this layout.
    Format = 0,
    /// Digest: the account that has claimed it.
    Claim = 1,
    /// Offer id: the offer.
    Offer = 2,
    /// A count of offers: the id and stamp of that one. With no count: the range that is kept.
    OfferQueue = 3,
    /// Account: its summary.
    Account = 4,
    /// Account, a key of the journal's own: the journal's value.
    Journal = 5,
    /// Account: its waiting proposals.
    Proposals = 6,
    /// Nothing: the device sets that other shards have not acknowledged.
    Outbox = 7,
    /// Account: its device set, as this shard's conversations know it.
    DeviceSet = 8,
    /// Conversation: the end of its log.
    Log = 9,
    /// Conversation: its members.
    Members = 10,
    /// Account, conversation: what the account may read there.
    Access = 11,
    /// Conversation, device: the device's chain.
    Writer = 12,
    /// Account, device, conversation: the voucher of a writer that is not barred.
    Unbarred = 13,
    /// Account, device, conversation: nothing. The writer is barred and has no chain end.
    Uncut = 14,
    /// Account: how many conversations it has here, and which if they are few.
    Listing = 15,
    /// Account: true. Its sign-up was overtaken, and it can never be created.
    Abandoned = 16,
    /// Account, device: the device's latest sender session.
    SenderSession = 20,
    /// Account, device: the lowest number of a sender session whose messages this shard takes.
    LeastSenderSession = 70,
    /// Nothing: the shard's last entry.
    LastEntry = 21,
    /// Account: the offer id that it last asked for here in vain.
    Reservation = 24,
    /// Such an id: the offer, if it has come since.
    ReservedOffer = 25,
    /// Account: its voters and pending removals.
    Dispute = 30,
    /// Account: its devices that are barred for now, as this shard's conversations know them.
    Bars = 31,
    /// Nothing: how far the running time had come, for disputes.
    Served = 32,
    /// Account: the latest ballot of each of its devices.
    Ballots = 33,
    /// Account: the votes from before a loss of data that their devices have not renewed.
    Doubts = 34,
    /// Account: the latest keys that have given up joining it.
    GivenUp = 35,
    /// Nothing: how much of the running time the shard did not serve while a dispute was open.
    Unserved = 36,
    /// Account, device: when its link came back after a loss, or 0. It is a member, and has never signed in.
    Unconnected = 38,
    /// Account: what it has used, and its own limits.
    Quota = 40,
    /// Account, another account: its stance on that one, and that one's open group requests.
    Acquaintance = 41,
    /// Account, other account: the device that told the stance which is in force.
    StanceBy = 90,
    /// Account, another account, group: nothing. The other has had leave to add it there.
    AddedBy = 42,
    /// Account: how many groups strangers have added it to lately.
    Strangers = 43,
    /// Account, conversation, another account: its stance on that one, and that stance's turn.
    Stance = 44,
    /// Account: the shard's index at an operator's last change to its quota.
    Restricted = 45,
    /// Nothing: the running hash of the shard's commands.
    LogHash = 50,
    /// Account: the shards that had registered with it before a restore lost it whole.
    Awaiting = 51,
    /// Nothing: how far the shard has jumped.
    IndexJump = 60,
    /// Nothing: the places that logs skip after power cuts.
    Skips = 67,
    /// Account: the invitation that it was made with.
    Invitation = 61,
    /// A number of commands, divided by 256: part of the running hash after each of those.
    Trail = 52,
    /// Account: its devices' subscriptions to wake-ups.
    Subscribers = 120,
    /// Account: true. One of those is owed an alert.
    Alerts = 121,
    /// Account: a turn, and the conversations that wake none of its devices.
    Muted = 122,
    /// Group: what its facts come to.
    Group = 80,
    /// Group, fact: true. The fact is held.
    GroupFact = 81,
    /// Group: whose change goes first.
    GroupTurns = 82,
    /// Group: who has lately joined it.
    Newcomers = 161,
    /// Account: the operator's latest closing or opening of it.
    Closure = 83,
    /// Account: the recovery key that has stopped its devices' facts, and when.
    Recovering = 84,
    /// Nothing: the roll call after a restore, while it lasts.
    RollCall = 140,
    /// Account: which of its devices have checked in.
    AccountRoll = 141,
    /// Account: that it has checked in for this shard's groups.
    CheckedIn = 142,
    /// Group: whether its quarantine has ended, and who has tried to write there.
    GroupRoll = 143,
    /// Nothing: the end of the file log, and the next expiry.
    Files = 100,
    /// File: its pieces, and the messages that carry it.
    File = 101,
    /// The shard's index: what became of an upload then.
    FileLog = 102,
    /// Time, file: nothing. The file expires then, unless it is sent.
    FileExpiry = 103,
    /// Account: what its files take.
    FileQuota = 104,
    /// File, at its account's shard: what was charged for it, and when.
    FileCharge = 105,
    /// File, place: nothing. A message that carries it, past those that its own row names.
    FileSend = 106,
    /// Nothing: the charge of an upload that has expired, until its account is known to have the refund.
    FileRefund = 137,
    /// Nothing: how far each following backup has copied the file log.
    FileCopiers = 108,
    /// File: why no message may carry it for now.
    FileHold = 109,
    /// Account, group, device: the last fact that it has signed there as an admin.
    LastFact = 180,
    /// Group, device: a chain end of it that the log has lost, and that has been given back.
    LostChainEnd = 181,
    /// By group, account and device: who last chain end that device, and the fact that the chain end names.
    NamingCut = 183,
}

/// A key, or a prefix of keys.
#[derive(Clone)]
pub(crate) struct Key(Vec<u8>);

impl Space {
    pub(crate) fn key(self) -> Key {
        let mut bytes = Vec::with_capacity(96);
        bytes.push(self as u8);
        Key(bytes)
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
pub(crate) struct Suffix(Bytes);

impl Suffix {
    /// Takes the next part off the front.
    pub(crate) fn take<const N: usize>(&mut self) -> [u8; N] {
        let part = self.0.split_to(N);
        std::array::from_fn(|i| part[i])
    }
}

pub(crate) fn encode<T: Serialize>(value: &T) -> Bytes {
    lanternpost_wire::to_bytes(value).into_boxed_slice().into()
}

/// The disk checksums what it returns, so a value that doesn't parse is a bug.
pub(crate) fn decode<T: Row>(bytes: &[u8]) -> T {
    Fields(bytes).take().expect("a stored value has its key's type")
}
