//! Telling a device that waits to be linked that it has been declined, or that the account is full.
//!
//! That device can read nothing of the account, and the one that declines may never have seen its
//! code. So the word is left where offers are, under an id that both can work out. A mark can't be
//! taken back, so each decline takes the next number. It only ends a wait: the code stays good.
//! A mark for a full account does not even do that.

use bytes::Bytes;
use lanternpost_crypto::Hash;
use lanternpost_identity::{AccountId, DeviceId, Invalid};
use lanternpost_wire::{Answer, OfferId, Request};

use super::flow::{Env, Flow, call, done, try_call};
use crate::Reply;
use crate::ctx::Kept;
use crate::storage::Table;

/// Bounds the calls that one look takes. A device that is declined more often is no longer told.
const MAX_MARKS: u8 = 16;
/// What a mark holds if the account is full. That of a decline is empty.
const FULL: Bytes = Bytes::from_static(b"full");

fn mark(account: AccountId, device: DeviceId, number: u8) -> OfferId {
    let hash = Hash::of("lanternpost 1 declined link", &[&account.0, &device.0, &[number]]);
    OfferId(std::array::from_fn(|at| hash.0[at]))
}

/// Finds the first number, from `number` on, that has no mark.
fn count(
    (account, device): (AccountId, DeviceId),
    number: u8,
    then: impl FnOnce(&mut Env<'_>, u8) -> Flow + Send + 'static,
) -> Flow {
    try_call(Request::GetOffer(mark(account, device, number)), move |env, found| match found {
        Ok(_) if number < MAX_MARKS => count((account, device), number + 1, then),
        Ok(_) => then(env, u8::MAX),
        Err(_) => then(env, number),
    })
}

pub(super) fn tell(
    env: &Env<'_>,
    device: DeviceId,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let account = env.cx.me().account;
    count((account, device), 0, move |_, number| {
        let id = mark(account, device, number.min(MAX_MARKS));
        call(Request::PutOffer { id, ciphertext: Bytes::new() }, |env, _| then(env))
    })
}

/// Goes on whether or not the cluster takes the mark. Half of the numbers are left for declines.
pub(super) fn tell_full(
    env: &Env<'_>,
    device: DeviceId,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    let account = env.cx.me().account;
    count((account, device), 0, move |_, number| {
        let id = mark(account, device, number.min(MAX_MARKS / 2));
        try_call(Request::PutOffer { id, ciphertext: FULL }, |env, _| then(env))
    })
}

/// This device asks to be linked, perhaps not for the first time.
pub(super) fn forget_earlier(
    env: &Env<'_>,
    account: AccountId,
    then: impl FnOnce(&mut Env<'_>) -> Flow + Send + 'static,
) -> Flow {
    count((account, env.own.profile.keys.id()), 0, |env, number| {
        env.cx.db.put(Table::Declines.key(), &number);
        env.own.declined = false;
        then(env)
    })
}

/// Looks whether this device has been declined since it last asked.
pub(super) fn check(env: &Env<'_>, account: AccountId) -> Flow {
    let earlier = || Table::Declines.key();
    let number = env.cx.db.get(&earlier()).unwrap_or(0);
    let id = mark(account, env.own.profile.keys.id(), number);
    try_call(Request::GetOffer(id), move |env, found| {
        let is_new = found.is_ok() && env.cx.db.get(&earlier()).unwrap_or(0) == number;
        let is_full = matches!(found, Ok(Answer::Offer(mark)) if mark == FULL);
        if is_new && is_full {
            env.cx.db.put(earlier(), &number.saturating_add(1));
            let why = format!("this device was not added: {}, and approve it again", Invalid::Full);
            env.cx.warn(Kept::Refused(why));
        }
        env.own.declined = is_new && !is_full;
        done(Reply::Done)
    })
}
