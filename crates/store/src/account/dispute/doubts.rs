//! Votes from before a loss of data, which may have lost their withdrawal too (S9).
//!
//! Such a vote bars and contests as it did. It completes no removal until its own device renews it.

use lanternpost_identity::{DeviceId, Holders};
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{HeldBallot, Receipt, SignedBallot, Weight};
use serde::{Deserialize, Serialize};

use super::{Bar, Dispute, Removal, Scene};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Vote {
    pub voter: DeviceId,
    pub target: DeviceId,
}

impl Dispute {
    /// A ballot with how its votes count now. The gateway adds the receipt.
    pub fn weigh(&self, signed: SignedBallot, holders: &Holders) -> HeldBallot {
        let voter = signed.ballot.device;
        let is_open = |&target: &DeviceId| {
            signed.ballot.against.contains(&target)
                && (self.is_listed(voter, target) || self.is_in_doubt(voter, target))
        };
        let weight = |target| match self.barred_by(target) {
            _ if !holders.members.contains(&voter) => Weight::Outside,
            Some(by) if by == voter => Weight::Bars,
            _ => Weight::Answers,
        };
        let votes = holders.members.iter().copied().filter(is_open).map(|it| (it, weight(it)));
        HeldBallot { votes: votes.collect(), signed, receipt: Receipt::default() }
    }

    /// Takes back lost votes, each with its voter and its target. Only a bar opens a dispute, and a
    /// member's vote does not come back once that member is out.
    pub fn take_back(
        &mut self,
        votes: &[(DeviceId, DeviceId, Weight)],
        holders: &Holders,
        now_ms: u64,
    ) {
        let is_member = |device: &DeviceId| holders.members.contains(device);
        let stands = |(voter, target, weight): &&(_, _, _)| {
            is_member(target) && (is_member(voter) || *weight == Weight::Outside)
        };
        for &(voter, target, weight) in votes.iter().filter(stands) {
            if !self.is_listed(voter, target) {
                self.doubts.insert(Vote { voter, target });
            }
            if weight == Weight::Bars {
                self.open(holders, 0);
                let bar = Bar { by: voter, since_ms: now_ms, is_told: false };
                self.list(target, &[voter]).bar.get_or_insert(bar);
            }
        }
        for &(voter, target, _) in votes.iter().filter(stands) {
            if self.barred_by(voter).is_some() {
                self.open(holders, now_ms + REMOVAL_WAIT_MS);
            }
            if self.barred_by(voter).or(self.barred_by(target)).is_some() {
                self.list(target, &[voter]);
            }
        }
        self.prune(holders);
        self.close_if_over(now_ms);
    }

    /// As [`Dispute::withdraw`], for a withdrawal that was lost. An answer to a bar that it lifts is no
    /// longer listed, as if the bar had not come back first.
    pub fn take_back_withdrawal(
        &mut self,
        targets: &[DeviceId],
        voter: DeviceId,
        scene: Scene<'_>,
    ) {
        for &target in targets {
            let is_revived =
                self.is_in_doubt(voter, target) && self.barred_by(target) == Some(voter);
            if is_revived && self.is_listed(target, voter) && self.barred_by(voter).is_none() {
                self.list(voter, &[]).signers.retain(|signer| *signer != target);
                self.doubts.insert(Vote { voter: target, target: voter });
            }
        }
        self.withdraw(targets, voter, scene);
    }

    /// `voter` has shown that it stands by its listed votes.
    pub fn renew(&mut self, voter: DeviceId, scene: Scene<'_>) {
        for &target in &scene.holders.members {
            if self.is_listed(voter, target) && self.doubts.remove(&Vote { voter, target }) {
                self.tally(target, &[voter], None, scene);
            }
        }
        self.prune(scene.holders);
    }

    pub(super) fn doubt_all(&mut self) {
        for Removal { device, signers, .. } in &self.removals {
            self.doubts.extend(signers.iter().map(|&voter| Vote { voter, target: *device }));
        }
    }

    /// Drops the votes that no longer count. One that came back without what it answered is listed
    /// once that is back too: its device is out, or is barred with its target's vote.
    pub(super) fn review_doubts(&mut self, holders: &Holders) {
        let is_member = |device| holders.members.contains(&device);
        for vote @ Vote { voter, target } in std::mem::take(&mut self.doubts) {
            let counts = (is_member(voter) || self.has_voter(voter)) && !self.is_carried(voter);
            if !counts || !is_member(target) {
                continue;
            }
            self.doubts.insert(vote);
            if !is_member(voter) || self.barred_by(voter).is_some() && self.is_listed(target, voter)
            {
                self.list(target, &[voter]);
            }
        }
    }

    /// Whether a wait that has run out may end `removal`: someone who is not barred still asks for it.
    pub(super) fn is_wanted(&self, removal: &Removal) -> bool {
        let asks =
            |&it: &DeviceId| self.barred_by(it).is_none() && !self.is_in_doubt(it, removal.device);
        removal.is_carried || removal.signers.iter().any(asks)
    }

    pub(super) fn is_in_doubt(&self, voter: DeviceId, target: DeviceId) -> bool {
        self.doubts.contains(&Vote { voter, target })
    }

    pub(super) fn voters_in_doubt(&self) -> Vec<DeviceId> {
        let listed = self.doubts.iter().filter(|it| self.is_listed(it.voter, it.target));
        let mut voters: Vec<_> = listed.map(|vote| vote.voter).collect();
        voters.dedup();
        voters
    }

    fn is_listed(&self, voter: DeviceId, target: DeviceId) -> bool {
        self.removal(target).is_some_and(|removal| removal.signers.contains(&voter))
    }
}
