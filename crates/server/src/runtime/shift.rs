//! The cores that one thread has for the time being.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanternpost_node::{Core, Gate};
use mio::event::Event;
use mio::{Events, Poll, Registry, Token};

use super::devices::{BATCH_BYTES, MAX_CORES, Sockets};
use super::gathering::Gathering;
use super::mailbox::MAIL;
use super::{Shared, process};

/// A core's token in a thread's poll is this plus its number.
const FIRST_TOKEN: usize = MAIL.0 - MAX_CORES;
/// How many sockets are written before anything else has its turn.
const WRITES_PER_ROUND: usize = 1024;
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// A round is [`Shift::take_in`], a turn of the cores, and [`Shift::give_out`].
pub(super) struct Shift {
    shared: Arc<Shared>,
    thread: usize,
    /// By the core's number.
    sets: Vec<Option<Sockets>>,
    gathering: Gathering,
    /// When the last round ended, and how many frames it had for devices.
    ended: Instant,
    frames: usize,
}

/// Starts a thread for each of the polls of [`Crew::new`](super::crew::Crew::new).
pub(super) fn start(shared: &Arc<Shared>, polls: Vec<Poll>) -> io::Result<()> {
    (1..).zip(polls).try_for_each(|(thread, poll)| {
        let shift = Shift::new(shared.clone(), thread);
        process::spawn("core", move || {
            process::yield_cpu(process::FEEDER_NICENESS);
            shift.run(poll)
        })
    })
}

impl Shift {
    pub fn new(shared: Arc<Shared>, thread: usize) -> Self {
        let (sets, ended) = ((0..shared.crew.cores()).map(|_| None).collect(), Instant::now());
        Self { shared, thread, sets, gathering: Gathering::new(ended), ended, frames: 0 }
    }

    fn run(mut self, mut poll: Poll) -> io::Result<()> {
        let (shared, mut events) = (self.shared.clone(), Events::with_capacity(MAX_CORES + 1));
        let mut began = Instant::now();
        loop {
            let round = Duration::from_micros(shared.round_us.load(Relaxed));
            let due_in = self.due_in(self.ended);
            let rest = (began + round - self.ended).max(self.gathering.read_pause()).min(due_in);
            std::thread::sleep(rest);
            let bell = &shared.crew.bells[self.thread - 1];
            bell.wait(&mut poll, &mut events, due_in - rest, &mut Vec::new())?;
            began = Instant::now();
            events.iter().for_each(|event| _ = self.note(event));
            self.take_in(poll.registry(), began)?;
            let time = shared.time();
            self.sets.iter_mut().flatten().for_each(|set| set.core.advance(time));
            self.give_out(began);
        }
    }

    /// False if the event is not for a core.
    pub fn note(&mut self, event: &Event) -> bool {
        let Some(core) = event.token().0.checked_sub(FIRST_TOKEN) else { return false };
        self.sets.get_mut(core).into_iter().flatten().for_each(|set| set.has_events = true);
        true
    }

    /// Gives the cores all that has come. Their calls' signatures are checked together.
    pub fn take_in(&mut self, registry: &Registry, began: Instant) -> io::Result<()> {
        self.gathering.note(began, began - self.ended, self.frames);
        self.follow_crew(registry)?;
        let (bytes, mut calls) = (BATCH_BYTES / self.count(), Vec::new());
        for set in self.sets.iter_mut().flatten() {
            set.take_in(began, bytes, &mut calls)?;
        }
        let checked = (!calls.is_empty()).then(|| Gate::verify_batch(calls));
        let mut checked = checked.into_iter().flatten();
        self.sets.iter_mut().flatten().for_each(|set| set.hand_over(&mut checked));
        Ok(())
    }

    pub fn cores(&mut self) -> Vec<&mut Core> {
        self.sets.iter_mut().flatten().map(|set| &mut set.core).collect()
    }

    /// Carries out what the cores ask, and ends the round. Returns the time.
    pub fn give_out(&mut self, began: Instant) -> Instant {
        self.frames = self.sets.iter_mut().flatten().map(Sockets::carry_out).sum();
        let is_due = self.gathering.left(began).is_zero();
        let writes = if is_due { WRITES_PER_ROUND / self.count() } else { 0 };
        self.sets.iter_mut().flatten().for_each(|set| set.give_out(writes));
        self.ended = Instant::now();
        if is_due && !self.sets.iter().flatten().any(Sockets::has_writes) {
            self.gathering.written(self.ended);
        }
        self.shared.crew.note_work(self.thread, self.ended - began);
        self.ended
    }

    /// How soon there is work even if nothing arrives.
    pub fn due_in(&self, now: Instant) -> Duration {
        let write_in = self.gathering.left(now);
        let dues = self.sets.iter().flatten().filter_map(|set| set.due_in(now, write_in));
        dues.fold(LONGEST_SLEEP, Duration::min)
    }

    /// How many cores share a round.
    fn count(&self) -> usize {
        self.sets.iter().flatten().count().max(1)
    }

    fn follow_crew(&mut self, registry: &Registry) -> io::Result<()> {
        for (core, place) in self.sets.iter_mut().enumerate() {
            let is_own = self.shared.crew.thread_of(core) == self.thread;
            if let Some(set) = place.take_if(|_| !is_own) {
                set.deregister(registry)?;
                self.shared.pass_on(set);
            } else if is_own && place.is_none() {
                *place = self.shared.crew.take_over(core);
                place
                    .iter_mut()
                    .try_for_each(|it| it.register(registry, Token(FIRST_TOKEN + core)))?;
            }
        }
        Ok(())
    }
}
