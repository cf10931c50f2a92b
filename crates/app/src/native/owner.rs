//! The process that runs the device, for itself and for the others.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures_util::future::{OptionFuture, join};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use lanternpost_client::{
    ChatCommand, ChatReply, Client, Command, Error, MessageId, Options, Reply,
};
use lanternpost_crypto::Secret;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::anchor::Anchor;
use super::call::Call;
use super::folder_watch::FolderWatch;
use super::link::{Link, Pause};
use super::protocol::{self, Hello, Repeat, Request, Response, VERSION};
use super::rendezvous::Rendezvous;
use super::viewers::Viewers;
use crate::device::start_client;
use crate::device_status::DeviceStatus;

/// How long a leaving owner lets others' sends finish. Longer ones resume under the next owner.
const GRACE: Duration = Duration::from_millis(300);
/// How long it then waits for the answers to copies that have left. A node that finds no majority
/// says so within a second. A send that is handed on without its answer can't be called refused.
const LAST_ANSWERS: Duration = Duration::from_millis(1_500);
/// How long a leaving owner waits for a request that no other could repeat, or a follower that may be frozen.
pub(super) const FAREWELL: Duration = Duration::from_secs(10);
/// The least time that a command gets if it changes nothing, so that the device can still answer.
const LEAST_TIME: Duration = Duration::from_millis(175);
const MAX_IN_FLIGHT: usize = 4096;

pub(super) struct Owner {
    home: PathBuf,
    client: Client,
    viewers: Viewers,
    key: Secret,
    listener: Option<UnixListener>,
    rendezvous: Rendezvous,
}

/// Why an owner has stopped.
pub(super) enum End {
    Closed,
    Paused(Pause),
    /// The home's path no longer leads to its device.
    Displaced,
}

/// The steps of an owner's exit.
#[derive(Clone, Default)]
struct Exit {
    /// The owner stays only for the requests that no other could repeat, and serves all meanwhile.
    lingering: CancellationToken,
    /// Each of its followers' requests of that kind holds a receiver.
    unrepeatable: watch::Sender<()>,
    /// No more requests are taken.
    leaving: CancellationToken,
    /// Those that can be repeated are left to the next owner.
    handing_on: CancellationToken,
    /// The sends that are still new then.
    unsent: Arc<OnceLock<BTreeSet<MessageId>>>,
}

impl Exit {
    /// Ends once no follower waits for what only this owner can answer, unless they keep asking for more.
    async fn lingered(&self) {
        timeout(2 * FAREWELL, self.unrepeatable.closed()).await.ok();
    }
}

impl Owner {
    pub(super) fn start(
        home: &Path,
        key: &Secret,
        mut rendezvous: Rendezvous,
        device_status: &watch::Sender<DeviceStatus>,
        shows_messages: bool,
    ) -> Result<Self, Error> {
        // With a full disk there may be no socket. Then others wait until there is.
        let listener = rendezvous.listen(home).ok();
        let mut options = Options::home(home, key.clone());
        options.config.background = !shows_messages;
        let client = start_client(options, device_status.clone())?;
        let viewers = Viewers::new(client.clone());
        Ok(Self { home: home.to_owned(), client, viewers, key: key.clone(), listener, rendezvous })
    }

