//! A session against scripted addresses, in virtual time.

use std::collections::BTreeMap;

use lanternpost_crypto::SigningKey;
use lanternpost_identity::AccountId;
use lanternpost_wire::{
    Answer, Busy, ChatId, Failure, FromNode, FrontNotice, NodeAddress, NodeId, Notice, Outage,
    Request, SignIn, WebAddress,
};
use rand::{SeedableRng, rngs::StdRng};

use super::{Session, SessionEvent};
use crate::{Failover, Input, LinkId, Output};

const ROUND_TRIP_MS: u64 = 50;

/// What is behind an address.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Behind {
    Node,
    ClosedPort,
    /// Not even a retransmitted packet gets an answer.
    BlackHole,
    /// Someone else's server, whose certificate ends the handshake.
    Stranger,
    /// A node that drops a handshake once it has queued for 2 s.
    Crowd,
    /// A node that opens connections and answers no call.
    Mute,
    /// Something that takes a connection and then says nothing at all.
    Tarpit,
    /// Something that says to come back in so many milliseconds, and hangs up.
    Refusing(u64),
    /// Something that keeps saying to wait, and opens the connection after so many milliseconds.
    Line(u64),
    /// A front that leads to this node instead.
    Detour(NodeId),
}

struct Bench {
    session: Session<()>,
    behind: Vec<Behind>,
    now_ms: u64,
    coming: BTreeMap<(u64, usize), Input>,
    scheduled: usize,
    links: BTreeMap<LinkId, NodeId>,
    dials: usize,
    /// The most links that were open at once.
    most_links: usize,
    ups: usize,
    pings: usize,
    /// When each ping left, and whether it was unhurried.
    all_pings: Vec<(u64, bool)>,
}

impl Bench {
    fn new(seed: u64, behind: Vec<Behind>) -> Self {
        let mut session = Session::new(Failover::Background, seed);
        let address = |id| NodeAddress { id: id as NodeId, addr: String::new() };
        session.set_nodes((0..behind.len()).map(address).collect());
        session.set_home(Some(0));
        let (now_ms, coming, scheduled, links, dials, ups) = Default::default();
        Self {
            session,
            behind,
            now_ms,
            coming,
            scheduled,
            links,
            dials,
            most_links: 0,
            ups,
            pings: 0,
            all_pings: Vec::new(),
        }
    }

    fn after(&mut self, delay_ms: u64, input: Input) {
        self.scheduled += 1;
        self.coming.insert((self.now_ms + delay_ms, self.scheduled), input);
    }

    fn answer_dial(&mut self, link: LinkId, behind: Behind) {
        let (delay_ms, end) = match behind {
            Behind::BlackHole => return,
            Behind::ClosedPort => return self.after(ROUND_TRIP_MS, Input::Closed(link)),
            Behind::Tarpit => return self.after(ROUND_TRIP_MS, Input::Progress(link)),
            Behind::Node | Behind::Mute => (3 * ROUND_TRIP_MS, Input::Connected(link, [0; 32])),
            Behind::Refusing(wait_ms) => {
                self.after(2 * ROUND_TRIP_MS, Input::Busy(link, Busy { wait_ms }));
                (2 * ROUND_TRIP_MS, Input::Closed(link))
            }
            Behind::Line(wait_ms) => {
                for at_ms in (4 * ROUND_TRIP_MS..wait_ms).step_by(2_000) {
                    self.after(at_ms, Input::Busy(link, Busy { wait_ms: 3_000 }));
                }
                (wait_ms, Input::Connected(link, [0; 32]))
            }
            Behind::Detour(node) => {
                self.links.insert(link, node);
                self.after(2 * ROUND_TRIP_MS, Input::Certified(link, node));
                (3 * ROUND_TRIP_MS, Input::Connected(link, [0; 32]))
            }
            Behind::Stranger => (2 * ROUND_TRIP_MS, Input::Closed(link)),
            Behind::Crowd => (ROUND_TRIP_MS + 2_000, Input::Closed(link)),
        };
        self.after(ROUND_TRIP_MS, Input::Progress(link));
        self.after(delay_ms, end);
    }

