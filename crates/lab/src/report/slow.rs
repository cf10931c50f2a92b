//! Where the slowest messages lost their time.

use serde::Serialize;

use super::seconds;
use super::timing::Delivery;
use crate::check::index::Index;
use crate::record::{Arrival, Record};
use crate::{ChatNo, DeviceNo, MessageNo, Micros, NEVER, SECOND_US};

const LISTED: usize = 5;

/// One slow message. Times in milliseconds run from when it fell due.
#[derive(Debug, Serialize)]
pub struct Slow {
    /// The message.
    pub message: MessageNo,
    /// Its sender.
    pub device: DeviceNo,
    /// Its conversation.
    pub chat: ChatNo,
    /// When it fell due.
    pub due_s: f64,
    /// Why its sender had last come online and how many seconds earlier, unless that was during setup.
    pub sender_arrived: Option<(Arrival, f64)>,
    /// Until its last offer began.
    pub begun_ms: f64,
    /// Until it was saved.
    pub saved_ms: f64,
    /// Until the last of its audience showed it.
    pub shown_ms: f64,
}

/// The slowest message of each of the worst few seconds. `deliveries` are in order of due time.
pub fn slowest(record: &Record, index: &Index, deliveries: &[Delivery]) -> Vec<Slow> {
    let seconds_worst = deliveries.chunk_by(|a, b| a.due_us / SECOND_US == b.due_us / SECOND_US);
    let mut worst: Vec<_> =
        seconds_worst.filter_map(|second| second.iter().max_by_key(|d| d.took_us)).collect();
    worst.sort_by_key(|delivery| std::cmp::Reverse(delivery.took_us));
    let ms = |took_us: Micros| if took_us == NEVER { f64::INFINITY } else { took_us as f64 / 1e3 };
    let describe = |delivery: &Delivery| {
        let send = record.sends[index.position(delivery.message)?];
        let stays = &record.devices.iter().find(|log| log.device == send.device)?.stays;
        let stay = stays.iter().rfind(|stay| (0..=send.due_us).contains(&stay.from_us));
        Some(Slow {
            message: send.message,
            device: send.device,
            chat: send.chat,
            due_s: seconds(send.due_us),
            sender_arrived: stay.map(|stay| (stay.arrival, seconds(send.due_us - stay.from_us))),
            begun_ms: ms(send.begun_us - send.due_us),
            saved_ms: ms(send.saved_us.map_or(NEVER, |at_us| at_us - send.due_us)),
            shown_ms: ms(delivery.took_us),
        })
    };
    worst.into_iter().take(LISTED).filter_map(describe).collect()
}

impl std::fmt::Display for Slow {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { message, due_s, begun_ms, saved_ms, shown_ms, .. } = self;
        write!(f, "slow: message {message}, due at {due_s:.2} s: ")?;
        write!(
            f,
            "begun after {begun_ms:.0}, saved after {saved_ms:.0}, shown after {shown_ms:.0} ms"
        )?;
        match self.sender_arrived {
            Some((why, ago_s)) => write!(f, "; sender online for {ago_s:.2} s ({why:?})"),
            None => Ok(()),
        }
    }
}
