//! Plans that take ballots to their account's shard, which trusts the checks made here (S9).

use lanternpost_crypto::Secret;
use lanternpost_store::{Caller, Command, Times};
use lanternpost_wire::{Cast, Denial, HeldBallot};

use super::{Planned, Step};
use crate::gateway::receipt;

/// Only its own device casts a ballot, since that shows that the device stands by it today.
pub(crate) fn cast(caller: Caller, cast: Box<Cast>, times: Times) -> Planned {
    if cast.signed.ballot.device != caller.device {
        return Err(Denial::BadSignature.into());
    }
    cast.signed.check(caller.account)?;
    Step::Do(Command::Cast { cast, times }).last()
}

pub(crate) fn return_ballots(
    caller: Caller,
    ballots: Vec<HeldBallot>,
    times: Times,
    receipt_key: &Secret,
) -> Planned {
    for held in &ballots {
        receipt::check_ballot(receipt_key, held)?;
        held.signed.check(caller.account)?;
        // An old disk can make a receipt, but no vote that the device has not signed.
        if held.votes.iter().any(|(target, _)| !held.signed.ballot.against.contains(target)) {
            return Err(Denial::BadSignature.into());
        }
    }
    Step::Do(Command::ReturnBallots { caller, ballots, times }).last()
}
