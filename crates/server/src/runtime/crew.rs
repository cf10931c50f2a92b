//! Which thread runs which of a node's cores.
//!
//! Waking a thread costs more than a call's own work. So the hub's thread runs every core for as long
//! as it has the time, and then they are dealt to as few other threads as will do.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::Poll;

use super::Shared;
use super::devices::{HUB, Input, Sockets};
use super::mailbox::Mailbox;

pub(super) struct Crew {
    desks: Vec<Desk>,
    /// For each thread but the hub's.
    pub bells: Vec<Mailbox<()>>,
    /// How many of those have cores.
    hands: AtomicUsize,
    /// For each thread, how long it has worked since that was last taken.
    worked_us: Vec<AtomicU64>,
}

/// Where a core is reached, whichever thread has it.
#[derive(Default)]
#[repr(align(128))]
struct Desk {
    mail: Mutex<Vec<Input>>,
    has_mail: AtomicBool,
    /// The core, while it is between two threads.
    left: Mutex<Option<Sockets>>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Crew {
    /// Also returns the poll of each thread but the hub's.
    pub fn new(cores: usize) -> io::Result<(Self, Vec<Poll>)> {
        let (bells, polls) = (0..cores).map(|_| Mailbox::new()).collect::<io::Result<_>>()?;
        let desks = (0..cores).map(|_| Desk::default()).collect();
        let worked_us = (0..=cores).map(|_| AtomicU64::new(0)).collect();
        Ok((Self { desks, bells, hands: AtomicUsize::new(0), worked_us }, polls))
    }

    pub fn cores(&self) -> usize {
        self.desks.len()
    }

    pub fn hands(&self) -> usize {
        self.hands.load(SeqCst)
    }

    pub fn thread_of(&self, core: usize) -> usize {
        core.checked_rem(self.hands()).map_or(HUB, |hand| hand + 1)
    }

    pub fn note_work(&self, thread: usize, worked: Duration) {
        self.worked_us[thread].fetch_add(worked.as_micros() as u64, SeqCst);
    }

    /// How long each thread has worked since the last call.
    pub fn take_work(&self) -> Vec<Duration> {
        self.worked_us.iter().map(|us| Duration::from_micros(us.swap(0, SeqCst))).collect()
    }

    pub fn has_mail(&self, core: usize) -> bool {
        self.desks[core].has_mail.load(SeqCst)
    }

    /// Swaps a core's mail into `mail`, which is empty.
    pub fn take_mail(&self, core: usize, mail: &mut Vec<Input>) {
        if self.has_mail(core) {
            self.desks[core].has_mail.store(false, SeqCst);
            std::mem::swap(mail, &mut lock(&self.desks[core].mail));
        }
    }

    /// The core, once its last thread has let go of it.
    pub fn take_over(&self, core: usize) -> Option<Sockets> {
        lock(&self.desks[core].left).take()
    }
}

impl Shared {
    pub fn tell_core(&self, core: usize, input: Input) {
        let desk = &self.crew.desks[core];
        lock(&desk.mail).push(input);
        desk.has_mail.store(true, SeqCst);
        self.ring(self.crew.thread_of(core));
    }

    /// Leaves a core for the thread that is to have it.
    pub fn pass_on(&self, sockets: Sockets) {
        let core = sockets.core.index();
        *lock(&self.crew.desks[core].left) = Some(sockets);
        self.ring(self.crew.thread_of(core));
    }

    pub fn set_hands(&self, hands: usize) {
        if self.crew.hands.swap(hands, SeqCst) != hands {
            (0..=self.crew.cores()).for_each(|thread| self.ring(thread));
        }
    }

    pub fn ring(&self, thread: usize) {
        match thread {
            HUB => self.lane(0).ring(),
            _ => self.crew.bells[thread - 1].ring(),
        }
    }
}
