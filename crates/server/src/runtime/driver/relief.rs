//! Lets a thread leave its work for a moment, and has a second one take that over if the moment lasts.
//!
//! A lane leaves for a write to its log. Handing the write to another thread and back takes two wake-ups,
//! which cost more than a quick disk's sync. See `journal/decisions/the-path-of-a-message.md`.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

pub(super) struct Relief<T> {
    desk: Mutex<Desk<T>>,
    is_back: Condvar,
    /// The stand-in sleeps on it. Setting and clearing it wakes no one.
    alarm: OwnedFd,
}

struct Desk<T> {
    work: Option<T>,
    /// The owner has returned, and waits for the stand-in to give the work back.
    is_wanted: bool,
}

impl<T> Relief<T> {
    pub fn new() -> io::Result<Self> {
        let alarm = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?;
        let desk = Mutex::new(Desk { work: None, is_wanted: false });
        Ok(Self { desk, is_back: Condvar::new(), alarm })
    }

    fn desk(&self) -> MutexGuard<'_, Desk<T>> {
        self.desk.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Zero clears it.
    fn set_alarm(&self, after: Duration) -> io::Result<()> {
        let it_value = after.try_into().map_err(io::Error::other)?;
        let once = Itimerspec { it_interval: Timespec::default(), it_value };
        Ok(timerfd_settime(&self.alarm, TimerfdTimerFlags::empty(), &once).map(drop)?)
    }

    /// Runs `errand`, and leaves `work` to the stand-in if that takes longer than `patience`. Then `report`
    /// gets the result. It must wake whoever has the work, which comes back after that one's next turn.
    pub fn leave<R>(
        &self,
        (work, patience): (T, Duration),
        errand: impl FnOnce() -> R,
        report: impl FnOnce(R),
    ) -> io::Result<T> {
        self.desk().work = Some(work);
        self.set_alarm(patience)?;
        let result = errand();
        self.set_alarm(Duration::ZERO)?;
        self.desk().is_wanted = true;
        report(result);
        let mut desk = self.desk();
        loop {
            if let Some(work) = desk.work.take() {
                desk.is_wanted = false;
                return Ok(work);
            }
            desk = self.is_back.wait(desk).unwrap_or_else(PoisonError::into_inner);
        }
    }

    /// The stand-in's life. It takes `turn`s while the owner is overdue, until one of them ends the work.
    pub fn stand_in<E>(&self, mut turn: impl FnMut(&mut T) -> Option<E>) -> io::Result<E> {
        loop {
            rustix::io::retry_on_intr(|| rustix::io::read(&self.alarm, &mut [0; 8]))?;
            let Some(mut work) = self.take_over() else { continue };
            while !self.desk().is_wanted {
                if let Some(end) = turn(&mut work) {
                    return Ok(end);
                }
            }
            self.desk().work = Some(work);
            self.is_back.notify_one();
        }
    }

    fn take_over(&self) -> Option<T> {
        let mut desk = self.desk();
        if desk.is_wanted { None } else { desk.work.take() }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, mpsc};

    use super::*;

    /// The work counts the stand-in's turns, each of which waits for mail. `false` ends it.
    fn with_stand_in() -> (Arc<Relief<u32>>, mpsc::SyncSender<bool>, std::thread::JoinHandle<u32>) {
        let (relief, (mail, mailbox)) = (Arc::new(Relief::new().unwrap()), mpsc::sync_channel(0));
        let own = relief.clone();
        let turn = move |turns: &mut u32| {
            *turns += 1;
            (mailbox.recv() != Ok(true)).then_some(*turns)
        };
        (relief, mail, std::thread::spawn(move || own.stand_in(turn).unwrap()))
    }

    #[test]
    fn work_stays_with_an_owner_who_is_back_in_time() {
        let (relief, ..) = with_stand_in();
        let hour = Duration::from_secs(3_600);
        assert_eq!(relief.leave((0, hour), || 7, |it| assert_eq!(it, 7)).unwrap(), 0);
    }

    #[test]
    fn work_goes_on_during_an_errand_that_hangs_and_then_comes_back() {
        let (relief, mail, _) = with_stand_in();
        let mut turns = 0;
        for _ in 0..100 {
            let hang = || (0..3).for_each(|_| mail.send(true).unwrap());
            let wake = |()| {
                while relief.desk().work.is_none() && mail.try_send(true).is_err() {
                    std::thread::yield_now();
                }
            };
            let before = turns;
            turns = relief.leave((turns, Duration::from_micros(1)), hang, wake).unwrap();
            assert!((before + 3..=before + 4).contains(&turns), "{before}, then {turns}");
        }
    }

    #[test]
    fn the_stand_in_can_end_the_work_while_its_owner_is_away() {
        let (relief, mail, stand_in) = with_stand_in();
        let hang = || loop {
            std::thread::park()
        };
        std::thread::spawn(move || relief.leave((0, Duration::from_micros(1)), hang, |()| ()));
        [true, false].into_iter().for_each(|goes_on| mail.send(goes_on).unwrap());
        assert_eq!(stand_in.join().unwrap(), 2);
    }
}
