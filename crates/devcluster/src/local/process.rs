//! One server's child process, across restarts.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use lanternpost_server::runtime::STOP_WITH_STDIN;
use lanternpost_server::{Usage, measure};
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};

const STOP_TIMEOUT: Duration = Duration::from_secs(30);

/// A child process that can be signalled, metered and started again. Dropping it kills it.
#[derive(Default)]
pub struct Process {
    child: Option<Child>,
    paused: bool,
    /// The thread that keeps freezing it, which ends when the sender is dropped.
    stutter: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
    /// What earlier processes had used when last looked at.
    earlier: Usage,
    current: Usage,
}

impl Process {
    /// Starts `argv`, with its standard error added to `log`, and returns its id.
    pub fn spawn(&mut self, argv: &[String], log: &Path) -> Result<u32> {
        self.earlier = self.usage();
        self.current = Usage::default();
        let child = Command::new(&argv[0])
            .args(&argv[1..])
            .env(STOP_WITH_STDIN, "1")
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(File::options().create(true).append(true).open(log)?)
            .process_group(0)
            .spawn()
            .with_context(|| format!("can't run {}", argv[0]))?;
        self.paused = false;
        Ok(self.child.insert(child).id())
    }

    /// Whether it exists, paused or not.
    pub fn is_running(&mut self) -> bool {
        self.child.take_if(|child| !matches!(child.try_wait(), Ok(None)));
        if self.child.is_none() {
            self.end_stutter();
        }
        self.child.is_some()
    }

    pub(super) fn is_awake(&mut self) -> bool {
        self.is_running() && !self.paused
    }

    /// Does nothing if the process has ended.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        self.usage();
        if let Some(child) = &self.child {
            kill_process(Pid::from_child(child), signal)?;
        }
        Ok(())
    }

    /// A pause returns only once every thread has stopped, so that nothing more is written.
    pub fn set_paused(&mut self, paused: bool) -> Result<()> {
        self.end_stutter();
        self.paused = paused;
        self.signal(if paused { Signal::STOP } else { Signal::CONT })?;
        if let Some(child) = self.child.as_ref().filter(|_| paused) {
            let until = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(child)), until))?;
        }
        Ok(())
    }

    /// Freezes it for the first `frozen` of each `period`, until it is paused or resumed.
    pub fn stutter(&mut self, frozen: Duration, period: Duration) {
        self.end_stutter();
        let Some(pid) = self.child.as_ref().map(Pid::from_child) else { return };
        let (running, ended) = mpsc::channel();
        let steps = [(Signal::STOP, frozen), (Signal::CONT, period.saturating_sub(frozen))];
        let thread = std::thread::spawn(move || {
            for (signal, time) in steps.into_iter().cycle() {
                if kill_process(pid, signal).is_err()
                    || ended.recv_timeout(time) != Err(RecvTimeoutError::Timeout)
                {
                    break;
                }
            }
        });
        self.stutter = Some((running, thread));
    }

    fn end_stutter(&mut self) {
        if let Some((running, thread)) = self.stutter.take() {
            drop(running);
            thread.join().ok();
        }
    }

    /// Sends SIGTERM.
    pub fn terminate(&mut self) -> Result<()> {
        self.signal(Signal::TERM)?;
        self.set_paused(false)
    }

    pub(super) fn terminate_at_once(&mut self) -> Result<()> {
        self.terminate()?;
        // A node takes the end of its input as a second request.
        self.child.as_mut().map(|child| child.stdin.take());
        Ok(())
    }

    /// Tells the node to read its faults again. A pipe keeps the news for one that is still starting.
    pub(super) fn poke(&mut self) {
        use std::io::Write;
        if let Some(stdin) = self.child.as_mut().and_then(|child| child.stdin.as_mut()) {
            // A node that has ended reads its faults when it next starts.
            let _ = stdin.write_all(b"\n");
        }
    }

    /// Waits for it to end, and kills it if that takes too long.
    pub fn wait_for_exit(&mut self) -> Result<()> {
        let deadline = Instant::now() + STOP_TIMEOUT;
        while self.is_running() {
            if Instant::now() > deadline {
                self.signal(Signal::KILL)?;
                bail!("a node did not stop within {} s, and was killed", STOP_TIMEOUT.as_secs());
            }
            std::thread::sleep(Duration::from_millis(2));
        }
        Ok(())
    }

    /// What all the processes started for it have used.
    pub fn usage(&mut self) -> Usage {
        match self.child.as_ref().and_then(|child| measure(child.id())) {
            Some(usage) => self.current = usage,
            None => self.current.memory_bytes = 0,
        }
        Usage {
            cpu: self.earlier.cpu + self.current.cpu,
            memory_bytes: self.current.memory_bytes,
            peak_memory_bytes: self.earlier.peak_memory_bytes.max(self.current.peak_memory_bytes),
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end_stutter();
        if let Some(child) = &mut self.child {
            let _ = child.kill();
            let _ = child.wait();
        }
    }
}

/// The process that has `dir` locked, as a node has its folder, if `/proc` tells.
pub(super) fn lock_holder(dir: &Path) -> Option<u32> {
    if File::open(dir).ok()?.try_lock().is_ok() {
        return None;
    }
    let holds = |pid: &u32| {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let mut on_dir = files.filter(|file| fs::read_link(file.path()).is_ok_and(|to| to == dir));
        on_dir.any(|file| {
            let info = format!("/proc/{pid}/fdinfo/{}", file.file_name().display());
            fs::read_to_string(info).is_ok_and(|info| info.contains("FLOCK"))
        })
    };
    let entries = fs::read_dir("/proc").ok()?.flatten();
    entries.filter_map(|entry| entry.file_name().to_str()?.parse().ok()).find(holds)
}
