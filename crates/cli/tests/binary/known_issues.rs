//! Open bugs of the app's own rules, which the simulator does not run. No test here has a fault or a wait.

use anyhow::Result;

use crate::{World, world};

/// Plays a story, since a test that is to panic can return no error.
fn play(story: impl FnOnce(World) -> Result<()>) {
    world().and_then(story).expect("every command succeeds");
}

#[test]
#[should_panic(expected = "the chat stays muted in silence")]
fn known_issue_a_thiefs_mute_ends_with_its_removal_or_is_named() {
    play(|World { stage, alice, .. }| {
        let stolen = stage.link("alice", "stolen", &[&alice])?;
        alice.send("@bob", "hello")?;
        stolen.run(&["sync"])?.done()?;
        stolen.run(&["mute", "@bob"])?.done()?;
        let removal = alice.run(&["device", "remove", "stolen"])?.done()?;
        let said = format!("{removal:?} {:?}", alice.run(&["sync"])?.done()?);
        let is_muted = alice.run(&["chats"])?.done()?.last()?["muted"] == true;
        assert!(!is_muted || said.contains("muted"), "the chat stays muted in silence");
        Ok(())
    });
}
