//! A local cluster's front.

use std::net::SocketAddr;

use anyhow::{Context, Result};
use lanternpost_front::{MakeSite, Options};
use lanternpost_wire::{JoinLink, WebAddress};

use super::LocalCluster;

impl LocalCluster {
    /// How to run a front for it, and the link that leads there.
    ///
    /// The address stays the same from run to run, since a browser keeps its device under it.
    pub fn front(&mut self, site: Option<MakeSite>) -> Result<(Options, JoinLink)> {
        let record = self.options.dir.join("front.addr");
        if !record.exists() {
            lanternpost_server::files::publish(&record, &self.ports.take()?)?;
        }
        let listen: SocketAddr = (lanternpost_server::files::read_text(&record)?.trim().parse())
            .with_context(|| format!("{} holds no address and port", record.display()))?;
        self.ports.hold(listen);
        let address: WebAddress = format!("http://{listen}").parse()?;
        let link = self.operator.set_front(address.clone(), address)?;
        let (cluster, key) = (self.operator.cluster_file(), self.operator.front_key_file());
        let (metrics, tls, balancers) = Default::default();
        Ok((Options { cluster, key, listen, metrics, tls, balancers, site }, link))
    }
}
