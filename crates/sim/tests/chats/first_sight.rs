//! A device with no cache sends without reading history, and a lying store gains nothing by that.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatReply, Command, Error, Outgoing, SendId, Sent};
use lanternpost_wire::{KeyRecord, RosterEntry};

use super::by_hand::OldGroup;
use super::*;

fn leave(world: &mut World, who: Who, chat: ChatId) {
    world.chat(who, ChatCommand::LeaveGroup(ChatRef::Id(chat)));
}

/// Links a device, which removes `who` and takes its place.
fn replace(world: &mut World, who: &mut Who) {
    let next = world.link(&[*who]);
    world.remove(&[next], *who);
    world.crash(std::mem::replace(who, next));
}

/// Rebuilds `who`, whose reads of messages go unanswered if `picked` accepts them.
fn rebuild_without(world: &mut World, who: Who, picked: fn(&Read) -> bool) {
    world.filter(move |to, frame| match frame {
        Frame::Down(_, Some(Request::Read(read)))
            if to == who && read.filter == Filter::All && picked(read) =>
        {
            Verdict::Hold
        }
        _ => Verdict::Pass,
    });
    world.rebuild(who);
}

/// Has a rebuilt `who` send before it gets any history, and returns all that it then holds.
fn after_a_cold_send(world: &mut World, who: Who, chat: ChatId) -> Vec<String> {
    rebuild_without(world, who, |_| true);
    world.say(who, &chat.to_string(), "cold");
    world.release();
    world.texts(who, "club")
}

#[test]
fn a_cold_device_sends_at_once_however_often_its_account_has_gone_and_come_back() {
    let (mut world, [mut ada, mut bob], chat) = club(1);
    for round in 0..6 {
        world.say(bob, "club", &round.to_string());
        match round % 2 {
            0 => leave(&mut world, bob, chat),
            _ => drop(world.chat(ada, remove(chat, "bob"))),
        }
        replace(&mut world, &mut bob);
        replace(&mut world, &mut ada);
        world.chat(ada, add(chat, "bob"));
        world.sync(bob);
    }
    let expected = [numbered(6), vec!["cold".into()]].concat();
    assert_eq!(after_a_cold_send(&mut world, bob, chat), expected);
}

#[test]
fn departures_are_proved_in_however_many_pages_they_come() {
    let (mut world, [ada, mut bob], chat) = club(6);
    for _ in 0..20 {
        leave(&mut world, bob, chat);
        replace(&mut world, &mut bob);
        world.chat(ada, add(chat, "bob"));
        world.sync(bob);
    }
    world.filter(move |who, frame| match frame {
        Frame::Up(call) if who == bob => match &mut call.request {
            Request::Read(read) if read.filter == Filter::All => Verdict::Drop,
            Request::Read(read) => {
                read.limit = 5;
                Verdict::Pass
            }
            _ => Verdict::Pass,
        },
        _ => Verdict::Pass,
    });
    world.rebuild(bob);
    world.say(bob, &chat.to_string(), "cold");
}

#[test]
fn a_cold_device_of_a_creator_who_has_come_back_sends_at_once() {
    let (mut world, [mut ada, bob], chat) = club(2);
    for round in 0..3 {
        world.say(ada, "club", &round.to_string());
        leave(&mut world, ada, chat);
        replace(&mut world, &mut ada);
        world.chat(bob, add(chat, "ada"));
        world.sync(ada);
    }
    assert_eq!(after_a_cold_send(&mut world, ada, chat), ["0", "1", "2", "cold"]);
}

#[test]
fn a_cold_device_sends_at_once_although_only_removed_devices_have_written_key_records() {
    let (mut world, [mut ada, bob, _], chat) = club(3);
    for change in [remove(chat, "cyd"), add(chat, "cyd"), remove(chat, "cyd")] {
        world.chat(ada, change);
        replace(&mut world, &mut ada);
    }
    world.crash(ada);
    assert_eq!(after_a_cold_send(&mut world, bob, chat), ["cold"]);
}

