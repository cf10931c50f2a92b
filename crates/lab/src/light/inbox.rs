//! Puts the entries that reach a light device in order, checks each, and logs the messages as shown.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_identity::{AccountId, DeviceId, EpochId};
use lanternpost_wire::{
    Body, Checkpoint, Entry, GroupFactId, LogHash, NodeId, Page, Stored, Tip, account_prefix,
};

use super::commons::{Generation, Ledger};
use super::device::Device;
use crate::dormant::Founder;
use crate::record::Show;
use crate::{ChatNo, Micros, NEVER};

/// The least that a push has to fill a gap before the device reads.
pub(super) const GAP_MS: u64 = 20;
/// A real device fetches the facts of all members of a conversation this small.
const PREFETCH_ACCOUNTS: usize = 32;

/// What a device has learnt from the cluster.
#[derive(Clone, Default)]
pub(super) struct Known {
    pub cursor: Bytes,
    pub latest_ms: u64,
    pub home: Option<NodeId>,
    /// The heads that it had not read to when it last hung up.
    pub unread: Vec<(ChatNo, u64)>,
    /// Where the chains of its account's devices ended in setup, which hands each device its own.
    pub chains: Vec<((ChatNo, DeviceId), Tip)>,
    /// Sorted, as is the next, since a map would take twice the room.
    logs: Vec<(ChatNo, Log)>,
    /// How many facts it has fetched of each account, by prefix.
    facts: Vec<([u8; 8], u32)>,
}

/// How far a device has read a conversation.
#[derive(Clone, Default)]
pub(super) struct Log {
    pub end: Checkpoint,
    /// How far the cursor covers it.
    pub listed: u64,
    pub generation: Option<Arc<Generation>>,
    /// The last entry since that key record to have changed the group.
    change: Option<Arc<Entry>>,
}

impl Log {
    pub fn heads(&self) -> &[GroupFactId] {
        let of_record = || self.generation.as_ref().map(|it| &it.heads[..]);
        self.change.as_ref().map(|it| it.body.heads()).or_else(of_record).unwrap_or_default()
    }
}

pub(super) fn row<K: Ord + Copy, V: Default>(sorted: &mut Vec<(K, V)>, key: K) -> &mut V {
    let at = sorted.binary_search_by_key(&key, |(key, _)| *key).unwrap_or_else(|at| {
        sorted.reserve_exact(1);
        sorted.insert(at, (key, V::default()));
        at
    });
    &mut sorted[at].1
}

impl Known {
    pub fn log(&mut self, chat: ChatNo) -> &mut Log {
        row(&mut self.logs, chat)
    }

    /// The conversations that it has read past the cursor, and how far.
    pub fn unlisted(&self) -> impl Iterator<Item = (ChatNo, u64)> {
        let logs = self.logs.iter().filter(|(_, log)| log.end.seq > log.listed);
        logs.map(|(chat, log)| (*chat, log.end.seq))
    }

    pub fn facts(&mut self, account: AccountId) -> &mut u32 {
        row(&mut self.facts, account_prefix(&account))
    }
}

/// The entries of a conversation that have yet to have their turn.
pub(super) struct Arrears {
    pub head: u64,
    /// When to read on, if the next entry has not come by then.
    pub read_us: Micros,
    /// A page has vouched that the account may read nothing up to here but what it brought.
    covered: u64,
    waiting: BTreeMap<u64, Stored>,
}

impl Arrears {
    /// Whether the entry after `seq` has yet to come.
    pub fn lacks_next(&self, seq: u64) -> bool {
        self.covered <= seq && !self.waiting.contains_key(&(seq + 1))
    }
}

/// Something that a real device would fetch.
pub(super) enum Want {
    Facts(AccountId),
    GroupFacts(ChatNo),
}

pub(super) struct Inbox<'a> {
    ledger: &'a Ledger,
    me: &'a Founder,
    pub behind: BTreeMap<ChatNo, Arrears>,
    pub wants: Vec<Want>,
    /// The places of other accounts' messages that have just been shown.
    pub delivered: Vec<(ChatNo, u64)>,
    /// How long a push has to fill a gap now.
    pub gap_us: Micros,
}

