//! People who chat while something happens to their cluster.

use std::sync::Arc;

use anyhow::Result;
use lanternpost_client::Failover;
use lanternpost_wire::ClusterFile;
use tokio::task::JoinHandle;

use crate::Micros;
use crate::driver::{self, Crowd};
use crate::fleet::Fleet;
use crate::nodes::{Reading, Servers};
use crate::record::Record;
use crate::report::{Report, Spread};
use crate::scenario::{Findings, Scale};
use crate::schedule::{Fault, Schedule};
use crate::workload::Workload;

/// A run that has been set up.
pub(super) struct Load {
    pub crowd: Arc<Crowd>,
    fleet: Fleet,
}

/// One whose calm phase is over.
pub(super) struct Playing {
    crowd: Arc<Crowd>,
    record: JoinHandle<Result<Record>>,
}

/// The delivery times before something happened, and while it did.
pub(super) struct Cost {
    pub calm: Spread,
    pub during: Spread,
}

impl Load {
    pub async fn set_up(cluster: &ClusterFile, Scale(scale): Scale) -> Result<Self> {
        let mut workload = Workload::parse(include_str!("load.toml"), None)?;
        workload.phases.iter_mut().for_each(|it| it.secs *= (100.0 * scale).clamp(0.2, 1.0));
        let (mut fleet, options) =
            (Fleet::solo(), |_| driver::device_options(cluster, Failover::Standby));
        let crowd =
            Crowd::new(Schedule::of(&workload), Default::default(), &mut fleet, options).await?;
        crowd.set_up(&mut fleet).await?;
        Ok(Self { crowd, fleet })
    }

    pub async fn play_calm(self) -> Result<Playing> {
        let Self { crowd, mut fleet } = self;
        crowd.start(&mut fleet, None).await?;
        let own = crowd.clone();
        let record = tokio::spawn(async move {
            driver::conclude(&own, &mut fleet, &mut Unwatched, own.play()).await
        });
        crowd.stage.clock.sleep_until(crowd.stage.schedule.phase_ends_us[1]).await;
        Ok(Playing { crowd, record })
    }
}

impl Playing {
    pub async fn last_phase_ends(&self) {
        self.crowd.stage.clock.sleep_until(self.crowd.stage.schedule.phase_ends_us[2]).await;
    }

    /// What has happened since the calm phase ends now.
    pub async fn end(self, found: &mut Findings) -> Result<Cost> {
        let (ends_us, now_us): (&[Micros], _) =
            (&self.crowd.stage.schedule.phase_ends_us, self.crowd.stage.clock.now_us());
        let record = self.record.await??;
        found.check_record(&record);
        let report = Report::of(&record);
        found.check("the generator keeps up", !report.void);
        let between = |from_us, until_us| Spread::between(&report.deliveries, from_us, until_us);
        Ok(Cost { calm: between(ends_us[0], ends_us[1]), during: between(ends_us[1], now_us) })
    }
}

/// The scenario looks after the nodes itself.
struct Unwatched;

impl Servers for Unwatched {
    fn read(&mut self) -> Vec<Reading> {
        Vec::new()
    }

    fn stored_bytes(&mut self) -> Vec<u64> {
        Vec::new()
    }

    fn begin(&mut self, _: &Fault, _: &[usize]) -> Result<bool> {
        Ok(false)
    }

    fn end(&mut self, _: &Fault, _: &[usize], _: &[(Fault, Vec<usize>)]) -> Result<()> {
        Ok(())
    }
}
