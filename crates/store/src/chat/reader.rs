//! Turns history records back into entries. It needs no state, so it runs on any thread.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use lanternpost_identity::AccountId;
use lanternpost_replica::{Fetched, History, HistoryError, Kv};
use lanternpost_wire::legacy::v1_entries;
use lanternpost_wire::limits::{PAGE_BYTES, PAGE_ENTRIES};
use lanternpost_wire::{
    Body, ChatId, End, Entry, Filter, Head, LogHash, MessageId, Page, Read, Saved, Stored, Tip,
    hints_for, to_bytes,
};

use super::authors::Authors;
use super::moving::author_key;
use super::record::{Added, Authorship, Control, Message, Record, SEALS_PER_ENTRY, seal_position};
use super::shelf::{Author, Shelf};
use super::succession::Succession;
use crate::keys::decode;

/// What an entry takes in a frame beyond its record: the fields that the record leaves out.
const ELIDED_BYTES: usize = 128;
/// No entry takes less.
const LEAST_ENTRY_BYTES: usize = 2 * ELIDED_BYTES;
/// About what a seal takes.
const SEAL_BYTES: usize = 1_200;
/// A chain's last so many steps stand for the length of its next.
const STRIDE_STEPS: usize = 8;
/// The length that is assumed before the first.
const FIRST_STRIDE: u64 = 4;
/// A page that lacks old history also asks for the start of so many further times of membership.
const SPANS_AHEAD: usize = 16;
/// The most history that one page of a line of admins is picked from.
const SUCCESSION_SCAN_BYTES: usize = 8 << 20;

#[derive(Clone)]
pub(super) struct Reader {
    history: History,
    chat: ChatId,
    shelf: Shelf,
    /// Whose hints and seals to attach.
    account: AccountId,
    /// Those met so far, by the place that names them, and those that the shard remembers.
    authors: HashMap<u64, Author>,
    recent_authors: Authors,
    /// Roughly the size of the entries returned so far.
    read_bytes: usize,
    /// Without the disk, a record that memory lacks is an error.
    uses_disk: bool,
    attaches_seals: bool,
}

/// The id of an entry, and what its author was told.
pub(super) fn receipt(Stored { seq, at_ms, hash, entry, .. }: Stored) -> (MessageId, Saved) {
    (entry.id, Saved { seq, at_ms, hash, tip: Tip { n: entry.n, hash: entry.hash() } })
}

impl Reader {
    pub fn new(kv: &Kv, recent: &Authors, chat: ChatId, shelf: Shelf, account: AccountId) -> Self {
        let (history, authors, recent_authors) = (kv.history(), HashMap::default(), recent.clone());
        Self {
            history,
            chat,
            shelf,
            account,
            authors,
            recent_authors,
            read_bytes: 0,
            uses_disk: true,
            attaches_seals: true,
        }
    }

    /// The result of [`Reader::hash`] or [`Reader::latest`], if that needs no disk.
    pub fn try_in_memory<T>(
        &mut self,
        read: impl FnOnce(&mut Self) -> Result<T, HistoryError>,
    ) -> Option<T> {
        self.uses_disk = false;
        let result = read(self);
        (self.uses_disk, self.read_bytes) = (true, 0);
        result.ok()
    }

    /// The entry at a place that exists.
    pub fn entry(&mut self, seq: u64) -> Result<Stored, HistoryError> {
        if let Some(control) = self.control_below(self.floor()?, seq)? {
            return self.control(seq, control);
        }
        let record = self.record(self.shelf.entries(), seq)?.ok_or(HistoryError)?;
        self.parse(seq, &record, Filter::All)
    }

    /// The same for a command, which gets no message that has moved, and no seal.
    pub fn entry_on_disks(&mut self, seq: u64, kv: &Kv) -> Result<Stored, HistoryError> {
        let floor = kv.floor(self.shelf.entries());
        if seq >= floor {
            let record = self.record(self.shelf.entries(), seq)?.ok_or(HistoryError)?;
            if let Record::Message(message) = decode(&record) {
                let named_at = message.named_at(seq);
                if named_at < floor {
                    let author = author_key(self.shelf, named_at).get(kv);
                    self.authors.insert(named_at, author.ok_or(HistoryError)?);
                } else if named_at < seq && self.known_author(named_at).is_none() {
                    self.named_author(named_at, 0)?;
                }
                return self.message(seq, message);
            }
        }
        let control = self.record(self.shelf.controls(), seq)?.ok_or(HistoryError)?;
        Ok(self.unsealed(seq, decode(&control)))
    }

