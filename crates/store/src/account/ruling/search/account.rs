//! An account whose disputes follow the real rules, and whose journal is only its list of members.

use lanternpost_identity::{Change, DeviceId, Holders, Policy, Refusal};
use serde::Serialize;

use crate::account::Terms;
use crate::account::dispute::{Dispute, Scene, Standing};
use crate::account::ruling::{Effect, Ruling};
use crate::keys::encode;
use crate::rules::Rules;
use crate::served::Watch;
use crate::{Origin, Times};

/// Devices are numbered from 0, and a set of them is a mask.
pub type Set = u8;
/// The device that a link adds.
pub const NEW: u8 = 6;
const SHARES: u8 = 7;

pub fn each(set: Set) -> impl Iterator<Item = u8> + Clone {
    (0..8).filter(move |device| set >> device & 1 == 1)
}

pub fn id(device: u8) -> DeviceId {
    DeviceId([device; 32])
}

fn ids(set: Set) -> Vec<DeviceId> {
    each(set).map(id).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub enum Intent {
    Link,
    Policy(Policy),
    Remove(Set),
}

/// A change with the signatures that it has so far. Any member can add its own and submit it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Waiting {
    pub intent: Intent,
    signers: Set,
    /// Whether no device has been removed since it was proposed.
    follows_removals: bool,
    /// The devices that its targets have approved since then, and that it would void (J4).
    voids: Set,
}

#[derive(Clone)]
pub struct Account {
    pub members: Set,
    pub policy: Policy,
    pub dispute: Dispute,
    pub waiting: Vec<Waiting>,
    /// Those who have let [`NEW`] in. It never sends anything.
    pub approvers: Set,
    has_checked_in: bool,
    rules: Rules,
    watch: Watch,
    cluster: Times,
}

impl Account {
    pub fn new(devices: u8, policy: Policy, rules: Rules) -> Self {
        Self {
            members: (1 << devices) - 1,
            policy,
            dispute: Dispute::default(),
            waiting: Vec::new(),
            approvers: 0,
            has_checked_in: false,
            rules,
            watch: Watch::default(),
            cluster: Times::default(),
        }
    }

    pub fn standing(&self, device: u8) -> Standing {
        self.dispute.standing(id(device), &self.holders())
    }

    pub fn has_voted(&self, voter: u8, target: u8) -> bool {
        self.dispute.has_vote(id(voter), id(target))
    }

    /// J1.
    pub fn needs(&self, intent: Intent) -> u32 {
        let is_removal = matches!(intent, Intent::Remove(_));
        let number = if is_removal { self.policy.revoke } else { self.policy.grant };
        u32::from(number).min(self.members.count_ones() - 1).max(1)
    }

    /// `device` asks for a change on today's heads.
    pub fn ask(&mut self, device: u8, intent: Intent) {
        self.advance(device, Waiting { intent, signers: 0, follows_removals: true, voids: 0 });
    }

    pub fn sign(&mut self, device: u8, at: usize) {
        let waiting = self.waiting.remove(at);
        self.advance(device, waiting);
    }

    pub fn decline(&mut self, device: u8, at: usize) {
        if self.standing(device).may_decline(self.rules) {
            self.waiting.remove(at);
        }
    }

    /// Votes by ballot.
    pub fn vote(&mut self, voters: Set, targets: Set) {
        self.edit(|dispute, scene| dispute.sign(&ids(targets), &ids(voters), scene));
    }

    /// Casts a ballot that spares `targets`, and stands by its other votes.
    pub fn spare(&mut self, device: u8, targets: Set) {
        self.edit(|dispute, scene| {
            dispute.withdraw(&ids(targets), id(device), scene);
            dispute.renew(id(device), scene);
        });
    }

    /// The shares remove every member but `keeper`.
    pub fn use_shares(&mut self, keeper: u8) -> Result<(), Refusal> {
        let intent = Intent::Remove(self.members & !(1 << keeper));
        self.submit(
            SHARES,
            Waiting { intent, signers: 1 << SHARES, follows_removals: true, voids: 0 },
        )
    }

    pub fn serve(&mut self, ms: u64) {
        for times in self.watch.ticks(self.cluster, ms) {
            self.watch = self.watch.advanced(times, 0, self.rules);
        }
        self.pass(ms);
    }

    /// The cluster's time passes, as it does while only other shards serve.
    pub fn pass(&mut self, ms: u64) {
        self.cluster.now_ms += ms;
        if self.watch.is_due(self.cluster) {
            self.watch = self.watch.advanced(self.cluster, 0, self.rules);
        }
        self.look();
    }

