//! What the parts of a device share: time, randomness, storage, the connection and the journals.

mod contacts;
mod sender_sessions;
mod warnings;

use std::collections::{BTreeSet, VecDeque};
use std::ops::ControlFlow;

use lanternpost_crypto::SigningKey;
use lanternpost_identity::{AccountId, DeviceId, Keyring};
use lanternpost_wire::{ChatId, Request};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use sender_sessions::SenderSessions;
pub(crate) use warnings::Kept;

use crate::catch_up::CatchUp;
use crate::confirm::Confirmations;
use crate::contacts::{Contacts, Lookup};
use crate::foreground::Foreground;
use crate::session::Session;
use crate::signal::Signal;
use crate::signers::Signers;
use crate::storage::Db;
use crate::{CommandId, Config, Error, Event, Output, Reply, Storage, calls};

/// Which part of the device made a call, and why.
pub(crate) enum Tag {
    Account(calls::AccountTag),
    Contact(Lookup),
    Chat(calls::Tag),
    SenderSession,
    Foreground,
}

/// This device, once it has joined an account.
pub(crate) struct Me {
    pub(crate) account: AccountId,
    pub(crate) device: DeviceId,
    pub(crate) name: String,
    pub(crate) signing: SigningKey,
    pub(crate) keyring: Keyring,
}

pub(crate) struct Ctx {
    pub(crate) now_ms: u64,
    pub(crate) rng: ChaCha20Rng,
    pub(crate) config: Config,
    pub(crate) db: Db,
    pub(crate) session: Session<Tag>,
    pub(crate) contacts: Contacts,
    pub(crate) sender_sessions: SenderSessions,
    pub(crate) foreground: Foreground,
    pub(crate) signers: Signers,
    pub(crate) signals: VecDeque<Signal>,
    pub(crate) open_commands: BTreeSet<CommandId>,
    pub(crate) confirmations: Confirmations,
    /// Groups whose confirmation waits until any facts that the store has lost are back.
    pub(crate) awaited_groups: BTreeSet<ChatId>,
    pub(crate) session_state: SessionState,
    pub(crate) catch_up: CatchUp,
    /// If this device is out, the conversations in which it has unconfirmed sends to ask about.
    pub(crate) uncancelled: Vec<ChatId>,
    /// Whether the stored warnings are among the events that are being handed out.
    pub(crate) has_warned: bool,
    /// When it last said that old history is out of reach.
    pub(crate) told_of_old_history_ms: Option<u64>,
}

/// What the account's part of the device has found out, for the other parts to read.
#[derive(Default)]
pub(crate) struct SessionState {
    pub(crate) me: Option<Me>,
    pub(crate) online: bool,
    /// By the facts, this device is out.
    pub(crate) out: bool,
    /// Set while the cluster bars this device, because that one has asked for its removal.
    pub(crate) barred_by: Option<DeviceId>,
    /// Why the cluster does not take back this account, which a restore has lost.
    pub(crate) lost: Option<Error>,
    pub(crate) era: u64,
    pub(crate) cluster_era: u64,
    /// The cluster's time at the latest sign-in.
    pub(crate) signed_in: crate::cluster_time::ClusterTime,
    /// This device's steady time then.
    pub(crate) signed_in_steady_ms: u64,
    /// Whether a replica with no majority answered the last round.
    pub(crate) unvouched: bool,
    /// How many of the account's own facts have had their secrets fetched.
    pub(crate) facts_opened: usize,
}

