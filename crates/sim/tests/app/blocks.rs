//! One device watches a group, while another blocks and unblocks a member.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_app::App;
use lanternpost_client::ChatId;
use lanternpost_sim::{Frame, Setup, Verdict, Who, World};
use lanternpost_store::Placed;
use lanternpost_wire::{FromNode, Notice, Request};
use rand::{RngExt, SeedableRng};
use serde_json::json;

use crate::stage::{Running, Stage, start};

const SHARDS: u16 = 8;

struct Club {
    stage: Stage,
    phone: App,
    tablet: (Who, App),
    watch: Running,
    /// Bob and cyd, who have no app.
    others: [Who; 2],
    chat: ChatId,
    own_chat: ChatId,
    /// The calls that the tablet has made, but for pings and receipts.
    calls: Rc<RefCell<Vec<Request>>>,
}

async fn club(seed: u64) -> Club {
    let mut world = World::with(seed, Setup { nodes: 5, shards: SHARDS, ..Setup::default() });
    let [phone, bob, cyd] = ["ada", "bob", "cyd"].map(|name| world.sign_up(name).0);
    let tablet = world.link(&[phone]);
    let chat = world.create_group(phone, "club", &["bob", "cyd"]);
    [bob, cyd].into_iter().for_each(|who| drop(world.say(who, "club", "hello")));
    world.run_for(15_000);
    let (account, calls) = (world.status(phone).account, Rc::<RefCell<Vec<_>>>::default());
    let noted = calls.clone();
    world.filter(move |who, frame| {
        match frame {
            _ if who != tablet => {}
            // It stays with its node, whatever the others say of that.
            Frame::Down(FromNode::Notice(Notice::Avoid(_)), _) => return Verdict::Drop,
            Frame::Up(call) if !matches!(call.request, Request::Ping | Request::Signals(_)) => {
                noted.borrow_mut().push(call.request.clone());
            }
            _ => {}
        }
        Verdict::Pass
    });
    let mut stage = Stage::new(world);
    let (phone, tablet) = (stage.open(phone), (tablet, stage.open(tablet)));
    let watch = start(&tablet.1, json!({"watch": {}}));
    assert!(stage.run_until(30_000, |_| watch.count("event", "ready") == 1).await);
    let own_chat = ChatId::direct(&account, &account);
    Club { stage, phone, tablet, watch, others: [bob, cyd], chat, own_chat, calls }
}

impl Club {
    async fn is_printed(&mut self, who: Who, text: &str) -> bool {
        self.stage.say(who, "club", text).await;
        self.stage.run_until(30_000, |_| self.watch.count("text", text) > 0).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_watch_prints_pushes_with_no_call() {
    let mut it = club(1).await;
    it.stage.run_for(3_000).await;
    assert!(it.is_printed(it.others[0], "first").await);
    it.stage.run_for(3_000).await;
    it.calls.take();
    for number in 0..20 {
        assert!(it.is_printed(it.others[number % 2], &number.to_string()).await);
        it.stage.run_for(100).await;
    }
    assert_eq!(it.calls.take(), []);
}

#[tokio::test(start_paused = true)]
async fn a_block_and_its_end_hold_from_the_moment_of_their_answer_while_their_pushes_lag() {
    for seed in 0..6 {
        let (mut it, mut rng) = (club(seed).await, rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let [bob, cyd] = it.others;
        for round in 0..6 {
            let (is_block, text) = (round % 2 == 0, format!("round {round}"));
            it.stage.run_for(rng.random_range(2_000..4_000)).await;
            let gateway = it.stage.world.nodes_of(it.tablet.0)[0];
            let source = it.stage.world.leader(it.own_chat.shard(SHARDS)).expect("it has a leader");
            it.stage.world.set_blocked(source, gateway, source != gateway);
            let verb = if is_block { "block" } else { "unblock" };
            it.stage.run(&it.phone, json!({verb: {"name": "bob"}})).await;
            it.stage.say(bob, "club", &text).await;
            it.stage.run_for(rng.random_range(50..4_000)).await;
            it.stage.world.set_blocked(source, gateway, false);
            assert!(it.is_printed(cyd, &format!("after {round}")).await, "seed {seed}");
            assert_eq!(
                it.watch.count("text", &text),
                usize::from(!is_block),
                "seed {seed}, {text}"
            );
        }
        let chat = it.chat.to_string();
        it.stage.run(&it.tablet.1, json!({"send": {"chat": chat, "text": "an answer"}})).await;
        let chats = it.stage.run(&it.phone, json!("chats")).await;
        let listed = chats.iter().find(|line| line["chat"] == chat).expect("it is listed");
        assert_eq!(listed["unread"], 3, "seed {seed}: just the hidden messages are unread");
    }
}
