//! Which group a name means.

use anyhow::Result;
use lanternpost::stage::Home;

use crate::{World, world};

fn create(home: &Home, title: &str) -> Result<String> {
    Ok(home.run(&["group", "create", title, "@alice"])?.done()?.field("chat")?.to_owned())
}

#[test]
fn a_name_never_sends_text_to_a_stranger_or_a_blocked_account_in_place_of_a_group() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (carol, pest) = (stage.sign_up("carol", "carol")?.0, stage.sign_up("pest", "pest")?.0);
    alice.run(&["block", "pest"])?.done()?;
    create(&pest, "work")?;
    assert!(alice.run(&["send", "work", "secret"])?.stderr.contains("no group is named"));
    let work = create(&bob, "work")?;
    alice.send(&work, "to my only group")?;

    let (twin, _) = (create(&carol, "Work")?, create(&carol, "wrok")?);
    alice.run(&["sync"])?.done()?;
    alice.send("work", "past a twin")?;
    let mistyped = alice.run(&["send", "wrok", "secret"])?;
    assert!(mistyped.code == 1 && mistyped.stderr.contains("request"), "{mistyped:?}");
    bob.run(&["group", "remove", &work, "@alice"])?.done()?;
    alice.run(&["sync"])?.done()?;
    assert_eq!(alice.run(&["send", "work", "secret"])?.code, 3);
    assert_eq!(bob.texts(&["sync"])?, ["to my only group", "past a twin"]);
    assert!(carol.texts(&["sync"])?.is_empty() && pest.texts(&["sync"])?.is_empty());

    alice.run(&["group", "leave", "wrok"])?.done()?;
    alice.run(&["accept", "work"])?.done()?;
    alice.send("work", "accepted")?;
    assert_eq!(carol.texts(&["history", &twin])?, ["accepted"]);
    Ok(())
}

#[test]
fn a_group_is_not_accepted_because_its_maker_has_left_it_to_the_user() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (maker, shares) = stage.sign_up("maker", "maker")?;
    let carol = stage.sign_up("carol", "carol")?.0;
    create(&alice, "home")?;
    maker.run(&["group", "create", "work", "@alice", "@carol"])?.done()?;
    crate::resign(&maker, &shares, &["group", "leave", "work"])?;
    alice.run(&["sync"])?.done()?;
    let refused = alice.run(&["send", "work", "secret"])?;
    assert!(refused.code == 1 && refused.stderr.contains("request"), "{refused:?}");
    alice.run(&["accept", "work"])?.done()?;
    alice.send("work", "accepted")?;
    assert_eq!(carol.texts(&["sync"])?, ["accepted"]);
    Ok(())
}

#[test]
fn two_welcome_groups_of_one_name_are_told_apart_by_id_only() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    let own = create(&alice, "E\u{301}quipe")?;
    alice.send("\u{e9}quipe", "in either form")?;
    alice.run(&["contact", "add", "bob"])?.done()?;
    create(&bob, "\u{c9}QUIPE")?;
    alice.run(&["sync"])?.done()?;
    let unclear = alice.run(&["send", "\u{e9}quipe", "which?"])?;
    assert!(unclear.code == 1 && unclear.stderr.contains(&own), "{unclear:?}");
    Ok(())
}

#[test]
fn nothing_that_a_stranger_does_makes_his_group_an_ordinary_chat() -> Result<()> {
    let World { stage, alice, .. } = world()?;
    let (pest, shares) = stage.sign_up("pest", "pest")?;
    stage.sign_up("carol", "carol")?;
    alice.run(&["contact", "add", "carol"])?.done()?;
    pest.run(&["group", "remove", &create(&pest, "removed")?, "@alice"])?.done()?;
    pest.run(&["group", "create", "handed on", "@carol", "@alice"])?.done()?;
    crate::resign(&pest, &shares, &["group", "leave", "handed on"])?;
    alice.run(&["group", "leave", &create(&pest, "declined")?])?.done()?;
    let mut requests = alice.run(&["requests"])?.done()?.column("title");
    requests.sort();
    assert_eq!(requests, ["handed on", "removed"]);
    alice.run(&["block", "pest"])?.done()?;
    assert!(alice.run(&["chats"])?.done()?.lines.is_empty());
    Ok(())
}

#[test]
fn a_name_that_a_newer_group_shares_is_unclear_before_a_sync_too() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run(&["contact", "add", "bob"])?.done()?;
    let old = create(&bob, "family")?;
    alice.run(&["sync"])?.done()?;
    create(&bob, "family")?;
    let unclear = alice.run(&["--timeout", "120", "send", "family", "which?"])?;
    assert!(unclear.code == 1 && unclear.stderr.contains(&old), "{unclear:?}");
    Ok(())
}

#[test]
fn a_block_of_whoever_added_the_user_hides_no_group_in_which_others_have_written() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let carol = stage.sign_up("carol", "carol")?.0;
    bob.run(&["group", "create", "club", "@alice", "@carol"])?.done()?;
    carol.run(&["accept", "club"])?.done()?;
    carol.send("club", "from carol")?;
    bob.send("club", "from bob")?;
    alice.run(&["block", "bob"])?.done()?;
    assert_eq!(alice.texts(&["history", "club"])?, ["from carol"]);
    assert_eq!(alice.run(&["requests"])?.done()?.field("title")?, "club");
    Ok(())
}