    fn step(&mut self) {
        while let Some(input) = self.coming.first_entry().filter(|it| it.key().0 <= self.now_ms) {
            self.session.handle(self.now_ms, input.remove());
        }
        self.session.step(self.now_ms);
        let session_events = self.session.session_events.drain(..);
        self.ups += session_events.filter(|it| matches!(it, SessionEvent::Up)).count();
        while let Some(output) = self.session.outputs.pop_front() {
            if let Output::Send { link, frame } = &output
                && frame.request == Request::Ping
            {
                self.all_pings.push((self.now_ms, self.session.is_unhurried(*link, frame)));
            }
            match output {
                Output::Dial { link, node, .. } => {
                    self.dials += 1;
                    self.links.insert(link, node.id);
                    self.answer_dial(link, self.behind[usize::from(node.id)]);
                }
                Output::Send { link, frame }
                    if self.links.get(&link).map(|node| self.behind[usize::from(*node)])
                        == Some(Behind::Node) =>
                {
                    self.pings += usize::from(frame.request == Request::Ping);
                    let answer = FromNode::Answer { id: frame.id, result: Ok(Answer::Done) };
                    self.after(ROUND_TRIP_MS, Input::Frame(link, answer));
                }
                Output::Close(link) => _ = self.links.remove(&link),
                _ => {}
            }
        }
        self.most_links = self.most_links.max(self.links.len());
    }

    /// A device with a standby, signed in at node 0, among zones of three nodes each.
    fn in_zones(seed: u64, behind: Vec<Behind>) -> Self {
        let zones =
            (0..behind.len() as NodeId).step_by(3).map(|id| vec![id, id + 1, id + 2]).collect();
        let mut bench = Self::new(seed, behind);
        bench.session.failover = Failover::Standby;
        bench.session.set_zones(zones);
        bench.run_until_up(1_000);
        bench.session.signed_in(bench.now_ms, None);
        bench
    }

    fn through_fronts(mut self) -> Self {
        let front: WebAddress = "https://front.invalid".parse().unwrap();
        self.session.nodes.list.iter_mut().for_each(|it| *it = front.tunnel_to(it.id));
        self
    }

    fn has_standby_in_another_zone(&self) -> bool {
        matches!(&self.session.spares[..], [spare] if spare.is_sound_standby() && spare.node.id > 2)
    }

    /// Runs until a new link is up or for `limit_ms`, and says how long that took.
    fn run_until_up(&mut self, limit_ms: u64) -> u64 {
        let (began_ms, ups) = (self.now_ms, self.ups);
        loop {
            self.step();
            if self.ups > ups || self.now_ms == began_ms + limit_ms {
                return self.now_ms - began_ms;
            }
            let next = self.coming.keys().next().map(|(at_ms, _)| *at_ms);
            let next = next.into_iter().chain(self.session.next_wake_ms());
            self.now_ms = next.fold(began_ms + limit_ms, u64::min);
        }
    }
}

/// The longest that any of many devices takes to find the one node that returns.
fn worst_return_ms(stale: Behind, addresses: usize) -> u64 {
    let device = |seed: u64| {
        let mut bench = Bench::new(seed, vec![stale; addresses]);
        bench.run_until_up(seed * seed * 3);
        bench.behind[seed as usize % addresses] = Behind::Node;
        bench.run_until_up(3_600_000)
    };
    let worst_ms = (0..200).map(device).max().unwrap();
    println!("{addresses} addresses, {stale:?}: {worst_ms} ms");
    worst_ms
}

#[test]
fn after_any_outage_one_live_address_among_dozens_is_found_within_10_s() {
    let cases = [Behind::ClosedPort, Behind::BlackHole].map(|stale| [3, 6, 48].map(|n| (stale, n)));
    let worst: Vec<_> =
        cases.as_flattened().iter().map(|(stale, n)| worst_return_ms(*stale, *n)).collect();
    assert!(worst.iter().all(|ms| *ms < 10_000), "{worst:?}");
}

#[test]
fn addresses_that_strangers_now_hold_cost_a_handshake_each() {
    assert!(worst_return_ms(Behind::Stranger, 48) < 7_000 + 2 * 48 * 2 * ROUND_TRIP_MS);
}

#[test]
fn one_live_address_among_dozens_that_stay_silent_is_found_within_30_s() {
    let worst_ms = worst_return_ms(Behind::Tarpit, 48);
    assert!(worst_ms < 30_000, "it took {worst_ms} ms to find the live node");
}

