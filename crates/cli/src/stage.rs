//! A throwaway cluster with devices on it, all real processes. The demo and the tests drive it
//! through the JSON commands, as any script would.

use std::io::{BufRead, BufReader, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use lanternpost_devcluster::{LocalCluster, LocalOptions};
use serde_json::Value;
use tempfile::TempDir;

/// A command that prints nothing for this long is taken to hang.
const PATIENCE: Duration = Duration::from_secs(60);

/// Three nodes, and a folder for homes. Dropping it removes both.
pub struct Stage {
    /// The nodes.
    pub cluster: LocalCluster,
    program: PathBuf,
    key: String,
    folder: TempDir,
}

/// A device's home.
#[derive(Clone)]
pub struct Home {
    /// Whose it is and what it is, such as `alice-phone`.
    pub name: String,
    /// Its folder.
    pub dir: PathBuf,
    program: PathBuf,
    key: String,
}

/// A command that is still going. Dropping it kills it.
pub struct Running {
    /// Its process.
    pub child: Child,
    stdin: Option<ChildStdin>,
    lines: Receiver<String>,
    stderr: Option<JoinHandle<String>>,
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    /// Its exit code, or -1 if a signal ended it.
    pub code: i32,
    /// The lines that were not yet read.
    pub lines: Vec<Value>,
    /// All that it wrote to standard error.
    pub stderr: String,
}

impl Stage {
    /// Starts the nodes from the `lanternpost` binary at `program`.
    pub fn start(program: &Path) -> Result<Self> {
        let folder = tempfile::Builder::new().prefix("lanternpost-stage-").tempdir()?;
        // A key of their own keeps these homes out of the user's keyring.
        Self::within(program, folder, hex::encode(rand::random::<[u8; 32]>()), |_| {})
    }

    /// Founds or resumes the cluster in `folder/cluster`. The homes beside it are locked by `key`.
    pub fn within(
        program: &Path,
        folder: TempDir,
        key: String,
        change: impl FnOnce(&mut LocalOptions),
    ) -> Result<Self> {
        let mut options = LocalOptions::new(program, folder.path().join("cluster"), 3);
        change(&mut options);
        Ok(Self {
            cluster: LocalCluster::start(options)?,
            program: program.to_owned(),
            key,
            folder,
        })
    }

    /// A home, which is empty until a command uses it.
    pub fn home(&self, name: &str) -> Home {
        let (program, key) = (self.program.clone(), self.key.clone());
        Home { name: name.to_owned(), dir: self.folder.path().join(name), program, key }
    }

    /// Runs `signup`, `link` or `recover` in a new home called `label`.
    pub fn join(&self, label: &str, args: &[&str], input: &str) -> Result<(Home, Ran)> {
        let (home, cluster) = (self.home(label), self.cluster.cluster_file());
        let joining = ["--cluster", &cluster.to_string_lossy(), "--device", label];
        let ran = home.run_with(&[args, &joining].concat(), input)?;
        Ok((home, ran))
    }

    /// Makes an account, and returns its first device and its shares.
    pub fn sign_up(&self, name: &str, label: &str) -> Result<(Home, Vec<String>)> {
        let (home, ran) = self.join(label, &["signup", name], "")?;
        Ok((home, serde_json::from_value(ran.done()?.last()?["shares"].clone())?))
    }

    /// Links a new device, with as many of `signers` as it takes.
    pub fn link(&self, name: &str, label: &str, signers: &[&Home]) -> Result<Home> {
        let (home, offer) = self.join(label, &["link", name, "--no-wait"], "")?;
        let mut ran = signers[0].run(&["device", "approve", offer.done()?.field("code")?])?;
        for signer in &signers[1..] {
            if ran.code == 5 {
                ran = signer.run(&["proposal", "sign", ran.field("proposal")?])?;
            }
        }
        ran.done()?;
        home.run(&["status"])?.done()?;
        Ok(home)
    }
}

impl Home {
    /// The binary, set to use this home.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env("LANTERNPOST_HOME", &self.dir).env("LANTERNPOST_KEY", &self.key);
        command
    }

    /// Starts a command with `--json`.
    pub fn spawn(&self, args: &[&str]) -> Result<Running> {
        Running::start(self.command().arg("--json").args(args))
    }

    /// Runs a command with `--json` to its end.
    pub fn run(&self, args: &[&str]) -> Result<Ran> {
        self.run_with(args, "")
    }

    /// As [`run`](Self::run), with `input` as standard input.
    pub fn run_with(&self, args: &[&str], input: &str) -> Result<Ran> {
        let mut running = self.spawn(args)?;
        // A command that fails early stops reading, and its exit code says why.
        running.write(input).ok();
        running.finish().with_context(|| format!("{}: {}", self.name, args[0]))
    }

    /// Runs a command that must succeed, and returns the texts that it printed.
    pub fn texts(&self, args: &[&str]) -> Result<Vec<String>> {
        Ok(self.run(args)?.done()?.texts())
    }

    /// Sends a message that must be saved, and returns its id.
    pub fn send(&self, chat: &str, text: &str) -> Result<String> {
        Ok(self.run(&["send", chat, "--", text])?.done()?.field("id")?.to_owned())
    }

    /// This device's id.
    pub fn device(&self) -> Result<String> {
        Ok(self.run(&["status", "--no-sync"])?.done()?.field("device")?.to_owned())
    }
}

