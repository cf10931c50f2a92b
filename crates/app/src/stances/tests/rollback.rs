//! Settings that are given back after every disk was put back, as a later device sees them.

use lanternpost_wire::ERA_SHIFT;

use super::*;
use crate::ContactStatus::{Blocked, Stranger};
use crate::note::place;

/// A device that holds the cluster's one setting, and then `lost` ones that the cluster has lost.
fn rolled_back(kept: ContactStatus, lost: &[ContactStatus]) -> Home {
    rolled_back_after(0, kept, lost)
}

/// The same, in a cluster that has had so many `restores`.
fn rolled_back_after(restores: u64, kept: ContactStatus, lost: &[ContactStatus]) -> Home {
    let home = Home::default();
    let mut model = home.model();
    model.first_place = restores << ERA_SHIFT;
    model.save(of_bob(kept));
    (0..12).for_each(|_| model.save("a note".into()));
    lost.iter().for_each(|standing| model.save(of_bob(*standing)));
    (model.era, model.lost) = (model.first_place + 1, model.history.len() as u64 - 1);
    drop(model);
    home
}

impl Home {
    async fn give_back(&self) {
        let (out, _lines) = Out::channel();
        self.process().give_back(&out).await.unwrap();
    }

    async fn bob(&self) -> ContactStatus {
        self.process().index().await.unwrap().settings().standing(&BOB)
    }

    fn saved_since_the_rollback(&self) -> Vec<Message> {
        let model = self.model();
        model
            .history
            .iter()
            .chain(&model.early)
            .chain(model.withheld.iter().flatten())
            .filter(|it| it.seq != place(it.seq))
            .cloned()
            .collect()
    }

    /// A device that is linked now. It reads what the cluster has, and knows of no rollback.
    fn linked(&self) -> Self {
        let (new, first) = (Self::default(), self.model().history[0].clone());
        new.model().first_place = self.model().first_place;
        for message in [first].into_iter().chain(self.saved_since_the_rollback()) {
            let copy = new.model().next_message(message.content);
            new.model().history.push(Message { at_ms: message.at_ms, ..copy });
        }
        new
    }
}

#[tokio::test]
async fn a_setting_that_crosses_a_lost_one_wins_on_a_later_device_too() {
    for (lost, crossing) in [(Blocked, Stranger), (Stranger, Blocked)] {
        for (sends, waits) in (0..3).flat_map(|sends| [(sends, false), (sends, true)]) {
            let phone = rolled_back(crossing, &[lost]);
            if waits {
                let note = phone.model().next_message(Note::Kept(Vec::new()).into());
                phone.model().early.push(note);
            }
            phone.model().crossing = Some((sends, crossing));
            phone.give_back().await;
            if phone.model().crossing.take().is_some() {
                phone.model().save(of_bob(crossing));
            }
            phone.process().read_settings().await.unwrap();
            let standings = [phone.bob().await, phone.linked().bob().await];
            assert_eq!(standings, [crossing; 2], "after {sends} sends, waiting: {waits}");
        }
    }
}

#[tokio::test]
async fn a_lost_setting_that_nothing_crosses_reaches_a_later_device() {
    for (kept, lost) in [(Blocked, Stranger), (Stranger, Blocked)] {
        let phone = rolled_back(kept, &[lost]);
        phone.give_back().await;
        assert_eq!([phone.bob().await, phone.linked().bob().await], [lost; 2]);
    }
}

#[tokio::test]
async fn after_a_restore_one_note_gives_the_settings_back() {
    let phone = Home::default();
    phone.model().save(of_bob(Blocked));
    phone.model().era = (1 << ERA_SHIFT) + 1;
    phone.give_back().await;
    assert_eq!(phone.model().history.len(), 2);
}

#[tokio::test]
async fn the_later_of_two_lost_settings_wins_whichever_is_given_back_first() {
    let phone = rolled_back(Stranger, &[Stranger, Blocked]);
    let laptop = rolled_back(Stranger, &[Stranger]);
    phone.give_back().await;
    for message in phone.saved_since_the_rollback() {
        laptop.model().save(message.content);
    }
    laptop.give_back().await;
    let standings = [laptop.bob().await, laptop.linked().bob().await];
    assert_eq!(standings, [Blocked; 2], "the earlier of two lost settings won");
}

/// What a later device has for bob, if an unblock crosses the phone's first note.
async fn after_a_crossing_unblock(phone: Home) -> ContactStatus {
    phone.model().crossing = Some((0, Stranger));
    phone.give_back().await;
    assert!(phone.model().crossing.is_none());
    phone.linked().bob().await
}

#[tokio::test]
async fn a_crossing_setting_wins_although_the_own_chat_is_held_back() {
    let phone = rolled_back(Stranger, &[Blocked]);
    phone.model().is_held = true;
    phone.model().withheld = Some(Vec::new());
    assert_eq!(after_a_crossing_unblock(phone).await, Stranger, "the lost block won");
}

#[tokio::test]
async fn a_crossing_setting_wins_although_a_restore_came_just_before_the_rollback() {
    let phone = rolled_back_after(1, Stranger, &[Blocked]);
    assert_eq!(after_a_crossing_unblock(phone).await, Stranger, "the lost block won");
}
