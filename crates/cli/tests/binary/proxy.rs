//! A device whose only way out is a proxy.

use std::io::{self, BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use anyhow::{Result, ensure};
use lanternpost::stage::{Running, Stage};

/// Nothing listens there, and it is not written as a loopback address, which would need no proxy.
const OUT_OF_REACH: &str = "127.1:1";

fn tunnel(mut near: TcpStream, node: &str) -> Result<()> {
    let lines = BufReader::new(&near).lines().map_while(Result::ok);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    ensure!(head.first() == Some(&format!("CONNECT {OUT_OF_REACH} HTTP/1.1")));
    let far = TcpStream::connect(node)?;
    near.write_all(b"HTTP/1.1 200 OK\r\n\r\n")?;
    thread::scope(|scope| {
        scope.spawn(|| io::copy(&mut &far, &mut &near));
        io::copy(&mut &near, &mut &far).and(far.shutdown(std::net::Shutdown::Both))
    })?;
    Ok(())
}

#[test]
fn a_device_signs_up_through_the_proxy_that_its_environment_names() -> Result<()> {
    let stage = Stage::start(crate::PROGRAM.as_ref())?;
    let mut cluster = lanternpost_app::read_cluster_file(&stage.cluster.cluster_file())?;
    cluster.nodes.truncate(1);
    let node = std::mem::replace(&mut cluster.nodes[0].addr, OUT_OF_REACH.into());
    let file = stage.home("behind-a-proxy.json").dir;
    fs::write(&file, cluster.to_json())?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let proxy = format!("http://{}", listener.local_addr()?);
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let node = node.clone();
            thread::spawn(move || tunnel(near, &node));
        }
    });
    let sign_up = |name: &str, exempt: &str, timeout_s: &str| {
        let mut command = stage.home(name).command();
        command.env("HTTPS_PROXY", &proxy).env("NO_PROXY", exempt);
        command.args(["--json", "signup", name, "--timeout", timeout_s, "--cluster"]).arg(&file);
        Running::start(&mut command)?.finish()
    };
    assert_ne!(sign_up("alice", "*", "1")?.code, 0);
    sign_up("bob", "", "30")?.done().map(drop)
}
