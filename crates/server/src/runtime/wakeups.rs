//! The thread that posts wake-ups. It starts with the first one, and gives way to all that serves devices.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use lanternpost_crypto::Secret;
use lanternpost_node::{WakeupFate, WakeupJob};
use lanternpost_push::{Pusher, VapidKey, WAITING};
use lanternpost_wire::Wakeup;
use tokio::runtime::{Builder, Handle};
use tokio::sync::Semaphore;

use super::input::Input;
use super::{Shared, process};

/// Further ones fail at once, and the node tries them again later.
const MAX_UNDER_WAY: usize = 2 * WAITING;

pub(super) struct Wakeups {
    cluster_key: Secret,
    thread: OnceLock<Option<Handle>>,
    pusher: OnceLock<Pusher>,
    room: Arc<Semaphore>,
}

impl Wakeups {
    pub fn new(cluster_key: Secret) -> Self {
        let (thread, pusher) = Default::default();
        Self { cluster_key, thread, pusher, room: Semaphore::new(MAX_UNDER_WAY).into() }
    }

    pub fn are_under_way(&self) -> bool {
        self.room.available_permits() < MAX_UNDER_WAY
    }
}

/// Never waits.
pub(super) fn post(shared: &Arc<Shared>, lane: u8, job: Box<WakeupJob>) {
    let Wakeups { thread, room, .. } = &shared.wakeups;
    let (Some(thread), Ok(place)) = (thread.get_or_init(start), room.clone().try_acquire_owned())
    else {
        return finish(shared, lane, *job, WakeupFate::Failed);
    };
    let shared = shared.clone();
    thread.spawn(async move {
        let Wakeups { cluster_key, pusher, .. } = &shared.wakeups;
        let open =
            || Pusher::new(VapidKey::of_cluster(cluster_key), shared.settings.wakeups.clone());
        let fate = pusher.get_or_init(open).post(&job.to.subscription, &job.wakeup).await;
        finish(&shared, lane, *job, fate);
        drop(place);
    });
}

fn start() -> Option<Handle> {
    let started = Builder::new_current_thread().enable_all().build().and_then(|runtime| {
        let handle = runtime.handle().clone();
        std::thread::Builder::new().name("wakeups".into()).spawn(move || {
            process::yield_cpu(process::FRONT_NICENESS);
            runtime.block_on(std::future::pending::<()>());
        })?;
        Ok(handle)
    });
    started.inspect_err(|error| tracing::error!(%error, "no device can be woken")).ok()
}

fn finish(shared: &Shared, lane: u8, WakeupJob { wakeup, to }: WakeupJob, fate: WakeupFate) {
    let counters = &shared.counters;
    let is_taken = fate == WakeupFate::Taken;
    if is_taken { &counters.wakeups } else { &counters.failed_wakeups }.fetch_add(1, Relaxed);
    // The node has nothing to do about the usual case.
    if !is_taken || wakeup == Wakeup::Alert {
        shared.lane(lane).send(Input::Visit(Box::new(move |node| node.wakeup_done(to, fate))));
    }
}
