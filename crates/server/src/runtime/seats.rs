//! The places for devices' connections. A standby keeps its seat only while no one else needs it.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternpost_node::ConnId;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub(super) struct Seats {
    empty: Arc<Semaphore>,
    of_standbys: Mutex<BTreeMap<ConnId, OwnedSemaphorePermit>>,
}

/// One connection's seat.
pub(super) struct Seat {
    seats: Arc<Seats>,
    hold: Hold,
}

enum Hold {
    Firm(OwnedSemaphorePermit),
    /// Its permit is among those of the standbys, unless a newcomer has taken it.
    Standby(ConnId),
}

impl Seats {
    pub fn new(count: usize) -> Arc<Self> {
        Arc::new(Self { empty: Arc::new(Semaphore::new(count)), of_standbys: Mutex::default() })
    }

    pub fn free(&self) -> usize {
        self.empty.available_permits()
    }

    pub fn take_empty(self: &Arc<Self>) -> Option<Seat> {
        let permit = self.empty.clone().try_acquire_owned().ok()?;
        Some(Seat { seats: self.clone(), hold: Hold::Firm(permit) })
    }

    /// The caller must close the connection that had the seat.
    pub fn take_from_standby(self: &Arc<Self>) -> Option<(Seat, ConnId)> {
        let (conn, permit) = self.of_standbys().pop_last()?;
        Some((Seat { seats: self.clone(), hold: Hold::Firm(permit) }, conn))
    }

    fn of_standbys(&self) -> MutexGuard<'_, BTreeMap<ConnId, OwnedSemaphorePermit>> {
        self.of_standbys.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Seat {
    /// Its connection, `conn`, has become a standby.
    pub fn offer(&mut self, conn: ConnId) {
        if let Hold::Firm(permit) = std::mem::replace(&mut self.hold, Hold::Standby(conn)) {
            self.seats.of_standbys().insert(conn, permit);
        }
    }

    /// Its connection is in use. If the seat has just been taken, the order to close is on its way.
    pub fn keep(&mut self) {
        if let Hold::Standby(conn) = self.hold
            && let Some(permit) = self.seats.of_standbys().remove(&conn)
        {
            self.hold = Hold::Firm(permit);
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.keep();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seat_is_freed_once_whether_it_was_offered_kept_or_taken() {
        let seats = Seats::new(3);
        let [mut idle, mut taken, mut used] = [(); 3].map(|()| seats.take_empty().unwrap());
        idle.offer(1);
        taken.offer(2);
        used.offer(3);
        used.keep();
        let (newcomer, evicted) = seats.take_from_standby().unwrap();
        drop(taken);
        assert_eq!((evicted, seats.free()), (2, 0));
        drop((idle, used, newcomer));
        assert_eq!(seats.free(), 3);
        assert!(seats.take_from_standby().is_none());
    }
}
