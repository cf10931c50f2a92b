//! The places for devices' connections.
//!
//! No number tells a flood from a crowd behind one address, so an address may take any seat that is
//! empty. A full node makes room for a newcomer at the cost of a standby, or else of the address that
//! has the most.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use lanternpost_node::ConnId;

pub(super) struct Seats(Mutex<Seating>);

#[derive(Default)]
struct Seating {
    free: usize,
    /// The connections that have finished their handshakes, and still have their seats.
    seated: BTreeSet<(IpAddr, ConnId)>,
    standbys: BTreeMap<ConnId, IpAddr>,
    /// How many seats each address has, and the same in order for those with several.
    counts: HashMap<IpAddr, u32>,
    crowds: BTreeSet<(u32, IpAddr)>,
}

/// One connection's seat.
pub(super) struct Seat {
    seats: Arc<Seats>,
    pub address: IpAddr,
    conn: Option<ConnId>,
    is_standby: bool,
}

impl Seating {
    fn count(&self, address: IpAddr) -> u32 {
        self.counts.get(&address).copied().unwrap_or(0)
    }

    fn recount(&mut self, address: IpAddr, by: i32) {
        let before = self.counts.remove(&address).unwrap_or(0);
        let count = before.strict_add_signed(by);
        self.free = self.free.strict_sub_signed(by as isize);
        self.crowds.remove(&(before, address));
        self.counts.extend((count > 0).then_some((address, count)));
        self.crowds.extend((count > 1).then_some((count, address)));
    }

    /// The latest connection of the busiest address. That must be left with as many as the newcomer's
    /// then has, or the two would take turns for ever.
    fn spare_one(&self, newcomer: IpAddr) -> Option<(IpAddr, ConnId)> {
        let least = self.count(newcomer) + 2;
        let mut busier = self.crowds.iter().rev().take_while(|(count, _)| *count >= least);
        busier
            .find_map(|&(_, it)| self.seated.range((it, 0)..=(it, ConnId::MAX)).next_back())
            .copied()
    }

    fn unseat(&mut self, address: IpAddr, conn: ConnId) {
        self.standbys.remove(&conn);
        if self.seated.remove(&(address, conn)) {
            self.recount(address, -1);
        }
    }
}

impl Seats {
    pub fn new(free: usize) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Seating { free, ..Seating::default() })))
    }

    pub fn free(&self) -> usize {
        self.lock().free
    }

    /// The caller must close the connection that had the seat, if one had. No one gives way to a
    /// standby, or standbys would take turns for ever.
    pub fn take(
        self: &Arc<Self>,
        address: IpAddr,
        is_standby: bool,
    ) -> Option<(Seat, Option<ConnId>)> {
        let (mut all, mut evicted) = (self.lock(), None);
        if all.free == 0 {
            let standby = all.standbys.last_key_value().map(|(conn, from)| (*from, *conn));
            let (from, conn) =
                standby.or_else(|| all.spare_one(address)).filter(|_| !is_standby)?;
            all.unseat(from, conn);
            evicted = Some(conn);
        }
        all.recount(address, 1);
        Some((Seat { seats: self.clone(), address, conn: None, is_standby: false }, evicted))
    }

    fn lock(&self) -> MutexGuard<'_, Seating> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Seat {
    /// Its connection has a new number, by which it can be closed. False if it has lost the seat.
    pub fn occupy(&mut self, conn: ConnId) -> bool {
        let mut all = self.seats.lock();
        if let Some(old) = self.conn.replace(conn) {
            if !all.seated.remove(&(self.address, old)) {
                return false;
            }
            let standby = all.standbys.remove(&old);
            all.standbys.extend(standby.map(|address| (conn, address)));
        }
        all.seated.insert((self.address, conn))
    }

    /// Says whether its connection is a standby. If the seat has just been taken, the order to close
    /// is on its way.
    pub fn set_standby(&mut self, is_standby: bool) {
        if std::mem::replace(&mut self.is_standby, is_standby) != is_standby
            && let Some(conn) = self.conn
        {
            let mut all = self.seats.lock();
            match is_standby && all.seated.contains(&(self.address, conn)) {
                true => all.standbys.insert(conn, self.address),
                false => all.standbys.remove(&conn),
            };
        }
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut all = self.seats.lock();
        match self.conn {
            Some(conn) => all.unseat(self.address, conn),
            None => all.recount(self.address, -1),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sit(seats: &Arc<Seats>, host: u8, conn: ConnId) -> Option<(Seat, Option<ConnId>)> {
        let (mut seat, evicted) = seats.take([127, 0, 0, host].into(), false)?;
        seat.occupy(conn);
        Some((seat, evicted))
    }

    #[test]
    fn a_seat_is_freed_once_whether_it_was_offered_kept_or_taken() {
        let seats = Seats::new(3);
        let [mut idle, mut taken, mut used] = [1, 2, 3].map(|it| sit(&seats, 1, it).unwrap().0);
        [&mut idle, &mut taken, &mut used].into_iter().for_each(|it| it.set_standby(true));
        used.set_standby(false);
        let (newcomer, evicted) = sit(&seats, 1, 4).unwrap();
        drop(taken);
        assert_eq!((evicted, seats.free()), (Some(2), 0));
        drop((idle, used, newcomer));
        assert_eq!(seats.free(), 3);
        let all = seats.lock();
        assert!(all.standbys.is_empty() && all.counts.is_empty() && all.crowds.is_empty());
    }

    #[test]
    fn a_seat_follows_its_connection_to_another_worker_unless_it_was_taken_on_the_way() {
        let seats = Seats::new(1);
        let mut moving = sit(&seats, 1, 1).unwrap().0;
        moving.set_standby(true);
        assert!(moving.occupy(2));
        let (_newcomer, evicted) = sit(&seats, 2, 3).unwrap();
        assert!(evicted == Some(2) && !moving.occupy(4));
        drop(moving);
        assert_eq!(seats.free(), 0);
    }

    #[test]
    fn addresses_that_all_want_more_end_with_equal_shares_and_then_evict_no_one() {
        let (seats, mut held, mut conns) = (Seats::new(100), BTreeMap::new(), 0..);
        let mut try_from = |host| {
            let conn = conns.next().unwrap();
            let Some((seat, evicted)) = sit(&seats, host, conn) else { return false };
            held.insert(conn, seat);
            evicted.into_iter().for_each(|conn| drop(held.remove(&conn).unwrap()));
            true
        };
        assert!((0..100).all(|_| try_from(1)), "a crowd behind one address was refused");
        let taken = (0..1_000).flat_map(|_| 1..=3).filter(|host| try_from(*host)).count();
        let counts = [1, 2, 3].map(|host| seats.lock().count([127, 0, 0, host].into()));
        assert_eq!((taken, counts), (66, [34, 33, 33]));
        assert!(seats.take([127, 0, 0, 4].into(), true).is_none(), "a standby evicted someone");
    }
}
