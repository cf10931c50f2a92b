use lanternpost_replica::{Entries, Position};
use lanternpost_wire::LogHash;

use super::super::{Cluster, ConsistentCut, Tiers};
use super::cutting::FAILOVER_MS;
use super::*;

fn commit(term: u64, leads: bool) -> Commit {
    let (leads, hash) = (leads.then(|| vec![1, 2, 3]), Some(LogHash::default()));
    Commit { shard: 0, term, index: 9, votes: true, leads, hash }
}

const AT: Position = Position { term: 5, index: 9 };

fn pin(index: u64) -> Pin {
    Pin { at: Position { index, ..AT }, moment: Default::default(), is_forked: false }
}

/// A folder with one whole copy of each shard, as of `AT`.
fn catalog(copies: &[u64]) -> Catalog {
    let mut catalog = Catalog::new(1, 7, copies.len() as u16);
    catalog.active_version = Some(VERSION);
    for (shard, &copy) in (0..).zip(copies) {
        catalog.begin(shard, copy, pin(AT.index));
        catalog.head(shard, copy).unwrap().bytes = Some(1);
    }
    catalog
}

/// A follower whose shard 0 has lost its leader since a cut of the copies 1 and 2.
fn leaving_one_behind(mut catalog: Catalog) -> Follower {
    let point = |copy| Point { copy, from: AT, until: 9, whole_until: 9, ..Point::default() };
    let points = [1, 2].map(point).into();
    catalog.cut = Some(ConsistentCut { points, behind: Vec::new(), is_followed: false });
    let mut follower = Follower::new(1, Goal::Follow, catalog, BTreeMap::new());
    (follower.leaderless, follower.whole_ms) = (vec![0], Some(0));
    follower
}

/// The cut of rounds that all find the same.
fn cut_of(
    follower: &mut Follower,
    shards: &[Replicas],
    ends: &[Option<u64>],
) -> Option<ConsistentCut> {
    (0..3).all(|_| follower.stand(shards, ends, FAILOVER_MS)).then(|| follower.cut())?
}

#[test]
fn a_cut_takes_messages_accounts_and_names_from_three_rounds_in_that_order() {
    let mut follower = Follower::new(1, Goal::Follow, catalog(&[1]), BTreeMap::new());
    let cuts = [10, 11, 12, 13, 13].map(|end| {
        follower.catalog.heads[0][0].checked = end;
        assert!(follower.stand(&[Vec::new()], &[Some(end)], 0));
        follower.cut().map(|it| (it.points[0].tiers, it.points[0].until))
    });
    let cut = |messages, accounts, names| Some((Some(Tiers { messages, accounts }), names));
    assert_eq!(cuts, [None, None, cut(10, 11, 12), cut(11, 12, 13), cut(13, 13, 13)]);
}

#[test]
fn a_leader_that_may_have_been_replaced_gives_no_cut() {
    let (leads, waits) = (commit(5, true), Commit { votes: false, ..commit(5, false) });
    assert_eq!(leader(&vec![(1, &leads), (2, &commit(5, false))]), Some((1, &leads)));
    assert_eq!(leader(&vec![(1, &leads)]), None);
    assert_eq!(leader(&vec![(1, &leads), (2, &commit(6, false))]), None);
    assert_eq!(leader(&vec![(1, &leads), (2, &waits)]), None);
    assert_eq!(leader(&vec![(1, &leads), (4, &commit(5, false))]), None);
}

#[test]
fn a_follower_that_lacks_a_leader_learns_of_nodes_from_a_map_that_went_back() {
    let mut follower = Follower::new(1, Goal::Follow, catalog(&[1]), BTreeMap::new());
    let hear = |follower: &mut Follower, version, nodes: &[NodeId]| {
        let nodes = nodes.iter().map(|node| (*node, String::new())).collect();
        let cluster =
            Some(Cluster { active_version: VERSION, era: 7, present_era: 7, version, nodes });
        let round = follower.round.number;
        follower.take_note(1, Note { node: 1, round, commits: Vec::new(), cluster });
        Vec::from_iter(follower.nodes.keys().copied())
    };
    assert_eq!(hear(&mut follower, 9, &[1, 2]), [1, 2]);
    assert_eq!(hear(&mut follower, 8, &[1, 3]), [1, 2], "that node may only lag");
    follower.leaderless = vec![0];
    assert_eq!(hear(&mut follower, 8, &[1, 3]), [1, 2, 3]);
    assert_eq!(hear(&mut follower, 10, &[1]), [1]);
}