#[test]
fn a_cold_device_needs_only_the_latest_key_records_of_a_group_that_has_often_changed() {
    let (mut world, [ada, bob, _], chat) = club(8);
    for round in 0..60 {
        let name = if round % 7 == 3 { "bob" } else { "cyd" };
        for change in [remove(chat, name), add(chat, name)] {
            world.chat(ada, change);
            say_all(&mut world, ada, "club", &numbered(20));
        }
        world.say(bob, "club", "own");
    }
    let all = [world.texts(bob, "club"), vec!["cold".into()]].concat();
    let records = Rc::new(Cell::new(0));
    let count = records.clone();
    world.filter(move |_, frame| {
        match frame {
            Frame::Up(lanternpost_wire::Call { request: Request::Read(read), .. }) => {
                match read.filter {
                    Filter::Control => read.limit = 8,
                    Filter::All if read.after < 2_000 => return Verdict::Drop,
                    _ => {}
                }
            }
            frame => {
                let entries = fetched(frame).into_iter().flatten();
                count.update(|n| {
                    n + entries.filter(|it| matches!(it.entry.body, Body::Key(_))).count()
                });
            }
        }
        Verdict::Pass
    });
    world.rebuild(bob);
    world.say(bob, "club", "cold");
    assert!(records.get() < 60, "it read {} of 121 records", records.get());
    world.filter(|_, _| Verdict::Pass);
    world.restart(bob);
    assert!(world.texts(bob, "club") == all);
}

#[test]
fn new_devices_open_a_group_that_has_often_changed_in_whatever_order_the_answers_come() {
    let (mut world, [ada, bob, _], chat) = club(9);
    let (dee, _) = world.sign_up("dee");
    for _ in 0..25 {
        for change in [remove(chat, "cyd"), add(chat, "cyd")] {
            world.chat(ada, change);
            say_all(&mut world, bob, "club", &numbered(45));
        }
    }
    world.chat(ada, add(chat, "dee"));
    world.filter(|_, frame| {
        if let Frame::Up(call) = frame
            && let Request::Read(read @ Read { filter: Filter::Control, .. }) = &mut call.request
        {
            read.limit = 4;
        }
        Verdict::Pass
    });
    world.weather = lanternpost_sim::Weather { late: 0.3, late_ms: 80, ..Default::default() };
    for who in [ada, bob, dee] {
        let (new, code) = world.offer(NAMES[who.0]);
        world.change(&[who], Command::Approve { code });
        world.call(new, Command::Joined).expect("it joins");
        for _ in 0..40 {
            world.say(new, "club", "cold");
            assert!(world.texts(new, "club") == world.texts(who, "club"));
            world.rebuild(new);
        }
    }
}

#[test]
fn old_history_stands_aside_for_a_cold_send_but_not_for_long() {
    let (mut world, [ada, bob]) = people(7);
    say_all(&mut world, bob, "@ada", &numbered(2_200));
    on_appends(&mut world, ada, Verdict::Hold, |_| true);
    world.rebuild(ada);
    world.start_send(ada, "@bob", "cold");
    let held = [700, 700].map(|ms| {
        world.run_for(ms);
        world.history(ada, "@bob").len()
    });
    assert_eq!(held, [64, 2_200]);
}

#[test]
fn only_the_settings_history_is_read_between_a_names_lookup_and_a_cold_send() {
    let (mut world, [ada, bob]) = people(7);
    say_all(&mut world, ada, "@ada", &numbered(2_200));
    say_all(&mut world, bob, "@ada", &numbered(2_200));
    world.rebuild(ada);
    world.start(ada, Command::Chat(ChatCommand::Info(ChatRef::Name("bob".into()))));
    let held = [700, 700].map(|ms| {
        world.run_for(ms);
        ["@ada", "@bob"].map(|chat| world.history(ada, chat).len())
    });
    assert_eq!(held, [[2_200, 64], [2_200, 2_200]]);
}

/// Ada has sent 300 messages under the keys 0 to 299, after a long history of bob's.
fn after_many_keyed_sends() -> (World, Who, Vec<Sent>) {
    let (mut world, [ada, bob]) = people(4);
    say_all(&mut world, bob, "@ada", &numbered(200));
    let sent = numbered(300).iter().map(|key| send_under(&mut world, ada, key)).collect();
    (world, ada, sent)
}

fn send_under(world: &mut World, who: Who, key: &str) -> Sent {
    let (chat, content) = (ChatRef::Name("bob".into()), key.into());
    let send = ChatCommand::Send { chat, content, key: Some(key.into()) };
    let ticket = world.start(who, Command::Chat(send));
    world.finish_send(ticket)
}

