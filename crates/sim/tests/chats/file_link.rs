//! The connection on which a device moves files.

use lanternpost_client::{Command, Error, FileCall};
use lanternpost_wire::Piece;

use super::*;

fn store(chat: ChatId) -> Command {
    let call = FileCall::Store { chat, pieces: vec![Piece::of(b"piece")] };
    Command::File { call, patience_ms: 5_000 }
}

#[test]
fn a_transfer_that_stalls_holds_up_no_text_and_ends_with_its_patience() {
    let (mut world, [ada, _], club) = club(1);
    world.filter(|_, frame| match frame {
        Frame::Down(_, Some(Request::StoreFile { .. })) => Verdict::Drop,
        _ => Verdict::Pass,
    });
    let (ticket, began_ms) = (world.start(ada, store(club)), world.now_ms());
    world.say(ada, "club", "meanwhile");
    assert!(world.now_ms() < began_ms + 100);
    assert_eq!(world.finish(ticket).err(), Some(Error::Unreachable));
    assert!((5_000..5_100).contains(&(world.now_ms() - began_ms)));
}

#[test]
fn a_transfer_leaves_a_node_that_has_frozen() {
    for node in 1..=3 {
        let (mut world, [ada, _], club) = club(2);
        assert!(world.call(ada, store(club)).is_ok());
        world.set_frozen(node, true);
        assert_eq!(world.call(ada, store(club)).err(), None);
    }
}

#[test]
fn the_connection_closes_once_it_is_idle() {
    let (mut world, [ada, _], club) = club(3);
    world.run_for(30_000);
    let before = world.nodes_of(ada).len();
    assert!(world.call(ada, store(club)).is_ok());
    assert_eq!(world.nodes_of(ada).len(), before + 1);
    world.run_for(11_000);
    assert_eq!(world.nodes_of(ada).len(), before);
}

#[test]
fn a_transfer_leaves_a_node_that_cannot_use_the_bucket() {
    sends_while_each_node(|bucket, node| bucket.state().refused = [node].into());
}

#[test]
fn a_transfer_leaves_a_node_whose_path_to_the_bucket_hangs() {
    sends_while_each_node(|bucket, node| bucket.state().hung = [node].into());
}

fn sends_while_each_node(suffers: fn(&lanternpost_sim::SharedBucket, lanternpost_wire::NodeId)) {
    let bucket = lanternpost_sim::SharedBucket::default();
    let setup = lanternpost_sim::Setup { bucket: Some(bucket.clone()), ..Default::default() };
    let mut world = World::with(4, setup);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "hello");
    let chat = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
    assert!(world.call(ada, store(chat)).is_ok());
    let file = lanternpost_wire::FileId::of(&chat, &world.keys(ada).0, &[Piece::of(b"piece")]);
    for node in 1..=3 {
        suffers(&bucket, node);
        let call = FileCall::Put { chat, file, index: 0, ciphertext: "piece".into() };
        assert_eq!(world.call(ada, Command::File { call, patience_ms: 5_000 }).err(), None);
    }
}

#[test]
fn a_transfer_leaves_a_node_that_is_cut_off_from_most_of_a_files_homes() {
    for cut in 1..=5 {
        let setup = lanternpost_sim::Setup { nodes: 5, shards: 1, ..Default::default() };
        let mut world = World::with(4, setup);
        let homes = world.node(1).unwrap().host().map().unwrap().placement[0].clone();
        for home in homes.into_iter().rev().filter(|home| *home != cut).take(2) {
            world.set_blocked(cut, home, true);
            world.set_blocked(home, cut, true);
        }
        world.run_for(12_000);
        (1..=5).for_each(|node| world.set_reachable(node, node == cut));
        let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
        world.say(ada, "@bob", "hello");
        let chat = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
        assert!(world.call(ada, store(chat)).is_ok());
        (1..=5).for_each(|node| world.set_reachable(node, true));
        let file = lanternpost_wire::FileId::of(&chat, &world.keys(ada).0, &[Piece::of(b"piece")]);
        let call = FileCall::Put { chat, file, index: 0, ciphertext: "piece".into() };
        let sent = world.call(ada, Command::File { call, patience_ms: 10_000 });
        assert_eq!(sent.err(), None, "node {cut}");
    }
}
