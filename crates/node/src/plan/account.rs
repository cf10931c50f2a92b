//! Plans that change an account, or follow a change to its end.

use lanternpost_crypto::Secret;
use lanternpost_identity::{AccountId, Fact, FactSecrets, Invalid};
use lanternpost_store::{Caller, Claim, Command, Outcome, Progress, Query};
use lanternpost_wire::{Answer, Denial, Failure, OfferId, Removal, Role, SignUp};

use super::{Plan, Planned, Step, all, answer, each, unexpected};
use crate::{invitation, router::Freshness};

/// Takes the invitation, the name and the recovery key, then creates the account. Every step is
/// safe to repeat, so a device that is interrupted starts again with the same first fact.
pub(crate) fn sign_up(sign_up: SignUp, invitation_key: Option<&Secret>) -> Planned {
    let SignUp { fact, secrets, invitation } = sign_up;
    let account = fact.account();
    let name = fact.name().ok_or_else(|| Denial::Fact("it does not create an account".into()))?;
    let name = Claim::Name(name.to_owned());
    let invitation = invitation_key
        .map(|key| {
            invitation.and_then(|typed| invitation::check(key, &typed)).ok_or(Denial::Invitation)
        })
        .transpose()?
        .map(Claim::Invitation);
    let claim = move |claim| Step::Do(Command::Claim { claim, account });

    // Looking first spares the invitation of someone whose name is taken.
    vacate(invitation.clone(), account, Denial::Invitation, move || {
        vacate(Some(name.clone()), account, Denial::NameTaken, move || {
            all(invitation.map(claim).into_iter().collect(), move |_| {
                let claims = [name].into_iter().chain(recovery_claim(&fact)).map(claim).collect();
                let (fact, secrets) = (fact.into(), secrets.into());
                all(claims, move |_| Step::Do(Command::Create { account, fact, secrets }).last())
            })
        })
    })
}

/// Goes on unless another account that exists has `claim`. One whose sign-up stopped halfway loses
/// it, once that sign-up can no longer finish.
fn vacate(
    claim: Option<Claim>,
    account: AccountId,
    taken: Denial,
    then: impl FnOnce() -> Planned + Send + 'static,
) -> Planned {
    let Some(claim) = claim else { return then() };
    Step::current(Query::Find(claim.clone())).with_result(move |owner| match owner {
        Ok(Outcome::Answer(Answer::Account(owner))) if owner != account => {
            Step::Do(Command::Abandon { account: owner }).with_result(move |ended| match ended {
                Ok(_) => Step::Do(Command::Release { claim, account: owner }).then(|_| then()),
                Err(Failure::Denied(_)) => Err(taken.into()),
                Err(failure) => Err(failure),
            })
        }
        Ok(_) | Err(Failure::Denied(_)) => then(),
        Err(failure) => Err(failure),
    })
}

/// Fetches a link offer. If a `member` misses it, the next copy is kept for that member.
pub(crate) fn get_offer(id: OfferId, member: Option<AccountId>) -> Planned {
    Step::Ask(Query::GetOffer { id }, Freshness::Any).with_result(move |found| {
        match (found, member) {
            (Err(missing @ Failure::Denied(_)), Some(by)) => {
                Step::Do(Command::ReserveOffer { id, by }).then(|_| Err(missing))
            }
            (found, _) => answer(found?),
        }
    })
}

/// Adds facts, once any new recovery key in them leads to the account.
pub(crate) fn submit(account: AccountId, facts: Vec<(Fact, FactSecrets)>) -> Planned {
    // A key has consented only to the account that its fact names.
    if facts.iter().any(|(fact, _)| fact.account() != account) {
        return Err(Denial::Fact(Invalid::WrongAccount.to_string()).into());
    }
    let claims = facts.iter().filter_map(|(fact, _)| recovery_claim(fact));
    let claims = claims.map(|claim| Step::Do(Command::Claim { claim, account })).collect();
    all(claims, move |_| Step::Do(Command::Submit { account, facts }).last())
}

/// A device that joined after a backup can't sign in to the restored cluster until it has given
/// back the facts that added it. Those prove themselves, but a stranger's must not reach the log.
pub(crate) fn submit_as_guest(facts: Vec<(Fact, FactSecrets)>) -> Planned {
    let (first, _) = facts.first().ok_or(Denial::NotSignedIn)?;
    let (account, key) = (first.account(), first.author().key());
    Step::current(Query::SignIn { account, key }).then(move |outcome| match outcome {
        Outcome::Session(session) if session.role != Role::Out => submit(account, facts),
        _ => Err(Denial::Removed.into()),
    })
}

fn recovery_claim(fact: &Fact) -> Option<Claim> {
    Some(Claim::Recovery(fact.change()?.recovery()?.id.key()))
}

/// Gathers what is left of an account's removals (S6), and records when nothing is.
pub(crate) fn removal(caller: Caller) -> Planned {
    let account = caller.account;
    Step::current(Query::Progress { account }).then(move |outcome| {
        let Outcome::Progress(Progress { index, facts, removing, unsettled, untold, shards }) =
            outcome
        else {
            return unexpected();
        };
        let mut removal = Removal { facts, unsettled, untold, cuts: Vec::new() };
        if !removing {
            return Ok(Plan::Answer(Answer::Removal(removal)));
        }
        let asks =
            shards.into_iter().map(|shard| Step::current(Query::MissingCuts { shard, caller }));
        each(asks.collect(), move |results| {
            for result in results {
                match result {
                    Ok(Outcome::Cuts(cuts)) => removal.cuts.extend(cuts),
                    // Cuts elsewhere need not wait for this shard, but confirmation must.
                    _ => removal.untold += 1,
                }
            }
            let record =
                removal.is_confirmed().then_some(Step::Do(Command::Confirmed { account, index }));
            each(record.into_iter().collect(), |_| Ok(Plan::Answer(Answer::Removal(removal))))
        })
    })
}
