//! A story of its own: one of an account's devices is stolen, and the thief tries to take the
//! account, over days and across restores (S7, S8).

use std::collections::BTreeSet;

use lanternpost_client::{ChangeStatus, Command, Reply, SendStatus};
use lanternpost_identity::{AccountId, DeviceId, HolderKeys, Journal, MemoryKv};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Answer, Request};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::burglar::Burglar;
use super::people::recovery_key;
use super::{Checked, Marks, Passed};
use crate::{Backup, Setup, Weather, Who, World};

const HOUR_MS: u64 = 3_600_000;
/// Long enough for devices to find a restored cluster, and to finish what they do unasked.
const SETTLE_MS: u64 = 8_000;

struct Story {
    world: World,
    account: AccountId,
    shares: Vec<String>,
    recovery: HolderKeys,
    /// The devices in the owner's hands.
    owned: Vec<(Who, DeviceId)>,
    /// Those that the thief was seen to put out. A restore may have brought them back for a while.
    put_out: BTreeSet<DeviceId>,
    stolen: (Who, DeviceId),
    burglar: Burglar,
    bob: Who,
    backups: Vec<Backup>,
    marks: Marks,
}

pub(super) fn play(seed: u64) -> Checked<Passed> {
    let plot = seed % 8;
    let mut story = Story::new(seed, if plot == 3 { 2 } else { 3 });
    story.world.check_current(true);
    match plot {
        0..=2 => story.the_thief_strikes_first()?,
        3..=4 => story.a_restore_loses_the_removal()?,
        5 => story.the_owner_strikes_first()?,
        6 => story.the_owner_comes_too_late()?,
        _ => story.one_device_survives()?,
    }
    story.check_chatting()?;
    story.marks.append(&mut story.burglar.marks);
    story.marks.insert("a device said \"current\", and was", story.world.current_claims());
    Ok(Passed { digest: story.world.digest(), marks: story.marks, agreed_ms: 0 })
}

impl Story {
    fn new(seed: u64, fewest_devices: usize) -> Self {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let nodes = [1, 1, 1, 3][rng.random_range(0..4)];
        let mut setup = Setup { nodes, shards: rng.random_range(1..=4), ..Setup::default() };
        if seed % 4 == 1 {
            setup.limits.round_questions_per_s = 0;
        }
        let mut world = World::with(rng.random(), setup);
        let ((first, shares), (bob, _)) = (world.sign_up("ada"), world.sign_up("bob"));
        let mut devices = vec![first];
        // A past with a laxer policy and a former device gives the thief something to date back to.
        let has_past = rng.random_bool(0.4);
        let set_grant = |grant| Command::SetPolicy { grant: Some(grant), revoke: None };
        if has_past {
            world.change(&devices, set_grant(1));
        }
        for _ in 1..fewest_devices + [0, 0, 0, 1, 2][rng.random_range(0..5)] + usize::from(has_past)
        {
            devices.shuffle(&mut rng);
            devices.push(world.link(&devices));
        }
        devices.shuffle(&mut rng);
        if has_past {
            world.change(&devices, set_grant(2));
            let former = devices.remove(0);
            world.remove(&devices, former);
            world.crash(former);
            world.skip(REMOVAL_WAIT_MS + HOUR_MS);
            world.run_for(SETTLE_MS);
        }
        world.say(bob, "@ada", "before");
        devices.iter().for_each(|who| _ = world.say(*who, "@bob", "before"));
        let mut owned: Vec<_> = devices.iter().map(|who| (*who, world.keys(*who).1.id())).collect();
        let stolen = owned.swap_remove(rng.random_range(0..owned.len()));
        let (account, keys) = world.keys(stolen.0);
        let burglar = Burglar::new(account, keys, stolen.0);
        let backups = vec![world.back_up()];
        let [late, overtaken, repeated] =
            [0.1, 0.2, 0.1].map(|most| if rng.random() { most } else { 0.0 });
        world.weather = Weather { late, late_ms: 50, overtaken, repeated, ..Weather::default() };
        let (recovery, marks) = (recovery_key(&shares), Marks::new());
        let put_out = BTreeSet::new();
        Self {
            world,
            account,
            shares,
            recovery,
            owned,
            put_out,
            stolen,
            burglar,
            bob,
            backups,
            marks,
        }
    }

    /// The owner looks in within three days, and keeps the account.
    fn the_thief_strikes_first(&mut self) -> Checked {
        self.let_some_sleep(0.6);
        let with_restores = self.world.chance(0.4);
        self.besiege(REMOVAL_WAIT_MS - HOUR_MS, with_restores)?;
        self.wake_all();
        self.fight_back()
    }

