use raft::eraftpb::{Message, MessageType};

use super::identity_tests::{Blank, run, run_shards, work};
use super::*;
use crate::frame::{Header, RaftMessage};
use crate::incarnation::Incarnation;
use crate::{Job, Lane, MemoryDisk, ShardId};

/// A routine frame from node 2, unless it is changed. Its message is answered with `Missing`.
fn frame(host: &Host<Blank>, change: impl FnOnce(&mut Header)) -> Bytes {
    let mut header = Header {
        is_bulk: false,
        version: 4,
        active: 4,
        cluster: host.cluster_id(),
        mark: Mark { disk: 5, run: 7, writes: 10 },
        incarnation: Incarnation::default().next(5, 6),
        incarnation_table: None,
        stamp: None,
    };
    change(&mut header);
    let (from, msg_type) = (stored::replica_id(2, 1), MessageType::MsgHeartbeat);
    let message = RaftMessage::pack(Message { from, msg_type, ..Message::default() }, 0).unwrap();
    [lanternpost_cbor::to_vec(&header), lanternpost_cbor::to_vec(&Item::Raft(0, message))]
        .concat()
        .into()
}

/// A cluster of one node, which has heard of a second.
fn spread() -> (Host<Blank>, Share<Blank>) {
    let mut hub = run(1, MemoryDisk::new().disk()).unwrap();
    hub.link_up(2);
    hub.receive(2, frame(&hub, |_| ()));
    work(&mut hub);
    hub.receive(2, frame(&hub, |_| ()));
    round(&mut hub);
    let share = hub.make_shares(1).remove(0);
    hub.spread();
    assert!(hub.is_spread());
    (hub, share)
}

fn round(host: &mut Host<Blank>) -> Vec<Event<()>> {
    round_after(host, 1)
}

fn round_after(host: &mut Host<Blank>, ms: u64) -> Vec<Event<()>> {
    host.advance(host.control.clock_ms + ms);
    std::iter::from_fn(|| host.next_event()).collect()
}

fn begin_write(hub: &mut Host<Blank>) -> Job {
    let write = round(hub).into_iter().find_map(|event| match event {
        Event::Job(job) if job.lane() == Lane::Log => Some(job),
        _ => None,
    });
    write.unwrap()
}

fn answers(hub: &mut Host<Blank>) -> usize {
    answers_in(round(hub))
}

fn answers_in(events: Vec<Event<()>>) -> usize {
    let items = events.into_iter().flat_map(|event| match event {
        Event::Send { frame, .. } => frame::parse(&frame).unwrap().1,
        _ => Vec::new(),
    });
    items.filter(|item| matches!(item, Item::Missing(..))).count()
}

#[test]
fn a_write_that_leaves_during_a_shares_turn_saves_nothing_of_that_turn() {
    let (mut hub, share) = spread();
    let propose = |host: &mut Host<Blank>| {
        host.propose(0, Bytes::new()).unwrap();
        hub.probe_disk();
        let earlier = begin_write(&mut hub);
        assert!(round(host).is_empty());
        earlier
    };
    let earlier = share.turn(propose).unwrap();
    hub.job_done(earlier.run());
    assert!(share.turn(round).unwrap().is_empty());
    let own = begin_write(&mut hub);
    hub.job_done(own.run());
    assert_eq!(hub.shares_to_wake(), [0].into());
    assert!(matches!(share.turn(round).unwrap()[..], [Event::Applied { .. }]));
    assert_eq!((hub.applied(0), hub.is_spread()), (Some(1), true));
}

#[test]
fn a_share_that_hears_of_two_writes_in_one_turn_acts_on_both() {
    let (mut hub, share) = spread();
    hub.probe_disk();
    let earlier = begin_write(&mut hub);
    share.turn(|host| (host.propose(0, Bytes::new()).unwrap(), round(host))).unwrap();
    hub.job_done(earlier.run());
    let own = begin_write(&mut hub);
    hub.job_done(own.run());
    assert!(matches!(share.turn(round).unwrap()[..], [Event::Applied { .. }]));
}

#[test]
fn a_fence_drops_what_a_share_has_to_say_to_the_process_that_it_ends() {
    for has_read_its_mail in [false, true] {
        let (mut hub, share) = spread();
        hub.receive(2, frame(&hub, |_| ()));
        share.turn(round).unwrap();
        assert_eq!(answers(&mut hub), 1);

        hub.receive(2, frame(&hub, |_| ()));
        has_read_its_mail.then(|| share.turn(round).unwrap());
        hub.receive(2, frame(&hub, |it| it.incarnation = it.incarnation.next(5, 6)));
        assert_eq!(answers(&mut hub), 1, "only the new process is answered");
        hub.spread();
        share.turn(round).unwrap();
        assert_eq!(answers(&mut hub), 0);
    }
}

#[test]
fn a_header_that_has_news_is_read_with_all_the_groups_at_hand() {
    let changes: [fn(&mut Header); 5] = [
        |it| it.mark.run += 1,
        |it| it.mark.writes -= 1,
        |it| it.active += 1,
        |it| it.incarnation_table = Some([].into()),
        |it| it.incarnation = Incarnation::default(),
    ];
    for change in changes {
        let (mut hub, share) = spread();
        hub.receive(2, frame(&hub, change));
        assert!(!hub.uses_mail() && share.turn(round).is_none());
    }
}

#[test]
fn the_hub_reads_the_mail_of_a_share_that_does_not_run() {
    let (mut hub, _share) = spread();
    hub.receive(2, frame(&hub, |_| ()));
    let waited_ms = (0..100).find(|_| (answers(&mut hub), hub.spread()).0 > 0);
    assert!(waited_ms >= Some(SHARE_PATIENCE_MS));
}

#[test]
fn a_long_round_of_the_hubs_does_not_give_it_the_shares_mail() {
    let (mut hub, share) = spread();
    hub.receive(2, frame(&hub, |_| ()));
    assert_eq!(answers_in(round_after(&mut hub, 2 * SHARE_PATIENCE_MS)), 0);
    hub.spread();
    share.turn(round).unwrap();
    assert_eq!(answers(&mut hub), 1);
}

#[test]
fn a_tick_leaves_the_replicas_backlogs_to_their_share() {
    const SHARDS: ShardId = 8;
    let mut hub = run_shards(1, SHARDS, MemoryDisk::new().disk()).unwrap();
    let share = hub.make_shares(1).remove(0);
    (0..SHARDS).for_each(|shard| _ = hub.propose(shard, vec![0; 40 << 10].into()).unwrap());
    let write = begin_write(&mut hub);
    hub.job_done(write.run());
    hub.spread();
    assert!(hub.is_spread());

    let is_applied = |event: &Event<()>| matches!(event, Event::Applied { .. });
    let tick_ms = hub.control.tick_ms();
    assert_eq!(round_after(&mut hub, tick_ms).into_iter().filter(is_applied).count(), 1);
    hub.spread();
    assert_eq!(share.turn(round).unwrap().into_iter().filter(is_applied).count(), 7);
}