    /// Where the entries begin that the disk has.
    fn floor(&self) -> Result<u64, HistoryError> {
        self.floor_of(self.shelf.entries())
    }

    /// What memory has needs no bucket, even if it has moved.
    fn floor_of(&self, log: u64) -> Result<u64, HistoryError> {
        if self.uses_disk { self.history.floor(log) } else { Ok(0) }
    }

    /// A control stays on the disk when the entries around it move.
    fn control_below(&self, floor: u64, seq: u64) -> Result<Option<Control>, HistoryError> {
        let record = (seq < floor).then(|| self.record(self.shelf.controls(), seq)).transpose()?;
        Ok(record.flatten().map(|record| decode(&record)))
    }

    /// The id of the entry at a place that exists, and what its author was told.
    pub fn receipt(&mut self, seq: u64) -> Result<(MessageId, Saved), HistoryError> {
        self.entry_without_seal(seq).map(receipt)
    }

    /// The seal may have moved.
    fn entry_without_seal(&mut self, seq: u64) -> Result<Stored, HistoryError> {
        let is_sealed = std::mem::replace(&mut self.attaches_seals, false);
        let entry = self.entry(seq);
        self.attaches_seals = is_sealed;
        entry
    }

    /// Gives `visit` the entry at `seq`, and then its device's earlier ones, until it has had `count` or
    /// returns false. A read that is hurried may end after the `least`.
    pub fn walk_chain(
        &mut self,
        mut seq: u64,
        (least, count): (usize, usize),
        mut visit: impl FnMut(Stored) -> bool,
    ) -> Result<(), HistoryError> {
        let mut places = Vec::new();
        while seq > 0 && places.len() < count {
            let recent = &places[places.len().saturating_sub(STRIDE_STEPS)..];
            let stride = recent.first().map_or(FIRST_STRIDE, |it| (it - seq) / recent.len() as u64);
            let ahead = ((count - places.len() - 1) as u64, stride);
            let mut read = || match self.entry_without_seal(seq) {
                Err(error) if Fetched::is_wanting() => {
                    self.history.want_before(self.shelf.entries(), seq, ahead).and(Err(error))
                }
                read => read,
            };
            let found =
                if places.len() < least { Some(read()?) } else { Fetched::unless_hurried(read)? };
            let Some(stored) = found else { break };
            places.push(std::mem::replace(&mut seq, stored.prev_seq));
            if !visit(stored) {
                break;
            }
        }
        Ok(())
    }

    /// [`Reader::walk_chain`] from a place that a device has named, which the log may lack.
    pub fn walk_named_chain(
        &mut self,
        seq: u64,
        counts @ (_, count): (usize, usize),
        visit: impl FnMut(Stored) -> bool,
    ) -> Result<(), HistoryError> {
        match self.hash(seq) {
            Ok(None) => Ok(()),
            Ok(Some(_)) => self.walk_chain(seq, counts, visit),
            Err(error) => {
                let ahead = (count as u64, FIRST_STRIDE);
                self.history.want_before(self.shelf.entries(), seq, ahead).and(Err(error))
            }
        }
    }

    /// The running hash at `seq`, if the log has that place.
    pub fn hash(&self, seq: u64) -> Result<Option<LogHash>, HistoryError> {
        if let Some(control) = self.control_below(self.floor()?, seq)? {
            return Ok(Some(control.hash));
        }
        Ok(match self.record(self.shelf.entries(), seq)?.map(|record| decode(&record)) {
            None => None,
            Some(Record::Message(message)) => Some(message.added.hash),
            Some(Record::Control { .. }) => {
                let control = self.record(self.shelf.controls(), seq)?.ok_or(HistoryError)?;
                Some(decode::<Control>(&control).hash)
            }
        })
    }

    /// The generation that was current at `seq`.
    pub fn generation_at(&self, seq: u64) -> Result<u64, HistoryError> {
        let (chat, from, filter) = (self.chat, End::Newest, Filter::Control);
        let read = Read { chat, after: 0, until: seq, from, filter, limit: 1, bytes: None };
        let (mut span, mut width) = ((0, seq), 1);
        while span.0 < span.1 {
            for (_, record) in self.next_run(&read, &mut span, &mut width)? {
                if let Body::Key(record) = &decode::<Control>(&record).entry.body {
                    return Ok(record.generation);
                }
            }
        }
        Ok(0)
    }

