//! Several admins, titles, and a group's log of who did what.

use lanternpost_client::{ChatInfo, ChatReply, Command, Warning};

use super::restores::{leave, members, reads, restore, wake};
use super::*;

fn named(name: &str) -> Vec<Person> {
    vec![Person::Name(name.into())]
}

pub(super) fn appoint(chat: ChatId, name: &str) -> ChatCommand {
    ChatCommand::AppointAdmins { chat: chat.into(), people: named(name) }
}

pub(super) fn demote(chat: ChatId, name: &str) -> ChatCommand {
    ChatCommand::DemoteAdmins { chat: chat.into(), people: named(name) }
}

pub(super) fn rename(chat: ChatId, title: &str) -> ChatCommand {
    ChatCommand::RenameGroup { chat: chat.into(), title: title.into() }
}

pub(super) fn info(world: &mut World, who: Who, chat: ChatId) -> ChatInfo {
    world.sync(who);
    let ChatReply::Info(info) = world.chat(who, ChatCommand::Info(chat.into())) else {
        panic!("no info")
    };
    info
}

pub(super) fn admins(world: &mut World, who: Who, chat: ChatId) -> String {
    let admins = info(world, who, chat).members.into_iter().filter(|it| it.admin);
    Vec::from_iter(admins.map(|it| it.name)).join(" ")
}

pub(super) fn story(world: &mut World, who: Who, chat: ChatId) -> Vec<String> {
    world.sync(who);
    // The first asking has the names fetched.
    world.chat(who, ChatCommand::GroupLog(chat.into()));
    world.run_for(500);
    let ChatReply::GroupLog(log) = world.chat(who, ChatCommand::GroupLog(chat.into())) else {
        panic!("no log")
    };
    log.iter().map(ToString::to_string).collect()
}

pub(super) fn warnings(world: &World, who: Who) -> Vec<String> {
    let why = |event: &Event| match event {
        Event::Warning(Warning::GroupUndone { why, .. }) => Some(why.clone()),
        _ => None,
    };
    world.events(who).iter().filter_map(why).collect()
}

fn refusal(world: &mut World, who: Who, command: ChatCommand) -> String {
    world.call(who, Command::Chat(command)).expect_err("it is refused").to_string()
}

#[test]
fn an_admin_changes_the_group_but_cannot_touch_an_earlier_admin() {
    let (mut world, [ada, bob, cyd], chat) = club(1);
    let (dee, _) = world.sign_up("dee");
    assert!(refusal(&mut world, ada, demote(chat, "ada")).contains("needs an admin"));
    assert!(refusal(&mut world, ada, appoint(chat, "dee")).contains("add that person first"));
    world.chat(ada, appoint(chat, "bob"));
    for change in [add(chat, "dee"), remove(chat, "cyd"), appoint(chat, "dee")] {
        world.chat(bob, change);
    }
    for change in [remove(chat, "ada"), demote(chat, "ada")] {
        assert!(refusal(&mut world, bob, change).contains("appointed later"));
    }
    world.chat(ada, demote(chat, "bob"));
    assert!(refusal(&mut world, bob, add(chat, "cyd")).contains("admin"));
    world.say(dee, "club", "hello");
    assert_eq!([ada, bob, cyd].map(|who| reads(&mut world, who, "hello")), [true, true, false]);
    assert_eq!([ada, bob, dee].map(|who| admins(&mut world, who, chat)), ["ada dee"; 3]);
}

#[test]
fn two_admins_who_act_at_once_both_succeed() {
    for seed in 0..8 {
        let (mut world, [ada, bob, cyd], chat) = club(seed);
        let (dee, _) = world.sign_up("dee");
        world.chat(ada, appoint(chat, "bob"));
        world.sync(bob);
        let adding = world.start(ada, Command::Chat(add(chat, "dee")));
        world.run_for(seed * 3);
        world.chat(bob, remove(chat, "cyd"));
        world.finish(adding).expect("dee is added");
        world.say(bob, "club", "hello");
        assert_eq!(members(&mut world, dee, chat), "ada bob dee");
        assert!(reads(&mut world, dee, "hello") && !reads(&mut world, cyd, "hello"));
    }
}

#[test]
fn a_handing_over_and_a_new_title_outlast_a_restore_and_reach_later_members() {
    let (mut world, [ada, bob, cyd], chat) = club(2);
    let (dee, backup) = (world.sign_up("dee").0, world.back_up());
    world.crash(cyd);
    world.chat(ada, rename(chat, "choir"));
    world.chat(ada, ChatCommand::HandOver { chat: chat.into(), to: Person::Name("cyd".into()) });
    restore(&mut world, &backup, &[ada]);
    world.crash(bob);
    wake(&mut world, cyd);
    world.chat(cyd, add(chat, "dee"));
    for who in [cyd, dee] {
        assert_eq!(info(&mut world, who, chat).title, "choir");
        assert_eq!(admins(&mut world, who, chat), "cyd");
    }
    assert_eq!(info(&mut world, cyd, chat).former_titles, ["club"]);
    let by_title = |title: &str| Command::Chat(ChatCommand::Info(ChatRef::Title(title.into())));
    assert!(
        world.call(dee, by_title("choir")).is_ok() && world.call(dee, by_title("club")).is_err()
    );
}

