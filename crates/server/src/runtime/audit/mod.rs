//! The node's copy of the audit log, and all that follows from it: whom the node obeys, calls and lets in.
//!
//! A line counts as soon as it is in memory. The disk, the peers and the ledger get it as soon as they
//! can, so none of them can hold up a revocation, or the order that is to mend them.

mod keys;
mod ledger;
mod peers;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Result;
use lanternpost_crypto::{Hash, Secret};
use lanternpost_node::{InvitationKeys, NodeLane};
use lanternpost_wire::FrontKey;
use rcgen::KeyPair;
use tokio::sync::{Notify, watch};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use self::peers::Extent;
use super::Shared;
use super::input::visit;
use crate::audit::objects::Folder;
use crate::audit::{
    Act, AuditLog, Entry, Keyring, Refusal, STANDING_PART, SettingName, Standing, change_digest,
    printable,
};
use crate::control::AuditStatus;
use crate::pki::{Keys, OperatorName};

/// How long an order waits for the disk and the peers.
const PATIENCE: Duration = Duration::from_secs(1);
/// How much longer one waits for word of revocations, before it is refused.
const HEARING: Duration = Duration::from_secs(3);
/// How often the node compares its copy with that of one peer, and tries again what has failed.
const COMPARE_EVERY: Duration = Duration::from_secs(3);
const BACKUP_NOTE_LASTS: Duration = Duration::from_secs(24 * 60 * 60);
const CLOCK_TOLERANCE_MS: u64 = 5_000;
const MAX_ACT_CHARS: usize = 2_000;

pub(super) struct Audit {
    pub keys: Arc<Keys>,
    dir: PathBuf,
    state: Mutex<State>,
    standing: watch::Sender<Arc<Standing>>,
    front_key: watch::Sender<Option<FrontKey>>,
    /// It counts until the log has one.
    unrecorded_front_key: FrontKey,
    /// Held while a file is written.
    writing: Arc<tokio::sync::Mutex<()>>,
    /// For the tasks that pass new lines on: to the disk and the peers, and to each [`Folder`].
    news: Notify,
    news_for_ledger: [Notify; 2],
    /// How far the cluster's clock is ahead of the machine's.
    clock_lead_ms: AtomicI64,
    /// Whether it has asked its peers since it started.
    is_informed: watch::Sender<bool>,
    dropped_authorities: AtomicU64,
}

#[derive(Default)]
struct State {
    log: AuditLog,
    unsaved: Vec<String>,
    keyring: Keyring,
    /// The digests of the keys that the node was given in other ways.
    keys_in_folder: Vec<(SettingName, String)>,
    /// The lines that each [`Folder`] of the present ledger is known to have.
    in_ledger: [BTreeSet<Hash>; 2],
    backups_noted: BTreeMap<OperatorName, Instant>,
    /// The numbers of the notes that it has logged since it started, with their operators' keys.
    notes: BTreeSet<(String, u64)>,
    /// Each lives as long as its operator's follower is connected.
    followers: Vec<std::sync::Weak<String>>,
}

impl Audit {
    pub fn open(dir: &Path, keys: Arc<Keys>) -> Result<Arc<Self>> {
        let log = AuditLog::load(dir)?;
        let unsaved = log.standing_at_risk(dir)?;
        let audit = Self {
            keys,
            dir: dir.into(),
            state: State { log, unsaved, keyring: Keyring::load(dir), ..State::default() }.into(),
            standing: watch::Sender::default(),
            front_key: watch::Sender::default(),
            unrecorded_front_key: crate::front_key::load(dir)?,
            writing: Arc::default(),
            news: Notify::new(),
            news_for_ledger: Default::default(),
            clock_lead_ms: AtomicI64::new(0),
            is_informed: watch::Sender::new(false),
            dropped_authorities: AtomicU64::new(0),
        };
        audit.review(&audit.state());
        Ok(audit.into())
    }

    /// Has the first lane go by the log, before its first turn.
    pub fn bind(&self, node: &mut NodeLane) {
        let standing = self.watch();
        node.host_mut().require_signatures(Box::new(move |bytes, signature| {
            standing.borrow().has_signed(&change_digest(bytes), signature)
        }));
        node.set_authority(self.keys.successor());
        refuse_nodes(node, &self.standing());
    }

