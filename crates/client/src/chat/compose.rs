//! Turns a job into a signed entry, or says what stands in the way (K4, D3).

use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Seal, Secret, Signature};
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{Append, Body, ChatId, Denial, ENTRY_VERSION, Entry, Request, Tip};

use super::answer::refusal;
use super::chain::ChainId;
use super::cipher::{Channel, Ratchet};
use super::cut::ProofStep;
use super::facts::{self, Author, Safety, Standing};
use super::generation::{Generation, NoKey};
use super::held::Waiter;
use super::job::{Draft, Task};
use super::log::Lane;
use super::outbox::{Outbox, Turn};
use super::{Chats, Tag};
use crate::{Ctx, Error};

const MAX_ASK_RETRY_MS: u64 = 400;

/// Why a job is not sent now.
pub(super) enum Stop {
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
pub(super) type Parts = (Body, Vec<(AccountId, Seal)>);

/// Something that only the store can say.
pub(super) enum Question {
    State,
    Records,
    Register(Vec<AccountId>),
    /// Whether this out device's change of members leads to its cut.
    Proof(Author, Tip),
}

impl Chats {
    /// The draft of the job at `index` that follows `after`.
    pub(super) fn compose(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        index: usize,
        after: Tip,
    ) -> Result<Draft, Stop> {
        let (chat, job) = (outbox.chat, &outbox.jobs[index]);
        let (id, task) = (job.id, job.task.clone());
        let (account, device) = (cx.me().account, cx.me().device);
        let n = after.n.saturating_add(1);
        let epoch = facts::own_epoch(cx).ok_or(Stop::Wait)?;
        let roster = self.rosters.get(&cx.db, chat);
        let (mut generation, cohort) = (roster.generation, roster.cohort);
        let mut hints = Vec::new();
        let (body, seals) = match task {
            Task::Cut { device, tip } => (Body::Cut { device, tip }, Vec::new()),
            Task::Message { envelope, keyed } => {
                if !self.recall.allows_sending {
                    return Err(Stop::Wait);
                }
                if keyed || job.maybe {
                    self.check_unsaved(cx, chat, id)?;
                }
                self.doubts.check(outbox)?;
                let key;
                (generation, key) = match outbox.ahead.clone() {
                    Some(ahead) => ahead,
                    None => (generation, self.sending_key(cx, outbox)?),
                };
                let fits = |draft: &&Draft| {
                    draft.generation == generation && draft.append.entry.prev == after.hash
                };
                if let Some(draft) = outbox.jobs[index].drafts.iter().find(fits) {
                    return Ok(draft.clone());
                }
                let root = facts::root_at(cx, account, epoch).ok_or(Stop::Wait)?;
                let at = Ratchet { root, device, n, id };
                let ciphertext =
                    Channel { chat, generation }.encrypt(&key, &at, &envelope, &mut cx.rng);
                hints = self.marks.hints(cx, self.rosters.get(&cx.db, chat), chat);
                (Body::Message { generation, ciphertext }, Vec::new())
            }
            Task::Rekey { over } | Task::Renew { over } if generation > over => {
                return Err(Stop::Needless);
            }
            Task::Renew { .. } => self.renewal_record(cx, outbox)?,
            Task::Rekey { .. } => self.rekey(cx, outbox)?,
            Task::Change { added, removed } => self.change(cx, outbox, added, removed)?,
            Task::PutBack(step) => self.repeat(cx, outbox, step)?,
            Task::Leave => {
                let roster = self.rosters.get(&cx.db, chat);
                if !job.drafts.is_empty() && !roster.is_member(&account) {
                    return Err(Stop::Needless);
                }
                self.check_members(cx, outbox)?;
                (Body::Leave, Vec::new())
            }
            Task::Request(Channel { chat: group, generation }) => {
                if group != chat {
                    self.check_members(cx, outbox)?;
                }
                let Some(&epoch) = outbox.hearsay.epochs.get(&account) else {
                    return Err(self.ask(cx, outbox, Question::State));
                };
                let body = match group == chat {
                    true => Body::KeyRequest { generation, epoch },
                    false => Body::GroupKeyRequest { group, generation, epoch },
                };
                (body, Vec::new())
            }
            Task::Repair { channel, account, epoch } => {
                self.repair(cx, outbox, channel, account, epoch)?
            }
        };
        let (version, prev, signature) = (ENTRY_VERSION, after.hash, Signature::default());
        let mut entry =
            Entry { version, chat, account, device, epoch, n, prev, id, body, signature };
        let tip = entry.sign(&cx.me().signing);
        let append = Append { attempt: 0, entry: Arc::new(entry), seals, hints };
        Ok(Draft { append, tip, generation, cohort, begun: self.marks.now(&cx.db) })
    }

    /// Whether every entry that this device has had saved in `chat` has been read back.
    pub(super) fn has_read_own_chain(&self, cx: &Ctx, chat: ChatId) -> bool {
        let own = ChainId::live(chat, cx.me().device);
        self.sync.is_done()
            && self.logs.get(chat).is_some_and(|log| log.is_caught_up())
            && [Lane::Live, Lane::Backfill]
                .iter()
                .all(|&lane| !self.held.holds(Waiter::Chain(own.in_lane(lane))))
    }