#[test]
fn dials_to_a_crowded_cluster_do_not_grow_with_its_size() {
    for (hurried, most) in [(false, 25), (true, 50)] {
        let mut bench = Bench::new(1, vec![Behind::Crowd; 36]);
        bench.session.hurried = hurried;
        bench.run_until_up(600_000);
        println!("hurried {hurried}: {} dials a minute", bench.dials / 10);
        assert!(bench.dials / 10 <= most, "{} in ten minutes", bench.dials);
    }
}

#[test]
fn fronts_that_are_overloaded_or_reach_no_node_get_one_dial_at_a_time_and_few_of_them() {
    let kinds = [Behind::BlackHole, Behind::ClosedPort, Behind::Tarpit, Behind::Crowd];
    for (behind, hurried) in kinds.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut bench = Bench::new(1, vec![behind; 24]).through_fronts();
        bench.session.hurried = hurried;
        bench.run_until_up(15_000);
        assert!(bench.most_links <= 2, "{behind:?}: {} at once", bench.most_links);
        (bench.dials, bench.most_links) = (0, 0);
        bench.run_until_up(600_000);
        let found = (bench.most_links, bench.dials / 10);
        assert!(found.0 == 1 && found.1 <= if hurried { 40 } else { 12 }, "{behind:?}: {found:?}");
        bench.behind.fill(Behind::Node);
        assert!(bench.run_until_up(60_000) < 14_000);
    }
}

#[test]
fn a_dial_that_meets_a_frozen_front_is_soon_raced() {
    let mut bench = Bench::new(1, vec![Behind::BlackHole, Behind::Node]).through_fronts();
    assert_eq!(bench.run_until_up(60_000), 300 + 3 * ROUND_TRIP_MS);
}

#[test]
fn a_waiting_command_is_not_held_up_by_two_dials_that_meet_a_frozen_front() {
    for nodes in [2, 3, 24] {
        let mut bench = Bench::new(1, vec![Behind::BlackHole; nodes]).through_fronts();
        bench.session.hurried = true;
        bench.run_until_up(2_000);
        bench.behind.fill(Behind::Node);
        bench.run_until_up(3_000);
        assert_eq!((bench.ups, bench.dials, bench.most_links), (1, 4, 2), "{nodes} nodes");
    }
}

#[test]
fn an_idle_ping_through_a_front_is_unhurried_and_a_dead_line_is_found_no_later() {
    let pings = |has_front: bool, behind| {
        let mut bench = Bench::new(1, vec![Behind::Node]);
        bench.run_until_up(1_000);
        let link = bench.session.active.as_ref().unwrap().id;
        if has_front {
            bench.after(0, Input::Front(link, FrontNotice::Through(7)));
        }
        bench.behind[0] = behind;
        bench.run_until_up(50_000);
        (bench.all_pings, bench.now_ms)
    };
    let (answered, _) = pings(true, Behind::Node);
    assert!(answered.len() >= 3 && answered.iter().all(|(_, is_unhurried)| *is_unhurried));
    let (direct, fronted) = (pings(false, Behind::Mute), pings(true, Behind::Mute));
    let [(usual_ms, false)] = direct.0[..] else { panic!("{direct:?}") };
    assert_eq!(fronted, (vec![(usual_ms - 1_500, true), (usual_ms, false)], direct.1));
}

#[test]
fn a_device_that_gets_no_standby_pings_ever_less_often() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    bench.behind[1..].fill(Behind::BlackHole);
    bench.run_until_up(2_500);
    assert_eq!(bench.pings, 2);
    bench.run_until_up(120_000);
    assert!(bench.pings <= 20, "{} pings", bench.pings);
}

#[test]
fn a_dead_address_is_dialled_about_every_5_s_and_a_well_cluster_once() {
    for stale in [Behind::ClosedPort, Behind::BlackHole] {
        let mut bench = Bench::new(1, vec![stale; 36]);
        bench.run_until_up(600_000);
        println!("{stale:?}: {} dials a minute to each address", bench.dials / 360);
        assert!(bench.dials / 360 <= 13 && bench.links.len() <= 64, "{}", bench.dials);
    }
    let mut bench = Bench::new(1, vec![Behind::Node; 36]);
    bench.run_until_up(1_000);
    bench.run_until_up(60_000);
    assert_eq!((bench.dials, bench.ups), (1, 1));
}

#[test]
fn however_many_links_fell_silent_the_next_is_given_up_within_10_s() {
    let mut bench = Bench::new(1, vec![Behind::Mute; 3]);
    let mut waits = Vec::new();
    for _ in 0..10 {
        waits.push(bench.run_until_up(600_000));
        bench.session.call(bench.now_ms, (), Request::Removal);
    }
    assert!(waits.iter().all(|ms| *ms < 10_000), "{waits:?}");
}

