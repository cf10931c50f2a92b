//! A population of circles, which is made once in a cluster and serves every later run there.
//!
//! Its names, keys and ids all follow from the workload, so nothing about it is kept outside the cluster.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use futures_util::{StreamExt, TryStreamExt, stream};
use lanternpost_wire::{ClusterFile, Denial, Request};

use super::{Founder, Line, Seed, make};
use crate::fleet::Fleet;
use crate::schedule::Schedule;
use crate::workload::Workload;

/// The most connections over which one circle is made.
const LINES: usize = 32;

/// Makes this generator's share of the circles that the cluster lacks.
pub async fn complete(workload: &Workload, cluster: &ClusterFile, fleet: &Fleet) -> Result<()> {
    let (began, cluster) = (Instant::now(), Arc::new(cluster.clone()));
    let own = Vec::from_iter((0..workload.circle_count()).filter(|&circle| fleet.owns(circle)));
    let at_once = fleet.pace.lines.div_ceil(LINES);
    let lines = fleet.pace.lines / at_once;
    let tasks = own.iter().map(|&circle| {
        let task = tokio::spawn(complete_one(cluster.clone(), lines, workload.circle(circle)));
        async move { task.await?.with_context(|| format!("while making circle {circle}")) }
    });
    let (mut tasks, mut made) = (stream::iter(tasks).buffer_unordered(at_once), 0_usize);
    while let Some(is_new) = tasks.try_next().await? {
        made += usize::from(is_new);
        if is_new && made.is_multiple_of(32) {
            tracing::info!("{made} circles of at most {}", own.len());
        }
    }
    if !own.is_empty() {
        tracing::info!(
            "{made} circles made and {} found in {:.1?}",
            own.len() - made,
            began.elapsed()
        );
    }
    Ok(())
}

/// Says whether the circle had to be made. One more account, which comes last, marks it as whole.
async fn complete_one(cluster: Arc<ClusterFile>, lines: usize, circle: Workload) -> Result<bool> {
    let (seed, mut line) = (Seed(circle.seed as u64), Line::new(cluster.clone()));
    let name = seed.name(circle.users);
    let (mark, ..) = Founder::write_journal(&name, 1)?;
    match line.call(mark.caller(), Request::Facts { account: mark.account, after: 0 }).await {
        Ok(_) => return Ok(false),
        Err(error) if error.is::<Denial>() => {}
        Err(error) => return Err(error),
    }
    make(&cluster, lines, seed, Arc::new(Schedule::of(&circle))).await?;
    Founder::enrol(&mut line, &name, 1).await?;
    Ok(true)
}
