//! Ctrl-Z. A suspended process can't serve the home's other commands, so it steps aside first.
//!
//! The signal is blocked, not caught, and later has its usual effect. So the system still drops it
//! where no shell could resume the process, and when SIGCONT has come meanwhile.
//!
//! The signals that stop a background job for using its terminal are blocked too. Its read then fails
//! until it is in the foreground, and it serves the home meanwhile.

use std::io;

use lanternpost_app::App;
use nix::sys::signal::{SigSet, SigmaskHow, Signal, raise};
use tokio::runtime::Handle;

const CTRL_Z: Signal = Signal::SIGTSTP;

fn stops() -> SigSet {
    CTRL_Z | Signal::SIGTTIN | Signal::SIGTTOU
}

/// Makes it wait, in this thread and in all that this one starts.
pub(crate) fn defer() -> io::Result<()> {
    Ok(stops().thread_block()?)
}

/// Lets it take effect at once during `work`.
pub(crate) fn allow<T>(work: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let before = stops().thread_swap_mask(SigmaskHow::SIG_UNBLOCK)?;
    let done = work();
    before.thread_set_mask()?;
    done
}

/// From now on, it takes effect once `app` has stepped aside.
pub(crate) fn step_aside_first(runtime: Handle, app: App) {
    std::thread::spawn(move || {
        // The wait takes the signal, so it is raised again.
        while SigSet::from(CTRL_Z).wait().and_then(raise).is_ok() {
            runtime.block_on(app.step_aside(|| allow(|| Ok(())))).ok();
        }
    });
}
