//! The workers that one thread has for the time being.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use lanternpost_node::{Gate, Worker};
use mio::event::Event;
use mio::{Events, Poll, Registry, Token};

use super::devices::{BATCH_BYTES, MAX_WORKERS, Sockets};
use super::gathering::Gathering;
use super::mailbox::MAIL;
use super::{Shared, process};

/// A worker's token in a thread's poll is this plus its number.
const FIRST_TOKEN: usize = MAIL.0 - MAX_WORKERS;
/// How many sockets are written before anything else has its turn.
const WRITES_PER_ROUND: usize = 1024;
/// A round gives crowds this long, or a quarter of what the rest of it took.
const CROWDS_TURN: Duration = Duration::from_micros(200);
const LONGEST_SLEEP: Duration = Duration::from_secs(60);

/// A round is [`WorkerThread::take_in`], a turn of the workers, and [`WorkerThread::give_out`].
pub(super) struct WorkerThread {
    shared: Arc<Shared>,
    thread: usize,
    /// By the worker's number.
    sets: Vec<Option<Sockets>>,
    gathering: Gathering,
    /// When the last round ended, and how many frames it had for devices.
    ended: Instant,
    frames: usize,
    /// How long it wrote to crowds. That is time to spare, so it makes no other frame wait.
    spared: Duration,
}

/// Starts a thread for each of the polls of [`WorkerPool::new`](super::pool::WorkerPool::new).
pub(super) fn start(shared: &Arc<Shared>, polls: Vec<Poll>) -> io::Result<()> {
    (1..).zip(polls).try_for_each(|(thread, poll)| {
        let worker_thread = WorkerThread::new(shared.clone(), thread);
        process::spawn("core", move || {
            process::yield_cpu(process::FEEDER_NICENESS);
            worker_thread.run(poll)
        })
    })
}

impl WorkerThread {
    pub fn new(shared: Arc<Shared>, thread: usize) -> Self {
        let (sets, ended) = ((0..shared.pool.workers()).map(|_| None).collect(), Instant::now());
        Self {
            shared,
            thread,
            sets,
            gathering: Gathering::new(ended),
            ended,
            frames: 0,
            spared: Duration::ZERO,
        }
    }

    fn run(mut self, mut poll: Poll) -> io::Result<()> {
        let (shared, mut events) = (self.shared.clone(), Events::with_capacity(MAX_WORKERS + 1));
        let mut began = Instant::now();
        loop {
            let round = Duration::from_micros(shared.round_us.load(Relaxed));
            let due_in = self.due_in(self.ended);
            let rest = (began + round - self.ended).max(self.gathering.read_pause()).min(due_in);
            std::thread::sleep(rest);
            let bell = &shared.pool.bells[self.thread - 1];
            bell.wait(&mut poll, &mut events, due_in - rest, &mut Vec::new())?;
            began = Instant::now();
            events.iter().for_each(|event| _ = self.note(event));
            self.take_in(poll.registry(), began)?;
            let time = shared.time();
            self.sets.iter_mut().flatten().for_each(|set| set.worker.advance(time));
            self.give_out(began);
        }
    }

    /// False if the event is not for a worker.
    pub fn note(&mut self, event: &Event) -> bool {
        let Some(worker) = event.token().0.checked_sub(FIRST_TOKEN) else { return false };
        self.sets.get_mut(worker).into_iter().flatten().for_each(|set| set.has_events = true);
        true
    }

    /// Gives the workers all that has come. Their calls' signatures are checked together.
    pub fn take_in(&mut self, registry: &Registry, began: Instant) -> io::Result<()> {
        self.gathering.note(began, began - self.ended + self.spared, self.frames);
        self.follow_pool(registry)?;
        let (bytes, mut calls) = (BATCH_BYTES / self.count(), Vec::new());
        for set in self.sets.iter_mut().flatten() {
            set.take_in(began, bytes, &mut calls)?;
        }
        let checked = (!calls.is_empty()).then(|| Gate::verify_batch(calls));
        let mut checked = checked.into_iter().flatten();
        self.sets.iter_mut().flatten().for_each(|set| set.hand_over(&mut checked));
        Ok(())
    }

    pub fn workers(&mut self) -> Vec<&mut Worker> {
        self.sets.iter_mut().flatten().map(|set| &mut set.worker).collect()
    }

    /// Carries out what the workers ask, and ends the round. Returns the time.
    pub fn give_out(&mut self, began: Instant) -> Instant {
        self.frames = self.sets.iter_mut().flatten().map(Sockets::carry_out).sum();
        let is_due = self.gathering.left(began).is_zero();
        let writes = if is_due { WRITES_PER_ROUND / self.count() } else { 0 };
        self.sets.iter_mut().flatten().for_each(|set| set.give_out(writes));
        self.ended = Instant::now();
        self.spared = Duration::ZERO;
        if self.sets.iter().flatten().any(Sockets::has_crowd) {
            let crowds = self.sets.iter().flatten().filter(|set| set.has_crowd()).count();
            let turn = CROWDS_TURN.max((self.ended - began) / 4) / crowds as u32;
            self.sets.iter_mut().flatten().for_each(|set| set.write_crowd(turn));
            self.spared = self.ended.elapsed();
            self.ended += self.spared;
        }
        if is_due && !self.sets.iter().flatten().any(Sockets::has_writes) {
            self.gathering.written(self.ended);
        }
        self.shared.pool.note_work(self.thread, self.ended - began);
        self.ended
    }

    /// How soon there is work even if nothing arrives.
    pub fn due_in(&self, now: Instant) -> Duration {
        let write_in = self.gathering.left(now);
        let dues = self.sets.iter().flatten().filter_map(|set| set.due_in(now, write_in));
        dues.fold(LONGEST_SLEEP, Duration::min)
    }

    /// How many workers share a round.
    fn count(&self) -> usize {
        self.sets.iter().flatten().count().max(1)
    }

    fn follow_pool(&mut self, registry: &Registry) -> io::Result<()> {
        for (worker, place) in self.sets.iter_mut().enumerate() {
            let is_own = self.shared.pool.thread_of(worker) == self.thread;
            if let Some(set) = place.take_if(|_| !is_own) {
                set.deregister(registry)?;
                self.shared.pass_on(set);
            } else if is_own && place.is_none() {
                *place = self.shared.pool.take_over(worker);
                place
                    .iter_mut()
                    .try_for_each(|it| it.register(registry, Token(FIRST_TOKEN + worker)))?;
            }
        }
        Ok(())
    }
}
