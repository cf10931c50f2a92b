//! A leader's work with the ledger for one shard: it opens the ledger, and then writes each record.
//!
//! What it does next follows from the shard's state alone, so a new leader needs nothing from the last.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lanternpost_backup::{
    Chain, Choice, Claim, Halt, Holding, Intent, Mark, Opened, Opening, Place, Progress, Writing,
};
use lanternpost_identity::sabotage::{self, Rule};
use lanternpost_replica::{Loaded, ShardId, Token};
use lanternpost_store::Command;
use lanternpost_store::ledger::{
    Gate, GateStep, LedgerState, LedgerStep, OpeningDate, replay_steps,
};

use super::{Lookout, line::Line};
use crate::shard::Context;

/// How often an idle shard looks at its claims even if no other has found anything.
const IDLE_MS: u64 = 60_000;
/// How often the ledger must show that it still has the latest records.
const AUDIT_MS: u64 = 1_000;
/// The pause before a ledger that is damaged or dead is looked at again.
const TROUBLE_MS: u64 = 2_000;
/// The longest pause after another claim has come first.
const OUTBID_MS: u64 = 500;

/// What a keeper is told at each turn.
pub(super) struct Duty<'a> {
    pub shard: ShardId,
    /// The node's latest word on the ledger.
    pub choice: Option<&'a Choice>,
    pub lookout: &'a Lookout,
    pub may_poll: bool,
}

#[derive(Debug, Default)]
pub(super) struct Keeper {
    /// The gate's.
    round: u64,
    /// The shard's, when the task began.
    holding: Option<Holding>,
    /// The gate's then, or the task's own.
    claim: Option<Claim>,
    task: Task,
    pub line: Line,
    /// The last of its proposals. Nothing goes on until that has ended.
    proposed: Option<Token>,
    pause_until_ms: u64,
    /// What is wrong with the ledger, and may yet be mended.
    pub trouble: Option<Halt>,
    /// When a write or a poll last counted, unless the ledger has been down since.
    checked_ms: Option<u64>,
    /// When the ledger last showed that it has the latest records, and how many had been applied then.
    audited: Option<(u64, u64)>,
    alarms: u64,
    has_raised_alarm: bool,
    /// The round in which the shard was found to have all that the bucket's backup has.
    pub witnessed: Option<u64>,
    /// Since when it has been ready to claim.
    ready_ms: Option<u64>,
}

#[derive(Debug, Default)]
enum Task {
    #[default]
    None,
    Open(Box<Opening>),
    /// The records from this place on, if any, are yet to be installed.
    Replay(Opened, Option<Place>),
    /// With what is logged once the write counts, and what has been audited then.
    Write(Box<Writing>, Option<Box<Command>>, Option<(u64, u64)>),
}

/// The shard, as of this turn.
struct Standing {
    shard: ShardId,
    gate: Arc<Gate>,
    state: LedgerState,
    holding: Option<Holding>,
    is_in_quarantine: bool,
    date: OpeningDate,
}

impl Standing {
    fn gate(&self, step: GateStep) -> Command {
        Command::Gate { shard: self.shard, step }
    }

    fn step(&self, step: LedgerStep) -> Command {
        Command::Ledger { shard: self.shard, step }
    }

    /// Whether it has followed this ledger before, and no one vouches for its disks.
    fn is_reopening(&self) -> bool {
        self.gate.closed.is_some_and(|it| !it.is_recovery && it.holding.is_some())
    }

    fn is_recovery(&self) -> bool {
        self.gate.closed.is_some_and(|it| it.is_recovery)
    }

    /// The next step of ending the recording. A closed shard drops what it had prepared, which may have
    /// been dropped by a recovery that its disks know nothing of.
    fn ending(&self) -> Option<Command> {
        let (claim, date) = (self.state.claim?, self.date);
        Some(self.step(match self.state.is_replaying {
            true => LedgerStep::Open { claim, copies: false, date, is_whole: false },
            false => LedgerStep::End { claim, drops: self.gate.closed.is_some() },
        }))
    }
}

