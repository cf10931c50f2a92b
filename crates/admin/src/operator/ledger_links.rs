//! A follower's work for the ledger: it keeps a link to each node, and carries out what that asks.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver};
use std::time::Duration;

use anyhow::{Result, ensure};
use lanternpost_node::backup::Catalog;
use lanternpost_server::control::{Holder, MAX_LINE_BYTES, Order, Reply};
use lanternpost_server::ledger::{Store, link};
use lanternpost_server::pki::{CONTROL_PROTOCOL, Keys, node_behind};
use rustls::ClientConfig;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::runtime::{Builder, Runtime};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::{BackupEvent, ClusterStatus, LedgerState, Operator, REPORT_TIMEOUT, line};
use crate::archive::LedgerFolder;

/// Well within the second that disks wait for a follower of which they don't know.
const REDIAL: Duration = Duration::from_millis(200);
/// How many writes may wait for the disk at once.
const WRITERS: usize = 32;
const POLL: Duration = Duration::from_millis(100);

/// Dropping it ends the links.
pub(super) struct LedgerLinks {
    /// It is there until the drop.
    runtime: Option<Runtime>,
    holding: Arc<Holding>,
    /// By the nodes' addresses.
    links: BTreeMap<String, AbortHandle>,
}

struct Holding {
    keys: Arc<Keys>,
    tls: Arc<ClientConfig>,
    holder: Holder,
    store: Arc<Store>,
}

impl LedgerLinks {
    /// `dir` is the folder of the backup that has this `catalog`.
    pub fn start(dir: &Path, catalog: &Catalog, keys: &Arc<Keys>) -> Result<Self> {
        let LedgerFolder { path: ledger, identity } = LedgerFolder::for_follower(dir)?;
        let path = dir.canonicalize()?.to_string_lossy().into();
        let holder = Holder { path, folder: catalog.folder, identity, era: catalog.era };
        let (keys, tls) = (keys.clone(), keys.client_config(CONTROL_PROTOCOL)?);
        let holding =
            Arc::new(Holding { keys, tls, holder, store: Store::in_folder(&ledger)?.into() });
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads(1).max_blocking_threads(WRITERS).thread_name("ledger").enable_all();
        Ok(Self { runtime: Some(runtime.build()?), holding, links: BTreeMap::new() })
    }

    /// Keeps a link to each of these addresses, and to no other.
    pub fn reach(&mut self, addresses: &[String]) {
        let gone = self.links.extract_if(.., |addr, _| !addresses.contains(addr));
        gone.for_each(|(_, link)| link.abort());
        let Some(runtime) = &self.runtime else { return };
        for addr in addresses {
            self.links.entry(addr.clone()).or_insert_with(|| {
                runtime.spawn(self.holding.clone().keep_link(addr.clone())).abort_handle()
            });
        }
    }

    /// Says when this follower can make the ledger no better, and what only an operator can mend meanwhile.
    pub fn watch(&self, operator: Operator) -> Receiver<BackupEvent> {
        let ((tell, told), own) = (mpsc::channel(), Arc::downgrade(&self.holding));
        let mut is_stuck = false;
        std::thread::spawn(move || {
            while let Some(Holder { path, identity, .. }) =
                own.upgrade().map(|it| it.holder.clone())
            {
                if let Ok(ClusterStatus { ledger, .. }) = operator.status() {
                    let place = ledger.live().filter(|_| ledger.state == LedgerState::Down);
                    let place =
                        place.filter(|it| it.name() == path || it.identity() == Some(identity));
                    // A look lets sign-ups begin once the nodes have heard of this follower's cut.
                    let is_first = ledger.awaits_backup && ledger.state == LedgerState::Whole;
                    if place.is_none() && !ledger.is_on_its_way() && !is_first {
                        if ledger.state != LedgerState::Whole {
                            tell.send(BackupEvent::Ledger(ledger.to_string())).ok();
                        }
                        return drop(tell.send(BackupEvent::Ready));
                    }
                    let is_other = place.is_some_and(|it| it.identity() != Some(identity));
                    if is_other && !std::mem::replace(&mut is_stuck, true) {
                        tell.send(BackupEvent::Behind(ledger.to_string())).ok();
                    }
                }
                std::thread::sleep(POLL);
            }
        });
        told
    }
}

impl Drop for LedgerLinks {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Holding {
    /// The nodes say what is wrong with a link, so its errors are not needed here.
    async fn keep_link(self: Arc<Self>, addr: String) {
        loop {
            self.link(&addr).await.ok();
            sleep(REDIAL).await;
        }
    }

    async fn link(&self, addr: &str) -> Result<()> {
        let mut stream = BufReader::new(line::connect(self.tls.clone(), addr).await?);
        stream.get_ref().get_ref().0.set_nodelay(true)?;
        let order = serde_json::to_string(&Order::HoldLedger(self.holder.clone()))? + "\n";
        let mut reply = String::new();
        let greet = async {
            stream.write_all(order.as_bytes()).await?;
            stream.flush().await?;
            (&mut stream).take(MAX_LINE_BYTES).read_line(&mut reply).await
        };
        timeout(4 * REPORT_TIMEOUT, greet).await??;
        ensure!(matches!(serde_json::from_str(&reply)?, Reply::Done), "the node has no use for it");
        let node = node_behind(stream.get_ref().get_ref().1);
        let revocation = async {
            while !node.is_some_and(|it| self.keys.refuses(it)) {
                sleep(REDIAL).await;
            }
        };
        tokio::select! {
            ended = link::serve(self.store.clone(), stream) => Ok(ended?),
            () = revocation => Ok(()),
        }
    }
}
