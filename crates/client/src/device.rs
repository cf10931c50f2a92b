//! A whole device, with no sockets and no clock.

use std::collections::{BTreeMap, VecDeque};

#[cfg(feature = "testing")]
use lanternpost_crypto::Secret;
#[cfg(feature = "testing")]
use lanternpost_identity::{AccountId, DeviceId, EpochId, Journal, Keyring};
use lanternpost_wire::{ClusterFile, Denial, Failure, FromNode, Limit, Notice, Outage, Retired};

use crate::account::{Account, ChatsState};
use crate::chat::{self, Chats};
use crate::ctx::{Ctx, Tag};
use crate::file_link::FileLink;
use crate::io::{Input, Output};
use crate::session::SessionEvent;
use crate::signal::Signal;
use crate::urgency::Urgency;
use crate::{
    ChatReply, Command, CommandId, Config, Error, Event, Lost, Reply, SendStatus, Sent, Storage,
    SyncState, Warning, app_table,
};

/// After a failed commit the device stays off the network this long, so a full disk is no busy loop.
const DISK_RETRY_MS: u64 = 1_000;
/// Queues that have grown past this are given back once empty.
const KEPT_QUEUE_SLOTS: usize = 16;

/// Everything secret on a device, for tests that play a thief.
#[cfg(feature = "testing")]
#[derive(Clone, Debug)]
pub struct Secrets {
    /// Its account.
    pub account: AccountId,
    /// The device.
    pub device: DeviceId,
    /// Its own two private keys.
    pub keyring: Keyring,
    /// The facts that it holds of its account.
    pub facts: Vec<EpochId>,
    /// Every epoch secret that it has opened.
    pub epochs: Vec<(EpochId, Secret)>,
    /// Every channel key that it holds.
    pub channel_keys: Vec<Secret>,
}

/// A device as a deterministic state machine: the same storage, seed and calls give the same
/// outputs.
///
/// Feed it any number of commands and inputs, then [`poll`](Self::poll) until it is empty. No
/// output is released before all that led to it is committed to storage. Times are Unix
/// milliseconds, and must not run backwards.
pub struct Device {
    cx: Ctx,
    account: Account,
    chats: Chats,
    /// Most devices never need one.
    files: Option<Box<FileLink>>,
    /// Outputs whose commit has succeeded.
    ready: VecDeque<Output>,
    dirty: bool,
    wanted: bool,
    paused_until_ms: Option<u64>,
    /// Whether a send was open at the last commit, if rests are counted.
    is_sending: bool,
    urgency: Urgency,
}

impl Device {
    /// Loads the device in `storage`, or begins a new one there. `seed` must be secret and fresh
    /// each time, since keys and nonces are drawn from it.
    pub fn open(
        storage: Box<dyn Storage>,
        config: Config,
        cluster: Option<ClusterFile>,
        seed: [u8; 32],
        now_ms: u64,
    ) -> Result<Self, Error> {
        let mut cx = Ctx::new(storage, config, seed, now_ms);
        let mut account = Account::open(&mut cx)?;
        crate::legacy::v2_pins::move_to_vault(&mut cx.db);
        crate::legacy::v4_subscription::move_to_vault(&mut cx.db);
        if let Some(cluster) = cluster {
            account.use_cluster(&mut cx, cluster)?;
        }
        cx.load_sender_sessions();
        let chats = Chats::open(&mut cx);
        cx.repeat_warnings();
        cx.db.commit()?;
        let ready = VecDeque::new();
        Ok(Self {
            cx,
            account,
            chats,
            files: None,
            ready,
            dirty: true,
            wanted: true,
            paused_until_ms: None,
            is_sending: false,
            urgency: Urgency::default(),
        })
    }

    /// What the next process may take as [`Lineage::ended`](crate::Lineage::ended), if this one ends before its next commit.
    pub fn at_rest(&self) -> Option<u64> {
        let config = &self.cx.config;
        config.lineage.filter(|_| config.counts_rests && !self.is_sending).map(|it| it.this)
    }

    /// Whether it is current, as of the last [`poll`](Self::poll).
    pub fn state(&self) -> SyncState {
        self.cx.catch_up.state()
    }

