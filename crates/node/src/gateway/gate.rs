//! The checks on a device's frames that need no state of the store. They cost most of a call's
//! CPU time, so the runtime makes them beside the socket, before the node sees the call.

use std::net::IpAddr;
use std::sync::Arc;

use bytes::Bytes;
use lanternpost_crypto::{Hash, Signature, Verifier};
use lanternpost_identity::sabotage::{Rule, broken};
use lanternpost_identity::{Fact, FactSecrets, MAX_MEMBERS};
use lanternpost_wire::{
    Act, Append, Binding, Body, Call, Denial, ENTRY_CONTEXT, ENTRY_VERSION, Entry, Origin, Request,
    VERSION, Version, account_prefix, decode, limits::*, next,
};

use crate::gateway::rate::Bucket;

/// One connection's checks.
#[derive(Debug)]
pub struct Gate {
    binding: Binding,
    /// The cluster's active version.
    active: Version,
    ids: IdWindow,
    signatures: Bucket,
    /// The author of the last entry, and nearly always of the next.
    author: Option<Arc<Verifier>>,
    /// What has come of a call in parts.
    parts: Vec<u8>,
    /// The start of the account that it has last named in a sign-in.
    account: [u8; 8],
}

/// A call that has passed every check but those of its entry's or facts' signatures.
#[derive(Debug)]
pub struct Parsed {
    call: Checked,
    /// The author of an appended entry.
    author: Option<Arc<Verifier>>,
    says_urgent: bool,
    is_journal: bool,
}

/// A call that has been through a [`Gate`]. Nothing else can make one.
#[derive(Debug)]
pub struct Checked {
    pub(crate) id: u64,
    pub(crate) request: Result<Request, Denial>,
    /// The hash of an appended entry.
    pub(crate) hash: Hash,
    /// The size of its frame.
    pub(crate) bytes: u64,
    pub(crate) last_push: Option<lanternpost_wire::LogHash>,
    /// Its caller's address, if it claims to be urgent. The gateway takes away a claim that it denies.
    pub(crate) urgent_from: Option<IpAddr>,
}

impl Gate {
    /// For the connection with this binding.
    pub fn new(binding: Binding) -> Self {
        Self {
            binding,
            active: VERSION,
            ids: IdWindow::default(),
            signatures: Bucket::default(),
            author: None,
            parts: Vec::new(),
            account: [0; 8],
        }
    }

    /// Lets through the calls and entries of versions up to the cluster's `active` one.
    pub fn set_active(&mut self, active: Version) {
        self.active = active;
    }

    /// [`Gate::parse`], then the signatures, for one call.
    pub fn check(&mut self, frame: &[u8]) -> Result<Option<Checked>, Denial> {
        Ok(Self::verify_batch(self.parse(frame)?.into_iter().collect()).pop())
    }

    /// `None` for a repeated call, which is dropped. After an error, the runtime sends
    /// `Notice::Closing` and closes the connection.
    pub fn parse(&mut self, frame: &[u8]) -> Result<Option<Parsed>, Denial> {
        let Call { id, request, last_push, is_urgent } = decode(frame)?;
        if !self.ids.admit(id) {
            return Ok(None);
        }
        let says_urgent = is_urgent == Some(true) && !request.is_traffic();
        let (request, bytes) = self.joined(request, frame.len())?;
        if let Request::SignIn(proof) = &request {
            self.account = account_prefix(&proof.account);
        }
        let is_journal = matches!(&request, Request::Facts { account, after: 0 } if account_prefix(account) != self.account);
        let request = self.well_formed(&request).map(|()| request);
        let append = request.as_ref().ok().and_then(Request::append);
        let author = append.map(|append| self.author_of(&append.entry));
        Ok(Some(Parsed {
            call: Checked {
                id,
                request,
                hash: Hash::default(),
                bytes: bytes as u64,
                last_push,
                urgent_from: None,
            },
            author,
            says_urgent,
            is_journal,
        }))
    }

