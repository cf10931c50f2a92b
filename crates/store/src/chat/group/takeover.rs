//! The one new fact that is admitted on old heads: a removal that undoes a takeover (G9).

use bytes::Bytes;
use lanternpost_group::{Fact, Invalid};
use lanternpost_replica::Kv;
use lanternpost_wire::limits::REMOVAL_WAIT_MS;
use lanternpost_wire::{Body, ChatId, Denial, era_rank};

use super::{LostSigners, Occasion, Summary, load_group};
use crate::chat::Chats;
use crate::chat::device_set::check_reader;
use crate::chat::record::Control;
use crate::chat::state::Status;
use crate::keys::{Space, decode};
use crate::{Asker, Caller, Change, closure};

/// How many calls one resignation is good for. Each has the shard read all the group's facts.
const MAX_ATTEMPTS: usize = 32;

impl Chats {
    /// Takes `fact`, which crosses the resignation that the entry at `seq` has brought.
    pub(crate) fn undo_takeover(
        &mut self,
        (chat, seq): (ChatId, u64),
        fact: Bytes,
        (Caller { account, device }, voucher): (Caller, u64),
        occasion: Occasion,
        kv: &mut Kv,
    ) -> Result<Option<Change>, Denial> {
        let (fact, asker) =
            (Fact::from_trusted(fact)?, Asker { device, voucher, ..Asker::default() });
        if fact.signer().map(|it| (it.account, it.device)) != Some((account, device)) {
            return Err(Denial::BadSignature);
        }
        // One of a later era would beat every addition that crosses it (G5).
        if era_rank(fact.era()) > era_rank(occasion.era) {
            return Err(Invalid::Malformed.into());
        }
        self.bars.check(&account, asker, occasion.index)?;
        check_reader(&account, asker, occasion.index, kv)?;
        closure::check_open(&account, &[], kv)?;

        let no_right = Invalid::NotAdmin;
        let shelf = self.logs.load(&chat, kv).ok_or(no_right)?.shelf;
        let records = kv.records(shelf.controls(), seq..seq.saturating_add(1), usize::MAX);
        let Control { at_ms, entry, .. } = decode(&records.first().ok_or(no_right)?.1);
        let is_out = self
            .writers
            .load(&(chat, entry.device), kv)
            .is_some_and(|it| it.status != Status::Unbarred);
        let is_recent = occasion.at_ms.saturating_sub(at_ms) < REMOVAL_WAIT_MS;
        let (Body::Group { heads }, true) =
            (&entry.body, entry.account == account && is_out && is_recent)
        else {
            return Err(no_right.into());
        };

        let key = Space::UndoAttempts.of(chat).and(seq.to_be_bytes());
        let attempts = key.get::<usize>(kv).unwrap_or(0) + 1;
        Denial::check_limit("the number of attempts to undo that change", attempts, MAX_ATTEMPTS)?;
        key.put(kv, &attempts);

        let group = load_group(chat, shelf, Summary::load(&chat, kv).end, kv).ok_or(no_right)?;
        let resignation = heads.first().and_then(|it| group.get(it));
        let resignation =
            resignation.filter(|it| it.parents() == fact.parents()).ok_or(no_right)?;
        let (change, state) = (fact.change(), group.state());
        if group.may_undo(resignation, change) {
            let none = LostSigners { credentials: Vec::new(), unproven: Vec::new() };
            let marker = self.return_facts(chat, vec![fact.bytes().clone()], none, occasion, kv);
            return Ok(Some(marker.ok_or(no_right)?));
        }
        // A repeat is signed afresh.
        let is_same = |it: &Fact| {
            (it.author(), it.parents(), it.change()) == (Some(account), fact.parents(), change)
        };
        let remains =
            |it| if change.is_departure() { state.is_member(it) } else { state.is_admin(it) };
        match group.facts().any(is_same) && !change.targets().iter().any(remains) {
            true => Ok(None),
            false => Err(no_right.into()),
        }
    }
}
