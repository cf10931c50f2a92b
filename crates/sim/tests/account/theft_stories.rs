//! Random stories of one thief against two honest devices, while the ledger comes and goes.
//!
//! The model is small. Once the owner has been told that the thief is barred or out, it reads nothing
//! that is sent later. When both her devices have asked for that, or the shares have, it is out in the
//! end, and one of her devices can send.

use lanternpost_client::{ChangeStatus, Command, Error, Reply, SendStatus};
use lanternpost_sim::{BUCKET, Who, World};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::ledger::{BARRED, cut_power, has_read};
use crate::{ada_with, id};

struct Story {
    world: World,
    rng: ChaCha20Rng,
    owners: Vec<Who>,
    thief: Who,
    bob: Who,
    shares: Vec<String>,
    is_shut_out: bool,
    secrets: Vec<String>,
    steps: Vec<String>,
}

impl Story {
    fn new(seed: u64) -> Self {
        let (mut world, [phone, laptop, thief], shares) = ada_with(seed);
        world.use_bucket_ledger();
        let bob = world.sign_up("bob").0;
        [phone, laptop, thief].into_iter().for_each(|who| _ = world.say(who, "@bob", "hello"));
        let (rng, owners) = (ChaCha20Rng::seed_from_u64(seed), vec![phone, laptop]);
        let (is_shut_out, secrets, steps) = Default::default();
        Self { world, rng, owners, thief, bob, shares, is_shut_out, secrets, steps }
    }

    /// The command may be run twice at once, and its process may be killed.
    fn run(&mut self, who: Who, command: Command) -> Result<Reply, Error> {
        let ticket = self.world.start(who, command.clone());
        if self.rng.random_bool(0.2) {
            self.world.start(who, command.clone());
        }
        if self.rng.random_bool(0.25) {
            self.world.run_for(self.rng.random_range(0..60));
            self.world.crash(who);
            self.world.restart(who);
        }
        let end = self.world.finish(ticket);
        self.steps.push(format!(
            "{who:?} {:.60}: {:?}",
            format!("{command:?}"),
            end.as_ref().map(drop)
        ));
        end
    }

    fn remove_thief(&mut self, who: Who) {
        let remove = Command::Remove(vec![id(&mut self.world, self.thief)]);
        let end = self.run(who, remove);
        self.is_shut_out |= matches!(end, Err(BARRED) | Ok(Reply::Change(ChangeStatus::Confirmed)));
    }

    fn step(&mut self) {
        let (owner, ids) = (self.owners[self.rng.random_range(0..2)], self.owners[..2].to_vec());
        let ids = Vec::from_iter(ids.into_iter().map(|it| id(&mut self.world, it)));
        let (kind, thief) = (self.rng.random_range(0..15), self.thief);
        self.steps.push(format!("step {kind}"));
        match kind {
            0 | 1 => _ = self.run(thief, Command::Remove(vec![ids[kind]])),
            2 => _ = self.run(thief, Command::Remove(ids)),
            3 => _ = self.run(thief, Command::Rotate),
            4 => {
                if let Ok(Reply::Proposals(all)) = self.world.call(thief, Command::Proposals) {
                    all.iter().for_each(|it| _ = self.run(thief, Command::Decline(it.proposal)));
                }
            }
            5..=7 => self.remove_thief(owner),
            8..=10 => self.world.set_ledger_up(BUCKET, false),
            11 => self.world.set_ledger_up(BUCKET, true),
            12 | 13 => {
                cut_power(&mut self.world);
                if kind == 13 {
                    self.world.trust_disks(&[]);
                }
                self.world.set_ledger_up(BUCKET, true);
                self.world.await_whole_ledger();
            }
            _ => {
                let (new, shares) = (self.world.add_device(), self.shares.clone());
                self.owners.push(new);
                self.run(new, Command::Recover { shares, label: "new".into() }).ok();
            }
        }
        if self.is_shut_out {
            let text = format!("secret {}", self.secrets.len());
            self.world.send(self.bob, "@ada", &text);
            self.secrets.push(text);
        }
    }

    fn play(&mut self) -> Result<(), &'static str> {
        (0..12).for_each(|_| self.step());
        self.world.set_ledger_up(BUCKET, self.rng.random_bool(0.5));
        let remove = Command::Remove(vec![id(&mut self.world, self.thief)]);
        for &who in &self.owners[..2] {
            self.world.call(who, remove.clone()).ok();
        }
        self.world.send(self.bob, "@ada", "the last secret");
        self.secrets.push("the last secret".into());
        self.world.call(self.thief, Command::Sync).ok();
        self.world.set_ledger_up(BUCKET, true);
        self.world.run_for(30_000);
        self.owners.iter().for_each(|who| _ = self.world.call(*who, Command::Sync));
        if self.secrets.iter().any(|it| has_read(&mut self.world, self.thief, it)) {
            return Err("the thief has read a message");
        }
        if !matches!(self.world.call(self.thief, Command::Sync), Err(Error::Removed { .. })) {
            return Err("the thief is not out");
        }
        let is_in = |who: &&Who| self.world.call(**who, Command::Sync).is_ok();
        let left = *self.owners.iter().find(is_in).ok_or("no device is left")?;
        match self.world.send(left, "@bob", "back").status {
            SendStatus::Saved => Ok(()),
            _ => Err("the owner can't send"),
        }
    }
}

fn all_pass(seeds: std::ops::Range<u64>) {
    let failure = |seed| {
        let mut story = Story::new(seed);
        story.play().err().map(|why| format!("seed {seed}: {why}\n{}", story.steps.join("\n")))
    };
    let failures = Vec::from_iter(seeds.filter_map(failure));
    assert!(failures.is_empty(), "{} failed:\n{}", failures.len(), failures.join("\n\n"));
}

#[test]
fn the_owner_wins_whatever_the_thief_and_the_ledger_do() {
    all_pass(0..30);
}

#[test]
#[ignore = "a search, which takes minutes; SIM_FIRST_SEED says where it begins"]
fn the_owner_wins_in_many_more_stories() {
    let first = std::env::var("SIM_FIRST_SEED").map_or(30, |it| it.parse().expect("a number"));
    all_pass(first..first + 100);
}
