//! The recovery of one shard: it claims, reads, seals and checks.
//!
//! A restore, `trust-disk`, a start from disks that no one vouches for, and a shard's first use of a
//! ledger all run this.

use std::collections::BTreeSet;

use lanternpost_cbor as cbor;
use lanternpost_wire::era_rank;

use crate::reading::{Found, Reading};
use crate::{Chain, Claim, Halt, History, Holding, Mark, Op, Reply, Writing, names};

/// Who opens, and with what.
#[derive(Clone, Debug, Default)]
pub struct Intent {
    /// How many shards the cluster has.
    pub shards: u16,
    /// The era in which the shard is to serve.
    pub era: u64,
    /// The Unix time.
    pub now_ms: u64,
    /// A random number.
    pub nonce: u64,
    /// The highest claim that these replicas have made, which may not have landed yet.
    pub last_claim: Option<Claim>,
    /// What they have of this ledger, if anything.
    pub holding: Option<Holding>,
    /// Whether they know of a backup beside the ledger, and so are compared with that before they claim.
    pub knows_backup: bool,
    /// Whether an operator has accepted that they may be behind. Otherwise, if they are, they stop
    /// without a claim, so that a stale clone can't stop a live cluster.
    pub is_recovery: bool,
}

/// What an opening has sealed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Opened {
    /// Under this the shard may write, once it has applied the history.
    pub claim: Claim,
    /// All the records that count.
    pub history: History,
    /// Whether the ledger has all of this shard's rows.
    pub has_shard: bool,
    /// Whether it has those of every shard, so that no change which anyone has seen is lost.
    pub is_whole: bool,
}

/// What an [`Opening`] waits for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Progress {
    /// The answer to this, by [`Opening::handle`].
    Asks(Op),
    /// [`Opening::proceed`], before it makes this claim. A shard first logs it, so that no deposed
    /// leader's claim can be above its successor's.
    WouldClaim(Claim),
    /// [`Opening::proceed`], before it reads. A restore first wins every shard's claim.
    HasWon,
    /// Nothing.
    Opened(Opened),
    /// Nothing.
    Halted(Halt),
    /// Nothing. Another claim came first, and a new opening may try again.
    Outbid,
}

/// One attempt. Each has a claim of its own, since two might seal different histories.
#[derive(Clone, Debug)]
pub struct Opening {
    chain: Chain,
    intent: Intent,
    claim: Claim,
    has_won: bool,
    /// Whether it ends with what it would seal, having written nothing.
    only_reads: bool,
    /// Whether a later ledger has taken over from this one, which is why it is retired.
    is_predecessor: bool,
    stage: Stage,
}

#[derive(Clone, Debug)]
enum Stage {
    Survey,
    /// Before the claim, only to compare. After it, to seal.
    Read(Reading),
    Marks(Found),
    WouldClaim,
    Claim,
    Rivals,
    HasWon,
    Begin(Opened),
    Seal(Writing, Opened),
    Opened(Opened),
    Halted(Halt),
    Outbid,
}

impl Opening {
    /// Begins one.
    pub fn new(chain: Chain, intent: Intent) -> Self {
        let (claim, stage) = (Claim::default(), Stage::Survey);
        Self {
            chain,
            intent,
            claim,
            has_won: false,
            only_reads: false,
            is_predecessor: false,
            stage,
        }
    }

    pub(crate) fn only_read(&mut self) {
        (self.only_reads, self.stage) = (true, self.read());
    }

    pub(crate) fn take_for_predecessor(&mut self) {
        self.is_predecessor = true;
    }

    /// What it waits for.
    pub fn progress(&self) -> Progress {
        Progress::Asks(match &self.stage {
            Stage::Survey => self.chain.list_claims(self.intent.holding.map(|it| it.next.claim)),
            Stage::Read(reading) => reading.op(),
            Stage::Marks(_) => Mark::list(),
            Stage::WouldClaim => return Progress::WouldClaim(self.claim),
            Stage::Claim => self.chain.put_claim(self.claim),
            Stage::Rivals => self.chain.list_claims(Some(self.claim)),
            Stage::HasWon => return Progress::HasWon,
            Stage::Begin(_) => Mark::Begun.put(self.chain.ledger),
            Stage::Seal(writing, _) => writing.op(),
            Stage::Opened(opened) => return Progress::Opened(opened.clone()),
            Stage::Halted(halt) => return Progress::Halted(*halt),
            Stage::Outbid => return Progress::Outbid,
        })
    }

    /// Goes on from [`Progress::WouldClaim`] or [`Progress::HasWon`].
    pub fn proceed(&mut self) {
        match self.stage {
            Stage::WouldClaim => self.stage = Stage::Claim,
            Stage::HasWon => (self.has_won, self.stage) = (true, self.read()),
            _ => {}
        }
    }

