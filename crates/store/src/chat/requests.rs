//! Conversations that an account has not asked for: how much they may hold, and muting them.
//!
//! A muted conversation is still saved and can still be read. It is only left out of pushes and of
//! what has moved, so ending a block shows all of it. A group is muted only while no one but the blocked
//! account has written in it, or a sync would end without messages that it must show.

use std::sync::Arc;

use lanternpost_identity::AccountId;
use lanternpost_replica::Kv;
use lanternpost_wire::limits::UNANSWERED_BYTES_PER_DAY;
use lanternpost_wire::{
    Body, ChatId, Denial, ERA_SHIFT, Entry, Limit, Members, Origin, Stance, Taken, Version,
    account_prefix,
};

use super::Chats;
use super::device_set::writing_devices;
use super::reader::Reader;
use super::screen::{Preferences, blocks, stance_key};
use super::state::{Access, CutWriter, MemberList};
use crate::Change;
use crate::command::Consent;
use crate::cursor::Commit;
use crate::debt::{Debt, Rate};
use crate::rules::Rules;

const UNANSWERED: Rate = Rate::per_day(UNANSWERED_BYTES_PER_DAY);

impl MemberList {
    /// The founder's debt, if `entry` adds to it. Removing someone is never refused.
    fn debt_for(&self, entry: &Entry) -> Option<Debt> {
        let (founder, debt) = self.screen.unanswered?;
        let counts = match &entry.body {
            Body::Key(record) => record.removed.is_empty(),
            Body::Leave | Body::LeaveAt { .. } | Body::ChainEnd { .. } => false,
            _ => true,
        };
        (counts && founder == entry.account && self.sorted.len() > 1).then_some(debt)
    }

    pub fn check_unanswered(&self, entry: &Entry, now_ms: u64) -> Result<(), Denial> {
        let wait_ms = self.debt_for(entry).and_then(|debt| debt.wait_ms(0, UNANSWERED, now_ms));
        wait_ms.map_or(Ok(()), |retry_ms| Err(Denial::Limit(Limit::Unanswered { retry_ms })))
    }

    /// A group in which others write can't be muted. So whoever has left it is not brought back by an
    /// account that they block. A leaving of an earlier era does not count, since a restore may have
    /// lost a return, which the admin must be able to repeat.
    pub fn check_returns(
        &self,
        entry: &Entry,
        after: &Members,
        era: u64,
        mut reader: Reader,
        kv: &Kv,
    ) -> Result<(), Denial> {
        if after.origin == Origin::Direct || self.screen.is_alone(&entry.account) {
            return Ok(());
        }
        let mut has_quit = |account: &AccountId| {
            let access = Access::key(account, &entry.chat).get::<Access>(kv);
            let left = access.and_then(|it| it.left_at()).filter(|seq| seq >> ERA_SHIFT == era);
            left.is_some_and(|seq| {
                reader.entry_on_disks(seq, kv).is_ok_and(|it| it.entry.account == *account)
            })
        };
        let mut stays_out = |account: &AccountId| {
            !self.holds(account)
                && blocks(account, &entry.chat, &entry.account, kv)
                && has_quit(account)
        };
        match after.list.iter().any(|member| stays_out(&member.account)) {
            true => Err(Denial::StaysOut),
            false => Ok(()),
        }
    }

    /// Whether a saved entry can change the screen, or be kept from a member by it.
    pub fn is_screened(&self) -> bool {
        self.screen.unanswered.is_some() && self.sorted.len() > 1 || !self.screen.muted.is_empty()
    }
}

/// A device that has been cut is not asked whether it has written, so it leaves its answer here.
pub(super) fn keep_answer(chat: &ChatId, account: &AccountId, version: Version, kv: &mut Kv) {
    let key = Access::key(account, chat);
    let mut access: Access = key.get(kv).unwrap_or_default();
    access.later.preferences.is_accepted = true;
    if Rules::of(version).ends_acceptances() {
        access.later.cut_writer = CutWriter::Known;
    }
    key.put(kv, &access);
}

impl Chats {
    /// Counts a saved entry of `bytes`, and returns those of `audience` who are to be told of it.
    ///
    /// If it `spares_past_members`, an answer leaves those muted. They can't read it, and only their own
    /// consent makes the conversation move for their devices.
    pub(super) fn screen(
        &mut self,
        (entry, bytes): (&Entry, u64),
        (index, at_ms): (u64, u64),
        audience: Arc<[AccountId]>,
        spares_past_members: bool,
        kv: &mut Kv,
    ) -> Arc<[AccountId]> {
        let Some(member_list) = self.circles.load(&entry.chat, kv) else { return audience };
        let (author, is_message) = (entry.account, matches!(entry.body, Body::Message { .. }));
        if let Some(mut debt) = member_list.debt_for(entry) {
            debt.add(bytes, UNANSWERED, at_ms);
            member_list.edit().screen.unanswered = Some((author, debt));
        } else if is_message
            && member_list.screen.unanswered.is_some_and(|(founder, _)| founder != author)
        {
            member_list.edit().screen.unanswered = None;
        }
        // Writing in a group answers it for all. Writing to a blocked account does not end the block.
        let answers = is_message
            && matches!(member_list.members.origin, Origin::Group { creator, .. } if creator != author);
        let is_told = |account: &&AccountId| {
            answers && (member_list.holds(account) || !spares_past_members) || **account == author
        };
        for account in Vec::from_iter(member_list.screen.muted.iter().filter(is_told).copied()) {
            let key = Access::key(&account, &entry.chat);
            let mut access: Access = key.get(kv).unwrap_or_default();
            access.later.preferences.muted_at = (!answers).then_some(index);
            member_list.edit().screen.heed(&account, access.later.preferences);
            key.put(kv, &access);
        }
        let muted = &member_list.screen.muted;
        if muted.is_empty() {
            return audience;
        }
        let hears = |account: &&AccountId| **account == author || !muted.contains(account);
        audience.iter().filter(hears).copied().collect()
    }

