//! Naming the accounts that hold a send up.

use lanternpost_identity::AccountId;

use crate::chat::common::facts;
use crate::{Ctx, Named};

/// The most accounts that a refusal names.
const MAX_NAMES: usize = 5;

/// The first few of `accounts`, for a refusal.
pub(super) fn names(cx: &mut Ctx, accounts: &[AccountId]) -> String {
    let named = |&account| Named { account, name: facts::name_or_fetch(cx, account) }.to_string();
    accounts.iter().take(MAX_NAMES).map(named).collect::<Vec<_>>().join(", ")
}
