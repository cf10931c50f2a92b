//! Random schedules, against a record of what was pushed to whom.

use std::collections::BTreeMap;

use lanternpost_identity::{AccountId, Change};
use lanternpost_store::{self as store, Command, Placed};
use lanternpost_wire::{Answer, Body, End, Filter, Read, Stored};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::people::{Pen, Person, group};
use crate::world::{SHARDS, World};

struct Run {
    world: World,
    people: [Person; 4],
    /// Every device that ever signed in, out or not, with its owner's number.
    pens: Vec<(usize, Pen)>,
    /// Device sets and acknowledgements on their way. Any may arrive, any number of times.
    network: Vec<Command>,
    pushed: BTreeMap<AccountId, Vec<Stored>>,
    /// Each person's facts when the store last had nothing left to tell.
    told: [Person; 4],
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut world = World::new(seed);
        let people = [(); 4].map(|()| Person::new(&mut world, 1));
        let pens = group(&mut world, people.each_ref()).into_iter().enumerate().collect();
        let (told, network, pushed) = (people.clone(), Vec::new(), BTreeMap::new());
        let mut run = Self { world, people, pens, network, pushed, told };
        run.note_push();
        run
    }

    fn step(&mut self) {
        let w = &mut self.world;
        let (which, other) = (w.rng.random_range(0..self.pens.len()), w.rng.random_range(0..4));
        let (owner, pen) = &mut self.pens[which];
        let (other, person) = (self.people[other].id, &mut self.people[*owner]);
        let seated = pen.open(w).unwrap().key.is_some();
        w.change = None;
        let body = match w.rng.random_range(0..40) {
            0 if person.journal.members().len() < 4 => {
                person.add(w);
                let new = (*owner, person.pen(w, person.devices.len() - 1, pen.chat));
                return self.pens.push(new);
            }
            1 if person.journal.members().len() > 1
                && person.journal.is_member(pen.caller.device) =>
            {
                return person.change(w, Change::remove([pen.caller.device]));
            }
            2 => return person.change(w, Change::EpochRotated),
            3..=8 => return self.carry(),
            9 if *owner != 0 => Body::Leave,
            10..=12 if seated => pen.next_key(w, &[other], &[]),
            13 if seated => pen.next_key(w, &[], &[other]),
            14..=18 if seated => pen.next_key(w, &[], &[]),
            19 => {
                pen.epoch.0[0] ^= 1;
                pen.message(0)
            }
            _ => pen.message(w.rng.random_range(0..200)),
        };
        if let Ok(Answer::Saved(_)) = pen.write(w, body) {
            assert!(!self.told[*owner].journal.is_out(pen.caller.device), "an out device wrote");
            self.check_key();
            self.note_push();
        }
    }

    fn carry(&mut self) {
        if let Some(telling) = self.world.pending().choose(&mut self.world.rng).cloned() {
            self.tell(telling.tell.clone());
            self.network.extend([telling.tell, telling.told.clone()]);
            if self.world.rng.random() {
                self.tell(telling.told);
            }
        }
        if let Some(late) = self.network.choose(&mut self.world.rng).cloned() {
            self.tell(late);
        }
        let w = &mut self.world;
        for (person, told) in self.people.iter().zip(&mut self.told) {
            if person.progress(w).untold == 0 {
                *told = person.clone();
            }
        }
    }

    /// A device set that makes a key stale is followed by a marker.
    fn tell(&mut self, command: Command) {
        self.world.apply(command).unwrap();
        if let Some(store::Change::Several(all)) = self.world.change.take() {
            for marker in all.into_iter().skip(1) {
                self.world.change = Some(marker);
                self.note_push();
            }
        }
    }

    /// A message is saved only under a key whose seats are past every removal that has been told.
    fn check_key(&mut self) {
        let Some(store::Change::Entry { saved, .. }) = &self.world.change else {
            panic!("no push")
        };
        let log = self.pushed[&saved.entry.account].iter().rev();
        let mut records = log.filter_map(|stored| match &stored.entry.body {
            Body::Key(record) => Some(record),
            _ => None,
        });
        if let Body::Message { generation, .. } = saved.entry.body {
            let record = records.next().unwrap();
            assert_eq!(record.generation, generation);
            for seat in &record.roster {
                let told = &self.told.iter().find(|told| told.id == seat.account).unwrap().journal;
                assert!(
                    told.is_safe_epoch(seat.epoch) || !told.contains(seat.epoch),
                    "a stale key"
                );
            }
        }
    }

    fn note_push(&mut self) {
        let Some(store::Change::Entry { saved, audience, .. }) = &self.world.change else {
            panic!()
        };
        for account in audience.iter() {
            self.pushed.entry(*account).or_default().push(saved.for_reader(account));
        }
    }

    /// Any page is exactly the matching part of what was pushed.
    fn check_reads(&mut self) {
        let (w, chat) = (&mut self.world, self.pens[0].1.chat);
        for (account, pushed) in &self.pushed {
            let head = pushed.last().unwrap().seq;
            assert_eq!(w.moved(chat.shard(SHARDS), *account, Default::default()).0[0].seq, head);
            for _ in 0..30 {
                let [after, until] = [(); 2].map(|()| w.rng.random_range(0..head + 3));
                let from = *[End::Oldest, End::Newest].choose(&mut w.rng).unwrap();
                let filter = *[Filter::All, Filter::Control].choose(&mut w.rng).unwrap();
                let limit = 1 << w.rng.random_range(0..8);
                let page = w
                    .read(*account, Read { chat, after, until, from, filter, limit, bytes: None })
                    .unwrap();
                let matching = |after, until| {
                    let is_message = |s: &Stored| matches!(s.entry.body, Body::Message { .. });
                    let wanted = pushed.iter().filter(|s| filter == Filter::All || !is_message(s));
                    wanted.filter(|s| after < s.seq && s.seq <= until).cloned().collect::<Vec<_>>()
                };
                let mut expected = matching(after, until);
                let surplus = expected.len().saturating_sub(limit as usize);
                match from {
                    End::Oldest => expected.truncate(limit as usize),
                    End::Newest => drop(expected.drain(..surplus)),
                }
                assert_eq!(page.entries, expected);
                assert_eq!(page.entries, matching(page.after, page.until));
            }
        }
    }
}

fn explore(seeds: std::ops::Range<u64>) {
    for seed in seeds {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..600).for_each(|_| run.step());
        run.check_reads();
    }
}

#[test]
fn nothing_is_saved_past_a_told_removal_and_history_matches_the_pushes() {
    explore(0..20);
}

#[cfg(feature = "sabotage")]
#[test]
#[should_panic(expected = "an out device wrote")]
fn the_model_notices_when_s4_is_broken() {
    use lanternpost_identity::sabotage::{Rule, set};
    set(Some(Rule::S4));
    explore(0..20);
}