    /// Runs the device until it is to close, its home has gone, or a pause is asked for.
    pub(super) async fn run(
        mut self,
        link: &mut Link,
        pauses: &mut mpsc::UnboundedReceiver<Pause>,
        anchor: &Anchor,
    ) -> End {
        let (mut own, mut replies, mut id) = (BTreeMap::new(), FuturesUnordered::new(), 0);
        let (exit, mut viewer) = (Exit::default(), None);
        self.viewers.client.set_background(!link.views.any());
        self.viewers.count(&mut viewer, link.views.any());
        let mut followers = JoinSet::new();
        // Most commands end before the first look, and so never pay for a watch.
        let mut folders = FolderWatch::new();
        link.overdue.remove_drafts();
        self.hand_in(None, link, &mut followers, &exit).await;
        let mut ending = None;
        let mut lingered = pin!(exit.lingered());
        let end = loop {
            if ending.is_some() {
                self.viewers.count(&mut viewer, false);
                exit.lingering.cancel();
            }
            tokio::select! {
                () = &mut lingered, if ending.is_some() => break ending.unwrap_or(End::Closed),
                call = link.next(), if ending.is_none() => {
                    let Some(call) = call else {
                        ending = Some(End::Closed);
                        continue;
                    };
                    self.viewers.count(&mut viewer, link.views.any());
                    id += 1;
                    let deadline = call.deadline.into_std().into();
                    let command = call.command.clone();
                    let request = Request { id, deadline, command, shows_messages: false };
                    replies.push(answer(&self.client, request, exit.clone()));
                    own.insert(id, call);
                }
                Some(response) = replies.next() => pass_on(response, &mut own),
                Some(pause) = pauses.recv(), if ending.is_none() => ending = Some(End::Paused(pause)),
                Some(stream) = accept(self.listener.as_ref()) => {
                    self.hand_in(Some(stream), link, &mut followers, &exit).await;
                }
                Some(_) = followers.join_next() => {}
                () = folders.changed() => {
                    folders.watch(self.folders(link));
                    if anchor.check().is_err() {
                        break ending.unwrap_or(End::Displaced);
                    }
                    self.hand_in(None, link, &mut followers, &exit).await;
                    if !self.rendezvous.can_be_found(&self.home) {
                        self.listener = self.rendezvous.listen(&self.home).ok();
                    }
                    if self.listener.is_none() || link.overdue.ids() != Ok(Vec::new()) {
                        folders.look_again();
                    }
                }
            }
        };
        drop(self.listener);
        exit.lingering.cancel();
        exit.leaving.cancel();
        let hand_on = async {
            sleep(GRACE).await;
            let hold = Command::Chat(ChatCommand::HoldSends);
            let held = self.client.with_timeout(LAST_ANSWERS).call(hold).await;
            if let Ok(Reply::Chat(ChatReply::Unsent(ids))) = held {
                exit.unsent.get_or_init(|| ids.into_iter().collect());
            }
            exit.handing_on.cancel();
            std::future::pending().await
        };
        let finish_own = async {
            while !matches!(end, End::Closed)
                && let Some(response) = replies.next().await
            {
                pass_on(response, &mut own);
            }
        };
        tokio::select! {
            _ = join(timeout(FAREWELL, followers.join_all()), finish_own) => {}
            () = hand_on => {}
        }
        self.client.close().await;
        drop(self.rendezvous);
        for call in own.into_values().rev().filter(|call| !call.caller.has_gone()) {
            link.orphans.push_front(call.left().resumed());
        }
        end
    }

    /// Where its socket or lock file can be cleaned away, or an overdue send can be left.
    fn folders(&self, link: &Link) -> impl Iterator<Item = PathBuf> {
        let socket = self.rendezvous.folder().map(PathBuf::from);
        // This is tested only once the home is watched, where its making would show.
        let overdue = std::iter::once(link.overdue.folder()).filter(|it| it.exists());
        socket.into_iter().chain([self.home.clone()]).chain(overdue)
    }

    /// Tells the device of overdue sends, which can wait for the disk. A process that has joined, or
    /// joins meanwhile, is greeted at once, and served once the device has all that was left before it.
    async fn hand_in(
        &self,
        joined: Option<UnixStream>,
        link: &Link,
        followers: &mut JoinSet<std::io::Result<()>>,
        exit: &Exit,
    ) {
        let mut greet = |stream, turn: &CancellationToken| {
            let (viewers, key, device_status) =
                (self.viewers.clone(), self.key.clone(), link.device_status.subscribe());
            followers.spawn(serve(stream, viewers, key, device_status, turn.clone(), exit.clone()));
        };
        let mut turn = CancellationToken::new();
        if let Some(stream) = joined {
            greet(stream, &turn);
        }
        loop {
            let (mut handing_in, mut next) = (pin!(link.overdue.hand_in(&self.client)), None);
            loop {
                tokio::select! {
                    biased;
                    () = &mut handing_in => break,
                    Some(stream) = accept(self.listener.as_ref()) => {
                        greet(stream, next.get_or_insert_with(CancellationToken::new));
                    }
                }
            }
            turn.cancel();
            let Some(next) = next else { return };
            turn = next;
        }
    }
}

/// Answers one of the owner's own calls, unless that is left to the next owner.
fn pass_on(response: Option<Response>, own: &mut BTreeMap<u64, Call>) {
    if let Some(Response::Reply(id, reply)) = response
        && let Some(call) = own.remove(&id)
    {
        call.caller.answer(*reply);
    }
}

async fn accept(listener: Option<&UnixListener>) -> Option<UnixStream> {
    Some(listener?.accept().await.ok()?.0)
}

