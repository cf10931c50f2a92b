//! Plans that change an account, or follow a change to its end.

use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, Fact, FactSecrets, Invalid};
use lanternpost_store::{Caller, Claim, Command, Origin, Outcome, Placed, Progress, Query, Times};
use lanternpost_wire::{
    Answer, Denial, Failure, LostFact, OfferId, Outage, Receipt, Removal, Role, SignUp,
};

use super::{Plan, Planned, Step, all, answer, each, unexpected};
use crate::gateway::allowance::Payer;
use crate::gateway::gate::Change;
use crate::gateway::receipt;
use crate::gateway::router::Freshness;
use crate::{Config, Invitation};

/// The most missing chain ends that one answer lists, which take under half a frame. The rest come once
/// these are written.
const MAX_CUTS: usize = 16_384;

/// Takes the invitation, the name and the recovery key, then creates the account. Every step is
/// safe to repeat, so a device that is interrupted starts again with the same first fact.
pub(crate) fn sign_up(sign_up: SignUp, config: &Config, era: u64, now_ms: u64) -> Planned {
    let SignUp { fact, secrets, invitation } = sign_up;
    let account = fact.account();
    let name = fact.name().ok_or_else(|| Denial::Fact("it does not create an account".into()))?;
    let invited = |keys| match invitation.and_then(|typed| Invitation::parse(keys, &typed)) {
        Some(it) if it.is_for(&keys.shared, name) => Ok(it),
        Some(_) => Err(Denial::InvitationTerms("is for another name".into())),
        None => Err(Denial::Invitation),
    };
    let invitation = config.invitation_key.as_ref().map(invited).transpose()?;
    let lapse = |it: &Invitation| Some((Claim::Invitation(it.id), it.lapse(now_ms, era)?));
    let lapsed = invitation.as_ref().and_then(lapse);
    let code = invitation.as_ref().map_or(Invitation::open_code(era), |it| it.code.clone());
    let receipt = receipt::issue(&config.receipt_key, fact.id(), code);
    let invitation = invitation.map(|it| Claim::Invitation(it.id));
    let name = Claim::Name(name.to_owned());
    let claim = move |claim| Step::Do(Command::Claim { claim, account });

    // Looking first spares the invitation of someone whose name is taken.
    let begin = move || {
        let used = Denial::InvitationTerms("has been used".into());
        vacate(invitation.clone(), account, used, move || {
            vacate(Some(name.clone()), account, Denial::NameTaken, move || {
                take(invitation.map(claim).into_iter().collect(), move || {
                    create(Command::Claim { claim: name, account }, fact, secrets, receipt)
                })
            })
        })
    };
    // A sign-up that made its account in time may still hear of that. Any other ends for good.
    let Some((claim, why)) = lapsed else { return begin() };
    Step::current(Query::Find(claim)).with_result(move |owner| match owner {
        Ok(Outcome::Answer(Answer::Account(owner))) if owner == account => {
            Step::Do(Command::Abandon { account }).with_result(move |ended| match ended {
                Ok(_) => Err(why.into()),
                Err(Failure::Denied(_)) => begin(),
                Err(failure) => Err(failure),
            })
        }
        Ok(_) | Err(Failure::Denied(_)) => Err(why.into()),
        Err(failure) => Err(failure),
    })
}

/// Claims an invitation for no one, unless an account was made with it.
pub(crate) fn revoke(id: Hash) -> Planned {
    let (claim, account) = (Claim::Invitation(id), Invitation::REVOKED);
    vacate(Some(claim.clone()), account, Denial::Invitation, move || {
        Step::Do(Command::Claim { claim, account }).last()
    })
}

fn create(take_name: Command, fact: Fact, secrets: FactSecrets, receipt: Receipt) -> Planned {
    let account = fact.account();
    let is_new = matches!(take_name, Command::Claim { .. });
    let recovery = Claim::recovery_in(&fact).map(|claim| Command::Claim { claim, account });
    let claims = [take_name].into_iter().chain(recovery);
    let invited = Some(receipt.1.clone()).filter(|code| !code.is_empty());
    let invited = invited.map(|code| Command::Invited { account, code });
    let claims = claims.chain(invited).map(Step::Do).collect();
    let create = Step::Do(Command::Create { account, fact: fact.into(), secrets: secrets.into() });
    let create = move || create.then(move |_| Ok(Plan::Answer(Answer::Receipt(receipt))));
    if is_new { take(claims, create) } else { all(claims, |_| create()) }
}

