//! Asks the shards whatever an inbox has answered in their place, and compares the two.

use std::collections::BTreeMap;

use lanternpost_client::Command;
use lanternpost_identity::AccountId;
use lanternpost_node::{InboxAnswer, Worker};
use lanternpost_store::{Outcome, Placed, Query, ShardCursor};
use lanternpost_wire::{
    Answer, ChangesSince, EncodedBacklog, FromNode, Head, NodeId, Stance, Stored, decode,
};

use super::{Who, World};

/// The accounts that have blocked someone, each with whether it may have ended a block since.
pub(super) type Blockers = BTreeMap<AccountId, bool>;

impl World {
    pub(super) fn note_blocker(&mut self, who: Who, command: &Command) {
        let is_block = match command {
            Command::SetStance { stance, .. } => *stance == Stance::Blocked,
            Command::Accept(_) if !self.blockers.is_empty() => false,
            _ => return,
        };
        let Some(Ok(secrets)) = self.with_device(who, |device, _| device.secrets()) else { return };
        match self.blockers.get_mut(&secrets.account) {
            Some(has_ended) => *has_ended |= !is_block,
            None => self.blockers.extend(is_block.then_some((secrets.account, false))),
        }
    }

    /// The end of one member's block has a shard list that conversation again for the others.
    fn may_be_listed_again(&mut self, query: &Query, head: &Head) -> bool {
        let Query::ChangesSince { account, .. } = query else { return false };
        let members = self.members(head.chat).unwrap_or_default();
        members.iter().any(|it| it != account && self.blockers.get(it) == Some(&true))
    }

    /// How many of inboxes' answers have been compared with a shard's.
    pub fn inbox_answers_compared(&self) -> u64 {
        self.inbox_answers_compared
    }

    pub(super) fn compare_inbox_answers(&mut self, id: NodeId) {
        let workers = self.slot(id).process.iter_mut().flat_map(|it| &mut it.workers.all);
        for InboxAnswer { query, outcome, index } in
            Vec::from_iter(workers.flat_map(Worker::take_inbox_answers))
        {
            let Outcome::ChangesSince { heads, cursor, backlog, .. } = outcome else { continue };
            let index = index.max(cursor.listed().map_or(0, |it| it.1.index));
            let shard = query.shard(self.setup.shards);
            let applied = self.leader(shard).and_then(|it| {
                self.slot(it).process.as_mut()?.read(shard, |machine, _| machine.moment().commands)
            });
            // A shard that has gone on would say more.
            if applied != Some(index) {
                continue;
            }
            let truth = match self.query(&query) {
                Some(Ok(Outcome::ChangesSince { heads, backlog, .. })) => (heads, entries(backlog)),
                // It may have heard of a removal that the gateway is about to.
                Some(Err(_)) | None => continue,
                Some(Ok(other)) => {
                    panic!("D11: node {id} answered {query:?}, and the shard says {other:?}")
                }
            };
            self.inbox_answers_compared += 1;
            let mut muted = self.muted_after(&query, cursor);
            let missing = truth.0.iter().filter(|it| heads.iter().all(|own| own.chat != it.chat));
            muted.extend(missing.filter(|it| self.may_be_listed_again(&query, it)));
            let ends = |heads: &[Head]| ends(heads, &muted);
            assert_eq!(
                ends(&heads),
                ends(&truth.0),
                "D11: node {id}'s inbox answered {query:?} wrongly"
            );
            for own in entries(backlog) {
                let same =
                    truth.1.iter().find(|it| (it.entry.chat, it.seq) == (own.entry.chat, own.seq));
                assert!(
                    same.is_none_or(|it| *it == own),
                    "D11: node {id}'s inbox has {own:?}, and the shard {same:?}"
                );
            }
        }
    }

    /// The conversations that go on past `cursor` with only what a block keeps from the account.
    fn muted_after(&mut self, query: &Query, cursor: ShardCursor) -> Vec<Head> {
        let &Query::ChangesSince { shard, account, asker, .. } = query else { return Vec::new() };
        match self.query(&Query::ChangesSince { shard, account, asker, cursor, backlog: None }) {
            Some(Ok(Outcome::ChangesSince { muted, .. })) => muted,
            _ => Vec::new(),
        }
    }
}

/// Only a shard knows the uptime of a message that the cursor has passed, and where `muted` ones end.
fn ends(heads: &[Head], muted: &[Head]) -> Vec<Head> {
    let heads = heads.iter().filter(|head| muted.iter().all(|it| it.chat != head.chat));
    let mut ends = Vec::from_iter(heads.map(|head| Head { uptime: None, ..*head }));
    ends.sort_unstable_by_key(|head| head.chat);
    ends
}

fn entries(backlog: EncodedBacklog) -> Vec<Stored> {
    match decode(&EncodedBacklog::frame(0, ChangesSince::default(), &[backlog])) {
        Ok(FromNode::Answer { result: Ok(Answer::ChangesSince(moved)), .. }) => moved.backlog,
        other => panic!("D11: a backlog is malformed: {other:?}"),
    }
}
