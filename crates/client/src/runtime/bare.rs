//! A device's session and sockets without the device, for load generators that make the calls themselves.
//!
//! It dials, pings, stands by and fails over by the same code as a [`Client`](crate::Client).

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::Arc;
use std::time::Duration;

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{Answer, Failure, NodeId, NodeList, Notice, Request, SignIn, encode};
use tokio::sync::{mpsc, watch};
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{Instant, Sleep};

use super::link;
use super::shaper::{Filter, Shaper};
use super::shaping::Shaping;
use super::traffic::Traffic;
use super::transport::Route;
pub use crate::session::KEPT_AHEAD_MS;
use crate::session::{Lost, Session, SessionEvent};
use crate::{Content, Error, Input, LinkId, Options, Output};

const INBOUND_FRAMES: usize = 64;
const IDLE: Duration = Duration::from_secs(3600);

/// What all connections share.
pub struct Dialler {
    options: Options,
    filter: Filter,
    tls: Arc<rustls::ClientConfig>,
    /// The cluster's list of nodes, with its version.
    nodes: watch::Sender<(u64, NodeList)>,
    origin: Instant,
}

/// The envelope that a message's ciphertext holds, or `None` for content that cannot be sent.
pub fn envelope(content: &Content) -> Option<Vec<u8>> {
    content.encode()
}

/// What a connection has to report.
pub enum Heard<T> {
    /// The link is gone, so the device must sign in again.
    Down,
    /// A call has ended. One whose link failed has [`Failure::Unknown`].
    Answer(T, Result<Answer, Failure>),
    /// The node has said this unasked.
    Notice(Notice),
}

/// A session and its sockets, which close when it is dropped. `T` says what a call was for.
pub struct Connection<'a, T> {
    dialler: &'a Dialler,
    session: Session<T>,
    shaper: Shaper,
    links: BTreeMap<LinkId, (mpsc::UnboundedSender<link::Outbound>, AbortHandle)>,
    tasks: JoinSet<()>,
    inbound: mpsc::Sender<Box<Input>>,
    inputs: mpsc::Receiver<Box<Input>>,
    timer: Pin<Box<Sleep>>,
}

impl Dialler {
    /// `filter` sees every frame from a node.
    pub fn new(options: Options, filter: Filter) -> Result<Self, Error> {
        let cluster =
            options.cluster.as_ref().ok_or_else(|| Error::invalid("no cluster was given"))?;
        let nodes = NodeList { addresses: cluster.nodes.clone(), ..NodeList::default() };
        let (tls, nodes) = (link::trust(cluster)?, watch::Sender::new((0, nodes)));
        Ok(Self { options, filter, tls, nodes, origin: Instant::now() })
    }

    /// A connection that prefers the node `home`. It dials at its first step.
    pub fn connect<T>(&self, home: Option<NodeId>) -> Connection<'_, T> {
        let mut session = Session::new(self.options.config.failover, rand::random());
        self.list_nodes(&mut session);
        session.set_home(home);
        session.versions.own = self.options.config.version();
        let mut shaper = Shaper::new(&self.options);
        shaper.filter = Some(self.filter.clone());
        let (inbound, inputs) = mpsc::channel(INBOUND_FRAMES);
        let (links, timer) = (BTreeMap::new(), Box::pin(lanternpost_platform::sleep(IDLE)));
        Connection {
            dialler: self,
            session,
            shaper,
            links,
            tasks: JoinSet::new(),
            inbound,
            inputs,
            timer,
        }
    }

    /// Leaves the nodes' certificates and handshakes to `verifier`.
    pub fn verifying_by(
        mut self,
        verifier: Arc<dyn rustls::client::danger::ServerCertVerifier>,
    ) -> Self {
        Arc::make_mut(&mut self.tls).dangerous().set_certificate_verifier(verifier);
        self
    }

    /// Devices that came through a front go on reaching every node through it.
    fn learn_nodes(&self, version: u64, list: &NodeList) {
        let mut list = list.clone();
        if let Some(front) = self.options.cluster.as_ref().and_then(|it| it.front()) {
            list.addresses.iter_mut().for_each(|node| *node = front.tunnel_to(node.id));
        }
        self.nodes.send_replace((version, list));
    }

    fn list_nodes<T>(&self, session: &mut Session<T>) {
        let NodeList { addresses, zones, .. } = self.nodes.borrow().1.clone();
        session.set_nodes(addresses);
        session.set_zones(zones);
    }

    fn now_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }
}

