//! The app's own code on a model of the device and the cluster, so that a test decides what comes first.

use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use lanternpost_client::{
    ChatReply, Contact, Content, DeviceId, Membership, Message, MessageId, OwnChatRead, SendStatus,
    Sent,
};
use lanternpost_platform::timeout;
use tokio::sync::{OnceCell, oneshot};

use super::*;
use crate::Out;
use crate::device::Device;
use crate::note::{Note, Setting};

mod rollback;

const ME: AccountId = AccountId([1; 32]);
const BOB: AccountId = AccountId([2; 32]);

#[derive(Default)]
struct Model {
    rows: BTreeMap<Bytes, Bytes>,
    /// The own chat: what is in history, and what waits for its turn.
    history: Vec<Message>,
    early: Vec<Message>,
    is_held: bool,
    removed: u64,
    /// What the cluster has.
    stances: BTreeMap<AccountId, Stance>,
    /// How many stances have reached it.
    calls: u64,
    /// The latest turn, and that of each stance.
    turn: u64,
    turns: BTreeMap<AccountId, u64>,
    /// What `Sync` ends with, and the messages of other accounts that are new.
    sync_error: Option<Error>,
    /// What it ends with from the next `SetStance` on.
    error_once_told: Option<Error>,
    inbox: Vec<Message>,
    /// Whether the own chat is out of reach.
    is_away: bool,
    /// Whether the account's shard is too.
    is_account_away: bool,
    /// Whether the device is removed as soon as its first `Sync` has ended, and whether it has.
    is_doomed: bool,
    is_out: bool,
    era: u64,
    /// Where the places begin, which is higher after a restore.
    first_place: u64,
    /// How many messages of `history` a rollback has lost.
    lost: u64,
    /// What the cluster has saved and holds back from this device, once it does so.
    withheld: Option<Vec<Message>>,
    /// Another device saves this standing for bob, once this one has sent so many more messages.
    crossing: Option<(usize, ContactStatus)>,
    /// Is handed the next `SetStance`, which stays on its way until it is let go.
    gate: Option<oneshot::Sender<oneshot::Sender<()>>>,
}

impl Model {
    fn next_message(&self, content: Content) -> Message {
        let saved = self.history.iter().chain(&self.early).chain(self.withheld.iter().flatten());
        let at_ms = saved.count() as u64 + 1;
        let place = self.first_place + at_ms - self.lost;
        let seq = u64::from(self.lost > 0) << Message::RELAPSE_SHIFT | place;
        Message {
            id: MessageId([seq as u8; 16]),
            chat: ChatId::direct(&ME, &ME),
            seq,
            account: ME,
            from: "ada".into(),
            device: DeviceId::default(),
            n: seq,
            at_ms,
            content,
            position: 0,
            former_seqs: Vec::new(),
            trail: 0,
            is_repair: false,
        }
    }

    fn save(&mut self, content: Content) {
        let message = self.next_message(content);
        let known = if self.early.is_empty() { &mut self.history } else { &mut self.early };
        self.withheld.as_mut().unwrap_or(known).push(message);
    }

