//! The cluster's current nodes, which are all that a front ever connects a caller to.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use http_body_util::{BodyExt, Empty, Limited};
use hyper::Request;
use hyper_util::rt::TokioIo;
use lanternpost_dial::{direct, within};
use lanternpost_edge::{Carried, Opener};
use lanternpost_wire::{
    AuthorityKey, BINDING_LABEL, ClusterFile, FrontKey, LINK_PROTOCOL, NODE_LIST_PATH, NodeAddress,
    NodeId, NodeList, OnBehalf, Retired, TLS_SERVER_NAME, era_rank,
};
use rand::seq::SliceRandom;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::time::{interval, timeout};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::heard;
use crate::links::{Links, Way};

/// Each node in turn is asked for the list, one in this time.
const ASK_EVERY: Duration = Duration::from_secs(1);
const NODE_TIMEOUT: Duration = Duration::from_secs(3);
/// How many nodes are tried for a caller who takes any.
const TRIES: usize = 3;

pub(crate) struct Nodes {
    pub authority: AuthorityKey,
    file: PathBuf,
    key: FrontKey,
    /// For asking for the list, and for offering a link.
    asking: TlsConnector,
    linking: TlsConnector,
    links: Arc<Links>,
    known: Mutex<Known>,
}

/// A tunnel's end at its node.
pub(crate) enum Reached {
    Carried(Carried, Opener),
    Socket(TcpStream),
}

/// Lists have no order in time, and a node that is cut off gives an old one. So they are added up,
/// and only its retirement takes a node out.
#[derive(Default)]
struct Known {
    nodes: BTreeMap<NodeId, Node>,
    retired: Retired,
    /// The addresses that its files have.
    saved: BTreeSet<String>,
}

struct Node {
    addr: String,
    /// Whether it gave a list when it was last asked, if it has been.
    answered: Option<bool>,
    /// Whether its link has since fallen silent, or could not be made. That is looked at every second.
    is_unheard: bool,
}

impl Node {
    fn answers(&self) -> bool {
        self.answered == Some(true) && !self.is_unheard
    }
}

impl Known {
    fn add(&mut self, from: &str, list: NodeList) {
        if era_rank(list.retired.era) < era_rank(self.retired.era) {
            return;
        }
        if list.retired.era != self.retired.era {
            self.nodes.clear();
        }
        self.retired.add(list.retired);
        for NodeAddress { id, addr } in list.addresses {
            let held = self.nodes.get(&id).filter(|it| it.answers() || it.addr == addr);
            if addr == from || held.is_none() {
                let answered = (addr == from).then_some(true);
                self.nodes.insert(id, Node { answered, is_unheard: false, addr });
            }
        }
        self.nodes.retain(|id, _| *id >= self.retired.below && !self.retired.nodes.contains(id));
    }

    fn note_link(&mut self, addr: &str, is_heard: bool) {
        self.nodes
            .values_mut()
            .filter(|it| it.addr == addr)
            .for_each(|it| it.is_unheard = !is_heard);
    }

    /// Where a tunnel to `id` may lead, best first. A device whose nodes have all gone, or fallen silent,
    /// still gets one. A node that gave no list comes first all the same, since it may be back by now.
    /// One whose link is down comes last: that is dialled every second, and a caller would wait for the dial.
    fn addresses_for(&self, id: NodeId) -> Vec<String> {
        if let Some(node) =
            self.nodes.get(&id).filter(|it| it.answered != Some(false) && !it.is_unheard)
        {
            return vec![node.addr.clone()];
        }
        let mut all = Vec::from_iter(&self.nodes);
        all.shuffle(&mut rand::rng());
        all.sort_by_key(|(other, node)| (node.is_unheard, **other != id, !node.answers()));
        all.into_iter().take(TRIES).map(|(_, node)| node.addr.clone()).collect()
    }
}

impl Nodes {
    pub fn new(file: PathBuf, key: FrontKey, links: Arc<Links>) -> Result<Self> {
        let cluster = read(&file)?;
        let authority = cluster.authority().context("the cluster file's certificate is damaged")?;
        let saved = cluster.nodes.into_iter().map(|it| it.addr).collect();
        let known = Known { saved, ..Known::default() }.into();
        let offering = |protocols| Arc::new(lanternpost_pin::trust(authority, protocols)).into();
        let (asking, linking) = (offering(&[b"http/1.1"]), offering(&[LINK_PROTOCOL, b"http/1.1"]));
        Ok(Self { authority, file, key, asking, linking, links, known })
    }