#[test]
fn a_node_that_falls_silent_before_the_sign_in_is_left_within_a_second() {
    let mut bench = Bench::new(1, vec![Behind::Mute, Behind::Node]);
    bench.run_until_up(1_000);
    let key = SigningKey::generate(&mut StdRng::seed_from_u64(0));
    let sign_in = SignIn::new(AccountId([0; 32]), &key, &[0; 32]);
    bench.session.call(bench.now_ms, (), Request::SignIn(sign_in));
    assert!(bench.run_until_up(600_000) <= 1_000);
}

#[test]
fn a_link_is_kept_while_a_long_answer_trickles_in() {
    let mut bench = Bench::new(1, vec![Behind::Mute; 3]);
    bench.run_until_up(1_000);
    let link = *bench.links.keys().next().unwrap();
    bench.session.call(bench.now_ms, (), Request::Removal);
    (1..=100).for_each(|second| bench.after(second * 1_000, Input::Progress(link)));
    assert!((100_000..104_000).contains(&bench.run_until_up(600_000)));
}

#[test]
fn a_refusal_to_catch_up_holds_up_no_live_call_but_a_live_refusal_holds_up_both() {
    let (live, moved) = (
        Request::Open(ChatId([0; _])),
        Request::ChangesSince { cursor: [].as_slice().into(), backlog: None },
    );
    let sent_after_refusal_of = |refused: &Request| {
        let mut bench = Bench::new(0, vec![Behind::Mute]);
        bench.run_until_up(1_000);
        let (session, now_ms) = (&mut bench.session, bench.now_ms);
        let send = |session: &mut Session<()>, request: &Request| {
            session.call(now_ms, (), request.clone());
            session.step(now_ms);
            session.outputs.drain(..).find_map(|output| match output {
                Output::Send { link, frame } => Some((link, frame.id)),
                _ => None,
            })
        };
        let (link, id) = send(session, refused).unwrap();
        let result = Err(Failure::Unavailable { why: Outage::Overloaded, retry_ms: 250 });
        session.handle(now_ms, Input::Frame(link, FromNode::Answer { id, result }));
        [&live, &moved, &Request::Removal].map(|request| send(session, request).is_some())
    };
    assert_eq!(sent_after_refusal_of(&moved), [true, false, true]);
    assert_eq!(sent_after_refusal_of(&live), [false, false, true]);
}

#[test]
fn only_a_frame_that_takes_long_counts_as_a_trickle() {
    let mut bench = Bench::new(1, vec![Behind::Mute]);
    bench.run_until_up(1_000);
    let (link, session) = (*bench.links.keys().next().unwrap(), &mut bench.session);
    for now_ms in [1_000, 2_000] {
        session.handle(now_ms, Input::Progress(link));
        session
            .handle(now_ms, Input::Frame(link, FromNode::Notice(lanternpost_wire::Notice::Resync)));
    }
    session.handle(3_000, Input::Progress(link));
    assert_eq!(session.trickled_ms(), None);
    session.handle(4_000, Input::Progress(link));
    assert_eq!(session.trickled_ms(), Some(4_000));
    session.handle(5_000, Input::Closed(link));
    assert_eq!(session.trickled_ms(), None);
}

#[test]
fn a_silent_cluster_gets_few_dials_and_no_more_than_any_crowd_once_it_shows_life() {
    let mut bench = Bench::new(1, vec![Behind::Tarpit; 36]);
    bench.run_until_up(600_000);
    println!("{} dials a minute", bench.dials / 10);
    assert!(bench.dials <= 36 * 35 && bench.most_links <= 4, "{}", bench.dials);
    (bench.behind, bench.dials) = (vec![Behind::Crowd; 36], 0);
    bench.run_until_up(600_000);
    assert!(bench.dials / 10 <= 25, "{} in ten minutes", bench.dials);
}

#[test]
fn a_device_that_keeps_changing_its_address_leaves_each_dead_link_as_soon_as_the_first() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    let waits = [(); 6].map(|()| {
        bench.run_until_up(8_000);
        bench.links.clear();
        bench.session.call(bench.now_ms, (), Request::Removal);
        let wait_ms = bench.run_until_up(60_000);
        bench.session.signed_in(bench.now_ms, None);
        bench.session.call(bench.now_ms, (), Request::Removal);
        wait_ms
    });
    assert!(waits.iter().all(|ms| *ms < 2_500), "{waits:?}");
}

