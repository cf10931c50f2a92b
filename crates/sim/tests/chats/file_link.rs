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
