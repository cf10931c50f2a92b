//! Commands about other accounts.

use bytes::Bytes;
use lanternpost_crypto::{Seal, Secret};
use lanternpost_identity::{AccountId, EpochId};
use lanternpost_wire::{Answer, ChatId, ERA_SHIFT, End, Filter, Read, Request};
use serde::{Deserialize, Serialize};

use super::flow::{
    Env, Flow, call, done, resolve, synced, synced_if_possible, try_call, unexpected, when,
};
use super::payload;
use crate::contacts::safety_number;
use crate::storage::Table;
use crate::{Contact, Error, Reply};

const SEAL: &str = "lanternpost 1 sealed for an account";

/// Bytes that only one account can read.
#[derive(Serialize, Deserialize)]
struct Sealed {
    epoch: EpochId,
    key: Seal,
    ciphertext: Bytes,
}

pub(super) fn contact(name: String) -> Flow {
    with_facts(name, false, |env, account| {
        let journal = env.cx.journal(&account).ok_or(Error::NotCurrent)?;
        done(Reply::Contact(Contact {
            name: journal.name().to_owned(),
            account,
            safety_number: safety_number(env.cx.me().account, account),
            devices: journal.members().len(),
            recovery_key: journal.recovery_key(),
            shares_replaced: journal.recovery_grant() != journal.ids().next(),
        }))
    })
}

pub(super) fn tell(request: Request) -> Flow {
    call(request, |_, _| done(Reply::Done))
}

pub(super) fn withdraw_resignation(chat: ChatId) -> Flow {
    synced(move |env| {
        // An earlier version notes no request.
        match env.cx.session.versions.agreed() >= Request::WITHDRAW_RESIGNATION_VERSION {
            true => tell(Request::WithdrawResignation(chat)),
            false => done(Reply::Done),
        }
    })
}

pub(super) fn resignations(chats: Vec<ChatId>) -> Flow {
    let ask = |env: &mut Env<'_>| {
        if env.cx.session.versions.agreed() < lanternpost_wire::CAUSES_VERSION {
            return done(Reply::Resignations(None));
        }
        call(Request::Resignations(chats), |_, answer| match answer {
            Answer::Resignations(all) => done(Reply::Resignations(Some(all))),
            _ => Err(unexpected()),
        })
    };
    when(|env| env.own.is_signed_in(), ask)
}

pub(super) fn push_key() -> Flow {
    call(Request::PushKey, |_, answer| match answer {
        Answer::PushKey(key) => done(Reply::Bytes(key)),
        _ => Err(unexpected()),
    })
}

pub(super) fn stance_turn() -> Flow {
    call(Request::StanceTurn, |_, answer| match answer {
        Answer::Turn(turn) => done(Reply::Count(turn)),
        _ => Err(unexpected()),
    })
}

pub(super) fn acquaintances(after: Option<AccountId>) -> Flow {
    call(Request::Acquaintances { after }, move |_, answer| match answer {
        Answer::Acquaintances(page)
            if page.last().is_none_or(|last| Some(last.taken.other) > after) =>
        {
            done(Reply::Stances(page.iter().map(|it| (it.taken.other, it.taken.stance)).collect()))
        }
        _ => Err(unexpected()),
    })
}

pub(super) fn last_kept(chat: ChatId, until: u64) -> Flow {
    let (after, from, filter) = (until >> ERA_SHIFT << ERA_SHIFT, End::Newest, Filter::All);
    let read = Read { chat, after, until, from, filter, limit: 1, bytes: None };
    try_call(Request::Read(read), move |_, answer| match answer {
        Ok(Answer::Page(page)) => done(Reply::Count(page.entries.last().map_or(0, |it| it.seq))),
        Ok(_) => Err(unexpected()),
        Err(_) => done(Reply::Count(until)),
    })
}

pub(super) fn accept(chat: ChatId) -> Flow {
    call(Request::Accept(chat), move |env, _| {
        env.cx.db.put(Table::Accepted.key().bytes(&chat.0), &());
        done(Reply::Done)
    })
}

pub(super) fn unaccept(chat: ChatId) -> Flow {
    synced(move |env| {
        env.cx.db.delete(Table::Accepted.key().bytes(&chat.0));
        match env.cx.session.versions.agreed() >= Request::UNACCEPT_VERSION {
            true => tell(Request::Unaccept(chat)),
            false => done(Reply::Done),
        }
    })
}

pub(super) fn seal_for(name: String, plaintext: Bytes) -> Flow {
    with_facts(name, true, move |env, account| {
        let cx = &mut *env.cx;
        let journal = cx.contacts.journal(&account).ok_or(Error::NotCurrent)?;
        let epoch = journal.sending_epoch().filter(|epoch| journal.is_safe_epoch(*epoch));
        let usable = epoch.and_then(|epoch| Some((epoch, journal.epoch_key(&cx.db, epoch)?)));
        let (epoch, public) = usable
            .ok_or_else(|| Error::refused("that account's keys are changing; try again shortly"))?;
        let secret = Secret::generate(&mut cx.rng);
        let key = public.seal(SEAL, &epoch.0, &secret, &mut cx.rng);
        let ciphertext = secret.encrypt(&[], &plaintext, &mut cx.rng).into();
        done(Reply::Bytes(payload::encode(&Sealed { epoch, key, ciphertext })))
    })
}

pub(super) fn unseal(sealed: &[u8]) -> Flow {
    let unreadable = || Error::invalid("this was not sealed for this account, or is damaged");
    let Sealed { epoch, key, ciphertext } = payload::decode(sealed).ok_or_else(unreadable)?;
    synced_if_possible(move |env| {
        let secret =
            env.cx.keyring().kem(&env.cx.db, epoch).and_then(|kem| kem.open(SEAL, &epoch.0, &key));
        let plaintext = secret.and_then(|secret| secret.decrypt(&[], &ciphertext));
        done(Reply::Bytes(plaintext.ok_or_else(unreadable)?.into()))
    })
}

/// Resolves `name` and refreshes that account's facts, if it `must` or the device is online.
fn with_facts(
    name: String,
    must: bool,
    then: impl FnOnce(&mut Env<'_>, AccountId) -> Flow + Send + 'static,
) -> Flow {
    resolve(name, move |env, account| {
        env.cx.load_journal(&account);
        env.cx.want_facts(account);
        when(
            move |env| !env.cx.contacts.is_fetching(account) || !(must || env.cx.online()),
            move |env| then(env, account),
        )
    })
}
