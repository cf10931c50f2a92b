//! Lets a worker that has a few frames for fronts take their links' turns itself.
//!
//! Waking a link's thread costs as much as its turn, and the frames wait until that thread runs. See
//! `journal/decisions/the-path-of-a-message.md`.

use std::cell::RefCell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::Pin;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use tokio::runtime::Handle;

/// `h2` wakes its own task whenever it is given bytes. Whatever is left after that goes to the runtime.
const POLLS: usize = 2;

thread_local! {
    /// The tasks that this thread has woken, while it is [`running_woken`].
    static WOKEN: RefCell<Option<Vec<Arc<Task>>>> = const { RefCell::new(None) };
}

/// No thread waits for another that is polling it, since a worker has a lower priority than a link's beats.
struct Task {
    runtime: Handle,
    state: Mutex<State>,
}

struct State {
    /// `None` while it is being polled, and once it has ended.
    future: Option<Pin<Box<dyn Future<Output = ()> + Send>>>,
    /// That of its runtime's task.
    owner: Waker,
    /// Someone found it being polled, so that poll may have missed something.
    is_owed_a_poll: bool,
    has_ended: bool,
}

/// Ends the future with its runtime's task. Its own wakers would keep it for ever.
struct Owned(Arc<Task>);

impl Drop for Owned {
    fn drop(&mut self) {
        let mut state = self.0.state();
        let _future = state.future.take();
        state.has_ended = true;
        drop(state);
    }
}

/// Runs `future` on this runtime, and on any thread that wakes it while [`running_woken`].
pub(super) async fn lend(future: impl Future<Output = ()> + Send + 'static) {
    let state = State {
        future: Some(Box::pin(future)),
        owner: Waker::noop().clone(),
        is_owed_a_poll: false,
        has_ended: false,
    };
    let task = Owned(Arc::new(Task { runtime: Handle::current(), state: Mutex::new(state) }));
    poll_fn(|cx| {
        task.0.state().owner.clone_from(cx.waker());
        if task.0.poll() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

/// Calls `act`, and then polls each [lent](lend) future that it has woken.
pub(in crate::runtime) fn running_woken(act: impl FnOnce()) {
    WOKEN.set(Some(Vec::new()));
    act();
    for _ in 0..POLLS {
        for task in WOKEN.replace(Some(Vec::new())).into_iter().flatten() {
            let _entered = task.runtime.enter();
            if task.poll() {
                task.state().owner.wake_by_ref();
            }
        }
    }
    WOKEN.take().into_iter().flatten().for_each(Task::wake);
}

impl Task {
    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Returns whether the future has ended. As in a runtime, a panic ends only that.
    fn poll(self: &Arc<Self>) -> bool {
        let mut state = self.state();
        let Some(mut future) = state.future.take() else {
            state.is_owed_a_poll = true;
            return state.has_ended;
        };
        drop(state);
        let waker = Waker::from(self.clone());
        let poll = || future.as_mut().poll(&mut Context::from_waker(&waker));
        let goes_on = catch_unwind(AssertUnwindSafe(poll)).is_ok_and(|it| it.is_pending());
        let mut state = self.state();
        state.has_ended |= !goes_on;
        if state.has_ended {
            drop(state);
            return true;
        }
        state.future = Some(future);
        if std::mem::take(&mut state.is_owed_a_poll) {
            state.owner.wake_by_ref();
        }
        false
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        WOKEN.with_borrow_mut(|woken| match woken {
            Some(woken) => woken.push(self),
            None => self.state().owner.wake_by_ref(),
        });
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::sync::{mpsc, oneshot};

    use super::*;

    type Errand = Box<dyn FnOnce() + Send>;

    /// A lent future that does errands, and has been polled once when this returns.
    async fn runner() -> (mpsc::UnboundedSender<Errand>, tokio::task::JoinHandle<()>) {
        let ((errands, mut queue), (started, has_started)) =
            (mpsc::unbounded_channel::<Errand>(), oneshot::channel());
        let task = tokio::spawn(lend(async move {
            started.send(()).unwrap();
            while let Some(errand) = queue.recv().await {
                errand();
            }
        }));
        has_started.await.unwrap();
        (errands, task)
    }

    #[tokio::test]
    async fn a_future_runs_on_the_thread_that_wakes_it_only_if_that_offers() {
        let (errands, task) = runner().await;
        for offers in [true, false, true] {
            let ((tell, told), errands) = (oneshot::channel(), errands.clone());
            let errand: Errand = Box::new(|| tell.send(thread::current().id()).unwrap());
            let send = move || _ = errands.send(errand);
            let waker = thread::spawn(move || if offers { running_woken(send) } else { send() });
            let id = waker.thread().id();
            waker.join().unwrap();
            assert_eq!(told.await.unwrap() == id, offers);
        }
        thread::spawn(|| running_woken(|| drop(errands))).join().unwrap();
        task.await.unwrap();
    }

    #[tokio::test]
    async fn a_panic_on_another_thread_ends_only_the_future() {
        let (errands, task) = runner().await;
        let own = errands.clone();
        let send = move || _ = own.send(Box::new(|| panic!("as a library might")));
        thread::spawn(|| running_woken(send)).join().unwrap();
        task.await.unwrap();
        assert!(errands.is_closed());
    }

    #[tokio::test]
    async fn a_wake_up_during_another_threads_poll_is_not_lost() {
        let ((wakers, mut waker), (go_on, may_go_on)) =
            (mpsc::unbounded_channel(), std::sync::mpsc::channel());
        let mut polls = 0;
        let task = tokio::spawn(lend(poll_fn(move |cx| {
            polls += 1;
            wakers.send(cx.waker().clone()).unwrap();
            if polls == 2 {
                may_go_on.recv().unwrap()
            }
            if polls == 3 { Poll::Ready(()) } else { Poll::Pending }
        })));
        let first = waker.recv().await.unwrap();
        thread::spawn(|| running_woken(|| first.wake()));
        waker.recv().await.unwrap().wake();
        tokio::task::yield_now().await;
        go_on.send(()).unwrap();
        task.await.unwrap();
    }
}