    fn answer(&mut self, command: Command) -> Reply {
        match command {
            Command::Chat(command) => Reply::Chat(self.answer_chat(command)),
            Command::Sync => {
                self.is_out = self.is_doomed;
                self.sync_error = self.is_out.then_some(Error::Removed { by: Vec::new() });
                Reply::Done
            }
            Command::AwaitBackup(_) => Reply::Change(lanternpost_client::ChangeStatus::Confirmed),
            Command::CountRemoved => Reply::Count(self.removed),
            Command::Departures => Reply::Departures(BTreeMap::new()),
            Command::Contact { name } => Reply::Contact(Contact {
                name,
                account: BOB,
                safety_number: "0".into(),
                devices: 1,
                recovery_key: Default::default(),
                shares_replaced: Default::default(),
            }),
            Command::Acquaintances { after } => Reply::Stances(
                self.stances.clone().into_iter().filter(|(it, _)| Some(*it) > after).collect(),
            ),
            Command::StanceTurn => {
                self.turn += 1;
                Reply::Count(self.turn)
            }
            Command::SetStance { account, stance, turn } => {
                self.calls += 1;
                self.sync_error = self.error_once_told.take().or(self.sync_error.take());
                if self.turns.get(&account).is_none_or(|known| *known <= turn) {
                    self.turns.insert(account, turn);
                    self.stances.insert(account, stance);
                }
                Reply::Done
            }
            Command::AppRead { from, to, backward: false, limit } => {
                let rows = self.rows.range(from..to).take(limit);
                Reply::AppRows(rows.map(|(key, value)| (key.clone(), value.clone())).collect())
            }
            Command::AppWrite { expect, batch } => {
                let won = expect.is_none_or(|(key, seen)| self.rows.get(&key) == seen.as_ref());
                for (key, value) in batch.into_iter().filter(|_| won) {
                    self.rows.remove(&key);
                    self.rows.extend(value.map(|value| (key, value)));
                }
                Reply::AppWritten(won)
            }
            _ => panic!("the model lacks a command"),
        }
    }

    fn answer_chat(&mut self, command: ChatCommand) -> ChatReply {
        let since = |after| self.history.iter().filter(move |it| it.seq > after).cloned();
        match command {
            ChatCommand::Era => ChatReply::Era(self.era),
            ChatCommand::Backlogs => ChatReply::Backlogs(Vec::new()),
            ChatCommand::Held => ChatReply::Held(Vec::new()),
            ChatCommand::Inbox { after, .. } => ChatReply::Messages(
                self.inbox.iter().filter(|it| it.position > after).cloned().collect(),
            ),
            ChatCommand::History { after, .. } => ChatReply::Messages(since(after).collect()),
            ChatCommand::Recorded { after, .. } => {
                ChatReply::Recorded(since(after).map(|it| (it.seq, it)).collect())
            }
            ChatCommand::ReadOwnChat { .. } | ChatCommand::ReadOwnChatForInbox => {
                ChatReply::OwnChat(OwnChatRead {
                    is_current: !self.is_held && !self.is_away,
                    is_held: self.is_held,
                    early: self.early.clone(),
                    inbox: self.inbox.len() as u64,
                })
            }
            ChatCommand::Submit(lanternpost_client::Outgoing {
                id: lanternpost_client::SendId::Fresh(id),
                content,
                ..
            }) => {
                match self.crossing.take() {
                    Some((0, standing)) => self.save(of_bob(standing)),
                    later => self.crossing = later.map(|(sends, it)| (sends - 1, it)),
                }
                self.save(content);
                let (chat, status) = (ChatId::direct(&ME, &ME), SendStatus::Saved);
                ChatReply::Sent(Sent { id, chat, status, cause: None, key: None })
            }
            _ => panic!("the model lacks a command"),
        }
    }
}

fn status_when_removed() -> lanternpost_client::Status {
    lanternpost_client::Status {
        account: ME,
        device: DeviceId::default(),
        name: "ada".into(),
        epoch: 1,
        root: Default::default(),
        members: Vec::new(),
        key_check: None,
        grant: 1,
        revoke: 1,
        current: false,
        account_current: false,
        removed: true,
        removed_by: Vec::new(),
        barred_by: None,
        removing: false,
        unwritten: Vec::new(),
        closed: false,
        suspended: false,
    }
}

#[derive(Clone, Default)]
struct Home(Arc<Mutex<Model>>);

