//! The state machine: passes each command and query to the part that holds its subject.

use bytes::Bytes;
use lanternpost_identity::FullFact;
use lanternpost_replica::{INDEX_ERA_SHIFT, Kv, Machine, ShardId};
use lanternpost_wire::{Answer, Denial};

use crate::account::{self, Accounts};
use crate::chat::{self, Chats, Proposed};
use crate::keys::Space;
use crate::{Applied, Change, Command, Outcome, Query, Telling, Work, directory, offers};

/// The version of the layout of keys, values and history records.
const FORMAT: u8 = 1;

/// What a node's shards are opened with.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Roughly how much memory each shard may keep conversations in. It changes no result.
    pub cache_bytes: usize,
}

impl Default for Config {
    fn default() -> Self {
        Self { cache_bytes: 4 << 20 }
    }
}

/// One replica of one shard.
pub struct Shard {
    id: ShardId,
    applied: u64,
    accounts: Accounts,
    chats: Chats,
}

impl Machine for Shard {
    type Config = Config;
    type Output = Applied;

    fn open(config: &Config, id: ShardId, applied: u64, kv: &Kv) -> Self {
        let format = Space::Format.key().get(kv).unwrap_or(FORMAT);
        assert!(format == FORMAT, "shard {id} is stored in format {format}: upgrade this node");
        let chats = Chats::new(config.cache_bytes, applied);
        Self { id, applied, accounts: Accounts::open(kv), chats }
    }

    fn apply(&mut self, index: u64, command: &Bytes, kv: &mut Kv) -> Applied {
        if std::mem::replace(&mut self.applied, index).trailing_zeros() >= INDEX_ERA_SHIFT {
            Space::Format.key().put(kv, &FORMAT);
        }
        let result = Command::decode(command).and_then(|command| self.execute(command, kv));
        self.chats.trim(kv);
        let (work, change) = result.unwrap_or_else(|denial| (Work::Ready(Err(denial)), None));
        Applied { work, change }
    }

    fn flush(&mut self, kv: &mut Kv) {
        self.accounts.outbox.flush(kv);
        self.chats.flush(kv);
    }
}

impl Shard {
    /// Answers from this replica's state, which it leaves as it is.
    pub fn query(&mut self, query: &Query, kv: &Kv) -> Work {
        self.answer(query, kv).unwrap_or_else(|denial| Work::Ready(Err(denial)))
    }

    /// What other shards have not acknowledged: up to `limit` standings for each.
    pub fn pending(&self, limit: usize) -> Vec<Telling> {
        self.accounts.outbox.pending(self.id, limit)
    }

    /// A command that is denied has changed nothing.
    fn execute(&mut self, command: Command, kv: &mut Kv) -> Result<(Work, Option<Change>), Denial> {
        let (index, accounts, chats) = (self.applied, &mut self.accounts, &mut self.chats);
        let done = |()| (Answer::Done, None);
        let (answer, change) = match command {
            Command::Append { append, hash, voucher, at_ms } => {
                chats.append(Proposed { append, hash, voucher, at_ms, index }, kv)?
            }
            Command::Fence { chat, caller, voucher, attempt } => {
                chats.fence(&chat, &caller, voucher, attempt, kv)?;
                return Ok((Work::Job(chats.fenced(&chat, &caller, kv)), None));
            }
            Command::Claim { claim, account } => done(directory::claim(&claim, &account, kv)?),
            Command::Create { account, fact, secrets } => {
                accounts.create(&account, FullFact { fact: *fact, secrets: *secrets }, index, kv)?
            }
            Command::Submit { account, facts } => {
                let batch = facts.into_iter().map(|(fact, secrets)| FullFact { fact, secrets });
                accounts.submit(&account, &batch.collect::<Vec<_>>(), index, kv)?
            }
            Command::Propose { account, by, proposal } => {
                accounts.propose(&account, &by, *proposal, kv)?
            }
            Command::Withdraw { account, by, proposal } => {
                accounts.withdraw(&account, &by, &proposal, kv)?
            }
            Command::PutOffer { id, ciphertext } => done(offers::put(&id, ciphertext, kv)?),
            Command::ReserveOffer { id, by } => {
                offers::reserve(&id, &by, kv);
                (Answer::Done, None)
            }
            Command::Register { account, at } => {
                let (standing, change) = accounts.register(&account, at, kv)?;
                return Ok((Work::Ready(Ok(Outcome::Standing(standing))), change));
            }
            Command::SetStandings { standings, .. } => {
                let set = standings.iter().map(|(id, new)| (*id, chats.set_standing(id, new, kv)));
                (Answer::Published(set.collect()), None)
            }
            Command::Told { at, accounts: told, .. } => {
                told.iter().for_each(|(id, index)| accounts.outbox.told(at, id, *index));
                (Answer::Done, None)
            }
            Command::Abandon { account } => done(account::abandon(&account, kv)?),
            Command::Release { claim, account } => {
                directory::release(&claim, &account, kv);
                (Answer::Done, None)
            }
            Command::Confirmed { account, index } => done(account::confirm(&account, index, kv)?),
        };
        Ok((Work::Ready(Ok(Outcome::Answer(answer))), change))
    }

    fn answer(&mut self, query: &Query, kv: &Kv) -> Result<Work, Denial> {
        let (accounts, chats) = (&mut self.accounts, &self.chats);
        let outcome = match query {
            Query::SignIn { account, key } => Outcome::Session(accounts.session(account, key, kv)?),
            Query::MemberAt { account, device, epoch } => {
                Outcome::Answer(accounts.member_at(account, device, epoch, kv)?)
            }
            Query::Find(claim) => Outcome::Answer(Answer::Account(directory::find(claim, kv)?)),
            Query::GetOffer { id } => Outcome::Answer(Answer::Offer(offers::get(id, kv)?)),
            Query::Facts { account, after, own } => {
                Outcome::Answer(accounts.facts(account, *after, *own, kv)?)
            }
            Query::Secrets { account, key, epochs } => {
                Outcome::Answer(accounts.secrets(account, key, epochs, kv)?)
            }
            Query::Proposals { account } => Outcome::Answer(Accounts::proposals(account, kv)),
            Query::Shards { account } => Outcome::Shards(Accounts::shards(account, kv)?),
            Query::Progress { account } => Outcome::Progress(accounts.progress(account, kv)?),
            Query::Published { accounts, .. } => chat::published(accounts, kv),
            Query::MissingCuts { caller, .. } => Outcome::Cuts(chats.missing_cuts(caller, kv)),
            Query::Moved { account, since, .. } => chats.moved(account, *since, self.applied, kv),
            Query::Open { chat, caller } => return chats.open(chat, caller, kv).map(Work::Job),
            Query::Read { account, read } => return chats.read(account, *read, kv).map(Work::Job),
            Query::Proof { account, chat, device, after_n } => {
                return chats.proof(account, (*chat, *device), *after_n, kv).map(Work::Job);
            }
        };
        Ok(Work::Ready(Ok(outcome)))
    }
}
