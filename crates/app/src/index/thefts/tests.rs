//! Thieves against the fold of the settings, in whatever order their messages come.

use std::sync::{Arc, Mutex};

use lanternpost_client::{
    AccountId, ChatCommand, ChatId, ChatReply, Command, Content, Message, MessageId, Reply,
};
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::*;
use crate::ContactStatus::{self, Blocked, Contact, Stranger, Verified};
use crate::index::own_chat::OwnChat;
use crate::index::{Authors, Seen, Settings, statements_in};
use crate::note::{Flag, Note, Tail};

const ME: AccountId = AccountId([1; 32]);
const BOB: AccountId = AccountId([2; 32]);
const PHONE: DeviceId = DeviceId([1; 32]);
const LAPTOP: DeviceId = DeviceId([2; 32]);
const TABLET: DeviceId = DeviceId([3; 32]);
const WATCH: DeviceId = DeviceId([4; 32]);

fn message(device: DeviceId, at_ms: u64, content: Content) -> Message {
    Message {
        id: MessageId(u128::from(at_ms).to_be_bytes()),
        chat: ChatId::direct(&ME, &ME),
        seq: at_ms,
        account: ME,
        from: "ada".into(),
        device,
        n: 1,
        at_ms,
        content,
        position: 0,
        former_seqs: Vec::new(),
        trail: 0,
        is_repair: false,
    }
}

fn set(device: DeviceId, at_ms: u64, setting: Setting) -> Message {
    message(device, at_ms, Note::Set { replaces: Version::default(), setting }.skippable())
}

fn report(by: DeviceId, at_ms: u64, device: DeviceId, since_ms: Option<u64>) -> Message {
    set(by, at_ms, Setting::Theft { device, since_ms })
}

fn bob(standing: ContactStatus) -> Setting {
    Setting::Person { account: BOB, name: "bob".into(), standing }
}

/// The messages, and the devices that are out.
type Known = (Vec<Message>, BTreeMap<DeviceId, u64>);

/// A device that stores messages and learns of removals, one at a time.
struct Home {
    device: crate::device::Device,
    known: Arc<Mutex<Known>>,
}

impl Home {
    fn new() -> Self {
        let known = Arc::<Mutex<Known>>::default();
        let shared = known.clone();
        let answer = move |command| {
            let (messages, departures) = &*shared.lock().unwrap();
            Ok(match command {
                Command::Departures => Reply::Departures(departures.clone()),
                Command::Chat(ChatCommand::Recorded { after, limit, .. }) => {
                    let all = (1..).zip(messages.iter().cloned()).skip(after as usize);
                    Reply::Chat(ChatReply::Recorded(all.take(limit).collect()))
                }
                _ => panic!("the model lacks a command"),
            })
        };
        Self { device: crate::model::app("unused".as_ref(), answer).device, known }
    }

    /// The last of `out` went last.
    fn learn(&self, messages: &[Message], out: &[DeviceId]) {
        let known = &mut *self.known.lock().unwrap();
        known.0.extend_from_slice(messages);
        known.1.extend(out.iter().copied().zip(1..));
    }

    async fn settings(&self, early: &[Message]) -> Arc<Settings> {
        let mut own_chat = OwnChat::load(&self.device, ME).await.unwrap();
        own_chat.refresh(&self.device, early).await.unwrap();
        own_chat.settings
    }
}

async fn fold(messages: &[Message], out: &[DeviceId]) -> Arc<Settings> {
    let home = Home::new();
    home.learn(messages, out);
    home.settings(&[]).await
}

/// What a device that has read `messages` gives back after a restore.
async fn given_back(by: DeviceId, at_ms: u64, messages: &[Message]) -> Message {
    let kept = Vec::from_iter(fold(messages, &[]).await.kept());
    let mut authors = Authors::of(&kept);
    messages.iter().flat_map(statements_in).for_each(|it| authors.read(&it));
    let (kept, authors) = kept.into_iter().map(|it| authors.name(it)).unzip();
    message(by, at_ms, Note::Kept(kept).with_tail(&Tail::Authors(authors)))
}

fn any_setting(rng: &mut StdRng) -> Setting {
    let chat = ChatId([rng.random_range(0..3); 16]);
    match rng.random_range(0..6) {
        0 | 1 => bob(*[Blocked, Contact, Stranger, Verified].choose(rng).unwrap()),
        2 => Setting::Accept(chat),
        3 => Setting::Seen { chat, seen: Seen::up_to(rng.random_range(1..99)) },
        4 => Setting::DisplayName(rng.random_range(0..9).to_string()),
        _ => Setting::Flag { flag: Flag::Muted, chat, is_on: rng.random() },
    }
}

