//! People who keep changing their accounts and groups, and the check that none of it is lost.

use std::sync::{Arc, Mutex};

use lanternpost_client::{
    ChangeStatus, ChatId, ChatRef, Client, DeviceId, Person, SendStatus, SignUp, Status,
};
use lanternpost_wire::ClusterFile;
use tokio::runtime::Runtime;
use tokio::task::JoinHandle;

use super::{SENDS_WITHIN, device, link_sleeper, runtime};
use crate::world::{Cluster, read_cluster_file, wait_until};

const WORKERS: usize = 4;
const SECRET: &str = "after the recovery";

/// One account, which makes the same changes as every other, and how far it has come.
#[derive(Clone)]
struct Life {
    name: String,
    /// It makes every change.
    phone: Client,
    /// The first device of another account, which is put out of the group.
    guest: Client,
    has_signed_up: bool,
    /// It sleeps from its linking on, so it has nothing to give back.
    tablet: Option<Client>,
    stolen: Option<(Client, DeviceId)>,
    group: Option<ChatId>,
    has_removed_device: bool,
    has_removed_guest: bool,
}

type Lives = Arc<Mutex<Vec<Life>>>;

pub struct Churn {
    runtime: Runtime,
    file: ClusterFile,
    lives: Lives,
    workers: Vec<JoinHandle<()>>,
}

/// It ends at the first step that fails.
async fn live(file: &ClusterFile, lives: &Lives) -> Option<()> {
    let (phone, guest) = (device(file), device(file));
    let (number, name) = {
        let mut lives = lives.lock().unwrap();
        let name = format!("person{}", lives.len());
        lives.push(Life {
            name: name.clone(),
            phone: phone.clone(),
            guest: guest.clone(),
            has_signed_up: false,
            tablet: None,
            stolen: None,
            group: None,
            has_removed_device: false,
            has_removed_guest: false,
        });
        (lives.len() - 1, name)
    };
    let note = |change: &dyn Fn(&mut Life)| change(&mut lives.lock().unwrap()[number]);
    let guests = || vec![Person::Name(format!("guest{number}"))];
    guest.sign_up(SignUp::new(format!("guest{number}"), "phone")).await.ok()?;
    guest.set_online(false);
    phone.sign_up(SignUp::new(&name, "phone")).await.ok()?;
    note(&|it| it.has_signed_up = true);
    let (tablet, _) = link_sleeper(file, &name, &phone).await?;
    note(&|it| it.tablet = Some(tablet.clone()));
    let group = phone.create_group("club", guests()).await.ok()?;
    note(&|it| it.group = Some(group));
    phone.send(ChatRef::Id(group), "hello".into()).await.ok()?;
    let stolen = link_sleeper(file, &name, &phone).await?;
    note(&|it| it.stolen = Some(stolen.clone()));
    (phone.remove(vec![stolen.1]).await.ok()? == ChangeStatus::Confirmed).then_some(())?;
    note(&|it| it.has_removed_device = true);
    phone.remove_from_group(ChatRef::Id(group), guests()).await.ok()?;
    note(&|it| it.has_removed_guest = true);
    phone.rotate().await.ok()?;
    phone.send(ChatRef::Id(group), "goodbye".into()).await.ok()?;
    phone.set_online(false);
    Some(())
}

impl Churn {
    pub fn start(cluster: &Cluster) -> Self {
        let (runtime, lives) = (runtime(), Lives::default());
        let file = read_cluster_file(&cluster.cluster_file());
        let start = |_| {
            let (file, lives) = (file.clone(), lives.clone());
            runtime.spawn(async move { while live(&file, &lives).await.is_some() {} })
        };
        Self { workers: (0..WORKERS).map(start).collect(), runtime, file, lives }
    }

    /// Waits until so many more guests have been put out.
    pub fn wait_for(&self, more: usize) {
        let done = || self.lives.lock().unwrap().iter().filter(|it| it.has_removed_guest).count();
        let wanted = done() + more;
        wait_until("the changes go on", || {
            assert!(!self.workers.iter().any(JoinHandle::is_finished), "a change has failed");
            done() >= wanted
        });
    }

    /// Switches every honest device off, and those that were removed on. The cluster must be down.
    pub fn stop(mut self) -> Witnesses {
        for worker in self.workers.drain(..) {
            worker.abort();
            assert!(!self.runtime.block_on(worker).is_err_and(|it| it.is_panic()));
        }
        let mut lives = self.lives.lock().unwrap().clone();
        lives.iter().flat_map(|it| [&it.phone, &it.guest]).for_each(|it| it.set_online(false));
        lives.retain(|it| it.has_signed_up);
        let removed = lives.iter().filter(|it| it.has_removed_device).flat_map(|it| &it.stolen);
        removed.for_each(|(stolen, _)| stolen.set_online(true));
        let seen = |life: Life| (self.runtime.block_on(life.phone.local_status()).unwrap(), life);
        let lives = lives.into_iter().map(seen).collect();
        Witnesses { runtime: self.runtime, file: self.file, lives }
    }
}

/// Each life, with what its phone last saw of the account.
pub struct Witnesses {
    runtime: Runtime,
    file: ClusterFile,
    lives: Vec<(Status, Life)>,
}

impl Witnesses {
    /// No phone ever connects again.
    pub fn check(&self) {
        self.runtime.block_on(async {
            let stranger = device(&self.file);
            stranger.sign_up(SignUp::new("stranger", "phone")).await.unwrap();
            for (seen, life) in &self.lives {
                let found = stranger.contact(&life.name).await;
                assert_eq!(found.map(|it| it.account), Ok(seen.account), "{}", life.name);
            }
            let checks = self.lives.iter().map(|(seen, life)| check(seen, life));
            futures_util::future::join_all(checks).await;
        });
    }
}

async fn check(seen: &Status, life: &Life) {
    let (Some(tablet), name) = (&life.tablet, &life.name) else { return };
    tablet.set_online(true);
    let chat = life.group.map_or(ChatRef::Name(name.clone()), ChatRef::Id);
    let sending = async {
        tablet.sync().await?;
        tablet.send(chat.clone(), SECRET.into()).await
    };
    let sent = tokio::time::timeout(SENDS_WITHIN, sending).await;
    assert!(matches!(&sent, Ok(Ok(it)) if it.status == SendStatus::Saved), "{name}: {sent:?}");

    // One change may have been on its way.
    let now = tablet.status().await.unwrap();
    assert!(now.epoch >= seen.epoch, "{name} has lost an epoch: {now:?}, after {seen:?}");
    let has_read = async |who: &Client| {
        who.sync().await.ok();
        let history = who.history(chat.clone(), 0, usize::MAX).await.unwrap_or_default();
        history.iter().any(|it| it.content.text() == Some(SECRET))
    };
    if let Some((stolen, id)) = &life.stolen {
        let was_removed = life.has_removed_device || !seen.members.contains(id);
        assert!(!was_removed || !now.members.contains(id), "{name} has its stolen device back");
        if was_removed {
            stolen.set_online(true);
            assert!(stolen.status().await.unwrap().removed && !has_read(stolen).await, "{name}");
        }
    }
    if life.has_removed_guest {
        assert_eq!(tablet.chat_info(chat.clone()).await.unwrap().members.len(), 1, "{name}");
        life.guest.set_online(true);
        assert!(!has_read(&life.guest).await, "{name}'s guest reads on");
    }
}