    /// The cluster that this device uses.
    pub fn cluster(&self) -> Option<&ClusterFile> {
        self.account.cluster()
    }

    /// Sets [`Config::operator_key`].
    pub fn set_operator_key(&mut self, key: lanternpost_crypto::OperatorKey) {
        self.cx.config.operator_key = key;
    }

    /// The nodes whose certificates its connections must refuse.
    pub fn retired_nodes(&self) -> &Retired {
        self.account.retired_nodes()
    }

    /// Whether the cluster has turned this device away, since it no longer speaks its version.
    pub fn is_too_old(&self) -> bool {
        self.cx.session.versions.is_too_old
    }

    /// Starts a command, which ends in one [`Output::Reply`] within `timeout_ms`, unless that is
    /// [extended](Event::Extended).
    pub fn command(&mut self, now_ms: u64, id: CommandId, command: Command, timeout_ms: u64) {
        self.advance(now_ms);
        self.cx.open_commands.insert(id);
        self.urgency.begin(self.cx.now_ms, id, &command);
        self.start(id, self.cx.now_ms.saturating_add(timeout_ms), command);
    }

    /// Takes news from the network.
    pub fn handle(&mut self, now_ms: u64, input: Input) {
        self.advance(now_ms);
        match self.files.as_mut().filter(|_| input.link().is_of_second_session()) {
            Some(files) => files.handle(self.cx.now_ms, input),
            None => self.cx.session.handle(self.cx.now_ms, input),
        }
        if let Some(by_ms) = self.cx.session.take_extension_ms() {
            self.cx.confirmations.extend_deadlines(by_ms);
            self.account.extend_deadlines(by_ms);
            self.chats.extend_deadlines(&mut self.cx, by_ms);
            self.cx.emit(Event::Extended { by_ms });
        }
        self.dispatch();
    }

