//! A large group changes its members many times. New devices then open it, and more members go.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost_client::{
    ChatEvent, ChatId, Client, Event, Failover, Options, Person, Secret, SendStatus, SignUp,
};
use tokio::sync::mpsc;

use super::{Findings, Scale};
use crate::Micros;
use crate::driver::device_options;
use crate::nodes::Local;
use crate::report::timing::Spread;

const MEMBERS: usize = 1_000;
const CHANGES: usize = 10_000;
const REMOVALS: usize = 5;
const PATIENCE: Duration = Duration::from_secs(600);

pub(super) async fn run(nodes: &Local, scale: Scale) -> Result<Findings> {
    let (mut findings, homes) = (Findings::default(), tempfile::tempdir()?);
    let (tell, mut shows) = mpsc::unbounded_channel();
    let (mut clients, mut people) = (Vec::new(), Vec::new());
    let size = scale.of(MEMBERS).max(2 * REMOVALS);
    for number in 0..2 * size - 1 {
        let tell = tell.clone();
        let on_event = move |event| {
            if let Event::Chat(ChatEvent::Message(_)) = event {
                tell.send(number).ok();
            }
        };
        let client = Client::open(device_options(&nodes.file, Failover::Background), on_event)?
            .with_timeout(PATIENCE);
        people.push(Person::from(
            client.sign_up(SignUp::new(format!("member{number}"), "first")).await?.account,
        ));
        clients.push(client);
    }
    let admin = &clients[0];
    let home = |name: &str| {
        let options = Options::home(homes.path().join(name), Secret::generate(&mut rand::rng()));
        anyhow::Ok(
            Client::open(options.cluster(nodes.file.clone()), |_| {})?.with_timeout(PATIENCE),
        )
    };

    let chat = admin.create_group("crowd", people[1..size].to_vec()).await?;
    clients[1].accept(chat).await?;
    // The first members sleep, and are replaced at the end by others who have little to read.
    clients[1..size].iter().for_each(|client| client.set_online(false));

    let began = Instant::now();
    for made in (0..scale.of(CHANGES)).step_by(2) {
        if made % 500 == 0 {
            tracing::info!("{made} changes are made");
        }
        admin.remove_from_group(chat.into(), vec![people[size - 1].clone()]).await?;
        admin.add_to_group(chat.into(), vec![people[size - 1].clone()]).await?;
    }
    findings.time("change_mean_ms", micros(began) / scale.of(CHANGES) as Micros);

    admin.remove_from_group(chat.into(), people[1..size].to_vec()).await?;
    admin.add_to_group(chat.into(), people[size..].to_vec()).await?;
    for client in &clients[size..] {
        client.sync().await?;
    }

    for (number, figure) in [(size, "late_member_opens_ms"), (0, "founder_opens_ms")] {
        tracing::info!("measuring {figure}");
        let new = home(figure)?;
        let code = new.link(format!("member{number}"), "new").await?.code;
        let began = Instant::now();
        clients[number].approve(code).await?;
        new.joined().await?;
        findings.check("a new device opens the group and sends", opens(&new, chat, size).await?);
        findings.time(figure, micros(began));
        new.close().await;
        for _ in 0..size {
            tokio::time::timeout(PATIENCE, shows.recv()).await?;
        }
    }

    tracing::info!("removing members");
    let mut times = [Vec::new(), Vec::new()];
    for gone in 1..=REMOVALS {
        admin.remove_from_group(chat.into(), vec![people[size + gone].clone()]).await?;
        for times in &mut times {
            let began = Instant::now();
            say(&clients[size], chat).await?;
            for _ in 1..size - gone {
                let reader = tokio::time::timeout(PATIENCE, shows.recv())
                    .await?
                    .context("a device has closed")?;
                findings.check(
                    "no one reads after their removal",
                    !(size + 1..=size + gone).contains(&reader),
                );
            }
            times.push(micros(began));
            for client in &clients[size..] {
                client.sync().await?;
            }
        }
    }
    let [first, next] = times.map(Spread::of);
    findings.note("after_removal_median_ms", first.p50_ms);
    findings.note("after_removal_max_ms", first.max_ms);
    findings.note("ordinary_median_ms", next.p50_ms);
    Ok(findings)
}

/// Whether a device shows the group's title and all its members, and can send there.
async fn opens(client: &Client, chat: ChatId, size: usize) -> Result<bool> {
    say(client, chat).await?;
    let info = client.chat_info(chat.into()).await?;
    Ok(info.title == "crowd" && info.members.len() == size)
}

async fn say(client: &Client, chat: ChatId) -> Result<()> {
    let status = client.send(chat.into(), "hello".into()).await?.status;
    ensure!(status == SendStatus::Saved, "a send ended as {status:?}");
    Ok(())
}

fn micros(since: Instant) -> Micros {
    since.elapsed().as_micros() as Micros
}