#[tokio::test]
async fn random_thieves_leave_no_trace_in_whatever_order_their_messages_come() {
    const THEFT_MS: u64 = 20;
    for seed in 0..300 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let (mut all, mut owners) = (Vec::new(), Vec::new());
        for at_ms in 1..60 {
            let device = *[PHONE, LAPTOP, TABLET, WATCH].choose(rng).unwrap();
            if at_ms < THEFT_MS || [PHONE, LAPTOP].contains(&device) {
                owners.push(set(device, at_ms, any_setting(rng)));
                all.extend(owners.last().cloned());
                continue;
            }
            let (setting, anyone) =
                (any_setting(rng), *[PHONE, LAPTOP, TABLET, WATCH].choose(rng).unwrap());
            let (version, forged) = (Version(rng.random()), Author { device: PHONE, at_ms: 1 });
            let as_owners = |setting| {
                let note = Note::Kept(vec![Kept::Versioned { version, setting }]);
                message(device, at_ms, note.with_tail(&Tail::Authors(vec![Some(forged)])))
            };
            all.push(match rng.random_range(0..6) {
                0 => report(device, at_ms, anyone, rng.random::<bool>().then_some(0)),
                1 => as_owners(Setting::Theft { device: anyone, since_ms: None }),
                2 => as_owners(setting),
                3 => message(device, at_ms, Note::Set { replaces: version, setting }.into()),
                _ => set(device, at_ms, setting),
            });
        }
        // The laptop goes too, by the thief's doing or later.
        all.extend([
            report(PHONE, 70, TABLET, Some(THEFT_MS)),
            report(PHONE, 71, WATCH, Some(THEFT_MS)),
        ]);
        let mut out = [TABLET, WATCH, LAPTOP];
        out.shuffle(rng);
        all.shuffle(rng);
        owners.sort_by_key(|own| all.iter().position(|it| it.id == own.id));

        let (home, learned_at) = (Home::new(), rng.random_range(0..all.len()));
        for (at, message) in all.chunks(1).enumerate() {
            home.learn(message, if at == learned_at { &out } else { &[] });
            home.settings(&[]).await;
        }
        let bytes = |it: Arc<Settings>| lanternpost_wire::to_bytes(&Vec::from_iter(it.kept()));
        assert!(bytes(home.settings(&[]).await) == bytes(fold(&owners, &[]).await), "seed {seed}");
    }
}

#[tokio::test]
async fn a_report_counts_once_its_device_is_out_unless_another_device_has_withdrawn_it() {
    let story = [set(TABLET, 5, bob(Blocked)), report(PHONE, 6, TABLET, Some(0))];
    let withdrawn_by = |device| [&story[..], &[report(device, 7, TABLET, None)]].concat();
    assert!(fold(&story, &[]).await.blocks(&BOB));
    assert!(!fold(&story, &[TABLET]).await.blocks(&BOB));
    assert!(fold(&withdrawn_by(LAPTOP), &[TABLET]).await.blocks(&BOB));
    assert!(!fold(&withdrawn_by(TABLET), &[TABLET]).await.blocks(&BOB));
}

#[tokio::test]
async fn a_thiefs_report_does_nothing_to_a_device_that_is_retired_after_the_thief_has_gone() {
    let story = [set(LAPTOP, 5, bob(Blocked)), report(TABLET, 6, LAPTOP, Some(0))];
    assert!(fold(&story, &[TABLET, LAPTOP]).await.blocks(&BOB));
}

#[tokio::test]
async fn only_its_own_author_can_make_a_theft_shorter() {
    for (author, is_blocked) in [(PHONE, true), (LAPTOP, false)] {
        let reports = [report(PHONE, 6, TABLET, Some(0)), report(author, 7, TABLET, Some(6))];
        let story = [&[set(TABLET, 5, bob(Blocked))][..], &reports].concat();
        assert_eq!(fold(&story, &[TABLET]).await.blocks(&BOB), is_blocked);
    }
}

#[tokio::test]
async fn a_setting_that_is_given_back_keeps_its_author() {
    let chat = ChatId([7; 16]);
    let read = |up_to| Setting::Seen { chat, seen: Seen::up_to(up_to) };
    for (author, counts) in [(TABLET, false), (PHONE, true)] {
        let lost = [set(author, 5, bob(Blocked)), set(author, 6, read(90)), set(PHONE, 7, read(3))];
        let story = [report(PHONE, 8, TABLET, Some(4)), given_back(LAPTOP, 9, &lost).await];
        let settings = fold(&story, &[TABLET]).await;
        let has_read = |it| matches!(it, Kept::Versioned { setting: Setting::Seen { seen, .. }, .. } if seen.end() == 90);
        assert_eq!([settings.blocks(&BOB), settings.kept().any(has_read)], [counts; 2]);
    }
}

#[tokio::test]
async fn a_copy_that_names_no_author_is_skipped_if_it_is_of_the_thefts_time() {
    for (at_ms, counts) in [(3, true), (5, false), (9, true)] {
        let kept = fold(&[set(TABLET, at_ms, bob(Blocked))], &[]).await.kept().collect();
        let story =
            [report(PHONE, 8, TABLET, Some(4)), message(LAPTOP, 10, Note::Kept(kept).into())];
        assert_eq!(fold(&story, &[TABLET]).await.blocks(&BOB), counts, "{at_ms}");
    }
}

#[tokio::test]
async fn a_block_that_waits_for_its_turn_outlasts_a_new_fold() {
    let home = Home::new();
    home.settings(&[set(LAPTOP, 9, bob(Blocked))]).await;
    home.learn(&[report(PHONE, 6, TABLET, Some(0))], &[TABLET]);
    assert!(home.settings(&[]).await.blocks(&BOB));
}

#[tokio::test]
async fn a_restated_setting_passes_the_thiefs_and_counts_only_where_that_is_not_skipped() {
    let far = Note::Set { replaces: Version(u64::MAX), setting: bob(Blocked) };
    let mut story = vec![message(TABLET, 5, far.into()), report(PHONE, 6, TABLET, Some(0))];
    let replaces = fold(&story, &[TABLET]).await.to_pass(&bob(Contact));
    let restated = Note::Set { replaces, setting: bob(Contact) }.with_tail(&Tail::Restated);
    let Content::App { bytes, .. } = &restated else { panic!("not a note") };
    assert!(
        matches!(postcard::from_bytes(bytes), Ok(Note::Set { .. })),
        "an earlier release cannot read it"
    );
    story.push(message(PHONE, 7, restated));
    let settings = fold(&story, &[TABLET]).await;
    assert_eq!(
        [settings.standing(&BOB), settings.unfiltered().standing(&BOB)],
        [Stranger, Contact]
    );
}