    pub fn invitation_keys(&self, shared: Secret) -> InvitationKeys {
        let standing = self.watch();
        let is_signed = move |digest: &Hash, signature: &[u8]| {
            let now = standing.borrow().clone();
            now.has_invited(digest, signature)
        };
        InvitationKeys { shared, is_signed: Arc::new(is_signed) }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn standing(&self) -> Arc<Standing> {
        self.standing.borrow().clone()
    }

    pub fn watch(&self) -> watch::Receiver<Arc<Standing>> {
        self.standing.subscribe()
    }

    pub fn has(&self, line: &str) -> bool {
        self.state().log.has(line)
    }

    /// Returns whether this note of that operator is news.
    pub fn take_note(&self, key: &str, number: u64) -> bool {
        self.state().notes.insert((key.into(), number))
    }

    pub fn digests(&self) -> Vec<u64> {
        self.state().log.digests()
    }

    pub fn add(&self, lines: impl IntoIterator<Item = String>) {
        self.add_to(&mut self.state(), lines);
    }

    /// Adds the lines of the operator with this key, unless she is out. So of two who revoke each other
    /// at this node, one is left.
    pub fn add_for(&self, key: &str, lines: &[String]) -> Result<(), Refusal> {
        let mut state = self.state();
        self.standing().refusal(key).map_or(Ok(()), Err)?;
        self.add_to(&mut state, lines.iter().cloned());
        Ok(())
    }

    fn add_to(&self, state: &mut State, lines: impl IntoIterator<Item = String>) {
        let news = state.log.add(lines);
        if news.iter().any(|line| AuditLog::part_of(line) == STANDING_PART) {
            self.review(state);
        }
        if !news.is_empty() {
            state.unsaved.extend(news);
            self.news_for_ledger.iter().chain([&self.news]).for_each(Notify::notify_one);
        }
    }

    fn review(&self, state: &State) {
        let standing = Standing::of(&state.log, &self.keys);
        self.keys.refuse_nodes(standing.revoked_nodes.clone());
        self.review_front_key(state, &standing);
        self.standing.send_replace(standing.into());
    }

    /// Writes what the file lacks, and waits a while for that.
    async fn save(self: &Arc<Self>) {
        let saving = async {
            let (turn, own) = (self.writing.clone().lock_owned().await, self.clone());
            spawn_blocking(move || {
                let (_turn, lines) = (turn, own.state().unsaved.clone());
                match crate::audit::append(&own.dir, &lines) {
                    Ok(()) => drop(own.state().unsaved.drain(..lines.len())),
                    Err(error) => tracing::warn!("{error:#}; peers keep the audit log meanwhile"),
                }
            })
            .await
        };
        if !self.state().unsaved.is_empty() {
            timeout(PATIENCE, saving).await.ok();
        }
    }

    /// Counts an operator among the followers until the result is dropped.
    pub fn list_follower(&self, name: &OperatorName) -> Arc<String> {
        let (name, followers) = (Arc::new(name.to_string()), &mut self.state().followers);
        followers.retain(|it| it.strong_count() > 0);
        followers.push(Arc::downgrade(&name));
        name
    }

    pub fn status(&self) -> AuditStatus {
        let state = self.state();
        let lines = state.log.lines_in(&[STANDING_PART]);
        let in_ledger = &state.in_ledger[Folder::Standing as usize];
        let mut unrecorded_keys = state.keys_in_folder.clone();
        unrecorded_keys.retain(|(name, _)| !self.standing().settings.contains_key(name));
        AuditStatus {
            lacking_keys: self.lacking_keys(&state),
            unrecorded_keys,
            standing: state.log.digest(STANDING_PART),
            is_saved: !lines.iter().any(|it| state.unsaved.contains(it)),
            is_in_ledger: lines.iter().all(|it| in_ledger.contains(&AuditLog::id(it))),
            is_between_authorities: self.keys.is_between_authorities()
                || self.standing().has_later_authority(),
            followers: state
                .followers
                .iter()
                .filter_map(|it| Some(it.upgrade()?.to_string()))
                .collect(),
        }
    }

    /// It waits for the disk.
    pub fn use_key(&self, key: &KeyPair, chain: String) -> Result<()> {
        self.keys.renew(&self.dir, &self.keys.credentials().with_key(key, chain)?)?;
        self.review(&self.state());
        Ok(())
    }

    /// Returns whether there was one. It waits for the disk.
    pub fn drop_outgoing_authority(&self) -> Result<bool> {
        let was_between = self.keys.is_between_authorities();
        self.keys.drop_outgoing(&self.dir)?;
        self.dropped_authorities.fetch_add(was_between.into(), SeqCst);
        self.review(&self.state());
        Ok(was_between)
    }

    /// A node's connection counts only while this stays as it was at the handshake.
    pub fn dropped_authorities(&self) -> u64 {
        self.dropped_authorities.load(SeqCst)
    }
}

fn refuse_nodes(node: &mut NodeLane, standing: &Standing) {
    if let Some(era) = node.host().map().map(|map| map.era) {
        node.learn_removals(&standing.revoked_in(era));
    }
}

/// Cuts the revoked nodes off.
async fn enforce(shared: &Shared) {
    let standing = shared.audit.standing();
    if !standing.revoked_nodes.is_empty() {
        let refusing = visit(shared, move |node| refuse_nodes(node, &standing));
        timeout(PATIENCE, refusing).await.ok();
    }
}

fn machine_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

/// Has acts dated by the cluster's clock, unless the machine's is as good. Its steps are finer.
pub(super) async fn set_clock(shared: &Shared) {
    let lead = visit(shared, |node| node.time().unix_ms.checked_signed_diff(machine_ms()));
    if let Ok(Ok(Some(lead_ms))) = timeout(PATIENCE, lead).await {
        let is_wrong = lead_ms.unsigned_abs() > CLOCK_TOLERANCE_MS;
        shared.audit.clock_lead_ms.store(if is_wrong { lead_ms } else { 0 }, SeqCst);
    }
}

/// Adds an operator's act, which goes into the node's own log too.
pub(super) fn write(shared: &Shared, operator: &OperatorName, words: String) {
    let act: String = printable(&words).chars().take(MAX_ACT_CHARS).collect();
    tracing::info!("the operator {operator} {act}");
    let at_ms = machine_ms().saturating_add_signed(shared.audit.clock_lead_ms.load(SeqCst));
    let (operator, node) = (operator.to_string(), shared.settings.node.name.clone());
    shared.audit.add([Entry::Act(Act { at_ms, operator, act, node }).line()]);
}

/// Returns true once the disk and most nodes have the node's lines, and it has theirs, or false after a while.
pub(super) async fn spread(shared: &Arc<Shared>) -> bool {
    let comparing = timeout(PATIENCE, peers::compare_with_most(shared, Extent::Whole));
    let ((), has_compared) = tokio::join!(shared.audit.save(), comparing);
    enforce(shared).await;
    has_compared.unwrap_or(false)
}

/// Returns whether most nodes or the ledger have told it who counts, and so of any revocation that was called done.
pub(super) async fn hear(shared: &Arc<Shared>) -> bool {
    let either = async {
        tokio::select! {
            true = peers::compare_with_most(shared, Extent::Standing) => true,
            Ok(()) = ledger::hear(shared) => true,
            else => false,
        }
    };
    let has_heard = timeout(HEARING, either).await.unwrap_or(false);
    enforce(shared).await;
    has_heard
}

/// A node that misses a peer may be missing a revocation.
async fn ask_around(shared: Arc<Shared>) {
    if !peers::compare_with_any(&shared).await {
        timeout(HEARING, ledger::hear(&shared)).await.ok();
    }
}

/// A backup asks many times a second, so it waits only for what the node hears when it starts.
pub(super) async fn note_backup(shared: &Shared, operator: &OperatorName) {
    shared.audit.is_informed.subscribe().wait_for(|it| *it).await.map(drop).ok();
    let is_due = {
        let noted = &mut shared.audit.state().backups_noted;
        noted.retain(|_, at| at.elapsed() < BACKUP_NOTE_LASTS);
        !noted.contains_key(operator) && noted.insert(operator.clone(), Instant::now()).is_none()
    };
    if is_due {
        write(shared, operator, "copies the cluster's data to a backup".into());
    }
}

/// Takes a caller's lines in these parts, and returns those that it lacks there.
pub(super) async fn swap(shared: &Shared, parts: &[u8], lines: Vec<String>) -> Vec<String> {
    let theirs = BTreeSet::from_iter(lines);
    shared.audit.add(theirs.iter().cloned());
    tokio::join!(shared.audit.save(), enforce(shared));
    let mut ours = shared.audit.state().log.lines_in(parts);
    ours.retain(|line| !theirs.contains(line));
    ours
}

/// Keeps the disk, the peers and the ledger in step with the node's copy, for good.
pub(super) async fn keep(shared: Arc<Shared>) {
    tokio::spawn(ledger::keep(shared.clone(), Folder::Standing));
    tokio::spawn(ledger::keep(shared.clone(), Folder::Log));
    tokio::spawn(keys::keep(shared.clone()));
    spread(&shared).await;
    shared.audit.is_informed.send_replace(true);
    let mut standing = shared.audit.watch();
    loop {
        let is_quiet = timeout(COMPARE_EVERY, shared.audit.news.notified()).await.is_err();
        // Every node passes a revocation on, so one that has reached any soon reaches all.
        if standing.has_changed().unwrap_or(false) {
            standing.mark_unchanged();
            enforce(&shared).await;
            spread(&shared).await;
        } else if is_quiet {
            tokio::spawn(ask_around(shared.clone()));
            enforce(&shared).await;
        }
        tokio::join!(shared.audit.save(), set_clock(&shared));
    }
}
