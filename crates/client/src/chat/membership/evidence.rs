//! What a key record is checked against.

use lanternpost_group::State;
use lanternpost_wire::KeyRecord;

use crate::chat::chains::Chains;
use crate::chat::keys::Keys;
use crate::chat::keys::generation::Generation;
use crate::chat::log::Log;

/// The other parts of a conversation that its records are judged by.
pub struct Evidence<'a> {
    pub log: &'a Log,
    pub keys: &'a mut Keys,
    pub chains: &'a mut Chains,
}

/// A key record whose turn it is, and what is kept of it.
#[derive(Clone, Copy)]
pub(super) struct Candidate<'a> {
    pub row: &'a Generation,
    pub record: &'a KeyRecord,
}

impl Candidate<'_> {
    pub(super) fn fits(self, state: &State) -> bool {
        let Self { row, record } = self;
        record.heads == state.heads()
            && Some(record.origin) == state.origin()
            && state.may_seal(&row.author.account, &record.roster)
    }
}