impl<'a> Inbox<'a> {
    pub fn new(ledger: &'a Ledger, me: &'a Founder) -> Self {
        Self {
            ledger,
            me,
            behind: BTreeMap::new(),
            wants: Vec::new(),
            delivered: Vec::new(),
            gap_us: 0,
        }
    }

    /// Notes that a log reaches `seq`, and is to be read that far after `patience_us`.
    pub fn raise(&mut self, chat: ChatNo, seq: u64, patience_us: Micros) -> &mut Arrears {
        let empty = Arrears { head: 0, read_us: NEVER, covered: 0, waiting: BTreeMap::new() };
        let arrears = self.behind.entry(chat).or_insert(empty);
        if seq > arrears.head {
            arrears.head = seq;
            arrears.read_us = arrears.read_us.min(self.ledger.stage.clock.now_us() + patience_us);
        }
        arrears
    }

    /// Takes an entry, which may be early or a repeat. One of no known conversation is logged as damaged,
    /// unless an earlier run has left it.
    pub fn take(&mut self, device: &mut Device, stored: Stored) {
        match self.ledger.chats.get(&stored.entry.chat) {
            Some(&chat) => {
                // A real device holds each author apart, and so asks for all their facts together.
                if !stored.entry.is_marker() {
                    self.knows(device, stored.entry.account, stored.entry.epoch);
                }
                let waiting = &mut self.raise(chat, stored.seq, self.gap_us).waiting;
                if let Some(copy) = waiting.insert(stored.seq, stored) {
                    self.check_repeat(device, &copy);
                }
            }
            None if self.ledger.is_as_found(&stored) => {}
            None => self.show(device, &stored, Err("of no known conversation")),
        }
    }

    pub fn take_page(&mut self, device: &mut Device, chat: ChatNo, page: Page) {
        let arrears = self.raise(chat, page.head, self.gap_us);
        arrears.covered = arrears.covered.max(page.until.min(page.head));
        page.entries.into_iter().for_each(|stored| self.take(device, stored));
    }

    /// Accepts every entry whose turn has come.
    pub fn advance(&mut self, device: &mut Device) {
        let mut has_moved = true;
        while std::mem::take(&mut has_moved) {
            for chat in Vec::from_iter(self.behind.keys().copied()) {
                while let Some(stored) = self.next(device, chat) {
                    self.accept(device, chat, &stored);
                    has_moved = true;
                }
            }
        }
    }

    fn next(&mut self, device: &mut Device, chat: ChatNo) -> Option<Stored> {
        let seq = device.known.log(chat).end.seq;
        while let Some(repeat) =
            self.behind.get_mut(&chat)?.waiting.first_entry().filter(|it| *it.key() <= seq)
        {
            let repeat = repeat.remove();
            self.check_repeat(device, &repeat);
        }
        let (arrears, end) = (self.behind.get_mut(&chat)?, &mut device.known.log(chat).end);
        let reach = arrears.covered.max(end.seq);
        let Some(first) = arrears.waiting.first_entry().filter(|it| *it.key() <= reach + 1) else {
            if reach > end.seq {
                *end = Checkpoint { seq: reach, hash: LogHash::default() };
            }
            if reach >= arrears.head {
                self.behind.remove(&chat);
            }
            return None;
        };
        let stored = first.remove();
        if self.is_ready(device, chat, &stored) {
            return Some(stored);
        }
        self.behind.get_mut(&chat)?.waiting.insert(stored.seq, stored);
        None
    }

    /// A copy that is not shown must be right all the same.
    fn check_repeat(&self, device: &mut Device, copy: &Stored) {
        if matches!(copy.entry.body, Body::Message { .. }) && !self.ledger.is_sound(copy) {
            self.show(device, copy, Err("an unsound repeat"));
        }
    }

    /// Whether the device has shown this before, at another place. The checker names that fault better.
    fn is_duplicate(&self, device: &Device, entry: &Entry) -> bool {
        let id = self.ledger.stage.identify(entry.id);
        device.log.shows.iter().any(|show| Some((show.message, show.offer)) == id)
    }

