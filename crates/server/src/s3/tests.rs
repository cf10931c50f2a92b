//! Stores on loopback that are not as S3 is.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader, Read, Write};
use std::time::Duration;

use lanternpost_backup::{Op, Reply};

use super::{Access, AccessKey};
use crate::ledger::Store;

type Query = BTreeMap<String, String>;

/// Each `GET` is answered with 200 and the parts that `rule` makes of its query, 100 ms apart.
fn store(rule: impl Fn(&Query) -> Vec<String> + Send + 'static) -> Store {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let base = reqwest::Url::parse(&endpoint).unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let lines = BufReader::new(Read::by_ref(&mut stream)).lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
            let Some(request) = head.first().map(|it| Vec::from_iter(it.split(' '))) else {
                continue;
            };
            let query = base.join(request[1]).unwrap().query_pairs().into_owned().collect();
            let parts = if request[0] == "GET" { rule(&query) } else { Vec::new() };
            let (length, is_page) = (parts.concat().len(), parts.concat().starts_with("<html"));
            let kind = if is_page { "text/html" } else { "application/xml" };
            let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Type: {kind}");
            write!(stream, "HTTP/1.1 200 OK\r\n{headers}\r\nContent-Length: {length}\r\n\r\n").ok();
            for (nth, part) in parts.iter().enumerate() {
                std::thread::sleep(Duration::from_millis(100 * nth.min(1) as u64));
                stream.write_all(part.as_bytes()).ok();
            }
        }
    });
    let key = AccessKey { id: "id".into(), secret: "secret".into() };
    let access = Access { endpoint, region: "here".into(), bucket: "chat".into(), key };
    Store::in_bucket(&access, b"key").unwrap()
}

#[derive(Clone, Copy)]
struct Ways {
    sorts: bool,
    heeds_start: bool,
    gives_tokens: bool,
}

const FIT: Ways = Ways { sorts: true, heeds_start: true, gives_tokens: true };

fn names() -> Vec<String> {
    Vec::from_iter((0..20).map(|number| format!("{number:02}")))
}

/// Every folder has the same names, which it gives in pages of seven.
fn listing(ways: Ways) -> Store {
    store(move |query| {
        let mut keys = Vec::from_iter(names().iter().map(|it| format!("{}{it}", query["prefix"])));
        keys.retain(|it| !ways.heeds_start || Some(it) > query.get("start-after"));
        if !ways.sorts {
            keys.sort_by_key(|it| std::cmp::Reverse(it.bytes().last()));
        }
        let start = query.get("continuation-token").map_or(0, |it| it.parse().unwrap());
        let end = keys.len().min(start + query["max-keys"].parse::<usize>().unwrap().min(7));
        let mut page = format!("<IsTruncated>{}</IsTruncated>", end < keys.len());
        if end < keys.len() && ways.gives_tokens {
            page += &format!("<NextContinuationToken>{end}</NextContinuationToken>");
        }
        for key in &keys[start..end] {
            let rest = "<Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
            page += &format!("<Contents><Key>{key}</Key>{rest}</Contents>");
        }
        vec![format!("<?xml version=\"1.0\"?><ListBucketResult>{page}</ListBucketResult>")]
    })
}

async fn listed(store: &Store, op: Op) -> Result<Vec<String>, String> {
    let Reply::Names(mut names) = store.run(op).await? else { panic!("that is no listing") };
    names.sort();
    Ok(names)
}

#[tokio::test]
async fn a_listing_is_whole_and_within_its_bounds_whatever_the_store_does() {
    let odd = [
        Ways { sorts: false, ..FIT },
        Ways { heeds_start: false, ..FIT },
        Ways { gives_tokens: false, ..FIT },
    ];
    for store in odd.into_iter().chain([FIT]).map(listing) {
        assert_eq!(listed(&store, Op::First { folder: "a/".into() }).await.unwrap(), ["00"]);
        let after = Op::list("a/", "03");
        assert_eq!(listed(&store, after).await.unwrap(), names()[4..]);
    }
}

#[tokio::test]
async fn a_listing_that_cannot_be_ended_fails() {
    let store = listing(Ways { gives_tokens: false, heeds_start: false, ..FIT });
    let all = Op::list("a/", "");
    assert_eq!(listed(&store, all).await.unwrap_err(), "the store cuts listings short");
}

#[tokio::test]
async fn a_probe_names_what_a_store_does_wrong() {
    assert_eq!(listing(FIT).probe().await, Ok(()));
    let unsorted = listing(Ways { sorts: false, ..FIT }).probe().await;
    assert!(unsorted.unwrap_err().contains("in order"));
    let unbounded = listing(Ways { heeds_start: false, ..FIT }).probe().await;
    assert!(unbounded.unwrap_err().contains("start-after"));
}

#[tokio::test]
async fn a_proxys_page_is_neither_an_empty_listing_nor_an_object() {
    let store = store(|_| vec!["<html><body><p>Back soon</p></body></html>".into()]);
    for op in [Op::First { folder: "a/".into() }, Op::Get { name: "a/b".into() }] {
        assert!(store.run(op).await.unwrap_err().contains("proxy's page"));
    }
}

#[tokio::test]
async fn a_request_may_take_longer_than_its_patience_while_bytes_move() {
    let (store, get) = (store(|_| vec!["x".into(); 40]), Op::Get { name: "a/b".into() });
    let reply = store.run_within(get, Duration::from_secs(3)).await;
    assert_eq!(reply, Ok(Reply::Object(Some("x".repeat(40).into()))));
}
