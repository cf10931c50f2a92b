//! Injects a schedule's faults at their times, and meters what the processes use.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::Result;
use rand::SeedableRng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use crate::clock::Clock;
use crate::nodes::{Reading, Servers};
use crate::record::{self, Record};
use crate::schedule::{Fault, Schedule};
use crate::workload::{Target, Tier};
use crate::{Micros, SECOND_US};

/// How many readings, a second apart, decide which node is busiest.
const BUSY_READINGS: usize = 11;

/// What happened to the servers during the phases.
#[derive(Default)]
pub struct Watched {
    faults: Vec<record::Fault>,
    usage: Option<record::Usage>,
}

impl Watched {
    /// Adds it to a record, with what the servers store by now.
    pub fn add_to(self, record: &mut Record, servers: &mut dyn Servers) {
        record.faults = self.faults;
        let stored = servers.stored_bytes();
        record.run.usage = self.usage.map(|usage| record::Usage {
            stored_bytes: stored.iter().sum(),
            least_stored_bytes: stored.iter().copied().min().unwrap_or(0),
            ..usage
        });
    }
}

/// In the order in which things due at one instant are done.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Task {
    Read,
    EndPhase,
    Begin(usize),
    End(usize),
}

/// Follows the schedule's phases and faults until the last phase ends. Faults block, so this belongs on the
/// runtime's main thread, where no device runs.
pub async fn watch(
    servers: &mut dyn Servers,
    schedule: &Schedule,
    clock: &Clock,
) -> Result<Watched> {
    let mut tasks: Vec<(Micros, Task)> =
        (0..=schedule.end_us() / SECOND_US).map(|s| (s * SECOND_US, Task::Read)).collect();
    tasks.extend(
        std::iter::once(&0).chain(&schedule.phase_ends_us).map(|&at_us| (at_us, Task::EndPhase)),
    );
    for (nth, fault) in schedule.faults.iter().enumerate() {
        tasks.extend([(fault.from_us, Task::Begin(nth)), (fault.until_us, Task::End(nth))]);
    }
    tasks.sort();
    let mut rng = ChaCha8Rng::seed_from_u64(schedule.steps.len() as u64);
    let mut watched = Watched::default();
    let (mut recent, mut phases) = (BTreeMap::<Tier, VecDeque<_>>::new(), Vec::new());
    let mut open = BTreeMap::<usize, (Fault, Vec<usize>)>::new();
    for (at_us, task) in tasks {
        clock.sleep_until(at_us).await;
        let faulty = |on: Tier| {
            let open = open.values().filter(|(fault, _)| fault.on == on);
            open.flat_map(|(_, servers)| servers).copied().collect()
        };
        match task {
            Task::Read => {
                servers.check_alive(&faulty(Tier::Nodes))?;
                for (tier, now) in
                    [(Tier::Nodes, servers.read()), (Tier::Fronts, servers.read_fronts())]
                {
                    let recent = recent.entry(tier).or_default();
                    recent.push_front(now);
                    recent.truncate(BUSY_READINGS);
                }
            }
            Task::EndPhase => {
                phases.push([servers.read(), servers.read_fronts(), servers.read_generators()]);
            }
            Task::Begin(nth) => {
                let fault @ Fault { kind, on, until_us, .. } = schedule.faults[nth];
                let (recent, earlier) = (recent.entry(on).or_default(), &watched.faults);
                let mut nodes =
                    pick(&fault, schedule.zones, recent, &faulty(on), earlier, &mut rng);
                let from_us = clock.now_us();
                if servers.begin(&fault, &nodes)? {
                    tracing::info!("{kind:?} of {on} {nodes:?}");
                    open.insert(nth, (fault, nodes.clone()));
                } else {
                    tracing::info!("now due, from outside: {kind:?} of {on} {nodes:?}");
                    nodes.clear();
                }
                // A restart lasts for as long as it takes.
                let until_us = until_us.max(clock.now_us());
                watched.faults.push(record::Fault { kind, on, nodes, from_us, until_us });
            }
            Task::End(nth) => {
                if let Some((fault, nodes)) = open.remove(&nth) {
                    servers.end(&fault, &nodes, &open.values().cloned().collect::<Vec<_>>())?;
                }
            }
        }
    }
    let [nodes, fronts, generators] =
        [0, 1, 2].map(|nth| consumption(&Vec::from_iter(phases.iter().map(|it| &it[nth][..]))));
    watched.usage =
        nodes.map(|nodes| record::Usage { nodes, fronts, generators, ..Default::default() });
    Ok(watched)
}

/// What some processes used, given their readings at the start and at the end of each phase.
fn consumption(readings: &[&[Reading]]) -> Option<record::Consumption> {
    let cpu_s = |all: &[Reading]| all.iter().map(|it| it.cpu_s).sum::<f64>();
    let memory_bytes = |all: &&[Reading]| all.iter().map(|it| it.memory_bytes).sum();
    Some(record::Consumption {
        processes: readings.last()?.len(),
        peak_memory_bytes: readings.last()?.iter().map(|it| it.peak_memory_bytes).max()?,
        phase_cpu_s: readings.windows(2).map(|pair| cpu_s(pair[1]) - cpu_s(pair[0])).collect(),
        phase_memory_bytes: readings[1..].iter().map(memory_bytes).collect(),
    })
}

/// Picks a fault's healthy nodes or fronts. `recent` has the latest readings first.
fn pick(
    fault: &Fault,
    zones: usize,
    recent: &VecDeque<Vec<Reading>>,
    faulty: &BTreeSet<usize>,
    earlier: &[record::Fault],
    rng: &mut ChaCha8Rng,
) -> Vec<usize> {
    let (Some(now), Some(then)) = (recent.front(), recent.back()) else { return Vec::new() };
    let mut healthy: Vec<usize> =
        (0..now.len().min(then.len())).filter(|node| !faulty.contains(node)).collect();
    healthy.shuffle(rng);
    if let (Target::Zone, Some(&first)) = (fault.target, healthy.first()) {
        healthy.retain(|node| node % zones == first % zones);
        return healthy;
    }
    if fault.target == Target::Busiest {
        let busy_s = |node: usize| now[node].cpu_s - then[node].cpu_s;
        healthy.sort_by(|&a, &b| busy_s(b).total_cmp(&busy_s(a)));
    }
    if fault.target == Target::Unharmed {
        let hit = |node| move |it: &record::Fault| it.on == fault.on && it.nodes.contains(&node);
        healthy.sort_by_key(|&node| earlier.iter().rposition(hit(node)));
    }
    healthy.truncate(fault.count as usize);
    healthy
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::EventKind;

    #[test]
    fn faults_of_the_unharmed_take_each_tiers_servers_in_turn() {
        let (recent, mut rng) =
            ([vec![Reading::default(); 4]].into(), ChaCha8Rng::seed_from_u64(1));
        let (kind, target, mut earlier) = (EventKind::Kill, Target::Unharmed, Vec::new());
        for on in [Tier::Nodes, Tier::Fronts].repeat(8) {
            let fault = Fault { on, target, ..Fault::new(kind, 0, 0) };
            let nodes = pick(&fault, 0, &recent, &BTreeSet::new(), &earlier, &mut rng);
            earlier.push(record::Fault { kind, on, nodes, from_us: 0, until_us: 0 });
        }
        for on in [Tier::Nodes, Tier::Fronts] {
            let hit = Vec::from_iter(earlier.iter().filter(|it| it.on == on).map(|it| it.nodes[0]));
            assert_eq!((BTreeSet::from_iter(&hit[..4]).len(), &hit[..4]), (4, &hit[4..]));
        }
    }
}
