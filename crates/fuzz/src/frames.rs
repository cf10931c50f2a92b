//! Frames in both directions, wake-ups and their endpoints, and the cluster file.

use lanternpost_node::{Gate, PushServices};
use lanternpost_wire::{
    Act, Answer, Call, Cast, ChatId, ClusterFile, ENTRY_VERSION, End, Facts, Filter, FromNode,
    Notice, Page, Read, Request, SignIn, SignUp, Stored, WAKEUP_BYTES, Wakeup, decode, encode,
};

use crate::{device, entries, facts};

/// What parses must mean the same once written again, and the gate must agree that it parses.
pub fn check(input: &[u8]) -> bool {
    let call = decode::<Call>(input);
    assert_eq!(Gate::new([0; 32]).check(input).is_ok(), call.is_ok());
    if let Ok(call) = &call {
        assert_eq!(decode::<Call>(&encode(call)).as_ref(), Ok(call));
        if let Some(append) = call.request.append().filter(|it| it.entry.version == ENTRY_VERSION) {
            let payload = append.entry.payload();
            assert!(input.windows(payload.len()).any(|it| it == payload), "a payload has changed");
        }
        if let Request::Cast(cast) = &call.request {
            _ = cast.signed.check(cast.signed.ballot.account);
            if let Act::Sign(proposal) = &cast.act {
                _ = facts::FIXTURE.journal.signatures_missing(proposal, None);
            }
        }
    }
    let from_node = decode::<FromNode>(input);
    if let Ok(frame) = &from_node {
        assert_eq!(decode::<FromNode>(&encode(frame)).as_ref(), Ok(frame));
    }
    if let Some(wakeup) = Wakeup::parse(&[input, &[0; WAKEUP_BYTES]].concat()) {
        assert_eq!(Wakeup::parse(&wakeup.to_bytes()), Some(wakeup));
    }
    let services = PushServices { hosts: vec!["*.example".into()], ..PushServices::default() };
    if let Ok(uri) = services.check(&format!("https://{}", String::from_utf8_lossy(input))) {
        assert!(uri.host().is_some_and(|it| it.to_ascii_lowercase().ends_with(".example")));
        assert_eq!(uri.port_u16().unwrap_or(443), 443);
    }
    let file = ClusterFile::parse(&String::from_utf8_lossy(input));
    call.is_ok() || from_node.is_ok() || file.is_ok()
}

/// One frame of each kind that has parts.
pub fn seeds() -> Vec<Vec<u8>> {
    let chat = ChatId([1; 16]);
    let first = facts::FIXTURE.history[0].clone();
    let appends =
        [entries::script(), entries::NEXT_TEXTS.map(entries::next_script).concat()].concat();
    let stored = appends.iter().map(|append| Stored {
        seq: 1,
        prev_seq: 0,
        at_ms: 1,
        hash: Default::default(),
        entry: append.entry.clone(),
        hints: Vec::new(),
        seal: append.seals.first().map(|(_, seal)| seal.clone()),
        uptime: None,
    });
    let page = Facts {
        facts: vec![first.fact.clone()],
        next: 1,
        more: false,
        current: true,
        receipts: Vec::new(),
    };
    let (account, epoch) = (first.fact.account(), first.fact.id());
    let entries = stored.clone().take(2).collect();
    let answers = [
        Answer::Facts(page),
        Answer::Secrets(vec![(epoch, first.secrets.for_holder(first.fact.author()))]),
        Answer::Proposals(vec![facts::FIXTURE.proposal.clone()]),
        Answer::Page(Page { after: 0, until: 2, head: 2, head_hash: Default::default(), entries }),
        device::welcome(),
    ];
    let down = stored
        .map(|stored| FromNode::Notice(Notice::Entry(stored)))
        .chain(answers.map(|answer| FromNode::Answer { id: 1, result: Ok(answer) }));
    let up = appends.iter().cloned().map(Request::Append).chain([
        Request::FindName("ada".into()),
        Request::SignIn(SignIn::new(account, facts::FIXTURE.signers[0].signing(), &[0; 32])),
        Request::Cast(Box::new(Cast::next(
            account,
            facts::FIXTURE.signers[0].signing(),
            &[],
            |it| it.approve(&facts::FIXTURE.proposal, 0, 0),
        ))),
        Request::Secrets(vec![epoch]),
        Request::StoreFile { chat, pieces: vec![lanternpost_wire::Piece::of(b"piece")] },
        Request::PutPiece { chat, file: Default::default(), index: 0, ciphertext: "piece".into() },
        Request::Register { chat, accounts: vec![account] },
        Request::ChangesSince {
            cursor: vec![1, 2, 3].into(),
            backlog: Some(lanternpost_wire::WantedBacklog::after(4)),
        },
        Request::Submit(vec![(first.fact.clone(), first.secrets.clone())]),
        Request::SignUp(Box::new(SignUp {
            fact: first.fact,
            secrets: first.secrets,
            invitation: None,
        })),
        Request::Read(Read {
            chat,
            after: 0,
            until: 9,
            from: End::Oldest,
            filter: Filter::All,
            limit: 9,
            bytes: None,
        }),
    ]);
    let frames =
        up.map(|request| encode(&Call::new(1, request))).chain(down.map(|frame| encode(&frame)));
    let file = br#"{"version":1,"ca":"","nodes":[{"id":1,"addr":"127.0.0.1:1"}]}"#;
    frames.map(Vec::from).chain([file.to_vec()]).collect()
}
