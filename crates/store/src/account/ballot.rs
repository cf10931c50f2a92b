//! Keeps each device's latest ballot, and counts it (S9).

use lanternpost_identity::{AccountId, Change as Asked, DeviceId, Journal, Proposal};
use lanternpost_replica::Kv;
use lanternpost_wire::cbor::Tagged;
use lanternpost_wire::limits::MAX_BALLOTS;
use lanternpost_wire::{
    Act, Answer, Approval, Ballot, Ballots, Cast, Denial, HeldBallot, SignedBallot,
};

use super::dispute::{Dispute, Scene, Standing, load_ballots};
use super::proposals::Proposals;
use super::{Account, Accounts, require_holder};
use crate::keys::Space;
use crate::rules::Rules;
use crate::{Caller, Change, Times};

/// All that ballots change. Nothing is stored before it is closed, so a denial changes nothing.
struct Poll {
    ballots: Ballots,
    dispute: Dispute,
    proposals: Proposals,
    /// Whether `proposals` has gained a signature that is on no ballot yet.
    has_unlisted_signature: bool,
}

impl Accounts {
    /// Takes a device's next ballot, unless that follows another than its latest.
    ///
    /// While the account `has_unseen_changes`, a device can see neither its own latest ballot nor
    /// others' signatures. What it asks about a removal then counts without either.
    pub(crate) fn cast(
        &mut self,
        Cast { signed, after, act }: Cast,
        (times, index): (Times, u64),
        (rules, has_unseen_changes): (Rules, bool),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let Ballot { account, device, number, .. } = signed.ballot;
        let (_, journal) = self.load(&account, kv)?;
        let mut poll = Poll::open(device, times, journal, kv)?;
        let scene = Scene { holders: &journal.holders_today(), now_ms: times.now_ms, rules };
        let mut targets = if has_unseen_changes { act.targets().to_vec() } else { Vec::new() };
        let latest = poll.ballots.number(device);
        if latest == after && number > after {
            targets.retain(|_| matches!(act, Act::Sign(_)));
            poll.count(&signed.ballot, act, scene, journal, kv)?;
            poll.keep(signed, journal);
            poll.vote(device, targets, scene, journal);
        } else if latest > after && poll.still_wants_out(device, &targets, scene) {
            if let Act::Sign(new) = act {
                poll.proposals.sign(&signed.ballot, *new, &poll.ballots, journal, kv)?;
                poll.has_unlisted_signature = poll.proposals != Proposals::load(&account, kv);
            }
            poll.vote(device, targets, scene, journal);
        }
        self.close(&account, poll, (times, index), kv)
    }

    /// Takes back those of `lost` that are later than their devices' latest.
    pub(crate) fn return_ballots(
        &mut self,
        who: &Caller,
        lost: Vec<HeldBallot>,
        (times, index): (Times, u64),
        rules: Rules,
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let (_, journal) = self.load(&who.account, kv)?;
        let mut poll = Poll::open(who.device, times, journal, kv)?;
        let (holders, mut all_votes) = (journal.holders_today(), Vec::new());
        let scene = Scene { holders: &holders, now_ms: times.now_ms, rules };
        for HeldBallot { signed, votes, .. } in lost {
            let Ballot { device, number, .. } = signed.ballot;
            // A ballot is taken once, so it waits for the facts that add its devices.
            let mut named = votes.iter().map(|(target, _)| *target).chain([device]);
            if number > poll.ballots.number(device) && named.all(|it| journal.device(it).is_some())
            {
                poll.dispute.take_back_withdrawal(&signed.ballot.spares, device, scene);
                all_votes.extend(votes.into_iter().map(|(target, how)| (device, target, how)));
                poll.keep(signed, journal);
            }
        }
        poll.dispute.take_back(&all_votes, &holders, times.now_ms);
        // A later round may have come back too, but what is listed has the earlier one's signatures.
        poll.proposals.drop_declined(&load_ballots(&who.account, kv), &poll.ballots);
        self.close(&who.account, poll, (times, index), kv)
    }

    fn close(
        &mut self,
        id: &AccountId,
        Poll { ballots, dispute, mut proposals, has_unlisted_signature }: Poll,
        when: (Times, u64),
        kv: &mut Kv,
    ) -> Result<(Answer, Option<Change>), Denial> {
        let is_news = has_unlisted_signature || ballots != load_ballots(id, kv);
        if is_news {
            let mut account = Account::load(id, kv)?;
            proposals.drop_declined(&ballots, &ballots);
            account.proposals = proposals.save(id, kv);
            account.save(id, kv);
            Space::Ballots.of(id).put(kv, &Tagged(ballots));
        }
        self.save_dispute(id, dispute, is_news, when, kv)
    }
}

