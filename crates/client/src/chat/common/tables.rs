//! Where conversations keep their rows.

use std::collections::BTreeSet;

use lanternpost_wire::ChatId;
use serde::de::DeserializeOwned;

use crate::storage::{Db, Key, Space};

/// A table. The numbers are part of the stored format. A home may have rows under 54, 56, 57, 61, 64,
/// 65, 111, 112, 132, 171, 172, 208, 222 and 223, which nothing reads.
#[derive(Clone, Copy)]
pub enum Table {
    /// One row: the catch-up cursor and the store's era.
    Sync = 32,
    /// By chat: how far its log has been read.
    Logs = 33,
    /// By chat: its verified members.
    Rosters = 34,
    /// By chat and generation.
    Generations = 35,
    /// By chat, device and lane: the last entry accepted.
    Chains = 36,
    /// By chat, device, lane and `n`: entries that wait.
    Parked = 37,
    /// By chat, device and lane: what has something waiting.
    Held = 38,
    /// By chat, account and device.
    ChainEnds = 39,
    /// By chat, generation and `seq`: seals that answer this account's key requests.
    Repairs = 40,
    /// By chat, generation and account: key requests that no one has answered.
    Requests = 41,
    /// In the vault, by chat and cohort: this device's latest saved messages. A row here and the
    /// end of its send's note are one write.
    LastSent = 42,
    /// By version, chat and `seq`: placeholders of kinds that this version did not know.
    Skipped = 210,
    /// By chat and `seq`: the entry that has stopped it, and the key records and the like after that.
    Deferred = 211,
    /// By chat and `seq`.
    Messages = 43,
    /// By chat, device and highest id: blocks of the ids that have been shown.
    Ids = 44,
    /// By last position: blocks of new messages.
    Inbox = 45,
    /// By last position: blocks of all messages.
    Recorded = 46,
    /// By the hash of a reader's name: its position in the inbox.
    Readers = 47,
    /// In the vault, by chat and id: sends that may have reached the store.
    Unsettled = 48,
    /// In the vault, by chat and id: how unconfirmed sends ended.
    Settled = 49,
    /// By chat and generation: keys that do not open.
    MissingKeys = 50,
    /// By chat, generation and `seq`: placeholders that wait for such a key.
    Locked = 51,
    /// By chat and generation: whole key records that wait to be verified.
    Unverified = 52,
    /// In the vault, by chat and cohort: who can read a message of `LastSent`.
    LastSentReaders = 53,
    /// By chat: how many of the last entries of its history may follow news elsewhere.
    Overlaps = 55,
    /// By chat and count: its keys and skipped messages, each time that it was rewound.
    Overtaken = 58,
    /// By chat and device: the generation in which its live chain began, if that was in the middle.
    Beginnings = 59,
    /// By chat and account: its latest joining or leaving, in a group that is older than facts.
    Ledger = 60,
    /// By chat, if it has no facts: its members before a rewind.
    LastMembers = 62,
    /// By chat: groups that differed from their ledgers when this home was upgraded.
    Replays = 63,
    /// By chat and entry hash: out devices' changes of members that a proof has led to a chain end.
    /// By chat, account and device: that device's chain end, and the fact that it names.
    Proved = 66,
    /// By chat and id: what this device's own messages said.
    OwnTexts = 70,
    /// In the vault, by id: the rows of `Settled` that have been told as refused.
    ToldRefused = 76,
    /// By chat and device: how far back from its chain end a long proof has come.
    ProofProgress = 77,
    /// By chat, generation, asker and answerer: who has answered a request for a key.
    Answerers = 78,
    /// By chat and `seq`: the `seq` to which a message has moved.
    Moves = 90,
    /// By chat, device and id: a message's `seq`. A row under the chat alone says that all are listed.
    Places = 97,
    /// By chat: the checkpoints just below the end of history, as this device's link noted them.
    HistoryCheckpoints = 131,
    /// In the vault, by chat and id: a send has ended with no way to tell whether it was saved.
    Unknowable = 150,
    /// By chat, amended `seq` and account: edits and deletions that a past member has missed.
    Missed = 200,
    /// By chat: since when a present member has lacked one of those.
    OwedSince = 201,
    /// By chat: the place of a return. The store has yet to be asked what was amended before it.
    NoticesDue = 194,
    /// By chat: the place of the last return for which it has been.
    NoticesTaken = 195,
    /// By chat: the date of the first key record that this device has read.
    Begun = 202,
    /// One row: the amendments that absent members missed are all kept. It used to be by chat.
    MissedChecked = 247,
    /// By chat: an earlier form of that mark, which left reactions out.
    MissedEditsChecked = 203,
    /// By chat and chat: a group that the account has taken up under the first one's title.
    Namesakes = 204,
    /// By chat and block of places: the hashes of the entries that have been accepted.
    AcceptedHashes = 118,
    /// By chat, generation and `seq`: amendments under a key record that has yet to be verified.
    UnjudgedAmendments = 209,
    /// By chat, `seq`, entry hash and generation: an amendment was passed on before this device read it.
    PassedUnread = 243,
    /// By chat, first fact and count: a group's facts.
    GroupFacts = 180,
    /// By chat: what follows from those.
    GroupViews = 181,
    /// By chat and `seq`: the entries that may have brought facts into the log.
    Carriers = 182,
    /// By chat and commitment.
    Titles = 183,
    /// By chat: present while the store lacks facts that it has been offered.
    Unreturned = 184,
    /// By chat: an old group's members before the store lost key records.
    Acquaintances = 185,
    /// By chat: who has had the keys whose records were left to the backfill.
    OlderRosters = 186,
    /// By chat and device: the fact that this device's chain ends of that one name.
    ChainEndFacts = 187,
    /// By chat, author and device: the chain ends that name facts, as they were signed.
    NamingChainEnds = 188,
    /// By chat and cursor: the pages of a list of facts that has yet to come whole.
    FactPages = 189,
    /// By chat: what an old group's changes came to, if the store may have lost some.
    LostChanges = 220,
    /// By chat and device: whether an edit that was passed on still waits for that device's chain end.
    Unproved = 221,
    /// By chat and generation: the members that the store has said to be barred under it.
    BarredMembers = 222,
    /// By chat, generation and device: a placeholder that the store says is its sender's first for us.
    LockedFirsts = 229,
    /// By chat: the changes to a group that have been undone, until the user is warned of them.
    Upsets = 237,
    /// By chat: present from when facts are given back until a key record has followed them.
    OwedRecords = 238,
    /// By chat: what the other members have received and read.
    Receipts = 240,
    /// By chat: this device's last receipt.
    OwnReceipts = 241,
    /// By chat: when this device said that its user is typing, and the `n` of its last entry then.
    Typing = 242,
    /// In the vault, by chat: the expulsions and the leaving that wait for the cluster's ledger.
    UnwrittenDepartures = 226,
    /// In the vault, by chat: the bars that the store has listed there, with their receipts.
    HeldBars = 227,
}

