//! Names, recovery keys and invitations: what finds an account other than by its id.

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::Denial;

use crate::Claim;
use crate::keys::Space;

pub(crate) fn claim(claim: &Claim, account: &AccountId, kv: &mut Kv) -> Result<(), Denial> {
    let key = Space::Claim.of(claim.digest());
    match (key.get::<AccountId>(kv), claim) {
        (None, _) => key.put(kv, account),
        (Some(owner), _) if owner == *account => {}
        (_, Claim::Name(_)) => return Err(Denial::NameTaken),
        (_, Claim::Invitation(_)) => return Err(Denial::InvitationTerms("has been used".into())),
        (_, Claim::Recovery(_)) => {
            return Err(Denial::Fact("another account has this recovery key".into()));
        }
    }
    Ok(())
}

pub(crate) fn release(claim: &Claim, account: &AccountId, kv: &mut Kv) {
    if find(claim, kv) == Ok(*account) {
        Space::Claim.of(claim.digest()).delete(kv);
    }
}

pub(crate) fn find(claim: &Claim, kv: &Kv) -> Result<AccountId, Denial> {
    Space::Claim.of(claim.digest()).get(kv).ok_or(Denial::NoSuchAccount)
}
