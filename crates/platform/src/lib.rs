//! Clocks, timers and tasks: Tokio's in a process, and the event loop's in a browser.
//!
//! The standard library's clocks and threads compile for WebAssembly, and then panic. So the crates
//! that run in a browser use only these, and `portable.clippy.toml` holds them to it. The functions
//! are not re-exports, since Clippy would then see the banned originals in them.

use std::time::{Duration, SystemTime};

#[cfg(target_family = "wasm")]
pub use {futures_util::future::AbortHandle, wasmtimer::std::Instant};
#[cfg(not(target_family = "wasm"))]
pub use {tokio::task::AbortHandle, tokio::time::Instant};

#[cfg(not(target_family = "wasm"))]
use {std::time as wall, tokio::time as timers};
#[cfg(target_family = "wasm")]
use {wasmtimer::std as wall, wasmtimer::tokio as timers};

/// The time since 1970 by the wall clock, or zero if that is set earlier.
pub fn unix_time() -> Duration {
    wall::UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// The wall clock's time.
pub fn system_time() -> SystemTime {
    SystemTime::UNIX_EPOCH + unix_time()
}

/// Waits for `duration`.
pub fn sleep(duration: Duration) -> timers::Sleep {
    timers::sleep(duration)
}

/// Waits until `deadline`.
pub fn sleep_until(deadline: Instant) -> timers::Sleep {
    timers::sleep_until(deadline)
}

/// Gives up `work` after `limit`.
pub fn timeout<F: Future>(limit: Duration, work: F) -> timers::Timeout<F> {
    timers::timeout(limit, work)
}

/// Runs `task` until it ends or is aborted.
#[cfg(not(target_family = "wasm"))]
pub fn spawn(task: impl Future<Output = ()> + Send + 'static) -> AbortHandle {
    tokio::spawn(task).abort_handle()
}

/// Runs `task` until it ends or is aborted.
#[cfg(target_family = "wasm")]
pub fn spawn(task: impl Future<Output = ()> + 'static) -> AbortHandle {
    let (task, handle) = futures_util::future::abortable(task);
    wasm_bindgen_futures::spawn_local(async { task.await.unwrap_or_default() });
    handle
}

/// Lets sockets and timers be heard during long work. Tokio sees to that by itself.
#[cfg(not(target_family = "wasm"))]
pub async fn cooperate() {}

/// Lets sockets and timers be heard during long work. A browser delivers no event for as long as any
/// task is ready, so a busy device would take its node for dead.
#[cfg(target_family = "wasm")]
pub async fn cooperate() {
    use std::cell::Cell;

    const SLICE: Duration = Duration::from_millis(10);
    thread_local! {
        static YIELDED: Cell<Instant> = Cell::new(Instant::now());
    }
    // A message to itself comes after the events that wait. A timer would add 4 ms.
    if YIELDED.get().elapsed() > SLICE
        && let Ok(channel) = web_sys::MessageChannel::new()
    {
        let heard = js_sys::Promise::new(&mut |done, _| channel.port1().set_onmessage(Some(&done)));
        if channel.port2().post_message(&0.into()).is_ok() {
            wasm_bindgen_futures::JsFuture::from(heard).await.ok();
        }
        channel.port1().close();
        YIELDED.set(Instant::now());
    }
}

/// Does work that blocks, or takes milliseconds, without holding up other tasks.
#[cfg(not(target_family = "wasm"))]
pub async fn unblock<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(work).await.map_err(tokio::task::JoinError::try_into_panic) {
        Ok(done) => done,
        Err(Ok(panic)) => std::panic::resume_unwind(panic),
        // The runtime is shutting down.
        Err(Err(_)) => std::future::pending().await,
    }
}

/// Does work that takes milliseconds, once other tasks have had their turn.
#[cfg(target_family = "wasm")]
pub async fn unblock<T>(work: impl FnOnce() -> T) -> T {
    sleep(Duration::from_millis(1)).await;
    work()
}
