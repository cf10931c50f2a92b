//! A line that goes silent under a device which someone looks at.

use lanternpost_sim::{Verdict, World};
use serde_json::json;

use crate::stage::{Stage, start};

#[tokio::test(start_paused = true)]
async fn a_watch_says_within_5_s_that_its_line_is_silent() {
    for seed in 0..6 {
        let mut world = World::new(seed, 3);
        let ada = world.sign_up("ada").0;
        let mut stage = Stage::new(world);
        let watch = start(&stage.open(ada), json!({"watch": {}}));
        stage.run_for(20_000 + 130 * seed).await;
        assert_eq!([watch.count("event", "ready"), watch.count("event", "offline")], [1, 0]);
        stage.world.filter(|_, _| Verdict::Drop);
        let is_told = stage.run_until(5_000, |_| watch.count("event", "offline") == 1).await;
        assert!(is_told, "seed {seed}");
    }
}
