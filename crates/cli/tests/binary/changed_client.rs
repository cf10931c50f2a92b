//! What a thief's changed client writes into an account's settings does no lasting harm.

use anyhow::{Result, ensure};
use lanternpost::stage::{Home, Stage};
use lanternpost_client::{AccountId, ChatId, Client, Content, Options, SendStatus, Stance};
use lanternpost_wire::to_bytes;

use crate::{World, numbered, send_all, world};

/// The numbers of the variants of the app's notes.
const SETTING: u8 = 2;
const READ: u8 = 0;
const PERSON: u8 = 2;
const STRANGER: u8 = 0;
const VERIFIED: u8 = 2;
const BLOCKED: u8 = 3;

async fn stolen_device(stage: &Stage, alice: &Home) -> Result<Client> {
    let cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    let thief = Client::open(Options::memory(cluster), |_| {})?;
    let offer = thief.link("alice", "phone").await?;
    alice.run(&["device", "approve", &offer.code])?.done()?;
    thief.joined().await?;
    thief.sync().await?;
    Ok(thief)
}

async fn set(thief: &Client, chat: &str, person: (AccountId, &str, u8)) -> Result<()> {
    save(thief, chat, to_bytes(&(SETTING, PERSON, person))).await
}

async fn save(thief: &Client, chat: &str, bytes: Vec<u8>) -> Result<()> {
    let content = Content::App { kind: Content::FIRST_APP_KIND, bytes };
    let status = thief.send(chat.parse()?, content).await?.status;
    ensure!(status == SendStatus::Saved, "{status:?}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thiefs_blocks_and_false_names_can_be_undone_after_a_recovery() -> Result<()> {
    let World { stage, alice, bob, shares } = world()?;
    let before = numbered("before", 50);
    send_all(&bob, "@alice", &before)?;
    let thief = stolen_device(&stage, &alice).await?;
    let (real, own) = (thief.contact("bob").await?.account, thief.contact("alice").await?.account);
    set(&thief, "@alice", (real, "bob", BLOCKED)).await?;
    set(&thief, "@alice", (AccountId([1; 32]), "bob", STRANGER)).await?;
    set(&thief, "@alice", (AccountId([2; 32]), "bob", VERIFIED)).await?;
    set(&thief, "@alice", (own, "alice", BLOCKED)).await?;
    // Its place in a longer chat would outrank whatever the owner says next.
    set(&thief, "@bob", (real, "bob", BLOCKED)).await?;

    let (recovered, ran) = stage.join("recovered", &["recover"], &shares[..2].join("\n"))?;
    ran.done()?;
    recovered.run(&["unblock", "bob"])?.done()?;
    assert_eq!(recovered.texts(&["history", "@bob"])?, before);
    recovered.run(&["contact", "remove", "bob"])?.done()?;
    recovered.send("@bob", "mine")?;
    assert_eq!(recovered.texts(&["history", "@bob", "--last", "1"])?, ["mine"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_a_thief_told_only_the_cluster_of_ends_with_its_removal() -> Result<()> {
    for is_recovered in [false, true] {
        let World { stage, alice, bob, shares } = world()?;
        let thief = stolen_device(&stage, &alice).await?;
        // These come first, and fill more than one answer.
        for number in 0..130 {
            let mut other = AccountId([0; 32]);
            other.0[31] = number;
            thief.set_stance(other, Stance::Blocked).await?;
        }
        thief.set_stance(thief.contact("bob").await?.account, Stance::Blocked).await?;
        bob.send("@alice", "before")?;
        let owner = if is_recovered {
            let (recovered, ran) = stage.join("heir", &["recover"], &shares[..2].join("\n"))?;
            ran.done().map(|_| recovered)?
        } else {
            let stolen = thief.status().await?.device.to_string();
            alice.run(&["device", "remove", &stolen])?.done().map(|_| alice)?
        };
        bob.send("@alice", "after")?;
        let shown = owner.texts(&["sync"])?;
        assert_eq!(shown.last().map(String::as_str), Some("after"));
        assert_eq!(owner.texts(&["history", "@bob"])?, ["before", "after"]);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_goes_to_a_name_that_is_saved_for_another_account() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    // As if the verified bob had been lost in a restore, and this one had taken his name.
    let other = stolen_device(&stage, &alice).await?;
    set(&other, "@alice", (AccountId([2; 32]), "bob", VERIFIED)).await?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    let club = laptop.run(&["group", "create", "club", "@alice"])?.done()?;
    let id = bob.send("@alice", "it is me")?;
    for args in [
        &["send", "@Bob", "secret"][..],
        &["reply", "@bob", &id, "secret"],
        &["group", "create", "secret", "@bob"],
        &["group", "add", club.field("chat")?, "bob"],
    ] {
        let ran = laptop.run(args)?;
        assert!(ran.code == 3 && ran.stderr.contains("different account"), "{args:?}: {ran:?}");
    }
    assert_eq!(bob.run(&["chats"])?.done()?.column("title"), ["@alice"]);
    assert!(bob.texts(&["sync"])?.is_empty());
    assert!(laptop.run(&["sync"])?.done()?.field("from")?.starts_with("bob#"));
    let again = bob.run(&["reply", "@alice", &id, "really"])?.done()?;
    bob.run(&["react", "@alice", again.field("id")?, "👍"])?.done()?;
    let (reply, chats) =
        (laptop.run(&["history", "@bob"])?.done()?, laptop.run(&["chats"])?.done()?);
    let (reply, chat) = (reply.last()?, chats.lines.iter().find(|it| it["last"].is_object()));
    let last = chat.map(|chat| &chat["last"]);
    for it in [Some(&reply["reply_to"]), Some(&reply["reactions"][0]), last] {
        assert!(
            it.and_then(|it| it["from"].as_str()).is_some_and(|it| it.starts_with("bob#")),
            "{it:?}"
        );
    }
    let (following, _owner) =
        (laptop.spawn(&["receipts", "@bob", "--follow"])?, crate::watch(&bob)?);
    following.until(|line| line["current"] == true)?;
    bob.run(&["typing", "@alice"])?.done()?;
    let heard = following.until(|line| line["typing"][0].is_string())?.pop().unwrap_or_default();
    assert!(heard["typing"][0].as_str().is_some_and(|it| it.starts_with("bob#")), "{heard}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn nothing_goes_to_a_new_name_while_the_contacts_are_out_of_reach() -> Result<()> {
    let World { mut stage, alice, bob, .. } = world()?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    // The laptop learns whom the cluster calls bob, and then sleeps through the saving of another.
    laptop.run(&["history", "@bob"])?.done()?;
    let other = stolen_device(&stage, &alice).await?;
    set(&other, "@alice", (AccountId([2; 32]), "bob", VERIFIED)).await?;
    stage.cluster.kill_together(&[0, 1, 2])?;
    let mut sending = laptop.spawn(&["send", "@bob", "--lines", "--timeout", "2"])?;
    sending.write("during\n")?;
    let lines = sending.until(|line| line.get("status").is_some())?;
    assert!(lines.iter().any(|line| line["code"] == "unavailable"), "{lines:?}");
    stage.cluster.restart_all()?;
    laptop.run(&["sync", "--timeout", "60"])?.done()?;
    sending.write("after\n")?;
    assert_eq!(sending.finish()?.code, 3);
    assert!(bob.texts(&["sync", "--timeout", "60"])?.is_empty());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_thiefs_read_mark_does_not_cover_later_messages() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    bob.send("@alice", "before")?;
    let thief = stolen_device(&stage, &alice).await?;
    let chat = thief.chat_info("@bob".parse()?).await?.chat;
    save(&thief, "@alice", to_bytes(&(SETTING, READ, chat, (1u64 << 40) - 1))).await?;
    let unread =
        || Ok::<_, anyhow::Error>(alice.run(&["chats"])?.done()?.last()?["unread"].clone());
    assert_eq!(unread()?, 0);
    bob.send("@alice", "after")?;
    assert_eq!(unread()?, 1);
    alice.run(&["read", "@bob"])?.done()?;
    assert_eq!(unread()?, 0);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_block_that_a_thief_ended_only_at_the_cluster_is_back_after_its_removal() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    alice.run(&["block", "bob"])?.done()?;
    // A program on the library hides nothing, so it shows what the cluster lets through.
    let program = stolen_device(&stage, &alice).await?;
    let thief = stolen_device(&stage, &alice).await?;
    let (own, other) = (thief.contact("alice").await?.account, thief.contact("bob").await?.account);
    thief.set_stance(other, Stance::Known).await?;
    alice.run(&["device", "remove", &thief.status().await?.device.to_string()])?.done()?;
    alice.run(&["sync"])?.done()?;
    bob.send("@alice", "muted")?;
    let is_fetched = async || {
        program.sync().await?;
        let direct = ChatId::direct(&own, &other);
        anyhow::Ok(program.chats().await?.iter().any(|it| it.chat == direct))
    };
    assert!(!is_fetched().await?, "the blocked account is not muted");
    alice.run(&["unblock", "bob"])?.done()?;
    assert!(is_fetched().await?);
    Ok(())
}
