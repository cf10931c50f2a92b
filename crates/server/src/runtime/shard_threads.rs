//! The threads that run shares of the shards, once the hub has too much to do even without devices.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::time::{Duration, Instant};

use lanternpost_node::{Node, ShardShare};
use mio::{Events, Poll};

use super::mailbox::Mailbox;
use super::pace::Pace;
use super::staffing::Staffing;
use super::{Shared, process};

const LONGEST_SLEEP: Duration = Duration::from_secs(60);

pub(super) struct ShardThreads {
    team: Arc<Team>,
    staffing: Option<Staffing>,
    /// Whether each share has a thread, whatever the load.
    pub is_forced: bool,
}

struct Team {
    /// Each with whether it has been woken.
    shares: Vec<(ShardShare, AtomicBool)>,
    /// How many threads the shares are dealt to.
    hands: AtomicUsize,
    bells: Vec<Mailbox<()>>,
    /// For each thread, how long it has worked since that was last taken.
    worked_us: Vec<AtomicU64>,
    saturated: Vec<AtomicBool>,
}

impl ShardThreads {
    pub fn start(shared: &Arc<Shared>, node: &mut Node) -> io::Result<Self> {
        let shares = Vec::from_iter(node.take_shares().into_iter().map(|it| (it, false.into())));
        let (bells, polls): (_, Vec<_>) =
            shares.iter().map(|_| Mailbox::new()).collect::<io::Result<_>>()?;
        // Shards are about a third of a node's work, so on two cores a third thread would only take turns.
        let staffing =
            (shares.len() > 2).then(|| Staffing::for_shards(shares.len() / 2, Instant::now()));
        let worked_us = shares.iter().map(|_| 0.into()).collect();
        let saturated = shares.iter().map(|_| false.into()).collect();
        let team = Arc::new(Team { shares, hands: 0.into(), bells, worked_us, saturated });
        for (thread, poll) in polls.into_iter().enumerate() {
            let (shared, team) = (shared.clone(), team.clone());
            process::spawn("shards", move || team.run(&shared, thread, poll))?;
        }
        Ok(Self { team, staffing, is_forced: false })
    }

    pub fn wake(&self, share: usize) {
        self.team.wake(share);
    }

    /// The hub waits for such a thread at each tick, which must not make the node count as slow.
    pub fn are_saturated(&self) -> bool {
        self.team.saturated[..self.team.hands.load(SeqCst)].iter().any(|it| it.load(SeqCst))
    }

    /// Whether the hub or one of these threads has no rest, however many processors are idle.
    pub fn are_strained(&self) -> bool {
        self.staffing.as_ref().is_some_and(Staffing::is_strained)
    }

    /// Takes how long the hub has worked since the last call, on what no core could take over.
    pub fn staff(&mut self, node: &mut Node, hub_worked: Duration, now: Instant) {
        let Team { shares, worked_us, .. } = &*self.team;
        let worked = worked_us.iter().map(|us| Duration::from_micros(us.swap(0, SeqCst)));
        let worked = Vec::from_iter([hub_worked].into_iter().chain(worked));
        let hands = self.staffing.as_mut().map_or(0, |it| it.hands(&worked, now));
        let hands = if self.is_forced { shares.len() } else { hands };
        node.set_spread(hands > 0);
        if self.team.hands.swap(hands, SeqCst) != hands {
            (0..shares.len()).for_each(|share| self.wake(share));
        }
    }
}

impl Team {
    fn thread_of(&self, share: usize) -> usize {
        share.checked_rem(self.hands.load(SeqCst)).unwrap_or(0)
    }

    fn wake(&self, share: usize) {
        self.shares[share].1.store(true, SeqCst);
        self.bells[self.thread_of(share)].ring();
    }

    fn run(&self, shared: &Shared, thread: usize, mut poll: Poll) -> io::Result<()> {
        let (mut events, mut pace) = (Events::with_capacity(1), Pace::new(Instant::now()));
        loop {
            self.bells[thread].wait(&mut poll, &mut events, LONGEST_SLEEP, &mut Vec::new())?;
            let (began, mut wakes_hub) = (Instant::now(), false);
            for (index, (share, is_woken)) in self.shares.iter().enumerate() {
                if self.thread_of(index) == thread && is_woken.swap(false, SeqCst) {
                    let turn = share.turn();
                    wakes_hub |= turn.wakes_hub;
                    if turn.has_work_left {
                        self.wake(index);
                    }
                }
            }
            if wakes_hub {
                shared.hub.ring();
            }
            pace.round(0, began);
            self.saturated[thread].store(pace.is_saturated(), SeqCst);
            self.worked_us[thread].fetch_add(began.elapsed().as_micros() as u64, SeqCst);
        }
    }
}
