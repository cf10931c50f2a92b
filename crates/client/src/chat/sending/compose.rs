//! Turns a job into a signed entry, or says what stands in the way (K4, D3).

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Seal, Secret, Signature};
use lanternpost_group::Signer;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    AMENDS_VERSION, Amending, Amends, Append, Body, ChatId, Denial, ENTRY_VERSION, Entry, LogHash,
    Read, Request, RosterEntry, Tip,
};

use super::Sender;
use super::job::{Draft, Task};
use super::names::names;
use super::outbox::{Namesake, RekeyTurn};
use crate::api::content::{Amendment, has_mention, has_picture, is_app_note, is_quiet};
use crate::calls::{Lane, ProofStep, Purpose};
use crate::chat::calls;
use crate::chat::common::facts::{self, Author, AuthorStatus, Safety};
use crate::chat::common::tables::Table;
use crate::chat::common::watchers::Topic;
use crate::chat::keys::cipher::{Channel, Ratchet, Sequel};
use crate::chat::keys::generation::NoKey;
use crate::chat::membership::Warrant;
use crate::chat::receiving::fetch::newest;
use crate::chat::repair::keys::{KeyChore, KeyNews, KeyRequest};
use crate::chat::shared::Mail;
use crate::chat::wait::{Wait, Waiter};
use crate::error::refusal;
use crate::{Content, Ctx, Error};

const MAX_ASK_RETRY_MS: u64 = 400;

/// Why a job is not sent now.
pub enum Stop {
    /// Something has been asked for, or will arrive.
    Wait,
    /// A new generation must come first.
    Rekey,
    /// What it was to bring about is so already.
    Needless,
    Denied(Error),
}

impl From<Denial> for Stop {
    fn from(denial: Denial) -> Self {
        Self::Denied(refusal(&denial))
    }
}

/// An entry's body, and the seals that travel beside it.
pub type Parts = (Body, Vec<(AccountId, Seal)>);

/// Something that only the store can say.
pub enum Question {
    State,
    Records,
    /// What this device's message at this `seq` says.
    OwnText(u64),
    Register(Vec<AccountId>),
    /// Whether this out device's change of members leads to its chain end.
    Proof(Author, Tip),
}