async fn serve(
    stream: UnixStream,
    viewers: Viewers,
    key: Secret,
    mut device_status: watch::Receiver<DeviceStatus>,
    turn: CancellationToken,
    exit: Exit,
) -> std::io::Result<()> {
    let leaving = &exit.leaving;
    let (mut reader, mut writer) = protocol::split(stream);
    writer.write(Hello { version: VERSION.into(), key }).await?;
    turn.cancelled().await;
    device_status.mark_changed();
    let mut old_warnings = device_status.borrow().warnings.clone();
    if !old_warnings.is_empty()
        && let Ok(Reply::Warnings(unshown)) =
            viewers.client.call(Command::WarningsShown(Vec::new())).await
    {
        old_warnings.retain(|(_, it)| !unshown.contains(&it.to_string()));
    }
    let (mut replies, mut last, mut viewer) = (FuturesUnordered::new(), 0, None);
    while !(leaving.is_cancelled() && replies.is_empty()) {
        let open = !leaving.is_cancelled();
        let response = tokio::select! {
            request = reader.read::<Request>(), if open && replies.len() < MAX_IN_FLIGHT => {
                let Some(request) = request else { return Ok(()) };
                last = request.id;
                viewers.count(&mut viewer, request.shows_messages);
                let is_unrepeatable = Repeat::of(&request.command) == Repeat::Never;
                let hold = is_unrepeatable.then(|| exit.unrepeatable.subscribe());
                let response = answer(&viewers.client, request, exit.clone());
                replies.push(response.inspect(move |_| drop(hold)));
                None
            }
            Some(response) = replies.next() => response,
            Ok(()) = device_status.changed() => {
                let mut now = device_status.borrow_and_update().clone();
                now.warnings.retain(|warning| !old_warnings.contains(warning));
                Some(Response::DeviceStatus(now))
            }
            () = leaving.cancelled(), if open => None,
        };
        if let Some(response) = response {
            writer.write(response).await?;
        }
    }
    writer.write(Response::Bye(last)).await
}

/// Submits a command at once. No change begins after its deadline, since its caller may have given it
/// up and gone on to the next. Conversations see to that themselves, and say how a send stands.
fn submit(
    client: &Client,
    command: Command,
    deadline: Instant,
) -> impl Future<Output = Result<Reply, Error>> + use<> {
    let now = Instant::now();
    let deadline = match Repeat::of(&command) {
        Repeat::Freely => deadline.max(now + LEAST_TIME),
        _ => deadline,
    };
    let may_begin = matches!(command, Command::Chat(_)) || now < deadline;
    let call = || client.with_deadline(deadline).call(command).with_backup();
    let reply = OptionFuture::from(may_begin.then(call));
    async move { reply.await.unwrap_or(Err(Error::Unreachable)).map(Reply::from) }
}