impl Home {
    fn model(&self) -> MutexGuard<'_, Model> {
        self.0.lock().unwrap()
    }

    /// Another process of the home.
    fn process(&self) -> App {
        let (home, folder) = (self.clone(), Path::new("unused"));
        let device = Device::answered_by(move |command| home.clone().answer(command));
        let me = Membership { account: ME, device: DeviceId::default(), name: "ada".into() };
        let (me, (index, warned, is_aside)) = (Arc::new(OnceCell::from(me)), Default::default());
        App {
            device,
            home: crate::native::Folder::at(folder),
            me,
            index,
            warned,
            is_aside,
            syncs: false,
        }
    }

    async fn answer(self, command: Command) -> Result<Reply, Error> {
        let gate = self.model().gate.take_if(|_| matches!(command, Command::SetStance { .. }));
        if let Some(gate) = gate {
            let (go, wait) = oneshot::channel();
            gate.send(go).unwrap();
            wait.await.unwrap();
        }
        if matches!(command, Command::LocalStatus) && self.model().is_out {
            return Ok(Reply::Status(status_when_removed()));
        }
        let is_listing = matches!(command, Command::Acquaintances { .. });
        if matches!(command, Command::LocalStatus) || is_listing && self.model().is_account_away {
            return Err(Error::Unreachable);
        }
        if matches!(command, Command::Chat(ChatCommand::Info(_))) {
            return Err(Error::NotFound("chat".into()));
        }
        let error = self.model().sync_error.clone().filter(|_| matches!(command, Command::Sync));
        error.map_or_else(|| Ok(self.model().answer(command)), Err)
    }

    /// Runs `block`, `unblock` or `contact add` for bob.
    async fn set(&self, standing: ContactStatus) {
        let (app, (out, _lines)) = (self.process(), Out::channel());
        match standing {
            ContactStatus::Stranger => app.unblock("bob", &out).await,
            _ => app.set_standing("bob", standing, &out).await,
        }
        .unwrap();
    }

    /// Runs all of `fast` while the first `SetStance` of `slow` is on its way to the cluster.
    async fn overtake(&self, slow: impl Future<Output = ()>, fast: impl Future<Output = ()>) {
        let (gate, reached) = oneshot::channel();
        self.model().gate = Some(gate);
        tokio::join!(slow, async {
            let go = reached.await.unwrap();
            fast.await;
            go.send(()).unwrap();
        });
    }

    /// What every `sync` does for the stances.
    async fn sync(&self) {
        let app = self.process();
        app.correct_stances().await.unwrap();
        app.tell_stances().await.unwrap();
    }

    fn bob_at_the_cluster(&self) -> Stance {
        self.model().stances.get(&BOB).copied().unwrap_or(Stance::Stranger)
    }

    /// Bob's standing as another device has saved it.
    fn setting(&self, standing: ContactStatus) -> Message {
        self.model().next_message(of_bob(standing))
    }
}

fn of_bob(standing: ContactStatus) -> Content {
    let setting = Setting::Person { account: BOB, name: "bob".into(), standing };
    Note::Set { replaces: Version::default(), setting }.into()
}

#[tokio::test]
async fn the_check_after_a_removal_ends_no_block_that_is_held_back() {
    let home = Home::default();
    let block = home.setting(ContactStatus::Blocked);
    home.model().stances.insert(BOB, Stance::Blocked);
    home.model().removed = 1;
    home.model().is_held = true;
    let checked = home.process().correct_stances().await;
    assert_eq!((home.bob_at_the_cluster(), checked), (Stance::Blocked, Err(Error::Held)));

    // The check is still owed, and then ends only a block that has no setting.
    let other = AccountId([3; 32]);
    home.model().stances.insert(other, Stance::Blocked);
    home.model().history.push(block);
    home.model().is_held = false;
    home.sync().await;
    assert_eq!(home.model().stances, [(BOB, Stance::Blocked), (other, Stance::Stranger)].into());
}

#[tokio::test]
async fn the_check_after_a_removal_undoes_no_change_by_another_process() {
    use ContactStatus::{Blocked, Contact, Stranger};
    for (before, after) in [(Contact, Blocked), (Blocked, Stranger)] {
        let home = Home::default();
        home.set(before).await;
        home.model().removed = 1;
        home.overtake(home.sync(), home.set(after)).await;
        assert_eq!(home.bob_at_the_cluster(), stance(after));
    }
}

#[tokio::test]
async fn an_unblock_brings_back_a_standing_that_waits_for_its_turn() {
    for under in [ContactStatus::Contact, ContactStatus::Verified] {
        let home = Home::default();
        for standing in [under, ContactStatus::Blocked] {
            let setting = home.setting(standing);
            home.model().early.push(setting);
        }
        home.set(ContactStatus::Stranger).await;
        let app = home.process();
        app.read_settings().await.unwrap();
        assert_eq!(app.index().await.unwrap().settings().standing(&BOB), under);
    }
}