    /// Takes the answer to [`Progress::Asks`]. Each question must have been put after the last answer.
    pub fn handle(&mut self, reply: Reply) {
        match self.next_stage(reply) {
            Ok(Some(stage)) => self.stage = stage,
            Ok(None) => {}
            Err(Halt::Superseded) if self.has_won => self.stage = Stage::Outbid,
            Err(halt) => self.stage = Stage::Halted(halt),
        }
    }

    fn next_stage(&mut self, reply: Reply) -> Result<Option<Stage>, Halt> {
        Ok(match (&mut self.stage, reply) {
            (Stage::Survey, Reply::Names(names)) => Some(self.choose_claim(&names)?),
            (Stage::Read(reading), reply) => reading.handle(reply)?.map(Stage::Marks),
            (Stage::Marks(found), Reply::Names(names)) => {
                let found = std::mem::take(found);
                Some(self.judge(found, &names)?)
            }
            (Stage::Claim, Reply::Stored) => Some(Stage::Rivals),
            (Stage::Rivals, Reply::Names(names)) => {
                let is_rival = |it: Claim| it.count() >= self.claim.count() && it != self.claim;
                let is_outbid = names.iter().filter_map(|it| Claim::parse(it)).any(is_rival);
                Some(if is_outbid { Stage::Outbid } else { Stage::HasWon })
            }
            (Stage::Begin(opened), Reply::Stored) => Some(seal(self.chain, opened.clone())),
            (Stage::Seal(writing, opened), reply) => {
                writing.handle(&reply)?.then(|| Stage::Opened(opened.clone()))
            }
            _ => None,
        })
    }

    fn choose_claim(&mut self, names: &[String]) -> Result<Stage, Halt> {
        let Intent { era, now_ms, nonce, last_claim, .. } = self.intent;
        let highest = names.iter().filter_map(|it| Claim::parse(it)).chain(last_claim).max();
        self.claim = Claim::above(highest, era, now_ms, nonce);
        match highest {
            Some(highest) if highest.count() >= self.claim.count() => Err(Halt::Superseded),
            _ => Ok(self.read()),
        }
    }

    fn read(&self) -> Stage {
        Stage::Read(Reading::new(self.chain, self.intent.holding.map(|it| it.next)))
    }

    fn judge(&self, Found { sealed_by, history }: Found, marks: &[String]) -> Result<Stage, Halt> {
        let marks = marks.iter().filter_map(|it| Mark::parse(it));
        let marks =
            BTreeSet::from_iter(marks.filter(|it| it.0 == self.chain.ledger).map(|it| it.1));
        // A restore is not founded once a later era has claimed the ledger.
        let has_left = |era: u64| sealed_by.is_none_or(|it| era_rank(it.era()) <= era_rank(era));
        let ends = |mark: &Mark| match *mark {
            Mark::Ended(era) => has_left(era),
            Mark::Retired | Mark::Next(_) => !self.is_predecessor,
            _ => false,
        };
        let has_shard = marks.contains(&Mark::Whole(self.chain.shard));
        // A shard logs each claim before it makes it, so only old disks don't know the latest.
        // Likewise it logs that it is to be backed up before it marks that.
        let Intent { era, is_recovery, holding, last_claim, knows_backup, .. } = self.intent;
        let has_served_since = last_claim.is_some() && sealed_by > last_claim
            || !knows_backup && marks.contains(&Mark::BackedUp { era, shard: self.chain.shard });
        if marks.iter().any(ends) {
            return Err(Halt::Dead);
        } else if has_shard && sealed_by.is_none() {
            return Err(Halt::Damaged);
        } else if !is_recovery && (history.is_ahead_of(holding) || has_served_since) {
            return Err(Halt::Forked);
        } else if !self.has_won && !self.only_reads {
            return Ok(Stage::WouldClaim);
        }
        let is_whole = (0..self.intent.shards).all(|shard| marks.contains(&Mark::Whole(shard)));
        let opened = Opened { claim: self.claim, history, has_shard, is_whole };
        Ok(if self.only_reads {
            Stage::Opened(opened)
        } else if marks.contains(&Mark::Begun) {
            seal(self.chain, opened)
        } else {
            Stage::Begin(opened)
        })
    }
}

/// The base names exactly what was taken, so that a record which lands later never counts.
fn seal(chain: Chain, opened: Opened) -> Stage {
    let base = names::put_checked(chain.base(opened.claim), &cbor::to_vec(&opened.history));
    Stage::Seal(Writing::of(chain, opened.claim, base), opened)
}