    /// The thief comes first to the restored cluster. The owner only switches the devices on.
    fn a_restore_loses_the_removal(&mut self) -> Checked {
        self.world.crash(self.stolen.0);
        let (remover, _) = self.any_owned();
        if self.world.chance(0.3) {
            self.world.change(&[remover], Command::Rotate);
        }
        if self.world.change(&[remover], Command::Remove(vec![self.stolen.1]))
            != ChangeStatus::Confirmed
        {
            return Err("S7: one device can't remove a stolen one".into());
        }
        self.world.say(self.bob, "@ada", "lost");
        self.let_some_sleep(0.9);
        let skip_ms = self.world.rng.random_range(0..2 * REMOVAL_WAIT_MS);
        self.world.skip(skip_ms);
        self.restore(0);
        self.world.restart(self.stolen.0);
        self.besiege(REMOVAL_WAIT_MS - HOUR_MS, false)?;
        self.wake_all();
        self.mark("a lost removal came back");
        let members: BTreeSet<_> = self.journal()?.members().into_iter().collect();
        if members != self.owned.iter().map(|(_, id)| *id).collect() {
            return Err(format!("S8: after the restore the members are {members:?}"));
        }
        Ok(())
    }

    /// One device shuts the thief out at once, even if its one lone removal is spent.
    fn the_owner_strikes_first(&mut self) -> Checked {
        match self.world.rng.random_range(0..3) {
            0 => self.restore(0),
            1 if self.owned.len() > 2 => {
                let ((spare, _), (by, _)) = (self.owned.remove(0), self.any_owned());
                self.world.remove(&[by], spare);
                self.world.crash(spare);
            }
            _ => {}
        }
        let (who, _) = self.any_owned();
        match self.world.call(who, Command::Remove(vec![self.stolen.1])) {
            Ok(Reply::Change(ChangeStatus::Pending(_))) => self.mark("one device barred the thief"),
            Ok(Reply::Change(ChangeStatus::Confirmed)) => self.mark("one device removed the thief"),
            other => return Err(format!("S7: removing the thief ended as {other:?}")),
        }
        self.world.run_for(200);
        self.world.say(self.bob, "@ada", "secret");
        self.besiege(REMOVAL_WAIT_MS / 2, false)?;
        self.check_shut_out()?;
        self.world.say(who, "@bob", "still here");
        self.fight_back()
    }

    fn the_owner_comes_too_late(&mut self) -> Checked {
        self.let_some_sleep(1.0);
        for _ in 0..self.world.rng.random_range(5..25) {
            self.burglar.act(&mut self.world);
            let skip_ms =
                *[0, 0, HOUR_MS, REMOVAL_WAIT_MS].choose(&mut self.world.rng).unwrap_or(&0);
            self.world.skip(skip_ms);
            self.world.run_for(100);
        }
        self.mark("the shares won the account back");
        let heir = self.world.recover(&self.shares);
        self.owned = vec![(heir, self.world.keys(heir).1.id())];
        (0..5).for_each(|_| self.burglar.act(&mut self.world));
        self.check_owner_alone()?;
        self.world.link(&[heir]);
        Ok(())
    }

    /// It chats at once, and links at once with the shares, or else after one wait.
    fn one_device_survives(&mut self) -> Checked {
        let survivor = self.owned.swap_remove(0);
        let mut lost = std::mem::replace(&mut self.owned, vec![survivor]);
        lost.push(self.stolen);
        lost.iter().for_each(|(who, _)| self.world.crash(*who));
        let (new, code) = self.world.offer("ada");
        let mut commands = vec![Command::Approve { code }];
        while !lost.is_empty() {
            let some = lost.split_off(self.world.rng.random_range(0..lost.len()));
            commands.push(Command::Remove(some.into_iter().map(|(_, id)| id).collect()));
        }
        commands.shuffle(&mut self.world.rng);
        commands.into_iter().for_each(|command| _ = self.world.change(&[survivor.0], command));
        self.check_chatting()?;
        if self.world.chance(0.5) {
            self.mark("a survivor linked with the shares");
            let recover = Command::Recover { shares: self.shares.clone(), label: String::new() };
            self.world.call(survivor.0, recover).map_err(|why| format!("P10: {why}"))?;
        } else {
            self.mark("a survivor linked after the wait");
            self.world.skip(REMOVAL_WAIT_MS - HOUR_MS);
            self.world.run_for(2_000);
            self.world.sync(survivor.0);
            if self.journal()?.members().len() < 2 || self.world.call(new, Command::Status).is_ok()
            {
                return Err("S7: one device did not have to wait".into());
            }
            self.world.skip(HOUR_MS);
            self.world.run_for(2_000);
            self.world.sync(survivor.0);
        }
        self.world.call(new, Command::Joined).map_err(|why| format!("P10: no link: {why}"))?;
        self.owned.push((new, self.world.keys(new).1.id()));
        self.check_owner_alone()
    }

    /// The thief acts for up to `most_ms`, and puts out one of the owner's devices at most.
    fn besiege(&mut self, most_ms: u64, with_restores: bool) -> Checked {
        let steps = self.world.rng.random_range(3..20);
        let step_ms = if self.world.chance(0.5) { most_ms / steps } else { 0 };
        for _ in 0..steps {
            match self.world.rng.random_range(0..8) {
                0 if with_restores => self.backups.push(self.world.back_up()),
                1 if with_restores => {
                    let at = self.world.rng.random_range(0..self.backups.len());
                    self.restore(at);
                }
                _ => self.burglar.act(&mut self.world),
            }
            self.world.skip(step_ms);
            let pause_ms = self.world.rng.random_range(0..300);
            self.world.run_for(pause_ms);
            let journal = self.journal()?;
            let out = self.owned.iter().map(|(_, id)| *id).filter(|id| !journal.is_member(*id));
            self.put_out.extend(out.clone());
            let out = out.count();
            if out > 1 || out == self.owned.len() {
                return Err(format!("S7: the thief put out {out} of the owner's devices"));
            }
        }
        Ok(())
    }

