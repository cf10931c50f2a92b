//! A store on loopback that limits its rate.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use lanternpost_server::s3::Access;

use super::*;

/// More tries than the library makes by itself.
const REFUSALS: usize = 3;

/// Refuses each request at first, and lists what it has taken.
fn serve(listener: &TcpListener) {
    let (mut tries, mut keys) = (BTreeMap::<String, usize>::new(), BTreeSet::<String>::new());
    for mut stream in listener.incoming().flatten() {
        let lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|it| !it.is_empty()));
        let Some(path) = head.first().and_then(|it| it.split(' ').nth(1)) else { continue };
        let tries = tries.entry(path.into()).or_default();
        *tries += 1;
        let (status, body) = if *tries <= REFUSALS {
            (429, String::new())
        } else if let Some((_, query)) = path.split_once('?') {
            let after = query.split('&').find_map(|it| it.strip_prefix("start-after="));
            let after = after.unwrap_or_default().replace("%2F", "/");
            let rest = "<Size>0</Size><LastModified>2026-01-01T00:00:00Z</LastModified>";
            let listed = keys.iter().filter(|it| **it > after);
            let page = String::from_iter(
                listed.map(|key| format!("<Contents><Key>{key}</Key>{rest}</Contents>")),
            );
            (200, format!("<ListBucketResult>{page}</ListBucketResult>"))
        } else {
            keys.insert(path.trim_start_matches("/chat/").into());
            (200, String::new())
        };
        let headers = format!("ETag: 1\r\nConnection: close\r\nContent-Length: {}", body.len());
        write!(stream, "HTTP/1.1 {status} X\r\n{headers}\r\n\r\n{body}").ok();
    }
}

#[test]
fn a_store_that_limits_its_rate_passes_the_probe() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let url = format!("http://{}/chat", listener.local_addr()?);
    std::thread::spawn(move || serve(&listener));
    let key = serde_json::from_str(r#"{"id": "id", "secret": "secret"}"#)?;
    LedgerStore::new(Store::in_bucket(&Access::at(&url, "here", key)?, b"key")?)?.probe()
}
