//! Questions about conversations. Each checks access here, and leaves history to a job.

use std::borrow::Cow;

use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_replica::Kv;
use lanternpost_wire::{
    Answer, ChatId, ChatState, Checked, Checkpoint, Denial, MissingCut, Proof, Read,
};

use super::Chats;
use super::reader::Reader;
use super::standing::seats;
use super::state::{Access, KeyState, Log, Status, Writer};
use crate::keys::Space;
use crate::{Caller, Outcome, ReadJob};

/// The most missing cuts in one shard's answer.
const MAX_CUTS: usize = 128;
/// The most digests in a proof. They fit a frame, beside the cut.
const MAX_PROOF_DIGESTS: usize = 120_000;

impl Chats {
    pub(crate) fn read(&self, account: &AccountId, read: Read, kv: &Kv) -> Result<ReadJob, Denial> {
        let (log, access) = self.authorise(account, &read.chat, kv)?;
        let (ranges, (_, head)) = (access.ranges(&log), access.head(read.chat, &log));
        let mut reader = Reader::new(kv, &self.authors, read.chat, log.shelf, *account);
        Ok(ReadJob::new(move || Ok(answer(Answer::Page(reader.page(&read, &ranges, head)?)))))
    }

    pub(crate) fn open(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> Result<ReadJob, Denial> {
        Ok(self.state(chat, who, Some(self.authorise(&who.account, chat, kv)?), kv))
    }

    /// As [`Chats::open`], but a stranger is told of its own attempt number and nothing more.
    pub(crate) fn fenced(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> ReadJob {
        self.state(chat, who, self.authorise(&who.account, chat, kv).ok(), kv)
    }

    fn state(&self, chat: &ChatId, who: &Caller, found: Option<(Log, Access)>, kv: &Kv) -> ReadJob {
        let (log, access) = found.unwrap_or_default();
        let writer = self.own_writer(chat, who, kv);
        let stale = access.is_member() && log.key != KeyState::Current;
        let circle = stale.then(|| self.circles.peek(chat, kv)).flatten();
        let reseat = circle.and_then(|circle| seats(&circle.members, kv).ok());
        let (head, tip, attempt) = (access.head(*chat, &log).1, writer.tip, writer.attempt);
        let places: Vec<_> = writer.recent().collect();
        let mut reader = Reader::new(kv, &self.authors, *chat, log.shelf, who.account);
        ReadJob::new(move || {
            let recent = places.iter().rev().map(|seq| reader.receipt(*seq));
            let recent = recent.collect::<Result<_, _>>()?;
            let key = access.is_member().then(|| reader.entry(log.generation_seq)).transpose()?;
            let (head, head_hash) = (head.seq, head.hash);
            let state = ChatState { head, head_hash, tip, attempt, recent, key, reseat };
            Ok(answer(Answer::Chat(Box::new(state))))
        })
    }

    /// Until there is a cut the proof is empty, so someone who has left can't watch a member write.
    /// Only the device's own account is given its latest message instead.
    pub(crate) fn proof(
        &self,
        account: &AccountId,
        (chat, device): (ChatId, DeviceId),
        after_n: u64,
        kv: &Kv,
    ) -> Result<ReadJob, Denial> {
        let (log, _) = self.authorise(account, &chat, kv)?;
        let writer = self.writers.peek(&(chat, device), kv).unwrap_or_default();
        let mut reader = Reader::new(kv, &self.authors, chat, log.shelf, *account);
        if (writer.account, writer.status) == (*account, Status::Unbarred) {
            let later = writer.tip.n.saturating_sub(after_n);
            let places: Vec<_> = writer.recent().take(later as usize).collect();
            return Ok(ReadJob::new(move || {
                let cut = reader.first_message(places)?;
                Ok(answer(Answer::Proof(Box::new(Proof { digests: Vec::new(), cut }))))
            }));
        }
        let (count, cut_seq) = match writer.status {
            Status::Cut { seq } => (writer.tip.n.saturating_sub(after_n), Some(seq)),
            _ => (0, None),
        };
        Denial::check_limit("a proof's number of entries", count as usize, MAX_PROOF_DIGESTS)?;
        let mut seq = writer.seq;
        Ok(ReadJob::new(move || {
            let mut digests = Vec::new();
            for _ in 0..count {
                let stored = reader.entry(seq)?;
                digests.push(stored.entry.digest());
                seq = stored.prev_seq;
            }
            digests.reverse();
            let mut cut = cut_seq.map(|seq| reader.entry(seq)).transpose()?;
            cut.iter_mut().for_each(|cut| cut.hints.clear());
            Ok(answer(Answer::Proof(Box::new(Proof { digests, cut }))))
        }))
    }

    pub(crate) fn missing_cuts(&self, who: &Caller, kv: &Kv) -> Vec<MissingCut> {
        let uncut = Space::Uncut.of(who.account).page(kv, None, MAX_CUTS).into_iter();
        let cuts = uncut.map(|(mut rest, _)| {
            let (device, chat) = (DeviceId(rest.take()), ChatId(rest.take()));
            let tip = self.own_writer(&chat, &Caller { device, ..*who }, kv).tip;
            let own = self.own_writer(&chat, who, kv);
            MissingCut { chat, device, tip, own_tip: own.tip, attempt: own.attempt }
        });
        cuts.collect()
    }

    /// Says which of `checkpoints` the log has. To a stranger it has none.
    pub(crate) fn check(
        &self,
        account: &AccountId,
        chat: &ChatId,
        checkpoints: Vec<Checkpoint>,
        kv: &Kv,
    ) -> ReadJob {
        let (log, access) = self.authorise(account, chat, kv).unwrap_or_default();
        let (ranges, (_, head)) = (access.ranges(&log), access.head(*chat, &log));
        let head = head.end();
        let reader = Reader::new(kv, &self.authors, *chat, log.shelf, *account);
        ReadJob::new(move || {
            let holds = |it: Checkpoint| {
                let is_readable = ranges.iter().any(|range| range.contains(&it.seq));
                Ok(it == head || is_readable && reader.hash(it.seq)? == Some(it.hash))
            };
            let held = checkpoints.into_iter().map(holds).collect::<Result<_, _>>()?;
            Ok(answer(Answer::Checked(Checked { head, held })))
        })
    }

    fn authorise(
        &self,
        account: &AccountId,
        chat: &ChatId,
        kv: &Kv,
    ) -> Result<(Log, Access), Denial> {
        let log = self.logs.peek(chat, kv).ok_or(Denial::NoSuchChat)?;
        Ok((*log, Access::key(account, chat).get(kv).ok_or(Denial::NotInChat)?))
    }

    fn own_writer(&self, chat: &ChatId, who: &Caller, kv: &Kv) -> Cow<'_, Writer> {
        let writer = self.writers.peek(&(*chat, who.device), kv);
        writer.filter(|writer| writer.account == who.account).unwrap_or_default()
    }
}

fn answer(answer: Answer) -> crate::Reply {
    Ok(Outcome::Answer(answer))
}