    /// Stops unless the members are known, verified, and include this account.
    pub(super) fn check_members(&mut self, cx: &mut Ctx, outbox: &mut Outbox) -> Result<(), Stop> {
        let chat = outbox.chat;
        let exists = self.logs.get(chat).is_some_and(|log| log.head > 0);
        let roster = self.rosters.get(&cx.db, chat);
        let (generation, is_member) = (roster.generation, roster.is_member(&cx.me().account));
        if let Some(hold) = self.held.get(Waiter::Roster(chat)) {
            if hold.wait != super::held::Wait::Record {
                return Err(Stop::Wait);
            }
            let question = match self.unproved_going(cx, chat) {
                Some((by, going)) => Question::Proof(by, going),
                None => Question::Records,
            };
            return Err(self.ask(cx, outbox, question));
        }
        if generation < outbox.store_generation || generation == 0 && exists {
            return Err(self.ask(cx, outbox, Question::Records));
        }
        if generation == 0 && outbox.founding.is_some() {
            return Err(Stop::Rekey);
        }
        if !is_member {
            // The account may have been added since.
            return Err(self.ask(cx, outbox, Question::State));
        }
        Ok(())
    }

    /// The current generation's key, if this device may send under it.
    fn sending_key(&mut self, cx: &mut Ctx, outbox: &mut Outbox) -> Result<Secret, Stop> {
        self.check_members(cx, outbox)?;
        let chat = outbox.chat;
        let roster = self.rosters.get(&cx.db, chat);
        let channel = Channel { chat, generation: roster.generation };
        if outbox.hearsay.turn != Turn::Unknown || !roster.leavings.is_empty() {
            return Err(Stop::Rekey);
        }
        let own_facts = cx.journal(&cx.me().account).map_or(0, |journal| journal.len());
        if roster.cleared != Some(own_facts) && !facts::plays_thief(cx) {
            if !outbox.awaited.is_empty() {
                return Err(Stop::Wait);
            }
            for seat in &roster.seats {
                match facts::safety(cx, seat.account, seat.epoch) {
                    Safety::Safe | Safety::NoFacts => {}
                    Safety::Unknown => outbox.await_facts(cx, seat.account),
                    Safety::Unsafe => return Err(Stop::Rekey),
                    Safety::Upgrade => return Err(Stop::Denied(Error::Upgrade)),
                }
            }
            if !outbox.awaited.is_empty() {
                return Err(Stop::Wait);
            }
            // An out device may have chosen the key, whatever epochs it seated.
            let author = Generation::load(&cx.db, channel).map(|row| row.author.standing(cx));
            if author != Some(Standing::Member)
                || self.members_await_cut(cx, chat)
                || self.history.overtaken.is_spent(&cx.db, channel)
            {
                return Err(Stop::Rekey);
            }
            self.rosters.clear(&cx.db, chat, own_facts);
        }
        self.keys.get(cx, channel).map_err(|why| {
            if why != NoKey::Fact {
                return Stop::Rekey;
            }
            outbox.await_facts(cx, cx.me().account);
            Stop::Wait
        })
    }

    /// Reseals a generation's key, only for an account that its roster holds (K7).
    fn repair(
        &mut self,
        cx: &mut Ctx,
        outbox: &mut Outbox,
        channel: Channel,
        account: AccountId,
        epoch: EpochId,
    ) -> Result<Parts, Stop> {
        let Channel { chat, generation } = channel;
        let roster = self.rosters.get(&cx.db, chat);
        let is_aside = chat != outbox.chat;
        let may = self.repairs.is_open(channel, account)
            && generation <= roster.generation
            && roster.held(&account, generation)
            && (is_aside
                || roster.are_members([account, cx.me().account])
                    && !self.members_await_cut(cx, chat));
        let key = self.keys.get(cx, channel).ok().filter(|_| may);
        let safety = facts::safety(cx, account, epoch);
        if key.is_some() && matches!(safety, Safety::NoFacts | Safety::Unknown) {
            outbox.await_facts(cx, account);
            return Err(Stop::Wait);
        }
        let to = facts::epoch_key(cx, account, epoch).filter(|_| safety == Safety::Safe);
        let Some((key, to)) = key.zip(to) else {
            self.repairs.answered(&mut cx.db, channel, account);
            return Err(Stop::Needless);
        };
        let seal = channel.seal(&key, &to, &mut cx.rng);
        let body = match is_aside {
            true => Body::GroupKeyRepair { group: chat, generation, account, epoch },
            false => Body::KeyRepair { generation, account, epoch },
        };
        Ok((body, vec![(account, seal)]))
    }

    /// Puts a question to the store, unless one is open or was asked a moment ago.
    pub(super) fn ask(&mut self, cx: &mut Ctx, outbox: &mut Outbox, question: Question) -> Stop {
        let chat = outbox.chat;
        if outbox.asking
            || self.is_reading_control(chat)
            || !self.alarm.is_due(cx, outbox.ask_retry.due_ms)
        {
            return Stop::Wait;
        }
        outbox.ask_retry.back_off(cx, 3, MAX_ASK_RETRY_MS);
        outbox.asking = !matches!(question, Question::Records);
        match question {
            Question::Records => self.want_control(cx, chat),
            Question::State => cx.request(self.open_tag(chat, true), Request::Open(chat)),
            Question::Proof(of, change) => ProofStep::first(chat, &of, change).ask(cx),
            Question::Register(accounts) => {
                cx.request(Tag::Register(chat), Request::Register { chat, accounts })
            }
        }
        Stop::Wait
    }
}

impl Outbox {
    pub fn await_facts(&mut self, cx: &mut Ctx, account: AccountId) {
        if self.awaited.insert(account) {
            cx.want_facts(account);
        }
    }
}

/// An empty message, which asks the store whether this device is to write the next key record. It
/// is sent only when the store is certain to refuse it.
pub(super) fn bid(generation: u64) -> Parts {
    (Body::Message { generation, ciphertext: Bytes::new() }, Vec::new())
}