/// How a step of a task has ended.
enum Next {
    Wait,
    GoOn,
    Log(Vec<Command>),
}

impl Next {
    fn log(command: Command) -> Self {
        Self::Log(vec![command])
    }
}

impl Keeper {
    /// Takes the end of any proposal, and says whether that was its own.
    pub fn settled(&mut self, token: Option<Token>, is_applied: bool) -> bool {
        let is_own = self.proposed.take_if(|it| Some(*it) == token).is_some();
        if is_own && !is_applied {
            self.abandon_task();
        }
        is_own
    }

    pub fn is_idle(&self) -> bool {
        self.proposed.is_none() && matches!(self.task, Task::None)
    }

    fn abandon_task(&mut self) {
        (self.task, self.line) = Default::default();
    }

    pub fn tend(&mut self, cx: &mut Context, duty: &Duty) {
        let (shard, date) = (duty.shard, OpeningDate { era: cx.host.era(), at_ms: cx.unix_ms });
        let standing = cx.host.read(shard, |it, _| Standing {
            shard,
            gate: it.gate().clone(),
            state: it.ledger(),
            holding: it.holding(),
            is_in_quarantine: it.is_in_quarantine(),
            date,
        });
        let Some(standing) = standing.filter(|_| self.proposed.is_none()) else { return };
        if self.round != standing.gate.round {
            *self = Self { round: standing.gate.round, ..Self::default() };
        }
        loop {
            match self.next(cx, duty, &standing) {
                Next::Wait => return,
                Next::GoOn => {}
                Next::Log(commands) => return self.propose(cx, shard, &commands),
            }
        }
    }

    /// Commands of one leader are applied in order, and none without those before it.
    fn propose(&mut self, cx: &mut Context, shard: ShardId, commands: &[Command]) {
        for command in commands {
            self.proposed = cx.host.propose(shard, command.encode()).ok();
            if self.proposed.is_none() {
                return self.abandon_task();
            }
        }
    }

    fn next(&mut self, cx: &mut Context, duty: &Duty, it: &Standing) -> Next {
        let (gate, round) = (&it.gate, it.gate.round);
        if let Some(word) = duty.choice.filter(|word| gate.choice.as_ref() < Some(word)) {
            let ends = gate.closed.is_none() && word.live() != gate.ledger();
            let ending = it.ending().filter(|_| ends);
            self.abandon_task();
            return Next::log(ending.unwrap_or_else(|| it.gate(GateStep::Follow(word.clone()))));
        }
        let choice = gate.choice.as_ref().filter(|it| !it.is_retired);
        let choice = match choice {
            _ if gate.awaits_recovery() => return Next::Wait,
            Some(choice) => choice,
            None if gate.closed.is_none() => return it.ending().map_or(Next::Wait, Next::log),
            None => {
                let (era, has_shard, is_whole) = (it.date.era, false, false);
                let serve = GateStep::Serve { round, era, has_shard, is_whole };
                return Next::log(it.ending().unwrap_or_else(|| it.gate(serve)));
            }
        };
        if let Some(reach) = self.reach(cx, duty, it) {
            return Next::log(reach);
        } else if cx.now_ms < self.pause_until_ms {
            return Next::Wait;
        }
        self.work(cx, duty, it, choice).unwrap_or_else(|halt| {
            tracing::error!(it.shard, "{halt}");
            if self.trouble.is_none() {
                duty.lookout.alarms.fetch_add(1, Relaxed);
            }
            match halt {
                Halt::Superseded | Halt::Forked => Next::log(it.gate(GateStep::Halt {
                    round,
                    halt,
                    holding: self.holding,
                    claim: self.claim,
                })),
                Halt::Damaged | Halt::Dead => {
                    (self.trouble, self.checked_ms) = (Some(halt), None);
                    self.pause_until_ms = cx.now_ms + TROUBLE_MS;
                    Next::GoOn
                }
            }
        })
    }

