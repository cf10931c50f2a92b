//! What becomes of a file that is never sent.

use lanternpost_identity::AccountId;
use lanternpost_store::{Command, Copier, FileCharge, FileCommand, Outcome, Placed, SentFiles};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, ERA_SHIFT, Entry, FileId, MessageId, Piece,
};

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

#[test]
fn a_backup_needs_no_upload_that_a_new_era_had_ended_before_its_message_came() {
    let account = AccountId([1; 32]);
    let (chat, pieces) = (ChatId::direct(&account, &account), vec![Piece::of(b"piece")]);
    let file = FileId::of(&chat, &account, &pieces);
    let entry = Entry {
        version: ENTRY_VERSION,
        chat,
        account,
        device: Default::default(),
        epoch: Default::default(),
        n: 1,
        prev: Default::default(),
        id: MessageId([0; 16]),
        body: Body::Message { generation: 1, ciphertext: vec![0; 48].into() },
        original: None,
        signature: Default::default(),
    };
    let (is_quiet, attempt, seals, hints, key_record, run, read_to, hash) = Default::default();
    let append = Append {
        is_quiet,
        attempt,
        entry: entry.into(),
        seals,
        hints,
        key_record,
        run,
        read_to,
        file: Some(file),
        amends: None,
    };
    let commands = [
        Command::File(FileCommand::Reserve {
            chat,
            charge: FileCharge { account, file, at_ms: 1 },
            pieces,
        }),
        Command::File(FileCommand::Complete { chat, file, number: 5, at_ms: 2 }),
        Command::Append { append, hash, membership_index: 0, at_ms: 3, uptime: None },
    ];
    for (era, needed) in [(0, 1), (1 << ERA_SHIFT, 0)] {
        let mut files = SentFiles::default();
        commands.iter().zip([0, 0, era]).for_each(|(it, era)| files.see_command(&it.encode(), era));
        assert_eq!(files.whole_before(u64::MAX).count(), needed);
    }

    // With a follower, the shard refuses the message until the file's hold has ended.
    let copier = Copier { run: 1, folder: 1, position: 0, has_caught_up: true };
    let mut files = SentFiles::default();
    let mut needed_after = |commands: &[Command]| {
        commands.iter().for_each(|it| files.see_command(&it.encode(), 0));
        files.whole_before(u64::MAX).count()
    };
    needed_after(&[Command::File(FileCommand::Copied { shard: 0, copier })]);
    assert_eq!(needed_after(&commands), 0);
    needed_after(&[Command::File(FileCommand::Hold { chat, file, position: 3, hold: None })]);
    assert_eq!(needed_after(&commands[2..]), 1);
}
