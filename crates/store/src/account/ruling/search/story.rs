//! What an owner and the thief of one device can do, and what she has been promised.

use lanternpost_identity::Policy;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use serde::Serialize;

use super::account::{Account, Intent, NEW, Set, each, id};
use crate::account::dispute::{Standing, takes_two};
use crate::keys::encode;

const STOLEN: u8 = 0;
/// Time passes in steps, and so many make three days.
const STEPS: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Move {
    Steal,
    Ask(u8, Intent),
    Sign(u8, usize),
    Decline(usize),
    Bar(Set),
    Spare(Set),
    /// The manual's step: the owner asks for the thief's removal on this device.
    Answer(u8),
    Time,
    Outage,
    Restore,
    CheckIn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Flaw {
    /// She holds most devices and answers on each in time, yet the thief stays.
    OwnerLoses,
    /// The thief alone puts out a barred device that has voted against it.
    AnswerIsOverridden,
    BarredDeviceDeclines,
    /// A removal puts out a device that it does not name.
    RemovalOversteps,
    SharesLose,
}

/// How many more of each a story may have.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Budget {
    /// The changes that the owner asks for or signs, before the theft or unaware of it.
    pub changes: u8,
    pub outages: u8,
    pub restores: u8,
}

#[derive(Clone, Copy, Default, Serialize)]
struct Plot {
    budget: Budget,
    /// The devices that she can't use: lost from the start, or erased once she asked to remove them.
    lost: Set,
    /// Those that were out when she asked for a link. The new device takes their place.
    replaced: Set,
    is_stolen: bool,
    /// Her devices that have been members since the theft.
    hers: Set,
    /// Whether she has held most of three or more voting devices since then, for all that she did.
    is_promised: bool,
    /// The steps of time since the thief first acted against a device.
    steps: Option<u8>,
    answered: Set,
}

#[derive(Clone)]
pub struct Story {
    account: Account,
    plot: Plot,
}

impl Story {
    pub fn new(account: Account, lost: Set, budget: Budget) -> Self {
        Self { account, plot: Plot { budget, lost, ..Plot::default() } }
    }

    pub fn key(&self) -> Vec<u8> {
        [self.account.key(), encode(&self.plot)].concat()
    }

    /// Whether the thief's removal is final.
    pub fn is_over(&self) -> bool {
        self.account.members & 1 << STOLEN == 0 || self.account.dispute.is_carried(id(STOLEN))
    }

    pub fn moves(&self) -> Vec<Move> {
        let (Self { account, plot }, mut moves) = (self, vec![Move::Time]);
        moves.extend((plot.budget.outages > 0).then_some(Move::Outage));
        moves.extend((plot.budget.restores > 0).then_some(Move::Restore));
        moves.extend(account.awaits_check_in().then_some(Move::CheckIn));
        let (others, waiting) = (account.members & !(1 << STOLEN), 0..account.waiting.len());
        let usable = if plot.is_stolen { others } else { account.members } & !plot.lost;
        let is_free = |device: &u8| account.standing(*device) == Standing::Free;
        for device in each(usable).filter(is_free).filter(|_| plot.budget.changes > 0) {
            let revoke = 3 - account.policy.revoke;
            let preferences = each(others & !(1 << device))
                .map(|target| Intent::Remove(1 << target))
                .chain([Intent::Policy(Policy { revoke, ..account.policy })])
                .chain((account.approvers == 0).then_some(Intent::Link));
            moves.extend(preferences.map(|intent| Move::Ask(device, intent)));
            moves.extend(waiting.clone().map(|at| Move::Sign(device, at)));
        }
        if !plot.is_stolen {
            moves.push(Move::Steal);
            return moves;
        }
        moves.extend(each(plot.hers & !plot.answered).map(Move::Answer));
        moves.extend(waiting.flat_map(|at| [Move::Sign(STOLEN, at), Move::Decline(at)]));
        moves.extend(each(others).map(|it| 1 << it).chain([0]).map(Move::Spare));
        if account.needs(Intent::Remove(others)) == 1 {
            let sets = (1..=others).filter(|set| set & !others == 0);
            moves.extend(sets.map(|set| Move::Ask(STOLEN, Intent::Remove(set))));
            moves.extend(each(others).map(|it| Move::Bar(1 << it)));
        }
        moves
    }

    pub fn after(&self, step: Move) -> Result<Self, Flaw> {
        let mut next = self.clone();
        next.play(step);
        if next.account.policy != self.account.policy {
            // A signature that only waited on a proposal was no vote, so she has to give it again.
            let voted = each(next.plot.answered).filter(|it| next.account.has_voted(*it, STOLEN));
            next.plot.answered = voted.map(|device| 1 << device).sum();
        }
        next.review_promise();
        self.check(step, &next)?;
        Ok(next)
    }

