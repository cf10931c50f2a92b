//! The connections between devices and nodes. Every frame is really encoded, checked and decoded.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;

use lanternpost_client::{Input, LinkId};
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_node::{ConnId, Gate, HandshakeQueue, Parsed};
use lanternpost_wire::{
    Answer, Busy, Call, Failure, FromNode, NodeId, Notice, Request, SignIn, decode, encode,
};
use rand::RngExt;

use super::cpu::Cost;
use super::fronts::Fronts;
use super::{Who, World};

/// A frame on its way, which a filter may change.
#[derive(Debug)]
pub enum Frame<'a> {
    /// From the device.
    Up(&'a mut Call),
    /// To the device. An answer comes with the request that it answers.
    Down(&'a mut FromNode, Option<&'a Request>),
}

/// What a filter does with a frame. Later frames are not held up in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// It goes on.
    Pass,
    /// It is lost.
    Drop,
    /// It waits for [`World::release`].
    Hold,
    /// It goes on, and a copy waits for [`World::release`].
    Copy,
}

type Filter = Box<dyn FnMut(Who, Frame<'_>) -> Verdict>;

#[derive(Default)]
pub(super) struct Connections {
    all: BTreeMap<ConnId, Connection>,
    pub by_link: BTreeMap<(Who, LinkId), ConnId>,
    filter: Option<Filter>,
    held: Vec<super::Step>,
    dials: usize,
    /// What distance adds to each frame of a device, either way.
    one_way_ms: BTreeMap<Who, u64>,
    /// The nodes that devices can't reach, and the frames that wait for each.
    unreachable: BTreeMap<NodeId, Vec<super::Step>>,
    pub fronts: Fronts,
    pub lines: super::lines::Lines,
}

struct Connection {
    /// The device, its run and its name for the connection. `None` for [`World::ask`].
    device: Option<(Who, u64, LinkId)>,
    /// The node and its run, while the node has the connection.
    node: Option<(NodeId, u64)>,
    worker: usize,
    far_end: NodeId,
    gate: Gate,
    /// When the last frame arrives, each way.
    last_ms: [u64; 2],
    /// Nothing more gets onto it, and neither end is told.
    dead: bool,
    /// Whether it waits for its handshake, and is told so.
    is_in_line: bool,
    seniority: lanternpost_node::Seniority,
    lost_a_push: bool,
    parts: Vec<u8>,
    requests: BTreeMap<u64, Request>,
    answers: Vec<Result<Answer, Failure>>,
}

impl Connection {
    /// The call that `call` is the last part of.
    fn joined(&mut self, call: &Call) -> Option<Call> {
        let Request::Part(part) = &call.request else { return None };
        let frame = part.join(&mut self.parts).expect("a device's parts are in order")?;
        Some(Call { id: call.id, ..decode(&frame).expect("a device's frame parses") })
    }
}

const UP: usize = 0;
pub(super) const DOWN: usize = 1;

impl World {
    /// Shows every device's frames to `filter` from now on, in place of any earlier one.
    pub fn filter(&mut self, filter: impl FnMut(Who, Frame<'_>) -> Verdict + 'static) {
        self.connections.filter = Some(Box::new(filter));
    }

    /// Removes the filter, and sends on the frames that it held. A held call reaches its node even
    /// if the device has hung up since.
    pub fn release(&mut self) {
        self.connections.filter = None;
        std::mem::take(&mut self.connections.held).into_iter().for_each(|step| step(self));
    }

    /// Hands a device a frame that no node sent, on each of its connections.
    pub fn inject(&mut self, who: Who, frame: &FromNode) {
        for conn in self.connections_of(who) {
            self.in_order(conn, DOWN, arrival(conn, frame.clone()));
        }
    }

    /// The nodes that a device has connections to, oldest connection first.
    pub fn nodes_of(&self, who: Who) -> Vec<NodeId> {
        self.connections_of(who)
            .iter()
            .filter_map(|conn| Some(self.connections.all.get(conn)?.node?.0))
            .collect()
    }

    /// Moves a device so far from every node that distance adds this to each round trip.
    pub fn set_round_trip(&mut self, who: Who, round_trip_ms: u64) {
        self.connections.one_way_ms.insert(who, round_trip_ms / 2);
    }

    /// How often devices have tried to connect, with or without success.
    pub fn dials(&self) -> usize {
        self.connections.dials
    }

    /// Breaks a device's connections, and tells both ends.
    pub fn disconnect(&mut self, who: Who) {
        self.note(format_args!("d{} is disconnected", who.0));
        self.connections_of(who).into_iter().for_each(|conn| self.reset(conn));
    }

    /// The same for its connections to one node.
    pub fn disconnect_from(&mut self, who: Who, node: NodeId) {
        self.note(format_args!("d{} is disconnected from node {node}", who.0));
        let mut conns = self.connections_of(who);
        conns.retain(|conn| self.connection(*conn).far_end == node);
        conns.into_iter().for_each(|conn| self.reset(conn));
    }

    /// Breaks a device's connections, and tells neither end.
    pub fn drop_silently(&mut self, who: Who) {
        self.note(format_args!("d{} loses its connections silently", who.0));
        for conn in self.connections_of(who) {
            self.connection(conn).dead = true;
        }
    }

    /// Holds back all that passes between devices and a node, or lets it through again. Dials
    /// there get no answer meanwhile.
    pub fn set_reachable(&mut self, node: NodeId, reachable: bool) {
        self.note(format_args!("node {node} reachable by devices: {reachable}"));
        if reachable {
            let held = self.connections.unreachable.remove(&node);
            held.into_iter().flatten().for_each(|step| step(self));
        } else {
            self.connections.unreachable.entry(node).or_default();
        }
    }

    /// Says that pushes may have been missed on each connection where the weather lost one, as a
    /// node does that loses one.
    pub fn admit_lost_pushes(&mut self) {
        let all = self.connections.all.iter_mut();
        let lossy: Vec<_> = all
            .filter_map(|(conn, c)| std::mem::take(&mut c.lost_a_push).then_some(*conn))
            .collect();
        for conn in lossy {
            self.in_order(conn, DOWN, arrival(conn, FromNode::Notice(Notice::Resync)));
        }
    }

    /// Signs in at `node` with `keys` and makes one call, with no device and no filter: for playing
    /// a thief, or for reading what the store really holds.
    pub fn ask(
        &mut self,
        node: NodeId,
        account: AccountId,
        keys: &HolderKeys,
        request: Request,
    ) -> Result<Answer, Failure> {
        let answers = self.ask_all(node, (account, keys), vec![request], 5_000);
        match <[_; 2]>::try_from(answers) {
            Ok([welcome, answer]) => welcome.and(answer),
            Err(_) => Err(Failure::Unknown),
        }
    }

    /// As [`ask`](Self::ask), and again for as long as the account is told to slow down.
    pub fn ask_patiently(
        &mut self,
        node: NodeId,
        account: AccountId,
        keys: &HolderKeys,
        request: Request,
    ) -> Result<Answer, Failure> {
        loop {
            match self.ask(node, account, keys, request.clone()) {
                Err(Failure::Unavailable {
                    why: lanternpost_wire::Outage::RateLimited,
                    retry_ms,
                }) => self.run_for(retry_ms.into()),
                answer => return answer,
            }
        }
    }

    /// As [`ask`](Self::ask), for many calls at once. Returns the answers that come within
    /// `limit_ms`, that to the sign-in first.
    pub fn ask_all(
        &mut self,
        node: NodeId,
        (account, keys): (AccountId, &HolderKeys),
        mut requests: Vec<Request>,
        limit_ms: u64,
    ) -> Vec<Result<Answer, Failure>> {
        let Some((conn, binding)) = self.open(None, node) else { return Vec::new() };
        let proof = SignIn::new(account, keys.signing(), &binding);
        requests.insert(0, Request::SignIn(SignIn { checks_in: Some(true), ..proof }));
        let count = requests.len();
        for (id, request) in (1..).zip(requests) {
            self.in_order(conn, UP, move |world| {
                world.reach_node(conn, &encode(&Call::new(id, request)))
            });
        }
        self.run_until(limit_ms, |world| world.connection(conn).answers.len() == count);
        self.leave_node(conn);
        std::mem::take(&mut self.connection(conn).answers)
    }

    /// Connects to `node`, makes each of these calls at its time, and never signs in. Returns how long
    /// the node kept the connection, or `limit_ms`.
    pub fn loiter(&mut self, node: NodeId, calls: Vec<(u64, Request)>, limit_ms: u64) -> u64 {
        let (began_ms, (conn, _)) = (self.now_ms, self.open(None, node).expect("the node runs"));
        for (id, (at_ms, request)) in (1..).zip(calls) {
            self.after(at_ms, move |world| {
                world.reach_node(conn, &encode(&Call::new(id, request)))
            });
        }
        self.run_until(limit_ms, |world| world.connection(conn).node.is_none());
        limit_ms.min(self.now_ms - began_ms)
    }

    pub(super) fn dial(
        &mut self,
        (who, run, link): (Who, u64, LinkId),
        node: NodeId,
        purpose: lanternpost_wire::Purpose,
    ) {
        self.connections.dials += 1;
        if self.connections.unreachable.contains_key(&node) {
            return;
        }
        let Some((conn, binding)) = self.open(Some((who, run, link)), node) else {
            let delay_ms = self.latency_ms(self.weather.late);
            return self
                .after(delay_ms, move |world| world.feed_device(who, run, Input::Closed(link)));
        };
        self.note(format_args!("d{} dials node {node} on c{conn}", who.0));
        self.connections.by_link.insert((who, link), conn);
        let connect = move |world: &mut World| {
            world.slot(node).cpu.spend(Cost::Handshake);
            world.in_order(conn, DOWN, move |world| {
                world.reach_device(conn, |link| Input::Connected(link, binding))
            });
        };
        if !self.slot(node).cpu.is_limited() {
            return connect(self);
        }
        self.in_order(conn, DOWN, move |world| world.reach_device(conn, Input::Progress));
        self.slot(node).cpu.spend(Cost::Accept);
        if purpose == lanternpost_wire::Purpose::Urgent {
            return self.greet_first(node, connect);
        }
        let is_standby = purpose == lanternpost_wire::Purpose::Standby;
        // Earlier releases read no word of waiting.
        let from =
            (self.config(who).version() >= 6).then(|| Ipv4Addr::from_bits(who.0 as u32).into());
        let now_ms = self.now_ms;
        if let Some(from) = from {
            if let Err(wait_ms) = self.slot(node).cpu.queue.enter(now_ms, from, is_standby) {
                self.tell_busy(conn, wait_ms);
                return self.reset(conn);
            }
            self.connection(conn).is_in_line = true;
            self.after(HandshakeQueue::FIRST_WORD_MS, move |world| world.keep_in_line(conn));
        }
        self.greet_in_turn(node, purpose == lanternpost_wire::Purpose::Hurried, move |world| {
            let (now_ms, is_open) =
                (world.now_ms, world.connections.by_link.contains_key(&(who, link)));
            world.connection(conn).is_in_line = false;
            if let Some(from) = from {
                world.slot(node).cpu.queue.leave(from);
                let line_ms = world.slot(node).cpu.queue.note_turn(now_ms);
                line_ms.into_iter().for_each(|wait_ms| world.tell_busy(conn, wait_ms));
            }
            if is_open {
                connect(world);
            }
        });
    }

    fn tell_busy(&mut self, conn: ConnId, wait_ms: u64) {
        let busy = move |link| Input::Busy(link, Busy { wait_ms });
        self.in_order(conn, DOWN, move |world| world.reach_device(conn, busy));
    }

    /// Tells a device that it keeps its place, for as long as it does.
    fn keep_in_line(&mut self, conn: ConnId) {
        let Connection { is_in_line, node, far_end, .. } = *self.connection(conn);
        if is_in_line && node.is_some() {
            if self.process(far_end).is_some_and(|it| it.frozen.is_none()) {
                self.tell_busy(conn, HandshakeQueue::WORD_MS);
            }
            self.after(HandshakeQueue::WORD_GAP_MS, move |world| world.keep_in_line(conn));
        }
    }

    pub(super) fn send_up(&mut self, who: Who, link: LinkId, mut call: Call) {
        let Some(&conn) = self.connections.by_link.get(&(who, link)) else { return };
        // With its last part, a filter is shown the whole call, which it can't change any more.
        let mut whole = self.connection(conn).joined(&call);
        let shown = Frame::Up(whole.as_mut().unwrap_or(&mut call));
        let verdict =
            self.connections.filter.as_mut().map_or(Verdict::Pass, |filter| filter(who, shown));
        self.note(format_args!("d{} c{conn} -> {call:?}", who.0));
        let bytes = call.frame(self.config(who).version());
        self.witness(&bytes);
        self.hold_for_line((who, conn), UP, bytes.len());
        let may_overtake = matches!(
            call.request,
            Request::Append(_) | Request::ChangeGroup { .. } | Request::CancelAttempts { .. }
        );
        self.connection(conn).requests.insert(call.id, whole.unwrap_or(call).request);
        let step = move |world: &mut World| world.reach_node(conn, &bytes);
        if self.chance(self.weather.repeated) {
            let delay_ms = self.connection(conn).last_ms[UP].saturating_sub(self.now_ms);
            let again = step.clone();
            self.after(delay_ms + self.weather.late_ms + 3, again);
        }
        self.transmit(conn, UP, verdict, may_overtake, step);
    }

    /// Holds up a connection for as long as a slow node's next frame takes.
    pub(super) fn hold_down(&mut self, from: NodeId, conn: ConnId, bytes: usize) {
        let at_ms = self.now_ms + self.drag_ms(from, bytes);
        let last_ms = &mut self.connection(conn).last_ms[DOWN];
        *last_ms = at_ms.max(*last_ms);
    }

    fn hold_for_line(&mut self, (who, conn): (Who, ConnId), way: usize, bytes: usize) {
        let at_ms = self.pass_line((who, conn), way, bytes);
        let last_ms = &mut self.connection(conn).last_ms[way];
        *last_ms = at_ms.max(*last_ms);
    }

    pub(super) fn send_down(&mut self, conn: ConnId, bytes: &[u8]) {
        self.witness(bytes);
        let mut frame: FromNode = decode(bytes).expect("a node's frame parses");
        let Connections { all, filter, .. } = &mut self.connections;
        let connection = all.get_mut(&conn).expect("the node was given this connection");
        let Some((who, ..)) = connection.device else {
            if let FromNode::Answer { id, result } = frame {
                connection.answers.insert(connection.answers.len().min(id as usize - 1), result);
            }
            return;
        };
        let request = if let FromNode::Answer { id, .. } = &frame {
            connection.requests.remove(id)
        } else {
            None
        };
        self.tears.watch(&frame, request.as_ref());
        self.currency.on_sent(self.now_ms, who, &frame, request.as_ref());
        let mut verdict = filter
            .as_mut()
            .map_or(Verdict::Pass, |filter| filter(who, Frame::Down(&mut frame, request.as_ref())));
        let push = matches!(frame, FromNode::Notice(Notice::Entry(_)));
        if push && self.chance(self.weather.lost) {
            (self.connection(conn).lost_a_push, verdict) = (true, Verdict::Drop);
        } else if push && self.chance(self.weather.repeated) {
            let delay_ms = self.latency_ms(1.0);
            self.after(delay_ms, arrival(conn, frame.clone()));
        }
        self.hold_for_line((who, conn), DOWN, bytes.len());
        if let Some(delay_ms) = self.tear_ms(&frame) {
            return self.after(delay_ms, move |world| {
                world.tear(&mut frame);
                world.transmit(conn, DOWN, verdict, false, arrival(conn, frame));
            });
        }
        self.transmit(conn, DOWN, verdict, push, arrival(conn, frame));
    }

    pub(super) fn close_from_device(&mut self, who: Who, link: LinkId) {
        if let Some(conn) = self.connections.by_link.remove(&(who, link)) {
            self.note(format_args!("d{} closes c{conn}", who.0));
            // The node may go on taking this connection's late calls for a while.
            let linger = self
                .connections
                .held
                .is_empty()
                .then(|| self.latency_ms(self.weather.overtaken.ceil()) * 2);
            let leave = move |world: &mut World| world.leave_node(conn);
            match linger {
                Some(delay_ms) => {
                    self.in_order(conn, UP, move |world| world.after(delay_ms, leave))
                }
                None => self
                    .connections
                    .held
                    .push(Box::new(move |world| world.in_order(conn, UP, leave))),
            }
        }
    }

    pub(super) fn close_all_of(&mut self, who: Who) {
        let links: Vec<_> =
            self.connections.by_link.keys().filter(|(owner, _)| *owner == who).copied().collect();
        links.into_iter().for_each(|(who, link)| self.close_from_device(who, link));
    }

    pub(super) fn note_move(&mut self, conn: ConnId, worker: usize) {
        self.connection(conn).worker = worker;
    }

    pub(super) fn close_from_node(&mut self, conn: ConnId) {
        self.connection(conn).node = None;
        self.in_order(conn, DOWN, move |world| world.reach_device(conn, Input::Closed));
    }

    pub(super) fn reset_connections_to(&mut self, node: NodeId) {
        let all = self.connections.all.iter();
        let open: Vec<_> = all
            .filter(|(_, c)| c.node.is_some_and(|(id, _)| id == node))
            .map(|(conn, _)| *conn)
            .collect();
        open.into_iter().for_each(|conn| self.close_from_node(conn));
    }

    fn open(
        &mut self,
        device: Option<(Who, u64, LinkId)>,
        node: NodeId,
    ) -> Option<(ConnId, [u8; 32])> {
        let (run, conn, binding) = (self.process(node)?.run, self.next_number(), self.rng.random());
        let worker = conn as usize % self.setup.workers;
        let connection = Connection {
            device,
            node: Some((node, run)),
            worker,
            far_end: node,
            gate: Gate::new(binding),
            last_ms: [0; 2],
            dead: false,
            is_in_line: false,
            seniority: Default::default(),
            lost_a_push: false,
            parts: Vec::new(),
            requests: BTreeMap::new(),
            answers: Vec::new(),
        };
        self.connections.all.insert(conn, connection);
        self.feed_worker((node, run), worker, move |worker| worker.connected(conn));
        Some((conn, binding))
    }

    fn transmit(
        &mut self,
        conn: ConnId,
        way: usize,
        verdict: Verdict,
        may_overtake: bool,
        step: impl FnOnce(&mut World) + Clone + 'static,
    ) {
        if matches!(verdict, Verdict::Hold | Verdict::Copy) {
            let step = step.clone();
            self.connections.held.push(Box::new(move |world| world.in_order(conn, way, step)));
        }
        let breaks = self.chance(self.weather.broken);
        if matches!(verdict, Verdict::Drop | Verdict::Hold) || breaks && self.chance(0.5) {
        } else if may_overtake && self.chance(self.weather.overtaken) {
            let delay_ms = self.latency_ms(1.0);
            self.in_order(conn, way, move |world| world.after(delay_ms, step));
        } else {
            self.in_order(conn, way, step);
        }
        if breaks {
            self.reset(conn);
        }
    }

    pub(super) fn reset(&mut self, conn: ConnId) {
        self.in_order(conn, DOWN, move |world| world.reach_device(conn, Input::Closed));
        self.in_order(conn, UP, move |world| world.leave_node(conn));
        self.connection(conn).dead = true;
    }

    /// Does `step` once all that went the same way before it has arrived.
    pub(super) fn in_order(
        &mut self,
        conn: ConnId,
        way: usize,
        step: impl FnOnce(&mut World) + 'static,
    ) {
        let (now_ms, latency_ms) = (self.now_ms, self.latency_ms(self.weather.late));
        let who = self.connection(conn).device.map(|(who, ..)| who);
        let latency_ms =
            latency_ms + who.and_then(|who| self.connections.one_way_ms.get(&who)).unwrap_or(&0);
        let connection = self.connection(conn);
        if !connection.dead {
            connection.last_ms[way] = connection.last_ms[way].max(now_ms + latency_ms);
            let (delay_ms, far_end) = (connection.last_ms[way] - now_ms, connection.far_end);
            self.after(delay_ms, move |world| {
                let Connections { unreachable, fronts, .. } = &mut world.connections;
                match unreachable.get_mut(&far_end).or(fronts.held_on(conn)) {
                    Some(held) => held.push(Box::new(step)),
                    None => step(world),
                }
            });
        }
    }

    fn reach_node(&mut self, conn: ConnId, bytes: &[u8]) {
        let Some((id, run)) = self.connection(conn).node else { return };
        if let Some(active) = self.node(id).map(|node| node.host().active_version()) {
            self.connection(conn).gate.set_active(active);
        }
        match self.process(id).map(|process| process.run) {
            None => {}
            Some(new) if new != run => self.close_from_node(conn),
            Some(_) => match self.connection(conn).gate.parse(bytes) {
                Ok(Some(mut call)) => {
                    let is_urgent = call.claim_urgency(|| Ipv4Addr::from_bits(conn as u32).into());
                    self.read_in_turn(id, (conn, is_urgent), move |world| {
                        world.let_in(conn, (id, run), call)
                    })
                }
                Ok(None) => {}
                Err(denial) => {
                    self.send_down(
                        conn,
                        &encode(&FromNode::Notice(lanternpost_wire::Notice::Closing(
                            denial.into(),
                        ))),
                    );
                    self.reset(conn);
                }
            },
        }
    }

    /// Takes a call past the node's door and the rest of its gate.
    fn let_in(&mut self, conn: ConnId, (id, run): (NodeId, u64), call: Parsed) {
        let Connection { worker, mut seniority, .. } = *self.connection(conn);
        let (now_ms, slot) = (self.now_ms, self.slot(id));
        let awake = slot.process.as_mut().filter(|it| it.frozen.is_none() && it.run == run);
        let visit = awake.map(|it| {
            it.load_shedder.visit(now_ms, slot.cpu.waited_ms, it.workers.all[worker].excess())
        });
        let refusal = visit.and_then(|mut visit| visit.refusal(&call, &mut seniority));
        slot.cpu.spend(Cost::Call);
        slot.cpu.spend(if refusal.is_some() { Cost::DeviceFrame(0) } else { Cost::Admission });
        self.connection(conn).seniority = seniority;
        match refusal {
            Some(failure) => self.send_down(
                conn,
                &encode(&FromNode::Answer { id: call.id(), result: Err(failure) }),
            ),
            None => {
                for call in Gate::verify_batch(vec![call]) {
                    self.feed_worker((id, run), worker, move |worker| worker.call(conn, call));
                }
            }
        }
    }

    fn leave_node(&mut self, conn: ConnId) {
        if let Some((id, run)) = self.connection(conn).node.take() {
            let worker = self.connection(conn).worker;
            self.feed_worker((id, run), worker, move |worker| worker.disconnected(conn));
        }
    }

    pub(super) fn reach_device(&mut self, conn: ConnId, input: impl FnOnce(LinkId) -> Input) {
        let Some((who, run, link)) = self.connection(conn).device else { return };
        if self.connections.by_link.get(&(who, link)) != Some(&conn) {
            return;
        }
        let input = input(link);
        self.note(format_args!("d{} c{conn} <- {input:?}", who.0));
        if matches!(input, Input::Closed(_)) {
            self.connections.by_link.remove(&(who, link));
        }
        self.feed_device(who, run, input);
    }

    fn connection(&mut self, conn: ConnId) -> &mut Connection {
        self.connections.all.get_mut(&conn).expect("connections are kept for the whole run")
    }

    fn connections_of(&self, who: Who) -> Vec<ConnId> {
        let all = self.connections.by_link.range((who, LinkId(0))..=(who, LinkId(u64::MAX)));
        all.map(|(_, conn)| *conn).collect()
    }
}

fn arrival(conn: ConnId, frame: FromNode) -> impl FnOnce(&mut World) + Clone {
    move |world| world.reach_device(conn, |link| Input::Frame(link, frame))
}