#[test]
fn a_device_stays_patient_while_answers_are_slow() {
    let mut bench = Bench::new(1, vec![Behind::Mute; 3]);
    bench.run_until_up(1_000);
    bench.session.call(bench.now_ms, (), Request::Removal);
    bench.run_until_up(60_000);
    bench.session.signed_in(bench.now_ms, None);
    for _ in 0..4 {
        bench.session.call(bench.now_ms, (), Request::Removal);
        bench.session.step(bench.now_ms);
        let Some(Output::Send { link, frame }) = bench.session.outputs.pop_front() else {
            panic!("the call did not leave")
        };
        let answer = FromNode::Answer { id: frame.id, result: Ok(Answer::Done) };
        bench.after(3_000, Input::Frame(link, answer));
        bench.run_until_up(4_000);
    }
    assert_eq!(bench.ups, 2);
}

#[test]
fn an_old_report_does_not_keep_both_links_in_one_zone() {
    for seed in 0..20 {
        let mut bench = Bench::in_zones(seed, vec![Behind::Node; 6]);
        // A standby said this as its zone was cut off, and so was not there to take it back.
        bench.session.nodes.hear(bench.now_ms, 3, &[3, 4, 5]);
        bench.run_until_up(6_000);
        assert!(bench.has_standby_in_another_zone(), "seed {seed}");
    }
}

#[test]
fn a_zone_that_was_out_of_reach_is_tried_again_soon_and_then_ever_less_often() {
    let near_only = vec![Behind::Node, Behind::Node, Behind::Node, Behind::ClosedPort];
    for seed in 0..20 {
        let mut bench = Bench::in_zones(seed, near_only.clone());
        bench.run_until_up(10_000);
        bench.behind.fill(Behind::Node);
        bench.run_until_up(15_000);
        assert!(bench.has_standby_in_another_zone(), "seed {seed}");
    }
    let mut bench = Bench::in_zones(1, near_only);
    bench.run_until_up(600_000);
    assert!(bench.dials <= 35, "{}", bench.dials);
}

#[test]
fn a_standby_that_no_node_takes_is_dialled_ever_less_often() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    bench.behind[1..].fill(Behind::ClosedPort);
    bench.run_until_up(600_000);
    assert!(bench.dials <= 60, "{}", bench.dials);
    bench.behind.fill(Behind::Node);
    bench.run_until_up(17_000);
    assert!(bench.has_standby_in_another_zone());
}

#[test]
fn a_call_that_is_made_before_the_old_links_end_is_heard_of_does_not_take_the_new_link() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    bench.run_until_up(8_000);
    let (session, now_ms) = (&mut bench.session, bench.now_ms);
    session.call(now_ms, (), Request::Pending);
    session.handle(now_ms, Input::Closed(session.active.as_ref().unwrap().id));
    session.step(now_ms);
    assert!(session.link().is_some(), "the standby has taken over");
    assert!(matches!(session.session_events.pop_front(), Some(SessionEvent::Answer((), Err(_)))));
    session.call(now_ms, (), Request::Pending);
    session.step(now_ms);
    let is_sent =
        |it: &Output| matches!(it, Output::Send { frame, .. } if frame.request == Request::Pending);
    assert!(!session.outputs.iter().any(is_sent));
}

#[test]
fn a_call_that_finds_its_link_signed_out_may_be_made_again() {
    let mut bench = Bench::new(1, vec![Behind::Mute]);
    bench.run_until_up(1_000);
    let (session, now_ms) = (&mut bench.session, bench.now_ms);
    session.call(now_ms, (), Request::Pending);
    session.step(now_ms);
    let Some(Output::Send { link, frame }) = session.outputs.pop_front() else {
        panic!("the call did not leave")
    };
    let result = Err(lanternpost_wire::Denial::NotSignedIn.into());
    session.handle(now_ms, Input::Frame(link, FromNode::Answer { id: frame.id, result }));
    assert!(matches!(
        session.session_events.pop_front(),
        Some(SessionEvent::Answer((), Err(super::Lost::Failed(Failure::Unavailable { .. }))))
    ));
}

