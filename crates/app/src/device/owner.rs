//! The process that runs the device, for itself and for the others.

use std::path::Path;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use lanternpost_client::{Client, Command, Error, Options};
use lanternpost_crypto::Secret;
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::Link;
use super::protocol::{self, Hello, Pulse, Repeat, Request, Response, VERSION};
use super::rendezvous::Rendezvous;

/// How long a leaving owner lets others' sends finish. Longer ones resume under the next owner.
const GRACE: Duration = Duration::from_millis(300);
/// How long a leaving owner waits for a follower that may be frozen.
const FAREWELL: Duration = Duration::from_secs(10);
const MAX_IN_FLIGHT: usize = 4096;

pub(super) struct Owner {
    client: Client,
    key: Secret,
    listener: Option<UnixListener>,
    rendezvous: Rendezvous,
}

impl Owner {
    pub(super) fn start(
        home: &Path,
        key: &Secret,
        mut rendezvous: Rendezvous,
        pulse: &watch::Sender<Pulse>,
    ) -> Result<Self, Error> {
        // With a full disk there may be no socket. Then others wait their turn.
        let listener = rendezvous.listen(home).ok();
        let pulse = pulse.clone();
        let mut options = Options::home(home, key.clone());
        options.config.hold_shares = true;
        let client = Client::open(options, move |event| {
            pulse.send_modify(|pulse| pulse.record(&event));
        })?;
        Ok(Self { client, key: key.clone(), listener, rendezvous })
    }

    pub(super) async fn run(self, link: &mut Link) {
        let leaving = CancellationToken::new();
        let mut followers = JoinSet::new();
        loop {
            tokio::select! {
                call = link.next() => {
                    let Some(call) = call else { break };
                    let reply = self.client.with_timeout(call.timeout()).call(call.command);
                    tokio::spawn(async move { call.answer.send(reply.await).ok() });
                }
                Some(stream) = accept(self.listener.as_ref()) => {
                    let (client, key) = (self.client.clone(), self.key.clone());
                    followers.spawn(serve(stream, client, key, link.pulse.subscribe(), leaving.clone()));
                }
                Some(_) = followers.join_next() => {}
            }
        }
        drop(self.listener);
        leaving.cancel();
        timeout(FAREWELL, followers.join_all()).await.ok();
        self.client.close().await;
        drop(self.rendezvous);
    }
}

async fn accept(listener: Option<&UnixListener>) -> Option<UnixStream> {
    Some(listener?.accept().await.ok()?.0)
}

async fn serve(
    stream: UnixStream,
    client: Client,
    key: Secret,
    mut pulse: watch::Receiver<Pulse>,
    leaving: CancellationToken,
) -> std::io::Result<()> {
    let (mut reader, mut writer) = protocol::split(stream);
    writer.write(Hello { version: VERSION.into(), key }).await?;
    pulse.mark_changed();
    let old_warning = pulse.borrow().warning.clone();
    let mut replies = FuturesUnordered::new();
    while !(leaving.is_cancelled() && replies.is_empty()) {
        let open = !leaving.is_cancelled();
        let response = tokio::select! {
            request = reader.read::<Request>(), if open && replies.len() < MAX_IN_FLIGHT => {
                let Some(request) = request else { return Ok(()) };
                replies.push(answer(&client, request, &leaving));
                None
            }
            Some(response) = replies.next() => response,
            Ok(()) = pulse.changed() => {
                let mut now = pulse.borrow_and_update().clone();
                now.warning = now.warning.filter(|warning| Some(warning) != old_warning.as_ref());
                Some(Response::Pulse(now))
            }
            () = leaving.cancelled(), if open => None,
        };
        if let Some(response) = response {
            writer.write(response).await?;
        }
    }
    writer.write(Response::Bye).await
}

/// Submits a follower's request at once. Gives `None` if it is left to the next owner.
fn answer(
    client: &Client,
    request: Request,
    leaving: &CancellationToken,
) -> impl Future<Output = Option<Response>> + use<> {
    let grace = match (&request.command, Repeat::of(&request.command)) {
        (Command::Joined | Command::Sync, _) => Duration::ZERO,
        (_, Repeat::Never) => FAREWELL,
        _ => GRACE,
    };
    let reply = client.with_timeout(request.timeout).call(request.command);
    let left = leaving.clone().cancelled_owned();
    async move {
        tokio::select! {
            biased;
            reply = reply => Some(Response::Reply(request.id, Box::new(reply))),
            () = async { left.await; sleep(grace).await } => {
                let unknown = Response::Reply(request.id, Box::new(Err(Error::Unconfirmed)));
                (grace == FAREWELL).then_some(unknown)
            }
        }
    }
}