    /// The request that one of so many `bytes` stands for, and its size.
    fn joined(&mut self, request: Request, bytes: usize) -> Result<(Request, usize), Denial> {
        let Request::Part(part) = request else { return Ok((request, bytes)) };
        match part.join(&mut self.parts)? {
            Some(frame) => Ok((decode::<Call>(&frame)?.request, frame.len())),
            None => Ok((Request::Ping, bytes)),
        }
    }

    /// The memory that an unfinished call takes.
    pub fn held_bytes(&self) -> usize {
        self.parts.capacity()
    }

    /// Whether this connection may have the call's facts checked, at `per_s` signatures a second. The
    /// node limits the account, but only after the checks, and a refusal there invites the next call.
    pub fn affords(&mut self, parsed: &Parsed, now_ms: u64, per_s: u32) -> bool {
        let Ok(request) = &parsed.call.request else { return true };
        let signatures =
            Change::of(request).map_or(group_facts(request).len() as u64, |it| it.signatures);
        signatures == 0 || self.signatures.charge(now_ms, signatures, per_s, OWN_SLACK_MS)
    }

    /// Checks the signatures of calls from any connections together, which costs less.
    pub fn verify_batch(mut calls: Vec<Parsed>) -> Vec<Checked> {
        calls.iter_mut().for_each(Parsed::prepare);
        let batch: Vec<_> = calls.iter().filter_map(Parsed::signed).collect();
        let mut verdicts = Verifier::verdicts(ENTRY_CONTEXT, &batch).into_iter();
        let judge = |call: Parsed| {
            let signed = call.append().is_none() || verdicts.next() == Some(true);
            call.judged(signed)
        };
        calls.into_iter().map(judge).collect()
    }

    fn author_of(&mut self, entry: &Entry) -> Arc<Verifier> {
        let key = entry.device.key();
        self.author.take_if(|author| author.key() != key);
        self.author.get_or_insert_with(|| Arc::new(Verifier::new(key))).clone()
    }

    fn well_formed(&self, request: &Request) -> Result<(), Denial> {
        match request {
            Request::SignIn(proof) | Request::SignInStandby(proof)
                if !proof.is_signed(&self.binding) =>
            {
                Err(Denial::BadSignature)
            }
            Request::SignUp(sign_up) => well_signed(&sign_up.fact),
            Request::GiveUpLink(withdrawal) if !withdrawal.is_signed() => Err(Denial::BadSignature),
            Request::Cast(cast) if let Act::Ask(devices) = &cast.act => {
                Denial::check_limit("the number of devices", devices.len(), MAX_MEMBERS)
            }
            Request::ReturnBallots(ballots) => {
                let votes = ballots.iter().map(|held| held.votes.len()).max().unwrap_or(0);
                Denial::check_limit("the number of votes", votes, MAX_MEMBERS)?;
                Denial::check_limit("the number of ballots", ballots.len(), MAX_BALLOTS)
            }
            Request::StoreFile { pieces, .. } => lanternpost_wire::Piece::check_limits(pieces),
            Request::PutPiece { ciphertext, .. } => {
                Denial::check_limit("a piece's bytes", ciphertext.len(), MAX_PIECE_BYTES)
            }
            Request::Append(append) | Request::ChangeGroup { append, .. }
                if append.file.is_some() && append.entry.body.as_message(self.active).is_none() =>
            {
                Err(Denial::Malformed("only a message can carry a file".into()))
            }
            Request::SetMuted { chats, .. } => {
                let most = lanternpost_wire::MAX_MUTED_CHATS;
                Denial::check_limit("the number of muted chats", chats.len(), most)
            }
            Request::Signals(all) => lanternpost_wire::Signal::check_limits(all),
            Request::FindName(name) => Denial::check_limit("a name's bytes", name.len(), 1024),
            Request::PutOffer { ciphertext, .. } => {
                Denial::check_limit("an offer's bytes", ciphertext.len(), MAX_OFFER_BYTES)
            }
            Request::Secrets(epochs) | Request::SecretsFor { epochs, .. } => {
                Denial::check_limit("the number of epochs", epochs.len(), MAX_SECRETS_ASKED)
            }
            Request::ChangesSince { backlog: Some(backlog), .. } => Denial::check_limit(
                "the number of places",
                backlog.places.len(),
                MAX_BACKLOG_PLACES,
            ),
            Request::Check { checkpoints, .. } => {
                Denial::check_limit("the number of checkpoints", checkpoints.len(), MAX_CHECKPOINTS)
            }
            Request::Submit(_) | Request::Resubmit(_) | Request::GiveBackTogether(_) => {
                let (facts, signatures) = Change::of(request)
                    .map_or((0, 0), |it| (it.facts as usize, it.signatures as usize));
                Denial::check_limit("the number of facts", facts, MAX_SUBMITTED_FACTS)?;
                Denial::check_limit(
                    "the number of signatures",
                    signatures,
                    MAX_SUBMITTED_SIGNATURES,
                )
            }
            Request::Register { accounts, .. } if accounts.len() > MAX_GROUP_ACCOUNTS => {
                Err(Denial::GroupFull)
            }
            Request::ReturnFacts { facts, cuts, .. } => {
                Denial::check_limit("the number of cuts", cuts.len(), MAX_RETURNED_CHAIN_ENDS)?;
                let credentials = facts.iter().flat_map(|it| &it.credentials);
                let bytes = credentials.clone().map(|it| it.bytes().len()).sum();
                Denial::check_limit(
                    "the number of credentials",
                    credentials.count(),
                    MAX_CREDENTIALS,
                )?;
                Denial::check_limit("the size of the credentials", bytes, MAX_CREDENTIALS_BYTES)?;
                Denial::check_limit("the number of facts", facts.len(), MAX_RETURNED_FACTS)
            }
            Request::ChangeGroup { append, .. } if append.entry.body.heads().is_empty() => {
                Err(Denial::Malformed("the entry of a change names no facts".into()))
            }
            Request::Append(append) | Request::ChangeGroup { append, .. } => {
                Denial::check_limit(
                    "the number of facts",
                    group_facts(request).len(),
                    MAX_NEW_GROUP_FACTS,
                )?;
                self.supports(append.entry.since())?;
                append_within_limits(append)
            }
            Request::Part(_) => Err(Denial::Malformed("a call in parts is itself a part".into())),
            Request::Unknown(request) => {
                self.supports(next::answer(request).map(|_| next::VERSION))
            }
            _ => Ok(()),
        }
    }

