//! A node's two limits on devices' connections. All count against its setting, and those with sockets
//! of their own also against its open files.

use std::net::IpAddr;
use std::sync::Arc;

use lanternpost_node::ConnId;

use super::seats::{Seat, Seats};

pub(super) struct Room {
    all: Arc<Seats>,
    /// `None` if there are files for all.
    sockets: Option<Arc<Seats>>,
}

/// One connection's seats under both.
pub(super) struct Place(Seat, Option<Box<Seat>>);

impl Room {
    pub fn new(connections: usize, sockets: usize) -> Self {
        Self {
            all: Seats::new(connections),
            sockets: (sockets < connections).then(|| Seats::new(sockets)),
        }
    }

    /// How many more may come, with sockets of their own or without.
    pub fn free(&self, has_socket: bool) -> usize {
        let sockets = self.sockets.iter().filter(|_| has_socket);
        sockets.map(|it| it.free()).fold(self.all.free(), usize::min)
    }

    /// As [`Seats::take`]. Whoever gives way for want of a file has a socket.
    pub fn take(
        &self,
        address: IpAddr,
        (is_standby, has_socket): (bool, bool),
        mut evict: impl FnMut(ConnId),
    ) -> Option<Place> {
        let mut take = |seats: &Arc<Seats>| {
            let (seat, evicted) = seats.take(address, is_standby)?;
            evicted.into_iter().for_each(&mut evict);
            Some(seat)
        };
        let socket = match self.sockets.as_ref().filter(|_| has_socket) {
            Some(sockets) => Some(Box::new(take(sockets)?)),
            None => None,
        };
        Some(Place(take(&self.all)?, socket))
    }
}

impl Place {
    pub fn address(&self) -> IpAddr {
        self.0.address
    }

    /// As [`Seat::occupy`].
    pub fn occupy(&mut self, conn: ConnId) -> bool {
        self.0.occupy(conn) && self.1.as_mut().is_none_or(|it| it.occupy(conn))
    }

    pub fn set_standby(&mut self, is_standby: bool) {
        self.0.set_standby(is_standby);
        self.1.iter_mut().for_each(|it| it.set_standby(is_standby));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_carried_device_needs_no_file_and_gives_none_up() {
        let (room, mut evicted, mut held) = (Room::new(4, 1), Vec::new(), Vec::new());
        let mut sit = |conn: ConnId, has_socket| {
            let address = [127, 0, 0, conn as u8].into();
            let mut place = room.take(address, (false, has_socket), |it| evicted.push(it))?;
            place.occupy(conn);
            place.set_standby(conn < 3);
            held.push(place);
            Some([room.free(true), room.free(false)])
        };
        assert_eq!([sit(1, true), sit(2, false)], [Some([0, 3]), Some([0, 2])]);
        assert_eq!([sit(3, true), sit(4, true)], [Some([0, 1]), None]);
        assert_eq!(evicted, [1]);
    }
}
