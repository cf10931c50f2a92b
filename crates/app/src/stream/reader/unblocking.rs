//! Messages that a reader has passed over for a block, and may have to print once that has ended.
//!
//! Those of muted conversations are printed. The cluster keeps most of them back, but a device fetches
//! the ones that precede a message in a shared group, and those of a group that a command names. So
//! are those that were saved after the block's end, of which a device can hear late, as after a restore,
//! and those that were passed over while the block may have ended unseen. So are edits and deletions,
//! if the reader may hold the old text.
//!
//! The home's readers share one list. A caller with a place of its own carries its list in its position.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use lanternpost_client::{AccountId, ChatId, Error, Message, MessageId};

use super::Reader;
use crate::cursor::Edition;
use crate::index::{Index, Row, Walk, encode};
use crate::note::{MarkKind, Note};
use crate::printed::Unprinted;
use crate::shown::Shown;
use crate::stream::aside::{Aside, Passed, set_aside};
use crate::stream::{BATCH, inbox};

/// It has each account's `next`, and the whole list is written with it, under [`WHOLE`].
const KEY: &[u8] = b"aside2";
const WHOLE: &[u8] = b"passed1";
const UNDECIDED: &[u8] = b"undecided1";

/// For each account, the first and last positions that were passed over while its block was in doubt.
type Undecided = BTreeMap<AccountId, (u64, u64)>;

/// The message that this one edits or deletes.
fn changed_by(message: &Message) -> Option<(ChatId, MessageId)> {
    match Note::parse(&message.content)? {
        Note::Mark { kind: MarkKind::Edit | MarkKind::Delete, on, .. } => {
            Some((message.chat, on.id))
        }
        _ => None,
    }
}

/// What is set aside, as one reader found it.
#[derive(Default)]
pub(super) struct List {
    pub all: Aside,
    edition: Edition,
    /// The row that has it, if the reader shares the home's place.
    row: Option<Row>,
}

