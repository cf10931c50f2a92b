//! The limit on a stranger's groups refuses only a stranger, and only once it has been reached.
//! A block mutes only what has not been answered, keeps back no one else's messages, and changes
//! nothing about what is history.

use lanternpost_client::{ChatCommand, ChatId, ChatRef, Command, Person, Stance};
use lanternpost_sim::{Setup, Who, World};
use lanternpost_wire::limits::MAX_GROUP_REQUESTS;

/// Starts `count` groups with bob, all at once, and returns how many were made.
fn create_at_once(world: &mut World, founder: Who, count: usize) -> usize {
    let start = |number| {
        let (title, people) = (format!("g{number}"), vec![Person::Name("bob".into())]);
        world.start(founder, Command::Chat(ChatCommand::CreateGroup { title, people }))
    };
    let tickets: Vec<_> = (0..count).map(start).collect();
    let is_made = |ticket| match world.finish(ticket) {
        Ok(_) => true,
        Err(error) if error.to_string().contains("unanswered") => false,
        Err(error) => panic!("{error}"),
    };
    tickets.into_iter().map(is_made).filter(|is_made| *is_made).count()
}

fn ada_and_bob(seed: u64) -> (World, Who, Who) {
    let mut world = World::new(seed, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    (world, ada, bob)
}

#[test]
fn one_who_has_been_written_to_may_start_any_number_of_groups_at_once() {
    let (mut world, ada, bob) = ada_and_bob(1);
    world.say(bob, "@ada", "hello");
    assert_eq!(create_at_once(&mut world, ada, 3 * MAX_GROUP_REQUESTS), 3 * MAX_GROUP_REQUESTS);
}

#[test]
fn a_stranger_gets_exactly_the_room_that_answers_have_made() {
    let (mut world, ada, bob) = ada_and_bob(2);
    let answered = ["x", "y", "z"].map(|title| world.create_group(ada, title, &["bob"]));
    world.sync(bob);
    answered.iter().for_each(|chat| _ = world.say(bob, &chat.to_string(), "hello"));
    assert_eq!(create_at_once(&mut world, ada, 2 * MAX_GROUP_REQUESTS), MAX_GROUP_REQUESTS);
    assert_eq!(create_at_once(&mut world, ada, 1), 0);
    world.say(bob, "@ada", "go on");
    assert_eq!(create_at_once(&mut world, ada, 1), 1);
}

#[test]
fn having_written_counts_after_every_device_has_been_replaced() {
    let mut world = World::new(3, 3);
    let (ada, (bob, shares)) = (world.sign_up("ada").0, world.sign_up("bob"));
    world.say(bob, "@ada", "hello");
    world.crash(bob);
    world.recover(&shares);
    assert_eq!(create_at_once(&mut world, ada, MAX_GROUP_REQUESTS), MAX_GROUP_REQUESTS);
    assert_eq!(create_at_once(&mut world, ada, 1), 1);
}

fn set_stance(world: &mut World, who: Who, other: Who, stance: Stance) {
    let account = world.keys(other).0;
    world
        .call(who, Command::SetStance { account, stance, turn: u64::MAX })
        .expect("the cluster takes it");
}

#[test]
fn a_thiefs_block_ends_with_its_removal_for_a_program_on_the_library() {
    let (mut world, ada, bob) = ada_and_bob(13);
    let stolen = world.link(&[ada]);
    set_stance(&mut world, stolen, bob, Stance::Blocked);
    let pest = world.sign_up("pest").0;
    set_stance(&mut world, ada, pest, Stance::Blocked);
    world.remove(&[ada], stolen);
    world.say(pest, "@ada", "spam");
    world.say(bob, "@ada", "hello");
    world.sync(ada);
    assert_eq!(world.shown(ada), ["hello"], "a thief's block has outlasted its removal");
}

#[test]
fn having_written_on_a_linked_device_keeps_a_group_from_being_muted() {
    let (mut world, ada, bob) = ada_and_bob(4);
    let cyd = world.sign_up("cyd").0;
    let club = world.create_group(ada, "club", &["bob", "cyd"]).to_string();
    let laptop = world.link(&[bob]);
    world.sync(laptop);
    world.say(laptop, &club, "hello");
    set_stance(&mut world, laptop, ada, Stance::Blocked);
    world.sync(bob);
    world.sync(cyd);
    world.say(cyd, &club, "from cyd");
    world.sync(bob);
    assert_eq!(world.shown(bob), ["hello", "from cyd"]);
}

/// Ada's group, in which Bob only reads, and Cyd.
fn club(seed: u64) -> (World, [Who; 3], String) {
    let (mut world, ada, bob) = ada_and_bob(seed);
    let cyd = world.sign_up("cyd").0;
    let club = world.create_group(ada, "club", &["bob", "cyd"]).to_string();
    world.sync(cyd);
    (world, [ada, bob, cyd], club)
}

#[test]
fn a_block_keeps_back_no_message_that_another_member_wrote_before_it() {
    let (mut world, [ada, bob, cyd], club) = club(6);
    let tablet = world.link(&[bob]);
    world.sync(tablet);
    world.crash(tablet);
    world.say(cyd, &club, "from cyd");
    set_stance(&mut world, bob, ada, Stance::Blocked);
    world.restart(tablet);
    world.sync(tablet);
    assert_eq!(world.shown(tablet), ["from cyd"]);
}

#[test]
fn another_members_message_ends_the_muting_of_a_group() {
    for has_accepted in [false, true] {
        let (mut world, [ada, bob, cyd], club) = club(7);
        set_stance(&mut world, bob, ada, Stance::Blocked);
        let tablet = world.link(&[bob]);
        world.sync(tablet);
        world.crash(tablet);
        if has_accepted {
            world.call(cyd, Command::Accept(club.parse().unwrap())).unwrap();
        }
        world.say(ada, &club, "from ada");
        world.sync(bob);
        assert!(world.shown(bob).is_empty());
        world.say(cyd, &club, "from cyd");
        world.restart(tablet);
        for who in [bob, tablet] {
            world.sync(who);
            // It is the app that hides a blocked account's messages.
            let mut shown = world.shown(who);
            shown.sort();
            assert_eq!(shown, ["from ada", "from cyd"]);
        }
    }
}

#[test]
fn a_group_in_which_others_write_is_not_muted_when_a_blocked_account_adds_one() {
    let (mut world, [ada, _, cyd], club) = club(8);
    let dan = world.sign_up("dan").0;
    world.say(cyd, &club, "before");
    set_stance(&mut world, dan, ada, Stance::Blocked);
    let (chat, people) = (club.parse().unwrap(), vec![Person::Name("dan".into())]);
    world.chat(ada, ChatCommand::AddToGroup { chat, people });
    [cyd, dan].into_iter().for_each(|who| world.sync(who));
    world.say(cyd, &club, "after");
    world.sync(dan);
    assert_eq!(world.shown(dan), ["after"]);
}

#[test]
fn what_was_muted_at_a_link_or_a_rebuild_is_history_and_is_not_fetched() {
    let (mut world, ada, bob) = ada_and_bob(5);
    let club = world.create_group(ada, "club", &["bob"]).to_string();
    world.say(ada, &club, "old");
    world.sync(bob);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    let tablet = world.link(&[bob]);
    world.rebuild(bob);
    for who in [tablet, bob] {
        world.sync(who);
        let listed = world.chat(who, ChatCommand::List);
        assert!(matches!(listed, lanternpost_client::ChatReply::Chats(all) if all.is_empty()));
    }
    world.say(ada, &club, "new");
    set_stance(&mut world, bob, ada, Stance::Stranger);
    assert_eq!(world.texts(tablet, &club), ["old", "new"]);
    assert_eq!(world.texts(bob, &club), ["old", "new"]);
    assert_eq!(world.shown(tablet), ["new"]);
    assert_eq!(world.shown(bob), ["old", "new"]);
}

fn add_bob(world: &mut World, admin: Who, chat: &str) {
    let (chat, people) = (chat.parse().expect("it is an id"), vec![Person::Name("bob".into())]);
    world.chat(admin, ChatCommand::AddToGroup { chat, people });
}

fn leave(world: &mut World, who: Who, chat: &str) {
    world.sync(who);
    world.chat(who, ChatCommand::LeaveGroup(ChatRef::Id(chat.parse().expect("it is an id"))));
}

#[test]
fn an_unblock_brings_a_past_groups_messages_although_others_have_written_there_since() {
    let mut world = World::with(15, Setup { shards: 1, ..Setup::default() });
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    let club = world.create_group(ada, "club", &["bob", "cyd"]);
    world.say(ada, &club.to_string(), "from ada");
    let people = vec![Person::Name("bob".into())];
    world.chat(ada, ChatCommand::RemoveFromGroup { chat: club.into(), people });
    world.say(cyd, "@bob", "hello");
    world.sync(bob);
    world.sync(cyd);
    world.say(cyd, &club.to_string(), "bob has gone");
    set_stance(&mut world, bob, ada, Stance::Stranger);
    world.sync(bob);
    assert_eq!(world.shown(bob), ["hello", "from ada"]);
}

#[test]
fn a_blocked_account_cannot_end_the_muting_of_its_groups_by_itself() {
    let (mut world, [ada, bob, cyd], left) = club(9);
    let before = world.create_group(ada, "before", &["bob", "cyd"]).to_string();
    set_stance(&mut world, bob, ada, Stance::Blocked);
    let after = world.create_group(ada, "after", &["bob", "cyd"]).to_string();
    let [own, late] = ["own", "late"].map(|it| world.create_group(ada, it, &["cyd"]).to_string());
    world.say(ada, &own, "first");
    world.call(ada, Command::Accept(own.parse().unwrap())).unwrap();
    leave(&mut world, cyd, &late);
    set_stance(&mut world, bob, ada, Stance::Stranger);
    leave(&mut world, bob, &left);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    world.sync(ada);
    [&own, &late, &left].into_iter().for_each(|chat| add_bob(&mut world, ada, chat));
    let laptop = world.link(&[ada]);
    [laptop, bob].into_iter().for_each(|who| world.sync(who));
    for chat in [&before, &after, &own, &late, &left] {
        world.call(laptop, Command::Accept(chat.parse().unwrap())).unwrap();
        [ada, laptop].into_iter().for_each(|who| _ = world.say(who, chat, "flood"));
    }
    world.say(ada, "@bob", "flood");
    world.sync(bob);
    assert_eq!(world.shown(bob), [""; 0]);
}

#[test]
fn a_blocked_account_cannot_bring_one_back_into_a_group_that_another_has_answered() {
    let (mut world, [ada, bob, cyd], club) = club(10);
    world.say(cyd, &club, "from cyd");
    set_stance(&mut world, bob, ada, Stance::Blocked);
    leave(&mut world, bob, &club);
    world.sync(ada);
    let (chat, people) = (club.parse().unwrap(), vec![Person::Name("bob".into())]);
    let added = world.call(ada, Command::Chat(ChatCommand::AddToGroup { chat, people }));
    world.say(ada, &club, "flood");
    world.sync(bob);
    assert_eq!(world.shown(bob), ["from cyd"], "a blocked account's message was fetched");
    assert!(added.is_err_and(|error| error.to_string().contains("has left")));

    set_stance(&mut world, bob, ada, Stance::Stranger);
    add_bob(&mut world, ada, &club);
    world.say(ada, &club, "welcome back");
    world.sync(bob);
    assert_eq!(world.shown(bob), ["from cyd", "welcome back"]);
}

#[test]
fn a_running_device_fetches_nothing_of_a_group_that_is_muted_as_it_is_added() {
    let (mut world, [ada, bob, _], club) = club(11);
    leave(&mut world, bob, &club);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    world.sync(ada);
    add_bob(&mut world, ada, &club);
    world.say(ada, &club, "flood");
    world.sync(bob);
    assert_eq!(world.shown(bob), [""; 0], "a blocked account's message was fetched");
}

fn take_turn(world: &mut World, who: Who) -> u64 {
    match world.call(who, Command::StanceTurn) {
        Ok(lanternpost_client::Reply::Count(turn)) => turn,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_stance_that_arrives_late_gives_way_to_that_of_a_later_turn() {
    for (early, late) in [(Stance::Blocked, Stance::Stranger), (Stance::Stranger, Stance::Blocked)]
    {
        let (mut world, [ada, bob, _], club) = club(12);
        let account = world.keys(ada).0;
        // A made-up turn outlasts no later one.
        set_stance(&mut world, bob, ada, early);
        let turns = [early, late].map(|stance| (stance, take_turn(&mut world, bob)));
        for (stance, turn) in turns.into_iter().rev() {
            world.call(bob, Command::SetStance { account, stance, turn }).unwrap();
        }
        let new = world.create_group(ada, "new", &["bob"]).to_string();
        [&club, &new, "@bob"].into_iter().for_each(|chat| _ = world.say(ada, chat, "hello"));
        world.sync(bob);
        assert_eq!(world.shown(bob).len(), if late == Stance::Blocked { 0 } else { 3 });
    }
}

#[test]
fn a_turn_after_a_restore_is_later_than_any_before_it() {
    let (mut world, _, bob) = ada_and_bob(13);
    let backup = world.back_up();
    let before = (0..50).map(|_| take_turn(&mut world, bob)).max();
    world.restore(&backup);
    world.run_for(8_000);
    assert!(Some(take_turn(&mut world, bob)) > before);
}

#[test]
fn a_group_that_is_made_during_an_unblock_is_not_left_muted() {
    for seed in 0..30 {
        let (mut world, ada, bob) = ada_and_bob(100 + seed);
        set_stance(&mut world, bob, ada, Stance::Blocked);
        let (account, stance) = (world.keys(ada).0, Stance::Stranger);
        // Every shard then knows both, so each group asks for bob's leave only once.
        (0..30).for_each(|number| _ = world.create_group(ada, &format!("old{number}"), &["bob"]));
        let mut tickets = Vec::new();
        for number in 0..30 {
            let (title, people) = (format!("g{number}"), vec![Person::Name("bob".into())]);
            tickets
                .push(world.start(ada, Command::Chat(ChatCommand::CreateGroup { title, people })));
            if number == seed {
                tickets
                    .push(world.start(bob, Command::SetStance { account, stance, turn: u64::MAX }));
            }
            world.run_for(1);
        }
        tickets.into_iter().for_each(|ticket| _ = world.finish(ticket).unwrap());
        (0..30).for_each(|number| _ = world.say(ada, &format!("g{number}"), "hello"));
        world.sync(bob);
        assert_eq!(world.shown(bob).len(), 30, "seed {seed}");
    }
}

#[test]
fn a_return_that_a_restore_has_lost_comes_back_although_the_admin_is_blocked_by_then() {
    let (mut world, [ada, bob, cyd], club) = club(14);
    world.say(cyd, &club, "before");
    leave(&mut world, bob, &club);
    world.sync(ada);
    let backup = world.back_up();
    add_bob(&mut world, ada, &club);
    [bob, cyd].into_iter().for_each(|who| world.sync(who));
    let (account, stance) = (world.keys(ada).0, Stance::Blocked);
    world.crash(ada);
    world.restore(&backup);
    world.run_for(8_000);
    world.call(bob, Command::SetStance { account, stance, turn: u64::MAX }).unwrap();
    world.restart(ada);
    world.run_for(8_000);
    world.say(cyd, &club, "after");
    world.sync(bob);
    assert_eq!(world.shown(bob), ["before", "after"]);
}

#[test]
fn a_new_device_can_ask_for_the_history_of_a_muted_conversation() {
    for is_recovered in [false, true] {
        let mut world = World::new(15, 3);
        let ((ada, _), (bob, shares)) = (world.sign_up("ada"), world.sign_up("bob"));
        world.say(ada, "@bob", "a share");
        world.sync(bob);
        set_stance(&mut world, bob, ada, Stance::Blocked);
        let new = if is_recovered {
            // It is a device of the app, whose blocks outlast the device that set them.
            let config = lanternpost_client::Config { keeps_stances: true, ..<_>::default() };
            let new = world.add_device_on(<_>::default(), config);
            world.call(new, Command::Recover { shares, label: "new".into() }).unwrap();
            new
        } else {
            world.link(&[bob])
        };
        assert!(world.texts(new, "@ada").is_empty());
        let chat = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
        world.call(new, Command::Chat(ChatCommand::ReadMuted(chat))).unwrap();
        assert_eq!(world.texts(new, "@ada"), ["a share"]);

        // It is history, and the conversation is still muted.
        world.say(ada, "@bob", "later");
        assert_eq!(world.texts(new, "@ada"), ["a share"]);
        assert!(world.shown(new).is_empty());
    }
}

#[test]
fn a_muted_conversation_is_read_to_its_end_although_a_restore_has_shortened_it() {
    let (mut world, ada, bob) = ada_and_bob(16);
    world.say(ada, "@bob", "a share");
    set_stance(&mut world, bob, ada, Stance::Blocked);
    let chat = ChatId::direct(&world.keys(ada).0, &world.keys(bob).0);
    let backup = world.back_up();
    world.say(ada, "@bob", "lost");
    world.crash(ada);
    let new = world.link(&[bob]);
    world.sync(new);
    world.restore(&backup);
    world.run_for(8_000);
    world.call(new, Command::Chat(ChatCommand::ReadMuted(chat))).unwrap();
    world.sync(new);
    assert_eq!(world.texts(new, "@ada"), ["a share"]);
}

#[test]
fn a_former_contact_is_a_stranger_again_unless_it_has_been_written_to() {
    for has_written in [false, true] {
        let mut world = World::new(14, 3);
        let (ada, (lost, shares)) = (world.sign_up("ada").0, world.sign_up("bob"));
        set_stance(&mut world, lost, ada, Stance::Known);
        if has_written {
            world.say(lost, "@ada", "hello");
        }
        world.crash(lost);
        let bob = world.recover(&shares);
        set_stance(&mut world, bob, ada, Stance::Stranger);
        assert_eq!(create_at_once(&mut world, ada, MAX_GROUP_REQUESTS), MAX_GROUP_REQUESTS);
        assert_eq!(create_at_once(&mut world, ada, 1), usize::from(has_written));
    }
}

#[test]
fn a_new_device_gets_a_removed_ones_messages_to_someone_who_has_been_blocked_twice() {
    block_twice(World::new(15, 3), |_| ());
}

#[test]
fn a_block_and_an_unblock_under_version_4_keep_no_such_messages_back_either() {
    block_twice(World::founded_by(4, 15, Default::default()), World::upgrade_all);
}

fn block_twice(mut world: World, before_second: fn(&mut World)) {
    let (ada, (lost, shares)) = (world.sign_up("ada").0, world.sign_up("bob"));
    world.say(lost, "@ada", "mine");
    world.crash(lost);
    let bob = world.recover(&shares);
    for stance in [Stance::Blocked, Stance::Stranger] {
        set_stance(&mut world, bob, ada, stance);
    }
    before_second(&mut world);
    set_stance(&mut world, bob, ada, Stance::Blocked);
    let laptop = world.link(&[bob]);
    world.sync(laptop);
    let all = world.chat(laptop, ChatCommand::Recorded { after: 0, limit: 10, only: None });
    let lanternpost_client::ChatReply::Recorded(all) = all else { panic!("no messages") };
    assert_eq!(Vec::from_iter(all.into_iter().map(|(_, it)| it.content)), ["mine".into()]);
}
