//! Whether an entry is the next that counts from its device (D1, D2, D4, D5), and what follows.

use lanternpost_wire::{Body, ChatId, ENTRY_VERSION, Position, Tip};

use super::Chats;
use super::chain::{Chain, ChainId, Signed};
use super::cipher::{Channel, Ratchet};
use super::facts::{self, Author, Standing};
use super::generation::{Generation, NoKey};
use super::held::{Wait, Waiter};
use super::history::Text;
use super::log::Lane;
use super::overtaken::Overtaken;
use crate::Ctx;

/// What becomes of an entry that need not wait.
enum Fate {
    /// It is a repeat or does not count. The chain stays where it is.
    Drop,
    /// It uses up its `n`, and shows nothing.
    Pass,
    Show(Text),
}

impl Chats {
    /// Accepts or drops `signed`, unless it must wait.
    pub(super) fn accept(
        &mut self,
        cx: &mut Ctx,
        id: ChainId,
        signed: &Signed,
    ) -> Result<(), Wait> {
        let chain = self.chains.get(&cx.db, id);
        let text = match self.judge(cx, id, &chain, signed)? {
            Fate::Drop => return Ok(()),
            Fate::Pass => None,
            Fate::Show(text) => Some(text),
        };
        let (stored, entry) = (&signed.stored, &signed.stored.entry);
        let mut anchor = chain.anchor;
        if chain.seq == 0 && entry.n > 1 {
            anchor = Some(Tip { n: entry.n - 1, hash: entry.prev });
            self.held.wake_chain(id.in_lane(Lane::Backfill));
            if id.lane == Lane::Live {
                Overtaken::begin(&mut cx.db, entry);
            }
        }
        self.chains
            .set(id, Chain { account: entry.account, tip: signed.tip(), seq: stored.seq, anchor });
        self.held.chains_moved = true;
        match &entry.body {
            Body::Key(record) => {
                let channel = Channel { chat: id.chat, generation: record.generation };
                let row = Generation::load(&cx.db, channel).filter(|row| row.hash == signed.hash);
                if let Some(row) = row {
                    row.chained().save(&mut cx.db, channel);
                }
                self.held.wake(Waiter::Roster(id.chat));
            }
            Body::Leave => {
                let leavings = self.rosters.edit(&cx.db, id.chat).leavings.get_mut(&stored.seq);
                leavings.into_iter().for_each(|it| it.chained |= it.hash == signed.hash);
                self.held.wake(Waiter::Roster(id.chat));
            }
            Body::Cut { .. } => self.note_cut(cx, signed, true),
            _ => {}
        }
        let log = self.logs.edit(id.chat);
        if id.device == cx.me().device {
            log.learn_tip(signed.tip());
            if let (Some(_), Body::Message { generation, .. }) = (&text, &entry.body) {
                // The device may learn only in this way that its message was saved.
                let roster = self.rosters.get(&cx.db, id.chat);
                self.marks.seen(
                    cx,
                    roster,
                    Position { chat: id.chat, seq: stored.seq },
                    *generation,
                );
            }
        }
        if let Some(text) = text {
            self.history.record(cx, log, stored, text);
        }
        Ok(())
    }

    fn judge(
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
        let author = Author::of(entry);
        let standing = match author.standing(cx) {
            Standing::Unknown => return Err(Wait::Facts(entry.account)),
            Standing::Stranger => return Ok(Fate::Drop),
            standing => standing,
        };
        let is_next = entry.n - 1 == chain.tip.n;
        if is_next && !signed.follows(&chain.tip) || stored.seq <= chain.seq {
            return Ok(Fate::Drop);
        }
        if standing == Standing::Out && self.is_past_cut(cx, id.chat, &author, entry.n) {
            return Ok(Fate::Drop);
        }
        if !is_next && !self.starts_chain(cx, id, chain, signed) {
            return Err(Wait::Gap { until: stored.prev_seq });
        }
        self.check_cut(cx, id, signed, standing)?;
        match &entry.body {
            // It may be a message, and a link in a chain of hints.
            _ if entry.version != ENTRY_VERSION => {
                self.await_hints(cx, stored).map(|()| Fate::Pass)
            }
            // An empty message is a bid to write the next key record.
            Body::Message { generation, ciphertext } if !ciphertext.is_empty() => self.read(
                cx,
                Channel { chat: id.chat, generation: *generation },
                signed,
                ciphertext,
            ),
            // A cut is taken only for a device that is out, or a thief could cut itself ahead.
            Body::Cut { device, .. }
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
                chain.seq == 0 && n <= self.chains.get(&cx.db, id.in_lane(Lane::Backfill)).tip.n
            }
            Lane::Backfill => {
                let live = self.chains.get(&cx.db, id.in_lane(Lane::Live));
                live.seq > 0 && n > live.anchor.map_or(0, |anchor| anchor.n)
            }
        }
    }

    /// Whether the entry before this one is out of sight: in the other lane, or from a time when
    /// this account was no member.
    fn starts_chain(&mut self, cx: &Ctx, id: ChainId, chain: &Chain, signed: &Signed) -> bool {
        let (stored, log) = (&signed.stored, self.logs.edit(id.chat));
        if id.lane == Lane::Live && chain.seq == 0 && (1..=log.split).contains(&stored.prev_seq) {
            return true;
        }
        let roster = self.rosters.get(&cx.db, id.chat);
        roster.joined_by(stored.seq).is_some_and(|joined| {
            (1..joined).contains(&stored.prev_seq)
                && chain.seq < joined
                && !roster.could_read(&cx.me().account, stored.prev_seq)
                && log.has_read(joined - 1)
        })
    }

    fn read(
        &mut self,
        cx: &mut Ctx,
        channel: Channel,
        signed: &Signed,
        ciphertext: &bytes::Bytes,
    ) -> Result<Fate, Wait> {
        let (stored, entry) = (&signed.stored, &signed.stored.entry);
        let me = cx.me().account;
        let roster = self.rosters.get(&cx.db, channel.chat);
        let verified = channel.generation <= roster.generation;
        if verified {
            if [entry.account, me].iter().any(|account| !roster.held(account, channel.generation)) {
                return Ok(Fate::Pass);
            }
        } else if !roster.is_member(&entry.account)
            && entry.account != me
            && channel.chat != ChatId::direct(&me, &entry.account)
        {
            // A record that waits for a fact still serves to read those who were members already.
            return Err(Wait::Record);
        }
        let key = match self.keys.get(cx, channel) {
            Ok(key) => Some(key),
            Err(NoKey::Fact) => return Err(Wait::Facts(me)),
            Err(NoKey::Junk) if verified => self.await_repair(cx, channel).map(|()| None)?,
            Err(_) => return Err(Wait::Record),
        };
        self.await_hints(cx, stored)?;
        let root =
            facts::root_at(cx, entry.account, entry.epoch).ok_or(Wait::Facts(entry.account))?;
        let at = Ratchet { root, device: entry.device, n: entry.n, id: entry.id };
        let Some(key) = key else {
            let (generation, ciphertext) = (channel.generation, ciphertext.clone());
            return Ok(Fate::Show(Text::Locked { generation, root, ciphertext }));
        };
        match channel.decrypt(&key, &at, ciphertext) {
            Some(envelope) => Ok(Fate::Show(Text::Envelope(envelope.into()))),
            None if verified => Ok(Fate::Show(Text::Garbled(ciphertext.clone()))),
            None => Err(Wait::Record),
        }
    }
}