impl Running {
    /// Starts any command that prints JSON lines.
    pub fn start(command: &mut Command) -> Result<Self> {
        let piped = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut child = piped.spawn()?;
        let (stdout, mut stderr) =
            child.stdout.take().zip(child.stderr.take()).context("no pipes")?;
        let (sender, lines) = mpsc::channel();
        thread::spawn(move || {
            let (mut stdout, mut line) = (BufReader::new(stdout), String::new());
            // A killed command may leave half a line.
            while stdout.read_line(&mut line).is_ok() && line.ends_with('\n') {
                sender.send(std::mem::take(&mut line)).ok();
            }
        });
        let stderr = thread::spawn(move || {
            let mut text = String::new();
            stderr.read_to_string(&mut text).ok();
            text
        });
        Ok(Self { stdin: child.stdin.take(), child, lines, stderr: Some(stderr) })
    }

    /// Writes to its standard input.
    pub fn write(&mut self, text: &str) -> Result<()> {
        Ok(self.stdin.as_mut().context("the input is closed")?.write_all(text.as_bytes())?)
    }

    /// Its next line, or `None` if it has ended.
    pub fn line(&self) -> Result<Option<Value>> {
        match self.lines.recv_timeout(PATIENCE) {
            Ok(line) => {
                Ok(Some(serde_json::from_str(&line).with_context(|| format!("not JSON: {line}"))?))
            }
            Err(RecvTimeoutError::Disconnected) => Ok(None),
            Err(RecvTimeoutError::Timeout) => bail!("the command printed nothing for {PATIENCE:?}"),
        }
    }

    /// Its lines, up to and including the first that is `wanted`.
    pub fn until(&self, mut wanted: impl FnMut(&Value) -> bool) -> Result<Vec<Value>> {
        let mut lines = Vec::new();
        while !lines.last().is_some_and(&mut wanted) {
            lines.push(self.line()?.with_context(|| format!("the command ended after {lines:?}"))?);
        }
        Ok(lines)
    }

    /// Closes its input and waits for its end.
    pub fn finish(mut self) -> Result<Ran> {
        self.stdin = None;
        let lines = std::iter::from_fn(|| self.line().transpose()).collect::<Result<_>>()?;
        let code = self.child.wait()?.code().unwrap_or(-1);
        let stderr = self.stderr.take().and_then(|reading| reading.join().ok()).unwrap_or_default();
        Ok(Ran { code, lines, stderr })
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

impl Ran {
    /// Fails unless the command exited with 0.
    pub fn done(self) -> Result<Self> {
        ensure!(self.code == 0, "exit code {}: {} {:?}", self.code, self.stderr, self.lines.last());
        Ok(self)
    }

    /// Its last line.
    pub fn last(&self) -> Result<&Value> {
        self.lines
            .last()
            .with_context(|| format!("no output; exit code {}: {}", self.code, self.stderr))
    }

    /// A text field of its last line.
    pub fn field(&self, name: &str) -> Result<&str> {
        self.last()?[name]
            .as_str()
            .with_context(|| format!("no `{name}` in {:?}", self.lines.last()))
    }

    /// The text field `name` of every line that has it.
    pub fn column(&self, name: &str) -> Vec<String> {
        self.lines.iter().filter_map(|line| Some(line[name].as_str()?.to_owned())).collect()
    }

    /// The messages' texts.
    pub fn texts(&self) -> Vec<String> {
        self.column("text")
    }
}
