//! What push services ask of a sender.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::sync::mpsc::{Receiver, channel};

use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use lanternpost_crypto::Secret;
use lanternpost_node::{PushServices, WakeupFate};
use lanternpost_push::{Pusher, VapidKey};
use lanternpost_wire::{ChatId, Subscription, Wakeup};

type Headers = std::collections::HashMap<String, String>;

/// A push service that always gives one answer.
struct Service {
    pusher: Pusher,
    to: Subscription,
    requests: Receiver<Headers>,
}

impl Service {
    fn answering(answer: &str) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").expect("a port");
        let (stub, (sender, requests)) = (listener.local_addr().expect("an address"), channel());
        let answer = format!("HTTP/1.1 {answer}\r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        std::thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let mut reader = BufReader::new(&stream);
                let lines = (&mut reader).lines().map_while(Result::ok).skip(1);
                let pair = |it: String| it.split_once(": ").map(|(a, b)| (a.into(), b.into()));
                let headers: Headers = lines.map_while(pair).collect();
                let mut body = vec![0; headers["content-length"].parse().expect("a length")];
                reader.read_exact(&mut body).expect("a body");
                sender.send(headers).ok();
                (&stream).write_all(answer.as_bytes()).ok();
            }
        });
        let key = VapidKey::of_cluster(&Secret::from_bytes([1; 32]));
        let endpoint = format!("http://{stub}/");
        let to = Subscription { endpoint, p256dh: key.public(), auth: [0; 16] };
        let pusher = Pusher::new(key, PushServices { stub: Some(stub), ..PushServices::default() });
        Self { pusher, to, requests }
    }

    /// The fate, and the request if one was made.
    async fn post(&self, device: &str, wakeup: Wakeup) -> (WakeupFate, Option<Headers>) {
        let to = Subscription { endpoint: self.to.endpoint.clone() + device, ..self.to.clone() };
        (self.pusher.post(&to, &wakeup).await, self.requests.try_recv().ok())
    }
}

#[tokio::test]
async fn a_token_has_a_subject_by_default() {
    let headers = Service::answering("201 Created").post("a", Wakeup::Alert).await.1.unwrap();
    let claims = BASE64.decode(headers["authorization"].split('.').nth(1).unwrap()).unwrap();
    let claims: serde_json::Value = serde_json::from_slice(&claims).unwrap();
    assert_eq!(claims["sub"], "https://127.0.0.1");
}

#[tokio::test]
async fn a_mention_replaces_no_other_wakeup() {
    let (service, chat) = (Service::answering("201 Created"), ChatId(Default::default()));
    for (wakeup, topic) in [
        (Wakeup::Alert, Some("acct")),
        (Wakeup::Messages { chat, entry: None }, Some("chat")),
        (Wakeup::Mention { chat, entry: None, is_late: false }, None),
    ] {
        let headers = service.post("a", wakeup).await.1.unwrap();
        assert_eq!(headers.get("topic").map(String::as_str), topic);
    }
}

#[tokio::test]
async fn nothing_is_posted_to_an_address_until_its_wait_is_over() {
    for (wait, is_over) in [
        ("600", false),
        ("Fri, 31 Dec 9999 23:59:59 GMT", false),
        ("18446744073709551615", false),
        ("0", true),
        ("Sun, 06 Nov 1994 08:49:37 GMT", true),
        ("soon", true),
    ] {
        let service = Service::answering(&format!("429 Too Many Requests\r\nretry-after: {wait}"));
        for (device, is_posted) in [("a", true), ("a", is_over), ("b", true)] {
            let (fate, request) = service.post(device, Wakeup::Alert).await;
            assert_eq!((fate, request.is_some()), (WakeupFate::Failed, is_posted), "{wait}");
        }
    }
}
