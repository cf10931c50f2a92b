//! Runs a task that can block, on a thread of its own.
//!
//! The thread also keeps the task's one timer. Tokio's would wake a worker three times on the way to
//! a deadline, and again for one that has been moved. See journal/decisions/cheap-returns.md.

#![expect(
    clippy::disallowed_methods,
    reason = "a browser's device is in a worker, which may block"
)]

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::thread::{self, Thread};

use lanternpost_platform::Instant;

thread_local! {
    static DEADLINE: Cell<Option<Instant>> = const { Cell::new(None) };
}

struct Unpark(Thread);

impl Wake for Unpark {
    fn wake(self: Arc<Self>) {
        self.0.unpark();
    }
}

pub(super) fn spawn(task: impl Future<Output = ()> + Send + 'static) -> std::io::Result<()> {
    let runtime = tokio::runtime::Handle::current();
    let run = move || {
        let _entered = runtime.enter();
        let (mut task, waker) = (pin!(task), Waker::from(Arc::new(Unpark(thread::current()))));
        while task.as_mut().poll(&mut Context::from_waker(&waker)).is_pending() {
            match DEADLINE.take() {
                Some(at) => thread::park_timeout(at.saturating_duration_since(Instant::now())),
                None => thread::park(),
            }
        }
    };
    thread::Builder::new().name("device".to_owned()).spawn(run).map(drop)
}

/// Only for a task of [`spawn`], which must poll it whenever it is polled itself.
pub(super) async fn sleep_until(deadline: Instant) {
    poll_fn(|_| {
        DEADLINE.set(Some(deadline));
        if Instant::now() < deadline { Poll::Pending } else { Poll::Ready(()) }
    })
    .await;
}
