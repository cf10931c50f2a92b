//! Replacing shares, and who keeps which.

use std::fs::{self, File};

use anyhow::Result;
use lanternpost::stage::{Home, Ran};
use lanternpost_client::{Client, Content, Options, SendStatus};
use lanternpost_crypto::RecoverySecret;
use lanternpost_wire::to_bytes;

use crate::{World, world};

fn shares_of(ran: Ran) -> Result<Vec<String>> {
    Ok(serde_json::from_value(ran.done()?.last()?["shares"].clone())?)
}

#[test]
fn a_replacement_keeps_the_quorum_unless_another_is_asked_for() -> Result<()> {
    let World { stage, .. } = world()?;
    let (carol, ran) = stage.join("carol", &["signup", "carol", "--recovery", "3/7"], "")?;
    let (tablet, mut shares) = (stage.link("carol", "tablet", &[&carol])?, shares_of(ran)?);
    for (asked, need, of) in [(&[][..], 3, 7), (&["--recovery", "2/4"], 2, 4), (&[], 2, 4)] {
        let replace = [&["shares", "replace"], asked].concat();
        let ran = tablet.run_with(&replace, &shares[..3].join("\n"))?;
        assert_eq!(ran.last()?["need"], need);
        shares = shares_of(ran)?;
        assert_eq!(shares.len(), of);
    }
    Ok(())
}

#[test]
fn a_friend_gets_one_share_of_a_set_and_both_hear_when_it_is_replaced() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let tablet = stage.link("alice", "tablet", &[&alice])?;
    let entrust = |home: &Home, share: &str| home.run_with(&["shares", "entrust", "@bob"], share);
    let states = || -> Result<_> {
        let held = bob.run(&["shares", "held"])?.done()?;
        let given = tablet.run(&["shares", "entrusted"])?.done()?;
        assert_eq!(given.column("to"), ["bob"]);
        Ok(format!(
            "{} {} {}",
            given.last()?["number"],
            given.field("state")?,
            held.field("state")?
        ))
    };
    entrust(&alice, &shares[1])?.done()?;
    let second = entrust(&tablet, &shares[2])?;
    assert!(second.code == 3 && second.stderr.contains("already keeps"), "{second:?}");
    entrust(&tablet, &shares[1])?.done()?;
    assert_eq!(states()?, "2 in_force in_force");

    let replaced = alice.run_with(&["shares", "replace"], &shares.join("\n"))?;
    assert!(replaced.stderr.contains("@bob no longer works"), "{replaced:?}");
    assert_eq!(states()?, "2 replaced replaced");
    assert_eq!(bob.run(&["shares", "reveal", "@alice"])?.done()?.field("state")?, "replaced");
    entrust(&alice, &shares_of(replaced)?[2])?.done()?;
    assert_eq!(states()?, "3 in_force in_force");
    Ok(())
}

#[test]
fn old_shares_work_until_the_new_ones_are_printed_and_in_the_kit() -> Result<()> {
    let World { stage, alice, shares, .. } = world()?;
    let (old, replace) = (stage.home("old.txt").dir, ["shares", "replace"]);
    fs::write(&old, shares.join("\n"))?;
    let (mut unheard, full) = (alice.command(), File::options().write(true).open("/dev/full")?);
    assert!(!unheard.args(replace).stdin(File::open(old)?).stdout(full).output()?.status.success());
    // A path that ends in a slash fails as late as a full disk does.
    let kit = format!("{}/", stage.home("kit").dir.display());
    let ran = alice.run_with(&[&replace[..], &["--kit", &kit]].concat(), &shares.join("\n"))?;
    assert!(ran.code == 1 && ran.lines.is_empty(), "{ran:?}");
    stage.join("heir", &["recover"], &shares.join("\n"))?.1.done().map(drop)
}

#[test]
fn a_sign_up_whose_kit_was_not_written_fails_and_keeps_the_shares() -> Result<()> {
    let World { stage, .. } = world()?;
    let kit = stage.home("kit").dir.display().to_string();
    let sign_up = |kit: &str| stage.join("carol", &["signup", "carol", "--kit", kit], "");
    assert_eq!(sign_up(&format!("{kit}/"))?.1.code, 1);
    sign_up(&kit)?.1.done()?;
    stage.join("heir", &["recover"], &fs::read_to_string(kit)?)?.1.done().map(drop)
}

