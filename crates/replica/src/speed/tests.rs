use super::*;

fn vote(node: NodeId) -> Vote {
    Vote { node, cause: Cause::Link, took_ms: 50, stage: Stage::Slow, is_demoted: false }
}

/// The nodes that are found slow if the first `up` of `members` each cast `votes(voter)`.
fn found(members: usize, up: NodeId, votes: impl Fn(NodeId) -> Vec<Vote>) -> Vec<NodeId> {
    let cast: Vec<_> = (1..=up).map(|voter| (voter, votes(voter))).collect();
    let ballots: Vec<_> = cast.iter().map(|(voter, votes)| (*voter, &votes[..])).collect();
    let mut speeds = Speeds::default();
    speeds.count(&ballots, members);
    speeds.verdicts().map(|slow| slow.node).collect()
}

#[test]
fn a_verdict_takes_most_of_a_nodes_peers() {
    for (members, needed) in [(3, 2), (4, 2), (5, 3), (24, 12)] {
        let by = |count| move |voter| Vec::from_iter((voter <= count).then(|| vote(members)));
        assert_eq!(found(members.into(), members, by(needed)), [members]);
        assert_eq!(found(members.into(), members, by(needed - 1)), []);
    }
}

#[test]
fn even_if_all_suspect_all_most_are_left() {
    for members in 1..=30 {
        for up in 1..=members {
            let slow = found(members.into(), up, |_| (1..=members).map(vote).collect()).len();
            assert!(2 * slow < usize::from(up) && slow <= 5, "{slow} of {up}");
        }
    }
}

#[test]
fn a_node_that_is_slow_now_goes_before_one_that_recovers() {
    let recovering = Vote { stage: Stage::Recovering, is_demoted: true, ..vote(1) };
    assert_eq!(found(3, 3, |_| vec![recovering, vote(2)]), [2]);
}

/// Closes a window in which the longest round trips to peers 1, 2 and 3 were these.
fn window(speeds: &mut Speeds, most_ms: [u64; 3]) {
    speeds.advance(speeds.now_ms + WINDOW_MS, 0);
    for (node, most_ms) in (1..).zip(most_ms) {
        let timing = &mut speeds.peers.entry(node).or_default().timing;
        (timing.trips, timing.usual_trip_ms) = (Some(Trips { least_ms: 1, most_ms }), most_ms);
    }
    speeds.close_window(|_| "");
}

/// Whether peer 1 is ever suspected, if its longest round trips are these and the others' are short.
fn is_suspected(most_ms: &[u64]) -> bool {
    let mut speeds = Speeds::default();
    most_ms.iter().any(|ms| {
        window(&mut speeds, [*ms, 2, 2]);
        !speeds.votes().is_empty()
    })
}

#[test]
fn one_stall_makes_no_suspect_even_across_two_windows_but_two_do() {
    assert!(!is_suspected(&[2, 200, 200, 2, 2, 2]));
    assert!(is_suspected(&[2, 200, 2, 2, 2, 200]));
    assert!(is_suspected(&[15; 4]) && !is_suspected(&[12; 40]));
}

#[test]
fn one_stall_of_one_link_alone_makes_a_suspect_unless_most_links_have_had_one() {
    for (stalls, suspects) in [(&[[200, 2, 2]][..], 1), (&[[200, 2, 2], [2, 2, 2], [2, 200, 2]], 0)]
    {
        let mut speeds = Speeds::default();
        for most_ms in stalls.iter().flat_map(|stall| [*stall, [2; 3], [2; 3], [2; 3]]) {
            window(&mut speeds, most_ms);
            speeds.peers.values_mut().for_each(|peer| peer.suspicion.wide_stalls = 0);
        }
        assert_eq!(speeds.votes().len(), suspects);
    }
}

#[test]
fn the_others_lucky_windows_set_no_standard() {
    let mut speeds = Speeds::default();
    for usual_ms in [30, 2, 2, 2].repeat(10) {
        window(&mut speeds, [25, usual_ms, usual_ms]);
        assert_eq!(speeds.votes(), []);
    }
}

#[test]
fn stalls_that_the_others_have_had_lately_make_no_suspect_but_a_steady_delay_does() {
    let after_noise = |least_ms, most_ms| {
        let mut speeds = Speeds::default();
        for usual_ms in (0..48).map(|nth| if nth % 12 == 0 { 70 } else { 2 }) {
            window(&mut speeds, [2, usual_ms, usual_ms]);
        }
        for _ in 0..6 {
            speeds.advance(speeds.now_ms + WINDOW_MS, 0);
            for (peer, trips) in
                speeds.peers.values_mut().zip([(least_ms, most_ms), (1, 2), (1, 2)])
            {
                peer.timing.trips = Some(Trips { least_ms: trips.0, most_ms: trips.1 });
            }
            speeds.close_window(|_| "");
        }
        !speeds.votes().is_empty()
    };
    assert_eq!(
        [after_noise(1, 250), after_noise(1, 300), after_noise(90, 91)],
        [false, true, true]
    );
}

#[test]
fn a_node_joins_a_verdict_and_holds_it_until_long_after_the_last_late_window() {
    let mut speeds = Speeds::default();
    window(&mut speeds, [2; 3]);
    let votes = [vote(1)];
    speeds.count(&[(1, &[]), (2, &votes), (3, &votes), (4, &[])], 4);
    assert_eq!(speeds.votes(), [Vote { stage: Stage::Lull, is_demoted: true, ..vote(1) }]);
    for (most_ms, secs, votes) in [(50, 60, 1), (2, 29, 1), (2, 2, 0)] {
        (0..secs * 4).for_each(|_| window(&mut speeds, [most_ms, 2, 2]));
        assert_eq!(speeds.votes().len(), votes);
    }
}

#[test]
fn a_stream_of_late_frames_makes_no_suspect_of_a_peer_that_was_busy_a_moment_ago() {
    for (windows_since, is_suspect) in [(1, false), (8, true)] {
        let mut speeds = Speeds::default();
        for nth in 0..=windows_since {
            speeds.peers.entry(1).or_default().timing.vitals.is_busy = nth == 0;
            window(&mut speeds, [2; 3]);
        }
        for _ in 0..4 {
            speeds.now_ms += 10;
            for (peer, trip_ms) in speeds.peers.values_mut().zip([100, 2, 2]) {
                peer.timing.delay.note(speeds.now_ms, trip_ms, 1);
            }
        }
        assert_eq!(speeds.find_delays(|_| "", |_| true, |_| {}), is_suspect);
    }
}