impl Reader<'_> {
    /// The place up to which only `account` had written, in a conversation that its block can mute.
    /// That is the one with it, or a group that it made and added the user to.
    async fn muted_to(
        &self,
        index: &Index,
        account: AccountId,
        chat: ChatId,
    ) -> Result<u64, Error> {
        if chat == ChatId::direct(&self.app.me().await?.account, &account) {
            return Ok(u64::MAX);
        }
        let info = match self.app.chat_info(&chat.to_string()).await {
            Err(Error::NotFound(_)) => return Ok(0),
            info => info?,
        };
        if [info.creator, info.added_by] != [Some(account); 2] {
            return Ok(0);
        }
        let mut walk = Walk::new(chat, 0..u64::MAX, false);
        while let Some(page) = walk.next(index).await? {
            if let Some(answer) = page.posts().find(|post| post.author().account != account) {
                return Ok(answer.at().seq);
            }
        }
        Ok(u64::MAX)
    }

    pub(super) async fn note_undecided(&self, messages: &[&Message]) -> Result<(), Error> {
        let note = |all: &mut Undecided| {
            for &&Message { account, position, .. } in messages {
                let (first, last) = all.entry(account).or_insert((position, position));
                (*first, *last) = (position.min(*first), position.max(*last));
            }
            Ok(())
        };
        if messages.is_empty() {
            Ok(())
        } else {
            Row::update(&self.app.device, UNDECIDED, note).await
        }
    }

    pub(super) async fn aside(&self) -> Result<List, Error> {
        if self.own.is_some() {
            return Ok(List { all: self.aside.clone(), ..List::default() });
        }
        let (row, (next, edition)) =
            Row::read::<(BTreeMap<_, u64>, _)>(&self.app.device, KEY).await?;
        let whole = match next.is_empty() {
            true => Aside::new(),
            false => Row::read(&self.app.device, WHOLE).await?.1,
        };
        let all = Aside::from_iter(next.into_iter().map(|(account, next)| {
            (
                account,
                whole.get(&account).copied().filter(|it| it.next == next).unwrap_or(next.into()),
            )
        }));
        Ok(List { all, edition, row: Some(row) })
    }

    /// Makes `all` the list that the place moves by. False if another reader has changed the list or
    /// moved the place since they were read.
    ///
    /// The file gets the new edition first, which stops every reader that goes by an older list. If
    /// this reader then stalls or dies, the next finds that the two differ, and makes its own edition.
    pub(super) async fn go_by(
        &mut self,
        all: &Aside,
        list: &mut List,
        shown: Option<&mut Shown>,
    ) -> Result<bool, Error> {
        let Some((row, shown)) = list.row.as_mut().zip(shown) else {
            self.aside.clone_from(all);
            return Ok(true);
        };
        if (&list.all, list.edition) == (all, shown.edition) {
            return Ok(true);
        }
        if !shown.begin_edition()? {
            return Ok(false);
        }
        (list.all, list.edition) = (all.clone(), shown.edition);
        let next = BTreeMap::from_iter(all.iter().map(|(account, it)| (account, it.next)));
        let whole = vec![(WHOLE.into(), Some(encode(all)))];
        row.replace(&self.app.device, &(next, shown.edition), whole).await
    }

    /// Prints what was set aside for the blocks that have ended. False if nothing more may be printed
    /// for now.
    pub(super) async fn print_unblocked(&mut self) -> Result<bool, Error> {
        let (out, mut is_confirmed, mut has_renewed) = (self.out, false, false);
        while !out.is_stopped() {
            let mut list = self.aside().await?;
            let mut all = list.all.clone();
            if all.is_empty() {
                return Ok(true);
            }
            if self.blocks.are_stand_ins() && !std::mem::replace(&mut has_renewed, true) {
                self.blocks.confirm().await?;
            }
            let mut index = self.blocks.index().await?;
            let Some((&account, &from)) = all.iter().find(|(it, _)| !index.blocks(it)) else {
                return Ok(true);
            };
            if !std::mem::replace(&mut is_confirmed, true) {
                let may_go_on = tokio::select! {
                    futile = self.blocks.confirm() => futile? || !self.blocks.has_failed(),
                    () = out.stopped() => false,
                };
                self.is_stuck = !may_go_on;
                if self.is_stuck {
                    break;
                }
                continue;
            }
            let (mut shown, place) = self.place().await?;
            let last = inbox(self.app, place.saturating_sub(1), 1).await?.pop();
            let mut left =
                self.passed_over(&index, account, from, place).await?.into_iter().peekable();
            while !out.is_stopped() {
                let (before, next) = (all.clone(), left.next());
                all.remove(&account);
                all.extend(left.peek().map(|&next| (account, Passed { next, ..from })));
                let (mut line, mut revealed) = (None, None);
                if let Some((position, last)) = next.zip(last.as_ref()) {
                    for message in inbox(self.app, position - 1, 1).await? {
                        line = self.line(&mut index, &message, (last, &all)).await?;
                        revealed = shown.is_some().then_some(message);
                    }
                }
                // As with the home's place, a line is taken before it is printed.
                shown.iter().try_for_each(|it| it.set_printing(line.as_ref().and(next)))?;
                let is_taken = self.go_by(&all, &mut list, shown.as_mut()).await?;
                let line = line.filter(|_| is_taken).map(|it| (it, None));
                let printed = out.deliver(Vec::from_iter(line)).await;
                if printed.is_err() {
                    self.put_back(account, before[&account]).await?;
                }
                shown.iter().try_for_each(|it| it.set_printing(None))?;
                printed?;
                if let Some(message) = revealed.filter(|_| is_taken) {
                    Unprinted(&self.app.device).remove(&message).await?;
                }
                if !is_taken || left.peek().is_none() {
                    break;
                }
            }
        }
        Ok(false)
    }

    /// Sets a message aside again that was taken and could not be printed.
    async fn put_back(&mut self, account: AccountId, from: Passed) -> Result<(), Error> {
        loop {
            let (mut list, (mut shown, _)) = (self.aside().await?, self.place().await?);
            let mut all = list.all.clone();
            set_aside(&mut all, account, from);
            if self.go_by(&all, &mut list, shown.as_mut()).await? {
                return Ok(());
            }
        }
    }

    /// The positions of the account's messages that are still to be printed, up to `place`.
    /// Each is judged by how things stood when it was saved, so that no later answer hides it.
    async fn passed_over(
        &self,
        index: &Index,
        account: AccountId,
        Passed { first: mut from, next }: Passed,
        place: u64,
    ) -> Result<Vec<u64>, Error> {
        let (settings, direct) =
            (index.settings(), ChatId::direct(&self.app.me().await?.account, &account));
        // If only the account's shard has told of the block's end, there is no date.
        let ended_ms = settings.block_ended_ms(&account).unwrap_or(0);
        let was_accepted = |it: &Message| {
            let accepted = settings.accepted.get(&it.chat).filter(|_| it.chat != direct);
            accepted.is_some_and(|version| version.date_ms() < Some(it.at_ms))
        };
        let (mut muted, mut found, mut hidden) = (BTreeMap::new(), Vec::new(), BTreeSet::new());
        let (_, undecided) = Row::read::<Undecided>(&self.app.device, UNDECIDED).await?;
        let undecided = undecided.get(&account).map_or(0..=0, |&(first, last)| first..=last);
        while from <= place {
            let page = inbox(self.app, from - 1, BATCH).await?;
            let Some(last) = page.last() else { break };
            from = last.position + 1;
            for message in page.iter().filter(|it| it.account == account && it.position <= place) {
                let muted_to = match muted.entry(message.chat) {
                    Entry::Occupied(it) => *it.get(),
                    Entry::Vacant(it) => {
                        *it.insert(self.muted_to(index, account, message.chat).await?)
                    }
                };
                if undecided.contains(&message.position)
                    || changed_by(message).is_some_and(|it| !hidden.contains(&it))
                    || message.at_ms >= ended_ms
                    || message.seq < muted_to && !was_accepted(message)
                {
                    found.push(message.position);
                } else if !message.is_repair && message.former_seqs.is_empty() {
                    hidden.insert((message.chat, message.id));
                }
            }
        }
        found.retain(|position| *position >= next);
        Ok(found)
    }
}

#[cfg(test)]
mod tests;
