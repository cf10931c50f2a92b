//! Random thefts, whose undoings are killed at any step, run twice at once, and meet an honest admin.

use std::collections::BTreeSet;

use lanternpost_client::{ChatCommand, ChatId, ChatReply, Command, Person};
use lanternpost_sim::{Who, World};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;

use crate::stage::{Stage, start};

const OTHERS: [&str; 5] = ["cyd", "dee", "eve", "max", "mal"];

fn change(chat: ChatId, kind: u8, name: &str) -> Command {
    let (chat, people) = (chat.into(), vec![Person::Name(name.into())]);
    Command::Chat(match kind {
        0 => ChatCommand::AddToGroup { chat, people },
        1 => ChatCommand::RemoveFromGroup { chat, people },
        2 => ChatCommand::AppointAdmins { chat, people },
        3 => ChatCommand::DemoteAdmins { chat, people },
        _ => ChatCommand::RenameGroup { chat, title: name.into() },
    })
}

/// The title, and the members with whether each is an admin.
fn shape(world: &mut World, who: Who, chat: ChatId) -> (String, BTreeSet<(String, bool)>) {
    world.sync(who);
    let ChatReply::Info(info) = world.chat(who, ChatCommand::Info(chat.into())) else {
        panic!("there is no such group")
    };
    (info.title, info.members.into_iter().map(|it| (it.name, it.admin)).collect())
}

async fn story(seed: u64) {
    let (rng, mut world) = (&mut ChaCha8Rng::seed_from_u64(seed), World::new(seed, 3));
    let [phone, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    let [.., mal] = OTHERS.map(|name| world.sign_up(name).0);
    let [laptop, tablet] = [(); 2].map(|()| world.link(&[phone]));
    let chat = world.create_group(phone, "club", &["bob", "cyd", "dee", "eve", "max"]);
    for name in ["bob", "cyd", "dee", "eve"] {
        world.call(phone, change(chat, 2, name)).expect("the founder may");
    }
    let mut rightful = shape(&mut world, bob, chat);
    for _ in 0..8 {
        let who = *[tablet, tablet, mal].choose(rng).expect("there are some");
        let name = OTHERS.choose(rng).expect("there are some");
        world.sync(who);
        world.call(who, change(chat, rng.random_range(0..5), name)).ok();
    }
    let stolen = world.status(tablet).device.to_string();
    let undo = json!({"device": {"remove": {"devices": [stolen], "undo_hours": 1}}});
    let mut stage = Stage::new(world);
    let apps = [phone, laptop].map(|who| stage.open(who));
    for round in 0..4 {
        let runs = [(); 2].map(|()| start(apps.choose(rng).expect("there are two"), undo.clone()));
        stage.run_for(rng.random_range(0..400)).await;
        if round == 2 {
            let ticket = stage.world.start(bob, change(chat, 1, "max"));
            let is_out =
                |world: &mut World| world.reply(ticket).map(|it| it.expect("bob may")).is_some();
            assert!(stage.run_until(60_000, is_out).await, "seed {seed}");
            rightful.1.remove(&("max".into(), false));
        }
        runs.iter().filter(|_| round < 3).for_each(|it| it.kill());
        assert!(stage.run_until(60_000, |_| runs.iter().all(|it| it.has_ended())).await);
    }
    stage.run(&apps[0], undo).await;
    assert_eq!(shape(&mut stage.world, bob, chat), rightful, "seed {seed}");
}

#[tokio::test(start_paused = true)]
async fn undoings_that_are_killed_and_cross_end_in_the_rightful_group() {
    for seed in 0..8 {
        story(seed).await;
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "slow"]
async fn many_more_undoings_do() {
    for seed in 8..300 {
        story(seed).await;
    }
}