    /// The first message at any of `places`, which exist.
    pub fn first_message(&mut self, places: Vec<u64>) -> Result<Option<Stored>, HistoryError> {
        let floor = self.floor()?;
        for seq in places {
            if self.control_below(floor, seq)?.is_some() {
                continue;
            }
            let record = self.record(self.shelf.entries(), seq)?.ok_or(HistoryError)?;
            if let Record::Message(message) = decode(&record) {
                return self.message(seq, message).map(Some);
            }
        }
        Ok(None)
    }

    /// The entries at the end of `places` that were taken after `after_ms`, if any, and if they fit in
    /// `room_bytes`. Whatever is read is taken off that. Those that have moved are left out.
    pub fn latest(
        &mut self,
        places: RangeInclusive<u64>,
        after_ms: Option<u64>,
        room_bytes: &mut usize,
    ) -> Result<Vec<Stored>, HistoryError> {
        let mut entries = Vec::new();
        let floor = self.floor()?.max(self.floor_of(self.shelf.seals())?.div_ceil(SEALS_PER_ENTRY));
        let (first, mut end) = (floor.max(*places.start()), places.end().saturating_add(1));
        // Each look into history costs more than a record, so they take twice as many each time.
        let mut width = if after_ms.is_some() { 2 } else { end.saturating_sub(first) };
        if width > (*room_bytes / LEAST_ENTRY_BYTES) as u64 {
            return Ok(entries);
        }
        'older: while end > first {
            let window = end.saturating_sub(width).max(first)..end;
            let mut records = match self.uses_disk {
                true => self.history.records(self.shelf.entries(), window.clone(), PAGE_BYTES)?,
                false => self.history.in_memory(self.shelf.entries(), window.clone(), PAGE_BYTES),
            };
            for seq in window.clone().rev() {
                // A restore leaves a gap, and a full page leaves off the newest.
                let Some((_, record)) = records.pop_if(|(at, _)| *at == seq) else {
                    let is_old = |horizon_ms| Some(horizon_ms) <= after_ms;
                    if self.uses_disk || self.history.horizon().is_some_and(is_old) {
                        break 'older;
                    }
                    return Err(HistoryError);
                };
                let Some(stored) = self.parse_after(seq, &record, after_ms)? else { break 'older };
                *room_bytes = room_bytes.saturating_sub(std::mem::take(&mut self.read_bytes));
                if *room_bytes == 0 {
                    return Ok(Vec::new());
                }
                entries.push(stored);
            }
            (end, width) = (window.start, 2 * width);
        }
        entries.reverse();
        Ok(entries)
    }

