//! The one link to each node, and what the nodes say on them of other fronts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lanternpost_edge::{Budget, FrontBeat, Link, NodeBeat, Opener, is_credible, reopen};
use lanternpost_wire::FrontId;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::client::TlsStream;

use crate::tunnels::Tunnels;

/// What tunnels may hold together for devices and nodes that are slow to read.
const BUDGET_BYTES: usize = 256 << 20;
/// How long a node that takes no link is not asked again.
const OLD_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Links {
    pub budget: Arc<Budget>,
    beat: watch::Sender<FrontBeat>,
    tunnels: Arc<Tunnels>,
    /// Where links run, whichever thread has dialled them.
    threads: Handle,
    /// Where their descriptors begin: above those that callers get.
    least_fd: RawFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    by_addr: BTreeMap<String, Slot>,
    /// The fronts that most of the nodes call lost.
    lost: BTreeSet<FrontId>,
}

#[derive(Default)]
struct Slot {
    /// Held by whoever dials.
    turn: Arc<tokio::sync::Mutex<()>>,
    way: Option<Way>,
    said: Option<NodeBeat>,
}

/// How a tunnel gets to a node.
#[derive(Clone)]
pub(crate) enum Way {
    Link(Opener),
    /// Not now: its link has fallen silent.
    Silent,
    /// By a socket of its own, as a node of 0.5.0 needs. That was found at this time.
    Socket(Instant),
}

impl Links {
    /// Needs a runtime.
    pub fn new(tunnels: Arc<Tunnels>, least_fd: RawFd) -> Arc<Self> {
        Arc::new(Self {
            budget: Budget::new(BUDGET_BYTES),
            beat: watch::Sender::new(FrontBeat { front: rand::random(), leaving: None }),
            tunnels,
            threads: Handle::current(),
            least_fd,
            state: Mutex::default(),
        })
    }

    pub fn own(&self) -> FrontBeat {
        *self.beat.borrow()
    }

    /// Has the nodes ask this front's devices to leave, which are on so many `tunnels`.
    pub fn stop(&self, tunnels: usize) {
        self.beat.send_modify(|beat| beat.leaving = Some(tunnels as u64));
    }

    pub fn is_stopping(&self) -> bool {
        self.own().leaving.is_some()
    }

    /// How many nodes speak on a link.
    pub fn heard(&self) -> usize {
        self.state().beats().count()
    }

    /// How many fronts serve, as far as any node knows.
    pub fn fronts(&self) -> u32 {
        self.state().fronts()
    }

    pub fn is_lost(&self, front: FrontId) -> bool {
        self.state().lost.contains(&front)
    }

    /// Forgets what it knew of other addresses, once their links have ended.
    pub fn keep(&self, addrs: &[String]) {
        let is_linked = |it: &Slot| matches!(it.way, Some(Way::Link(_) | Way::Silent));
        self.state().by_addr.retain(|addr, it| is_linked(it) || addrs.contains(addr));
    }

    /// The way to `addr`. If none is known, one caller at a time uses `dial`, which gives `None` for a
    /// node that takes no link.
    pub async fn way_to(
        self: &Arc<Self>,
        addr: &str,
        dial: impl Future<Output = io::Result<Option<TlsStream<TcpStream>>>>,
    ) -> io::Result<Way> {
        let known = || {
            let mut state = self.state();
            let slot = state.by_addr.entry(addr.into()).or_default();
            let is_stale = |way: &Way| matches!(way, Way::Socket(at) if at.elapsed() > OLD_FOR);
            slot.way.clone().filter(|way| !is_stale(way)).ok_or_else(|| slot.turn.clone())
        };
        let _turn = match known() {
            Ok(way) => return Ok(way),
            Err(turn) => turn.lock_owned().await,
        };
        if let Ok(way) = known() {
            return Ok(way);
        }
        let Some(mut tls) = Box::pin(dial).await? else {
            return Ok(self.set(addr, Way::Socket(Instant::now())));
        };
        {
            let _entered = self.threads.enter();
            reopen(tls.get_mut().0, self.least_fd)?;
        }
        let link = Link::to_node(tls, self.budget.clone()).await?;
        let way = self.set(addr, Way::Link(link.opener()));
        self.threads.spawn(self.clone().carry(addr.into(), link));
        Ok(way)
    }

    fn set(&self, addr: &str, way: Way) -> Way {
        self.state().by_addr.entry(addr.into()).or_default().way.insert(way).clone()
    }

    async fn carry(self: Arc<Self>, addr: String, link: Link<TlsStream<TcpStream>>) {
        let (opener, mut is_silent) = (link.opener(), false);
        let hear = |heard: Option<(NodeBeat, usize)>| match heard {
            Some((beat, _)) => {
                self.note(&addr, Some(Way::Link(opener.clone())), Some(beat));
                if std::mem::take(&mut is_silent) {
                    self.tunnels.end_silence(&opener);
                }
            }
            None => {
                is_silent = true;
                self.note(&addr, Some(Way::Silent), None);
                if self.state().is_silence_credible() {
                    self.tunnels.tell_of_silence(&opener);
                }
            }
        };
        let why = link.run(self.beat.subscribe(), hear, |_, _| {}).await;
        tracing::info!("the link to {addr} has ended: {why}");
        self.note(&addr, None, None);
        self.tunnels.close(&opener);
    }

    fn note(&self, addr: &str, way: Option<Way>, said: Option<NodeBeat>) {
        let mut state = self.state();
        let was_alone = state.fronts() <= 1;
        let Some(slot) = state.by_addr.get_mut(addr) else { return };
        slot.way = way;
        if std::mem::replace(&mut slot.said, said) != slot.said {
            let lost = called_lost(state.beats());
            let before = std::mem::replace(&mut state.lost, lost);
            state.lost.difference(&before).for_each(|front| self.tunnels.tell_of_loss(*front));
            if was_alone && state.fronts() > 1 {
                self.tunnels.tell_of_others(self.own().front);
            }
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn is_silence_credible(&self) -> bool {
        let silent = self.by_addr.values().filter(|it| matches!(it.way, Some(Way::Silent))).count();
        is_credible(silent, silent + self.beats().count())
    }

    fn fronts(&self) -> u32 {
        self.beats().map(|it| it.fronts).max().unwrap_or(0)
    }

    fn beats(&self) -> impl Iterator<Item = &NodeBeat> + Clone {
        self.by_addr.values().filter_map(|it| it.said.as_ref())
    }
}

/// One node that can't hear a front must not move all of its devices.
fn called_lost<'a>(beats: impl Iterator<Item = &'a NodeBeat> + Clone) -> BTreeSet<FrontId> {
    let mut named = BTreeSet::from_iter(beats.clone().flat_map(|it| &it.lost).copied());
    let nodes = beats.clone().count();
    named.retain(|front| 2 * beats.clone().filter(|it| it.lost.contains(front)).count() > nodes);
    named
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_front_is_lost_once_most_nodes_say_so() {
        let beats = [vec![1, 2], vec![2], vec![]].map(|lost| NodeBeat { fronts: 1, lost });
        assert_eq!(called_lost(beats.iter()), [2].into());
    }
}
