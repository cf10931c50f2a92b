//! What the service asks of its node and its runtime.

use std::sync::Arc;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use lanternpost_backup::{Halt, LedgerId, Op, Reply};
use lanternpost_node::{Inquiry, NodeLane, Time};
use lanternpost_replica::{Export, Kv, NodeState, ShardId, Tapped};
use lanternpost_store::ledger::{Gate, GateStep};
use lanternpost_store::{Command, Copier, HistoryStep, Moment, OldHistory, Outcome, Shard, Times};
use tokio::sync::{mpsc, oneshot};

use super::BucketService;
use crate::format::{Files, Lead, Stamp};

/// A running node, in a server or in the simulator.
pub trait Site: Send + Sync {
    /// Runs `act` between two turns of each of its lanes, and then drops it.
    fn visit(&self, act: Arc<dyn Fn(&mut NodeLane) + Send + Sync>);

    /// Tries an operation once, at the place that a [`Choice`](lanternpost_backup::Choice) names. It fails
    /// once it has moved no byte for `patience_ms`.
    fn ask(&self, place: &str, op: Op, patience_ms: u64) -> BoxFuture<'_, Result<Reply, String>>;
}

/// The bucket that the service writes to.
pub(super) struct Target {
    pub ledger: LedgerId,
    pub place: String,
    pub shards: u16,
    /// Drawn anew each time, so that no two writers share a pack's name.
    pub writer: u64,
}

/// What a replica has written since the last look.
pub(super) struct Look {
    pub shard: ShardId,
    pub lane: u8,
    pub writes: Tapped,
    pub leading: Option<Leading>,
    pub opening: Option<Opening>,
    /// Whether it leads, and hears a majority. A leader that is cut off takes its shard for idle.
    pub is_current: bool,
}

/// A shard that this node leads, and that waits to be compared with the backup.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Opening {
    /// Its gate's.
    pub round: u64,
    pub era: u64,
}

/// A shard that this node leads, and whose changes are all recorded in the target's ledger.
#[derive(Clone, Copy)]
pub(super) struct Leading {
    pub lead: Lead,
    pub stamp: Stamp,
    pub file_log_end: u64,
    /// How long its disks keep what the target has, if its history is to move there.
    pub history_wait_ms: Option<u64>,
    /// How much has left them.
    pub moved_bytes: u64,
    /// Its gate's.
    pub round: u64,
}

/// A bucket counts as a follower whose run is the number of its ledger.
fn copier_of(ledger: LedgerId, kv: &Kv) -> Option<Copier> {
    Copier::all(kv).into_iter().find(|it| it.run == ledger)
}

