//! What the drain makes of what arrives after some of an account's devices have caught up.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use lanternpost_lab::check::check;
use lanternpost_lab::driver::{Crowd, device_options, shaping};
use lanternpost_lab::fleet::Fleet;
use lanternpost_lab::nodes::Local;
use lanternpost_lab::record::Record;
use lanternpost_lab::schedule::{Message, Schedule};
use lanternpost_lab::workload::Workload;

const PATIENCE: Duration = Duration::from_secs(60);
const ASLEEP: &str = "seed = 1\nscale = 1\nusers = 2\nonline_share = 0\ndevices = [[4, 4, 1]]\n\
    contacts = [[1, 1, 1]]\nmessage_bytes = [[1, 9, 1]]\n[[phase]]\nsecs = 1\nrate = 0\n";

/// A node, and a crowd whose phases are over.
async fn played(fleet: &mut Fleet) -> Result<(Local, Arc<Crowd>)> {
    let program = Path::new(env!("CARGO_BIN_EXE_lanternpost-lab"));
    let nodes = tokio::task::block_in_place(|| Local::start(program, None, 1, |_| {}))?;
    let workload = Workload::parse(ASLEEP, None)?;
    let options = |_| device_options(&nodes.file, Default::default());
    let mut schedule = Schedule::of(&workload);
    schedule.messages.push(Message { device: 1, chat: 0, bytes: 9, hot: false });
    let crowd = Crowd::new(schedule, shaping(&workload), fleet, options).await?;
    crowd.set_up(fleet).await?;
    crowd.start(fleet, None).await?;
    crowd.play().await?;
    Ok((nodes, crowd))
}

/// Drains, and runs `meanwhile` once device 0 has had its turn and before device 3 ends its own.
async fn drain_around(meanwhile: impl AsyncFnOnce(&Crowd) -> Result<()>) -> Result<Record> {
    let fleet = &mut Fleet::solo();
    let (_nodes, crowd) = played(fleet).await?;

    // The drain takes the devices in order, and can't get past the last while that is cut off.
    let [rotating, third, last] = [1, 2, 3].map(|device| crowd.puppet(device));
    let _hold = rotating.hold();
    let client = rotating.client.with_timeout(PATIENCE);
    client.rotate().await?;
    let epoch = client.status().await?.epoch;
    last.client.cut_off(true);
    let meanwhile = async {
        while third.client.local_status().await?.epoch < epoch {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        meanwhile(&crowd).await?;
        last.client.cut_off(false);
        Ok(())
    };
    tokio::try_join!(crowd.drain(fleet), meanwhile)?;
    crowd.finish(fleet).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotation_that_arrives_during_the_drain_is_no_divergence() -> Result<()> {
    let record = drain_around(async |crowd| {
        crowd.puppet(1).client.with_timeout(PATIENCE).rotate().await?;
        Ok(())
    })
    .await?;
    assert!(record.comparisons.iter().any(|it| it.user == 0 && it.states.len() == 4));
    let verdict = check(&record);
    assert_eq!(verdict.total(), 0, "{verdict:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_message_that_a_device_shows_only_after_its_sync_is_missing() -> Result<()> {
    let record = drain_around(async |crowd| {
        let (stage, sender) = (&crowd.stage, crowd.puppet(1));
        sender.finished(sender.send(stage, 0, stage.clock.now_us())).await;
        crowd.puppet(0).client.with_timeout(PATIENCE).sync().await?;
        Ok(())
    })
    .await?;
    let verdict = format!("{:?}", check(&record));
    assert!(verdict.contains("Missing"), "{verdict}");
    assert!(record.devices.iter().any(|log| log.device == 0 && log.shows.is_empty()), "{verdict}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_device_that_never_catches_up_fails_the_run() -> Result<()> {
    let fleet = &mut Fleet::solo();
    let (_nodes, crowd) = played(fleet).await?;
    crowd.puppet(3).client.cut_off(true);
    crowd.drain_within(fleet, lanternpost_lab::SECOND_US).await?;
    let verdict = check(&crowd.finish(fleet).await?).to_string();
    let is_named = |line: &str| line.contains("user: 0,") && line.contains("the drain ended");
    assert!(verdict.lines().any(is_named), "{verdict}");
    Ok(())
}