impl Sender<'_> {
    /// The draft of the job at `index` that follows `after`.
    pub(super) fn compose(
        &mut self,
        cx: &mut Ctx,
        index: usize,
        after: Tip,
    ) -> Result<Draft, Stop> {
        let (chat, job) = (self.chat, &self.outbox.jobs[index]);
        let (account, device, id) = (cx.me().account, cx.me().device, job.id);
        // A removal must be able to end its device's chain everywhere.
        if self.log.stop.is_some() && !matches!(job.task, Task::ChainEnd { .. }) {
            return Err(Stop::Denied(Error::Upgrade));
        }
        if job.commands.first().copied().is_some_and(|it| self.awaits_namesake_note(cx, it)) {
            return Err(Stop::Wait);
        }
        let job = &self.outbox.jobs[index];
        let n = after.n.saturating_add(1);
        let epoch = facts::own_epoch(cx).ok_or(Stop::Wait)?;
        let (mut generation, mut hints) = (self.generation(cx), Vec::new());
        let mut group_facts = Vec::new();
        let run =
            (job.is_message() && !facts::plays_thief(cx)).then(|| cx.sender_sessions.sending());
        let (body, seals) = match job.task.clone() {
            Task::Message { envelope, .. } => {
                let key;
                (generation, key) = self.message_key(cx, index)?;
                let is_member = |it| self.members.roster.is_member(it);
                if has_picture(&envelope) && self.shared.blocked.iter().any(is_member) {
                    let why = "a blocked account has joined this chat".into();
                    return Err(Stop::Denied(Error::Unavailable(why)));
                }
                let fits = |draft: &&Draft| {
                    draft.generation == generation && draft.append.entry.prev == after.hash
                };
                if let Some(draft) = self.outbox.jobs[index].drafts.iter().find(fits) {
                    // The store may have lost the messages that its hints named. They aren't signed.
                    let mut draft = draft.clone();
                    draft.append.hints =
                        self.shared.last_sent.hints(cx, &self.members.roster, chat);
                    draft.append.run = run;
                    let task = &self.outbox.jobs[index].task;
                    draft.append.amends = self.amends(cx, task, &draft.append.entry);
                    if self.log.understood.is_some() {
                        draft.append.key_record = self.landmark(cx, generation);
                    }
                    return Ok(draft);
                }
                let root = facts::root_at(cx, account, epoch).ok_or(Stop::Wait)?;
                let (channel, at) = (Channel { chat, generation }, Ratchet { root, device, n, id });
                let sequel = self.sequel(cx, index, after, generation);
                let plaintext = sequel.map_or(envelope.clone(), |it| it.wrap(&envelope).into());
                let ciphertext = channel.encrypt(&key, &at, &plaintext, &mut cx.rng);
                hints = self.shared.last_sent.hints(cx, &self.members.roster, chat);
                (Body::Message { generation, ciphertext }, Vec::new())
            }
            Task::ChainEnd { device, tip, last_fact } => {
                (Body::ChainEnd { device, tip, last_fact }, Vec::new())
            }
            Task::Rekey { over } | Task::Renew { over }
                if self.members.roster.generation > over =>
            {
                return Err(Stop::Needless);
            }
            Task::Renew { .. } => self.renew(cx, &mut group_facts)?,
            Task::Rekey { .. } | Task::Vouch(_) => self.rekey(cx, &mut group_facts)?,
            Task::Change(group_request) => self.change(
                cx,
                (index, &group_request),
                Signer { account, device, epoch },
                &mut group_facts,
            )?,
            Task::KeyRepair(KeyChore::Ask(channel)) => self.key_request(cx, channel)?,
            Task::KeyRepair(KeyChore::Answer(request, key)) => {
                self.key_answer(cx, request, &key)?
            }
        };
        let (version, prev, signature) = (ENTRY_VERSION, after.hash, Signature::default());
        let mut entry = Entry {
            version,
            chat,
            account,
            device,
            epoch,
            n,
            prev,
            id,
            body,
            original: None,
            signature,
        };
        let is_keyed = matches!(entry.body, Body::Message { .. } | Body::Key(_));
        let key_record = if is_keyed { self.landmark(cx, generation) } else { LogHash::default() };
        if cx.session.versions.agreed() == lanternpost_wire::next::VERSION
            && let Task::Message { envelope, .. } = &self.outbox.jobs[index].task
        {
            lanternpost_wire::next::rewrite(&mut entry, &envelope[Content::OVERHEAD_BYTES..]);
        }
        let tip = entry.sign(&cx.me().signing);
        let read_to = matches!(entry.body, Body::Group { .. }).then(|| self.log.control_reach());
        let task = &self.outbox.jobs[index].task;
        let is_quiet = self.quietness(task);
        let amends = self.amends(cx, task, &entry);
        let (attempt, entry, file) = (0, Arc::new(entry), task.file());
        let append = Append {
            attempt,
            entry,
            seals,
            hints,
            key_record,
            run,
            is_quiet,
            read_to,
            file,
            amends,
        };
        let coverage = self.shared.last_sent.coverage(&cx.db, &self.members.roster);
        Ok(Draft { append, facts: group_facts, tip, generation, coverage })
    }

    /// See [`Append::amends`]. The store learns nothing of an edit that no one can miss.
    fn amends(&self, cx: &Ctx, task: &Task, entry: &Entry) -> Option<Box<Amending>> {
        let Task::Message { envelope, .. } = task else { return None };
        if !is_quiet(envelope) || cx.session.versions.agreed() < AMENDS_VERSION {
            return None;
        }
        let changed_seq = self.members.roster.facts()?.listing.changed_seq;
        let barred = &self.outbox.store.barred;
        let is_due =
            |it: &Amendment| !it.is_reaction && (it.on < changed_seq || !barred.is_empty());
        let notice = Amendment::of(envelope).filter(is_due).and_then(|it| {
            let target = (it.on, Amendment::target_id(envelope)?);
            Some(Amends::sign(entry, target, it.is_deletion, &cx.me().signing))
        });
        Some(Amending::new(notice, barred).into())
    }

    /// See [`Append::is_quiet`]. With only one reader, to say that there is a mention would say of whom.
    fn quietness(&self, task: &Task) -> Option<bool> {
        let (Task::Message { envelope, .. }, roster) = (task, &self.members.roster) else {
            return None;
        };
        let is_to_self =
            || !roster.is_group() && roster.members().is_some_and(|it| it.list.len() == 1);
        if is_quiet(envelope) || is_app_note(envelope) && is_to_self() {
            return Some(true);
        }
        let has_readers = || roster.members().is_some_and(|it| it.list.len() > 2);
        (roster.is_group() && has_mention(envelope) && has_readers()).then_some(false)
    }

    /// What a group's message under `generation` says of the one before it. That may be too early,
    /// and must never be too late.
    fn sequel(&mut self, cx: &Ctx, index: usize, after: Tip, generation: u64) -> Option<Sequel> {
        if !self.members.roster.is_group() {
            return None;
        }
        let ahead = self.outbox.jobs.iter().take(index).next_back().filter(|it| it.is_message());
        let draft = ahead.and_then(|job| job.drafts.iter().find(|it| it.tip == after));
        let [live, older] = Lane::BOTH.map(|lane| self.chains.get(&cx.db, cx.me().device, lane));
        let chain = if live.generation > 0 { live } else { older };
        let last = match draft {
            Some(draft) => draft.generation,
            // A rebuilt device may have yet to read its last message.
            None if self.log.last_sent > chain.seq => match self.members.roster.seq {
                seq if seq < self.log.last_sent => self.members.roster.generation,
                _ => {
                    return self
                        .members
                        .last_fact_by(&cx.db, self.log.last_sent)
                        .map(Sequel::AfterFact);
                }
            },
            None if chain.tip.n < after.n || chain.tip == after => chain.generation,
            None => return None,
        };
        if last == generation {
            return Some(Sequel::InGeneration);
        }
        let seq = self
            .members
            .record(&cx.db, last)
            .filter(|_| last <= self.members.roster.generation)?
            .seq;
        self.members.last_fact_by(&cx.db, seq).map(Sequel::AfterFact)
    }

    /// Whether the note that this group shares its title may yet be saved first.
    fn awaits_namesake_note(&mut self, cx: &Ctx, command: crate::CommandId) -> bool {
        let Some(&Namesake { older, until_ms }) = self.outbox.namesakes.get(&command) else {
            return false;
        };
        let is_saved =
            cx.db.get::<ChatId>(&Table::Namesakes.of(older).bytes(&self.chat.0)).is_some();
        if is_saved || until_ms.is_some_and(|it| self.alarm.is_due(cx, it)) {
            self.outbox.namesakes.remove(&command);
            return false;
        }
        let me = cx.me().account;
        self.shared.watchers.watch(self.chat, Topic::Advanced(ChatId::direct(&me, &me)));
        true
    }

    /// The last entry that a sender under `generation` must have understood.
    fn landmark(&self, cx: &Ctx, generation: u64) -> LogHash {
        // A record that has just been sent is not known yet, but the chain ties its messages to it.
        let is_verified = generation <= self.members.roster.generation;
        let record = self.members.record(&cx.db, generation).filter(|_| is_verified);
        record.map_or_else(LogHash::default, |record| {
            let later = self.log.understood.filter(|(seq, _)| *seq > record.seq);
            LogHash::of(&later.map_or(record.hash, |(_, hash)| hash))
        })
    }

    /// The generation and key under which the message at `index` may be sealed now.
    fn message_key(&mut self, cx: &mut Ctx, index: usize) -> Result<(u64, Secret), Stop> {
        if !self.shared.may_send {
            self.shared.watchers.watch(self.chat, Topic::MaySend);
            return Err(Stop::Wait);
        }
        let job = &self.outbox.jobs[index];
        if job.task.may_be_repeat() || job.maybe {
            self.check_unsaved(cx, index)?;
            self.check_not_lost(cx, index)?;
        }
        match self.outbox.ahead.clone() {
            Some(ahead) => Ok(ahead),
            None => Ok((self.members.roster.generation, self.sending_key(cx)?)),
        }
    }

    /// Stops unless the members are known, verified, and include this account.
    pub(super) fn check_members(&mut self, cx: &mut Ctx) -> Result<(), Stop> {
        let (me, roster) = (cx.me().account, &self.members.roster);
        if let Some(fault) = &self.members.exchange.fault {
            self.outbox.obstacle = fault.clone();
        }
        match self.holds.get(Waiter::Roster(self.chat)).map(|hold| hold.wait) {
            Some(Wait::Record) => return Err(self.ask(cx, Question::Records)),
            None if !self.members.is_behind() => {}
            _ => return Err(Stop::Wait),
        }
        if roster.facts().is_some_and(|it| !it.listing.is_in() && it.state.is_member(&me))
            && roster.is_absent_before(&me, u64::MAX)
        {
            self.outbox.obstacle = Error::refused(
                "a restore of the cluster lost your place in this group; that ends once the account that added you is back, or an admin adds you again",
            );
            return Err(Stop::Wait);
        }
        if roster.awaits_seat(&me) {
            let has_all = self.log.has_control(self.log.head.max(roster.listed_to()));
            return if has_all { Ok(()) } else { Err(self.ask(cx, Question::Records)) };
        }
        if roster.facts().is_some() && !roster.is_member(&me) {
            return Err(self.deny_if_current(cx, Denial::NotInChat));
        }
        if roster.generation < self.outbox.store_generation
            || roster.generation == 0 && self.log.head > 0
        {
            return Err(self.ask(cx, Question::Records));
        }
        if roster.generation == 0 && self.outbox.founding.is_some() {
            return Err(Stop::Rekey);
        }
        if !roster.is_member(&me) {
            // The account may have been added since.
            return Err(self.ask(cx, Question::State));
        }
        Ok(())
    }

    /// The key for a signal, which must be as safe as a message's. It has a stale one replaced.
    pub fn signal_key(&mut self, cx: &mut Ctx) -> Result<Secret, Stop> {
        let key = match self.may_be_stale(cx) {
            true if self.log.stale_seq > self.members.roster.seq => Err(Stop::Rekey),
            true => Err(Stop::Wait),
            false => self.sending_key(cx),
        };
        // Any other job writes the record by itself.
        if matches!(key, Err(Stop::Rekey)) && self.outbox.jobs.is_empty() {
            self.add_chore(cx, Task::Rekey { over: self.members.roster.generation });
        }
        key
    }

    /// The current generation's key, if this device may send under it.
    fn sending_key(&mut self, cx: &mut Ctx) -> Result<Secret, Stop> {
        self.check_members(cx)?;
        if self.outbox.store.turn != RekeyTurn::Unknown
            || self.members.roster.is_outdated()
            || !self.members.roster.is_seated(&cx.me().account)
        {
            return Err(Stop::Rekey);
        }
        if self.may_be_stale(cx) && !self.outbox.store.opened && !facts::plays_thief(cx) {
            return Err(self.ask(cx, Question::State));
        }
        let own_facts = cx.journal(&cx.me().account).map_or(0, |journal| journal.len());
        if self.members.safe_with_own_facts != Some(own_facts) && !facts::plays_thief(cx) {
            self.check_key_is_safe(cx)?;
            self.members.safe_with_own_facts = Some(own_facts);
            for seat in &self.members.roster.seats {
                self.shared.watchers.watch(self.chat, Topic::Facts(seat.account));
            }
        }
        self.keys.get(cx, self.members.roster.generation).map_err(|why| match why {
            NoKey::Fact => self.await_facts(cx, cx.me().account),
            NoKey::Record | NoKey::Junk => Stop::Rekey,
        })
    }

    /// The store would refuse a message under a replaced key, but a node would have seen it.
    fn may_be_stale(&self, cx: &Ctx) -> bool {
        let (shared, log) = (&*self.shared, &*self.log);
        let is_current = shared.listing.is_complete()
            && log.is_caught_up()
            && log.checkpoints.are_sure()
            && !self.holds.contains(Waiter::Roster(self.chat));
        let is_returning =
            shared.doubts_keys_until_ms.is_some() || !cx.catch_up.has_ever_caught_up();
        log.stale_seq > self.members.roster.seq
            || !log.has_control(log.muted_head)
            || shared.doubts_keys_until_ms > Some(cx.now_ms) && !is_current
            || is_returning && !(shared.listing.has_heard() && log.is_read(Lane::Live))
    }

    /// Stops if a device that is out may know the current generation's key (D3).
    fn check_key_is_safe(&mut self, cx: &mut Ctx) -> Result<(), Stop> {
        if !self.outbox.awaited.is_empty() {
            return Err(Stop::Wait);
        }
        for seat in self.members.roster.seats.clone() {
            match facts::safety(cx, seat.account, seat.epoch) {
                Safety::Safe | Safety::NoFacts => {}
                Safety::Unknown => _ = self.await_facts(cx, seat.account),
                Safety::Unsafe => return Err(Stop::Rekey),
                Safety::Upgrade => return Err(self.stop_for_upgrade(cx, seat.account)),
            }
        }
        if !self.outbox.awaited.is_empty() {
            // The lost change may be a removal, so no earlier epoch will do.
            if std::mem::replace(&mut self.outbox.store.asked_of_seats, true) {
                self.outbox.obstacle = Error::refused(format!(
                    "the cluster lacks the latest keys of {}; that ends once that account connects or is recovered",
                    names(cx, &Vec::from_iter(self.outbox.awaited.iter().copied()))
                ));
            }
            return Err(Stop::Wait);
        }
        let seated = self.members.roster.accounts.clone();
        // An out device may have chosen the key, whatever epochs it seated.
        let generation = self.members.roster.generation;
        let author = self.members.record(&cx.db, generation).map(|row| row.author.status(cx));
        if author != Some(AuthorStatus::Member)
            || self.members.doubt(cx, self.chains, Warrant::Proof).is_some()
            || !self.members.outsiders(&cx.db, seated.iter().copied()).is_empty()
            || self.repair.overtaken.is_spent(&cx.db, generation)
            || self.may_reuse_numbers(cx)?
        {
            return Err(Stop::Rekey);
        }
        Ok(())
    }

    /// Whether the store may have lost messages of this device's that its cache knows nothing of.
    /// Readers would take new ones under the same key and numbers for those.
    fn may_reuse_numbers(&mut self, cx: &mut Ctx) -> Result<bool, Stop> {
        let read = self.chains.end_of(&cx.db, cx.me().device);
        match self.shared.last_sent.latest(&cx.db, self.chat).filter(|sent| *sent > read) {
            _ if self.log.has_rekeyed => Ok(false),
            _ if cx.sender_sessions.has_found_a_copy() || self.log.has_lost_own => Ok(true),
            Some(sent) if self.outbox.store.opened => Ok(sent > self.outbox.store.own_seq),
            Some(_) => Err(self.ask(cx, Question::State)),
            None => Ok(false),
        }
    }

    fn key_request(&mut self, cx: &mut Ctx, channel: Channel) -> Result<Parts, Stop> {
        let Channel { chat: group, generation } = channel;
        if group != self.chat {
            self.check_members(cx)?;
        }
        let Some(&epoch) = self.outbox.store.epochs.get(&cx.me().account) else {
            return Err(self.ask(cx, Question::State));
        };
        let body = match group == self.chat {
            true => Body::KeyRequest { generation, epoch },
            false => Body::GroupKeyRequest { group, generation, epoch },
        };
        Ok((body, Vec::new()))
    }

    /// Seals `key` to the asker's epoch, if that is safe and no one else has answered (K7).
    fn key_answer(
        &mut self,
        cx: &mut Ctx,
        request: KeyRequest,
        key: &Secret,
    ) -> Result<Parts, Stop> {
        let KeyRequest { channel: channel @ Channel { chat: group, generation }, account, epoch } =
            request;
        let is_due = group != self.chat
            || self.repair.keys.is_unanswered(&request)
                && self.members.roster.are_members([account, cx.me().account])
                && self.members.doubt(cx, self.chains, Warrant::Proof).is_none();
        let seat = self.members.roster.seats.iter().find(|seat| seat.account == account);
        if is_due && seat.is_some_and(|seat| is_unknown(cx, seat)) {
            return Err(self.await_facts(cx, account));
        }
        let to = match facts::safety(cx, account, epoch) {
            Safety::NoFacts | Safety::Unknown if is_due => {
                return Err(self.await_facts(cx, account));
            }
            Safety::Safe if is_due => facts::epoch_key(cx, account, epoch),
            _ => None,
        };
        let Some(to) = to else {
            self.shared.mail.push_back(Mail::KeyNews(KeyNews::Declined(request)));
            return Err(Stop::Needless);
        };
        let body = match group == self.chat {
            true => Body::KeyRepair { generation, account, epoch },
            false => Body::GroupKeyRepair { group, generation, account, epoch },
        };
        Ok((body, vec![(account, channel.seal(key, &to, &mut cx.rng))]))
    }

    /// Puts a question to the store, unless one is open or was asked a moment ago.
    pub(super) fn ask(&mut self, cx: &mut Ctx, question: Question) -> Stop {
        if self.outbox.asking
            || self.fetch.is_reading_control()
            || !self.alarm.is_due(cx, self.outbox.ask_retry.due_ms)
        {
            return Stop::Wait;
        }
        self.outbox.ask_retry.back_off(cx, 3, MAX_ASK_RETRY_MS);
        self.outbox.asking = !matches!(question, Question::Records);
        let chat = self.chat;
        match question {
            Question::Records => self.want_records(),
            Question::State => calls::open(cx, self.log, true),
            Question::Proof(of, change) => calls::prove(
                cx,
                self.log,
                None,
                ProofStep::first(chat, of.account, of.device, change),
            ),
            Question::OwnText(seq) => {
                let read = Read { after: seq.saturating_sub(1), ..newest(chat, seq) };
                calls::call(cx, self.log, Purpose::OwnText, Request::Read(read))
            }
            Question::Register(accounts) => {
                calls::call(cx, self.log, Purpose::Register, Request::Register { chat, accounts })
            }
        }
        Stop::Wait
    }

    /// A store that lied may have shown the fact of a later version, so it is asked once more (J2).
    pub(super) fn stop_for_upgrade(&mut self, cx: &mut Ctx, account: AccountId) -> Stop {
        if !self.outbox.store.asked_of_version.insert(account) {
            return Stop::Denied(Error::Upgrade);
        }
        self.outbox.obstacle = Error::Upgrade;
        self.await_facts(cx, account)
    }

    /// Fetches `account`'s facts, unless that is under way.
    pub(super) fn await_facts(&mut self, cx: &mut Ctx, account: AccountId) -> Stop {
        if self.outbox.awaited.insert(account) {
            cx.want_facts(account);
            self.shared.watchers.watch(self.chat, Topic::Facts(account));
        }
        Stop::Wait
    }
}

/// An empty message, which asks the store whether this device is to write the next key record. It
/// is sent only when the store is certain to refuse it.
pub fn bid(generation: u64) -> Parts {
    (Body::Message { generation, ciphertext: Bytes::new() }, Vec::new())
}

/// Whether a seat's epoch may follow a removal that this device has not heard of. The store could then
/// have its key handed on to an older epoch, which looks safe here (D3).
pub(super) fn is_unknown(cx: &mut Ctx, seat: &RosterEntry) -> bool {
    matches!(facts::safety(cx, seat.account, seat.epoch), Safety::NoFacts | Safety::Unknown)
}
