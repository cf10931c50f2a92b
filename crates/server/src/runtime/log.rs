//! The node's log. A thread of its own writes it, so a reader that stalls holds up nothing else.

use std::io::{self, IsTerminal, Write};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tracing_subscriber::EnvFilter;

/// The log's library warns of "corruption" whenever it drops a write that a crash cut short.
const DEFAULT_FILTER: &str = "warn,lanternpost=info,raft_engine=error";
/// How many lines may wait. Further ones are dropped.
const WAITING_LINES: usize = 4096;
/// How long a node that ends waits for its last lines to be written.
pub const LAST_WAIT: Duration = Duration::from_secs(2);

static LOG: OnceLock<Queue> = OnceLock::new();

struct Queue {
    lines: SyncSender<Vec<u8>>,
    counts: Arc<Counts>,
}

#[derive(Default)]
struct Counts {
    unwritten: AtomicU64,
    dropped: AtomicU64,
}

impl Queue {
    fn start(mut out: impl Write + Send + 'static) -> io::Result<Self> {
        let (lines, waiting) = mpsc::sync_channel::<Vec<u8>>(WAITING_LINES);
        let counts = Arc::<Counts>::default();
        let queue = Self { lines, counts: counts.clone() };
        std::thread::Builder::new().name("stderr".into()).spawn(move || {
            for line in waiting {
                out.write_all(&line).ok();
                if let dropped @ 1.. = counts.dropped.swap(0, Relaxed) {
                    writeln!(out, "{dropped} lines were dropped while this log was not read").ok();
                }
                counts.unwritten.fetch_sub(1, Relaxed);
            }
        })?;
        Ok(queue)
    }

    fn drain(&self, patience: Duration) -> bool {
        let started = Instant::now();
        while self.counts.unwritten.load(Relaxed) > 0 {
            if started.elapsed() >= patience {
                return false;
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        true
    }
}

impl Write for &Queue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        self.counts.unwritten.fetch_add(1, Relaxed);
        if self.lines.try_send(line.into()).is_err() {
            self.counts.dropped.fetch_add(1, Relaxed);
            self.counts.unwritten.fetch_sub(1, Relaxed);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sends log lines and the reports of panics to standard error.
pub(super) fn start() -> io::Result<()> {
    let queue = Queue::start(io::stderr())?;
    let queue = LOG.get_or_init(|| queue);
    let filter = EnvFilter::try_from_env("LANTERNPOST_LOG");
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter.unwrap_or_else(|_| DEFAULT_FILTER.into()))
        .with_target(false)
        .log_internal_errors(false);
    // The program that embeds the node may have set up its own.
    let _ = log.with_ansi(io::stderr().is_terminal()).with_writer(move || queue).try_init();
    std::panic::set_hook(Box::new(move |panic| {
        let (mut queue, trace) = (queue, std::backtrace::Backtrace::capture());
        queue.write_all(format!("a thread {panic}\n{trace}\n").as_bytes()).ok();
        // The process may be about to abort.
        flush();
    }));
    Ok(())
}

/// Waits a little for the lines so far to be written.
pub(super) fn flush() {
    LOG.get().map(|queue| queue.drain(LAST_WAIT));
}

/// Ends the process even if printing its last error blocks, so that a supervisor can start it again.
pub fn exit_soon() {
    let exit = || {
        std::thread::sleep(LAST_WAIT);
        std::process::exit(1)
    };
    std::thread::Builder::new().spawn(exit).ok();
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};

    use super::*;

    #[test]
    fn a_log_that_is_not_read_drops_lines_and_later_says_how_many() -> io::Result<()> {
        let (reader, writer) = io::pipe()?;
        let (queue, line, all) = (Queue::start(writer)?, "x".repeat(999) + "\n", 4 * WAITING_LINES);
        (0..all).try_for_each(|_| (&queue).write_all(line.as_bytes()))?;
        assert!(!queue.drain(Duration::ZERO));
        drop(queue);
        let lines = BufReader::new(reader).lines().collect::<io::Result<Vec<_>>>()?;
        let count = |line: &String| line.split(' ').next()?.parse::<usize>().ok();
        let dropped: usize = lines.iter().filter_map(count).sum();
        let written = lines.iter().filter(|line| line.starts_with('x')).count();
        assert!(dropped > 0 && written + dropped == all, "{written} and {dropped}");
        Ok(())
    }
}