/// Makes claims that [`vacate`] has just found free. A sign-up that took one in between may never
/// finish, so the device is to ask again, and that look tells.
fn take(claims: Vec<Step>, then: impl FnOnce() -> Planned + Send + 'static) -> Planned {
    each(claims, |results| match results.into_iter().find_map(Result::err) {
        Some(Failure::Denied(Denial::NameTaken | Denial::InvitationTerms(_))) => {
            Err(Failure::Unknown)
        }
        Some(failure) => Err(failure),
        None => then(),
    })
}

/// S8. An account that was lost whole returns on its own invitation. Soon after the restore it also
/// gets its name back from anyone who has taken it since, because the name was never really free.
pub(crate) fn give_back(
    lost: LostFact,
    member: Option<Caller>,
    times: Times,
    config: &Config,
) -> Planned {
    let LostFact { fact, secrets, receipt } = lost;
    receipt::check(&config.receipt_key, &fact, &receipt)?;
    let account = fact.account();
    let Some(name) = fact.name() else {
        let own = member.filter(|member| member.account == account);
        let origin = own.map_or(Origin::Lost, |member| Origin::Vouched(member.device));
        return submit(account, vec![(fact, secrets)], times, origin);
    };
    // A retired node can make a receipt, but only the operator can sign an invitation.
    let invited = |keys| {
        let genuine = Invitation::decode(keys, receipt.1.clone());
        genuine.filter(|it| it.is_for(&keys.shared, name)).ok_or(Denial::Invitation)
    };
    let invitation = config.invitation_key.as_ref().map(invited).transpose()?;
    let name = Claim::Name(name.to_owned());
    let open = Invitation::open_code(Invitation::era_of(&receipt.1));
    let receipt = Receipt(receipt.0, invitation.as_ref().map_or(open, |it| it.code.clone()));
    let go_on = move || bring_back(name, LostFact { fact, secrets, receipt }, times);
    let Some(claim) = invitation.map(|it| Claim::Invitation(it.id)) else { return go_on() };
    let take_it = move |claim| Step::Do(Command::Claim { claim, account });
    // It claims before it looks, since a shard in doubt calls no claim free.
    take_it(claim.clone()).with_result(move |claimed| match claimed {
        Ok(_) => go_on(),
        Err(Failure::Denied(_)) => {
            vacate(Some(claim.clone()), account, Denial::Invitation, move || {
                take(vec![take_it(claim)], go_on)
            })
        }
        Err(failure) => Err(failure),
    })
}