#[test]
fn a_rebuilt_device_sends_under_a_new_id_without_reading_anything() {
    let (mut world, ada, _) = after_many_keyed_sends();
    rebuild_without(&mut world, ada, |_| true);
    let (chat, id) = (ChatRef::Name("bob".into()), MessageId([7; 16]));
    let send = ChatCommand::Submit(Outgoing::new(chat, SendId::Fresh(id), "new".into()));
    let ticket = world.start(ada, Command::Chat(send));
    assert_eq!(world.finish_send(ticket).status, SendStatus::Saved);
}

#[test]
fn a_rebuilt_device_finds_a_callers_key_in_its_own_chain_before_it_has_read_history() {
    let (mut world, ada, sent) = after_many_keyed_sends();
    rebuild_without(&mut world, ada, |read| read.from == End::Oldest);
    for key in [0, 299] {
        assert_eq!(send_under(&mut world, ada, &key.to_string()), sent[key]);
    }
    assert_eq!(send_under(&mut world, ada, "new").status, SendStatus::Saved);
    world.release();
    assert_eq!(log(&mut world, ada, sent[0].chat).len(), 1 + 200 + 300 + 1);
}

#[test]
fn more_keyed_sends_are_searched_once_each_and_not_with_the_whole_chain() {
    let (mut world, ada, sent) = after_many_keyed_sends();
    let searched = Rc::new(Cell::new(0));
    let count = searched.clone();
    world.filter(move |_, frame| {
        if let Frame::Up(call) = frame
            && let Request::Read(read @ Read { filter: Filter::All, .. }) = &mut call.request
        {
            if read.from == End::Oldest {
                return Verdict::Drop;
            }
            read.limit = 50;
            count.set(count.get() + 1);
        }
        Verdict::Pass
    });
    world.rebuild(ada);
    let later: Vec<_> =
        (300..700).map(|key| send_under(&mut world, ada, &key.to_string())).collect();
    assert_eq!(send_under(&mut world, ada, "300"), later[0]);
    assert_eq!(send_under(&mut world, ada, "0"), sent[0]);
    assert!(searched.get() <= 2 * 700 / 50, "{} reads", searched.get());
}

/// An old group of three, which `gone` has left. A removed device of `victim`'s account then forges its
/// leaving, and `gone` lets it in again beside dee, who is a stranger.
struct Plot {
    world: World,
    chat: ChatId,
    victim: Who,
    founding: Stored,
    thief: Stored,
    /// The leaving and the joining.
    lies: Vec<Stored>,
}

impl Plot {
    /// The victim is the creator, or else the creator is the one who has gone.
    fn new(is_creator: bool) -> Self {
        let (mut world, [ada, bob, _], old @ OldGroup(chat)) = OldGroup::club(5);
        let (dee, _) = world.sign_up("dee");
        let (victim, gone) = if is_creator { (ada, bob) } else { (bob, ada) };
        let phone = world.link(&[victim]);
        old.leave(&mut world, gone);
        old.rekey(&mut world, phone);
        world.say(phone, &chat.to_string(), "hello");
        let (keys, told) = (world.keys(phone).1, log(&mut world, phone, chat));
        let thief = told.last().expect("its message").clone();
        on_appends(&mut world, victim, Verdict::Drop, |it| !it.entry.body.heads().is_empty());
        world.remove(&[victim], phone);
        world.run_for(1_000);
        old.rekey(&mut world, victim);
        world.restart(victim);
        world.filter(|_, _| Verdict::Pass);
        world.sync(victim);
        let told = log(&mut world, victim, chat);
        let records = told.iter().filter_map(|it| match &it.entry.body {
            Body::Key(record) => Some(record),
            _ => None,
        });
        let last = records.max_by_key(|record| record.generation).expect("a record").clone();

        let (n, prev, seq) = (thief.entry.n + 1, thief.entry.hash(), told.len() as u64 + 1);
        let mut entry = Entry { n, prev, body: Body::Leave, ..(*thief.entry).clone() };
        entry.sign(keys.signing());
        let out = Stored { seq, prev_seq: thief.seq, entry: entry.into(), ..thief.clone() };
        let roster = [gone, dee, victim].map(|who| RosterEntry {
            account: world.keys(who).0,
            epoch: journal(&mut world, who).sending_epoch().expect("settled"),
            admin: who == gone,
        });
        let (generation, added) = (last.generation + 1, vec![roster[2].account]);
        let record = KeyRecord { generation, roster: roster.to_vec(), added, ..*last };
        let back = forge(&mut world, gone, &told, |_| Body::Key(record.into()));
        let lies = vec![out, Stored { seq: seq + 1, ..back }];
        Self { world, chat, victim, founding: told[0].clone(), thief, lies }
    }