impl Table {
    pub fn key(self) -> Key {
        use Table::*;
        let in_vault = matches!(
            self,
            Unsettled
                | Settled
                | ToldRefused
                | Unknowable
                | LastSent
                | LastSentReaders
                | UnwrittenDepartures
                | HeldBars
        );
        Key::new(if in_vault { Space::Vault } else { Space::Cache }, self as u8)
    }

    pub fn of(self, chat: ChatId) -> Key {
        self.key().bytes(&chat.0)
    }

    /// The value of every row. For small tables.
    pub fn all<T: DeserializeOwned>(self, db: &Db) -> Vec<T> {
        values(db, &self.key())
    }

    /// The values of one conversation's rows.
    pub fn all_of<T: DeserializeOwned>(self, db: &Db, chat: ChatId) -> Vec<T> {
        values(db, &self.of(chat))
    }

    /// The conversations that have rows, in a table whose keys begin with a chat.
    pub fn chats(self, db: &Db) -> BTreeSet<ChatId> {
        let rows = db.scan::<()>(&self.key(), &[], usize::MAX);
        rows.iter().filter_map(|(suffix, ())| suffix.first_chunk().copied().map(ChatId)).collect()
    }

    pub fn clear(self, db: &mut Db) {
        delete_all(db, &self.key());
    }

    pub fn clear_of(self, db: &mut Db, chat: ChatId) {
        delete_all(db, &self.of(chat));
    }
}

fn values<T: DeserializeOwned>(db: &Db, prefix: &Key) -> Vec<T> {
    db.scan(prefix, &[], usize::MAX).into_iter().map(|(_, value)| value).collect()
}

fn delete_all(db: &mut Db, prefix: &Key) {
    for (suffix, ()) in db.scan(prefix, &[], usize::MAX) {
        db.delete(prefix.clone().bytes(&suffix));
    }
}
