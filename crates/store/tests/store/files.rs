//! What becomes of the charge for a file that is never sent.

use lanternpost_identity::AccountId;
use lanternpost_store::{Command, FileCharge, FileCommand, Outcome, Placed};
use lanternpost_wire::{Answer, ChatId, FileId, Piece};

use crate::world::{SHARDS, World};

#[test]
fn from_version_5_an_expiry_names_its_refund_until_that_is_made() {
    for version in [4, 5] {
        let (mut world, account) = (World::new(1), AccountId([1; 32]));
        world.version = version;
        let (chat, pieces) = (ChatId::direct(&account, &account), vec![Piece::of(b"piece")]);
        let charge = FileCharge { account, file: FileId::of(&chat, &account, &pieces), at_ms: 1 };
        world.run(Command::File(FileCommand::Reserve { chat, charge, pieces })).unwrap();
        let mut expire = |refunded| {
            let expire =
                FileCommand::Expire { shard: chat.shard(SHARDS), at_ms: 1 << 50, refunded };
            world.apply(Command::File(expire)).unwrap()
        };
        assert_eq!(expire(None), Outcome::Refund(charge));
        assert_eq!(expire(None) == Outcome::Refund(charge), version == 5);
        for refunded in [Some(charge), None] {
            assert_eq!(expire(refunded), Outcome::Answer(Answer::Done));
        }
    }
}