    pub fn count(&self) -> usize {
        self.known().nodes.len()
    }

    pub fn any_answers(&self) -> bool {
        self.known().nodes.values().any(|node| node.answers())
    }

    /// A stream to node `id`, which has been told who is calling.
    pub async fn connect(&self, id: NodeId, caller: IpAddr) -> Option<Reached> {
        let addresses = self.known().addresses_for(id);
        for addr in addresses {
            if let Ok(Some(reached)) = within(NODE_TIMEOUT, self.reach(&addr, caller)).await {
                return Some(reached);
            }
        }
        None
    }

    async fn reach(&self, addr: &str, caller: IpAddr) -> io::Result<Option<Reached>> {
        Ok(match self.links.way_to(addr, self.offer_link(addr)).await? {
            Way::Link(link) => link.open(caller).map(|stream| Reached::Carried(stream, link)),
            Way::Silent => None,
            Way::Socket(_) => {
                let socket = direct(addr, |socket| self.announce(socket, OnBehalf::Of(caller)));
                Some(Reached::Socket(Box::pin(socket).await?))
            }
        })
    }

    /// `None` if the node takes no link.
    async fn offer_link(&self, addr: &str) -> io::Result<Option<TlsStream<TcpStream>>> {
        let mut tls = Box::pin(self.call(addr, &self.linking)).await?;
        if tls.get_ref().1.alpn_protocol() != Some(LINK_PROTOCOL) {
            // It would count a caller who asks for nothing as a failed handshake.
            return Box::pin(ask_for_list(tls)).await.map(|_| None).map_err(io::Error::other);
        }
        let binding = tls.get_ref().1.export_keying_material([0; 32], BINDING_LABEL, None);
        tls.write_all(&self.key.prove(&binding.map_err(io::Error::other)?)).await?;
        Ok(Some(tls))
    }

    async fn announce(&self, mut socket: TcpStream, who: OnBehalf) -> io::Result<TcpStream> {
        socket.write_all(&self.key.vouch(who)).await.map(|()| socket)
    }

    pub async fn follow(&self, ready: impl FnOnce()) -> Infallible {
        let (mut ready, mut asking) = (Some(ready), FuturesUnordered::new());
        let mut linking = FuturesUnordered::new();
        let (mut beat, mut turn, mut has_warned) = (interval(ASK_EVERY), 0, false);
        beat.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = beat.tick() => {
                    turn += 1;
                    asking.extend(self.to_ask(turn).into_iter().map(|addr| self.hear(addr)));
                    linking.extend(self.to_link().into_iter().map(|addr| self.keep_linked(addr)));
                }
                Some(()) = linking.next() => {}
                Some(heard) = asking.next() => match heard {
                    Ok(()) => {
                        has_warned = false;
                        if ready.is_some() {
                            beat.reset_immediately();
                        }
                        ready.take().into_iter().for_each(|ready| ready());
                    }
                    Err(error) if asking.is_empty() && !has_warned && !self.any_answers() => {
                        has_warned = true;
                        tracing::warn!("no node gives the list of nodes: {error:#}");
                    }
                    Err(_) => {}
                },
            }
        }
    }

    fn to_link(&self) -> Vec<String> {
        let all = Vec::from_iter(self.known().nodes.values().map(|it| it.addr.clone()));
        self.links.keep(&all);
        all
    }

    /// A link that carries no device still tells of other fronts.
    async fn keep_linked(&self, addr: String) {
        let way = timeout(NODE_TIMEOUT, self.links.way_to(&addr, self.offer_link(&addr))).await;
        self.known().note_link(&addr, matches!(way, Ok(Ok(Way::Link(_) | Way::Socket(_)))));
    }

    /// One node, or if none answers, all that are known and all that the file names by now.
    fn to_ask(&self, turn: usize) -> Vec<String> {
        let mut all: Vec<_> = self.known().nodes.values().map(|it| it.addr.clone()).collect();
        if self.any_answers() {
            return vec![all.swap_remove(turn % all.len())];
        }
        all.extend(read(&self.file).into_iter().flat_map(|it| it.nodes).map(|it| it.addr));
        all.extend(heard::load(&self.file));
        all.sort();
        all.dedup();
        all
    }

    async fn hear(&self, addr: String) -> Result<()> {
        let list = timeout(NODE_TIMEOUT, self.ask(&addr)).await.map_err(Into::into).flatten();
        let mut known = self.known();
        known
            .nodes
            .values_mut()
            .filter(|it| it.addr == addr)
            .for_each(|it| it.answered = Some(false));
        known.add(&addr, list.with_context(|| addr.clone())?);
        if known.nodes.values().any(|it| !known.saved.contains(&it.addr)) {
            known.saved = known.nodes.values().map(|it| it.addr.clone()).collect();
            let (file, addresses) = (self.file.clone(), known.saved.clone());
            tokio::task::spawn_blocking(move || heard::save(&file, &addresses));
        }
        Ok(())
    }

    async fn ask(&self, addr: &str) -> Result<NodeList> {
        ask_for_list(self.call(addr, &self.asking).await?).await
    }

    /// Connects on its own behalf.
    async fn call(&self, addr: &str, tls: &TlsConnector) -> io::Result<TlsStream<TcpStream>> {
        let greet = |socket| async {
            let socket = self.announce(socket, OnBehalf::OfItself).await?;
            let name = TLS_SERVER_NAME.try_into().map_err(io::Error::other)?;
            let tls = tls.connect(name, socket).await.map_err(|error| {
                io::Error::other(format!(
                    "{error}; are the cluster file and the key this cluster's?"
                ))
            })?;
            lanternpost_pin::current_node(tls.get_ref().1, &self.known().retired).map(|_| tls)
        };
        direct(addr, greet).await
    }

    fn known(&self) -> MutexGuard<'_, Known> {
        self.known.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