#[test]
fn every_device_has_the_same_log_although_one_was_out_meanwhile() {
    let (mut world, [ada, bob, cyd], chat) = club(3);
    let (eve, _) = world.sign_up("eve");
    for change in [remove(chat, "cyd"), add(chat, "eve"), leave(chat)] {
        world.chat(ada, change);
    }
    ["ada", "cyd"].into_iter().for_each(|name| _ = world.chat(bob, add(chat, name)));
    let expected = [
        "@ada created the group",
        "@ada added @bob",
        "@ada added @cyd",
        "@ada removed @cyd",
        "@ada added @eve",
        "@ada left",
        "@bob became the admin",
        "@bob added @ada",
        "@bob added @cyd",
    ];
    for who in [ada, bob, cyd, eve, world.link(&[cyd])] {
        assert_eq!(story(&mut world, who, chat), expected);
    }
}

/// Ada's tablet slept through her leaving, which a restore has lost. It makes `change`.
fn acts_after_a_lost_leaving(change: fn(ChatId) -> ChatCommand) -> (World, [Who; 3], ChatId) {
    let (mut world, [ada, bob, cyd], chat) = club(4);
    let (eve, tablet) = (world.sign_up("eve").0, world.link(&[ada]));
    let backup = world.back_up_as_follower();
    world.crash(tablet);
    world.chat(ada, leave(chat));
    restore(&mut world, &backup, &[ada, bob, cyd]);
    wake(&mut world, tablet);
    world.chat(tablet, change(chat));
    [bob, cyd].into_iter().for_each(|who| wake(&mut world, who));
    (world, [bob, cyd, eve], chat)
}

#[test]
fn a_joining_that_crosses_its_authors_leaving_is_shown_as_void_with_its_remedy() {
    let (mut world, [bob, cyd, eve], chat) = acts_after_a_lost_leaving(|chat| add(chat, "eve"));
    world.say(cyd, "club", "secret");
    assert!(!reads(&mut world, eve, "secret") && info(&mut world, eve, chat).left);
    for who in [bob, cyd, eve] {
        let [why] = &warnings(&world, who)[..] else { panic!("{:?}", warnings(&world, who)) };
        assert!(why.starts_with("@ada added @eve") && why.ends_with("can add @eve again"), "{why}");
    }
    world.chat(bob, add(chat, "eve"));
    world.say(cyd, "club", "welcome");
    assert!(reads(&mut world, eve, "welcome"));
}

