//! Whether the account that added this one to a group was its admin (D1).
//!
//! A group's id names its creator, who is its admin until it leaves. So anyone else must show, for
//! each admin before it, a roster that this admin signed, its leaving, and the leaving of everyone
//! who stood before the next admin in that roster. A device that has verified a roster starts there.

use std::collections::{BTreeMap, BTreeSet};

use lanternpost_group::Fact;
use lanternpost_identity::{AccountId, DeviceId};
use lanternpost_wire::{Body, End, Entry, Filter, KeyRecord, Members, Origin, Page, Read};

use crate::Ctx;
use crate::chat::chains::signed::vouched;
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::keys::generation::Generation;
use crate::chat::membership::MemberState;
use crate::chat::membership::evidence::Candidate;
use crate::chat::wait::Wait;

/// A longer line is not followed.
const MAX_WITNESSES: usize = 1 << 16;

/// A line of admins, as far as it has been read. It holds if its witnesses are who they say.
#[derive(Default)]
pub struct Succession {
    /// As the last admin stated them.
    members: Option<Members>,
    generation: u64,
    /// A leaving that is given back must be no older than this generation.
    last_joining: u64,
    /// Those of them who have left since.
    left: BTreeMap<AccountId, Witness>,
    /// The authors of the entries that the line rests on.
    witnesses: BTreeSet<Witness>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Witness {
    Author(Author),
    /// The author of a leaving that was given back.
    Leaver(AccountId, DeviceId),
}

impl Witness {
    fn status(self, cx: &mut Ctx) -> (AccountId, AuthorStatus) {
        match self {
            Self::Author(author) => (author.account, author.status(cx)),
            Self::Leaver(account, device) => (account, facts::device_status(cx, account, device)),
        }
    }
}

/// Whether any leaving that `entry` gives back is another account's, and was signed for this group.
pub(super) fn is_well_formed(entry: &Entry) -> bool {
    let Body::GivenBack { leaving, .. } = &entry.body else { return true };
    leaving.account != entry.account && leaving.is_signed(entry.chat)
}

impl Succession {
    /// Takes the next entry, if it continues the line.
    fn push(&mut self, entry: &Entry) {
        match &entry.body {
            body if !body.heads().is_empty() => {}
            Body::Key(record) if record.generation > self.generation => {
                if self.witnesses.len() < MAX_WITNESSES
                    && let Ok(stated) = Members::stated(&entry.chat, record)
                    && let Some(leavers) = self.leavers_before(record.origin, entry.account)
                {
                    self.witnesses
                        .extend(leavers.into_iter().chain([Witness::Author(Author::of(entry))]));
                    (self.members, self.generation) = (Some(stated), record.generation);
                    self.last_joining = record.generation;
                    self.left.clear();
                }
            }
            body if body.leaves_by() < Some(self.generation) => {}
            Body::GivenBack { leaving, .. } => {
                if leaving.follows((self.last_joining, 0)) && is_well_formed(entry) {
                    self.leave(leaving.account, Witness::Leaver(leaving.account, leaving.device));
                }
            }
            _ => self.leave(entry.account, Witness::Author(Author::of(entry))),
        }
    }

    fn leave(&mut self, account: AccountId, witness: Witness) {
        if self.members.iter().any(|members| members.get(&account).is_some()) {
            self.left.insert(account, witness);
        }
    }