fn bring_back(name: Claim, lost: LostFact, times: Times) -> Planned {
    let LostFact { fact, secrets, receipt } = lost;
    let rank = |code: &[u8]| lanternpost_wire::era_rank(Invitation::era_of(code));
    let (account, own_rank) = (fact.account(), rank(&receipt.1));
    Step::current(Query::Find(name.clone())).with_result(move |owner| {
        // If its name outlasted it, whoever took that has had it abandoned as a sign-up that stopped.
        let (claim, revive) = (name.clone(), Step::Do(Command::Revive { account }));
        let take_name = Command::Reclaim { claim: name, account };
        let create = move || revive.then(move |_| create(take_name, fact, secrets, receipt));
        match owner {
            Ok(Outcome::Answer(Answer::Account(owner)))
                if owner != account && times.is_soon_after_restore() =>
            {
                Step::current(Query::Profile { account: owner }).with_result(move |its| match its {
                    Ok(Outcome::Profile { invitation, .. }) if rank(&invitation) < own_rank => Err(Denial::NameTaken.into()),
                    Ok(_) | Err(Failure::Denied(_) | Failure::Unavailable { why: Outage::InDoubt, .. }) => {
                        Step::Do(Command::Release { claim, account: owner }).then(|_| create())
                    }
                    Err(failure) => Err(failure),
                })
            }
            Err(Failure::Unavailable { why: Outage::InDoubt, .. }) => create(),
            _ => vacate(Some(claim), account, Denial::NameTaken, create),
        }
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
        Ok(Outcome::Answer(Answer::Account(Invitation::REVOKED)))
            if account != Invitation::REVOKED =>
        {
            Err(Denial::InvitationTerms("has been revoked".into()).into())
        }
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

/// S8. The shard takes several lost facts at once only if together they change no one.
pub(crate) fn give_back_together(all: Vec<LostFact>, times: Times, config: &Config) -> Planned {
    all.iter().try_for_each(|it| receipt::check(&config.receipt_key, &it.fact, &it.receipt))?;
    let Some(account) = all.first().map(|it| it.fact.account()) else {
        return Ok(Plan::Answer(Answer::Done));
    };
    let facts = all.into_iter().map(|it| (it.fact, it.secrets)).collect();
    submit(account, facts, times, Origin::Lost)
}

/// Adds facts, once any new recovery key in them leads to the account.
pub(crate) fn submit(
    account: AccountId,
    facts: Vec<(Fact, FactSecrets)>,
    times: Times,
    origin: Origin,
) -> Planned {
    // A key has consented only to the account that its fact names.
    if facts.iter().any(|(fact, _)| fact.account() != account) {
        return Err(Denial::Fact(Invalid::WrongAccount.to_string()).into());
    }
    // Such a policy would outrank all that are set beside it, until that time (J5).
    let is_ahead = |(fact, _): &(Fact, _)| fact.restored_ms() > times.restored_ms;
    if matches!(origin, Origin::New | Origin::Claimed(_)) && facts.iter().any(is_ahead) {
        let why = "the policy names a later restore than this cluster has had; sync and try again";
        return Err(Denial::Fact(why.into()).into());
    }
    let claims = facts.iter().filter_map(|(fact, _)| Claim::recovery_in(fact));
    let claims = claims.map(|claim| Step::Do(Command::Claim { claim, account })).collect();
    all(claims, move |_| Step::Do(Command::Admit { account, facts, times, origin }).last())
}

/// A device that joined after a backup can't sign in to the restored cluster until it has given
/// back the facts that added it. Those prove themselves, but a stranger's must not reach the log.
/// Anyone may have a fact that the store holds, so the author of the first new one answers for all.
pub(crate) fn submit_as_guest(mut facts: Vec<(Fact, FactSecrets)>, times: Times) -> Planned {
    let account = facts.first().ok_or(Denial::NotSignedIn)?.0.account();
    // Otherwise a holder's fact for one account could spend its rate in another.
    if facts.iter().any(|(fact, _)| fact.account() != account) {
        return Err(Denial::Fact(Invalid::WrongAccount.to_string()).into());
    }
    let ids = facts.iter().map(|(fact, _)| fact.id()).collect();
    Step::current(Query::HeldFacts { account, ids }).then(move |outcome| {
        let Outcome::HeldFacts(held) = outcome else { return unexpected() };
        facts.drain(..held.min(facts.len()));
        let Some((first, _)) = facts.first() else { return Ok(Plan::Answer(Answer::Done)) };
        let key = first.author().key();
        Step::current(Query::SignIn { account, key, is_check: Some(true) }).then(move |outcome| {
            match outcome {
                Outcome::Session(session) if session.role != Role::Out => Ok(Plan::Charge(
                    Payer { account, key, facts: session.facts, is_absent: true },
                    Change::of_batch(&facts),
                    Box::new(move || submit(account, facts, times, Origin::New)),
                )),
                _ => Err(Denial::Removed.into()),
            }
        })
    })
}

/// Gathers what is left of an account's removals (S6), and records when nothing is and a following
/// backup has had its chance.
pub(crate) fn removal(caller: Caller, all_shards: u16) -> Planned {
    let account = caller.account;
    Step::current(Query::Progress { account }).then(move |outcome| {
        let Outcome::Progress(Progress { index, facts, out, removing, unsettled, untold, shards }) =
            outcome
        else {
            return unexpected();
        };
        let mut removal = Removal { facts, out, unsettled, untold, ..Removal::default() };
        let touched = shards.iter().copied().chain([account.shard(all_shards)]).collect();
        let shards = shards.into_iter().filter(|_| removing);
        let changed = shards.clone().chain([account.shard(all_shards)]).collect();
        let asks = shards.map(|shard| Step::current(Query::MissingChainEnds { shard, caller }));
        each(asks.collect(), move |results| {
            let per_shard = (MAX_CUTS / results.len().max(1)).max(1);
            for result in results {
                match result {
                    Ok(Outcome::ChainEnds(cuts)) => {
                        let room = per_shard.min(MAX_CUTS - removal.cuts.len());
                        removal.cuts.extend(cuts.into_iter().take(room));
                    }
                    // Cuts elsewhere need not wait for this shard, but confirmation must.
                    _ => removal.untold += 1,
                }
            }
            if !removal.is_confirmed() {
                return Ok(Plan::Answer(Answer::Removal(removal)));
            }
            let confirm = move |backed_up| {
                let record = removing.then_some(Step::Do(Command::Confirmed { account, index }));
                let answer = Answer::Removal(Removal { backed_up, ..removal });
                each(record.into_iter().collect(), |_| Ok(Plan::Answer(answer)))
            };
            Ok(Plan::AskLedger([changed, touched], Box::new(confirm)))
        })
    })
}
