//! Operators' mistakes with a local cluster's folders: twins, and data under the wrong node.

use std::fs;
use std::path::PathBuf;

use anyhow::Result;
use lanternpost_server::faults::Faults;
use lanternpost_server::settings::Settings;
use lanternpost_server::{counter, files};
use tempfile::TempDir;

use super::LocalCluster;
use super::ports::Ports;
use super::process::Process;

/// A second process under a node's name, as if on another machine. Dropping it kills it.
pub struct Twin {
    process: Process,
    dir: TempDir,
    _ports: Ports,
}

/// What a [`Twin`] starts from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TwinData {
    /// A copy of the node's folder as it is now.
    Copied,
    /// No data, as when the node's token is used again.
    Empty,
}

impl Twin {
    /// Whether its process exists.
    pub fn is_running(&mut self) -> bool {
        self.process.is_running()
    }

    /// All that it has logged.
    pub fn log(&self) -> String {
        fs::read_to_string(self.log_path()).unwrap_or_default()
    }

    fn log_path(&self) -> PathBuf {
        self.dir.path().join("node.log")
    }
}

impl Drop for Twin {
    fn drop(&mut self) {
        self.process = Process::default();
        counter::forget(self.dir.path()).ok();
    }
}

impl LocalCluster {
    /// Starts a twin of a node. It dials the other nodes, but nothing dials it.
    pub fn start_twin(&mut self, index: usize, data: TwinData) -> Result<Twin> {
        let folder = tempfile::Builder::new().prefix("twin").tempdir_in(self.dir())?;
        let dir = folder.path();
        for entry in fs::read_dir(self.node_dir(index))? {
            let entry = entry?;
            if entry.file_type()?.is_file() && entry.file_name() != "node.log" {
                fs::copy(entry.path(), dir.join(entry.file_name()))?;
            }
        }
        if data == TwinData::Copied {
            self.copy_disk(index, &dir.join("data"))?;
        }
        let mut ports = Ports::default();
        let (listen, faults) = (ports.take()?.parse()?, Some("faults.json".into()));
        Settings { listen, http: None, data: "data".into(), faults, ..Settings::load(dir)? }
            .save(dir)?;
        let machine = rand::random_range(1..u32::MAX);
        files::write_json(&dir.join("faults.json"), &Faults { machine, ..Faults::default() })?;
        let mut argv = self.argv(index);
        argv.pop();
        argv.push(dir.display().to_string());
        let mut twin = Twin { process: Process::default(), dir: folder, _ports: ports };
        twin.process.spawn(&argv, &twin.log_path())?;
        Ok(twin)
    }

    /// Whether every other node that a node's token names has left, so that a twin of it with no data
    /// has no one to dial.
    pub fn has_outlived_its_seeds(&self, index: usize) -> Result<bool> {
        let Settings { seeds, node, .. } = Settings::load(&self.node_dir(index))?;
        let mut others = self.nodes.iter().filter(|it| !it.removed && it.name != node.name);
        Ok(!others.any(|other| seeds.iter().any(|seed| seed.name == other.name)))
    }

    /// Kills two nodes and gives each the other's data folder. They stay down until restarted.
    pub fn swap_disks(&mut self, a: usize, b: usize) -> Result<()> {
        self.kill_together(&[a, b])?;
        let (a, b) = (&self.nodes[a].data, &self.nodes[b].data);
        let (here, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
        Ok(rustix::fs::renameat_with(here, a, here, b, flags)?)
    }
}
