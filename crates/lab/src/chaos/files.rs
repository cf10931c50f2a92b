//! An account sends itself files throughout a run. At the end, a recovered device must find each saved one whole.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::TryStreamExt;
use lanternpost_client::{
    ChatEvent, ChatRef, Client, Content, Event, Location, MessageId, NewFile, Options, SendStatus,
    SignUp,
};
use lanternpost_wire::ClusterFile;
use tokio::task::JoinHandle;
use tokio_util::sync::CancellationToken;

use super::nemesis::PATIENCE;
use crate::files::contents;

const NAME: &str = "photographer";
const PAUSE: Duration = Duration::from_millis(500);
/// A restore may lose what was saved this shortly before the cluster was lost.
const BACKUP_LAG: Duration = Duration::from_secs(2);

pub(super) struct FileLoad {
    cluster: ClusterFile,
    shares: Vec<String>,
    stop: CancellationToken,
    sending: JoinHandle<Result<Vec<Saved>>>,
}

struct Saved {
    id: MessageId,
    number: u64,
    sending: Range<Instant>,
}

/// Most are small, so that a long run fits a small disk.
fn file(number: u64) -> Vec<u8> {
    contents(number, if number % 16 == 1 { 1_100_000 } else { 10_000 })
}

impl FileLoad {
    pub async fn start(cluster: &ClusterFile) -> Result<Self> {
        let sender = Client::open(Options::memory(cluster.clone()), drop)?;
        let shares =
            sender.with_timeout(PATIENCE).sign_up(SignUp::new(NAME, "camera")).await?.shares;
        let stop = CancellationToken::new();
        Ok(Self {
            cluster: cluster.clone(),
            shares,
            sending: tokio::spawn(send(sender, stop.clone())),
            stop,
        })
    }

    /// Returns how many files were found whole. `losses` are when the cluster was lost.
    pub async fn check(self, losses: &[Instant]) -> Result<usize> {
        self.stop.cancel();
        let mut saved = self.sending.await??;
        let may_be_lost = |it: &Saved, loss| {
            (it.sending.start - PAUSE..it.sending.end + BACKUP_LAG).contains(loss)
        };
        saved.retain(|it| !losses.iter().any(|loss| may_be_lost(it, loss)));
        ensure!(!saved.is_empty(), "no file was saved");

        let (mut options, (found, history)) =
            (Options::memory(self.cluster), std::sync::mpsc::channel());
        options.config.report_history = true;
        let record = move |event| {
            if let Event::Chat(ChatEvent::History(message) | ChatEvent::Message(message)) = event {
                found.send((message.id, message)).ok();
            }
        };
        let reader = Client::open(options, record)?.with_timeout(PATIENCE);
        reader.recover(self.shares, "recovered").await?;
        reader.sync().await?;
        let messages = BTreeMap::from_iter(history.try_iter());
        for Saved { id, number, .. } in &saved {
            let message = messages
                .get(id)
                .with_context(|| format!("the message of file {number} is lost"))?;
            let Content::File(sent) = &message.content else {
                anyhow::bail!("file {number} can't be read")
            };
            let fetched =
                reader.transfers().download(message.chat, &sent.file, 0).try_concat().await;
            let fetched = fetched.with_context(|| format!("file {number} is not whole"))?;
            ensure!(fetched == file(*number), "file {number} came back changed");
        }
        reader.close().await;
        Ok(saved.len())
    }
}

async fn send(sender: Client, stop: CancellationToken) -> Result<Vec<Saved>> {
    let mut saved = Vec::new();
    for number in (0..).take_while(|_| !stop.is_cancelled()) {
        let (began, new) = (Instant::now(), NewFile::new("file", file(number), Location::Keep)?);
        if let Ok(sent) = sender.send_file(ChatRef::Name(NAME.into()), &new).await
            && sent.status == SendStatus::Saved
        {
            saved.push(Saved { id: sent.id, number, sending: began..Instant::now() });
        }
        tokio::time::sleep(PAUSE).await;
    }
    sender.close().await;
    Ok(saved)
}
