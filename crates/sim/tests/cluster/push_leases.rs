//! A device judges pushed messages by its account's settings, and asks for those only if its node says so.

use std::cell::Cell;
use std::rc::Rc;

use lanternpost_client::{ChatCommand, ChatId, ChatReply};
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{FromNode, NodeId, Notice, PUSH_LEASE_MS, PUSH_LEASE_VERSION, Request};

/// Ada's tablet reads what bob writes, by the settings that her phone makes.
struct Reading {
    world: World,
    phone: Who,
    tablet: Who,
    bob: Who,
    /// How often the tablet has asked about its own chat.
    questions: Rc<Cell<u32>>,
}

impl Reading {
    fn new(mut world: World) -> Self {
        let (phone, bob) = (world.sign_up("ada").0, world.sign_up("bob").0);
        let tablet = world.link(&[phone]);
        world.say(phone, "@ada", "a first setting");
        world.say(bob, "@ada", "hello");
        world.run_for(15_000);
        let account = world.status(tablet).account;
        let (own, questions) = (ChatId::direct(&account, &account), Rc::<Cell<u32>>::default());
        let count = questions.clone();
        world.filter(move |who, frame| {
            match frame {
                _ if who != tablet => {}
                // It stays with its node, whatever the others say of that.
                Frame::Down(FromNode::Notice(Notice::Avoid(_) | Notice::TakenOver { .. }), _) => {
                    return Verdict::Drop;
                }
                Frame::Up(call) if call.request == Request::Open(own) => count.set(count.get() + 1),
                _ => {}
            }
            Verdict::Pass
        });
        let mut it = Self { world, phone, tablet, bob, questions };
        assert!(it.confirms());
        it.world.run_for(1_000);
        it
    }

    fn confirms(&mut self) -> bool {
        let read = self.world.chat(self.tablet, ChatCommand::ReadOwnChatForInbox);
        matches!(read, ChatReply::OwnChat(read) if read.is_current)
    }

    fn has(&self, text: &str) -> bool {
        self.world.shown(self.tablet).iter().any(|it| it == text)
    }

    /// Waits for a message of bob's. False if it does not come at once.
    fn receives(&mut self, text: &str) -> bool {
        let tablet = self.tablet;
        self.world.run_until(100, |world| world.shown(tablet).iter().any(|it| it == text))
    }

    /// How many questions twenty messages cost.
    fn questions_for_messages(&mut self) -> u32 {
        self.questions.set(0);
        for number in 0..20 {
            self.world.say(self.bob, "@ada", &number.to_string());
            assert!(self.receives(&number.to_string()) && self.confirms());
            self.world.run_for(170);
        }
        self.questions.get()
    }

    /// The nodes that lead the own chat and the chat with bob.
    fn leaders(&mut self) -> [NodeId; 2] {
        let [ada, bob] = [self.phone, self.bob].map(|who| self.world.status(who).account);
        [ada, bob].map(|with| {
            self.world.leader(ChatId::direct(&ada, &with).shard(SHARDS)).expect("it has a leader")
        })
    }
}

const SHARDS: u16 = 8;

fn five_nodes(seed: u64) -> World {
    World::with(seed, Setup { nodes: 5, shards: SHARDS, ..Setup::default() })
}

#[test]
fn pushed_messages_are_judged_with_no_call() {
    for seed in 0..4 {
        assert_eq!(Reading::new(five_nodes(seed)).questions_for_messages(), 0);
    }
}

#[test]
fn each_message_costs_a_question_on_a_cluster_of_the_last_version() {
    let world = World::founded_by(PUSH_LEASE_VERSION - 1, 1, Setup::default());
    assert_eq!(Reading::new(world).questions_for_messages(), 20);
}

/// The tablet's node is frozen, and then hears of a message before it hears of an earlier setting.
/// Returns whether the message came first.
fn overtakes(seed: u64, stops_clock: bool) -> bool {
    let mut it = Reading::new(five_nodes(seed));
    let (gateway, [own, other]) = (it.world.nodes_of(it.tablet)[0], it.leaders());
    if own == gateway || own == other {
        return false;
    }
    let began_ms = it.world.now_ms();
    it.world.set_frozen(gateway, true);
    it.world.set_blocked(own, gateway, true);
    it.world.say(it.phone, "@ada", "a block");
    it.world.run_for(PUSH_LEASE_MS + 100);
    it.world.say(it.bob, "@ada", "unwanted");
    if stops_clock {
        it.world.move_steady_clock(gateway, began_ms as i64 - it.world.now_ms() as i64);
    }
    it.world.set_frozen(gateway, false);
    let is_first = it.receives("unwanted") && !it.has("a block");
    // It comes later if the frozen node led its chat, and until then there is nothing to judge.
    let has_come = |world: &mut World| world.shown(it.tablet).iter().any(|it| it == "unwanted");
    assert!(it.world.run_until(10_000, has_come), "seed {seed}: the message never came");
    assert!(!it.confirms() || it.has("a block"), "seed {seed}");
    is_first
}

#[test]
fn a_message_that_overtakes_a_setting_by_a_lease_is_not_judged_without_it() {
    for stops_clock in [false, true] {
        let overtaken = (0..16).filter(|seed| overtakes(*seed, stops_clock)).count();
        assert!(overtaken >= 4, "only {overtaken} messages came first");
    }
}