#[test]
fn a_follower_that_lacks_a_leader_learns_where_a_silent_node_has_moved_since_a_rollback() {
    let mut follower = Follower::new(1, Goal::Follow, catalog(&[1]), BTreeMap::new());
    let hear = |follower: &mut Follower, version, addr: &str| {
        let nodes = [1, 2].iter().map(|node| (*node, addr.into())).collect();
        let cluster =
            Some(Cluster { active_version: VERSION, era: 7, present_era: 7, version, nodes });
        let round = follower.round.number;
        follower.take_note(1, Note { node: 1, round, commits: Vec::new(), cluster });
    };
    hear(&mut follower, 9, "old");
    follower.leaderless = vec![0];
    follower.unanswered(2);
    hear(&mut follower, 8, "new");
    assert_eq!(Vec::from_iter(follower.addresses()), ["old", "new"]);
}

/// One round of a backup that has all of its one shard. Returns what it does besides asking.
fn round(era: u64, kept_note: bool) -> Vec<Action> {
    let nodes = BTreeMap::from([1, 2].map(|node| (node, String::new())));
    let mut follower = Follower::new(1, Goal::Once, catalog(&[1]), nodes);
    round_of(&mut follower, 0, 1, era, kept_note)
}

/// A round in which the first `shards` have a leader.
fn round_of(
    follower: &mut Follower,
    now_ms: u64,
    shards: u16,
    era: u64,
    kept_note: bool,
) -> Vec<Action> {
    let mut rest = Vec::new();
    while let Some(action) = follower.next_action(now_ms) {
        match action {
            Action::Ask(node, Ask::Mark(Marker { round, .. })) => {
                let cluster = Some(Cluster {
                    active_version: follower.catalog.active_version.unwrap(),
                    era,
                    present_era: era,
                    version: 0,
                    nodes: Vec::new(),
                });
                let commits = (0..shards).map(|shard| Commit { shard, ..commit(5, node == 1) });
                let note = Note { node, round, commits: commits.collect(), cluster };
                follower.answered(node, Answer::Marked(note), now_ms);
            }
            Action::Ask(node, Ask::Fetch(Fetch { round, .. })) => {
                let (stretches, lacks, kept_note) =
                    (Vec::new(), Vec::new(), kept_note || node == 1);
                follower.answered(
                    node,
                    Answer::Fetched(Fetched { round, kept_note, stretches, lacks }),
                    now_ms,
                );
            }
            action => rest.push(action),
        }
    }
    rest
}

#[test]
fn the_note_of_a_node_that_restarted_in_the_round_does_not_count() {
    assert!(matches!(round(7, true)[..], [Action::Save { is_current: true, .. }, Action::Ready]));
    assert!(round(7, false).is_empty());
}

#[test]
fn a_follower_that_starts_while_a_shard_has_no_leader_is_ready_only_once_it_has_one() {
    let nodes = BTreeMap::from([1, 2].map(|node| (node, String::new())));
    let mut catalog = leaving_one_behind(catalog(&[1, 2])).catalog;
    let mut follower = Follower::new(2, Goal::Follow, catalog.clone(), nodes.clone());
    let is_ready = [(0, 1), (1, 1), (2, 1), (3, 2), (4, 2)].map(|(nth, shards)| {
        let actions = round_of(&mut follower, nth * FAILOVER_MS, shards, 7, true);
        actions.iter().any(|it| matches!(it, Action::Ready))
    });
    assert_eq!(is_ready, [false, false, false, false, true]);

    catalog.active_version = Some(5);
    let mut follower = Follower::new(2, Goal::Follow, catalog, nodes);
    round_of(&mut follower, 0, 1, 7, true);
    let actions = round_of(&mut follower, FAILOVER_MS, 1, 7, true);
    assert!(matches!(actions[..], [Action::Save { is_current: true, .. }]), "{actions:?}");
    let actions = round_of(&mut follower, 2 * FAILOVER_MS, 2, 7, true);
    assert!(matches!(actions[..], [Action::Save { is_current: true, .. }]), "{actions:?}");
    let actions = round_of(&mut follower, 3 * FAILOVER_MS, 2, 7, true);
    assert!(matches!(actions[..], [Action::Save { is_current: true, .. }, Action::Ready]));
}

#[test]
fn a_cluster_of_another_era_is_not_followed() {
    assert!(matches!(round(8, true)[..], [Action::Outdated, ..]));
    assert!(round(6, true).is_empty());
}

#[test]
fn a_shard_is_not_left_behind_once_another_has_been_copied_again() {
    let cut_with = |copy: u64| {
        let mut follower = leaving_one_behind(catalog(&[1, copy]));
        cut_of(&mut follower, &[Vec::new(), Vec::new()], &[None, Some(9)])
    };
    assert_eq!(cut_with(2).unwrap().behind, [0]);
    assert_eq!(cut_with(3), None);
}