#[test]
fn a_device_that_is_told_to_wait_dials_no_other_node_and_comes_back_on_time() {
    let mut held = Bench::new(1, vec![Behind::Line(4_500); 6]);
    assert_eq!((held.run_until_up(60_000), held.dials), (4_500, 1));

    let mut refused = Bench::new(1, vec![Behind::Refusing(4_000); 6]);
    refused.run_until_up(1_000);
    refused.behind.fill(Behind::Node);
    assert_eq!((refused.run_until_up(60_000), refused.dials), (3_000 + 5 * ROUND_TRIP_MS, 2));
    assert_eq!(Vec::from_iter(refused.links.into_values()), [0]);
}

#[test]
fn through_a_front_a_device_holds_one_place_in_a_crowd_and_that_at_its_home() {
    let behind = vec![Behind::BlackHole, Behind::Line(10_000), Behind::Line(10_000)];
    let mut bench = Bench::new(1, behind).through_fronts();
    // The front is slow to open the first tunnel, so a second has been dialled by then.
    bench.now_ms = 1_000;
    bench.answer_dial(LinkId(1), Behind::Line(15_000));
    bench.now_ms = 0;
    bench.run_until_up(20_000);
    assert_eq!((bench.dials, Vec::from_iter(bench.links.into_values())), (2, vec![0]));
}

#[test]
fn a_long_crowding_costs_a_dial_in_10_s_at_most() {
    let mut bench = Bench::new(1, vec![Behind::Refusing(25_000); 24]);
    bench.run_until_up(120_000);
    assert!(bench.dials <= 12, "{} dials", bench.dials);
}

#[test]
fn a_stranger_that_says_to_wait_delays_a_device_once_and_briefly() {
    let words = [0, 1_000, 4_900, u64::from(u16::MAX)].map(Behind::Refusing);
    for stranger in words.into_iter().chain([Behind::Line(600_000)]) {
        for (hurried, most_ms) in [(false, 5_500), (true, 1_500)] {
            let mut bench = Bench::new(1, vec![stranger, Behind::Node, Behind::Node]);
            bench.session.hurried = hurried;
            let took_ms = bench.run_until_up(600_000);
            assert!(took_ms <= most_ms && bench.dials <= 12, "{stranger:?}: {took_ms} ms");
        }
    }
}

#[test]
fn word_that_a_standby_must_wait_holds_up_no_failover() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    bench.behind[1..].fill(Behind::Refusing(30_000));
    bench.run_until_up(20_000);
    bench.behind.fill(Behind::Node);
    bench.after(0, Input::Closed(LinkId(1)));
    assert_eq!(bench.run_until_up(60_000), 3 * ROUND_TRIP_MS);
}

#[test]
fn devices_that_lose_both_links_together_do_not_dial_together() {
    let device = |seed| {
        let mut bench = Bench::in_zones(seed, vec![Behind::Node; 6]);
        bench.run_until_up(20_000);
        std::mem::take(&mut bench.links)
            .into_keys()
            .for_each(|it| bench.after(0, Input::Closed(it)));
        bench.run_until_up(60_000) - 3 * ROUND_TRIP_MS
    };
    let fifths = std::collections::BTreeSet::from_iter((0..100).map(|seed| device(seed) / 51));
    assert_eq!(Vec::from_iter(fifths), [0, 1, 2, 3, 4]);
}

#[test]
fn a_link_is_known_by_the_node_that_answered_and_no_standby_shares_it() {
    let mut bench = Bench::new(1, vec![Behind::Detour(2), Behind::Detour(2), Behind::Node]);
    bench.session.failover = Failover::Standby;
    bench.run_until_up(1_000);
    bench.session.signed_in(bench.now_ms, None);
    assert_eq!(bench.session.active.as_ref().map(|link| link.node.id), Some(2));
    bench.run_until_up(30_000);
    assert!(bench.dials > 1 && bench.session.spares.iter().all(|link| link.binding.is_none()));
}

#[test]
fn a_device_pings_a_node_that_has_no_pulses_often_only_while_it_is_in_sight() {
    let mut bench = Bench::new(1, vec![Behind::Node]).through_fronts();
    bench.run_until_up(1_000);
    bench.session.is_welcomed = true;
    bench.session.note_sight(bench.now_ms, 5_000);
    bench.run_until_up(5_000);
    assert_eq!(std::mem::take(&mut bench.pings), 3);
    bench.run_until_up(30_000);
    assert!(bench.pings <= 4);
}

