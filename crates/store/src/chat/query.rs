//! Questions about conversations. Each checks access here, and leaves history to a job.

use std::borrow::Cow;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::{HistoryError, Kv};
use lanternpost_wire::{
    Answer, ChainPlace, ChatId, ChatState, Checked, Checkpoint, Denial, Entry, FactCursor, Filter,
    GroupFacts, HeldBar, MissingChainEnd, Position, Proof, Read, Stored, Tip,
};

use super::device_set::seats;
use super::moving::MovedMessages;
use super::reader::{Reader, receipt};
use super::state::{Access, KeyState, Log, Status, Writer};
use super::{Chats, group};
use crate::keys::Space;
use crate::ledger::record::Ending;
use crate::outcome::MovedCopy;
use crate::{Caller, Outcome, ReadJob};

/// The most missing chain ends in one shard's answer.
const MAX_CHAIN_ENDS: usize = 128;
/// The most digests in a page of a proof, or entries in a page of a chain. Each is a read of history, which may be cold.
const PROOF_PAGE_DIGESTS: usize = 1024;
/// Stands for the `seq` of a chain end that is kept beside the log.
const NO_PLACE: u64 = u64::MAX;

impl Chats {
    pub(crate) fn read(&self, account: &AccountId, read: Read, kv: &Kv) -> Result<ReadJob, Denial> {
        let (log, access) = self.authorise(account, &read.chat, kv)?;
        let (ranges, (_, head)) = (access.ranges(&log), access.head(read.chat, &log));
        let mut reader = Reader::new(kv, &self.authors, read.chat, log.shelf, *account);
        Ok(ReadJob::new(move || {
            let page = reader.page(&read, &ranges, head)?;
            Ok(answer(match read.filter {
                Filter::HistoryCheckpoints => Answer::HistoryCheckpoints(
                    read.chat,
                    page.entries.iter().map(Stored::history_checkpoint).collect(),
                ),
                _ => Answer::Page(page),
            }))
        }))
    }

    /// A member is given every fact and the `bars`, and a past member the facts up to its departure.
    pub(crate) fn group_facts(
        &self,
        account: &AccountId,
        chat: &ChatId,
        (asked, bars): ((FactCursor, Option<u32>), Vec<HeldBar>),
        kv: &Kv,
    ) -> Result<ReadJob, Denial> {
        let (log, access) = self.authorise(account, chat, kv)?;
        let (history, (_, head)) = (kv.history(), access.head(*chat, &log));
        let bars = Some(bars).filter(|it| access.is_member() && !it.is_empty());
        Ok(ReadJob::new(move || {
            let page = group::page(&history, log.shelf, asked, head.seq)?;
            Ok(answer(Answer::GroupFacts(GroupFacts { bars: bars.clone(), ..page })))
        }))
    }

    pub(crate) fn amendments(
        &self,
        account: &AccountId,
        chat: &ChatId,
        after: Option<(u64, AccountId)>,
        kv: &Kv,
    ) -> Result<Answer, Denial> {
        let (log, access) = self.authorise(account, chat, kv)?;
        Ok(Answer::Amendments(group::missed_amendments(chat, &access.ranges(&log), after, kv)))
    }