impl BucketService {
    /// The answers of the lanes that give one.
    async fn visit<R: Send + 'static>(
        &self,
        act: impl Fn(&mut NodeLane) -> Option<R> + Send + Sync + 'static,
    ) -> Vec<R> {
        let ((done, mut results), mut all) = (mpsc::unbounded_channel(), Vec::new());
        self.config.site.visit(Arc::new(move |node| drop(act(node).map(|it| done.send(it)))));
        while let Some(result) = results.recv().await {
            all.push(result);
        }
        all
    }

    /// The answer of one replica. While lanes change, a node may have two, and the one that leads counts.
    async fn visit_replica<R: Send + 'static>(
        &self,
        shard: ShardId,
        act: impl Fn(&mut NodeLane) -> Option<R> + Send + Sync + 'static,
    ) -> Option<R> {
        let answers = self.visit(move |node| Some((node.host().leads(shard), act(node)))).await;
        answers.into_iter().max_by_key(|(leads, answer)| (*leads, answer.is_some()))?.1
    }

    pub(super) async fn read<R: Send + 'static>(
        &self,
        shard: ShardId,
        look: impl Fn(&mut Shard, &Kv) -> R + Send + Sync + 'static,
    ) -> Option<R> {
        self.visit_replica(shard, move |node| node.host_mut().read(shard, &look)).await
    }

    pub(super) async fn target(&self) -> Option<Target> {
        self.visit(|node| {
            let choice = node.ledger_choice().filter(|it| it.backup().is_some())?;
            let shards = node.host().map()?.placement.len() as u16;
            let writer = node.host_mut().draw();
            Some(Target { ledger: choice.id, place: choice.place, shards, writer })
        })
        .await
        .pop()
    }

    /// `None` once the cluster has left the target.
    pub(super) async fn look(&self, target: &Target) -> Option<(Time, Vec<Look>)> {
        let (ledger, shards, place) = (target.ledger, target.shards, target.place.clone());
        let copies_files = self.config.files.is_some();
        let look_at_lane = move |node: &mut NodeLane| {
            node.ledger_choice().filter(|it| it.backup() == Some(ledger))?;
            let (time, lane, host) = (node.time(), node.lane(), node.host_mut());
            let (version, era) = (Some(host.active_version()), host.map()?.era);
            let look = |shard| {
                let writes = host.take_writes(shard)?;
                let lead = |term, machine: &mut Shard, kv: &Kv| {
                    let (gate, state) = (machine.gate(), machine.ledger());
                    let is_open = gate.closed.is_none() && !state.is_replaying;
                    let next = machine.holding().filter(|_| is_open)?.next;
                    let own = gate.choice.as_ref()?.backup().filter(|it| *it == ledger)?;
                    let (moment, file_log_end) = (machine.moment(), machine.files().log_end);
                    let files = match file_log_end {
                        0 => Files::None,
                        _ if !copies_files => Files::LeftOut,
                        _ if copier_of(own, kv).is_some_and(|it| it.has_caught_up) => Files::Copied,
                        _ => Files::Copying,
                    };
                    let (ledger, at_ms) = (Some((own, next)), time.unix_ms);
                    let stamp = Stamp { moment, ledger, version, era, shards, at_ms, files };
                    let policy = OldHistory::load(kv).policy.filter(|it| it.place == place);
                    Some(Leading {
                        history_wait_ms: policy.map(|it| it.wait_ms),
                        moved_bytes: kv.moved_bytes(),
                        lead: Lead { claim: next.claim, term },
                        stamp,
                        file_log_end,
                        round: gate.round,
                    })
                };
                let leading =
                    writes.term.and_then(|term| host.read(shard, |it, kv| lead(term, it, kv))?);
                let waits = |gate: &Gate| gate.ledger() == Some(ledger) && gate.awaits_witness();
                let gate = writes.term.and_then(|_| host.read(shard, |it, _| it.gate().clone()));
                let opening = gate
                    .filter(|it| waits(it))
                    .map(|it| Opening { round: it.round, era: host.era() });
                let is_current = leading.is_some() && host.hears_majority(shard);
                Some(Look { shard, lane, writes, leading, opening, is_current })
            };
            Some((time, Vec::from_iter((0..shards).filter_map(look))))
        };
        let lanes = self.visit(look_at_lane).await;
        let time = lanes.iter().map(|it| it.0).min_by_key(|it| it.steady_ms)?;
        Some((time, lanes.into_iter().flat_map(|it| it.1).collect()))
    }

    /// The shards that the node leads, whether or not they are ready.
    pub(super) async fn led(&self, shards: u16) -> Vec<ShardId> {
        self.visit(move |node| {
            Some(Vec::from_iter((0..shards).filter(|it| node.host().leads(*it))))
        })
        .await
        .concat()
    }

    /// The era in which the cluster was founded or restored, and the addresses of its nodes.
    pub(super) async fn addresses(&self) -> Option<(u64, Vec<String>)> {
        let look = |node: &mut NodeLane| {
            let map = node.host().map().filter(|_| node.lane() == 0)?;
            Some((
                map.era,
                map.nodes
                    .values()
                    .filter(|it| it.state != NodeState::Removed)
                    .map(|it| it.info.addr.clone())
                    .collect(),
            ))
        };
        self.visit(look).await.pop()
    }

    /// The runs of the followers that have spoken lately.
    pub(super) async fn follower_runs(&self) -> Vec<u64> {
        self.visit(|node| Some(node.follower_runs())).await.concat()
    }

    pub(super) async fn end_taps(&self) {
        let end = |node: &mut NodeLane| {
            node.host_mut().end_taps();
            None::<()>
        };
        self.visit(end).await;
    }

    pub(super) async fn export(&self, shard: ShardId) -> Option<(Moment, Export)> {
        self.visit_replica(shard, move |node| {
            let host = node.host_mut();
            host.read(shard, |it, _| it.moment()).zip(host.export(shard))
        })
        .await
    }

    /// Whether the shard's history leads through `moment`. Only its leader can say, so it waits for that.
    pub(super) async fn has_passed(&self, shard: ShardId, moment: Moment) -> bool {
        let compare = move |node: &mut NodeLane| {
            let host = Some(node.host_mut()).filter(|it| it.leads(shard))?;
            let has_passed = host.read(shard, |it, kv| it.has_surely_passed(moment, kv))?;
            // One that is cut off may have a successor, which has got further.
            Some(has_passed).filter(|_| has_passed || host.hears_majority(shard))
        };
        self.patiently(|| self.visit(compare).map(|mut answers| answers.pop())).await
    }

    /// Stops a shard until an operator restores the cluster or trusts its disks.
    pub(super) async fn halt(&self, shard: ShardId, round: u64) {
        self.visit(move |node| {
            let host = node.host_mut();
            let (gate, holding) = host.read(shard, |it, _| (it.gate().clone(), it.holding()))?;
            let step = GateStep::Halt { round, halt: Halt::Forked, holding, claim: gate.claim };
            host.propose(shard, Command::Gate { shard, step }.encode()).ok().map(drop)
        })
        .await;
    }

    /// Lets a shard go on with its opening.
    pub(super) async fn clear(&self, shard: ShardId, round: u64) {
        self.visit(move |node| node.host().leads(shard).then(|| node.witness(shard, round))).await;
    }

    /// How far the shard knows the target to have its files. `None` if the replica can't say.
    pub(super) async fn copier(&self, target: &Target, shard: ShardId) -> Option<Option<Copier>> {
        let run = target.ledger;
        self.read(shard, move |_, kv| copier_of(run, kv)).await
    }

    /// Tells it that, and says whether it has taken note.
    pub(super) async fn tell_copied(&self, shard: ShardId, copier: Copier) -> bool {
        self.inquire(Inquiry::FilesCopied(shard, copier)).await.is_some()
    }

    /// Has the shard take a step, and says whether it is known to have.
    pub(super) async fn take_step(&self, shard: ShardId, step: HistoryStep) -> bool {
        matches!(self.inquire(Inquiry::OldHistory(shard, step)).await, Some(Outcome::Answer(_)))
    }

    /// The cluster's running time, if this node leads the shard and so knows it.
    pub(super) async fn running_times(&self, shard: ShardId) -> Option<Times> {
        self.visit(move |node| node.running_times().filter(|_| node.host().leads(shard)))
            .await
            .pop()
    }

    async fn inquire(&self, inquiry: Inquiry) -> Option<Outcome> {
        let ask = move |node: &mut NodeLane| {
            (node.lane() == 0).then(|| {
                let (done, result) = oneshot::channel();
                node.inquire(inquiry.clone(), |it| _ = done.send(it.ok()));
                result
            })
        };
        self.visit(ask).await.pop()?.await.ok()?
    }
}