    /// Optionally shows it the inputs that are waiting, before each goes to [`handle`](Self::handle).
    /// It checks the signatures of the pushes among them together, which costs less.
    pub fn foresee<'a>(&mut self, inputs: impl IntoIterator<Item = &'a Input>) {
        let pushes = inputs.into_iter().filter_map(|input| match input {
            Input::Frame(_, FromNode::Notice(Notice::Entry(stored))) => Some(stored),
            _ => None,
        });
        chat::preverify(&mut self.cx, &pushes.collect::<Vec<_>>());
    }

    /// Lets time pass. Call it at [`next_wake_ms`](Self::next_wake_ms); earlier does no harm.
    pub fn tick(&mut self, now_ms: u64) {
        self.advance(now_ms);
    }

    /// Closes the device's connections and keeps them closed, or lets it connect again.
    pub fn set_online(&mut self, now_ms: u64, online: bool) {
        self.wanted = online;
        if online { self.advance(now_ms) } else { self.network_changed(now_ms) }
    }

    /// Sets [`Config::background`].
    pub fn set_background(&mut self, now_ms: u64, background: bool) {
        self.cx.config.background = background;
        self.advance(now_ms);
    }

    /// Takes the device offline for good, and notes that it knows all that it has sent. Then
    /// [`poll`](Self::poll) it until it is empty. After any other end, its next start sends nothing
    /// until it has heard from the shard of every conversation.
    pub fn stop(&mut self, now_ms: u64) {
        self.set_online(now_ms, false);
        self.cx.end_sender_session();
    }

    /// Tells the device that its connections are dead, and that it is worth dialling at once.
    pub fn network_changed(&mut self, now_ms: u64) {
        self.advance(now_ms);
        self.cx.session.hang_up();
        self.files.iter_mut().for_each(|files| files.hang_up());
        self.dispatch();
    }

    /// Whether no one waits for the `frame` of this [`Output::Send`], so that a front may hold it back.
    pub fn is_unhurried(&self, link: crate::LinkId, frame: &lanternpost_wire::Call) -> bool {
        self.cx.session.is_unhurried(link, frame)
    }

    /// When to call [`tick`](Self::tick). Ask after `poll` has returned `None`.
    pub fn next_wake_ms(&self) -> Option<u64> {
        let parts = [
            self.cx.session.next_wake_ms(),
            self.cx.contacts.next_wake_ms(),
            self.account.next_wake_ms(),
            self.chats.next_wake_ms(),
            self.files.as_ref().and_then(|files| files.next_wake_ms()),
            self.cx.sender_sessions.next_wake_ms(self.cx.now_ms),
            self.cx.foreground.next_wake_ms(self.cx.now_ms),
            self.cx.catch_up.next_wake_ms(),
            self.paused_until_ms,
        ];
        parts.into_iter().flatten().min()
    }

    /// The next thing to do. It first finishes and commits the work of all inputs so far.
    pub fn poll(&mut self) -> Option<Output> {
        if self.ready.is_empty() {
            self.ready.shrink_to(KEPT_QUEUE_SLOTS);
            // With nothing left to commit or hand out, any shares and warnings have left.
            self.dirty = self.dirty
                || self.account.forget_shown_shares(&mut self.cx)
                    | self.cx.forget_reported_warnings();
            if std::mem::take(&mut self.dirty) {
                self.finish_batch();
            }
        }
        self.ready.pop_front()
    }

    /// Everything secret that a thief would find here.
    #[cfg(feature = "testing")]
    pub fn secrets(&mut self) -> Result<Secrets, Error> {
        let keyring = self.cx.member().ok_or(Error::NoAccount)?.keyring.clone();
        let journal = self.cx.journal(&keyring.account());
        let facts: Vec<_> = journal.into_iter().flat_map(Journal::ids).collect();
        let epochs = facts.iter().filter_map(|&id| Some((id, keyring.secret(&self.cx.db, id)?)));
        let epochs = epochs.collect();
        let channel_keys = self.chats.secrets(&self.cx);
        Ok(Secrets {
            account: keyring.account(),
            device: keyring.id(),
            keyring,
            facts,
            epochs,
            channel_keys,
        })
    }

    fn advance(&mut self, now_ms: u64) {
        self.cx.now_ms = self.cx.now_ms.max(now_ms);
        self.dirty = true;
    }

    fn start(&mut self, id: CommandId, deadline_ms: u64, command: Command) {
        let cx = &mut self.cx;
        cx.catch_up.on_chats(self.chats.progress());
        cx.confirmations.begin(id, deadline_ms, &command);
        match command {
            Command::Chat(command) if cx.member().is_some() => {
                self.chats.on_command(cx, id, deadline_ms, command);
            }
            Command::File { call, patience_ms } if cx.member().is_some() => {
                let files = self.files.get_or_insert_with(|| FileLink::new(cx));
                files.start(cx, (id, deadline_ms), call, patience_ms);
            }
            Command::Confirmed(change) => {
                return self.start(id, deadline_ms, Command::Chat(change));
            }
            Command::AppRead { from, to, backward, limit } => {
                cx.reply(
                    id,
                    Ok(Reply::AppRows(app_table::read(&cx.db, &from, &to, backward, limit))),
                );
            }
            Command::AppWrite { expect, batch } => {
                let in_vault = batch.iter().any(|(key, _)| key.starts_with(Command::VAULT_PREFIX));
                let written = app_table::write(&mut cx.db, expect, batch);
                if written && in_vault {
                    cx.emit(Event::VaultWritten);
                }
                cx.reply(id, Ok(Reply::AppWritten(written)));
            }
            Command::ExpectRemoval => cx.reply(id, Ok(Reply::Done)),
            Command::WarningsShown(shown) => {
                let left = cx.forget_warnings(&shown);
                cx.reply(id, Ok(Reply::Warnings(left)));
            }
            command => self.account.on_command(cx, id, deadline_ms, command),
        }
        self.dispatch();
    }

    /// Hands what each part has to say to the part that it concerns, until all are quiet.
    fn dispatch(&mut self) {
        loop {
            if let Some(signal) = self.cx.signals.pop_front() {
                self.route_signal(signal);
            } else if let Some(session_event) = self.cx.session.session_events.pop_front() {
                self.route_session_event(session_event);
            } else {
                return;
            }
        }
    }

    fn route_session_event(&mut self, session_event: SessionEvent<Tag>) {
        let Self { cx, account, chats, .. } = self;
        if let SessionEvent::Answer(_, Err(Lost::Failed(failure))) = &session_event {
            note_obstacle(cx, chats, failure);
        }
        match session_event {
            SessionEvent::Up | SessionEvent::Down => {
                cx.sender_sessions.on_link_changed();
                account.on_link_changed(cx);
                if cx.member().is_some() {
                    chats.on_link_changed(cx, matches!(session_event, SessionEvent::Up));
                }
            }
            SessionEvent::Answer(Tag::Chat(tag), answer) => chats.on_answer(cx, tag, answer),
            SessionEvent::Answer(Tag::Account(tag), answer) => account.on_answer(cx, tag, answer),
            SessionEvent::Answer(Tag::SenderSession, answer) => cx.on_sender_session_answer(answer),
            SessionEvent::Answer(Tag::Foreground, Ok(_)) => {}
            SessionEvent::Answer(Tag::Foreground, Err(_)) => cx.foreground.on_failure(cx.now_ms),
            SessionEvent::Answer(Tag::Contact(lookup), answer) => cx.on_lookup(lookup, answer),
            SessionEvent::Notice(Notice::Entry(stored)) if cx.member().is_some() => {
                chats.on_push(cx, stored)
            }
            SessionEvent::Notice(Notice::LeaseLapsed) => chats.on_unleased(),
            SessionEvent::Notice(Notice::RenewCursor) => chats.renew_cursor(),
            SessionEvent::Notice(Notice::Signal(signal)) => chats.on_signal(cx, signal),
            SessionEvent::Notice(notice) => account.on_notice(cx, notice),
        }
    }

    fn route_signal(&mut self, signal: Signal) {
        let Self { cx, account, chats, .. } = self;
        match signal {
            Signal::WantOwnFacts => account.want_facts(),
            Signal::Resume(id, deadline_ms, command) => self.start(id, deadline_ms, *command),
            _ if cx.member().is_none() => {}
            Signal::Name(name, found) => {
                account.on_name(cx, &name, &found);
                chats.on_name(cx, &name, found);
            }
            Signal::SigningIn { is_member } => chats.on_signing_in(cx, is_member),
            Signal::Online => chats.on_online(cx),
            Signal::Offline => chats.on_offline(),
            Signal::Refresh => chats.refresh(cx),
            Signal::Journal(of) => chats.on_journal(cx, of),
            Signal::ChainEnds(cuts) => chats.write_chain_ends(cx, cuts),
            Signal::LastEntries(chat, state) => chats.on_last_entries(cx, chat, &state),
            Signal::SharesReplaced => chats.renew_keys(cx),
            Signal::Boundary(boundary) => chats.set_history_boundary(cx, boundary),
        }
    }

    fn finish_batch(&mut self) {
        self.cx.signers.foreseen = Vec::new();
        self.paused_until_ms.take_if(|until_ms| *until_ms <= self.cx.now_ms);
        loop {
            self.dispatch();
            let Self { cx, account, chats, .. } = self;
            if cx.member().is_some() {
                chats.flush(cx);
                cx.uncancelled = if cx.removed() { chats.uncancelled() } else { Vec::new() };
                let mut groups = std::mem::take(&mut cx.awaited_groups);
                groups.retain(|chat| chats.may_lack_changes(cx, *chat));
                cx.awaited_groups = groups;
            }
            account.step(
                cx,
                ChatsState {
                    caught_up: chats.is_caught_up(),
                    has_given_back: chats.has_given_back(),
                    bounded: chats.has_boundary(),
                    renewed: chats.has_renewed(),
                },
            );
            if cx.online()
                && let Some(call) =
                    cx.foreground.step(cx.now_ms, cx.config.background, chats.is_caught_up())
            {
                cx.session.call(cx.now_ms, Tag::Foreground, call);
            }
            cx.send_lookups();
            cx.session.hurried = !cx.open_commands.is_empty();
            cx.session.is_urgent = self.urgency.holds(cx.now_ms, &cx.open_commands);
            cx.session.has_work = chats.has_work();
            cx.session.wanted =
                self.wanted && self.paused_until_ms.is_none() && account.needs_network(cx);
            cx.session.step(cx.now_ms);
            if let Some(files) = &mut self.files {
                files.step(cx, cx.session.wanted);
            }
            if cx.signals.is_empty() && cx.session.session_events.is_empty() {
                break;
            }
        }
        self.announce_state();
        if self.cx.config.counts_rests
            && let Some(lineage) = &mut self.cx.config.lineage
            && self.is_sending != self.chats.is_sending()
        {
            (self.is_sending, lineage.this) = (!self.is_sending, lineage.this.wrapping_add(1));
        }
        self.cx.note_knowing_process();
        match self.cx.db.commit() {
            Ok(()) => std::mem::swap(&mut self.ready, &mut self.cx.session.outputs),
            Err(error) => self.roll_back(&error),
        }
        self.ready.extend(self.files.iter_mut().flat_map(|files| files.outputs()));
    }

    fn announce_state(&mut self) {
        let (standing, cx) = (self.account.standing(&self.cx), &mut self.cx);
        let was_caught_up = cx.catch_up.state().is_caught_up();
        let Some(state) = cx.catch_up.decide(cx.now_ms, standing) else { return };
        cx.emit(Event::State(state));
        match state {
            SyncState::Current => cx.emit(Event::Current),
            SyncState::Holding => cx.emit(Event::Holding),
            _ if was_caught_up && cx.online() => cx.emit(Event::Behind),
            _ => {}
        }
    }

    /// Forgets everything since the last commit, as a crash would, and fails the open commands.
    /// A send that an earlier commit let out does not fail: it is unconfirmed, and will be settled.
    fn roll_back(&mut self, error: &Error) {
        self.cx.session.hang_up();
        let mut open = std::mem::take(&mut self.cx.open_commands);
        let mut sends: BTreeMap<_, _> = self.chats.open_sends().collect();
        for output in self.cx.session.outputs.drain(..) {
            match output {
                Output::Close(_) => self.ready.push_back(output),
                Output::Reply(id, reply) => {
                    open.insert(id);
                    if let Ok(Reply::Chat(ChatReply::Sent(sent))) = reply {
                        sends.insert(id, sent);
                    }
                }
                _ => {}
            }
        }
        self.cx.forget();
        self.cx.confirmations = Default::default();
        match Account::open(&mut self.cx) {
            Ok(account) => self.account = account,
            Err(error) => self.cx.db.fail(error),
        }
        self.cx.load_sender_sessions();
        self.chats = Chats::reopen(&mut self.cx);
        let events = [
            Event::Offline,
            Event::State(SyncState::Offline),
            Event::Warning(Warning::Failed(error.clone())),
        ];
        self.ready.extend(events.map(Output::Event));
        for id in open {
            let sent = sends.remove(&id).and_then(|sent| {
                match self.chats.is_unsettled(sent.chat, sent.id) {
                    true => Some(Sent { status: SendStatus::Unconfirmed, ..sent }),
                    false => Some(sent).filter(|sent| sent.status != SendStatus::Unconfirmed),
                }
            });
            let reply = sent.map(|sent| Reply::Chat(ChatReply::Sent(sent)));
            self.ready.push_back(Output::Reply(id, reply.ok_or_else(|| error.clone())));
        }
        self.paused_until_ms = Some(self.cx.now_ms + DISK_RETRY_MS);
    }
}

/// Any call may be the first to meet a suspension or a quarantine.
fn note_obstacle(cx: &mut Ctx, chats: &mut Chats, failure: &Failure) {
    match failure {
        Failure::Unavailable { why: Outage::AccountInQuarantine, .. }
            if cx.catch_up.on_quarantine() =>
        {
            cx.emit(Event::Warning(Warning::Failed(Error::Quarantined)));
        }
        Failure::Denied(Denial::Limit(limit @ Limit::Suspended)) if cx.catch_up.on_suspension() => {
            // Nothing is pushed meanwhile, and only a listing shows that it has ended.
            chats.relist();
            // A device that has never caught up says why in the answer to its command.
            if cx.catch_up.has_ever_caught_up() {
                cx.emit(Event::Warning(Warning::Failed(Error::Restricted(*limit))));
            }
        }
        _ => {}
    }
}
