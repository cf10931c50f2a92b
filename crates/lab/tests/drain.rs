//! What the drain makes of an account that changes after some of its devices have caught up.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use lanternpost_lab::check::check;
use lanternpost_lab::driver::{Crowd, device_options, shaping};
use lanternpost_lab::fleet::Fleet;
use lanternpost_lab::nodes::Local;
use lanternpost_lab::schedule::Schedule;
use lanternpost_lab::workload::Workload;

const ASLEEP: &str = "seed = 1\nscale = 1\nusers = 2\nonline_share = 0\ndevices = [[4, 4, 1]]\n\
    contacts = [[1, 1, 1]]\nmessage_bytes = [[1, 9, 1]]\n[[phase]]\nsecs = 1\nrate = 0\n";

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_rotation_that_arrives_during_the_drain_is_no_divergence() -> Result<()> {
    let program = Path::new(env!("CARGO_BIN_EXE_lanternpost-lab"));
    let nodes = tokio::task::block_in_place(|| Local::start(program, None, 1, |_| {}))?;
    let (workload, fleet) = (Workload::parse(ASLEEP, None)?, &mut Fleet::solo());
    let options = |_| device_options(&nodes.file, Default::default());
    let crowd = Crowd::new(Schedule::of(&workload), shaping(&workload), fleet, options).await?;
    crowd.set_up(fleet).await?;
    crowd.start(fleet, None).await?;
    crowd.play().await?;

    // The drain takes the devices in order, and can't get past the last until the rotation is in.
    let [rotating, third, last] = [1, 2, 3].map(|device| crowd.puppet(device));
    let _hold = rotating.hold();
    let client = rotating.client.with_timeout(Duration::from_secs(60));
    client.rotate().await?;
    let epoch = client.status().await?.epoch;
    last.client.cut_off(true);
    let meanwhile = async {
        while third.client.local_status().await?.epoch < epoch {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        client.rotate().await?;
        last.client.cut_off(false);
        Ok(())
    };
    tokio::try_join!(crowd.drain(fleet), meanwhile)?;

    let record = crowd.finish(fleet).await?;
    assert!(record.comparisons.iter().any(|it| it.user == 0 && it.states.len() == 4));
    let verdict = check(&record);
    assert_eq!(verdict.total(), 0, "{verdict:?}");
    Ok(())
}