impl<T> Connection<'_, T> {
    /// Puts faults on its traffic from now on.
    pub fn shape(&mut self, shaping: Shaping) {
        self.shaper.shaping = shaping;
    }

    /// Says whether calls wait for a link, so that the device is not to rest on its standby.
    pub fn set_has_work(&mut self, has_work: bool) {
        self.session.has_work = has_work;
    }

    /// The call that signs in, if a link is open. Standbys then sign in with the same key.
    pub fn sign_in(&mut self, account: AccountId, key: &SigningKey) -> Option<Request> {
        let ((binding, _), nodes_version) = (self.session.link()?, self.dialler.nodes.borrow().0);
        self.session.set_signer(Some((account, key.clone())));
        Some(Request::SignIn(SignIn { nodes_version, ..SignIn::new(account, key, &binding) }))
    }

    /// Whether its link had signed in as a standby, and so takes calls ahead of the sign-in.
    pub fn has_stood_by(&self) -> bool {
        self.session.has_stood_by()
    }

    /// Queues a call, which ends exactly once.
    pub fn call(&mut self, purpose: T, request: Request) {
        self.session.call(self.dialler.now_ms(), purpose, request);
    }

    /// Whether the device waits for its turn to catch up, and so is to read nothing.
    pub fn is_in_line(&self) -> bool {
        self.session.is_in_line()
    }

    /// How long a push that is missing may still be on its way, if that is over `least_ms`.
    pub fn patience_ms(&self, least_ms: u64) -> u64 {
        self.session.patience_ms(least_ms)
    }

    /// Gives up the present node for another.
    pub fn move_on(&mut self) {
        self.session.reject_node(self.dialler.now_ms());
    }

    /// The next thing that has happened.
    pub fn poll(&mut self) -> Option<Heard<T>> {
        Some(match self.session.session_events.pop_front()? {
            SessionEvent::Up => return self.poll(),
            SessionEvent::Down => Heard::Down,
            SessionEvent::Notice(notice) => Heard::Notice(notice),
            SessionEvent::Answer(purpose, Err(Lost::Failed(why))) => {
                Heard::Answer(purpose, Err(why))
            }
            SessionEvent::Answer(purpose, Err(_)) => Heard::Answer(purpose, Err(Failure::Unknown)),
            SessionEvent::Answer(purpose, Ok(answer)) => {
                if let Answer::Welcome(welcome) = &answer {
                    if !welcome.nodes.addresses.is_empty() {
                        self.dialler.learn_nodes(welcome.nodes_version, &welcome.nodes);
                        self.dialler.list_nodes(&mut self.session);
                    }
                    self.session.signed_in(self.dialler.now_ms(), welcome.home);
                }
                Heard::Answer(purpose, Ok(answer))
            }
        })
    }

    /// Dials, sends and closes as the session asks, and says whether there is more to poll.
    pub fn step(&mut self, is_hurried: bool) -> bool {
        self.session.hurried = is_hurried;
        self.session.step(self.dialler.now_ms());
        while let Some(output) = self.session.outputs.pop_front() {
            match output {
                Output::Dial { link, node, purpose } => self.dial(link, (node.addr, purpose)),
                Output::Send { link, frame } => self.admit(Traffic::Out(link, Box::new(frame))),
                Output::Close(link) => self.links.remove(&link).iter().for_each(|it| it.1.abort()),
                Output::Reply(..) | Output::Event(_) => {}
            }
        }
        !self.session.session_events.is_empty()
    }

    fn dial(&mut self, id: LinkId, to: (String, lanternpost_wire::Purpose)) {
        let tls = self.dialler.tls.clone();
        let (frames, outbound) = mpsc::unbounded_channel();
        let (retired, inbound) =
            (self.dialler.nodes.borrow().1.retired.clone(), self.inbound.clone());
        let route = Route::new(id, to, self.dialler.options.transport.as_deref(), inbound.clone());
        let task = link::run(id, route, Some(tls), retired, outbound, inbound, Default::default());
        while self.tasks.try_join_next().is_some() {}
        self.links.insert(id, (frames, self.tasks.spawn(task)));
    }

    /// Waits for input, for the session's next deadline, or for `limit`.
    pub async fn wait(&mut self, limit: Duration) {
        let at = |at_ms| self.dialler.origin + Duration::from_millis(at_ms);
        let wakes = [self.session.next_wake_ms().map(at), self.shaper.next_due()];
        let wake = wakes.into_iter().flatten().fold(Instant::now() + limit.min(IDLE), Instant::min);
        if wake < self.timer.deadline() || self.timer.is_elapsed() {
            self.timer.as_mut().reset(wake);
        }
        let mut inputs = Vec::new();
        tokio::select! {
            _ = self.inputs.recv_many(&mut inputs, INBOUND_FRAMES) => {}
            () = &mut self.timer => {}
        }
        inputs.into_iter().for_each(|input| self.admit(Traffic::In(input)));
        while let Some(traffic) = self.shaper.pop_due() {
            self.pass(traffic);
        }
    }

    fn admit(&mut self, traffic: Traffic) {
        if let Some(traffic) = self.shaper.admit(traffic) {
            self.pass(traffic);
        }
    }

    fn pass(&mut self, traffic: Traffic) {
        match traffic {
            Traffic::In(input) => self.session.handle(self.dialler.now_ms(), *input),
            Traffic::Out(link, call) => {
                let is_unhurried = self.session.is_unhurried(link, &call);
                let outbound = link::Outbound { frame: encode(&*call), is_unhurried };
                self.links.get(&link).and_then(|(frames, _)| frames.send(outbound).ok());
            }
        }
    }
}
