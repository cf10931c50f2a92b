//! Open bugs of the app's own rules, which the simulator does not run. No test here has a fault or a wait.

use anyhow::Result;

use crate::{World, world};

/// Plays a story, since a test that is to panic can return no error.
fn play(story: impl FnOnce(World) -> Result<()>) {
    world().and_then(story).expect("every command succeeds");
}
