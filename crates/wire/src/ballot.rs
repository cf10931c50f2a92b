//! All that one device has to say about the changes that wait at its account (S9).

use lanternpost_cbor as cbor;
use lanternpost_crypto::{Hash, Signature, SigningKey};
use lanternpost_identity::{AccountId, Change, DeviceId, Proposal, ProposalId};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::Denial;
use crate::limits::{MAX_BALLOT_PROPOSALS, MAX_BALLOTS};

const CONTEXT: &str = "lanternpost 1 ballot";

/// A device's votes, approvals and declines. It replaces all of that device's with lower numbers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Ballot {
    /// The device's account.
    #[n(0)]
    pub account: AccountId,
    /// The device.
    #[n(1)]
    pub device: DeviceId,
    /// Above that of its last ballot, and at least the cluster's time in Unix milliseconds.
    #[n(2)]
    pub number: u64,
    /// The members whose removal it has asked for. Such a vote may have lapsed since.
    #[n(3)]
    pub against: Vec<DeviceId>,
    /// The members whose removal it has declined. No new fact of its own removes one.
    #[n(4)]
    pub spares: Vec<DeviceId>,
    /// The proposals that it has signed, oldest first.
    #[n(5)]
    pub approvals: Vec<Approval>,
    /// The latest proposals that it has declined, oldest first.
    #[n(6)]
    pub declines: Vec<Round>,
}

/// A proposal that is made again after a decline has the same id, and a higher round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Round {
    /// The proposal.
    #[n(0)]
    pub proposal: ProposalId,
    /// Counts from 0.
    #[n(1)]
    pub number: u64,
}

/// A device's word that it wants a proposal made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Approval {
    /// The proposal.
    #[n(0)]
    pub round: Round,
    /// The cluster's era when it signed.
    #[n(1)]
    pub era: u64,
    /// The device that the proposal adds.
    #[n(2)]
    pub adds: Option<DeviceId>,
}

/// A ballot with its device's signature.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct SignedBallot {
    /// The ballot.
    #[n(0)]
    pub ballot: Ballot,
    /// On its encoding.
    #[n(1)]
    pub signature: Signature,
}

/// A device's next ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Cast {
    /// The ballot.
    #[n(0)]
    pub signed: SignedBallot,
    /// The number of the ballot that it replaces, or 0. If the store has another, nothing changes.
    #[n(1)]
    pub after: u64,
    /// What is new in it.
    #[n(2)]
    pub act: Act,
}

/// What a device does by casting a ballot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Act {
    /// It stands by its open votes, except against those that it spares. Every other act does too.
    #[n(0)]
    Renew,
    /// It votes against these members.
    #[n(1)]
    Ask(#[n(0)] Vec<DeviceId>),
    /// It takes votes back.
    #[n(2)]
    Spare,
    /// It makes or signs this proposal.
    #[n(3)]
    Sign(#[n(0)] Box<Proposal>),
    /// It declines this proposal.
    #[n(4)]
    Decline(#[n(0)] Round),
}

/// A ballot as the cluster has held it. Any device of the account can give it back.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct HeldBallot {
    /// The ballot.
    #[n(0)]
    pub signed: SignedBallot,
    /// Those of its votes that were open, by target.
    #[n(1)]
    pub votes: Vec<(DeviceId, Weight)>,
    /// For the two together.
    #[n(2)]
    pub receipt: Receipt,
}

/// How a vote counted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub enum Weight {
    /// It barred its target.
    #[n(0)]
    Bars,
    /// It was a member's, and barred no one.
    #[n(1)]
    Answers,
    /// Its device was out, and still a voter.
    #[n(2)]
    Outside,
}

