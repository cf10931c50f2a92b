//! The threads that serve devices. Each has a set of sockets, but while one thread can serve all
//! the sets the others sleep: it wakes once for all, and checks signatures in larger batches.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use mio::Poll;

use super::devices::Sockets;
use super::gathering::Gathering;
use super::{Shared, process};

/// A message passes the core several times, and these threads twice, so their rounds can be longer.
const CORE_ROUNDS: u32 = 2;

struct Crew {
    shared: Arc<Shared>,
    sets: Vec<Mutex<Sockets>>,
    /// Whether the first thread serves every set. Only that thread changes it.
    is_covered: Mutex<bool>,
    uncovered: Condvar,
}

/// Starts a thread for each of the polls of [`Shared::devices`].
pub(super) fn start(shared: &Arc<Shared>, polls: Vec<Poll>) -> io::Result<()> {
    let set = |(index, poll)| Mutex::new(Sockets::new(shared.clone(), index, poll));
    let crew = Arc::new(Crew {
        shared: shared.clone(),
        sets: polls.into_iter().enumerate().map(set).collect(),
        is_covered: Mutex::new(false),
        uncovered: Condvar::new(),
    });
    (0..crew.sets.len()).try_for_each(|index| {
        let crew = crew.clone();
        process::spawn("devices", move || {
            process::yield_cpu(process::FEEDER_NICENESS);
            crew.serve(index)
        })
    })
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Crew {
    fn serve(&self, index: usize) -> io::Result<()> {
        let mut began = Instant::now();
        let (mut gathering, mut covers) = (Gathering::new(began), false);
        loop {
            let round = Duration::from_micros(self.shared.round_us.load(Relaxed)) * CORE_ROUNDS;
            if index == 0
                && covers != (!round.is_zero() && gathering.can_cover(covers, self.sets.len()))
            {
                covers = !covers;
                *lock(&self.is_covered) = covers;
                self.uncovered.notify_all();
            }
            let turn = self.uncovered.wait_while(lock(&self.is_covered), |it| *it && index > 0);
            let mut own = lock(&self.sets[index]);
            drop(turn);
            // A set that is locked still has its own thread.
            let others = if covers { &self.sets[1..] } else { &[] };
            let mut others: Vec<_> = others.iter().filter_map(|set| set.try_lock().ok()).collect();

            let before = Instant::now();
            let write_in = gathering.left(before);
            let dues = others.iter().map(|set| set.due_in(write_in));
            let due_in = dues.fold(own.due_in(write_in), Duration::min);
            let rest = (began + round - before).max(gathering.read_pause()).min(due_in);
            std::thread::sleep(rest);
            let mut frames = own.wait(if covers { Duration::ZERO } else { due_in - rest })?;
            began = Instant::now();
            own.take_in();
            for set in &mut others {
                frames += set.wait(Duration::ZERO)?;
                set.take_in();
                own.take_news_of(set);
            }
            own.hand_over();

            gathering.note(began, began - before, frames, covers);
            let writes = gathering.left(began).is_zero();
            others.iter_mut().chain([&mut own]).for_each(|set| set.give_out(writes));
            if writes {
                gathering.written(Instant::now());
            }
        }
    }
}