    /// What tells the shard that the ledger has gone down, or come back.
    fn reach(&mut self, cx: &Context, duty: &Duty, it: &Standing) -> Option<Command> {
        let is_down = self.trouble.is_some() || self.line.outage(cx.now_ms).is_some();
        if is_down {
            self.checked_ms = None;
        }
        if std::mem::replace(&mut self.has_raised_alarm, is_down) != is_down && is_down {
            duty.lookout.alarms.fetch_add(1, Relaxed);
        }
        let claim =
            it.state.claim.filter(|_| it.gate.closed.is_none() && !it.state.is_replaying)?;
        let is_known = is_down || self.checked_ms.is_some();
        (is_known && is_down != it.state.is_down)
            .then(|| it.step(LedgerStep::Reach { claim, is_down }))
    }

    fn work(
        &mut self,
        cx: &mut Context,
        duty: &Duty,
        it: &Standing,
        choice: &Choice,
    ) -> Result<Next, Halt> {
        let (chain, to) = (Chain { ledger: choice.id, shard: it.shard }, (choice, it.shard));
        match &mut self.task {
            Task::None => {
                let Some(task) = self.choose_task(cx, duty, it, chain) else {
                    return Ok(Next::Wait);
                };
                (self.task, self.holding, self.claim) = (task, it.holding, it.gate.claim);
            }
            Task::Open(opening) => match opening.progress() {
                Progress::Asks(op) => match self.line.ask(cx, to, || op) {
                    Some(reply) => opening.handle(reply),
                    None => return Ok(Next::Wait),
                },
                // A new claim would outrank the messages that only the backup has.
                Progress::WouldClaim(_)
                    if it.gate.awaits_witness() && self.witnessed != Some(self.round) =>
                {
                    return Ok(Next::Wait);
                }
                Progress::WouldClaim(claim) if it.gate.claim != Some(claim) => {
                    self.claim = Some(claim);
                    return Ok(Next::log(it.gate(GateStep::Claim { round: self.round, claim })));
                }
                Progress::WouldClaim(_)
                    if it.is_reopening()
                        && !duty
                            .lookout
                            .doubts
                            .allow_claim(*self.ready_ms.get_or_insert(cx.now_ms), cx.now_ms) =>
                {
                    return Ok(Next::Wait);
                }
                Progress::WouldClaim(_) | Progress::HasWon => opening.proceed(),
                Progress::Opened(opened) => {
                    let first = opened.history.places(it.holding.map(|it| it.next)).next();
                    (self.task, self.trouble) = (Task::Replay(opened, first), None);
                }
                Progress::Outbid => {
                    self.pause_until_ms = cx.now_ms + cx.host.draw() % OUTBID_MS;
                    self.task = Task::None;
                }
                Progress::Halted(halt) => {
                    self.task = Task::None;
                    return Err(halt);
                }
            },
            Task::Replay(opened, next) => {
                let Some(place) = *next else { return Ok(Next::log(end_of_opening(opened, it))) };
                let Some(reply) = self.line.ask(cx, to, || place.get(chain)) else {
                    return Ok(Next::Wait);
                };
                let record = place.content(chain, reply)?;
                // What is prepared outlasts a power cut, so it must follow from this very record.
                let is_own = !it.is_recovery() && it.state.claim == Some(place.claim);
                if is_own && unwritten(cx, it.shard).is_some_and(|own| own != record) {
                    return Err(Halt::Forked);
                }
                let steps = replay_steps(opened.claim, it.date, &record);
                let steps = steps.map_err(|_| Halt::Damaged)?;
                (*next, self.trouble) = (opened.history.places(Some(place)).nth(1), None);
                if !steps.is_empty() {
                    return Ok(Next::Log(steps.into_iter().map(|step| it.step(step)).collect()));
                }
            }
            Task::Write(writing, then, audited) => {
                let Some(reply) = self.line.ask(cx, to, || writing.op()) else {
                    return Ok(Next::Wait);
                };
                let (counts, then, audited) = (writing.handle(&reply), then.clone(), *audited);
                if counts != Ok(false) {
                    self.task = Task::None;
                }
                if counts? {
                    (self.checked_ms, self.audited, self.trouble) =
                        (Some(cx.now_ms), audited, None);
                    return Ok(then.map_or(Next::GoOn, |it| Next::log(*it)));
                }
            }
        }
        Ok(Next::GoOn)
    }

