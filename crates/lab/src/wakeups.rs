//! Plays the push service for a run, and times each quiet device's first wake-up.

use std::collections::{HashMap, HashSet};
use std::convert::Infallible;
use std::fmt;
use std::net::SocketAddr;
use std::sync::Arc;

use http_body_util::BodyExt;
use hyper::{Request, Response, body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use lanternpost_crypto::Secret;
use lanternpost_push::VapidKey;
use lanternpost_wire::Subscription;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::net::TcpListener;

use crate::driver::Stage;
use crate::record::{Record, Send, Span};
use crate::report::Spread;
use crate::{DeviceNo, Micros, NEVER, SECOND_US, User};

/// A device is quiet once it has been offline for this long, with no wake-up.
const QUIET_US: Micros = 2 * SECOND_US;
/// A shorter stay may end before the device has signed in, which leaves its gap running.
const SIGN_IN_US: Micros = SECOND_US;
/// A device counts only if it stays offline for this long, since a connection takes a wake-up's place.
const STAYS_US: Micros = 5 * SECOND_US;

/// When each device's wake-ups came.
#[derive(Clone, Default)]
pub(crate) struct PushService(Arc<Mutex<HashMap<DeviceNo, Vec<Micros>>>>);

#[derive(Serialize)]
pub(crate) struct Summary {
    wakeups_per_s: Vec<f64>,
    /// From saved until the push service had it.
    first_wakeup: Spread,
}

/// Gives each device's subscription at the service on `addr`.
pub(crate) fn subscriptions(addr: SocketAddr) -> impl Fn(DeviceNo) -> Subscription {
    // Any point on the curve will do, since nothing is decrypted.
    let p256dh = VapidKey::of_cluster(&Secret::from_bytes([1; 32])).public();
    move |device| Subscription {
        endpoint: format!("http://{addr}/{device}"),
        p256dh: p256dh.clone(),
        auth: [0; 16],
    }
}

impl PushService {
    pub fn start(listener: TcpListener, stage: Arc<Stage>) -> Self {
        let service = Self::default();
        let posted = service.0.clone();
        let take = service_fn(move |request: Request<Incoming>| {
            if let Ok(device) = request.uri().path()[1..].parse() {
                posted.lock().entry(device).or_default().push(stage.clock.now_us());
            }
            async {
                request.collect().await.ok();
                Ok::<_, Infallible>(Response::new(String::new()))
            }
        });
        tokio::spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(
                    http1::Builder::new().serve_connection(TokioIo::new(socket), take.clone()),
                );
            }
        });
        service
    }

    pub fn summarise(
        &self,
        record: &Record,
        stage: &Stage,
        subscribed: &HashSet<DeviceNo>,
    ) -> Summary {
        let (posted, received) = (self.0.lock(), received(record, stage));
        let mut times_us = Vec::new();
        for device in record.devices.iter().filter(|it| subscribed.contains(&it.device)) {
            let posts = posted.get(&device.device).map_or(&[][..], Vec::as_slice);
            let sends = received.get(&device.user).map_or(&[][..], Vec::as_slice);
            let returns = device.stays.iter().skip(1).map(|it| it.from_us);
            let end_us = record.run.phase_ends_us.last().copied();
            for (stay, return_us) in device.stays.iter().zip(returns.chain(end_us)) {
                let Some(left_us) = stay.until_us.filter(|it| *it >= stay.from_us + SIGN_IN_US)
                else {
                    continue;
                };
                let later = sends.iter().filter(|it| it.begun_us >= left_us + QUIET_US);
                let first = later.filter_map(|it| Some((it.saved_us?, it.begun_us))).min();
                let post_us = posts.iter().copied().find(|it| *it >= left_us).unwrap_or(NEVER);
                let first = first.filter(|it| it.0 + STAYS_US <= return_us && post_us >= it.1);
                times_us.extend(
                    first.map(
                        |it| if post_us < return_us { (post_us - it.0).max(0) } else { NEVER },
                    ),
                );
            }
        }
        let bounds = [&[0], &record.run.phase_ends_us[..]].concat();
        let rate = |phase: &[Micros]| {
            let count =
                posted.values().flatten().filter(|it| (phase[0]..phase[1]).contains(it)).count();
            (count as f64 * SECOND_US as f64 / (phase[1] - phase[0]) as f64).round()
        };
        Summary {
            wakeups_per_s: bounds.windows(2).map(rate).collect(),
            first_wakeup: Spread::of(times_us),
        }
    }
}

/// Others' messages to each user, in the conversations whose members never change.
fn received<'a>(record: &'a Record, stage: &Stage) -> HashMap<User, Vec<&'a Send>> {
    let changes = record.memberships.iter().filter(|it| it.span != Span::SETUP);
    let (changing, mut all) =
        (HashSet::<_>::from_iter(changes.map(|it| it.chat)), HashMap::<_, Vec<_>>::new());
    for send in record.sends.iter().filter(|it| !changing.contains(&it.chat)) {
        let author = stage.schedule.devices[send.device as usize].user;
        let readers = stage.schedule.chats[send.chat as usize].users.iter();
        readers.filter(|it| **it != author).for_each(|it| all.entry(*it).or_default().push(send));
    }
    all
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "wake-ups a second, by phase: {:?}", self.wakeups_per_s)?;
        write!(f, "from saved until a quiet device's first: {}", self.first_wakeup)
    }
}