/// The latest ballots of one account's devices.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(transparent)]
pub struct Ballots(#[n(0)] pub Vec<SignedBallot>);

impl Act {
    /// The devices whose removal it asks for or signs.
    pub fn targets(&self) -> &[DeviceId] {
        match self {
            Self::Ask(devices) => devices,
            Self::Sign(proposal) => proposal.change.removed(),
            Self::Renew | Self::Spare | Self::Decline(_) => &[],
        }
    }
}

impl Ballot {
    /// Signs it with its device's key.
    pub fn sign(self, key: &SigningKey) -> SignedBallot {
        SignedBallot { signature: key.sign(CONTEXT, &crate::cbor::to_vec(&self)), ballot: self }
    }

    /// Lists votes against `devices`.
    pub fn ask(&mut self, devices: &[DeviceId]) -> Act {
        self.forget(|device| devices.contains(device));
        self.against.extend(devices);
        Act::Ask(devices.to_vec())
    }

    /// Takes back the votes against `devices`.
    pub fn spare(&mut self, devices: &[DeviceId]) -> Act {
        self.forget(|device| devices.contains(device));
        self.spares.extend(devices);
        Act::Spare
    }

    /// Says nothing more of the removal of these devices.
    pub fn forget(&mut self, is_meant: impl Fn(&DeviceId) -> bool) {
        self.against.retain(|device| !is_meant(device));
        self.spares.retain(|device| !is_meant(device));
    }

    /// Lists an approval of `proposal` in round `number`.
    pub fn approve(&mut self, proposal: &Proposal, number: u64, era: u64) -> Act {
        let round = Round { proposal: proposal.id(), number };
        self.spares.retain(|device| !proposal.change.removed().contains(device));
        self.approvals.retain(|it| it.round.proposal != round.proposal);
        self.approvals.push(Approval {
            round,
            era,
            adds: proposal.change.device().map(|it| it.id),
        });
        self.approvals.drain(..self.approvals.len().saturating_sub(MAX_BALLOT_PROPOSALS));
        Act::Sign(Box::new(proposal.clone()))
    }

    /// Lists a decline of `round`.
    pub fn decline(&mut self, round: Round) -> Act {
        self.approvals.retain(|it| it.round.proposal != round.proposal);
        self.declines.retain(|it| it.proposal != round.proposal);
        self.declines.push(round);
        self.declines.drain(..self.declines.len().saturating_sub(MAX_BALLOT_PROPOSALS));
        Act::Decline(round)
    }

    /// Its approval of `proposal`.
    pub fn approval(&self, proposal: ProposalId) -> Option<&Approval> {
        self.approvals.iter().find(|it| it.round.proposal == proposal)
    }
}

impl Cast {
    /// The ballot that follows the one of `key` in `held`, as `edit` leaves it.
    pub fn next(
        account: AccountId,
        key: &SigningKey,
        held: &[HeldBallot],
        edit: impl FnOnce(&mut Ballot) -> Act,
    ) -> Self {
        let device = DeviceId(key.public().0);
        let last = Ballots::from(held).of(device).cloned().unwrap_or_default();
        let after = last.number;
        let mut ballot = Ballot { account, device, number: after.saturating_add(1), ..last };
        let act = edit(&mut ballot);
        Self { signed: ballot.sign(key), after, act }
    }
}

impl SignedBallot {
    /// Checks its size, and that a key of this name signed it for `account`.
    pub fn check(&self, account: AccountId) -> Result<(), Denial> {
        let Self { ballot, signature } = self;
        let devices = ballot.against.len() + ballot.spares.len();
        Denial::check_limit("the number of devices", devices, MAX_BALLOTS)?;
        let proposals = ballot.approvals.len().max(ballot.declines.len());
        Denial::check_limit("the number of proposals", proposals, MAX_BALLOT_PROPOSALS)?;
        let is_signed = ballot.account == account
            && ballot.device.key().verify(CONTEXT, &crate::cbor::to_vec(ballot), signature);
        is_signed.then_some(()).ok_or(Denial::BadSignature)
    }
}

impl Ballots {
    /// The ballot of `device`.
    pub fn of(&self, device: DeviceId) -> Option<&Ballot> {
        self.iter().find(|ballot| ballot.device == device)
    }

    /// The number of that ballot, or 0.
    pub fn number(&self, device: DeviceId) -> u64 {
        self.of(device).map_or(0, |ballot| ballot.number)
    }

    /// The same for whoever has the same numbers. `None` if there is no ballot.
    pub fn digest(&self) -> Option<Hash> {
        let mut numbers: Vec<_> = self.iter().map(|it| (it.device, it.number)).collect();
        numbers.sort();
        let digest = || Hash::of("lanternpost 1 ballots", &[&crate::cbor::to_vec(&numbers)]);
        (!numbers.is_empty()).then(digest)
    }

    /// The latest round of `proposal` that has been signed.
    pub fn signed_round(&self, proposal: ProposalId) -> u64 {
        let approvals = self.iter().filter_map(|ballot| ballot.approval(proposal));
        approvals.map(|it| it.round.number).max().unwrap_or(0)
    }

    /// The first round of `proposal` that has not been declined. A target's decline does not count,
    /// or a thief could decline its removal in advance.
    pub fn open_round(&self, proposal: ProposalId, change: &Change) -> u64 {
        let others = self.iter().filter(|ballot| !change.removed().contains(&ballot.device));
        let declines = others.flat_map(|it| &it.declines).filter(|it| it.proposal == proposal);
        declines.map(|round| round.number.saturating_add(1)).max().unwrap_or(0)
    }

    fn iter(&self) -> impl Iterator<Item = &Ballot> {
        self.0.iter().map(|signed| &signed.ballot)
    }
}

impl From<&[HeldBallot]> for Ballots {
    fn from(held: &[HeldBallot]) -> Self {
        Self(held.iter().map(|it| it.signed.clone()).collect())
    }
}

/// The cluster's word that it once held a fact or a ballot. Only its nodes can make or check one (S8).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct Receipt(
    /// The tag.
    #[cbor(n(0), with = "cbor::bytes")]
    pub [u8; 32],
    /// For an account's first fact, the invitation that it was made with. Otherwise empty.
    #[cbor(n(1), with = "cbor::bytes")]
    pub bytes::Bytes,
);
