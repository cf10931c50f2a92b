//! Answers every message once, however often it is killed: `cargo run --example echo_bot HOME`

use lanternpost_client::{Client, Options};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let home = std::path::PathBuf::from(std::env::args_os().nth(1).unwrap_or("bot".into()));
    let key = lanternpost_app::Credentials::from_env()?.unlock(&home)?;
    let (wake, mut woken) = tokio::sync::watch::channel(());
    let client = Client::open(Options::home(home, key), move |_| wake.send_replace(()))?;
    let me = client.joined().await?.account;
    loop {
        let unread = client.unread("echo", 100).await?;
        if unread.is_empty() {
            woken.changed().await?;
        }
        for message in unread {
            let text = lanternpost_app::text_of(&message.content);
            if let Some(text) = text.filter(|_| message.account != me) {
                // Under one key at most one message is saved, so repeating the send is safe.
                let key = format!("{} {}", message.device, message.id);
                let answer = format!("You said: {text:.1000}");
                let send = || client.send_once(message.chat.into(), key.clone(), answer[..].into());
                while match send().await {
                    Err(error) if error.may_end() => true,
                    sent => sent?.is_worth_repeating(),
                } {
                    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
                }
            }
            client.mark_read("echo", message.position).await?;
        }
    }
}
