//! Finding an id by the part of it that is shown to people.

use std::fmt::Display;

use lanternpost_client::{Error, MessageId};
use lanternpost_identity::{DeviceId, ProposalId};

pub(crate) trait ShortId: Display + PartialEq {
    fn is_meant_by(&self, part: &str) -> bool {
        self.to_string().starts_with(part)
    }
}

impl ShortId for DeviceId {}
impl ShortId for ProposalId {}

/// Its start is mostly the time, which many messages share.
impl ShortId for MessageId {
    fn is_meant_by(&self, part: &str) -> bool {
        self.to_string().ends_with(part)
    }
}

/// The one id that `typed` stands for.
pub(crate) fn by_part<T: ShortId>(
    what: &str,
    typed: &str,
    ids: impl IntoIterator<Item = T>,
) -> Result<T, Error> {
    let part = typed.trim().to_lowercase();
    if part.len() < 4 {
        return Err(Error::Invalid(format!("give at least 4 digits of the {what}'s id")));
    }
    let mut matches = ids.into_iter().filter(|id| id.is_meant_by(&part));
    let first = matches.next();
    let first =
        first.ok_or_else(|| Error::NotFound(format!("no {what} is {typed}; check its id")))?;
    if matches.any(|other| other != first) {
        return Err(Error::Invalid(format!(
            "more than one {what} is {typed}; give more of the id"
        )));
    }
    Ok(first)
}