#[tokio::test]
async fn of_two_changes_at_once_the_cluster_keeps_the_later() {
    use ContactStatus::{Blocked, Contact, Stranger};
    for (first, second) in [(Blocked, Stranger), (Contact, Blocked), (Blocked, Contact)] {
        let home = Home::default();
        home.overtake(home.set(first), home.set(second)).await;
        assert_eq!(home.bob_at_the_cluster(), stance(second));
    }
}

#[tokio::test]
async fn a_change_that_is_overtaken_and_then_killed_leaves_the_later_stance() {
    let (home, (gate, reached)) = (Home::default(), oneshot::channel());
    home.model().gate = Some(gate);
    let go = tokio::select! {
        () = home.set(ContactStatus::Blocked) => unreachable!("it waits at the gate"),
        go = reached => go.unwrap(),
    };
    home.set(ContactStatus::Stranger).await;
    let calls = home.model().calls;
    go.send(()).unwrap();
    while home.model().calls == calls {
        tokio::task::yield_now().await;
    }
    assert_eq!(home.bob_at_the_cluster(), Stance::Stranger, "the cluster has the older stance");
}

#[tokio::test]
async fn a_device_whose_own_chat_is_held_tells_no_block_that_may_have_ended() {
    let home = Home::default();
    // Another device has blocked bob, ended the block, and told both. This one can read only the first.
    let block = home.setting(ContactStatus::Blocked);
    home.model().history.push(block);
    home.model().is_held = true;
    let told = home.process().tell_stances().await;
    assert_eq!((home.bob_at_the_cluster(), told), (Stance::Stranger, Err(Error::Held)));
}

#[tokio::test]
async fn a_block_is_made_while_the_own_chat_is_held_and_told_afterwards() {
    let home = Home::default();
    home.model().is_held = true;
    home.set(ContactStatus::Blocked).await;
    home.model().is_held = false;
    home.sync().await;
    assert_eq!(home.bob_at_the_cluster(), Stance::Blocked);
}

