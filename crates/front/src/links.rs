//! The one link to each node, and what the nodes say on them of other fronts.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::os::fd::RawFd;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use lanternpost_edge::{
    Attention, Budget, FrontBeat, Heard, Link, NodeBeat, Opener, is_credible, reopen,
};
use lanternpost_wire::FrontId;
use tokio::net::TcpStream;
use tokio::runtime::Handle;
use tokio::sync::watch;
use tokio_rustls::client::TlsStream;

use crate::hearsay::Hearsay;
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
    /// The fronts that the nodes call lost.
    lost: BTreeSet<FrontId>,
}

#[derive(Default)]
struct Slot {
    /// Held by whoever dials.
    turn: Arc<tokio::sync::Mutex<()>>,
    way: Option<Way>,
    said: Option<NodeBeat>,
    /// What its link was last told to give it.
    attention: Option<Attention>,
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
        self.state().hearsay().0.len()
    }

    /// How many fronts serve, as far as any node knows.
    pub fn fronts(&self) -> u32 {
        self.state().hearsay().fronts()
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
        let hear = |heard: Option<Heard<NodeBeat>>| match heard {
            Some(Heard { beat, .. }) => {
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
        let Some(slot) = state.by_addr.get_mut(addr) else { return };
        slot.way = way;
        if slot.said == said {
            return;
        }
        let was_alone = state.hearsay().fronts() <= 1;
        state.by_addr.entry(addr.into()).and_modify(|it| {
            it.attention.take_if(|_| said.is_none());
            it.said = said;
        });
        let (own, hearsay) = (self.own().front, state.hearsay());
        let (lost, attention) = (hearsay.lost_fronts(), hearsay.attention(own));
        if was_alone && hearsay.fronts() > 1 {
            self.tunnels.tell_of_others(own);
        }
        lost.difference(&state.lost).for_each(|front| self.tunnels.tell_of_loss(*front));
        state.lost = lost;
        for slot in state.by_addr.values_mut() {
            let (Some(Way::Link(link)), Some(said)) = (&slot.way, &slot.said) else { continue };
            let wanted = attention.get(&said.node).copied().unwrap_or(Attention::Slight);
            if slot.attention.replace(wanted) != Some(wanted) {
                link.attend(wanted);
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
        is_credible(silent, silent + self.hearsay().0.len())
    }

    fn hearsay(&self) -> Hearsay<'_> {
        // A node that has moved may still answer at its old address, and must not count twice.
        let beats = self.by_addr.values().filter_map(|it| it.said.as_ref());
        Hearsay(BTreeMap::from_iter(beats.map(|it| (it.node, it))).into_values().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_answers_at_two_addresses_is_heard_once() {
        let slot =
            |node| Slot { said: Some(NodeBeat { node, ..NodeBeat::default() }), ..Slot::default() };
        let by_addr =
            [("old", 1), ("new", 1), ("other", 2)].map(|(addr, node)| (addr.into(), slot(node)));
        assert_eq!(State { by_addr: by_addr.into(), ..State::default() }.hearsay().0.len(), 2);
    }
}
