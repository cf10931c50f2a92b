//! A line that goes silent, or is only slow, under a device which someone looks at.

use std::cell::RefCell;
use std::rc::Rc;

use lanternpost_sim::{Frame, Verdict, World};
use serde_json::json;

use crate::stage::{Stage, start};

#[tokio::test(start_paused = true)]
async fn an_idle_watch_hears_two_dozen_frames_a_minute_and_sends_none_but_its_standbys_ping() {
    let mut world = World::new(1, 3);
    let ada = world.sign_up("ada").0;
    let mut stage = Stage::new(world);
    let watch = start(&stage.open(ada), json!({"watch": {}}));
    stage.run_for(20_000).await;
    let counts = Rc::new(RefCell::new([0, 0]));
    let counted = counts.clone();
    stage.world.filter(move |_, frame| {
        counted.borrow_mut()[usize::from(matches!(frame, Frame::Down(..)))] += 1;
        Verdict::Pass
    });
    stage.run_for(60_000).await;
    assert_eq!((counts.take(), watch.count("event", "offline")), ([1, 25], 0));
}

#[tokio::test(start_paused = true)]
async fn a_watch_says_within_5_s_that_its_line_is_silent() {
    for seed in 0..20 {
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

#[tokio::test(start_paused = true)]
async fn a_watch_prints_a_burst_as_it_passes_a_slow_line_and_stays_online() {
    let mut world = World::new(1, 3);
    let [ada, bob] = ["ada", "bob"].map(|name| world.sign_up(name).0);
    world.say(ada, "@bob", "hello");
    world.sync(bob);
    let mut stage = Stage::new(world);
    let watch = start(&stage.open(ada), json!({"watch": {}}));
    stage.run_for(5_000).await;
    stage.world.set_line(ada, [100_000, 10_000]);
    let text = "x".repeat(500);
    (0..200).for_each(|_| _ = stage.world.start_send(bob, "@ada", &text));
    assert!(stage.run_until(3_000, |_| watch.count("text", &text) >= 10).await, "it waits");
    assert!(stage.run_until(30_000, |_| watch.count("text", &text) == 200).await);
    assert_eq!(watch.count("event", "offline"), 0);
}