    /// An entry is stored as it came, so a field that nothing has defined yet is refused as an invented
    /// kind is. Otherwise it would gain a meaning, or fail to parse, in the release that defines it.
    fn supports(&self, since: Option<Version>) -> Result<(), Denial> {
        since.filter(|&since| since <= self.active).map(drop).ok_or(Denial::Unsupported)
    }
}

impl Parsed {
    /// Whether this says that it is urgent. If so, it claims a part of the reserve for the caller's `address`.
    pub fn claim_urgency(&mut self, address: impl FnOnce() -> IpAddr) -> bool {
        self.call.urgent_from = self.says_urgent.then(address);
        self.says_urgent
    }

    /// Whether this appends a message. Nothing that a removal needs does.
    pub fn is_message(&self) -> bool {
        self.append().is_some_and(|append| matches!(append.entry.body, Body::Message { .. }))
    }

    /// Whether this asks for the start of another account's journal, which a node may answer from memory.
    pub(crate) fn is_journal(&self) -> bool {
        self.is_journal && !self.says_urgent
    }

    /// Whether this brings a piece of a file, which the node only passes on.
    pub fn is_piece(&self) -> bool {
        matches!(self.call.request, Ok(Request::PutPiece { .. }))
    }

    /// Whether this only asks for a sign of life, which a runtime may give by itself.
    pub fn is_ping(&self) -> bool {
        matches!(self.call.request, Ok(Request::Ping))
    }

    /// Whether this makes the connection a standby, which a full runtime may close.
    pub fn is_standby(&self) -> bool {
        matches!(self.call.request, Ok(Request::Standby(_) | Request::SignInStandby(_)))
    }

    /// The size of its frame, with any parts that went before.
    pub fn bytes(&self) -> usize {
        self.call.bytes as usize
    }

    /// The call's id, for a runtime that refuses it unchecked when overloaded.
    pub fn id(&self) -> u64 {
        self.call.id
    }