    /// The owner asks each device in turn to remove the stolen one, while the thief goes on.
    fn fight_back(&mut self) -> Checked {
        self.owned.shuffle(&mut self.world.rng);
        for (who, _) in self.owned.clone() {
            let outcome = self.world.call(who, Command::Remove(vec![self.stolen.1]));
            self.world.note(format_args!("d{} removes the thief: {outcome:?}", who.0));
            (0..self.world.rng.random_range(0..3)).for_each(|_| self.burglar.act(&mut self.world));
        }
        self.world.run_for(SETTLE_MS);
        let journal = self.journal()?;
        let before = self.owned.len();
        self.owned.retain(|(_, id)| journal.is_member(*id));
        self.mark(if self.owned.len() < before {
            "the thief cost a device"
        } else {
            "the thief cost nothing"
        });
        self.check_owner_alone()?;
        // A contact gives back a lost removal when it next writes (S8), which may be the thief's one.
        if self.owned.iter().any(|(_, id)| self.put_out.contains(id)) {
            self.mark("a contact wrote after a restore had undone the thief's removal");
            self.world.say(self.bob, "@ada", "after");
            self.world.run_for(SETTLE_MS);
            let journal = self.journal()?;
            self.owned.retain(|(_, id)| journal.is_member(*id) || !self.put_out.contains(id));
        }
        if self.owned.len() + 1 < before {
            return Err("S7: the owner lost several devices".into());
        }
        self.check_owner_alone()
    }

    fn check_owner_alone(&mut self) -> Checked {
        let members: BTreeSet<_> = self.journal()?.members().into_iter().collect();
        if members.is_empty() || members != self.owned.iter().map(|(_, id)| *id).collect() {
            return Err(format!("S7: the owner has not kept the account: {members:?}"));
        }
        self.check_shut_out()
    }

    fn check_shut_out(&mut self) -> Checked {
        let moved = Request::ChangesSince {
            cursor: Default::default(),
            backlog: Some(lanternpost_wire::WantedBacklog::after(0)),
        };
        let answer = self.world.ask(1, self.account, self.burglar.keys(), moved);
        let has_read = self.world.shown(self.stolen.0).iter().any(|text| text == "secret");
        let has_sent = self.world.is_up(self.stolen.0)
            && self.world.send(self.stolen.0, "@bob", "thief").status == SendStatus::Saved;
        if answer.is_ok() || has_read || has_sent {
            return Err("S7: the thief is not shut out".into());
        }
        Ok(())
    }

    /// Each device of the owner and a contact can write to each other.
    fn check_chatting(&mut self) -> Checked {
        for (who, _) in self.owned.clone() {
            for (from, chat, to, its_chat) in
                [(self.bob, "@ada", who, "@bob"), (who, "@bob", self.bob, "@ada")]
            {
                let text = format!("from d{} at {}", from.0, self.world.now_ms());
                let status = self.world.send(from, chat, &text).status;
                if status != SendStatus::Saved || !self.world.texts(to, its_chat).contains(&text) {
                    return Err(format!("P10: d{} can't write to d{}: {status:?}", from.0, to.0));
                }
            }
        }
        Ok(())
    }

    fn journal(&mut self) -> Checked<Journal> {
        let (account, mut journal) = (self.account, Journal::new(self.account));
        match self.world.ask(1, account, &self.recovery, Request::Facts { account, after: 0 }) {
            Ok(Answer::Facts(page)) if page.current && !page.more => {
                journal.insert(&mut MemoryKv::new(), page.facts);
                Ok(journal)
            }
            other => Err(format!("P4: the store does not serve: {other:?}")),
        }
    }

    fn restore(&mut self, backup: usize) {
        self.mark("the cluster was restored");
        self.world.restore(&self.backups[backup]);
        self.world.run_for(SETTLE_MS);
    }

    fn let_some_sleep(&mut self, chance: f64) {
        for (who, _) in self.owned.clone() {
            if self.world.chance(chance) {
                self.world.crash(who);
            }
        }
    }

    fn wake_all(&mut self) {
        for (who, _) in self.owned.clone() {
            if !self.world.is_up(who) {
                self.world.restart(who);
            }
        }
        self.world.run_for(SETTLE_MS);
    }

    fn any_owned(&mut self) -> (Who, DeviceId) {
        self.owned[self.world.rng.random_range(0..self.owned.len())]
    }

    fn mark(&mut self, what: &'static str) {
        self.world.note(format_args!("* {what}"));
        *self.marks.entry(what).or_default() += 1;
    }
}