#[test]
fn a_kill_while_a_warning_waits_for_a_name_does_not_lose_it() {
    let (mut world, [ada, bob], chat) = club(4);
    let (eve, tablet) = (world.sign_up("eve").0, world.link(&[ada]));
    let (hers, backup) = (world.keys(eve).0, world.back_up_as_follower());
    world.crash(tablet);
    world.chat(ada, leave(chat));
    world.sync(bob);
    restore(&mut world, &backup, &[ada, bob]);
    wake(&mut world, tablet);
    world.chat(tablet, add(chat, "eve"));
    world.filter(move |who, frame| match frame {
        Frame::Down(_, Some(Request::Facts { account, .. })) if (who, *account) == (bob, hers) => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    world.restart(bob);
    world.run_for(800);
    world.crash(bob);
    assert_eq!(warnings(&world, bob), [""; 0]);
    world.filter(|_, _| Verdict::Pass);
    for _ in 0..2 {
        wake(&mut world, bob);
        world.sync(bob);
        assert_eq!(warnings(&world, bob).len(), 1);
    }
}

#[test]
fn a_removal_by_a_past_admin_counts_and_is_shown_with_its_remedy() {
    let (mut world, [bob, cyd, _], chat) = acts_after_a_lost_leaving(|chat| remove(chat, "cyd"));
    assert_eq!(members(&mut world, bob, chat), "bob");
    for who in [bob, cyd] {
        let [why] = &warnings(&world, who)[..] else { panic!("{:?}", warnings(&world, who)) };
        assert!(
            why.starts_with("@ada removed @cyd") && why.ends_with("can add @cyd again"),
            "{why}"
        );
    }
    world.chat(bob, add(chat, "cyd"));
    world.say(cyd, "club", "back");
}

/// One restore makes ada the admin again, and she removes the sleeping cyd. The next loses that,
/// and makes cyd the admin.
#[test]
fn a_removal_of_the_rightful_admin_outlasts_a_restore_that_gives_it_the_post_again() {
    let (mut world, [ada, bob, cyd, dee], chat) = club(5);
    let older = world.back_up();
    world.crash(dee);
    [bob, ada].into_iter().for_each(|who| _ = world.chat(who, leave(chat)));
    let newer = world.back_up();
    restore(&mut world, &older, &[ada, bob, cyd]);
    world.rebuild(ada);
    world.sync(ada);
    world.chat(ada, remove(chat, "cyd"));
    wake(&mut world, dee);
    restore(&mut world, &newer, &[ada]);
    wake(&mut world, cyd);
    assert!(matches!(world.send(cyd, "club", "no").status, SendStatus::Refused(_)));
    world.say(dee, "club", "secret");
    assert!(!reads(&mut world, cyd, "secret"));
    assert_eq!(admins(&mut world, dee, chat), "dee");
}

#[test]
fn a_closed_admin_is_shown_and_its_group_goes_on_under_a_successor_and_a_new_key() {
    for is_old in [false, true] {
        let by_id = |(world, all, by_hand::OldGroup(chat))| (world, all, chat);
        let (mut world, [ada, bob, cyd], chat) =
            if is_old { by_id(by_hand::OldGroup::club(6)) } else { club(6) };
        let (dee, account) = (world.sign_up("dee").0, world.keys(ada).0);
        world.set_closed(account, "ada", true);
        world.run_for(2_000);
        world.say(cyd, "club", "after");
        let last = log(&mut world, bob, chat).pop().expect("the message");
        assert!(matches!(last.entry.body, Body::Message { generation: 2, .. }));
        world.chat(bob, add(chat, "dee"));
        let end =
            ["the operator closed the account of @ada", "@bob became the admin", "@bob added @dee"];
        for who in [bob, cyd, dee] {
            let story = story(&mut world, who, chat);
            assert_eq!(story[story.len() - end.len()..], end);
        }
        assert!(reads(&mut world, bob, "after"));
    }
}

#[test]
fn a_title_that_has_passed_to_another_group_sends_nothing() {
    let (mut world, [ada, bob], first) = club(4);
    let second = world.create_group(ada, "choir", &["bob"]);
    for chat in [first, second] {
        world.say(bob, &chat.to_string(), "hello");
    }
    world.chat(ada, rename(first, "old"));
    world.chat(ada, rename(second, "Club"));
    for who in [bob, world.link(&[bob])] {
        world.sync(who);
        let ticket = world.start_send(who, "CLUB", "secret");
        assert!(world.finish(ticket).is_err_and(|why| why.to_string().contains("has had")));
    }
    assert_eq!(world.say(ada, "CLUB", "she has named it").chat, second);
}

#[test]
fn a_lost_title_reaches_a_member_who_made_the_next_key_without_it() {
    let (mut world, [ada, bob], chat) = club(30);
    world.sync(bob);
    world.crash(bob);
    let backup = world.back_up();
    world.chat(ada, rename(chat, "choir"));
    // Ada gives the fact back, and stops before she has made a key.
    world.filter(|_, frame| match frame {
        Frame::Up(call) if call.request.append().is_some() => Verdict::Drop,
        _ => Verdict::Pass,
    });
    restore(&mut world, &backup, &[]);
    world.crash(ada);
    world.filter(|_, _| Verdict::Pass);
    wake(&mut world, bob);
    world.say(bob, &chat.to_string(), "hello");
    wake(&mut world, ada);
    assert_eq!(info(&mut world, bob, chat).title, "choir");
}

#[test]
fn a_lost_title_returns_with_a_sync_although_an_earlier_process_gave_its_fact_back() {
    let (mut world, [ada, bob], chat) = club(30);
    let backup = world.back_up();
    world.crash(bob);
    world.chat(ada, rename(chat, "choir"));
    on_appends(&mut world, ada, Verdict::Drop, |_| true);
    restore(&mut world, &backup, &[]);
    world.crash(ada);
    world.filter(|_, _| Verdict::Pass);
    world.restart(ada);
    world.sync(ada);
    world.crash(ada);
    wake(&mut world, bob);
    assert_eq!(info(&mut world, bob, chat).title, "choir");
}

#[test]
fn no_one_is_told_to_appoint_someone_who_is_out() {
    let (mut world, [ada, bob], chat) = club(31);
    let (account, backup) = (world.keys(bob).0, world.back_up());
    world.chat(ada, appoint(chat, "bob"));
    assert!(world.set_closed(account, "bob", true));
    restore(&mut world, &backup, &[]);
    assert_eq!(members(&mut world, ada, chat), "ada");
    assert_eq!(warnings(&world, ada), [""; 0]);
    assert!(refusal(&mut world, ada, add(chat, "bob")).ends_with("account (@bob)"));
}

#[test]
fn a_lost_joining_gives_a_reopened_account_only_a_seat_from_after_its_closing() {
    let (mut world, [ada, _], chat) = club(32);
    let (eve, _) = world.sign_up("eve");
    let (account, backup) = (world.keys(eve).0, world.back_up());
    world.crash(Who(1));
    world.chat(ada, add(chat, "eve"));
    world.sync(eve);
    [ada, eve].into_iter().for_each(|who| world.crash(who));
    for is_closed in [true, false] {
        world.run_for(60_000);
        assert!(world.set_closed(account, "eve", is_closed));
    }
    restore(&mut world, &backup, &[]);
    wake(&mut world, eve);
    assert_eq!(members(&mut world, eve, chat), "ada bob");
    let later = world.create_group(eve, "later", &["ada"]);
    restore(&mut world, &backup, &[]);
    assert_eq!(members(&mut world, eve, later), "eve ada");
}

/// While bob is out, ada adds the next admin, leaves, and replaces her device. Then he is added again.
fn send_without_a_cache_after_returning(has_left: bool, is_recovered: bool) {
    let mut world = World::new(33, 3);
    let (ada, shares) = world.sign_up("ada");
    let [(mut bob, bobs_shares), (eve, _)] = ["bob", "eve"].map(|name| world.sign_up(name));
    let chat = world.create_group(ada, "club", &["bob"]);
    world.sync(bob);
    let (who, departure) = if has_left { (bob, leave(chat)) } else { (ada, remove(chat, "bob")) };
    for (who, change) in [(who, departure), (ada, add(chat, "eve")), (ada, leave(chat))] {
        world.chat(who, change);
    }
    world.recover(&shares);
    world.chat(eve, add(chat, "bob"));
    if is_recovered {
        bob = world.recover(&bobs_shares);
    } else {
        world.rebuild(bob);
    }
    world.sync(bob);
    world.say(bob, &chat.to_string(), "back");
    assert!(reads(&mut world, eve, "back"));
}

#[test]
fn someone_who_left_and_is_back_takes_the_changes_in_between_as_a_joiner_does() {
    send_without_a_cache_after_returning(true, false);
    send_without_a_cache_after_returning(true, true);
}

#[test]
fn someone_who_was_removed_and_is_back_takes_the_changes_in_between() {
    send_without_a_cache_after_returning(false, false);
    send_without_a_cache_after_returning(false, true);
}

/// Bob is removed twice, the second time by the admin who was added while he was first out.
fn send_without_a_cache_after_two_returns(is_second_admin_replaced: bool) {
    let mut world = World::new(33, 3);
    let [(ada, adas_shares), (eve, eves_shares), (bob, _), (cyd, _)] =
        ["ada", "eve", "bob", "cyd"].map(|name| world.sign_up(name));
    let chat = world.create_group(ada, "club", &["bob"]);
    let eves_shares = is_second_admin_replaced.then_some(eves_shares);
    for (admin, shares, next, name) in
        [(ada, Some(adas_shares), eve, "eve"), (eve, eves_shares, cyd, "cyd")]
    {
        for change in [remove(chat, "bob"), add(chat, name), leave(chat)] {
            world.chat(admin, change);
        }
        if let Some(shares) = shares {
            world.recover(&shares);
        }
        world.chat(next, add(chat, "bob"));
    }
    // So that whichever replica he asks knows of the replacements.
    world.run_for(60_000);
    world.rebuild(bob);
    world.sync(bob);
    world.say(bob, &chat.to_string(), "back");
    assert!(reads(&mut world, cyd, "back"));
}

#[test]
fn someone_who_is_back_twice_has_its_first_removal_proved() {
    send_without_a_cache_after_two_returns(false);
}

#[test]
fn someone_who_is_back_twice_takes_a_new_admin_from_each_absence() {
    send_without_a_cache_after_two_returns(true);
}

/// Bob, who is out, is added by eve, and sends without a cache.
fn return_and_send(world: &mut World, [eve, bob]: [Who; 2], chat: ChatId) {
    world.chat(eve, add(chat, "bob"));
    world.run_for(60_000);
    world.rebuild(bob);
    world.sync(bob);
    world.say(bob, &chat.to_string(), "back");
    assert!(reads(world, eve, "back"));
}

#[test]
fn someone_whose_account_was_closed_and_who_is_back_takes_the_changes_in_between() {
    let mut world = World::new(34, 3);
    let [(ada, shares), (eve, _), (bob, _)] = ["ada", "eve", "bob"].map(|name| world.sign_up(name));
    let (chat, account) = (world.create_group(ada, "club", &["bob"]), world.keys(bob).0);
    assert!(world.set_closed(account, "bob", true) && world.set_closed(account, "bob", false));
    world.chat(ada, add(chat, "eve"));
    world.chat(ada, leave(chat));
    world.recover(&shares);
    return_and_send(&mut world, [eve, bob], chat);
}

#[test]
fn someone_who_is_back_takes_the_changes_in_between_although_a_restore_has_lost_their_entries() {
    for (is_group_lost, is_replaced_first) in
        [(false, false), (true, false), (false, true), (true, true)]
    {
        let mut world = World::new(34, 3);
        let [(ada, shares), (eve, _), (bob, _)] = ["ada", "eve", "bob"].map(|it| world.sign_up(it));
        let early = world.back_up();
        let chat = world.create_group(ada, "club", &["bob"]);
        let backup = if is_group_lost { early } else { world.back_up() };
        for change in [remove(chat, "bob"), add(chat, "eve"), leave(chat)] {
            world.chat(ada, change);
        }
        if is_replaced_first {
            world.recover(&shares);
            // So the removal is finished again before the group's facts are back.
            refuse_returns(&mut world);
            restore(&mut world, &backup, &[eve, bob]);
            world.filter(|_, _| Verdict::Pass);
            [eve, bob].into_iter().for_each(|who| wake(&mut world, who));
        } else {
            restore(&mut world, &backup, &[]);
            world.recover(&shares);
        }
        return_and_send(&mut world, [eve, bob], chat);
    }
}

#[test]
fn a_member_gives_back_the_lost_cut_of_an_author_who_stays_away() {
    for (is_group_lost, is_giver_late) in [(false, false), (true, false), (false, true)] {
        let mut world = World::new(34, 3);
        let [(ada, shares), (eve, _), (bob, _), (cyd, _)] =
            ["ada", "eve", "bob", "cyd"].map(|it| world.sign_up(it));
        let early = world.back_up();
        let chat = world.create_group(ada, "club", &["bob"]);
        let backup = if is_group_lost { early } else { world.back_up() };
        for change in [remove(chat, "bob"), add(chat, "eve"), add(chat, "cyd"), leave(chat)] {
            world.chat(ada, change);
        }
        world.sync(cyd);
        world.crash(cyd);
        let laptop = world.recover(&shares);
        world.sync(eve);
        restore(&mut world, &backup, &[ada, laptop, eve, bob]);
        // Cyd has the facts, and not the chain end.
        let order = if is_giver_late { [cyd, eve, bob] } else { [eve, cyd, bob] };
        order.into_iter().for_each(|who| wake(&mut world, who));
        return_and_send(&mut world, [eve, bob], chat);
    }
}

/// Ada recovers several times, so the first author of the lost chain end is out. The restore finds her last
/// device up, or gone for good.
fn return_after_recoveries(count: usize, has_left: bool, is_up: bool) {
    let mut world = World::new(34, 3);
    let [(ada, shares), (eve, _), (bob, _)] = ["ada", "eve", "bob"].map(|it| world.sign_up(it));
    let backup = world.back_up();
    let chat = world.create_group(ada, "club", &["bob"]);
    for change in [remove(chat, "bob"), add(chat, "eve"), appoint(chat, "eve")] {
        world.chat(ada, change);
    }
    if has_left {
        world.chat(ada, leave(chat));
    }
    let mut asleep = vec![ada];
    asleep.extend((1..count).map(|_| world.recover(&shares)).chain([eve, bob]));
    let last = world.recover(&shares);
    [last, eve].into_iter().for_each(|who| world.sync(who));
    refuse_returns(&mut world);
    restore(&mut world, &backup, &asleep);
    world.crash(last);
    world.filter(|_, _| Verdict::Pass);
    [eve, bob].into_iter().chain(is_up.then_some(last)).for_each(|who| wake(&mut world, who));
    return_and_send(&mut world, [eve, bob], chat);
}

#[test]
fn a_device_repeats_the_lost_cut_of_an_author_that_it_has_replaced() {
    return_after_recoveries(2, false, true);
}

#[test]
fn a_lost_cut_serves_although_its_author_is_out_and_its_account_is_away() {
    for (count, has_left) in [(2, false), (2, true), (5, false), (17, true)] {
        return_after_recoveries(count, has_left, false);
    }
}

#[test]
#[should_panic(expected = "a removed device changed this group")]
fn known_issue_a_lost_cut_serves_after_18_replacements() {
    return_after_recoveries(18, true, false);
}

#[test]
fn a_cut_names_the_lost_changes_that_its_author_saw_although_they_are_not_back() {
    let mut world = World::new(34, 3);
    let [(ada, _), (eve, _), (bob, _)] = ["ada", "eve", "bob"].map(|it| world.sign_up(it));
    let (chat, laptop) = (world.create_group(ada, "club", &["bob"]), world.link(&[ada]));
    let tablet = world.link(&[ada]);
    world.say(laptop, "club", "hello");
    let backup = world.back_up();
    for change in [remove(chat, "bob"), add(chat, "eve")] {
        world.chat(laptop, change);
    }
    world.sync(ada);
    world.chat(laptop, leave(chat));
    [ada, tablet].into_iter().for_each(|who| world.sync(who));
    let removal = Command::Remove(vec![world.keys(laptop).1.id()]);
    refuse_returns(&mut world);
    restore(&mut world, &backup, &[laptop, eve, bob]);
    assert_eq!(world.change(&[ada, tablet], removal), lanternpost_client::ChangeStatus::Confirmed);
    world.filter(|_, _| Verdict::Pass);
    [eve, bob].into_iter().for_each(|who| wake(&mut world, who));
    return_and_send(&mut world, [eve, bob], chat);
}

/// A thief and a store that lies could show ada's new device and bob the very same.
#[test]
#[should_panic(expected = "a removed device changed this group")]
fn limit_lost_changes_need_no_voucher_although_their_device_was_removed_before_they_came_back() {
    let mut world = World::new(34, 3);
    let [(ada, shares), (eve, _), (bob, _)] = ["ada", "eve", "bob"].map(|it| world.sign_up(it));
    let chat = world.create_group(ada, "club", &["bob"]);
    let backup = world.back_up();
    for change in [remove(chat, "bob"), add(chat, "eve"), leave(chat)] {
        world.chat(ada, change);
    }
    restore(&mut world, &backup, &[ada, eve, bob]);
    world.recover(&shares);
    [eve, bob].into_iter().for_each(|who| wake(&mut world, who));
    return_and_send(&mut world, [eve, bob], chat);
}

#[test]
fn a_restore_from_before_an_admins_closing_keeps_what_that_admin_had_granted() {
    let (mut world, [ada, bob], chat) = club(35);
    let (eve, _) = world.sign_up("eve");
    let (account, backup) = (world.keys(ada).0, world.back_up());
    for change in [add(chat, "eve"), appoint(chat, "eve"), rename(chat, "guild")] {
        world.chat(ada, change);
    }
    assert!(world.set_closed(account, "ada", true));
    restore(&mut world, &backup, &[ada]);
    assert_eq!(members(&mut world, bob, chat), "bob eve");
    world.chat(eve, remove(chat, "bob"));
    assert_eq!(info(&mut world, eve, chat).title, "guild");
    assert_eq!(warnings(&world, bob), [""; 0]);
}

#[test]
fn a_restore_keeps_what_an_admin_granted_while_its_account_was_being_closed() {
    let (mut world, [ada, bob], chat) = club(35);
    world.sign_up("eve");
    let (account, backup) = (world.keys(ada).0, world.back_up());
    assert!(world.close_despite(account, "ada", |world| _ = world.chat(ada, add(chat, "eve"))));
    restore(&mut world, &backup, &[ada]);
    assert_eq!(members(&mut world, bob, chat), "bob eve");
}

#[test]
fn a_closed_admins_grant_outlasts_a_restore_that_loses_her_last_changes_for_good() {
    [1, 31].into_iter().for_each(close_after_unseen_changes);
}

#[test]
#[should_panic(expected = "eve is out")]
fn known_issue_a_closed_admins_grant_outlasts_the_loss_of_her_last_32_changes() {
    close_after_unseen_changes(32);
}

/// The closing names ada's renamings, which only she has seen.
fn close_after_unseen_changes(unseen: usize) {
    let (mut world, [ada, bob], chat) = club(35);
    let (eve, _) = world.sign_up("eve");
    let (account, backup) = (world.keys(ada).0, world.back_up());
    world.chat(ada, add(chat, "eve"));
    world.sync(bob);
    [bob, eve].into_iter().for_each(|who| world.crash(who));
    (0..unseen).for_each(|n| _ = world.chat(ada, rename(chat, &format!("guild {n}"))));
    assert!(world.set_closed(account, "ada", true));
    restore(&mut world, &backup, &[ada, eve]);
    wake(&mut world, bob);
    assert!(members(&mut world, bob, chat).contains("eve"), "eve is out");
}

#[test]
fn a_reopened_account_keeps_its_new_seat_through_a_restore_from_before_its_closing() {
    let (mut world, [ada, bob], chat) = club(35);
    let (account, backup) = (world.keys(bob).0, world.back_up());
    assert!([true, true, false].into_iter().all(|it| world.set_closed(account, "bob", it)));
    world.sign_up("eve");
    for (who, change) in
        [(ada, add(chat, "bob")), (ada, appoint(chat, "bob")), (bob, add(chat, "eve"))]
    {
        world.chat(who, change);
    }
    restore(&mut world, &backup, &[]);
    assert_eq!(members(&mut world, ada, chat), "ada bob eve");
    world.say(bob, &chat.to_string(), "back");
    // A later closing counts, though no device has seen it.
    [ada, bob, Who(2)].into_iter().for_each(|who| world.crash(who));
    assert!(world.set_closed(account, "bob", true));
    restore(&mut world, &backup, &[]);
    wake(&mut world, ada);
    assert_eq!(members(&mut world, ada, chat), "ada eve");
}

/// Removes a device that is switched off, and so does not hear of it.
pub(super) fn remove_in_absence(world: &mut World, by: Who, target: Who) {
    let removal = Command::Remove(vec![world.keys(target).1.id()]);
    world.crash(target);
    assert_eq!(world.change(&[by], removal), lanternpost_client::ChangeStatus::Confirmed);
}

/// Whether ada is an admin once her phone has tried to hand the group over, and is out.
fn keeps_the_group(is_removal_lost: bool) -> bool {
    let mut world = super::thieves::guarded(36);
    let [ada, bob] = ["ada", "bob"].map(|it| world.sign_up(it).0);
    let chat = world.create_group(ada, "club", &["bob"]);
    let phone = world.link(&[ada]);
    world.sync(phone);
    if is_removal_lost {
        let backup = world.back_up_as_follower();
        world.crash(bob);
        remove_in_absence(&mut world, ada, phone);
        restore(&mut world, &backup, &[ada]);
        wake(&mut world, phone);
    }
    world.chat(phone, appoint(chat, "bob"));
    world.call(phone, Command::Chat(demote(chat, "ada"))).ok();
    match is_removal_lost {
        true => wake(&mut world, ada),
        false => world.remove(&[ada], phone),
    }
    info(&mut world, ada, chat).members.iter().any(|it| it.name == "ada" && it.admin)
}

#[test]
fn a_stolen_device_cannot_give_a_group_to_an_earlier_member() {
    assert!(keeps_the_group(false), "the group is gone");
}

#[test]
fn a_device_whose_removal_is_lost_cannot_give_a_group_away_meanwhile() {
    assert!(keeps_the_group(true), "the group is gone");
}

/// She acts as if the device that handed the group over had been stolen.
#[test]
fn an_expelled_founder_can_remove_no_one() {
    let mut world = super::thieves::guarded(36);
    let [ada, bob, cyd] = ["ada", "bob", "cyd"].map(|it| world.sign_up(it).0);
    let chat = world.create_group(ada, "club", &["bob"]);
    for change in [add(chat, "cyd"), appoint(chat, "bob")] {
        world.chat(ada, change);
    }
    refusal(&mut world, ada, demote(chat, "ada"));
    super::thieves::pass(&mut world, lanternpost_wire::limits::REMOVAL_WAIT_MS);
    world.chat(ada, demote(chat, "ada"));
    let spare = world.link(&[ada]);
    world.sync(spare);
    world.sync(bob);
    world.chat(bob, remove(chat, "ada"));
    remove_in_absence(&mut world, spare, ada);
    world.sync(spare);
    for change in [remove(chat, "cyd"), demote(chat, "bob"), remove(chat, "bob")] {
        let why = refusal(&mut world, spare, change);
        assert!(why.contains("not in the conversation"), "{why}");
    }
    assert_eq!(admins(&mut world, cyd, chat), "bob");
    assert_eq!(info(&mut world, bob, chat).members.len(), 2);
}

/// The stories from here on are of the rule that holds until `cluster upgrade` activates version 6.
fn club_of_version_5() -> (World, [Who; 2], ChatId) {
    let mut world = World::founded_by(5, 37, Default::default());
    let devices = ["ada", "bob"].map(|it| world.sign_up(it).0);
    let chat = world.create_group(devices[0], "club", &["bob"]);
    devices.iter().for_each(|&who| world.sync(who));
    (world, devices, chat)
}

/// Ada has three devices, and the last has just added mal to her club and appointed him.
fn with_a_new_admin() -> (World, [Who; 4], ChatId) {
    let (mut world, [ada, bob], chat) = club_of_version_5();
    let laptop = world.link(&[ada]);
    let phone = world.link(&[ada, laptop]);
    let mal = world.sign_up("mal").0;
    world.chat(phone, add(chat, "mal"));
    world.chat(phone, appoint(chat, "mal"));
    [ada, mal].into_iter().for_each(|who| world.sync(who));
    (world, [ada, phone, bob, mal], chat)
}

fn assert_cannot_resign(world: &mut World, who: Who, chat: ChatId) {
    for change in [demote(chat, "ada"), ChatCommand::LeaveGroup(chat.into()), demote(chat, "ada")] {
        let why = refusal(world, who, change);
        assert!(why.contains("another of your devices"), "{why}");
    }
}

#[test]
fn a_stolen_device_cannot_give_a_group_to_a_newcomer() {
    let (mut world, [ada, stolen, bob, _], chat) = with_a_new_admin();
    assert_cannot_resign(&mut world, stolen, chat);
    world.remove(&[ada], stolen);
    assert_cannot_resign(&mut world, ada, chat);
    world.chat(ada, remove(chat, "mal"));
    assert_eq!(members(&mut world, bob, chat), "ada bob");
}

#[test]
fn a_stolen_device_cannot_give_a_group_to_a_newcomer_whose_addition_was_given_back() {
    let (mut world, [ada, bob], chat) = club_of_version_5();
    let laptop = world.link(&[ada]);
    let stolen = world.link(&[ada, laptop]);
    world.sign_up("mal");
    let backup = world.back_up();
    world.chat(stolen, add(chat, "mal"));
    world.restore(&backup);
    world.run_for(30_000);
    world.chat(stolen, appoint(chat, "mal"));
    world.call(stolen, Command::Chat(demote(chat, "ada"))).ok();
    assert_ne!(admins(&mut world, bob, chat), "mal", "one device has given the group away");
}

#[test]
fn a_group_that_is_given_back_whole_tells_its_newcomers_from_its_founding_members() {
    for (heir, is_given) in [("mal", false), ("cyd", true)] {
        let mut world = World::founded_by(5, 37, Default::default());
        let [ada, bob, ..] = ["ada", "bob", "cyd", "dee", "mal"].map(|it| world.sign_up(it).0);
        world.link(&[ada]);
        let backup = world.back_up();
        let chat = world.create_group(ada, "club", &["bob", "cyd", "dee"]);
        for change in [add(chat, "mal"), remove(chat, "dee")] {
            world.chat(ada, change);
        }
        world.restore(&backup);
        world.run_for(30_000);
        world.chat(ada, appoint(chat, heir));
        world.call(ada, Command::Chat(demote(chat, "ada"))).ok();
        assert_eq!(admins(&mut world, bob, chat) == heir, is_given, "{heir}");
    }
}

#[test]
fn a_stolen_device_cannot_pass_a_newcomer_off_as_the_longest_standing_member() {
    let (mut world, [_, stolen, _, mal], chat) = with_a_new_admin();
    world.sign_up("max");
    for change in [add(chat, "max"), remove(chat, "bob"), add(chat, "bob")] {
        world.chat(mal, change);
    }
    world.sync(stolen);
    world.chat(stolen, appoint(chat, "max"));
    world.chat(stolen, remove(chat, "mal"));
    assert_cannot_resign(&mut world, stolen, chat);
}

#[test]
fn a_newcomer_is_given_a_group_by_two_devices_or_after_three_days() {
    for waits in [false, true] {
        let (mut world, [ada, phone, bob, _], chat) = with_a_new_admin();
        assert_cannot_resign(&mut world, phone, chat);
        if waits {
            world.skip(lanternpost_wire::limits::REMOVAL_WAIT_MS);
            world.run_for(5_000);
        }
        world.chat(if waits { phone } else { ada }, demote(chat, "ada"));
        assert_eq!(admins(&mut world, bob, chat), "mal");
    }
}

#[test]
fn a_recovered_only_device_can_give_a_group_to_a_newcomer() {
    let mut world = World::founded_by(5, 37, Default::default());
    let [(ada, shares), (bob, _), _] = ["ada", "bob", "eve"].map(|it| world.sign_up(it));
    let chat = world.create_group(ada, "club", &["bob"]);
    let ada = world.recover(&shares);
    world.sync(ada);
    for change in [add(chat, "eve"), appoint(chat, "eve"), demote(chat, "ada")] {
        world.chat(ada, change);
    }
    assert_eq!(admins(&mut world, bob, chat), "eve");
}

#[test]
fn an_only_device_gives_a_group_away_after_a_policy_from_before_the_upgrade() {
    let mut world = World::founded_by(4, 37, Default::default());
    let [ada, ..] = ["ada", "bob", "eve"].map(|it| world.sign_up(it).0);
    let chat = world.create_group(ada, "club", &["bob"]);
    world.change(&[ada], Command::SetPolicy { grant: Some(2), revoke: None });
    for node in world.node_ids() {
        world.kill_node(node);
        world.install(node, lanternpost_wire::VERSION);
        world.start_node(node);
        world.run_for(10_000);
    }
    world.run_for(5_000);
    for change in [add(chat, "eve"), appoint(chat, "eve"), demote(chat, "ada")] {
        world.chat(ada, change);
    }
}

#[test]
fn one_device_can_leave_a_group_to_an_earlier_member() {
    let (mut world, [_, phone, bob, _], chat) = with_a_new_admin();
    world.chat(phone, demote(chat, "mal"));
    world.chat(phone, ChatCommand::LeaveGroup(chat.into()));
    assert_eq!(admins(&mut world, bob, chat), "bob");
}

#[test]
fn a_founders_first_device_needs_a_second_only_once_it_has_one() {
    for has_second in [false, true] {
        let (mut world, [mut ada, bob], chat) = club_of_version_5();
        world.sign_up("mal");
        world.chat(ada, add(chat, "mal"));
        world.chat(ada, appoint(chat, "mal"));
        if has_second {
            let laptop = world.link(&[ada]);
            world.run_for(500);
            assert_cannot_resign(&mut world, ada, chat);
            ada = laptop;
        }
        world.chat(ada, demote(chat, "ada"));
        assert_eq!(admins(&mut world, bob, chat), "mal");
    }
}
