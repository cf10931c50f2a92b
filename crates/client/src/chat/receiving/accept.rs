//! Whether an entry is the next that counts from its device (D1, D2, D4, D5), and what follows.

use lanternpost_crypto::Secret;
use lanternpost_wire::{Body, ChatId, Entry, Target, Tip};

use super::Receiver;
use super::disclosed::{Opened, note_namesakes};
use crate::Ctx;
use crate::calls::{ChainId, Lane};
use crate::chat::chains::Chain;
use crate::chat::chains::signed::Signed;
use crate::chat::common::facts::{self, Author, AuthorStatus};
use crate::chat::common::tables::Table;
use crate::chat::history::{Arrival, Text};
use crate::chat::history_checkpoints;
use crate::chat::keys::cipher::{Channel, Ratchet, Sequel};
use crate::chat::keys::generation::NoKey;
use crate::chat::repair::missed::Disclosure;
use crate::chat::repair::overtaken::Overtaken;
use crate::chat::wait::{Wait, Waiter};

/// What becomes of an entry that need not wait.
pub(super) enum Fate {
    /// It is a repeat or does not count. The chain stays where it is.
    Drop,
    /// It uses up its `n`, and shows nothing.
    Pass,
    Show(Text),
    /// A message that only passes another on, if that one counts.
    Disclose(Option<Box<Opened>>),
}

