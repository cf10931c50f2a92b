//! A process that reaches the device through its owner.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;

use lanternpost_client::Error;
use lanternpost_crypto::Secret;
use tokio::sync::mpsc;
use tokio::time::Instant;

use super::call::Call;
use super::link::{Link, overdue_check};
use super::protocol::{self, Hello, Reader, Repeat, Request, Response, VERSION, Writer};
use super::rendezvous;
use crate::device_status::DeviceStatus;

pub(super) struct Follower {
    reader: Reader,
    writer: Writer,
}

impl Follower {
    /// Connects, and learns the home's key. `None` if no owner is listening.
    pub(super) async fn join(home: &Path) -> Result<Option<(Self, Secret)>, Error> {
        let Some(stream) = rendezvous::connect(home).await else { return Ok(None) };
        let (mut reader, writer) = protocol::split(stream);
        match reader.read::<Hello>().await {
            Some(hello) if hello.version != VERSION => Err(Error::Invalid(format!(
                "Lanternpost {} has this device open; stop it before using {VERSION}",
                hello.version
            ))),
            hello => Ok(hello.map(|hello| (Self { reader, writer }, hello.key))),
        }
    }

    /// Forwards calls until the owner is gone, and leaves the unanswered ones to the next.
    pub(super) async fn run(self, link: &mut Link) {
        let Self { mut reader, mut writer } = self;
        // Writing has its own task, so that neither end can block the other by not reading.
        let (requests, mut queue) = mpsc::unbounded_channel::<Request>();
        let writing = tokio::spawn(async move {
            while let Some(request) = queue.recv().await
                && writer.write(request).await.is_ok()
            {}
        });
        let (mut waiting, mut untouched) = (BTreeMap::<u64, Call>::new(), BTreeSet::new());
        let (mut id, mut check) = (0, overdue_check());
        // The owner's own count of the time by which deadlines have been put off.
        let mut owners_ms = None;
        // The last request that the owner has read, if it has left in good order.
        let farewell = loop {
            tokio::select! {
                call = link.next() => {
                    let Some(call) = call else { break None };
                    id += 1;
                    let deadline = call.deadline.into_std().into();
                    let command = call.command.clone();
                    let shows_messages = link.views.any();
                    requests.send(Request { id, deadline, command, shows_messages }).ok();
                    waiting.insert(id, call);
                }
                response = reader.read() => match response {
                    Some(Response::Reply(id, reply)) => {
                        if let Some(call) = waiting.remove(&id) {
                            call.caller.answer(*reply);
                        }
                    }
                    Some(Response::DeviceStatus(device_status)) => {
                        let told_ms = device_status.extended_ms;
                        let by_ms = told_ms - owners_ms.replace(told_ms).unwrap_or(told_ms);
                        if by_ms > 0 {
                            waiting.values_mut().for_each(|it| it.extend(Duration::from_millis(by_ms)));
                        }
                        link.device_status.send_modify(|own| {
                            *own = DeviceStatus { extended_ms: own.extended_ms + by_ms, ..device_status };
                        });
                    }
                    Some(Response::Untouched(id)) => drop(untouched.insert(id)),
                    Some(Response::Bye(last)) => break Some(last),
                    None => break None,
                },
                _ = check.tick(), if !waiting.is_empty() => {
                    let now = Instant::now();
                    let overdue = waiting.extract_if(.., |_, call| call.is_overdue(now));
                    link.give_up(overdue.map(|(_, call)| call.left()).collect());
                }
            }
        };
        writing.abort();
        for (id, call) in waiting.into_iter().rev().filter(|(_, call)| !call.caller.has_gone()) {
            match farewell {
                Some(last) if id > last || untouched.contains(&id) => link.orphans.push_front(call),
                None if Repeat::of(&call.command) == Repeat::Never => {
                    call.caller.answer(Err(Error::Unconfirmed));
                }
                _ => link.orphans.push_front(call.left().resumed()),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::rendezvous::Rendezvous;
    use super::*;

    #[tokio::test]
    async fn an_owner_of_the_first_release_is_named_and_not_followed() {
        let home = tempfile::tempdir().unwrap();
        let mut rendezvous = Rendezvous::claim(home.path()).unwrap().unwrap();
        let listener = rendezvous.listen(home.path()).unwrap();
        let owner = async {
            let (_, mut writer) = protocol::split(listener.accept().await.unwrap().0);
            let hello = Hello { version: "0.1.0".into(), key: Secret::from_bytes([1; 32]) };
            writer.write(hello).await.unwrap();
        };
        let ((), joined) = tokio::join!(owner, Follower::join(home.path()));
        assert!(
            matches!(joined, Err(Error::Invalid(why)) if why.contains("0.1.0 has this device"))
        );
    }
}