impl Ctx {
    pub(crate) fn new(
        storage: Box<dyn Storage>,
        config: Config,
        seed: [u8; 32],
        now_ms: u64,
    ) -> Self {
        let mut rng = ChaCha20Rng::from_seed(seed);
        let mut nonces = ChaCha20Rng::from_seed(seed);
        nonces.set_stream(1);
        let mut db = Db::new(storage, nonces.next_u64());
        db.pool.clone_from(&config.journal_pool);
        let mut session = Session::new(config.failover, rng.next_u64());
        session.versions.own = config.version();
        Self {
            now_ms,
            session,
            rng,
            config,
            db,
            contacts: Contacts::default(),
            sender_sessions: SenderSessions::default(),
            foreground: Foreground::default(),
            signers: Signers::default(),
            signals: VecDeque::new(),
            open_commands: BTreeSet::new(),
            confirmations: Confirmations::default(),
            awaited_groups: BTreeSet::new(),
            session_state: SessionState::default(),
            catch_up: CatchUp::default(),
            uncancelled: Vec::new(),
            has_warned: false,
            told_of_old_history_ms: None,
        }
    }

    /// Drops all that was derived from storage, after a failed commit.
    pub(crate) fn forget(&mut self) {
        (self.contacts, self.signals, self.session_state, self.catch_up) = Default::default();
        self.session.session_events.clear();
        self.has_warned = false;
    }

    pub(crate) fn member(&self) -> Option<&Me> {
        self.session_state.me.as_ref()
    }

    pub(crate) fn me(&self) -> &Me {
        self.member().expect("only a device that has joined gets this far")
    }

    pub(crate) fn keyring(&self) -> &Keyring {
        &self.me().keyring
    }

    pub(crate) fn online(&self) -> bool {
        self.session_state.online
    }

    /// Whether this device is out, and honest enough to act on it.
    pub(crate) fn removed(&self) -> bool {
        self.session_state.out && !self.config.plays_thief()
    }

    /// Why waiting for the cluster is of no use, although this device is a member.
    pub(crate) fn shut_out(&self) -> Option<Error> {
        self.session_state
            .barred_by
            .map(|by| Error::Barred { by })
            .or(self.session_state.lost.clone())
    }

    /// Why something that a command had to read has not come in time.
    pub(crate) fn why_unanswered(&self) -> Error {
        self.catch_up.obstacle().filter(|_| self.online()).unwrap_or(Error::Unreachable)
    }

    /// Rises when the cluster is restored from a backup, or is found to have lost facts.
    pub(crate) fn era(&self) -> u64 {
        self.session_state.era
    }

    /// How often the cluster says that it has been restored.
    pub(crate) fn restores(&self) -> u64 {
        self.session_state.cluster_era >> lanternpost_wire::ERA_SHIFT
    }

    /// The cluster's time, or less.
    pub(crate) fn cluster_ms(&self) -> u64 {
        let state = &self.session_state;
        state
            .signed_in
            .date_ms
            .saturating_add(self.now_ms.saturating_sub(state.signed_in_steady_ms))
    }

    /// Makes a call for a conversation. Like every output, it leaves only after the commit.
    pub(crate) fn request(&mut self, tag: calls::Tag, request: Request) {
        if self.online() {
            self.session.call(self.now_ms, Tag::Chat(tag), request);
        } else {
            self.session.refuse(Tag::Chat(tag));
        }
    }

    pub(crate) fn emit(&mut self, event: Event) {
        self.session.outputs.push_back(Output::Event(event));
    }

    /// Ends a command. Only the first reply counts.
    pub(crate) fn reply(&mut self, id: CommandId, reply: Result<Reply, Error>) {
        match self.confirmations.on_reply(id, reply) {
            ControlFlow::Continue(step) => self.signals.push_back(step),
            ControlFlow::Break(reply) if self.open_commands.remove(&id) => {
                self.session.outputs.push_back(Output::Reply(id, reply));
            }
            ControlFlow::Break(_) => {}
        }
    }
}

/// A pause that doubles with each failure in a row.
pub(crate) fn backoff_ms(failures: u32, rng: &mut ChaCha20Rng) -> u64 {
    let ceiling_ms: u64 = 25 << failures.min(7);
    ceiling_ms / 2 + rng.next_u64() % (ceiling_ms / 2)
}
