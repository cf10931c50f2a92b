use std::sync::{Arc, Mutex};

use lanternpost_client::{ChatCommand, ChatReply, DeviceId, ProposalInfo};

use super::*;
use crate::model;

const OTHER: DeviceId = DeviceId([7; 32]);

#[derive(Default)]
struct Account {
    changes: Vec<ChangeInfo>,
    is_proposed: bool,
    is_signed_here: bool,
}

impl Account {
    fn page_before(&self, end: usize) -> Reply {
        let notice = |at: usize| Notice {
            fact: FactId(std::array::from_fn(|byte| (at >> (8 * (byte % 2))) as u8)),
            epoch: at as u64,
            change: self.changes[at].clone(),
            approved_by: vec![Signer::Device(OTHER)],
            at_ms: None,
            labels: Default::default(),
        };
        Reply::Notices((end.saturating_sub(200)..end).map(notice).collect())
    }

    fn answer(&self, command: Ask) -> Reply {
        let proposal = ProposalInfo {
            proposal: ProposalId([9; 32]),
            change: ChangeInfo::Remove(vec![DeviceId([8; 32])]),
            signed_by: vec![if self.is_signed_here { DeviceId::default() } else { OTHER }],
            needs: 1,
            voids: Vec::new(),
            bars: true,
            wait_ms: None,
            non_voters: Vec::new(),
            non_voters_wait_ms: None,
            may_sign: Vec::new(),
            must_connect: Vec::new(),
            removed_signers: Vec::new(),
            barred_signers: Vec::new(),
        };
        match command {
            Ask::Notices => self.page_before(self.changes.len()),
            Ask::NoticesBefore(FactId([low, high, ..])) => {
                self.page_before(u16::from_le_bytes([low, high]).into())
            }
            Ask::Proposals => {
                Reply::Proposals(Vec::from_iter(self.is_proposed.then_some(proposal)))
            }
            Ask::Chat(ChatCommand::Era) => Reply::Chat(ChatReply::Era(0)),
            Ask::Chat(ChatCommand::Backlogs) => Reply::Chat(ChatReply::Backlogs(Vec::new())),
            Ask::Chat(ChatCommand::History { .. }) => Reply::Chat(ChatReply::Messages(Vec::new())),
            Ask::Chat(ChatCommand::Recorded { .. }) => Reply::Chat(ChatReply::Recorded(Vec::new())),
            _ => panic!("the model lacks a command"),
        }
    }
}

fn app_of(account: &Arc<Mutex<Account>>) -> (App, tempfile::TempDir) {
    let (account, home) = (account.clone(), tempfile::tempdir().unwrap());
    (model::app(home.path(), move |command| Ok(account.lock().unwrap().answer(command))), home)
}

/// How many lines one `sync` prints, if its reader takes at most `most`.
async fn told(app: &App, most: usize) -> usize {
    let (out, mut lines) = Out::channel();
    let telling = async move { News { app, out: &out, done: Default::default() }.tell().await };
    let reading = async move {
        let mut count = 0;
        while lines.recv().await.is_some() && count < most {
            count += 1;
        }
        count
    };
    tokio::join!(telling, reading).1
}

#[tokio::test]
async fn every_change_is_told_once_however_many_follow_it() {
    let account = Arc::new(Mutex::new(Account::default()));
    let (app, _home) = app_of(&account);
    account.lock().unwrap().changes.push(ChangeInfo::Created(OTHER));
    for count in [3, 201, 2_500, 0, 450] {
        account.lock().unwrap().changes.extend(vec![ChangeInfo::Rotate; count]);
        let first = told(&app, count / 3).await;
        assert_eq!(first + told(&app, usize::MAX).await, count);
    }
}

#[tokio::test]
async fn a_proposal_that_has_ended_is_told_again_when_it_is_made_again() {
    let account = Arc::new(Mutex::new(Account::default()));
    let (app, _home) = app_of(&account);
    for (is_proposed, lines) in [(true, 1), (true, 0), (false, 0), (true, 1)] {
        account.lock().unwrap().is_proposed = is_proposed;
        assert_eq!(told(&app, usize::MAX).await, lines);
    }
}

#[tokio::test]
async fn a_proposal_that_this_device_had_signed_is_told_when_it_is_made_again_between_two_syncs() {
    let account = Arc::new(Mutex::new(Account { is_proposed: true, ..Account::default() }));
    let (app, _home) = app_of(&account);
    for (is_signed_here, lines) in [(true, 0), (false, 1), (true, 0), (false, 1), (false, 0)] {
        account.lock().unwrap().is_signed_here = is_signed_here;
        assert_eq!(told(&app, usize::MAX).await, lines);
    }
}

#[tokio::test]
async fn an_unconfirmed_decline_can_be_repeated_by_a_part_of_the_id_and_ends_what_was_told() {
    let account = Arc::new(Mutex::new(Account { is_proposed: true, ..Account::default() }));
    let (seen, home) = (account.clone(), tempfile::tempdir().unwrap());
    let app = model::app(home.path(), move |command| {
        let mut account = seen.lock().unwrap();
        match command {
            Ask::Decline(_) => {
                account.is_proposed = false;
                Err(Error::Unconfirmed)
            }
            command => Ok(account.answer(command)),
        }
    });
    assert_eq!(told(&app, usize::MAX).await, 1);
    for _ in 0..2 {
        let decline = crate::ProposalCommand::Decline { id: "0909".into() };
        assert_eq!(app.manage_proposals(decline, &Out::channel().0).await, Err(Error::Unconfirmed));
    }
    account.lock().unwrap().is_proposed = true;
    assert_eq!(told(&app, usize::MAX).await, 1);
}