    /// The leavings that make `heir` the admin, if they have all come.
    fn leavers_before(&self, origin: Origin, heir: AccountId) -> Option<Vec<Witness>> {
        let Some(Members { list, .. }) = &self.members else {
            return is_creator(origin, heir).then(Vec::new);
        };
        let rank = list.iter().position(|member| member.account == heir)?;
        if list[rank].admin {
            return Some(Vec::new());
        }
        let ahead = list.iter().enumerate().filter(|(at, member)| *at < rank || member.admin);
        ahead.map(|(_, member)| self.left.get(&member.account).copied()).collect()
    }
}

fn check_witnesses<'a>(
    cx: &mut Ctx,
    witnesses: impl Iterator<Item = &'a Witness>,
) -> Result<(), Wait> {
    let mut unknown = None;
    for witness in witnesses {
        let (account, status) = witness.status(cx);
        match status {
            AuthorStatus::Stranger => return Err(Wait::Succession),
            AuthorStatus::Unknown => cx.want_facts(*unknown.insert(account)),
            // Waiting for its chain end would let anyone who has left stop all later joiners.
            AuthorStatus::Member | AuthorStatus::Out => {}
        }
    }
    unknown.map_or(Ok(()), |account| Err(Wait::Facts(account)))
}

fn is_creator(origin: Origin, account: AccountId) -> bool {
    matches!(origin, Origin::Group { creator, .. } if creator == account)
}

impl MemberState {
    /// Stops unless the author of `record` was the admin of the group before it.
    pub(super) fn check_succession(
        &mut self,
        cx: &mut Ctx,
        Candidate { row, record: &KeyRecord { origin, generation, .. } }: Candidate<'_>,
    ) -> Result<(), Wait> {
        let author = row.author.account;
        if self.line_so_far(row.seq).leavers_before(origin, author).is_some() {
            return Ok(());
        }
        let line = self.succession.as_ref().filter(|line| line.generation <= generation);
        let line = line.ok_or(Wait::Succession)?;
        let leavers = line.leavers_before(origin, author).ok_or(Wait::Succession)?;
        check_witnesses(cx, line.witnesses.iter().chain(&leavers))?;
        self.succession = None;
        Ok(())
    }

    /// Stops unless the line ends with exactly the members that `import` has.
    pub(super) fn check_line_to_import(&mut self, cx: &mut Ctx, import: &Fact) -> Result<(), Wait> {
        let line = self.succession.as_ref().ok_or(Wait::Succession)?;
        let stated = line.members.clone().ok_or(Wait::Succession)?;
        let members =
            line.left.keys().fold(stated, |it, leaver| it.after_leave(leaver).unwrap_or(it));
        if Fact::import(&members).as_ref() != Some(import) {
            return Err(Wait::Succession);
        }
        check_witnesses(cx, line.witnesses.iter().chain(line.left.values()))?;
        self.succession = None;
        Ok(())
    }

    /// Where a line to the entry at `seq` begins: at the verified members, if there are any. From the
    /// creator, a past admin could pass over all that the device has seen since its time.
    fn line_so_far(&self, seq: u64) -> Succession {
        let (members, generation) = (self.roster.seated(seq), self.roster.generation);
        let (last_joining, _) = self.roster.last_joining;
        Succession { members, generation, last_joining, ..Succession::default() }
    }

    /// Starts the line afresh, and returns its first read, which ends at what waits.
    pub fn begin_succession(&mut self, cx: &Ctx) -> Read {
        let waiting = Generation::after(&cx.db, self.chat, self.roster.generation);
        let until = waiting.map(|(_, row)| row.seq).into_iter().chain(self.import_seq).min();
        let (until, filter) = (until.unwrap_or(0), Filter::Succession);
        self.succession = Some(Box::new(self.line_so_far(until)));
        Read {
            chat: self.chat,
            after: 0,
            until,
            from: End::Oldest,
            filter,
            limit: u32::MAX,
            bytes: None,
        }
    }

    /// Takes the answer to `asked`, and returns the next read if there is more.
    pub fn take_succession(&mut self, cx: &mut Ctx, asked: Read, page: Page) -> Option<Read> {
        let line = self.succession.as_mut()?;
        vouched(cx, asked.chat, page.entries).iter().for_each(|it| line.push(&it.stored.entry));
        let has_more = asked.after < page.until && page.until < asked.until.min(page.head);
        has_more.then_some(Read { after: page.until, ..asked })
    }
}