    pub(super) fn is_unanswered(&self, entry: &Entry, kv: &Kv) -> bool {
        self.circles.peek(&entry.chat, kv).is_some_and(|it| it.screen.is_alone(&entry.account))
    }

    /// Whether `account` has accepted the conversation, or one of its devices has a message there.
    pub(crate) fn is_answered(&self, chat: &ChatId, account: &AccountId, kv: &Kv) -> bool {
        let has_written =
            |device| self.writers.peek(&(*chat, device), kv).is_some_and(|it| it.named.is_some());
        let kept = Access::key(account, chat).get::<Access>(kv).unwrap_or_default().later;
        kept.preferences.is_accepted
            || kept.cut_writer == CutWriter::Known
            || writing_devices(account, kv).any(has_written)
    }

    /// A wish about a one-to-one conversation is kept even if that has yet to begin.
    pub(crate) fn consent(
        &mut self,
        (chat, is_direct): (&ChatId, bool),
        account: &AccountId,
        consent: Consent,
        (index, version): (u64, Version),
        kv: &mut Kv,
    ) -> Option<Change> {
        let (rules, mut ends_contact) = (Rules::of(version), false);
        if let Consent::Stance(Taken { other, stance, turn }) = consent {
            let key = stance_key(account, chat, &other);
            let (former, former_turn): (Stance, u64) = key.get(kv).unwrap_or_default();
            if former_turn > turn {
                return None;
            }
            ends_contact = rules.ends_acceptances()
                && is_direct
                && (former, stance) == (Stance::Known, Stance::Stranger);
            key.put(kv, &(stance, turn));
        }
        let key = Access::key(account, chat);
        let mut access = key.get::<Access>(kv).or(is_direct.then(Access::default))?;
        let (before, is_answered) = (access.later.preferences, self.is_answered(chat, account, kv));
        let is_block = matches!(consent, Consent::Stance(Taken { stance: Stance::Blocked, .. }));
        if rules.recalls_cut_writers() && is_direct && (is_block || ends_contact) {
            self.recall_cut_writer(&mut access.later.cut_writer, (chat, account), ends_contact, kv);
        }
        let may_have_written = is_answered
            || matches!(access.later.cut_writer, CutWriter::Possible | CutWriter::Known);
        let log_index = self.logs.peek(chat, kv).map_or(0, |log| log.index);
        access.later.preferences = match consent {
            Consent::Stance(it)
                if !is_direct && before.added_by != Some(account_prefix(&it.other)) =>
            {
                return None;
            }
            Consent::Stance(Taken { other, stance: Stance::Blocked, .. }) => {
                let is_alone =
                    self.circles.load(chat, kv).is_some_and(|it| it.screen.is_alone(&other));
                let applies = is_direct || is_alone && !is_answered;
                if !applies || before.muted_at.is_some() {
                    return None;
                }
                let muted_at = Some(if may_have_written { log_index } else { 0 });
                Preferences { is_accepted: false, muted_at, ..before }
            }
            Consent::Stance(it) if !is_direct || it.stance == Stance::Stranger => Preferences {
                is_accepted: before.is_accepted && !ends_contact,
                muted_at: None,
                ..before
            },
            Consent::Unaccept => Preferences { is_accepted: false, ..before },
            Consent::Accept | Consent::Stance(_) => {
                Preferences { is_accepted: true, muted_at: None, ..before }
            }
        };
        if access.later.preferences == before {
            return None;
        }
        if rules.ends_acceptances()
            && is_direct
            && (before.is_accepted || before.muted_at > Some(0))
        {
            access.later.cut_writer = access.later.cut_writer.max(CutWriter::Possible);
        }
        if let Consent::Stance(Taken { other, stance: Stance::Known, .. }) = consent
            && (rules.ends_acceptances() && is_direct && !is_answered)
            && self.circles.load(chat, kv).is_none_or(|it| it.screen.is_alone(&other))
        {
            access.later.cut_writer = CutWriter::Never;
        }
        if let Some(member_list) = self.circles.load(chat, kv) {
            member_list.edit().screen.heed(account, access.later.preferences);
        }
        let is_unmuted = before.muted_at.is_some() && access.later.preferences.muted_at.is_none();
        // Devices' cursors have passed the conversation, so it must move again.
        if is_unmuted && let Some(log) = self.logs.load(chat, kv) {
            log.edit().index = index;
            access.touch(index);
            self.growth.push(Commit { index, hash: log.hash }, *chat);
        }
        key.put(kv, &access);
        if let Consent::Stance(Taken { other, .. }) = consent
            && (before.is_accepted && access.later.cut_writer == CutWriter::Never)
            && !self.is_answered(chat, account, kv)
            && let Some(member_list) = self.circles.load(chat, kv)
        {
            // Only the acceptance had answered it, so it is a request again.
            member_list.edit().screen.unanswered.get_or_insert((other, Debt::default()));
        }
        // An inbox may hold entries that are no longer to be listed.
        let is_muted = before.muted_at.is_none() && access.later.preferences.muted_at.is_some();
        (is_unmuted || is_muted && log_index > 0).then_some(Change::Registered(*account))
    }
}