impl Receiver<'_> {
    /// Accepts or drops `signed`, unless it must wait.
    pub(super) fn accept(
        &mut self,
        cx: &mut Ctx,
        id: ChainId,
        signed: &Signed,
    ) -> Result<(), Wait> {
        let chain = self.chains.get(&cx.db, id.device, id.lane);
        let fate = self.judge(cx, id, &chain, signed)?;
        if matches!(fate, Fate::Drop) {
            return Ok(());
        }
        let (stored, entry) = (&signed.stored, &signed.stored.entry);
        let mut anchor = chain.anchor;
        if chain.seq == 0 && entry.n > 1 {
            anchor = Some(Tip { n: entry.n - 1, hash: entry.prev });
            self.holds.wake(Waiter::Chain(id.in_lane(Lane::Backfill)));
            if id.lane == Lane::Live {
                Overtaken::begin(&mut cx.db, stored);
            }
        }
        let message = entry.body.as_message(cx.config.version()).filter(|it| !it.1.is_empty());
        let chain = Chain {
            account: entry.account,
            tip: signed.tip(),
            seq: stored.seq,
            anchor,
            generation: message.as_ref().map_or(chain.generation, |it| it.0),
            is_unproved: message.is_none() && self.is_first_of_stay(id, &chain, signed),
        };
        self.chains.advance(&cx.db, id, chain);
        self.note_progress(cx, id.lane, stored.seq);
        self.announce_advance();
        self.note_chained(cx, signed);
        if id.device == cx.me().device {
            self.log.learn_tip(signed.tip());
            if let (Fate::Show(_) | Fate::Disclose(_), Some((generation, _))) =
                (&fate, &entry.body.as_message(cx.config.version()))
            {
                // The device may learn only in this way that its message was saved.
                let at = Target::new(self.chat, stored.seq, &signed.hash);
                self.shared.last_sent.pass(&stored.hints);
                self.shared.last_sent.seen(cx, &self.members.roster, at, *generation);
            }
        }
        if let Fate::Disclose(Some(opened)) = fate {
            self.take_disclosure(cx, *opened);
        } else if let Fate::Show(text) = fate {
            let is_history = self.repair.overtaken.contains(&cx.db, stored)
                || history_checkpoints::is_lost_history_checkpoint(&cx.db, self.log, stored);
            let arrival = if is_history { Arrival::Overtaken } else { Arrival::InTurn };
            self.shared.history.record(cx, self.log, stored, text, arrival);
        }
        Ok(())
    }

    /// A key record, leaving or cut took effect when it came. Its author's chain now vouches for it
    /// too, which is what D2 asks of it if the author is ever out.
    fn note_chained(&mut self, cx: &mut Ctx, signed: &Signed) {
        self.members.note_carrier(&mut cx.db, signed, true);
        match &signed.stored.entry.body {
            Body::Key(record) => {
                let row = self.members.record(&cx.db, record.generation);
                if let Some(row) = row.filter(|row| row.hash == signed.hash) {
                    row.chained().save(&mut cx.db, self.keys.channel(record.generation));
                }
                self.holds.wake(Waiter::Roster(self.chat));
            }
            body if body.leaves_by().is_some() => {
                let leaving = self.members.roster.leavings.get_mut(&signed.stored.seq);
                leaving.into_iter().for_each(|it| it.chained |= it.hash == signed.hash);
                self.holds.wake(Waiter::Roster(self.chat));
            }
            Body::ChainEnd { .. } => self.note_chain_end(cx, signed, true),
            _ => {}
        }
    }

    pub(super) fn judge(
        &mut self,
        cx: &mut Ctx,
        id: ChainId,
        chain: &Chain,
        signed: &Signed,
    ) -> Result<Fate, Wait> {
        let (stored, entry) = (&signed.stored, &signed.stored.entry);
        if entry.n <= chain.tip.n || self.is_in_other_lane(cx, id, chain, entry.n) {
            return Ok(Fate::Drop);
        }
        if chain.seq > 0 && chain.account != entry.account {
            return Ok(Fate::Drop);
        }
        self.await_update(cx, signed)?;
        let author = Author::of(entry);
        let status = match author.status(cx) {
            AuthorStatus::Unknown => return Err(Wait::Facts(entry.account)),
            AuthorStatus::Stranger => return Ok(Fate::Drop),
            status => status,
        };
        let is_next = entry.n - 1 == chain.tip.n;
        if is_next && !signed.follows(&chain.tip) || stored.seq <= chain.seq {
            return Ok(Fate::Drop);
        }
        if status == AuthorStatus::Out && self.chains.is_past_chain_end(cx, &author, entry.n) {
            return Ok(Fate::Drop);
        }
        if !is_next && !self.starts_chain(cx, id, chain, signed) {
            return Err(Wait::Gap { until: stored.prev_seq });
        }
        self.check_chain_end(cx, id, signed, status)?;
        // An empty message is a bid to write the next key record.
        let message = entry.body.as_message(cx.config.version());
        if let Some((generation, ciphertext)) = message.filter(|it| !it.1.is_empty()) {
            let is_first = self.is_first_of_stay(id, chain, signed);
            return self.read(cx, (generation, is_first), signed, &ciphertext);
        }
        match &entry.body {
            Body::Unknown { skippable: true, payload } => self.skip(cx, signed, payload),
            // The store has since shown another entry at its place.
            Body::Unknown { .. } => Ok(Fate::Drop),
            // A chain end is taken only for a device that is out, or a thief could cut itself ahead.
            Body::ChainEnd { device, .. }
                if !facts::journal(cx, entry.account).is_some_and(|it| it.is_out(*device)) =>
            {
                Err(Wait::Facts(entry.account))
            }
            _ => Ok(Fate::Pass),
        }
    }

    /// Whether the store offers one entry on both sides of the split.
    fn is_in_other_lane(&mut self, cx: &Ctx, id: ChainId, chain: &Chain, n: u64) -> bool {
        match id.lane {
            Lane::Live => {
                chain.seq == 0 && n <= self.chains.get(&cx.db, id.device, Lane::Backfill).tip.n
            }
            Lane::Backfill => {
                let live = self.chains.get(&cx.db, id.device, Lane::Live);
                live.seq > 0 && n > live.anchor.map_or(0, |anchor| anchor.n)
            }
        }
    }

    /// Whether the entry before this one is out of sight: in the other lane, or from a time when
    /// this account was no member.
    fn starts_chain(&self, cx: &Ctx, id: ChainId, chain: &Chain, signed: &Signed) -> bool {
        let (stored, log) = (&signed.stored, &self.log);
        if id.lane == Lane::Live && chain.seq == 0 && (1..=log.split).contains(&stored.prev_seq) {
            return true;
        }
        let roster = &self.members.roster;
        roster.joined_by(stored.seq).is_some_and(|joined| {
            (1..joined).contains(&stored.prev_seq)
                && chain.seq < joined
                && (!roster.could_read(&cx.me().account, stored.prev_seq)
                    || roster.may_have_been_barred(stored.prev_seq))
                && log.has_read(joined - 1)
        })
    }

    /// Whether only the store says that no message of this chain lies between this account's joining
    /// and `signed`.
    fn is_first_of_stay(&self, id: ChainId, chain: &Chain, signed: &Signed) -> bool {
        let joined = || self.members.roster.joined_by(signed.stored.seq);
        chain.is_unproved
            || signed.stored.entry.n - 1 > chain.tip.n
                && joined().is_some_and(|it| self.log.lane_of(it) == id.lane)
    }

    /// Whether the message at `seq` says that its sender's last one was for this account too.
    fn follows_another(&mut self, cx: &Ctx, sequel: Option<Sequel>, seq: u64) -> bool {
        match sequel {
            Some(Sequel::AfterFact(fact)) => self.members.is_in_stay(&cx.db, &fact, seq),
            other => other.is_some(),
        }
    }

    /// Opens the placeholders under a key that has been repaired. If one shows that the store has
    /// withheld a message before it, the log is read again instead.
    pub fn unlock(&mut self, cx: &mut Ctx, channel: Channel, key: &Secret) {
        let prefix = Table::LockedFirsts.of(self.chat).u64(channel.generation);
        for (suffix, Signed { stored, .. }) in cx.db.scan(&prefix, &[], usize::MAX) {
            cx.db.delete(prefix.clone().bytes(&suffix));
            let &Entry { account, device, epoch, n, id, ref body, .. } = &*stored.entry;
            let root = facts::root_at(cx, account, epoch);
            let opened = root.zip(body.as_message(cx.config.version())).and_then(|(root, it)| {
                channel.decrypt_sequel(key, &Ratchet { root, device, n, id }, &it.1)
            });
            if self.follows_another(cx, opened.and_then(|it| it.1), stored.seq) {
                let lane = self.log.lane_of(stored.seq);
                let chain = self.chains.get(&cx.db, device, lane);
                // No text of that sender's has been shown, unless one was under a later key.
                let is_unproved = chain.generation == channel.generation;
                self.chains.set(device, lane, Chain { is_unproved, ..chain });
                self.log.wants_rewind = true;
            }
        }
        if !self.log.wants_rewind {
            self.shared.history.unlock(cx, channel, key);
        }
    }

    fn read(
        &mut self,
        cx: &mut Ctx,
        (generation, is_first): (u64, bool),
        signed: &Signed,
        ciphertext: &bytes::Bytes,
    ) -> Result<Fate, Wait> {
        let (stored, entry) = (&signed.stored, &signed.stored.entry);
        let (me, roster) = (cx.me().account, &self.members.roster);
        let verified = generation <= roster.of(generation).generation;
        if verified {
            if [entry.account, me].iter().any(|account| !roster.had_seat(account, generation)) {
                let channel = self.keys.channel(generation);
                return match self.members.record(&cx.db, generation) {
                    Some(_) => Ok(Fate::Pass),
                    None if roster.has_skipped(&cx.db, &me, channel, stored.seq) => {
                        Err(Wait::Record)
                    }
                    // If it is from this account's stay after all, the next message will say so.
                    None => Ok(Fate::Drop),
                };
            }
            // Only a store that lies has more from someone who has gone.
            let gone = roster.of(generation).departure(
                &cx.db,
                self.keys.channel(generation),
                &entry.account,
            );
            let is_live = self.log.lane_of(stored.seq) == Lane::Live;
            if gone.is_some_and(|(at, is_read)| stored.seq > at || is_read && is_live) {
                return Ok(Fate::Pass);
            }
        } else if entry.device == cx.me().device || generation < roster.first {
            // Later messages must hint at it, for readers whom only the verified roster names.
            return Err(Wait::Record);
        } else if !roster.is_member(&entry.account)
            && entry.account != me
            && self.chat != ChatId::direct(&me, &entry.account)
        {
            // A record that waits for a fact still serves to read those who were members already.
            return Err(Wait::Record);
        }
        // In a log that has forked, another key may have this generation.
        let is_final = verified && self.log.checkpoints.are_sure();
        let key = match self.keys.get(cx, generation) {
            Ok(key) => Some(key),
            Err(NoKey::Fact) => return Err(Wait::Facts(me)),
            Err(NoKey::Junk) if is_final => {
                // A later record's link may still open it, and a member is soon answered.
                let has_hope = !self.log.is_read(Lane::Live) || roster.is_member(&me);
                self.repair.keys.await_key(cx, generation, has_hope).map(|()| None)?
            }
            Err(_) => return Err(Wait::Record),
        };
        self.await_hints(cx, stored)?;
        self.await_turn(cx, stored)?;
        let root =
            facts::root_at(cx, entry.account, entry.epoch).ok_or(Wait::Facts(entry.account))?;
        let at = Ratchet { root, device: entry.device, n: entry.n, id: entry.id };
        let Some(key) = key else {
            if is_first {
                let row = Table::LockedFirsts.of(self.chat).u64(generation).bytes(&entry.device.0);
                cx.db.put(row, signed);
            }
            let ciphertext = ciphertext.clone();
            return Ok(Fate::Show(Text::Locked { generation, root, ciphertext }));
        };
        let (envelope, sequel) =
            self.keys.channel(generation).decrypt_sequel(&key, &at, ciphertext).unzip();
        if is_first && self.follows_another(cx, sequel.flatten(), stored.seq) {
            return Err(Wait::Gap { until: stored.seq });
        }
        match envelope {
            Some(envelope) => {
                if note_namesakes(cx, self.chat, &envelope) {
                    return Ok(Fate::Disclose(None));
                }
                let message = (stored, generation);
                if let Some(disclosure) = Disclosure::parse(&envelope) {
                    let opened = self.open_disclosure(cx, message, disclosure)?;
                    return Ok(Fate::Disclose(opened.map(Box::new)));
                }
                self.repair
                    .missed
                    .note(&mut cx.db, self.members, message, &envelope, || at.key(&key));
                Ok(Fate::Show(Text::Envelope(envelope.into())))
            }
            None if is_final => Ok(Fate::Show(Text::Garbled(ciphertext.clone()))),
            None => Err(Wait::Record),
        }
    }
}