    /// The store hides the chain end from the victim, adds `lies` to its log, and claims that there is
    /// this much more.
    fn tell(&mut self, lies: Vec<Stored>, more: u64) -> Rc<Cell<bool>> {
        let Body::Key(record) = &self.lies[1].entry.body else { panic!("no record") };
        let (victim, dee) = (self.victim, record.roster[1].account);
        let (line, end) =
            ([self.founding.clone(), self.lies[0].clone()], lies.last().map_or(0, |it| it.seq));
        let sealed = Rc::new(Cell::new(false));
        let seen = sealed.clone();
        self.world.filter(move |who, frame| {
            match frame {
                _ if who != victim => {}
                Frame::Up(call) => {
                    if let Some(append) = call.request.append() {
                        seen.set(seen.get() || append.seals.iter().any(|(to, _)| *to == dee));
                        return Verdict::Drop;
                    }
                }
                Frame::Down(FromNode::Answer { result: Ok(answer), .. }, asked) => {
                    match (answer, asked) {
                        (Answer::Page(page), Some(Request::Read(read))) => {
                            page.entries
                                .retain(|it| !matches!(it.entry.body, Body::ChainEnd { .. }));
                            if read.filter == Filter::Succession {
                                page.entries = line.to_vec();
                                return Verdict::Pass;
                            }
                            page.until = page.head.max(end).min(read.until).max(page.after);
                            page.head = page.head.max(end) + more;
                            let range = page.after + 1..=page.until;
                            page.entries
                                .extend(lies.iter().filter(|it| range.contains(&it.seq)).cloned());
                        }
                        (Answer::ChangesSince(moved), _) => {
                            moved.heads.iter_mut().for_each(|it| it.seq = it.seq.max(end));
                        }
                        (Answer::Chat(state), _) => {
                            (state.key, state.head) = (None, state.head.max(end) + more);
                        }
                        (Answer::Checked(checked), _) => checked.held.fill(true),
                        _ => {}
                    }
                }
                Frame::Down(..) => {}
            }
            Verdict::Pass
        });
        sealed
    }

    /// Has `who` sign the joining instead, as the admin in this seat.
    fn rejoin_by(&mut self, who: Who, seat: usize) {
        let Body::Key(mut record) = self.lies[1].entry.body.clone() else { panic!("no record") };
        let (account, keys) = self.world.keys(who);
        let epoch = journal(&mut self.world, who).sending_epoch().expect("settled");
        record.roster[seat] = RosterEntry { account, epoch, admin: true };
        record.roster.iter_mut().enumerate().for_each(|(at, it)| it.admin = at == seat);
        let entry = std::sync::Arc::make_mut(&mut self.lies[1].entry);
        (entry.account, entry.epoch, entry.device) = (account, epoch, keys.id());
        entry.body = Body::Key(record);
        entry.sign(keys.signing());
    }

    fn members(&mut self) -> usize {
        match self.world.chat(self.victim, ChatCommand::Info(ChatRef::Id(self.chat))) {
            ChatReply::Info(info) => info.members.len(),
            other => panic!("no conversation: {other:?}"),
        }
    }

    /// Starts the victim with an empty cache, and lets it read the true log and `lies`.
    fn rebuild(&mut self, lies: Vec<Stored>, more: u64) {
        self.tell(lies, more);
        self.world.rebuild(self.victim);
        self.world.run_for(50_000);
    }

    /// Tells the whole lie. Returns whether the victim lists dee, and whether it seals a key to her.
    fn is_fooled(&mut self) -> (bool, bool) {
        let sealed = self.tell(self.lies.clone(), 0);
        self.world.restart(self.victim);
        self.world.run_for(1_000);
        self.lies.clone().iter().for_each(|lie| push(&mut self.world, self.victim, lie));
        let ticket = self.world.start_send(self.victim, &self.chat.to_string(), "secret");
        self.world.finish(ticket).ok();
        (self.members() == 3, sealed.get())
    }
}

#[test]
fn a_false_roster_does_not_follow_true_history_even_at_first_sight() {
    let mut plot = Plot::new(false);
    plot.rebuild(plot.lies.clone(), 0);
    assert_eq!(plot.is_fooled(), (false, false));
    // With the chain end hidden, not even the removed device's true message is shown.
    let history = plot.world.history(plot.victim, "club");
    assert!(history.iter().all(|message| message.device != plot.thief.entry.device));
}

