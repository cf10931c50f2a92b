//! Whether this node and the one at the other end of a connection are of one cluster.
//!
//! One authority signs for a cluster and for all that are restored from it. So a node that shows a
//! good certificate may still be from before a restore, or from after one that replaced this node.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Mutex, OnceLock, PoisonError};
use std::time::Duration;

use anyhow::{Result, bail};
use lanternpost_node::NodeLane;
use lanternpost_replica::{NodeId, node_of_host};
use lanternpost_wire::{Certified, era_rank};
use rustix::time::{ClockId, clock_gettime};

use super::{Shared, input};
use crate::files;
use crate::pki::Credentials;

/// A file in the node's folder, which says why the node must not start.
const BARRED: &str = "barred";
/// `cluster restore` waits this long, in all, for a node that is frozen.
const ABSENCE: Duration = Duration::from_secs(4);
/// The wait for an address that says nothing is counted in steps, so that a shorter stall neither uses
/// it up nor adds up with it to an absence.
const LOOK_STEP: Duration = Duration::from_millis(250);
const LOOK_STEPS: u32 = 8;

pub(super) struct PeerCheck {
    /// The era that this node's certificate names.
    era: Option<u64>,
    /// Why what this node saves would be lost, once that is known.
    outdated: OnceLock<String>,
    /// What a peer that looks is told. A lane may be looking too, so each leaves this here.
    incarnation_tables: Vec<Mutex<Vec<u8>>>,
    removed: Mutex<BTreeSet<NodeId>>,
}

impl PeerCheck {
    pub fn new(credentials: &Credentials, lanes: &[NodeLane]) -> Self {
        let incarnation_tables =
            lanes.iter().map(|it| it.host().incarnation_table().into()).collect();
        Self {
            era: credentials.era(),
            outdated: OnceLock::new(),
            incarnation_tables,
            removed: Mutex::default(),
        }
    }

    pub fn has_removed(&self, node: NodeId) -> bool {
        self.removed.lock().unwrap_or_else(PoisonError::into_inner).contains(&node)
    }

    pub fn note_removed(&self, node: &NodeLane) {
        *self.removed.lock().unwrap_or_else(PoisonError::into_inner) =
            node.retired().unwrap_or_default().nodes;
    }

    pub fn incarnation_table(&self, lane: u8) -> Vec<u8> {
        let table = self.incarnation_tables.get(usize::from(lane));
        table
            .map(|it| it.lock().unwrap_or_else(PoisonError::into_inner).clone())
            .unwrap_or_default()
    }

    pub fn note_incarnation_table(&self, node: &NodeLane) {
        let table = &self.incarnation_tables[usize::from(node.lane())];
        *table.lock().unwrap_or_else(PoisonError::into_inner) = node.host().incarnation_table();
    }

    pub fn is_outdated(&self) -> bool {
        self.outdated.get().is_some()
    }

    /// If the node has stopped for being outdated, keeps it from starting again, and fails.
    pub fn bar_if_outdated(&self, dir: &Path) -> Result<()> {
        let Some(why) = self.outdated.get() else { return Ok(()) };
        if let Err(error) = files::write(&dir.join(BARRED), &format!("{why}\n")) {
            bail!("{why}. Never start it again as it is ({error:#})");
        }
        ensure_not_barred(dir)
    }
}

pub(super) fn ensure_not_barred(dir: &Path) -> Result<()> {
    let path = dir.join(BARRED);
    if path.try_exists()? {
        bail!(
            "{}. It won't start while {} exists",
            files::read_text(&path)?.trim(),
            path.display()
        );
    }
    Ok(())
}

/// Stops the node before its next output, with no hand-over, in which it would go on saving.
fn stop_outdated(shared: &Shared, why: String) {
    shared.peer_check.outdated.set(why).ok();
}

/// When the first lane last ran.
pub(super) struct Presence {
    clock: fn() -> Duration,
    last: Option<Duration>,
    /// A fault: it notices no freeze.
    pub is_blind: bool,
}

impl Default for Presence {
    /// By a clock that goes on while the machine sleeps.
    fn default() -> Self {
        let clock = || Duration::try_from(clock_gettime(ClockId::Boottime)).unwrap_or_default();
        Self { clock, last: None, is_blind: false }
    }
}

impl Presence {
    /// Whether the node has just started, or has been frozen for long enough to have missed a restore.
    fn was_away(&mut self) -> bool {
        let now = (self.clock)();
        self.last
            .replace(now)
            .is_none_or(|last| !self.is_blind && now.saturating_sub(last) >= ABSENCE)
    }

    /// After an absence, begins a look and waits for it, and again after any further absence. A look
    /// waits as long as it is told to, and says whether it has ended.
    ///
    /// Returns false if it gave up, since the node keeps freezing and is to stop.
    pub fn catch_up<L: FnMut(Duration) -> bool>(
        &mut self,
        mut begin_look: impl FnMut() -> L,
        is_to_stop: impl Fn() -> bool,
    ) -> bool {
        let mut was_away = self.was_away();
        while was_away {
            let mut look = begin_look();
            for _ in 0..LOOK_STEPS {
                let has_ended = look(LOOK_STEP);
                was_away = self.was_away();
                if has_ended || was_away {
                    break;
                }
            }
            if was_away && is_to_stop() {
                return false;
            }
        }
        true
    }
}

/// What a node knows of its own cluster when it dials.
#[derive(Clone, Copy)]
pub(super) struct Own {
    era: Option<u64>,
    pub cluster: Option<u32>,
}