    /// Answers `read` from the places in `ranges`, which rise and end at `head`.
    pub fn page(
        &mut self,
        read: &Read,
        ranges: &[RangeInclusive<u64>],
        head: Head,
    ) -> Result<Page, HistoryError> {
        let Head { seq: head, hash: head_hash, .. } = head;
        let until = read.until.min(head).max(read.after);
        let mut page = Page { after: read.after, until, head, head_hash, entries: Vec::new() };
        if read.filter == Filter::Succession {
            return self.succession(read, page);
        }
        let limit = read.limit.clamp(1, PAGE_ENTRIES) as usize;
        let most_bytes = read.bytes.map_or(PAGE_BYTES, |bytes| PAGE_BYTES.min(bytes as usize));
        let clip = |range: &RangeInclusive<u64>| {
            (read.after.max(range.start() - 1), until.min(*range.end()))
        };
        let mut spans: Vec<_> = ranges.iter().map(clip).filter(|(low, high)| low < high).collect();
        if read.from == End::Newest {
            spans.reverse();
        }
        let mut is_cut = false;
        'full: for (at, mut span) in spans.iter().copied().enumerate() {
            let mut width = limit.min(most_bytes / LEAST_ENTRY_BYTES + 1) as u64;
            while span.0 < span.1 {
                let mut next = || {
                    let found = self.next_run(read, &mut span, &mut width);
                    found.inspect_err(|_| self.want_spans(read, &spans[at + 1..]))
                };
                let found = match page.entries.is_empty() {
                    true => Some(next()?),
                    false => Fetched::unless_hurried(next)?,
                };
                is_cut = found.is_none();
                for (seq, record) in found.into_iter().flatten() {
                    page.entries.push(self.parse(seq, &record, read.filter)?);
                    is_cut = page.entries.len() == limit || self.read_bytes >= most_bytes;
                    if is_cut {
                        break;
                    }
                }
                if is_cut {
                    break 'full;
                }
            }
        }
        match (page.entries.last().filter(|_| is_cut), read.from) {
            (Some(last), End::Oldest) => page.until = last.seq,
            (Some(last), End::Newest) => page.after = last.seq - 1,
            (None, _) => {}
        }
        if read.from == End::Newest {
            page.entries.reverse();
        }
        Ok(page)
    }

    /// A short time of membership then takes no round trip of its own.
    fn want_spans(&self, read: &Read, spans: &[(u64, u64)]) {
        if read.filter != Filter::Control && Fetched::is_wanting() {
            for (low, high) in spans.iter().take(SPANS_AHEAD) {
                let bytes = PAGE_BYTES / SPANS_AHEAD;
                self.history.records(self.shelf.entries(), low + 1..high + 1, bytes).ok();
            }
        }
    }

    /// Fills `page` from all its places, whether or not the account was a member there.
    fn succession(&mut self, read: &Read, mut page: Page) -> Result<Page, HistoryError> {
        let read = Read { from: End::Oldest, ..*read };
        let (mut span, mut line) = ((page.after, page.until), Succession::default());
        let (mut scanned_bytes, mut picked_bytes) = (0, 0);
        while span.0 < span.1 && scanned_bytes < SUCCESSION_SCAN_BYTES && picked_bytes < PAGE_BYTES
        {
            let (picked, mut width) = (line.entries.len(), span.1 - span.0);
            for (seq, record) in self.next_run(&read, &mut span, &mut width)? {
                scanned_bytes += record.len();
                let Control { prev_seq, at_ms, hash, entry, .. } = decode(&record);
                line.push(Stored {
                    seq,
                    prev_seq,
                    at_ms,
                    hash,
                    entry,
                    hints: Vec::new(),
                    seal: None,
                    uptime: None,
                });
            }
            picked_bytes += to_bytes(&line.entries[picked..]).len();
        }
        // The next page won't know what was open here.
        if span.0 < span.1 {
            line.entries.append(&mut line.open);
        }
        (page.until, page.entries) = (span.0, line.entries);
        Ok(page)
    }

    /// Takes some records off the wanted end of `low < seq <= high`, nearest that end first.
    ///
    /// History reads only forwards, so the newest end is read in windows. `width` halves when a
    /// window doesn't fit a page, and grows when it does, which crosses a sparse log quickly.
    fn next_run(
        &self,
        read: &Read,
        (low, high): &mut (u64, u64),
        width: &mut u64,
    ) -> Result<Vec<(u64, Bytes)>, HistoryError> {
        let log = match read.filter {
            Filter::All | Filter::HistoryCheckpoints => self.shelf.entries(),
            Filter::Control | Filter::Succession => self.shelf.controls(),
        };
        let span = (*width).min(*high - *low);
        let (from, to) = match read.from {
            End::Oldest => (*low, *low + span),
            End::Newest => (*high - span, *high),
        };
        let mut records = self.history.records(log, from + 1..to + 1, PAGE_BYTES)?;
        let bytes: usize = records.iter().map(|(_, record)| record.len()).sum();
        let reached = records.last().filter(|_| bytes >= PAGE_BYTES).map_or(to, |(seq, _)| *seq);
        *width = span * 4;
        match read.from {
            End::Oldest => *low = reached,
            End::Newest if reached < to => {
                *width = (span / 2).min(reached - from).max(1);
                records.clear();
            }
            End::Newest => {
                *high = from;
                records.reverse();
            }
        }
        Ok(records)
    }

    fn parse(&mut self, seq: u64, record: &[u8], log: Filter) -> Result<Stored, HistoryError> {
        if log == Filter::Control {
            self.read_bytes += record.len();
            return self.control(seq, decode(record));
        }
        self.parse_after(seq, record, None)?.ok_or(HistoryError)
    }

    /// `None` if the entry was taken by `after_ms`. Its author and seal are then not looked up.
    fn parse_after(
        &mut self,
        seq: u64,
        record: &[u8],
        after_ms: Option<u64>,
    ) -> Result<Option<Stored>, HistoryError> {
        let is_new = |at_ms| Some(at_ms) > after_ms;
        self.read_bytes += record.len();
        match decode(record) {
            Record::Message(it) => is_new(it.at_ms).then(|| self.message(seq, it)).transpose(),
            Record::Control { .. } => {
                let control = self.record(self.shelf.controls(), seq)?.ok_or(HistoryError)?;
                self.read_bytes += control.len();
                let control: Control = decode(&control);
                is_new(control.at_ms).then(|| self.control(seq, control)).transpose()
            }
        }
    }

    fn message(&mut self, seq: u64, message: Message) -> Result<Stored, HistoryError> {
        let Message { back, at_ms, n, prev, id, version, generation, signature, .. } = message;
        let Added { hash, uptime } = message.added;
        let Author { account, device, epoch } = match message.author {
            Authorship::Named(author) => *self.authors.entry(seq).or_insert(author),
            Authorship::As(distance) => self.author(seq - distance)?,
        };
        let (body, original) = match version {
            v1_entries::VERSION => {
                (Body::Message { generation, ciphertext: message.payload }, None)
            }
            _ => Body::parse(true, &message.payload).map_err(|_| HistoryError)?,
        };
        let chat = self.chat;
        let entry =
            Entry { version, chat, account, device, epoch, n, prev, id, body, original, signature };
        let hints = hints_for(&message.hints, &account, &self.account);
        self.read_bytes += ELIDED_BYTES;
        Ok(Stored {
            seq,
            prev_seq: seq - back,
            at_ms,
            hash,
            entry: Arc::new(entry),
            hints,
            seal: None,
            uptime,
        })
    }

    fn author(&mut self, seq: u64) -> Result<Author, HistoryError> {
        self.known_author(seq).map_or_else(|| self.named_author(seq, self.floor()?), Ok)
    }

    fn known_author(&mut self, seq: u64) -> Option<Author> {
        self.authors.get(&seq).copied().or_else(|| {
            let author = self.recent_authors.get(self.shelf, seq)?;
            Some(*self.authors.entry(seq).or_insert(author))
        })
    }

    /// Reads whom the record at `seq` names. Below the `floor`, a row has that.
    fn named_author(&mut self, seq: u64, floor: u64) -> Result<Author, HistoryError> {
        let author = if seq < floor {
            decode(&self.history.row(author_key(self.shelf, seq).bytes())?.ok_or(HistoryError)?)
        } else {
            match self.record(self.shelf.entries(), seq)?.map(|record| decode(&record)) {
                Some(Record::Message(Message { author: Authorship::Named(it), .. })) => it,
                _ => return Err(HistoryError),
            }
        };
        Ok(*self.authors.entry(seq).or_insert(author))
    }

    fn control(&mut self, seq: u64, control: Control) -> Result<Stored, HistoryError> {
        let position = seal_position(seq, &control.entry.body, &self.account);
        let seal = match position
            .filter(|_| self.attaches_seals)
            .map(|it| self.record(self.shelf.seals(), it))
        {
            // The page is read again anyway, so it goes on, and all its seals are fetched side by side.
            Some(Err(_)) if Fetched::is_wanting() => {
                self.read_bytes += SEAL_BYTES;
                None
            }
            found => found.transpose()?.flatten(),
        };
        self.read_bytes += seal.as_ref().map_or(0, Bytes::len);
        Ok(Stored { seal: seal.map(|seal| decode(&seal)), ..self.unsealed(seq, control) })
    }

    fn unsealed(&self, seq: u64, control: Control) -> Stored {
        let Control { prev_seq, at_ms, entry, hints, hash } = control;
        let hints = hints_for(&hints, &entry.account, &self.account);
        Stored { seq, prev_seq, at_ms, hash, entry, hints, seal: None, uptime: None }
    }

    fn record(&self, log: u64, position: u64) -> Result<Option<Bytes>, HistoryError> {
        // A device may name any place. No log reaches the last one.
        let positions = position..position.saturating_add(1);
        if !self.uses_disk {
            let found = self.history.in_memory(log, positions, 0).pop();
            return found.map(|(_, record)| Some(record)).ok_or(HistoryError);
        }
        let mut found = self.history.records(log, positions, 0)?;
        Ok(found.pop().map(|(_, record)| record))
    }
}
