//! Which thread runs which of a node's workers.
//!
//! Waking a thread costs more than a call's own work. So the hub's thread runs every worker for as long
//! as it has the time, and then they are dealt to as few other threads as will do.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::Poll;

use super::Shared;
use super::devices::{HUB, Input, Sockets};
use super::mailbox::Mailbox;

pub(super) struct WorkerPool {
    desks: Vec<Desk>,
    /// For each thread but the hub's.
    pub bells: Vec<Mailbox<()>>,
    /// How many of those have workers.
    hands: AtomicUsize,
    /// For each thread, how long it has worked since that was last taken.
    worked_us: Vec<AtomicU64>,
}

/// Where a worker is reached, whichever thread has it.
#[derive(Default)]
#[repr(align(128))]
struct Desk {
    mail: Mutex<Vec<Input>>,
    has_mail: AtomicBool,
    /// The worker, while it is between two threads.
    left: Mutex<Option<Sockets>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl WorkerPool {
    /// Also returns the poll of each thread but the hub's.
    pub fn new(workers: usize) -> io::Result<(Self, Vec<Poll>)> {
        let (bells, polls) = (0..workers).map(|_| Mailbox::new()).collect::<io::Result<_>>()?;
        let desks = (0..workers).map(|_| Desk::default()).collect();
        let worked_us = (0..=workers).map(|_| AtomicU64::new(0)).collect();
        Ok((Self { desks, bells, hands: AtomicUsize::new(0), worked_us }, polls))
    }

    pub fn workers(&self) -> usize {
        self.desks.len()
    }

    pub fn hands(&self) -> usize {
        self.hands.load(SeqCst)
    }

    pub fn thread_of(&self, worker: usize) -> usize {
        worker.checked_rem(self.hands()).map_or(HUB, |hand| hand + 1)
    }

    pub fn note_work(&self, thread: usize, worked: Duration) {
        self.worked_us[thread].fetch_add(worked.as_micros() as u64, SeqCst);
    }

    /// How long each thread has worked since the last call.
    pub fn take_work(&self) -> Vec<Duration> {
        self.worked_us.iter().map(|us| Duration::from_micros(us.swap(0, SeqCst))).collect()
    }

    pub fn has_mail(&self, worker: usize) -> bool {
        self.desks[worker].has_mail.load(SeqCst)
    }

    /// Swaps a worker's mail into `mail`, which is empty.
    pub fn take_mail(&self, worker: usize, mail: &mut Vec<Input>) {
        if self.has_mail(worker) {
            self.desks[worker].has_mail.store(false, SeqCst);
            std::mem::swap(mail, &mut lock(&self.desks[worker].mail));
        }
    }

    /// The worker, once its last thread has let go of it.
    pub fn take_over(&self, worker: usize) -> Option<Sockets> {
        lock(&self.desks[worker].left).take()
    }
}

impl Shared {
    pub fn tell_worker(&self, worker: usize, input: Input) {
        let desk = &self.pool.desks[worker];
        lock(&desk.mail).push(input);
        desk.has_mail.store(true, SeqCst);
        self.ring(self.pool.thread_of(worker));
    }

    /// Leaves a worker for the thread that is to have it.
    pub fn pass_on(&self, sockets: Sockets) {
        let worker = sockets.worker.index();
        *lock(&self.pool.desks[worker].left) = Some(sockets);
        self.ring(self.pool.thread_of(worker));
    }

    pub fn set_hands(&self, hands: usize) {
        if self.pool.hands.swap(hands, SeqCst) != hands {
            (0..=self.pool.workers()).for_each(|thread| self.ring(thread));
        }
    }

    pub fn ring(&self, thread: usize) {
        match thread {
            HUB => self.lane(0).ring(),
            _ => self.pool.bells[thread - 1].ring(),
        }
    }
}