    /// Whether the device has its author's facts, and has shown the entries that its hints name.
    fn is_ready(&mut self, device: &mut Device, chat: ChatNo, stored: &Stored) -> bool {
        let entry = &stored.entry;
        let mut is_ready = entry.is_marker() || self.knows(device, entry.account, entry.epoch);
        for hint in &stored.hints {
            if let Some(&other) = self.ledger.chats.get(&hint.chat)
                && other != chat
                && device.known.log(other).end.seq < hint.seq
            {
                self.raise(other, hint.seq, self.gap_us);
                is_ready = false;
            }
        }
        is_ready
    }

    /// Whether the device has fetched an epoch's fact. If not, it wants to. Setup spares it the light accounts'.
    /// So do circles, whose devices are on their first visit of the run but stand for long-standing ones.
    pub fn knows(&mut self, device: &mut Device, account: AccountId, epoch: EpochId) -> bool {
        let (Ledger { accounts, stage, .. }, count) = (self.ledger, device.known.facts(account));
        let is_spared = || stage.clock.now_us() < 0 || !stage.schedule.circles.is_empty();
        if *count == 0
            && (account == self.me.account || is_spared())
            && let Some(founder) = accounts.light.get(&account)
        {
            *count = founder.devices.len() as u32;
        }
        let knows = accounts.covers(account, (*count).into(), epoch);
        if !knows {
            self.wants.push(Want::Facts(account));
        }
        knows
    }

    fn accept(&mut self, device: &mut Device, chat: ChatNo, stored: &Stored) {
        let &Stored { seq, at_ms, hash, ref entry, .. } = stored;
        if entry.account == self.me.account && entry.n > 0 && self.ledger.is_old(entry) {
            *row(&mut device.known.chains, (chat, entry.device)) =
                Tip { n: entry.n, hash: entry.hash() };
        }
        let log = device.known.log(chat);
        // A light account never leaves, so its log has no gap after its first key record.
        let follows = log.generation.is_none()
            || log.end.next(seq, LogHash::step(at_ms, &entry.signature)).hash == hash;
        log.end = Checkpoint { seq, hash };
        let heads = entry.body.heads();
        if seq > 1 && !heads.is_empty() && heads != log.heads() {
            self.wants.push(Want::GroupFacts(chat));
            log.change = Some(entry.clone());
        }
        let is_sound = if let Body::Key(record) = &entry.body {
            let opened = self.ledger.open(self.me, chat, stored, record);
            let is_sound = opened.is_some();
            (log.generation, log.change) = (opened.or(log.generation.take()), None);
            for seat in record.roster.iter().filter(|_| record.roster.len() <= PREFETCH_ACCOUNTS) {
                self.knows(device, seat.account, seat.epoch);
            }
            is_sound
        } else if let Body::Message { generation, .. } = entry.body {
            log.generation.as_ref().is_some_and(|it| it.number == generation)
                && (self.ledger.is_sound(stored) || self.is_duplicate(device, entry))
        } else {
            entry.is_marker() || self.ledger.is_signed(entry)
        };
        let is_news = matches!(entry.body, Body::Message { .. })
            && !self.ledger.is_old(entry)
            && entry.device != self.me.device(device.nth);
        self.delivered.extend((is_news && entry.account != self.me.account).then_some((chat, seq)));
        if is_news || !(follows && is_sound) {
            let verdict = match (follows, is_sound) {
                (false, _) => Err("not the next in its log"),
                (_, false) => Err("unsound"),
                _ => Ok(()),
            };
            self.show(device, stored, verdict);
        }
    }

    fn show(&self, device: &mut Device, stored: &Stored, verdict: Result<(), &str>) {
        let (Entry { id, chat, account, .. }, latest_ms) = (&*stored.entry, device.known.latest_ms);
        let show = self.ledger.stage.compare(*id, *chat, *account, |_| verdict.is_ok());
        device.log.show(Show { seq: stored.seq, ..show }, || {
            let flaw = verdict.err().unwrap_or("not as in the schedule");
            let whole = serde_json::json!(stored);
            format!("{id} is {flaw}, with a cursor of {latest_ms} ms: {stored:?}; whole: {whole}")
        });
    }
}