async fn ask_for_list(tls: TlsStream<TcpStream>) -> Result<NodeList> {
    let stream = TokioIo::new(tls);
    let (mut sender, connection) = hyper::client::conn::http1::handshake(stream).await?;
    let exchange = async move {
        let request = Request::get(NODE_LIST_PATH).body(Empty::<bytes::Bytes>::new())?;
        let response = sender.send_request(request).await?;
        ensure!(response.status().is_success(), "it answers {}", response.status());
        let body = Limited::new(response.into_body(), ClusterFile::MAX_BYTES).collect().await;
        Ok(serde_json::from_slice(&body.map_err(anyhow::Error::from_boxed)?.to_bytes())?)
    };
    tokio::join!(exchange, connection).0
}

fn read(path: &Path) -> Result<ClusterFile> {
    let read = || anyhow::Ok(ClusterFile::read(std::fs::File::open(path)?)?);
    read().with_context(|| format!("can't use {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(ids: &[NodeId], retired: Retired) -> NodeList {
        let addresses = ids.iter().map(|&id| NodeAddress { id, addr: format!("n{id}") }).collect();
        NodeList { addresses, zones: Vec::new(), retired }
    }

    #[test]
    fn a_tunnel_to_a_silent_node_tries_it_and_then_another_until_it_answers_again() {
        let (mut known, both) = (Known::default(), || list(&[1, 2], Retired::default()));
        known.add("n1", both());
        known.nodes.get_mut(&2).unwrap().answered = Some(false);
        known.add("n1", both());
        assert_eq!(known.addresses_for(2), ["n2", "n1"]);
        known.add("n2", both());
        assert_eq!(known.addresses_for(2), ["n2"]);
    }

    #[test]
    fn a_tunnel_to_a_node_whose_link_is_silent_leads_to_one_that_is_heard() {
        let mut known = Known::default();
        ["n1", "n2", "n3"]
            .iter()
            .for_each(|it| known.add(it, list(&[1, 2, 3], Retired::default())));
        ["n1", "n2"].iter().for_each(|it| known.note_link(it, false));
        assert_eq!(known.addresses_for(1), ["n3", "n1", "n2"]);
    }

    #[test]
    fn an_old_list_brings_no_node_back_and_takes_none_away() {
        let mut known = Known::default();
        known.add("n1", list(&[1, 3], Retired { nodes: [2].into(), ..Retired::default() }));
        known.add("n2", list(&[1, 2], Retired::default()));
        assert_eq!(known.addresses_for(3), ["n3"]);
        assert_eq!(known.addresses_for(2), ["n1", "n3"]);
        known.add("n4", list(&[4], Retired { era: 1 << 32 | 9, below: 4, ..Retired::default() }));
        known.add("n1", list(&[1, 5], Retired::default()));
        assert_eq!(known.addresses_for(5), ["n4"]);
    }

    #[test]
    fn a_node_whose_link_is_silent_does_not_count_until_it_is_heard_again() {
        let mut known = Known::default();
        known.add("n1", list(&[1], Retired::default()));
        for is_heard in [false, true] {
            known.note_link("n1", is_heard);
            assert_eq!(known.nodes[&1].answers(), is_heard);
        }
    }
}