/// Submits a follower's request at once. Gives `None` if it is left to the next owner.
fn answer(
    client: &Client,
    request: Request,
    exit: Exit,
) -> impl Future<Output = Option<Response>> + use<> {
    let (given_up, is_final) = match (&request.command, Repeat::of(&request.command)) {
        (Command::Joined | Command::Sync, _) => (exit.leaving, false),
        (_, Repeat::Never) => (exit.lingering, true),
        _ => (exit.handing_on, false),
    };
    let new_send = match &request.command {
        Command::Chat(ChatCommand::Submit(send)) if send.is_first() => send.id.known(),
        _ => None,
    };
    let reply = submit(client, request.command, request.deadline.into());
    let given_up = async move {
        given_up.cancelled().await;
        if !is_final {
            let is_unsent =
                exit.unsent.get().zip(new_send).is_some_and(|(all, id)| all.contains(&id));
            return is_unsent.then_some(Response::Untouched(request.id));
        }
        sleep(FAREWELL).await;
        Some(Response::Reply(request.id, Box::new(Err(Error::Unconfirmed))))
    };
    async move {
        tokio::select! {
            biased;
            reply = reply => Some(Response::Reply(request.id, Box::new(reply))),
            response = given_up => response,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Mutex;

    use bytes::Bytes;
    use lanternpost_client::{Abandoned, ChatRef, Event};

    use super::super::overdue::Overdue;
    use super::super::rendezvous;
    use super::*;

    /// A valid public key.
    const CURVES_GENERATOR: &str =
        "BGsX0fLhLEJH-Lzm5WOkQPJ3A32BLeszoPShOUXYmMKWT-NC4v4af5uO5-tKfA-eFivOM1drMV7Oy7ZAaDe_UfU";

    #[tokio::test]
    async fn a_process_is_greeted_while_an_overdue_send_waits_for_a_stalled_device() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Secret::from_bytes([1; 32]));
        let home = folder.path();
        let mut rendezvous = Rendezvous::claim(home).unwrap().unwrap();
        let listener = rendezvous.listen(home).ok();
        // The device's thread stands still from its first write until `go_on` is dropped.
        let ((go_on, stall), stalled) =
            (std::sync::mpsc::channel::<()>(), CancellationToken::new());
        let (stall, tell) = (Mutex::new(stall), stalled.clone());
        let client = Client::open(Options::home(home, key.clone()), move |event| {
            if matches!(event, Event::VaultWritten) {
                tell.cancel();
                stall.lock().unwrap().recv().ok();
            }
        })
        .unwrap();
        let batch = vec![(Bytes::from_static(Command::VAULT_PREFIX), Some("row".into()))];
        let _written = client.call(Command::AppWrite { expect: None, batch });
        stalled.cancelled().await;

        let (overdue, closing) = (Overdue::new(home, &key), CancellationToken::new());
        let (chat, id) = (ChatRef::Name("bob".into()), MessageId([1; 16]));
        overdue.add(&[Abandoned { chat, id, keyed: None }]).unwrap();
        let ((_calls, calls), (_pauses, mut pauses)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (device_status, orphans) =
            (watch::channel(DeviceStatus::fresh()).0, Default::default());
        let views = crate::native::viewers::Views::new(true);
        let mut link =
            Link { calls, orphans, device_status, closing: closing.clone(), overdue, views };
        let viewers = Viewers::new(client.clone());
        let owner = Owner { home: home.to_owned(), client, viewers, key, listener, rendezvous };
        let joining = async {
            let (mut reader, _writer) = protocol::split(rendezvous::connect(home).await.unwrap());
            let hello = timeout(Duration::from_secs(60), reader.read::<Hello>()).await;
            drop(go_on);
            let first = reader.read::<Response>().await;
            closing.cancel();
            (matches!(hello, Ok(Some(_))), matches!(first, Some(Response::DeviceStatus(_))))
        };
        let anchor = Anchor::at(home).unwrap();
        let (_, (is_greeted, is_served)) =
            join(owner.run(&mut link, &mut pauses, &anchor), joining).await;
        assert!(is_greeted, "it was not greeted");
        assert!(is_served);
    }

    #[tokio::test]
    async fn an_owner_that_stays_for_one_request_serves_the_others_meanwhile() {
        let (folder, key) = (tempfile::tempdir().unwrap(), Secret::from_bytes([1; 32]));
        let home = folder.path();
        let mut rendezvous = Rendezvous::claim(home).unwrap().unwrap();
        let listener = rendezvous.listen(home).ok();
        // It never connects, so a link waits for as long as it may.
        let cluster = format!("http://127.0.0.1:1/#key={CURVES_GENERATOR}");
        let cluster = cluster.parse::<lanternpost_wire::JoinLink>().unwrap().cluster();
        let options = Options::home(home, key.clone());
        let options = Options { cluster: Some(cluster), online: false, ..options };
        let client = Client::open(options, drop).unwrap();
        let ((_calls, calls), (_pauses, mut pauses)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (device_status, orphans, closing) = <(_, _, CancellationToken)>::default();
        let (overdue, views) = (Overdue::new(home, &key), crate::native::viewers::Views::new(true));
        let mut link =
            Link { calls, orphans, device_status, closing: closing.clone(), overdue, views };
        let viewers = Viewers::new(client.clone());
        let owner = Owner { home: home.to_owned(), client, viewers, key, listener, rendezvous };
        let is_served = async |commands: Vec<Command>| {
            let (mut reader, mut writer) = protocol::split(rendezvous::connect(home).await?);
            reader.read::<Hello>().await?;
            let (deadline, last) = ((Instant::now() + 60 * FAREWELL).into(), commands.len() as u64);
            for (id, command) in (1..).zip(commands) {
                writer
                    .write(Request { id, deadline, command, shows_messages: false })
                    .await
                    .ok()?;
            }
            while !matches!(reader.read().await?, Response::Reply(id, _) if id == last) {}
            Some((reader, writer))
        };
        let following = async {
            let linking = Command::Link { name: "ada".into(), label: "phone".into() };
            let waiting = is_served(vec![linking, Command::LocalStatus]).await.unwrap();
            closing.cancel();
            for _ in 0..3 {
                assert!(is_served(vec![Command::LocalStatus]).await.is_some(), "it serves no one");
            }
            drop(waiting);
        };
        join(owner.run(&mut link, &mut pauses, &Anchor::at(home).unwrap()), following).await;
    }
}