#[test]
fn a_shard_is_left_behind_at_the_last_entry_whose_hash_a_replica_had() {
    let (last, commands) = (Position { index: 10, ..AT }, vec![vec![2, 0].into()]);
    let ours = super::super::hash_commands(LogHash::default(), &commands);
    let mut catalog = catalog(&[1, 2]);
    assert!(catalog.extend(0, 1, &Entries { after: AT, last, commands }));
    for (hash, until) in [(ours, 10), (LogHash::default(), 9)] {
        let mut follower = leaving_one_behind(catalog.clone());
        let replica = Commit { index: 10, hash: Some(hash), ..commit(5, false) };
        let shards = [vec![(1, &replica)], Vec::new()];
        follower.check(0, &shards[0]);
        let cut = cut_of(&mut follower, &shards, &[None, Some(9)]).unwrap();
        assert_eq!(cut.points[0].until, until);
    }
}

/// The cut's copy began at entry 9, and a later one at 20. The log of neither is in reach.
fn with_a_later_copy() -> Follower {
    let mut follower = leaving_one_behind(catalog(&[1, 2]));
    follower.copying.insert(1, (0, 3));
    follower.pinned(1, pin(20));
    follower.copy_ended(1, Some(1));
    follower.catalog.copies = 3;
    [1, 3].into_iter().for_each(|copy| follower.give_up(0, copy));
    follower
}

#[test]
fn a_shard_is_not_copied_from_a_replica_that_is_behind_its_last_copy_unless_all_are() {
    let sources = |indexes: [u64; 3]| {
        let commits = indexes.map(|index| Commit { index, ..commit(5, false) });
        let (mut follower, mut nodes) = (with_a_later_copy(), BTreeSet::new());
        for _ in 0..6 {
            follower.begin_copy(0, &(1..).zip(&commits).collect());
            nodes.extend(std::mem::take(&mut follower.copying).into_keys());
        }
        Vec::from_iter(nodes)
    };
    assert_eq!(sources([19, 20, 30]), [2, 3]);
    assert_eq!(sources([9, 12, 19]), [1, 2, 3]);
}

#[test]
fn a_backup_that_was_started_again_takes_no_lagging_replica_for_a_fork() {
    let mut follower = Follower::new(2, Goal::Follow, with_a_later_copy().catalog, BTreeMap::new());
    let commits = [12, 30, 30].map(|index| Commit { index, ..commit(5, index == 30) });
    follower.check(0, &(1..).zip(&commits).collect());
    follower.begin_copy(0, &(1..).zip(&commits).collect());
    follower.pinned(1, pin(12));
    assert!(follower.catalog.head(0, 4).is_some(), "the lagging replica gives the copy");
    let is_fork = |action: &Action| matches!(action, Action::Forked(_));
    assert!(!follower.actions.iter().any(is_fork), "a fork was reported");
}

#[test]
fn a_leader_that_is_behind_the_cut_shows_a_fork_although_its_copy_was_given_up() {
    let mut follower = Follower::new(2, Goal::Follow, with_a_later_copy().catalog, BTreeMap::new());
    let commits = [true, false].map(|leads| Commit { index: 8, ..commit(5, leads) });
    follower.check(0, &(1..).zip(&commits).collect());
    assert!(matches!(follower.round.forks[..], [Fork { shard: 0, leader: 1, term: 5, .. }]));
    // An operator accepts the loss.
    let commits = commits.map(|commit| Commit { term: 1 << 63, ..commit });
    let replicas = (1..).zip(&commits).collect();
    (0..2).for_each(|_| follower.check(0, &replicas));
    follower.begin_copy(0, &replicas);
    let actions = Vec::from(follower.actions);
    assert!(matches!(actions[..], [Action::Forked(0), Action::Copy { cut: None, .. }]));
}

#[test]
fn shards_whose_log_has_grown_long_are_copied_one_at_a_time_and_one_that_fails_blocks_no_other() {
    let nodes = BTreeMap::from([1, 2].map(|node| (node, String::new())));
    let mut catalog = catalog(&[1, 2, 3]);
    (catalog.copies, catalog.log_bytes) = (3, 1 << 30);
    let mut follower = Follower::new(1, Goal::Follow, catalog, nodes);
    let mut now_ms = 0;
    let mut begun = |follower: &mut Follower| {
        now_ms += ROUND_MS;
        let actions = round_of(follower, now_ms, 3, 7, true).into_iter();
        Vec::from_iter(actions.filter_map(|action| match action {
            Action::Copy { node, shard, .. } => Some((node, shard)),
            _ => None,
        }))
    };
    for expected in [0, 1, 2, 0] {
        let [(node, shard)] = begun(&mut follower)[..] else { panic!("not one copy") };
        assert_eq!((shard, begun(&mut follower)), (expected, Vec::new()));
        follower.copy_ended(node, None);
    }
}

#[test]
fn no_log_is_fetched_from_a_replica_of_an_earlier_term() {
    let mut follower = Follower::new(1, Goal::Follow, catalog(&[1]), BTreeMap::new());
    let head = follower.catalog.heads[0][0];
    for (term, is_asked) in [(AT.term - 1, false), (AT.term, true)] {
        let longer = Commit { index: 60, ..commit(term, false) };
        assert_eq!(follower.plan(0, &head, &vec![(1, &longer)]).is_some(), is_asked);
    }
}