    fn choose_task(
        &mut self,
        cx: &mut Context,
        duty: &Duty,
        it: &Standing,
        chain: Chain,
    ) -> Option<Task> {
        let is_open = it.gate.closed.is_none() && !it.state.is_replaying;
        let Some(claim) = it.state.claim.filter(|_| is_open) else {
            return Some(Task::Open(Opening::new(chain, intent(cx, it)).into()));
        };
        let next = Place { claim, number: it.state.applied };
        let age_ms = self.checked_ms.map_or(u64::MAX, |at_ms| cx.now_ms.saturating_sub(at_ms));
        let alarms = duty.lookout.alarms.load(Relaxed);
        let (writing, then) = if it.state.has_record {
            let written = it.step(LedgerStep::Written { claim, number: next.number });
            let writing = Writing::record(chain, next, &unwritten(cx, it.shard)?);
            if sabotage::broken(Rule::L1) {
                self.proposed = cx.host.propose(it.shard, written.encode()).ok();
            }
            (writing, Some(written))
        } else if !it.gate.is_marked_whole && !it.state.is_copying && !it.is_in_quarantine {
            let marked = it.gate(GateStep::MarkedWhole { round: self.round });
            (Writing::of(chain, claim, Mark::Whole(it.shard).put(chain.ledger)), Some(marked))
        } else if duty.may_poll
            && (age_ms >= IDLE_MS || alarms != self.alarms || duty.lookout.take_turn(cx.now_ms))
        {
            (Writing::poll(chain, claim), None)
        } else {
            return None;
        };
        self.alarms = alarms;
        let then = then.map(Box::new);
        Some(match self.audited {
            Some((at_ms, _)) if cx.now_ms < at_ms + AUDIT_MS => {
                Task::Write(writing.into(), then, self.audited)
            }
            last => {
                let first = last.map_or(next.number, |(_, count)| count).saturating_sub(1);
                Task::Write(
                    writing.after(first..next.number).into(),
                    then,
                    Some((cx.now_ms, next.number)),
                )
            }
        })
    }
}

fn intent(cx: &mut Context, it: &Standing) -> Intent {
    Intent {
        shards: cx.shards(),
        era: it.date.era,
        now_ms: cx.unix_ms,
        nonce: cx.host.draw(),
        last_claim: it.gate.claim,
        holding: it.holding,
        knows_backup: it.gate.choice.as_ref().and_then(Choice::backup).is_some(),
        is_recovery: it.is_recovery(),
    }
}

/// The shard takes the claim up, which may take several steps, and then serves.
fn end_of_opening(opened: &Opened, it: &Standing) -> Command {
    let Opened { claim, has_shard, .. } = *opened;
    let (date, is_whole) = (it.date, opened.is_whole && it.is_recovery());
    if has_taken_up(it.state, claim) {
        it.gate(GateStep::Serve { round: it.gate.round, era: date.era, has_shard, is_whole })
    } else {
        it.step(LedgerStep::Open { claim, copies: !has_shard, date, is_whole })
    }
}

fn has_taken_up(state: LedgerState, claim: Claim) -> bool {
    state.claim == Some(claim) && !state.is_replaying
}

/// Only a new leader, or one whose ledger has been down, has to wait for its disk.
fn unwritten(cx: &mut Context, shard: ShardId) -> Option<bytes::Bytes> {
    let record = match cx.host.try_read(shard, Loaded::default(), |it, kv| it.unwritten(kv))? {
        Ok(record) => record,
        Err(_) => cx.host.read(shard, |it, kv| it.unwritten(kv))?,
    };
    Some(record?.bytes)
}