    fn append(&self) -> Option<&Append> {
        self.call.request.as_ref().ok()?.append()
    }

    fn signed(&self) -> Option<(&Verifier, &[u8], &Signature)> {
        Some((self.author.as_ref()?, &self.call.hash.0, &self.append()?.entry.signature))
    }

    /// Left until now, so that a call that is refused unchecked costs little.
    fn prepare(&mut self) {
        if let Ok(Request::Submit(facts) | Request::Resubmit(facts)) = &self.call.request
            && let Err(denial) = facts.iter().try_for_each(|(fact, _)| well_signed(fact))
        {
            self.call.request = Err(denial);
        }
        if let Ok(request) = &self.call.request
            && let Err(denial) =
                group_facts(request).into_iter().try_for_each(well_signed_for_group)
        {
            self.call.request = Err(denial);
        }
        if let Ok(Request::ReturnFacts { cuts, .. }) = &self.call.request
            && !cuts.iter().all(is_signed_chain_end)
        {
            self.call.request = Err(Denial::BadSignature);
        }
        self.call.hash = self.append().map(|append| append.entry.hash()).unwrap_or_default();
    }

    fn judged(mut self, signed: bool) -> Checked {
        if !signed {
            self.call.request = Err(Denial::BadSignature);
        }
        self.call
    }
}

/// Shards check facts for themselves. This keeps junk from claiming names and filling logs.
fn well_signed(fact: &Fact) -> Result<(), Denial> {
    Denial::check_limit("a fact's bytes", fact.bytes().len(), MAX_FACT_BYTES)?;
    fact.check().map_err(|invalid| Denial::Fact(invalid.to_string()))
}

/// One with fields that this version lacks could be of any size.
fn is_signed_chain_end(cut: &lanternpost_wire::Entry) -> bool {
    matches!(cut.body, Body::ChainEnd { .. })
        && cut.original.is_none()
        && cut.device.key().verify(ENTRY_CONTEXT, &cut.hash().0, &cut.signature)
}

fn group_facts(request: &Request) -> Vec<&Bytes> {
    match request {
        Request::ChangeGroup { facts, .. } => facts.iter().collect(),
        Request::ReturnFacts { facts, .. } => facts.iter().map(|it| &it.bytes).collect(),
        _ => Vec::new(),
    }
}

/// One fact that members could not read would stop their group, so unknown kinds and fields are refused.
fn well_signed_for_group(bytes: &Bytes) -> Result<(), Denial> {
    use lanternpost_group::{Fact, Invalid};
    match Fact::from_trusted(bytes.clone()) {
        Ok(fact) if fact.is_forged() => Err(Denial::BadSignature),
        Ok(fact) if fact.is_canonical() => Ok(()),
        Ok(_) | Err(Invalid::Unsupported) => Err(Denial::Unsupported),
        Err(invalid) => Err(invalid.into()),
    }
}

/// Whether `body` changes a group as versions 0.2.0 and 0.3.0 did.
fn predates_facts(body: &Body) -> bool {
    match body {
        Body::Key(record) => {
            record.origin != Origin::Direct && record.heads.is_empty()
                || !record.restated.is_empty()
        }
        _ => body.leaves_by().is_some(),
    }
}