    pub(crate) fn open(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> Result<ReadJob, Denial> {
        Ok(self.state(chat, who, Some(self.authorise(&who.account, chat, kv)?), kv))
    }

    /// As [`Chats::open`], but a stranger is told of its own attempt number and nothing more.
    pub(crate) fn cancelled(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> ReadJob {
        self.state(chat, who, self.authorise(&who.account, chat, kv).ok(), kv)
    }

    fn state(&self, chat: &ChatId, who: &Caller, found: Option<(Log, Access)>, kv: &Kv) -> ReadJob {
        let (log, access) = found.unwrap_or_default();
        let writer = self.own_writer(chat, who, kv);
        let stale = access.is_member() && log.key != KeyState::Current;
        let member_list = stale.then(|| self.circles.peek(chat, kv)).flatten();
        let reseat = member_list.and_then(|member_list| seats(&member_list.members, kv).ok());
        let (head, tip, attempt) = (access.head(*chat, &log).1, writer.tip, writer.attempt);
        // A send may wait for this answer, so it lists no more than the disks know.
        let floor = kv.floor(log.shelf.entries());
        let is_listed = |seq: &u64| *seq >= floor || *seq == writer.seq;
        let mut places = Vec::from_iter(writer.recent().take_while(is_listed));
        let moved = (writer.seq < floor).then(|| MovedMessages::load(log.shelf, &who.device, kv));
        let last = moved.and_then(|it| it.receipt(&writer).filter(|_| places.pop().is_some()));
        let skipped_at_ms = self.skips.at_ms;
        let mut reader = Reader::new(kv, &self.authors, *chat, log.shelf, who.account);
        ReadJob::new(move || {
            let recent = places.iter().rev().map(|seq| reader.receipt(*seq));
            let recent = recent.chain(last.map(Ok)).collect::<Result<_, _>>()?;
            let may_read = access.is_member_since(log.generation_seq);
            let key = may_read.then(|| reader.entry(log.generation_seq)).transpose()?;
            let (head, head_hash) = (head.seq, head.hash);
            let state =
                ChatState { head, head_hash, tip, attempt, recent, key, reseat, skipped_at_ms };
            Ok(answer(Answer::Chat(Box::new(state))))
        })
    }

    /// Answers a repeated entry whose earlier copy has moved.
    pub(crate) fn find_copy(&self, copy: MovedCopy, kv: &Kv) -> ReadJob {
        let MovedCopy { chat, account, id, places } = copy;
        let shelf = self.logs.peek(&chat, kv).map(|log| log.shelf).unwrap_or_default();
        let mut reader = Reader::new(kv, &self.authors, chat, shelf, account);
        ReadJob::new(move || {
            let receipts = read_all(places.into_iter().map(|seq| reader.receipt(seq)))?;
            let found = receipts.into_iter().find(|it| it.0 == id);
            let denied = || Err(Denial::Malformed("its id is too like an earlier one".into()));
            Ok(found.map_or_else(denied, |(_, saved)| answer(Answer::Saved(saved))))
        })
    }

    /// The caller may name any place, but is told only of its own entries.
    pub(crate) fn earlier_entries(
        &self,
        Position { chat, seq }: Position,
        who: Caller,
        kv: &Kv,
    ) -> Result<ReadJob, Denial> {
        let (log, _) = self.authorise(&who.account, &chat, kv)?;
        let last = self.own_writer(&chat, &who, kv).seq;
        let mut reader = Reader::new(kv, &self.authors, chat, log.shelf, who.account);
        Ok(ReadJob::new(move || {
            let mut recent = Vec::new();
            if seq <= last {
                reader.walk_named_chain(seq, (2, PROOF_PAGE_DIGESTS + 1), |stored| {
                    let is_own = stored.entry.device == who.device;
                    recent.extend((stored.seq < seq).then(|| receipt(stored)));
                    is_own
                })?;
            }
            recent.reverse();
            let (head, head_hash, tip, attempt, key, reseat, skipped_at_ms) = Default::default();
            let state =
                ChatState { head, head_hash, tip, attempt, recent, key, reseat, skipped_at_ms };
            Ok(answer(Answer::Chat(Box::new(state))))
        }))
    }

    /// Until there is a chain end the proof is empty, so someone who has left can't watch a member write.
    /// Only the device's own account is given its latest message instead.
    pub(crate) fn proof(
        &self,
        account: &AccountId,
        (chat, device): (ChatId, DeviceId),
        (after_n, until): (u64, Option<ChainPlace>),
        kv: &Kv,
    ) -> Result<ReadJob, Denial> {
        let (log, _) = self.authorise(account, &chat, kv)?;
        let writer = self.writers.peek(&(chat, device), kv).unwrap_or_default();
        let mut reader = Reader::new(kv, &self.authors, chat, log.shelf, *account);
        let has_cut = matches!(writer.status, Status::ChainEnd { .. });
        if after_n == u64::MAX
            && let Some(cut) = super::group::lost_chain_end(&chat, &device, has_cut, kv)
        {
            let proof = Box::new(Proof { cut: Some(unplaced(cut)), ..Proof::default() });
            return Ok(ReadJob::new(move || Ok(answer(Answer::Proof(proof)))));
        }
        if (writer.account, writer.status) == (*account, Status::Unbarred) {
            let later = writer.tip.n.saturating_sub(after_n);
            let places: Vec<_> = writer.recent().take(later as usize).collect();
            return Ok(ReadJob::new(move || {
                let cut = reader.first_message(places)?;
                Ok(answer(Answer::Proof(Box::new(Proof { digests: Vec::new(), cut, rest: None }))))
            }));
        }
        let nothing = || answer(Answer::Proof(Box::default()));
        let (chain_end_seq, ending) = match writer.status {
            Status::ChainEnd { seq } => (seq, None),
            _ => match Ending::find((&chat, &device), writer.tip, after_n, kv) {
                None => return Ok(ReadJob::new(move || Ok(nothing()))),
                ending => (NO_PLACE, ending),
            },
        };
        let mut at = until.unwrap_or(ChainPlace { seq: writer.seq, tip: writer.tip });
        Ok(ReadJob::new(move || {
            let count = at.tip.n.saturating_sub(after_n).min(PROOF_PAGE_DIGESTS as u64) as usize;
            let (from, mut digests) = (at.seq, Vec::new());
            let visit = |Stored { prev_seq, entry, .. }| {
                // The caller may name any place, but is told only of this device's entries.
                let is_named =
                    || (entry.device, entry.n, entry.hash()) == (device, at.tip.n, at.tip.hash);
                let fits = !digests.is_empty() || until.is_none() || is_named();
                if fits {
                    digests.push(entry.digest());
                    at = ChainPlace {
                        seq: prev_seq,
                        tip: Tip { n: at.tip.n - 1, hash: entry.prev },
                    };
                }
                fits
            };
            match until {
                None => reader.walk_chain(from, (1, count), visit)?,
                Some(_) if from < chain_end_seq => {
                    reader.walk_named_chain(from, (1, count), visit)?
                }
                Some(_) => {}
            }
            if until.is_some() && digests.is_empty() {
                return Ok(nothing());
            }
            digests.reverse();
            let mut cut = match ending {
                Some(ending) => {
                    digests.extend(ending.digests.into_iter().filter(|_| until.is_none()));
                    unplaced(ending.cut)
                }
                None => reader.entry(chain_end_seq)?,
            };
            cut.hints.clear();
            let rest = Some(at).filter(|at| at.tip.n > after_n);
            Ok(answer(Answer::Proof(Box::new(Proof { digests, cut: Some(cut), rest }))))
        }))
    }

    pub(crate) fn missing_chain_ends(&self, who: &Caller, kv: &Kv) -> Vec<MissingChainEnd> {
        let uncut = Space::Uncut.of(who.account).page(kv, None, MAX_CHAIN_ENDS).into_iter();
        let cuts = uncut.flat_map(|(mut rest, _)| {
            let (device, chat) = (DeviceId(rest.take()), ChatId(rest.take()));
            let repeats = super::group::cuts_to_repeat(&chat, who, kv);
            let mut due = Vec::from_iter(repeats.map(|(device, fact)| (device, Some(fact))));
            // Its own chain end comes last, since the others are due only until then.
            if due.is_empty() {
                due.push((device, super::device_set::last_fact(&who.account, &chat, &device, kv)));
            }
            let own = self.own_writer(&chat, who, kv);
            due.into_iter().map(move |(device, last_fact)| {
                let tip = self.own_writer(&chat, &Caller { device, ..*who }, kv).tip;
                MissingChainEnd {
                    chat,
                    device,
                    tip,
                    own_tip: own.tip,
                    attempt: own.attempt,
                    last_fact,
                }
            })
        });
        cuts.take(MAX_CHAIN_ENDS).collect()
    }

    /// Says which of `checkpoints` the log has. To a stranger it has none.
    pub(crate) fn check(
        &self,
        account: &AccountId,
        chat: &ChatId,
        checkpoints: Vec<Checkpoint>,
        restores: u64,
        kv: &Kv,
    ) -> ReadJob {
        let (log, access) = self.authorise(account, chat, kv).unwrap_or_default();
        let (ranges, (_, head)) = (access.ranges(&log), access.head(*chat, &log));
        let head = head.end();
        let reader = Reader::new(kv, &self.authors, *chat, log.shelf, *account);
        let next = self.skips.place_after((log.seq, log.index), restores);
        let (is_member, has_skipped) = (access.is_member(), self.skips.at_ms.is_some());
        ReadJob::new(move || {
            let (mut held, mut skipped) = (Vec::new(), Vec::new());
            let may_read = |it: &Checkpoint| ranges.iter().any(|range| range.contains(&it.seq));
            let hash = |it: &Checkpoint| (may_read(it) && *it != head).then(|| reader.hash(it.seq));
            let hashes = read_all(checkpoints.iter().map(|it| hash(it).transpose()))?;
            for (it, found) in checkpoints.into_iter().zip(hashes) {
                held.push(it == head || found == Some(Some(it.hash)));
                skipped.push(match may_read(&it) {
                    true => found == Some(None),
                    false if is_member && it.seq > head.seq => it.seq < next,
                    // The truth would tell how much is written while the account is out.
                    false => has_skipped,
                });
            }
            Ok(answer(Answer::Checked(Checked { head, held, skipped: Some(skipped) })))
        })
    }

    /// Whether the account may read any message that carries the file.
    pub(crate) fn may_read_file(
        &self,
        account: &AccountId,
        chat: &ChatId,
        file: &crate::files::File,
        kv: &Kv,
    ) -> bool {
        let (log, access) = self.authorise(account, chat, kv).unwrap_or_default();
        access.ranges(&log).iter().any(|range| file.is_sent_within(range, kv))
    }

    fn authorise(
        &self,
        account: &AccountId,
        chat: &ChatId,
        kv: &Kv,
    ) -> Result<(Log, Access), Denial> {
        // Anyone can work out a one-to-one conversation's id, so a stranger is told nothing more.
        let access = Access::key(account, chat).get(kv).ok_or(Denial::NoSuchChat)?;
        Ok((*self.logs.peek(chat, kv).ok_or(Denial::NoSuchChat)?, access))
    }

    fn own_writer(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> Cow<'_, Writer> {
        let writer = self.writers.peek(&(*chat, who.device), kv);
        writer.filter(|writer| writer.account == who.account).unwrap_or_default()
    }
}

/// Goes on after a failure, so that whatever the reads lack of old history is fetched side by side.
fn read_all<T>(
    reads: impl Iterator<Item = Result<T, HistoryError>>,
) -> Result<Vec<T>, HistoryError> {
    Vec::from_iter(reads).into_iter().collect()
}

/// A chain end that the log has lost.
fn unplaced(cut: Entry) -> Stored {
    let (prev_seq, at_ms, hash, hints, seal, uptime) = Default::default();
    Stored { seq: NO_PLACE, prev_seq, at_ms, hash, entry: cut.into(), hints, seal, uptime }
}

fn answer(answer: Answer) -> crate::Reply {
    Ok(Outcome::Answer(answer))
}