#[test]
fn a_muted_group_can_be_left_by_its_id() -> Result<()> {
    let World { stage: _stage, alice, bob, .. } = world()?;
    alice.run(&["block", "bob"])?.done()?;
    // The search for each races a sync, which does not find it.
    for number in 0..12 {
        let group = create(&bob, &format!("club {number}"))?;
        alice.run(&["--timeout", "120", "group", "leave", &group])?.done()?;
    }
    Ok(())
}

#[test]
fn a_persons_name_without_its_at_sign_does_not_send_to_someone_elses_group() -> Result<()> {
    let World { stage, alice, bob: _bob, .. } = world()?;
    let mal = stage.sign_up("mal", "mal")?.0;
    let is_refused = |name: &str| -> Result<()> {
        let group = create(&mal, name)?;
        let sent = alice.run(&["send", name, "door code"])?;
        assert!(sent.code == 1 && sent.stderr.contains(&group), "{sent:?}");
        Ok(())
    };
    // First it is a stranger's, and her only group. Then she knows its maker.
    alice.run(&["contact", "add", "bob"])?.done()?;
    is_refused("Bob")?;
    alice.send("@mal", "is the bike for sale?")?;
    is_refused("mal")?;
    is_refused("alice")?;

    create(&mal, "bikes")?;
    alice.send("bikes", "no person has this name")?;
    alice.run(&["accept", "bob"])?.done()?;
    alice.send("bob", "accepted")?;
    let got = mal.texts(&["sync"])?;
    assert_eq!(got, ["is the bike for sale?", "no person has this name", "accepted"]);
    Ok(())
}

#[test]
fn a_first_message_with_no_at_sign_does_not_reach_a_group_of_that_name() {
    let World { stage, alice, .. } = world().unwrap();
    create(&stage.sign_up("mal", "mal").unwrap().0, "bob").unwrap();
    assert_ne!(alice.run(&["send", "bob", "door code"]).unwrap().code, 0, "it went to the group");
}

#[test]
fn no_one_elses_renaming_leads_a_name_to_another_group() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let (ops, choir) = (create(&bob, "ops")?, create(&bob, "choir")?);
    let rename = |chat: &str, title| bob.run(&["group", "rename", chat, title])?.done();
    for chat in [&ops, &choir, "@bob"] {
        alice.send(chat, "hello")?;
    }
    rename(&ops, "old")?;
    rename(&choir, "Ops")?;
    let laptop = stage.link("alice", "laptop", &[&alice])?;
    for home in [&alice, &laptop] {
        home.run(&["sync"])?.done()?;
        for command in [["send", "ops", "secret"], ["group", "leave", "ops"]] {
            let ran = home.run(&command)?;
            assert!(ran.code == 1 && ran.stderr.contains("has passed"), "{ran:?}");
        }
    }
    rename(&choir, "bob")?;
    alice.run(&["sync"])?.done()?;
    assert_eq!(alice.run(&["send", "bob", "secret"])?.code, 1);
    alice.run(&["group", "create", "ops", "@bob"])?.done()?;
    for title in ["ops", "old"] {
        alice.send(title, "hello")?;
    }
    assert_eq!(bob.texts(&["sync"])?, ["hello"; 5]);
    Ok(())
}

#[test]
fn a_name_that_cannot_be_seen_is_refused_and_removing_the_wrong_person_warns() -> Result<()> {
    let World { stage, bob, .. } = world()?;
    stage.sign_up("alicia", "alicia")?;
    let chat = create(&bob, "ops")?;
    for title in ["\u{200b}", "\u{feff}@alice"] {
        assert_eq!(bob.run(&["group", "rename", &chat, title])?.code, 1);
        assert_eq!(bob.run(&["group", "create", title])?.code, 1);
    }
    for (name, is_wrong) in [("@alicia", true), ("@Alice", false)] {
        let removed = bob.run(&["group", "remove", &chat, name])?.done()?;
        assert_eq!(removed.stderr.contains("was not a member"), is_wrong, "{removed:?}");
    }
    Ok(())
}

#[test]
fn a_strangers_group_is_not_accepted_by_the_name_of_someone_who_has_written() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    let pest = stage.sign_up("pest", "pest")?.0;
    bob.send("@alice", "it is bob")?;
    let group = create(&pest, "Bob")?;
    let unclear = alice.run(&["accept", "bob"])?;
    assert!(unclear.code == 1 && unclear.stderr.contains("write @bob"), "{unclear:?}");
    assert_eq!(alice.run(&["send", "bob", "secret"])?.code, 1);
    alice.run(&["accept", &group])?.done().map(drop)
}

#[test]
fn accept_takes_no_name_that_two_open_groups_share() -> Result<()> {
    let World { stage, alice, bob, .. } = world()?;
    alice.run(&["contact", "add", "bob"])?.done()?;
    create(&bob, "party")?;
    let request = create(&stage.sign_up("pest", "pest")?.0, "party")?;
    let unclear = alice.run(&["accept", "party"])?;
    assert!(unclear.code == 1 && unclear.stderr.contains(&request), "{unclear:?}");
    Ok(())
}