#[tokio::test]
async fn watch_is_not_ready_while_a_message_waits_for_the_blocks_and_another_chat_is_held() {
    let home = Home::default();
    let message = home.model().next_message("hello".into());
    home.model().inbox.push(Message { account: BOB, position: 1, ..message });
    home.model().is_away = true;
    home.model().is_account_away = true;
    home.model().sync_error = Some(Error::Held);
    let (app, (out, mut lines)) =
        (home.process().until(lanternpost_platform::Instant::now()), Out::channel());
    let first = async {
        loop {
            let line = serde_json::to_value(lines.recv().await).unwrap();
            if line["event"] != "warning" {
                break line["event"].clone();
            }
        }
    };
    tokio::select! {
        biased;
        first = first => assert_eq!(first, "offline"),
        ended = app.watch(crate::Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test]
async fn a_running_watch_tells_of_an_unblock_that_was_cut_short_elsewhere() {
    let home = Home::default();
    home.set(ContactStatus::Blocked).await;
    let (app, (out, mut lines)) = (home.process(), Out::channel());
    let told = async {
        while serde_json::to_value(lines.recv().await).unwrap()["event"] != "ready" {}
        let unblock = home.setting(ContactStatus::Stranger);
        home.model().history.push(unblock);
        let (gate, reached) = oneshot::channel();
        home.model().gate = Some(gate);
        reached.await.unwrap().send(()).unwrap();
        while home.bob_at_the_cluster() == Stance::Blocked {
            tokio::task::yield_now().await;
        }
    };
    tokio::select! {
        biased;
        told = timeout(Duration::from_secs(60), told) => told.expect("it is told"),
        ended = app.watch(crate::Resume { after: Some("start".into()) }, &out) => panic!("{:?}", ended.err()),
    }
}

#[tokio::test]
async fn a_sync_that_ends_a_muting_is_not_done_until_that_conversation_is_read() {
    for error in [None, Some(Error::NotCurrent), Some(Error::Held)] {
        for is_by_thief in [false, true] {
            let home = Home::default();
            home.model().stances.insert(BOB, Stance::Blocked);
            if is_by_thief {
                home.model().removed = 1;
            } else {
                let unblock = home.setting(ContactStatus::Stranger);
                home.model().history.push(unblock);
            }
            home.model().error_once_told = error.clone();
            let (out, _lines) = Out::channel();
            assert_eq!(home.process().catch_up(&out).await.err(), error);
            assert_eq!(home.bob_at_the_cluster(), Stance::Stranger);
        }
    }
}

#[tokio::test]
async fn a_standing_that_is_saved_in_quarantine_is_not_called_refused() {
    let home = Home::default();
    home.model().sync_error = Some(Error::Quarantined);
    for standing in [ContactStatus::Blocked, ContactStatus::Stranger, ContactStatus::Contact] {
        home.set(standing).await;
        assert_eq!(home.bob_at_the_cluster(), stance(standing));
    }
    home.model().sync_error = Some(Error::Unavailable("another cause".into()));
    let (out, _lines) = Out::channel();
    let ended = home.process().set_standing("bob", ContactStatus::Blocked, &out).await;
    assert_eq!(ended.err(), Some(Error::Unconfirmed));
}

#[tokio::test]
async fn a_sync_says_so_if_its_device_is_removed_while_messages_wait_to_be_printed() {
    let home = Home::default();
    {
        let (mut model, chat) = (home.model(), ChatId::direct(&ME, &BOB));
        let message =
            Message { account: BOB, chat, position: 1, ..model.next_message("hi".into()) };
        model.inbox.push(message);
        (model.is_away, model.is_account_away, model.is_doomed) = (true, true, true);
    }
    let (out, _lines) = Out::channel();
    let ended = home.process().sync(crate::Resume { after: Some("start".into()) }, &out).await;
    assert_eq!(ended.err(), Some(Error::Removed { by: Vec::new() }));
}

/// Whose messages `sync` prints while the own chat is away, if bob has written and then cy.
async fn printed_without_the_settings(home: Home) -> Vec<serde_json::Value> {
    for (position, (account, from)) in (1..).zip([(BOB, "bob"), (AccountId([3; 32]), "cy")]) {
        let (mut model, chat) = (home.model(), ChatId::direct(&ME, &account));
        let message = Message {
            account,
            from: from.into(),
            chat,
            position,
            ..model.next_message("hi".into())
        };
        model.history.push(message.clone());
        model.inbox.push(message);
        (model.is_away, model.sync_error) = (true, Some(Error::NotCurrent));
    }
    let (app, (out, mut lines)) = (home.process(), Out::channel());
    let reading = async {
        let mut senders = Vec::new();
        while let Some(line) = lines.recv().await {
            senders.extend(serde_json::to_value(line).unwrap().get("from").cloned());
        }
        senders
    };
    let sync = crate::Command::Sync(crate::Resume { after: Some("start".into()) });
    tokio::join!(app.run(sync, out), reading).1
}

#[tokio::test]
async fn while_the_own_chat_is_away_messages_are_judged_by_the_blocks_at_the_accounts_shard() {
    use ContactStatus::{Blocked, Contact};
    for (here, is_told, there, printed) in [
        (Contact, true, Stance::Known, &["bob", "cy"][..]),
        (Blocked, true, Stance::Blocked, &["cy"]),
        (Contact, true, Stance::Blocked, &["cy"]),
        (Blocked, true, Stance::Stranger, &["bob", "cy"]),
        (Blocked, false, Stance::Stranger, &["cy"]),
        (Contact, false, Stance::Blocked, &["cy"]),
    ] {
        let home = Home::default();
        home.model().save(of_bob(here));
        if is_told {
            home.sync().await;
        }
        home.model().stances.insert(BOB, there);
        assert_eq!(printed_without_the_settings(home).await, printed, "{here:?} {there:?}");
    }
}
