//! Display names and pictures: who gets them, and what a changed client can do with them.

use anyhow::Result;
use lanternpost::stage::Home;
use lanternpost_client::{Client, Content, Options};
use lanternpost_wire::to_bytes;

use crate::restore::restore_after;
use crate::{World, world};

const PHOTO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../client/tests/images/place.jpg");
/// The number of the variant of the app's notes.
const PROFILE: u8 = 7;

/// Someone's display name as `home` knows it, and whether it shows their picture.
fn seen(home: &Home, name: &str) -> Result<(String, bool)> {
    let line = home.run(&["profile", "show", name])?.done()?.last()?.clone();
    Ok((line["display_name"].as_str().unwrap_or_default().into(), line["picture"].is_string()))
}

#[test]
fn a_profile_goes_where_its_account_writes_and_outlasts_recoveries() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let (carol, carols_shares) = stage.sign_up("carol", "carol")?;
    alice.send("@bob", "hello")?;
    carol.send("@alice", "unanswered")?;
    alice.run(&["profile", "set", "--name", " 山田  Alice\n", "--picture", PHOTO])?.done()?;
    let full = ("山田 Alice".to_owned(), true);
    assert_eq!(seen(&carol, "alice")?, (String::new(), false));
    assert_eq!(seen(&bob, "alice")?, (full.0.clone(), false));
    assert!(bob.run(&["requests"])?.done()?.last()?["display_name"].is_null());
    bob.run(&["accept", "@alice"])?.done()?;
    assert_eq!(seen(&bob, "alice")?, full);
    let chat = bob.run(&["chats"])?.done()?.last()?.clone();
    assert!(chat["display_name"] == full.0 && chat["unread"] == 1, "{chat}");
    assert_eq!(bob.run(&["sync"])?.done()?.column("from"), ["alice"]);

    let path = stage.home("copy.jpg").dir;
    bob.run(&["profile", "show", "@alice", "--picture-to", &path.to_string_lossy()])?.done()?;
    let has_exif = |bytes: &[u8]| bytes.windows(4).any(|it| it == b"Exif");
    let copy = std::fs::read(path)?;
    assert!(has_exif(&std::fs::read(PHOTO)?) && copy.starts_with(b"\xff\xd8") && !has_exif(&copy));

    let (heir, _) = stage.join("heir", &["recover"], &shares.join("\n"))?;
    assert_eq!(seen(&heir, "alice")?, full);
    heir.send("@carol", "answered")?;
    heir.run(&["sync"])?.done()?;
    let (carol, _) = stage.join("carol2", &["recover"], &carols_shares.join("\n"))?;
    assert_eq!(seen(&carol, "alice")?, full);

    heir.run(&["block", "carol"])?.done()?;
    heir.run(&["profile", "set", "--no-picture"])?.done()?;
    assert_eq!([seen(&bob, "alice")?, seen(&carol, "alice")?], [(full.0.clone(), false), full]);
    Ok(())
}

#[test]
fn a_group_gives_no_picture_to_someone_who_is_blocked() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    stage.sign_up("carol", "carol")?;
    alice.run(&["group", "create", "club", "bob", "carol"])?.done()?;
    alice.send("club", "hello")?;
    bob.run(&["contact", "add", "alice"])?.done()?;
    alice.run(&["block", "bob"])?.done()?;
    alice.run(&["profile", "set", "--name", "Alice", "--picture", PHOTO])?.done()?;
    assert_eq!(seen(&bob, "alice")?, ("Alice".into(), false));
    Ok(())
}

#[test]
fn a_profile_that_a_restore_lost_is_sent_again() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    alice.send("@bob", "hello")?;
    bob.run(&["accept", "@alice"])?.done()?;
    alice.run(&["profile", "set", "--name", "Old", "--picture", PHOTO])?.done()?;
    let change =
        || alice.run(&["profile", "set", "--name", "New", "--no-picture"])?.done().map(drop);
    let _nodes = restore_after(&mut stage, change)?;
    alice.send("@bob", "hello again")?;
    alice.run(&["sync"])?.done()?;
    assert_eq!(seen(&bob, "alice")?, ("New".into(), false));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_group_is_told_again_only_for_new_members_and_a_forged_profile_is_not_shown() -> Result<()>
{
    let World { stage, alice, bob, .. } = world()?;
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let eve = Client::open(Options::memory(cluster), |_| {})?;
    let (eves_home, _) = stage.sign_up("eve", "eve")?;
    eves_home.run(&["device", "approve", &eve.link("eve", "changed").await?.code])?.done()?;
    eve.joined().await?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    let club = alice.run(&["group", "create", "club", "@eve"])?.done()?.field("chat")?.to_owned();
    alice.run(&["profile", "set", "--name", "Алиса"])?.done()?;
    let told = async || {
        for home in [&alice, &laptop] {
            home.run(&["sync"])?.done()?;
        }
        eve.sync().await?;
        let all = eve.history(club.parse()?, 0, 99).await?;
        anyhow::Ok(all.iter().filter(|it| it.content.text().is_none()).count())
    };
    assert_eq!(told().await?, 0);
    for home in [&laptop, &alice] {
        home.send(&club, "hello")?;
        assert_eq!(told().await?, 1);
    }
    alice.run(&["group", "add", "club", "@bob"])?.done()?;
    alice.send(&club, "welcome")?;
    assert_eq!(told().await?, 2);
    assert_eq!(bob.run(&["history", &club])?.done()?.column("display_name"), ["Алиса"]);

    alice.run(&["contact", "add", "eve"])?.done()?;
    for (name, shown) in
        [("Eve", "Eve"), ("＠bob ✔", ""), ("\u{202e}Eve", "Eve"), ("\u{1b}[2J", "")]
    {
        let bytes = to_bytes(&(PROFILE, name, Some("<svg onload=alert(1)>"), [0u8; 32]));
        eve.send(club.parse()?, Content::App { kind: Content::FIRST_APP_KIND, bytes }).await?;
        assert_eq!(seen(&alice, "eve")?, (shown.into(), false));
    }
    Ok(())
}

#[test]
fn a_reaction_accepts_a_request_but_sends_no_profile() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run(&["profile", "set", "--name", "Alice"])?.done()?;
    let id = bob.send("@alice", "hello")?;
    alice.run(&["react", "@bob", &id])?.done()?;
    alice.run(&["react", "@bob", &id, "👎"])?.done()?;
    alice.run(&["sync"])?.done()?;
    // The store, and devices of 0.4.0, take it as accepted too.
    assert_eq!(alice.run(&["requests"])?.done()?.column("chat").len(), 0);
    assert_eq!(seen(&bob, "alice")?, (String::new(), false));
    Ok(())
}

#[test]
fn a_removed_profile_leaves_someone_who_was_away_once_they_share_any_chat() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    bob.run(&["contact", "add", "alice"])?.done()?;
    alice.run(&["group", "create", "club", "bob"])?.done()?;
    alice.send("club", "hello")?;
    alice.run(&["profile", "set", "--name", "Alice", "--picture", PHOTO])?.done()?;
    alice.run(&["group", "remove", "club", "bob"])?.done()?;
    alice.run(&["profile", "set", "--name", "", "--no-picture"])?.done()?;
    assert_eq!(seen(&bob, "alice")?, ("Alice".into(), true));
    alice.send("@bob", "hello again")?;
    alice.run(&["sync"])?.done()?;
    assert_eq!(seen(&bob, "alice")?, (String::new(), false));
    Ok(())
}
