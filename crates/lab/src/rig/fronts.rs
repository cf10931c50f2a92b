//! Front processes, and their faults.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use lanternpost_devcluster::{LocalCluster, Ports, Process};
use rustix::process::Signal;

use super::network::{FRONT_NAME, front_address};
use super::{Layout, Network, tied};
use crate::nodes::Reading;
use crate::schedule::Fault;
use crate::workload::EventKind;

const START_TIMEOUT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Fronts {
    all: Vec<Front>,
    killed: BTreeSet<usize>,
    ports: Ports,
}

struct Front {
    process: Process,
    argv: Vec<String>,
    log: PathBuf,
    /// How much of the log earlier processes wrote.
    earlier_bytes: usize,
}

impl Front {
    fn start(&mut self) -> Result<()> {
        self.earlier_bytes = fs::read(&self.log).map_or(0, |log| log.len());
        self.process.spawn(&self.argv, &self.log).map(drop)
    }

    fn said(&self) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        String::from_utf8_lossy(log.get(self.earlier_bytes..).unwrap_or_default()).into()
    }

    fn check_alive(&mut self) -> Result<()> {
        ensure!(self.process.is_running(), "a front stopped by itself:\n{}", self.said());
        Ok(())
    }

    fn wait_ready(&mut self) -> Result<()> {
        let deadline = Instant::now() + START_TIMEOUT;
        while !self.said().lines().any(|line| line.starts_with("ready")) {
            self.check_alive()?;
            ensure!(Instant::now() < deadline, "a front is not ready:\n{}", self.said());
            std::thread::sleep(POLL);
        }
        Ok(())
    }
}

impl Fronts {
    /// Starts the layout's fronts, with a certificate that they sign themselves.
    pub fn start(layout: &Layout, cluster: &LocalCluster) -> Result<(Self, Network)> {
        let (mut fronts, mut network) = (Self::default(), Network::default());
        if layout.fronts == 0 {
            return Ok((fronts, network));
        }
        cluster.operator().set_front(front_address()?, front_address()?)?;
        let issued = rcgen::generate_simple_self_signed([FRONT_NAME.to_owned()])?;
        let (chain, key) = (cluster.dir().join("front.pem"), cluster.dir().join("front-key.pem"));
        fs::write(&chain, issued.cert.pem())?;
        fs::write(&key, issued.signing_key.serialize_pem())?;
        for index in 0..layout.fronts {
            let listen = fronts.ports.take()?;
            let argv = vec![
                layout.program.display().to_string(),
                "front".into(),
                format!("--cluster={}", cluster.cluster_file().display()),
                format!("--key={}", cluster.operator().front_key_file().display()),
                format!("--listen={listen}"),
                format!("--tls-cert={}", chain.display()),
                format!("--tls-key={}", key.display()),
            ];
            let argv = tied::command(layout.cpus_of(layout.nodes + index), argv)?;
            let log = cluster.dir().join(format!("front-{}.log", index + 1));
            fronts.all.push(Front { process: Process::default(), argv, log, earlier_bytes: 0 });
            network.fronts.push(listen);
        }
        fronts.all.iter_mut().try_for_each(Front::start)?;
        fronts.all.iter_mut().try_for_each(Front::wait_ready)?;
        Ok((fronts, network))
    }

    pub fn read(&mut self) -> Vec<Reading> {
        self.all.iter_mut().map(|front| front.process.usage().into()).collect()
    }

    pub fn begin(&mut self, fault: &Fault, fronts: &[usize]) -> Result<()> {
        let ms = |ms: u32| Duration::from_millis(ms.into());
        for &index in fronts {
            let front = &mut self.all[index];
            match fault.kind {
                EventKind::Kill => {
                    self.killed.insert(index);
                    front.process.signal(Signal::KILL)?;
                }
                EventKind::Pause => front.process.set_paused(true)?,
                EventKind::Stutter => {
                    front.process.stutter(ms(fault.size.ms), ms(fault.size.every_ms));
                }
                EventKind::Restart => {
                    front.process.terminate()?;
                    front.process.wait_for_exit()?;
                    front.start()?;
                    front.wait_ready()?;
                }
                kind => bail!("{kind:?} is no fault of a front"),
            }
        }
        Ok(())
    }

    pub fn end(&mut self, fault: &Fault, fronts: &[usize]) -> Result<()> {
        for &index in fronts {
            let front = &mut self.all[index];
            match fault.kind {
                EventKind::Kill => {
                    self.killed.remove(&index);
                    front.process.wait_for_exit()?;
                    front.start()?;
                }
                EventKind::Pause | EventKind::Stutter => front.process.set_paused(false)?,
                _ => {}
            }
        }
        Ok(())
    }

    pub fn check_alive(&mut self) -> Result<()> {
        let fronts = self.all.iter_mut().enumerate();
        fronts
            .filter(|(index, _)| !self.killed.contains(index))
            .try_for_each(|it| it.1.check_alive())
    }
}
