//! Who can reach the page's server. The page itself is tested in a browser, in the ui crate.

use std::io::{Read, Write};
use std::net::TcpStream;

use anyhow::{Context, Result};

use crate::{World, world};

#[test]
fn only_the_holder_of_the_link_on_the_pages_own_origin_can_use_the_device() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let ui = alice.spawn(&["ui"])?;
    let ready = ui.until(|line| line["event"] == "ready")?.remove(0);
    let link = ready["url"].as_str().and_then(|url| url.strip_prefix("http://")?.split_once("/#"));
    let (host, token) = link.context("a link")?;
    assert!(host.starts_with("127.0.0.1:"));
    let request = |start: &str, headers: &str, body: &str| -> Result<String> {
        let (mut socket, length, mut response) =
            (TcpStream::connect(host)?, body.len(), String::new());
        let head = format!("{start} HTTP/1.1\r\nconnection: close\r\ncontent-length: {length}");
        socket.write_all(format!("{head}\r\n{headers}\r\n\r\n{body}").as_bytes())?;
        socket.read_to_string(&mut response)?;
        Ok(response)
    };
    let own = format!("host: {host}\r\nauthorization: Bearer {token}");
    assert!(request("POST /api/run", &own, "\"status\"")?.contains("\"name\":\"alice\""));
    let strangers = [
        format!("host: {host}"),
        format!("host: {host}\r\nauthorization: Bearer {}", "0".repeat(token.len())),
        format!("host: elsewhere.test\r\nauthorization: Bearer {token}"),
        format!("{own}\r\norigin: http://elsewhere.test"),
    ];
    for headers in strangers {
        for start in ["POST /api/run", "GET /api/about", "OPTIONS /api/run"] {
            assert!(request(start, &headers, "")?.starts_with("HTTP/1.1 403"), "{start} {headers}");
        }
    }
    let page = request("GET /", &format!("host: {host}"), "")?;
    assert!(page.contains("frame-ancestors 'none'") && !page.contains(token));
    let names_a_file = r#"{"link": {"name": "alice", "device": "x", "cluster": "cluster.json"}}"#;
    assert!(request("POST /api/run", &own, names_a_file)?.starts_with("HTTP/1.1 400"));
    Ok(())
}
