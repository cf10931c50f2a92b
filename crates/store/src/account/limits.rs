//! What operators and group requests need to know of an account.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::{ChatId, Denial, Limit};

use super::{Account, Accounts};
use crate::keys::Space;
use crate::{GroupRequest, Outcome, Quota, Verdict};

impl Accounts {
    pub(crate) fn profile(&mut self, id: &AccountId, kv: &Kv) -> Result<Outcome, Denial> {
        let (_, journal) = self.load(id, kv)?;
        let (name, devices) = (journal.name().to_owned(), journal.members().len() as u32);
        let recovery = journal.recovery_key().map(|it| it.key());
        let invitation = Space::Invitation.of(id).get(kv).unwrap_or_default();
        Ok(Outcome::Profile {
            files: crate::FileQuota::load(id, kv).into(),
            closure: crate::Closure::load(id, kv).map(Box::new),
            name,
            recovery,
            invitation,
            devices,
            quota: Quota::load(id, kv).into(),
        })
    }

    pub(crate) fn judge(&mut self, request: &GroupRequest, kv: &Kv) -> Result<Outcome, Denial> {
        let verdict = request.judge(kv);
        let is_full = matches!(verdict, Verdict::Full(..));
        let name = if is_full { self.journals.open(&request.account, kv).name() } else { "" };
        Ok(Outcome::Verdict(verdict, name.to_owned()))
    }

    pub(crate) fn admit_request(
        &mut self,
        request: &GroupRequest,
        answered: &[ChatId],
        kv: &mut Kv,
    ) -> Result<(), Denial> {
        Account::load(&request.account, kv)?;
        request.admit(answered, kv).map_err(|limit| self.unwelcome(request, limit, kv))
    }

    fn unwelcome(&mut self, request: &GroupRequest, limit: Limit, kv: &Kv) -> Denial {
        Denial::Unwelcome {
            name: self.journals.open(&request.account, kv).name().to_owned(),
            limit,
        }
    }
}
