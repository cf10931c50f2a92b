//! Who can reach the page's server. The page itself is tested in a browser, in the ui crate.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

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
        for start in ["POST /api/run", "POST /api/file", "GET /api/about", "OPTIONS /api/run"] {
            assert!(request(start, &headers, "")?.starts_with("HTTP/1.1 403"), "{start} {headers}");
        }
    }
    let page = request("GET /", &format!("host: {host}"), "")?;
    assert!(page.contains("frame-ancestors 'none'") && !page.contains(token));
    let names_a_file = r#"{"link": {"name": "alice", "device": "x", "cluster": "cluster.json"}}"#;
    assert!(request("POST /api/run", &own, names_a_file)?.starts_with("HTTP/1.1 400"));
    Ok(())
}

#[test]
fn connections_without_the_token_make_room_for_newer_ones_and_the_pages_own_stay() -> Result<()> {
    let World { stage: _stage, alice, .. } = world()?;
    let ui = alice.spawn(&["ui"])?;
    let ready = ui.until(|line| line["event"] == "ready")?.remove(0);
    let link = ready["url"].as_str().and_then(|url| url.strip_prefix("http://")?.split_once("/#"));
    let (host, token) = link.context("a link")?;
    let connect = || -> Result<TcpStream> {
        let socket = TcpStream::connect(host)?;
        socket.set_read_timeout(Some(Duration::from_secs(60)))?;
        Ok(socket)
    };
    let ask =
        format!("GET /api/about HTTP/1.1\r\nhost: {host}\r\nauthorization: Bearer {token}\r\n");
    let mut own = connect()?;
    write!(own, "{ask}\r\n")?;
    own.read_exact(&mut [0])?;

    let idle = (0..100).map(|_| connect()).collect::<Result<Vec<_>>>()?;
    for mut socket in &idle[..idle.len() - 64] {
        assert_eq!(socket.read(&mut [0])?, 0);
    }
    let mut answers = String::new();
    write!(own, "{ask}connection: close\r\n\r\n")?;
    own.read_to_string(&mut answers)?;
    assert_eq!(answers.matches("200 OK").count(), 2);
    alice.run(&["send", "@bob", "hello"])?.done()?;
    Ok(())
}
