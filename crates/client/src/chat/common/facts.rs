//! The questions that conversations put to journals.

use lanternpost_crypto::{Hash, KemPublic};
use lanternpost_group::Signer;
use lanternpost_identity::{AccountId, DeviceId, DeviceState, EpochId, Journal};
use lanternpost_wire::Entry;
use serde::{Deserialize, Serialize};

use crate::Ctx;

/// Who signed an entry, by its own word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Author {
    pub account: AccountId,
    pub device: DeviceId,
    pub epoch: EpochId,
}

/// What the facts held say of an [`Author`] (D1, D2).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AuthorStatus {
    /// The epoch's fact is missing.
    Unknown,
    /// No member at that epoch.
    Stranger,
    /// A member then, and still one.
    Member,
    /// A member then, and out now.
    Out,
}

/// Whether anything may be sealed to an account's epoch (D3).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Safety {
    /// No fact of the account is held.
    NoFacts,
    /// The epoch's fact is missing.
    Unknown,
    /// A device that is out may know its secret.
    Unsafe,
    /// The account has a fact that this version can't read.
    Upgrade,
    Safe,
}

impl Author {
    pub fn of(entry: &Entry) -> Self {
        Self { account: entry.account, device: entry.device, epoch: entry.epoch }
    }

    pub fn signer(self) -> Signer {
        Signer { account: self.account, device: self.device, epoch: self.epoch }
    }

    pub fn status(&self, cx: &mut Ctx) -> AuthorStatus {
        let Some(journal) = journal(cx, self.account) else { return AuthorStatus::Unknown };
        match journal.is_member_at(self.device, self.epoch) {
            None => AuthorStatus::Unknown,
            Some(false) => AuthorStatus::Stranger,
            Some(true) if journal.is_out(self.device) => AuthorStatus::Out,
            Some(true) => AuthorStatus::Member,
        }
    }
}

impl From<Signer> for Author {
    fn from(Signer { account, device, epoch }: Signer) -> Self {
        Self { account, device, epoch }
    }
}

/// As [`Author::status`], at whatever epoch `device` joined. No store has checked the epoch that a
/// leaving names when it is given back.
pub fn device_status(cx: &mut Ctx, account: AccountId, device: DeviceId) -> AuthorStatus {
    match journal(cx, account).and_then(|journal| journal.device(device)) {
        None => AuthorStatus::Unknown,
        Some(info) if info.state == DeviceState::Member => AuthorStatus::Member,
        Some(_) => AuthorStatus::Out,
    }
}

/// The status of whoever signed a group's fact. That can outlast the epoch that it names, if the store
/// loses a rotation.
pub fn signer_status(cx: &mut Ctx, signer: Signer) -> AuthorStatus {
    match Author::from(signer).status(cx) {
        AuthorStatus::Unknown => device_status(cx, signer.account, signer.device),
        status => status,
    }
}

pub fn journal(cx: &mut Ctx, account: AccountId) -> Option<&Journal> {
    cx.load_journal(&account);
    cx.journal(&account).filter(|journal| !journal.is_empty())
}

pub fn name(cx: &mut Ctx, account: AccountId) -> String {
    if cx.name_of(&account).is_none() {
        cx.load_journal(&account);
    }
    cx.name_of(&account).unwrap_or_default().to_owned()
}

/// As [`name`], and has the account's facts fetched if that is empty.
pub fn name_or_fetch(cx: &mut Ctx, account: AccountId) -> String {
    let name = name(cx, account);
    if name.is_empty() {
        cx.want_facts(account);
    }
    name
}

pub fn root_at(cx: &mut Ctx, account: AccountId, epoch: EpochId) -> Option<Hash> {
    journal(cx, account)?.root_at(epoch)
}

pub fn epoch_key(cx: &mut Ctx, account: AccountId, epoch: EpochId) -> Option<KemPublic> {
    cx.load_journal(&account);
    cx.journal(&account)?.epoch_key(&cx.db, epoch)
}

pub fn safety(cx: &mut Ctx, account: AccountId, epoch: EpochId) -> Safety {
    match journal(cx, account) {
        None => Safety::NoFacts,
        Some(journal) if journal.needs_upgrade() => Safety::Upgrade,
        Some(journal) if !journal.contains(epoch) => Safety::Unknown,
        Some(journal) if journal.is_safe_epoch(epoch) => Safety::Safe,
        Some(_) => {
            // The cluster may offer this epoch because it has lost a removal. A fetch returns that.
            if account != cx.me().account && cx.next_lost_fact(account).is_some() {
                cx.want_facts(account);
            }
            Safety::Unsafe
        }
    }
}

/// The epoch that this device's entries name. There is none while the account is unsettled, since
/// contacts could not fetch it.
pub fn own_epoch(cx: &mut Ctx) -> Option<EpochId> {
    let (account, device) = (cx.me().account, cx.me().device);
    let journal = journal(cx, account)?;
    if journal.is_out(device) {
        // Only a device that plays a thief gets here.
        return journal
            .ids()
            .rev()
            .find(|&epoch| journal.is_member_at(device, epoch) == Some(true));
    }
    journal.sending_epoch()
}

/// Whether this device is out and configured to carry on regardless.
pub fn plays_thief(cx: &mut Ctx) -> bool {
    let (account, device) = (cx.me().account, cx.me().device);
    cx.config.plays_thief() && journal(cx, account).is_some_and(|own| own.is_out(device))
}
