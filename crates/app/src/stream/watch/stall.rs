//! Noticing that a device which is signed in and not caught up gets nowhere.

use lanternpost_client::SyncState;
use lanternpost_platform::{Instant, sleep};
use tokio::sync::watch;

use super::OFFLINE_AFTER;
use crate::device::DeviceStatus;

/// Ends once the device has been behind for [`OFFLINE_AFTER`], and has read nothing meanwhile.
/// `unread` tells how much is left, or `None` while a long answer is coming in.
pub(super) async fn stalled<T: PartialEq, F: Future<Output = Option<T>>>(
    device_status: watch::Receiver<DeviceStatus>,
    unread: impl Fn() -> F,
) {
    let (mut since, mut seen) = (Instant::now(), None);
    while since.elapsed() < OFFLINE_AFTER {
        sleep(OFFLINE_AFTER / 8).await;
        let DeviceStatus { state, chats, account, held, .. } = *device_status.borrow();
        if state.is_connected() {
            // Pushes from the shards within reach say nothing of those that have fallen silent.
            let news = (state != SyncState::Behind).then_some((chats, account, held));
            let now = unread().await.map(|left| (left, news));
            if state.is_caught_up() || now.is_none() || now != seen {
                (since, seen) = (Instant::now(), now);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_device_that_is_signed_in_is_offline_two_seconds_after_its_last_progress() {
        let (_beat, device_status) = watch::channel(DeviceStatus {
            state: SyncState::CatchingUp,
            ..DeviceStatus::default()
        });
        let start = Instant::now();
        stalled(device_status, || ready(Some(5u64.saturating_sub(start.elapsed().as_secs()))))
            .await;
        assert_eq!(start.elapsed().as_secs(), 7);
    }

    #[tokio::test(start_paused = true)]
    async fn pushes_from_other_shards_are_no_progress_for_a_device_that_is_behind() {
        let (beat, device_status) =
            watch::channel(DeviceStatus { state: SyncState::Behind, ..DeviceStatus::default() });
        let start = Instant::now();
        let unread = || {
            beat.send_modify(|it| it.chats += u64::from(start.elapsed().as_secs() < 60));
            ready(Some(0))
        };
        let ended =
            lanternpost_platform::timeout(2 * OFFLINE_AFTER, stalled(device_status, unread)).await;
        assert!(ended.is_ok());
    }
}