impl Own {
    pub async fn of(shared: &Shared) -> Result<Self> {
        let own = input::visit(shared, |node| Self::by_map(node)).await?;
        Ok(Self { era: own.era.or(shared.peer_check.era), ..own })
    }

    pub fn by_map(node: &NodeLane) -> Self {
        Self { era: node.host().map().map(|map| map.era), cluster: node.host().cluster_id() }
    }

    /// Checks the era of a backup that calls. Unlike a token's, it is that of a cluster that has run.
    pub fn check_backup(self, shared: &Shared, era: Option<u64>) {
        if era.zip(self.era).is_some_and(|(theirs, ours)| era_rank(theirs) > era_rank(ours)) {
            let why = "a restore has replaced this node's cluster, and a backup of the new one has \
                       called. This disk lacks what that backup has, so the node has stopped. If the \
                       new cluster is lost, restore from that backup";
            stop_outdated(shared, why.into());
        }
    }

    /// Checks who has answered a dial to `peer`.
    ///
    /// A later era counts only here, at an address of this node's own cluster. If a caller's counted
    /// too, any token of a restore that was given up could stop the cluster from anywhere.
    pub fn check_callee(
        self,
        shared: &Shared,
        peer: NodeId,
        addr: &str,
        callee: Option<Certified>,
    ) -> io::Result<()> {
        let eras = callee.and_then(|callee| callee.era).zip(self.era);
        if eras.is_some_and(|(theirs, ours)| era_rank(theirs) > era_rank(ours)) {
            let why = format!(
                "a restore has replaced this node's cluster, and one of the new nodes is at {addr}. \
                 What this node saved would be lost, so it has stopped. If that restore was given \
                 up, remove its nodes before you start this one"
            );
            stop_outdated(shared, why);
        }
        let fault = match callee {
            _ if eras.is_some_and(|(theirs, ours)| theirs != ours) => "a restore lies between them",
            Some(callee) if callee.id == node_of_host(peer) => return Ok(()),
            _ => "it has another node's certificate",
        };
        Err(io::Error::new(io::ErrorKind::InvalidData, fault))
    }
}

/// What to do with a node that has called.
pub(super) enum Verdict {
    Welcome,
    /// Tell it that it has been removed.
    Removed,
    /// Hang up.
    Stranger,
}

impl Verdict {
    /// `cluster` is the one that the caller says that it is in.
    pub async fn on_caller(
        shared: &Shared,
        caller: Certified,
        cluster: Option<u32>,
    ) -> Result<Self> {
        let look = move |node: &mut NodeLane| {
            let is_second = cluster.is_some_and(|it| node.host().is_second_founding(caller.id, it));
            (node.retired(), is_second)
        };
        let (retired, is_second) = input::visit(shared, look).await?;
        let era = retired.as_ref().map(|retired| retired.era).or(shared.peer_check.era);
        Ok(match retired {
            Some(retired) if retired.contains(caller) => Self::Removed,
            // A node with no map knows that only from its folder.
            _ if shared.audit.keys.refuses(caller) => Self::Removed,
            None if caller.id < shared.settings.first_number() => Self::Stranger,
            _ if caller.era.zip(era).is_some_and(|(theirs, ours)| theirs != ours) => Self::Stranger,
            // Without an era, a caller may be from before a restore that gave its number out again.
            _ if is_second && (caller.era.is_some() || era == Some(0)) => {
                let why = format!(
                    "a token that was used twice has founded a second cluster, and node {} is not in \
                     this node's. Keep the cluster that has your users' data, and move the data \
                     folders of the other aside",
                    caller.id
                );
                stop_outdated(shared, why);
                Self::Stranger
            }
            _ => Self::Welcome,
        })
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    thread_local!(static NOW: Cell<Duration> = Cell::default());

    /// A node starts beside a silent address, and stalls for `stall_s` after each second that it runs.
    /// Returns whether it goes on, how many looks it began, and for how long it looked.
    fn start_stalling(stall_s: u64, is_to_stop: bool) -> (bool, u32, Duration) {
        let (looks, ran) = (Cell::new(0), Cell::new(Duration::ZERO));
        let look = |step| {
            ran.set(ran.get() + step);
            let stall_s = if ran.get().subsec_millis() == 0 { stall_s } else { 0 };
            NOW.set(NOW.get() + step + Duration::from_secs(stall_s));
            false
        };
        let begin_look = || {
            assert!(looks.replace(looks.get() + 1) < 100, "it looks for ever");
            look
        };
        let mut presence = Presence { clock: || NOW.get(), ..Presence::default() };
        (presence.catch_up(begin_look, || is_to_stop), looks.get(), ran.get())
    }

    #[test]
    fn short_stalls_neither_repeat_a_look_nor_use_it_up() {
        for stall_s in 0..4 {
            assert_eq!(start_stalling(stall_s, true), (true, 1, Duration::from_secs(2)));
        }
    }

    #[test]
    fn a_node_that_freezes_in_every_look_can_be_stopped() {
        assert_eq!(start_stalling(4, true), (false, 1, Duration::from_secs(1)));
    }

    #[test]
    fn a_look_is_repeated_if_the_node_froze_in_it() {
        let mut stalls = [4, 60, 0].map(Duration::from_secs).into_iter();
        let begin_look = || {
            let stall = stalls.next().unwrap();
            move |_| {
                NOW.set(NOW.get() + stall);
                true
            }
        };
        assert!(
            Presence { clock: || NOW.get(), ..Presence::default() }.catch_up(begin_look, || false)
        );
        assert_eq!(stalls.len(), 0);
    }
}