    fn play(&mut self, step: Move) {
        let is_thiefs = self.is_thiefs(step);
        let Self { account, plot } = self;
        plot.budget.changes -=
            u8::from(matches!(step, Move::Ask(..) | Move::Sign(..)) && !is_thiefs);
        match step {
            Move::Steal => {
                let votes = |device| account.dispute.has_voter(id(device));
                plot.is_stolen = true;
                plot.is_promised = takes_two(account.policy.grant, each(account.members).count())
                    && (!account.dispute.is_open() || each(account.members).all(votes));
            }
            Move::Ask(device, intent) => account.ask(device, intent),
            Move::Sign(device, at) => account.sign(device, at),
            Move::Decline(at) => account.decline(STOLEN, at),
            Move::Bar(targets) => account.vote(1 << STOLEN, targets),
            Move::Spare(targets) => account.spare(STOLEN, targets),
            Move::Answer(device) => {
                plot.answered |= 1 << device;
                let signers = plot.answered & account.members;
                match (account.standing(device), account.needs(Intent::Remove(1 << STOLEN))) {
                    (Standing::Gone, _) => {}
                    (Standing::Ousted, _) => account.vote(1 << device, 1 << STOLEN),
                    (_, 1) => account.ask(device, Intent::Remove(1 << STOLEN)),
                    (_, needed) if signers.count_ones() < needed => {}
                    _ => account.vote(signers, 1 << STOLEN),
                }
            }
            Move::Time => {
                account.serve(REMOVAL_WAIT_MS / u64::from(STEPS));
                plot.steps = plot.steps.map(|steps| steps + 1);
            }
            Move::Outage => {
                plot.budget.outages -= 1;
                account.pass(REMOVAL_WAIT_MS);
            }
            Move::Restore => {
                plot.budget.restores -= 1;
                plot.answered = 0;
                plot.steps = plot.steps.map(|_| 0);
                account.restore();
            }
            Move::CheckIn => account.check_in(),
        }
        match step {
            Move::Bar(_) | Move::Ask(_, Intent::Remove(_)) if is_thiefs => {
                plot.steps.get_or_insert(0);
            }
            Move::Ask(_, Intent::Remove(targets)) => plot.lost |= targets,
            Move::Ask(_, Intent::Link) => plot.replaced = plot.hers & !account.members,
            _ => {}
        }
    }

    fn is_thiefs(&self, step: Move) -> bool {
        let is_its = matches!(step, Move::Ask(STOLEN, _) | Move::Sign(STOLEN, _) | Move::Bar(_));
        is_its && self.plot.is_stolen
    }

    fn review_promise(&mut self) {
        let Self { account, plot } = self;
        if account.approvers != 0 {
            plot.lost |= std::mem::take(&mut plot.replaced);
        }
        if plot.is_stolen {
            plot.hers = (plot.hers | account.members) & !plot.lost & !(1 << STOLEN);
        }
        // A link that she has abandoned is no device of the thief's, whoever let it in.
        let others = account.members & !plot.hers & !(1 << NEW);
        plot.is_promised &=
            plot.hers.count_ones() > others.count_ones() && plot.steps < Some(STEPS);
        plot.steps = plot.steps.filter(|_| plot.is_promised);
    }

    fn check(&self, step: Move, next: &Self) -> Result<(), Flaw> {
        let (Self { account, plot }, fail_if) =
            (self, |is_so, it| if is_so { Err(it) } else { Ok(()) });
        let put_out = account.members & !next.account.members;
        let has_answered = |device| {
            account.standing(device) == Standing::Barred && account.has_voted(device, STOLEN)
        };
        let overrides = each(put_out & plot.answered & plot.hers).any(has_answered);
        fail_if(self.is_thiefs(step) && overrides, Flaw::AnswerIsOverridden)?;
        match step {
            Move::Decline(_) if account.standing(STOLEN) == Standing::Barred => {
                fail_if(next.account.waiting != account.waiting, Flaw::BarredDeviceDeclines)?;
            }
            Move::Sign(_, at) if let Intent::Remove(named) = account.waiting[at].intent => {
                fail_if(put_out & !named != 0, Flaw::RemovalOversteps)?;
            }
            _ => {}
        }
        let Self { account, plot } = next;
        let mut kept = each(account.members & plot.hers);
        if let Some(keeper) = kept.clone().next().filter(|_| account.members.count_ones() > 1) {
            let mut account = account.clone();
            let wins = account.use_shares(keeper).is_ok() && !account.dispute.is_open();
            fail_if(!wins, Flaw::SharesLose)?;
        }
        let keeps_one = kept.any(|device| !account.dispute.is_carried(id(device)));
        let is_outvoted = plot.hers & !plot.answered == 0 && !next.is_over();
        fail_if(plot.is_promised && (!keeps_one || is_outvoted), Flaw::OwnerLoses)
    }
}