#[test]
fn a_sign_up_that_stopped_after_its_kit_ends_when_it_is_repeated_and_leaves_no_draft() -> Result<()>
{
    let World { stage, .. } = world()?;
    let (carol, cluster) = (stage.home("carol"), stage.cluster.cluster_file());
    let (kit, draft) = (stage.home("kit").dir, stage.home(".tmpAbC123").dir);
    let (cluster, path) = (cluster.to_string_lossy(), kit.to_string_lossy());
    let sign_up = |name| ["signup", name, "--cluster", &cluster, "--kit", &path];
    let full = File::options().write(true).open("/dev/full")?;
    assert!(!carol.command().args(sign_up("carol")).stdout(full).output()?.status.success());
    fs::copy(&kit, &draft)?;
    carol.run(&sign_up("carol"))?.done()?;
    assert!(!draft.exists());
    let other = stage.home("dana").run(&sign_up("dana"))?;
    assert!(other.stderr.contains("it exists") && !other.stderr.contains("was made"), "{other:?}");
    stage.join("heir", &["recover"], &fs::read_to_string(&kit)?)?.1.done().map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_that_a_thief_sends_takes_a_share_from_a_friend() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let (carol, _) = stage.sign_up("carol", "carol")?;
    let stolen = async |name: &str, home: &Home| -> Result<Client> {
        let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
        let thief = Client::open(Options::memory(cluster), |_| {})?;
        home.run(&["device", "approve", &thief.link(name, "phone").await?.code])?.done()?;
        thief.joined().await?;
        thief.sync().await?;
        Ok(thief)
    };
    let send = async |thief: &Client, chat: &str, bytes| -> Result<()> {
        let note = Content::App { kind: Content::FIRST_APP_KIND, bytes };
        assert_eq!(thief.send(chat.parse()?, note).await?.status, SendStatus::Saved);
        Ok(())
    };
    // The numbers are those of the app's `Note::Share`, `Note::Kept` and `Kept::Share`.
    let (thief, bobs_thief) = (stolen("alice", &alice).await?, stolen("bob", &bob).await?);
    let owner = thief.contact("alice").await?.account;
    let pinned = [(1u8, owner, "alice", u64::MAX, b"junk".to_vec(), u64::MAX)].to_vec();
    send(&bobs_thief, "@bob", to_bytes(&(4u8, pinned))).await?;
    let other = RecoverySecret::generate(&mut rand::rng()).split(2, 3, &mut rand::rng())?;
    for (name, share) in ["@bob", "@carol"].into_iter().zip(&shares) {
        alice.run_with(&["shares", "entrust", name], share)?.done()?;
        let keeper = thief.contact(name).await?.account;
        for words in ["nothing".to_owned(), other[0].clone()] {
            let sealed = thief.seal_for(name, words.into()).await?;
            send(&thief, name, to_bytes(&(3u8, keeper, sealed.to_vec()))).await?;
        }
    }
    // Enough messages follow for bob's index to be saved, while carol's stays in memory.
    let filler = vec!["filler"; 300].join("\n");
    alice.run_with(&["send", "@bob", "--lines"], &filler)?.done()?;
    assert_eq!(bob.run(&["shares", "held"])?.done()?.column("from"), ["alice"]);

    let mut revealed = Vec::new();
    for (keeper, share) in [&bob, &carol].into_iter().zip(&shares) {
        let kept = keeper.run(&["shares", "reveal", "@alice"])?.done()?.column("share");
        assert_eq!(kept, [share.clone(), other[0].clone()]);
        revealed.extend(kept);
    }
    stage.join("heir", &["recover"], &revealed.join("\n"))?.1.done().map(drop)
}

#[test]
fn a_repeated_replacement_prints_the_same_shares_only_for_the_same_quorum() -> Result<()> {
    let World { stage, alice, shares, .. } = world()?;
    let old = stage.home("old.txt").dir;
    fs::write(&old, shares.join("\n"))?;
    // It writes its kit, and stops when it can't print.
    let give_up = |name: &str| -> Result<String> {
        let (kit, full) = (stage.home(name).dir, File::options().write(true).open("/dev/full")?);
        let mut replace = alice.command();
        replace.args(["shares", "replace", "--recovery", "1/1", "--kit"]).arg(&kit);
        assert!(!replace.stdin(File::open(&old)?).stdout(full).output()?.status.success());
        Ok(fs::read_to_string(kit)?)
    };
    let discarded = give_up("first")?;
    assert_eq!(give_up("second")?, discarded);
    alice.run_with(&["shares", "replace", "--recovery", "3/5"], &shares.join("\n"))?.done()?;
    assert_ne!(stage.join("finder", &["recover"], &discarded)?.1.code, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn shares_that_are_in_force_are_not_printed_again_for_another_quorum() -> Result<()> {
    let World { stage, alice, shares, .. } = world()?;
    let (old, kit) = (stage.home("old.txt").dir, stage.home("kit").dir);
    fs::write(&old, shares.join("\n"))?;
    let (mut first, full) = (alice.command(), File::options().write(true).open("/dev/full")?);
    first.args(["shares", "replace", "--recovery", "1/1", "--kit"]).arg(&kit);
    assert!(!first.stdin(File::open(&old)?).stdout(full).output()?.status.success());
    // As if that attempt had gone on, and died once its shares were in force.
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let other = Client::open(Options::memory(cluster), |_| {})?;
    alice.run(&["device", "approve", &other.link("alice", "phone").await?.code])?.done()?;
    other.joined().await?;
    other.install_shares(shares.clone(), vec![fs::read_to_string(&kit)?]).await?;

    let repeat =
        |quorum| alice.run_with(&["shares", "replace", "--recovery", quorum], &shares.join("\n"));
    let stricter = repeat("3/5")?;
    assert!(stricter.code == 1 && stricter.stderr.contains("--recovery 1/1"), "{stricter:?}");
    let (printed, saved) = (shares_of(repeat("1/1")?)?.join("\n"), fs::read_to_string(&kit)?);
    let [printed, saved] = [printed, saved].map(|it| RecoverySecret::from_shares(&it));
    assert_eq!(printed?.seed(), saved?.seed());
    Ok(())
}