#[test]
fn a_forged_leaving_does_not_make_the_next_member_the_admin_who_may_state_a_roster() {
    let mut plot = Plot::new(false);
    plot.rejoin_by(Who(2), 0);
    plot.rebuild(plot.lies.clone(), 0);
    assert_eq!(plot.is_fooled(), (false, false));
    assert_eq!(plot.world.call(plot.victim, Command::Sync).err(), Some(Error::Held));
}

#[test]
fn a_leaving_that_is_news_counts_only_on_its_chain_even_if_a_present_device_signed_it() {
    let mut plot = Plot::new(false);
    let keys = plot.world.keys(plot.victim).1;
    let epoch = journal(&mut plot.world, plot.victim).sending_epoch().expect("settled");
    let entry = std::sync::Arc::make_mut(&mut plot.lies[0].entry);
    (entry.device, entry.epoch, entry.n) = (keys.id(), epoch, 99);
    entry.sign(keys.signing());
    plot.rejoin_by(Who(2), 0);
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn after_a_true_leaving_only_the_admin_of_that_time_or_its_heirs_may_state_a_roster() {
    for (is_by_heir, is_rebuilt) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut plot = Plot::new(false);
        OldGroup(plot.chat).leave(&mut plot.world, plot.victim);
        let left = log(&mut plot.world, plot.victim, plot.chat).pop().expect("the leaving");
        plot.lies[1].seq = left.seq + 1;
        plot.lies[0] = left;
        if is_by_heir {
            plot.rejoin_by(Who(2), 0);
        }
        if is_rebuilt {
            plot.rebuild(plot.lies.clone(), 0);
        }
        assert_eq!(plot.is_fooled().0, is_by_heir);
    }
}

#[test]
fn a_first_sight_ends_with_the_first_roster_whatever_head_the_store_claims() {
    for more in [0, 1_000] {
        let mut plot = Plot::new(false);
        plot.rebuild(Vec::new(), more);
        assert_eq!(plot.members(), 2);
        assert_eq!(plot.is_fooled(), (false, false));
    }
}

#[test]
fn a_forged_leaving_that_came_with_the_first_sight_is_of_no_use_later() {
    let mut plot = Plot::new(false);
    plot.rebuild(plot.lies[..1].to_vec(), 0);
    assert_eq!(plot.world.call(plot.victim, Command::Sync).err(), Some(Error::Held));
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn a_forged_leaving_that_came_with_the_first_sight_is_of_no_use_when_it_comes_again() {
    let mut plot = Plot::new(false);
    // At this place the first record overrides it.
    let decoy = Stored { seq: 1, ..plot.lies[0].clone() };
    plot.rebuild(vec![decoy], 1_000);
    assert_eq!(plot.members(), 2);
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn a_restore_brings_no_second_first_sight() {
    let mut plot = Plot::new(false);
    plot.rebuild(Vec::new(), 0);
    plot.world.crash(plot.victim);
    let backup = plot.world.back_up();
    plot.world.restore(&backup);
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn a_relapse_brings_no_second_first_sight() {
    let mut plot = Plot::new(false);
    plot.rebuild(Vec::new(), 0);
    let claim = Rc::new(Cell::new(false));
    let (claimed, victim) = (claim.clone(), plot.victim);
    plot.world.filter(move |who, frame| match frame {
        Frame::Down(FromNode::Answer { result: Ok(Answer::Chat(state)), .. }, _) => {
            state.head = 0;
            claimed.set(true);
            Verdict::Pass
        }
        Frame::Down(_, Some(Request::Read(_) | Request::ChangesSince { .. })) if who == victim => {
            Verdict::Drop
        }
        _ => Verdict::Pass,
    });
    // A change that is not allowed makes the device ask for the head.
    plot.world.start(victim, Command::Chat(admins::appoint(plot.chat, "dee")));
    plot.world.run_for(1_000);
    assert!(claim.get());
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn a_creator_is_not_put_out_by_its_removed_device_even_at_first_sight() {
    let mut plot = Plot::new(true);
    plot.rebuild(plot.lies.clone(), 0);
    assert_eq!(plot.is_fooled(), (false, false));
}

#[test]
fn a_rejoining_at_first_sight_needs_the_line_of_admins() {
    let mut plot = Plot::new(false);
    plot.rejoin_by(Who(3), 1);
    plot.rebuild(plot.lies.clone(), 0);
    assert_eq!(plot.is_fooled(), (false, false));
}