    /// The backup has everything, but nothing shows that.
    pub fn restore(&mut self) {
        let restored_ms = self.cluster.restored_ms + (1 << 50);
        self.cluster = Times { now_ms: restored_ms, restored_ms };
        self.dispute.note_restore(restored_ms, &self.holders());
        self.has_checked_in = false;
        self.look();
    }

    pub fn awaits_check_in(&self) -> bool {
        self.rules >= Rules::V5 && self.times().is_soon_after_restore() && !self.has_checked_in
    }

    /// Enough devices check in after a restore (S10).
    pub fn check_in(&mut self) {
        self.has_checked_in = true;
    }

    /// The same for accounts that differ only by how long ago they were made.
    pub fn key(&self) -> bytes::Bytes {
        let dispute = self.dispute.clone().timeless(self.times().now_ms);
        let journal = (self.members, self.policy, self.approvers, self.has_checked_in);
        encode(&(journal, &self.waiting, dispute))
    }

    fn advance(&mut self, device: u8, mut waiting: Waiting) {
        waiting.signers |= 1 << device;
        let leaves = waiting.intent == Intent::Remove(1 << device);
        let is_signed = (waiting.signers & self.members).count_ones() >= self.needs(waiting.intent);
        let stays = !(is_signed || leaves)
            || (self.submit(device, waiting).is_err()
                && !matches!(waiting.intent, Intent::Remove(_)));
        if stays {
            self.waiting.push(waiting);
        }
    }

    fn submit(&mut self, author: u8, fact: Waiting) -> Result<(), Refusal> {
        let (mut members, mut policy) = (self.members, self.policy);
        // The rules tell one grant from another only by its effect.
        let mut change = Change::PolicyChanged { policy, recovery: None };
        match fact.intent {
            Intent::Link => members |= 1 << NEW,
            Intent::Policy(new) => policy = new,
            Intent::Remove(targets) => {
                members &= !(targets | fact.voids);
                change = Change::remove(ids(targets));
            }
        }
        let after = Holders { members: ids(members), policy, ..self.holders() };
        let (signed, both) = ((id(author), ids(fact.signers)), (self.holders(), after));
        let effect = Effect::new(signed, Some(&change), fact.follows_removals, both);
        let terms = Terms {
            has_unseen_facts: false,
            may_lack_changes: true,
            times: self.times(),
            origin: Origin::New,
            rules: self.rules,
            is_vouched_for: self.has_checked_in,
        };
        let mut ruling = Ruling::new(self.dispute.clone(), terms, false);
        if let Err(refusal) = ruling.decide(effect, Ok(()), (false, false)) {
            let deferred = ruling.deferred;
            self.edit(|dispute, scene| dispute.sign(&deferred.devices, &deferred.signers, scene));
            return Err(refusal);
        }
        (self.members, self.policy, self.dispute) = (members, policy, ruling.dispute);
        if fact.intent == Intent::Link {
            self.approvers = fact.signers;
        }
        self.waiting.retain_mut(|other| {
            other.follows_removals &= !matches!(fact.intent, Intent::Remove(_));
            match (other.intent, fact.intent) {
                (Intent::Link, Intent::Link) | (Intent::Policy(_), Intent::Policy(_)) => {
                    return false;
                }
                (Intent::Remove(targets), _) if targets & members == 0 => return false,
                (Intent::Remove(targets), Intent::Link) if targets & fact.signers != 0 => {
                    other.voids = 1 << NEW;
                }
                _ => {}
            }
            other.signers & members != 0
        });
        self.look();
        Ok(())
    }

    fn edit(&mut self, edit: impl FnOnce(&mut Dispute, Scene<'_>)) {
        let (holders, now_ms) = (&self.holders(), self.times().now_ms);
        edit(&mut self.dispute, Scene { holders, now_ms, rules: self.rules });
        self.look();
    }

    /// What a shard does between two commands.
    fn look(&mut self) {
        if let Some(until_ms) = self.dispute.ends_ms(self.cluster, self.rules) {
            self.watch = self.watch.advanced(self.cluster, until_ms, self.rules);
        }
        self.dispute.advance(self.times().now_ms);
        self.has_checked_in &= self.times().is_soon_after_restore();
        self.dispute.unused = vec![(id(NEW), ids(self.approvers))];
        let sole = each(self.approvers).filter(|_| self.approvers.count_ones() == 1);
        self.dispute.sole_approvers = sole.map(|it| (id(NEW), id(it))).collect();
    }

    fn times(&self) -> Times {
        self.watch.date(self.cluster, self.rules)
    }

    fn holders(&self) -> Holders {
        Holders { members: ids(self.members), recovery: Some(id(SHARES)), policy: self.policy }
    }
}
