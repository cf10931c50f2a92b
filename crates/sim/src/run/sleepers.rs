//! The other story of the mode `follows`: people write before, during and after a restore from a
//! following backup. Those who slept through it must show each sender's messages in order (P8).

use lanternpost_client::{ChatReply, Reply, SendStatus};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::{Checked, Marks, Passed};
use crate::SendOrder;
use crate::{Setup, Ticket, Weather, Who, World};

const NAMES: [&str; 3] = ["ada", "bob", "cyd"];

/// Send number `n` has the text `mn`.
struct Send {
    who: Who,
    chat: String,
    ticket: Ticket,
    /// The latest send that had been begun when it was called saved.
    saved_at: Option<usize>,
}

struct Story {
    world: World,
    /// Each writer, and the names of its conversations.
    writers: Vec<(Who, Vec<String>)>,
    sends: Vec<Send>,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
    let nodes = [1, 3][rng.random_range(0..2)];
    let setup = Setup { nodes, shards: rng.random_range(1..=6), ..Setup::default() };
    let mut world = World::with(rng.random(), setup);
    let writers = NAMES.map(|name| world.sign_up(name).0);
    let sleepers = writers.map(|who| world.link(&[who]));
    let mut chats: Vec<_> = NAMES.iter().map(|name| format!("@{name}")).collect();
    for (title, members) in [("first", &NAMES[1..]), ("second", &NAMES[1..])] {
        chats.push(world.create_group(writers[0], title, members).to_string());
    }
    writers.iter().chain(&sleepers).for_each(|who| world.sync(*who));
    let writers = writers.map(|who| (who, chats.clone())).into();
    let mut story = Story { world, writers, sends: Vec::new() };
    story.write(10, 20);
    story.world.follow();
    let late = [0.0, 0.2][rng.random_range(0..2)];
    story.world.weather = Weather { late, late_ms: 50, ..Weather::default() };
    for _ in 0..rng.random_range(1..=2) {
        for who in sleepers {
            story.write(rng.random_range(0..5), 30);
            story.world.set_online(who, false);
        }
        story.write(rng.random_range(5..30), 30);
        story.lose_the_cluster(rng.random_range(0..10));
        story.write(rng.random_range(0..10), 300);
        for who in sleepers {
            story.world.set_online(who, true);
            story.write(rng.random_range(0..3), 300);
        }
        story.wait(10_000);
        story.world.follow();
    }
    let mut marks = Marks::default();
    let everyone = story.writers.iter().map(|(who, _)| *who).chain(sleepers);
    for who in everyone {
        story.check_order(who)?;
    }
    let shown = story.shown(sleepers[0]).len() as u64;
    marks.insert("a device that slept through a restore showed a message", shown);
    Ok(Passed { digest: story.world.digest(), marks, agreed_ms: 0 })
}

impl Story {
    fn write(&mut self, count: usize, most_pause_ms: u64) {
        for _ in 0..count {
            let (who, chats) = self.writers.choose(&mut self.world.rng).expect("there are three");
            let chat = chats.choose(&mut self.world.rng).expect("each has five");
            let text = format!("m{}", self.sends.len());
            self.world.note(format_args!("d{} sends {text} to {chat}", who.0));
            let ticket = self.world.start_send(*who, chat, &text);
            self.sends.push(Send { who: *who, chat: chat.clone(), ticket, saved_at: None });
            let pause_ms = self.world.rng.random_range(0..most_pause_ms);
            self.wait(pause_ms);
        }
    }

    fn wait(&mut self, ms: u64) {
        self.world.run_for(ms);
        let latest = self.sends.len().checked_sub(1);
        for send in &mut self.sends {
            if let Some(Ok(Reply::Chat(ChatReply::Sent(sent)))) = self.world.reply(send.ticket) {
                send.saved_at = latest.filter(|_| sent.status == SendStatus::Saved);
            }
        }
    }

    /// People begin `count` more sends while there is no cluster.
    fn lose_the_cluster(&mut self, count: usize) {
        let backup = self.world.stop_following().expect("a backup follows");
        self.world.node_ids().into_iter().for_each(|node| self.world.kill_node(node));
        self.write(count, 300);
        self.world.restore(&backup);
    }

    fn check_order(&self, who: Who) -> Checked {
        let mut order = SendOrder::default();
        self.shown(who).into_iter().try_for_each(|n| {
            let send = &self.sends[n];
            order
                .show(send.who, &send.chat, n, send.saved_at)
                .map_err(|late| format!("{late}: m{} before m{n} (d{})", late.by, who.0))
        })
    }

    fn shown(&self, who: Who) -> Vec<usize> {
        let shown = self.world.shown(who);
        shown.iter().filter_map(|text| text.strip_prefix('m')?.parse().ok()).collect()
    }
}