impl Poll {
    fn open(asker: DeviceId, times: Times, journal: &Journal, kv: &Kv) -> Result<Self, Denial> {
        let (account, dispute) = (journal.account(), Dispute::at(times, journal, kv));
        if !dispute.has_voter(asker) {
            require_holder(journal, &asker.key())?;
        }
        Ok(Self {
            ballots: load_ballots(&account, kv),
            dispute,
            proposals: Proposals::load(&account, kv),
            has_unlisted_signature: false,
        })
    }

    fn count(
        &mut self,
        ballot: &Ballot,
        act: Act,
        scene: Scene<'_>,
        journal: &Journal,
        kv: &Kv,
    ) -> Result<(), Denial> {
        let device = ballot.device;
        let standing = self.dispute.standing(device, scene.holders);
        if !self.is_within_say(ballot, &act, standing, scene.rules) {
            return Err(if standing == Standing::Barred {
                Denial::Barred
            } else {
                Denial::Removed
            });
        }
        self.dispute.withdraw(&ballot.spares, device, scene);
        self.dispute.renew(device, scene);
        match act {
            Act::Ask(mut targets) => {
                targets.retain(|it| ballot.against.contains(it));
                self.vote(device, targets, scene, journal);
                Ok(())
            }
            Act::Sign(new) => self.proposals.sign(ballot, *new, &self.ballots, journal, kv),
            Act::Decline(round) => {
                self.proposals.decline(device, round, &self.ballots, journal, kv)
            }
            Act::Renew | Act::Spare => Ok(()),
        }
    }

    fn vote(
        &mut self,
        voter: DeviceId,
        mut targets: Vec<DeviceId>,
        scene: Scene<'_>,
        journal: &Journal,
    ) {
        targets.retain(|it| *it != voter && journal.is_member(*it));
        if let Some(signers) = self.signers(voter, &targets, journal) {
            self.dispute.sign(&targets, &signers, scene);
        }
    }

    /// Whether a request against `targets` may count although `voter` has cast another ballot. It may be
    /// a late copy, so that ballot must spare none of them.
    fn still_wants_out(&self, voter: DeviceId, targets: &[DeviceId], scene: Scene<'_>) -> bool {
        let spares = self.ballots.of(voter).map_or(&[][..], |it| &it.spares);
        !targets.is_empty()
            && (scene.rules.keeps_bars() || self.dispute.is_free(voter, scene.holders))
            && !targets.iter().any(|it| spares.contains(it))
    }

    /// Whose votes against `targets` it is if `voter` asks, unless the policy takes more. Members who
    /// have signed a waiting proposal for just that removal count too, whatever heads it builds on.
    fn signers(
        &self,
        voter: DeviceId,
        targets: &[DeviceId],
        journal: &Journal,
    ) -> Option<Vec<DeviceId>> {
        let alone = Proposal {
            account: journal.account(),
            parents: journal.heads(),
            change: Asked::remove(targets.iter().copied()),
            attestations: Vec::new(),
            note: Vec::new(),
        };
        let missing = match journal.is_out(voter) {
            true => 0,
            false => journal.signatures_missing(&alone, Some(voter)).ok()?.into(),
        };
        let mut others = journal.members();
        others.retain(|it| *it != voter && self.proposals.has_signed(*it, &alone.change));
        Some([&[voter], others.get(..missing)?].concat())
    }

    /// Whether a device of that `standing` may say what is new in `ballot` of proposals.
    fn is_within_say(&self, ballot: &Ballot, act: &Act, standing: Standing, rules: Rules) -> bool {
        let signed = match act {
            _ if standing.may_decline(rules) => return true,
            Act::Sign(it) if standing.may_sign(&it.change, rules) => Some(it.id()),
            Act::Sign(_) | Act::Decline(_) => return false,
            Act::Ask(_) | Act::Renew | Act::Spare => None,
        };
        let last = self.ballots.of(ballot.device).cloned().unwrap_or_default();
        let is_allowed =
            |it: &Approval| last.approvals.contains(it) || Some(it.round.proposal) == signed;
        ballot.approvals.iter().all(is_allowed)
            && ballot.declines.iter().all(|it| last.declines.contains(it))
    }

    /// A former device's declines still count, until its ballot is the oldest and there is no room.
    fn keep(&mut self, signed: SignedBallot, journal: &Journal) {
        let Ballots(all) = &mut self.ballots;
        all.retain(|it| it.ballot.device != signed.ballot.device);
        all.push(signed);
        let is_former = |device| !journal.is_member(device) && !self.dispute.has_voter(device);
        if all.len() > MAX_BALLOTS {
            all.remove(all.iter().position(|it| is_former(it.ballot.device)).unwrap_or(0));
        }
    }
}
