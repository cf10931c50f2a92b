//! Nodes that something else runs. They can be metered with an operator's credentials, but not made to fail.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lanternpost_admin::Operator;
use lanternpost_wire::ClusterFile;
use parking_lot::Mutex;

use crate::nodes::{Reading, Servers};
use crate::schedule::Fault;

const POLL: Duration = Duration::from_millis(500);

/// The latest that each node has said of itself.
#[derive(Default)]
pub struct Remote(Vec<Arc<Mutex<(Reading, u64)>>>);

impl Remote {
    /// Starts asking each node what it uses. A thread each, so that a silent node delays no other's reading.
    pub fn meter(cluster: &ClusterFile, operator_dir: &Path) -> Result<Self> {
        let operator = Arc::new(Operator::open(operator_dir)?);
        let meters = cluster.nodes.iter().map(|node| {
            let latest = Arc::<Mutex<(Reading, u64)>>::default();
            let (operator, addr, shared) =
                (operator.clone(), node.addr.clone(), Arc::downgrade(&latest));
            std::thread::spawn(move || {
                let mut last_cpu_s = 0.0;
                while let Some(latest) = shared.upgrade() {
                    if let Ok(report) = operator.report(&addr) {
                        let (reading, stored_bytes) = &mut *latest.lock();
                        // A restarted node counts from 0 again.
                        reading.cpu_s += if report.cpu_s < last_cpu_s {
                            report.cpu_s
                        } else {
                            report.cpu_s - last_cpu_s
                        };
                        reading.memory_bytes = report.memory_bytes;
                        reading.peak_memory_bytes =
                            reading.peak_memory_bytes.max(report.peak_memory_bytes);
                        (last_cpu_s, *stored_bytes) = (report.cpu_s, report.stored_bytes);
                    }
                    std::thread::sleep(POLL);
                }
            });
            latest
        });
        Ok(Self(meters.collect()))
    }
}

impl Servers for Remote {
    fn read(&mut self) -> Vec<Reading> {
        self.0.iter().map(|latest| latest.lock().0).collect()
    }

    fn stored_bytes(&mut self) -> Vec<u64> {
        self.0.iter().map(|latest| latest.lock().1).collect()
    }

    fn begin(&mut self, _: &Fault, _: &[usize]) -> Result<bool> {
        Ok(false)
    }

    fn end(&mut self, _: &Fault, _: &[usize], _: &[(Fault, Vec<usize>)]) -> Result<()> {
        Ok(())
    }
}