fn append_within_limits(Append { entry, seals, hints, .. }: &Append) -> Result<(), Denial> {
    if entry.version != ENTRY_VERSION || predates_facts(&entry.body) && !broken(Rule::S5) {
        return Err(Denial::Malformed("the entry is in the format of an earlier release".into()));
    }
    Denial::check_limit("the number of hints", hints.len(), MAX_HINTS)?;
    let named = hints.iter().map(|hint| match &hint.audience {
        lanternpost_wire::Audience::Everyone => 0,
        lanternpost_wire::Audience::Only(prefixes) => prefixes.len(),
    });
    Denial::check_limit("the accounts that hints name", named.sum(), MAX_HINT_READERS)?;
    let most_seals = match &entry.body {
        Body::Message { ciphertext, .. } => {
            Denial::check_limit("a message's bytes", ciphertext.len(), MAX_CIPHERTEXT_BYTES)?;
            0
        }
        Body::Key(record) => {
            let lists = [&record.added, &record.removed].map(Vec::len);
            if lists.into_iter().chain([record.roster.len()]).any(|len| len > MAX_GROUP_ACCOUNTS) {
                return Err(Denial::GroupFull);
            }
            let link_bytes = record.previous.as_ref().map_or(0, |link| link.len());
            let bytes = record.info.len().max(link_bytes);
            Denial::check_limit("a conversation's description", bytes, MAX_INFO_BYTES)?;
            record.roster.len()
        }
        Body::Unknown { payload, .. } => {
            Denial::check_limit(
                "an entry's bytes",
                payload.encoding().len(),
                MAX_CIPHERTEXT_BYTES,
            )?;
            0
        }
        Body::KeyRepair { .. } | Body::GroupKeyRepair { .. } => 1,
        Body::Leave
        | Body::LeaveAt { .. }
        | Body::GivenBack { .. }
        | Body::ChainEnd { .. }
        | Body::Group { .. }
        | Body::KeyRequest { .. }
        | Body::GroupKeyRequest { .. } => 0,
    };
    Denial::check_limit("the number of seals", seals.len(), most_seals)
}

/// The call ids seen lately, as a ring of bits behind the highest.
#[derive(Debug)]
struct IdWindow {
    highest: u64,
    seen: [u64; (CALL_ID_WINDOW / 64) as usize],
}

impl Default for IdWindow {
    fn default() -> Self {
        Self { highest: 0, seen: [0; _] }
    }
}

impl IdWindow {
    /// Whether `id` is new, and recent enough to tell.
    fn admit(&mut self, id: u64) -> bool {
        let bit = |id: u64| ((id % CALL_ID_WINDOW / 64) as usize, 1 << (id % 64));
        if id > self.highest {
            for fresh in (self.highest + 1).max(id.saturating_sub(CALL_ID_WINDOW - 1))..=id {
                let (word, mask) = bit(fresh);
                self.seen[word] &= !mask;
            }
            self.highest = id;
        }
        let (word, mask) = bit(id);
        let new = self.highest - id < CALL_ID_WINDOW && self.seen[word] & mask == 0;
        if new {
            self.seen[word] |= mask;
        }
        new
    }
}

/// The same for a key or a connection: enough for a change and its second attempt.
pub(crate) const OWN_SLACK_MS: u64 = 1_500;

/// A call that changes an account.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    pub signatures: u64,
    pub facts: u64,
}

impl Change {
    pub fn of(request: &Request) -> Option<Self> {
        let (signatures, facts) = match request {
            Request::Submit(facts) | Request::Resubmit(facts) => {
                return Some(Self::of_batch(facts));
            }
            Request::Cast(cast) => match &cast.act {
                Act::Sign(proposal) => (1 + proposal.signers().count(), 1),
                _ => (1, 1),
            },
            Request::GiveBack(lost) => (lost.fact.signers().count(), 1),
            Request::GiveBackTogether(all) => {
                (all.iter().map(|lost| lost.fact.signers().count()).sum(), all.len() as u64)
            }
            Request::ReturnBallots(ballots) => (ballots.len(), 1),
            _ => return None,
        };
        Some(Self { signatures: signatures.max(1) as u64, facts })
    }

    pub fn of_batch(facts: &[(Fact, FactSecrets)]) -> Self {
        let signatures: usize = facts.iter().map(|(fact, _)| fact.signers().count()).sum();
        Self { signatures: signatures.max(1) as u64, facts: facts.len() as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_id_is_admitted_once_in_any_order() {
        let mut ids = IdWindow::default();
        let admitted = [0, 3, 1, 3, 0, 2, 1].map(|id| ids.admit(id));
        assert_eq!(admitted, [true, true, true, false, false, true, false]);
    }

    #[test]
    fn an_id_behind_the_window_is_never_admitted() {
        let mut ids = IdWindow::default();
        assert!(ids.admit(5));
        assert!(ids.admit(5 + CALL_ID_WINDOW));
        assert!(!ids.admit(5));
        assert!(!ids.admit(4));
        assert!(ids.admit(6));
        assert!(ids.admit(u64::MAX));
        assert!(!ids.admit(u64::MAX));
    }
}
