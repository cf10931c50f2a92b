//! The processes of a run on one machine: nodes, fronts, and the generators beside the first.

mod founding;
mod fronts;
mod generators;
mod network;
mod population;
mod tied;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;

pub use self::founding::Layout;
use self::fronts::Fronts;
pub use self::generators::{Generators, Sockets};
pub use self::network::Network;
pub use self::tied::TiedArgs;
use crate::nodes::{Local, Reading, Servers};
use crate::schedule::Fault;
use crate::workload::{Tier, Workload};

/// The file in a rig's folder that tells its generators how to reach the cluster.
const NETWORK: &str = "network.json";

/// Nodes and fronts, which end when it is dropped.
pub struct Rig {
    fronts: Fronts,
    /// The nodes.
    pub nodes: Local,
    /// How devices reach them.
    pub network: Network,
    /// The process ids of the generators, to meter them.
    pub generators: Vec<u32>,
    _dir: Option<TempDir>,
}

impl Rig {
    /// Starts `layout` in `dir`, or else in a temporary folder. With a `population`, the nodes begin
    /// with the workload's circles, which are first made there if need be.
    pub async fn start(
        layout: &Layout,
        dir: Option<&Path>,
        population: Option<(&Path, &Workload)>,
    ) -> Result<Self> {
        let temporary =
            dir.is_none().then(|| TempDir::with_prefix("lanternpost-lab-")).transpose()?;
        let dir =
            dir.or(temporary.as_ref().map(TempDir::path)).context("no folder for the nodes")?;
        let nodes = match population {
            Some((store, workload)) => {
                layout.restore(dir, &population::provide(layout, store, workload).await?)?
            }
            None => layout.found_or_resume(dir)?,
        };
        let (fronts, network) = Fronts::start(layout, &nodes.cluster)?;
        lanternpost_server::files::write_json(&nodes.cluster.dir().join(NETWORK), &network)?;
        Ok(Self { fronts, nodes, network, generators: Vec::new(), _dir: temporary })
    }

    /// The file that [`Network::read`] takes.
    pub fn network_file(&self) -> PathBuf {
        self.nodes.cluster.dir().join(NETWORK)
    }
}

impl Servers for Rig {
    fn read(&mut self) -> Vec<Reading> {
        self.nodes.read()
    }

    fn read_fronts(&mut self) -> Vec<Reading> {
        self.fronts.read()
    }

    fn read_generators(&mut self) -> Vec<Reading> {
        let usages = self.generators.iter().filter_map(|&id| lanternpost_server::measure(id));
        usages.map(Reading::from).collect()
    }

    fn stored_bytes(&mut self) -> Vec<u64> {
        self.nodes.stored_bytes()
    }

    fn begin(&mut self, fault: &Fault, servers: &[usize]) -> Result<bool> {
        match fault.on {
            Tier::Nodes => self.nodes.begin(fault, servers),
            Tier::Fronts => self.fronts.begin(fault, servers).map(|()| true),
        }
    }

    fn end(
        &mut self,
        fault: &Fault,
        servers: &[usize],
        open: &[(Fault, Vec<usize>)],
    ) -> Result<()> {
        match fault.on {
            Tier::Nodes => self.nodes.end(fault, servers, open),
            Tier::Fronts => self.fronts.end(fault, servers),
        }
    }

    fn check_alive(&mut self, faulty: &BTreeSet<usize>) -> Result<()> {
        self.fronts.check_alive()?;
        self.nodes.check_alive(faulty)
    }
}