#[test]
fn slow_answers_hide_a_silent_line_from_sight_only_for_a_while() {
    let mut bench = Bench::new(1, vec![Behind::Node]);
    bench.run_until_up(1_000);
    (bench.session.is_welcomed, bench.session.calls.lag_ms) = (true, 1_800);
    bench.session.note_sight(bench.now_ms, 100_000);
    assert!(!bench.session.is_overdue(bench.now_ms + 5_000));
    bench.run_until_up(40_000);
    assert!(bench.session.is_overdue(bench.now_ms + 5_000));
}

#[test]
fn pulses_do_not_keep_a_link_whose_calls_no_longer_arrive() {
    let mut bench = Bench::in_zones(1, vec![Behind::Node; 6]);
    bench.run_until_up(5_000);
    let link = bench.session.active.as_ref().unwrap().id;
    bench.behind[0] = Behind::Mute;
    for delay_ms in (1_700..30_000).step_by(2_500) {
        bench.after(delay_ms, Input::Frame(link, FromNode::Notice(Notice::Pulse)));
    }
    bench.session.call(bench.now_ms, (), Request::Removal);
    let took_ms = bench.run_until_up(30_000);
    assert!(took_ms < 2_500, "{took_ms} ms");
}

#[test]
fn someone_who_waits_is_soon_past_a_home_that_is_cut_off_or_frozen() {
    for (home, most_ms) in [(Behind::BlackHole, 200), (Behind::Tarpit, 400)] {
        let mut bench = Bench::new(1, vec![home, Behind::Node]);
        bench.session.hurried = true;
        let took_ms = bench.run_until_up(5_000);
        assert!(took_ms <= most_ms, "{home:?}: {took_ms} ms");
    }
}

#[test]
fn a_race_on_a_slow_line_ends_before_a_second_handshake() {
    let mut bench = Bench::new(1, vec![Behind::BlackHole; 3]);
    bench.session.hurried = true;
    bench.after(120, Input::Progress(LinkId(1)));
    bench.run_until_up(119);
    assert_eq!(bench.links.len(), 2);
    bench.run_until_up(100);
    assert_eq!(Vec::from_iter(bench.links.values()), [&0]);
}

/// A device behind fronts, whose standby is on a node with a crowd. Returns that link too.
fn in_a_crowd(seed: u64) -> (Bench, LinkId) {
    let mut bench = Bench::in_zones(seed, vec![Behind::Node; 9]).through_fronts();
    bench.run_until_up(5_000);
    let (active, spare) = (bench.session.active.as_ref().unwrap().id, bench.session.spares[0].id);
    bench.session.spares[0].cover = super::Cover::Ready { spread_ms: 100_000 };
    bench.session.note_spread(0);
    bench.after(0, Input::Front(active, FrontNotice::Through(1)));
    (bench, spare)
}

#[test]
fn a_crowd_keeps_its_standbys_through_a_stall_and_pings_no_more_once_they_are_lost() {
    let (mut bench, spare) = in_a_crowd(1);
    bench.after(0, Input::Front(spare, FrontNotice::NodeSilent));
    bench.run_until_up(1_000);
    assert!(bench.links.contains_key(&spare));
    bench.after(0, Input::Closed(spare));
    bench.behind[1..].fill(Behind::BlackHole);
    bench.all_pings.clear();
    bench.run_until_up(30_000);
    let pings = bench.all_pings;
    assert!(pings.len() <= 3 && pings.iter().all(|(_, is_unhurried)| *is_unhurried), "{pings:?}");
}

#[test]
fn the_devices_of_a_lost_zone_spread_their_new_standbys_unless_they_are_invited_home() {
    let is_prompt = |seed, lost: &[NodeId], is_invited| {
        let (mut bench, spare) = in_a_crowd(seed);
        bench.session.has_work = true;
        bench.after(0, Input::Frame(spare, FromNode::Notice(Notice::Avoid(lost.into()))));
        bench.run_until_up(100);
        bench.session.signed_in(bench.now_ms, None);
        if is_invited {
            bench.session.go_home(0);
        }
        let dials = bench.dials;
        bench.run_until_up(5_000);
        bench.dials > dials
    };
    let prompt =
        |lost, is_invited| (0..40).filter(|seed| is_prompt(*seed, lost, is_invited)).count();
    assert_eq!([prompt(&[0], false), prompt(&[0, 1, 2], true)], [40, 40]);
    assert!(prompt(&[0, 1, 2], false) <= 6);
}
