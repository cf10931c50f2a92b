//! Devices that come by a link, and reach the cluster only through a front.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use lanternpost::stage::{Home, Ran, Running, Stage};
use lanternpost_devcluster::{LocalOptions, Ports};
use lanternpost_dial::{Proxies, tunnel};
use lanternpost_wire::{FrontNotice, JoinLink, NODE_LIST_PATH, TLS_SERVER_NAME};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio_rustls::TlsConnector;

use crate::PROGRAM;

const PATIENCE: Duration = Duration::from_secs(120);

/// A cluster with a public address, at which no front runs yet.
struct Public {
    stage: Stage,
    addr: String,
    link: String,
    ports: Ports,
}

impl Public {
    fn new(scheme: &str, change: impl FnOnce(&mut LocalOptions)) -> Result<Self> {
        let (mut ports, key) = (Ports::default(), hex::encode(rand::random::<[u8; 32]>()));
        let stage = Stage::within(PROGRAM.as_ref(), tempfile::tempdir()?, key, |options| {
            options.shards = 6;
            change(options);
        })?;
        let addr = ports.take()?;
        let named = operate(&stage, &["front", &format!("{scheme}://{addr}")])?;
        Ok(Self { link: named.field("link")?.into(), stage, addr, ports })
    }

    /// It is given a copy of the cluster file, which nothing keeps up to date.
    fn start_front(&self, args: &[&str]) -> Result<Running> {
        self.start_front_at(&self.addr, args)
    }

    fn start_front_at(&self, addr: &str, args: &[&str]) -> Result<Running> {
        let (file, mut command) = (self.stage.home("copy.json").dir, Command::new(PROGRAM));
        fs::copy(self.stage.cluster.cluster_file(), &file)?;
        command.args(["--json", "front", "--listen", addr, "--cluster"]).arg(file);
        command.arg("--key").arg(self.stage.cluster.operator().front_key_file()).args(args);
        let front = Running::start(&mut command)?;
        front.until(|line| line["event"] == "ready")?;
        Ok(front)
    }

    fn sign_up(&self, name: &str) -> Result<Home> {
        let home = self.stage.home(name);
        home.run(&["signup", name, "--timeout", "60", "--cluster", &self.link])?.done()?;
        Ok(home)
    }

    /// Asks for a WebSocket, as a balancer would for `caller`. Returns the status too.
    fn upgrade(&self, path: &str, caller: &str) -> Result<(String, BufReader<TcpStream>)> {
        let mut socket = TcpStream::connect(&self.addr)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        write!(
            socket,
            "GET {path} HTTP/1.1\r\nHost: front\r\nConnection: upgrade\r\nUpgrade: websocket\r\n\
             Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\
             X-Forwarded-For: {caller}\r\n\r\n"
        )?;
        let mut socket = BufReader::new(socket);
        let head = socket.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let status = head.collect::<Vec<_>>().first().context("no answer")?[9..12].to_owned();
        Ok((status, socket))
    }
}

/// The next of a tunnel's messages, which must be short. `None` unless it is a notice.
fn notice(tunnel: &mut impl Read) -> Result<Option<FrontNotice>> {
    let mut head = [0; 2];
    tunnel.read_exact(&mut head)?;
    let mut payload = vec![0; head[1].into()];
    tunnel.read_exact(&mut payload)?;
    if head[0] == 0x89 {
        return notice(tunnel);
    }
    Ok(FrontNotice::parse(&String::from_utf8_lossy(&payload)))
}

fn operate(stage: &Stage, args: &[&str]) -> Result<Ran> {
    let mut command = Command::new(PROGRAM);
    command.args(["--json", "cluster", "--operator"]).arg(stage.cluster.dir().join("operator"));
    Running::start(command.args(args))?.finish()?.done()
}

#[test]
fn a_link_is_all_that_a_device_needs_and_a_lost_front_or_node_costs_a_reconnect() -> Result<()> {
    let mut public = Public::new("http", |options| options.invitations = true)?;
    let front = public.start_front(&[])?;
    let [alice, bob] = ["alice", "bob"].map(|name| public.stage.home(name));
    let invite = || anyhow::Ok(operate(&public.stage, &["invite"])?.field("link")?.to_owned());
    let (hers, his) = (invite()?, invite()?);
    let cut = alice.run(&["signup", "alice", "--cluster", &hers[..60]])?;
    assert!(cut.stderr.contains("cut short"), "{cut:?}");
    alice.run(&["signup", "alice", "--cluster", &format!("<{hers}>\n")])?.done()?;
    public.stage.join("bob", &["signup", "bob", "--invitation", &his], "")?.1.done()?;

    let watch = crate::watch(&alice)?;
    drop(front);
    public.stage.cluster.kill(0)?;
    bob.run(&["send", "@alice", "while it was gone", "--timeout", "60"])?.done()?;
    // She knows the nodes by now, and still has no way to them but the front.
    assert_ne!(alice.run(&["send", "@bob", "around it", "--timeout", "2"])?.code, 0);
    let front = public.start_front(&[])?;
    watch.until(|line| line["text"] == "while it was gone")?;
    let long = "long ".repeat(10_000) + "enough";
    alice.run(&["send", "@bob", &long, "--timeout", "60"])?.done()?;
    assert!(bob.texts(&["sync"])?.contains(&long));

    // The cluster's file names the same cluster as its link, and leads straight to the nodes.
    drop((front, watch));
    let file = public.stage.cluster.cluster_file();
    alice.run(&["device", "use-cluster", &file.to_string_lossy()])?.done()?;
    alice.run(&["send", "@bob", "directly", "--timeout", "60"])?.done().map(drop)
}

#[test]
fn a_standby_is_sent_to_another_front_and_hears_there_of_the_first_ones_death() -> Result<()> {
    let mut public = Public::new("http", |options| {
        (options.nodes, options.replicas) = (1, 1);
        options.limits.handshake_timeout_ms = 600_000;
    })?;
    let (other, metrics) = (public.ports.take()?, public.ports.take()?);
    let first = public.start_front(&[])?;
    let _second = public.start_front_at(&other, &["--metrics", &metrics])?;
    // A front refuses tunnels while its node is silent, and knows of the other only by a node's word.
    let open = |public: &Public, terms: &str, is_wanted: fn(FrontNotice) -> bool| {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let (status, mut tunnel) =
                public.upgrade(&format!("/tunnel/1?{terms}"), "192.0.2.1")?;
            if status == "101"
                && let Some(first) = notice(&mut tunnel)?.filter(|it| is_wanted(*it))
            {
                return Ok((first, tunnel));
            }
            ensure!(Instant::now() < deadline, "{terms} never has that answer");
            std::thread::sleep(Duration::from_millis(50));
        }
    };
    let FrontNotice::Through(id) = open(&public, "notices", |_| true)?.0 else {
        anyhow::bail!("a front does not name itself first")
    };
    let beside = format!("beside={id}&notices");
    open(&public, &beside, |it| it == FrontNotice::TryAnother)?;
    public.addr = other;
    let (through, mut standby) = open(&public, &beside, |_| true)?;
    assert!(matches!(through, FrontNotice::Through(second) if second != id));
    drop(first);
    while notice(&mut standby)?.context("the tunnel has ended")? != FrontNotice::Lost(id) {}

    let (mut socket, mut page) = (TcpStream::connect(metrics)?, String::new());
    socket.write_all(b"GET /metrics HTTP/1.1\r\nHost: front\r\n\r\n")?;
    socket.read_to_string(&mut page)?;
    assert!(page.contains("\nlanternpost_front_tunnels 1\n"), "{page}");
    Ok(())
}

#[test]
fn a_refused_sign_up_link_or_recovery_leaves_a_device_its_way_in() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let (front, stage) = (public.start_front(&[])?, &public.stage);
    let (member, _) = stage.join("member", &["signup", "alice"], "")?;
    let (waiting, offer) = stage.join("waiting", &["link", "alice", "--no-wait"], "")?;
    let (link, recover) = (&["link", "nobody"][..], &["recover"][..]);
    let tries = [
        (&member, &["signup", "bob"][..]),
        (&member, link),
        (&member, recover),
        (&waiting, link),
        (&waiting, recover),
    ];
    for (home, args) in tries {
        let ran = home.run(&[args, &["--timeout", "60", "--cluster", &public.link]].concat())?;
        assert_eq!(ran.code, 1, "{ran:?}");
    }
    drop(front);
    member.run(&["device", "approve", offer.field("code")?, "--timeout", "30"])?.done()?;
    waiting.run(&["send", "@alice", "directly", "--timeout", "30"])?.done().map(drop)
}

#[test]
fn a_front_and_a_sleeping_device_outlast_every_node_that_they_knew() -> Result<()> {
    let mut public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let _front = public.start_front(&[])?;
    let alice = public.sign_up("alice")?;
    alice.send("@alice", "before")?;
    let new = public.stage.cluster.add_node()?;
    public.stage.cluster.wait_ready(PATIENCE)?;
    let (path, deadline) = (format!("/tunnel/{}", new + 1), Instant::now() + PATIENCE);
    // Until the front has heard of the new node, its number leads to the old one, which is up.
    public.stage.cluster.stop(new)?;
    while public.upgrade(&path, "192.0.2.1")?.0 != "502" {
        ensure!(Instant::now() < deadline, "the front never hears of the new node");
        std::thread::sleep(Duration::from_millis(50));
    }
    public.stage.cluster.restart(new)?;
    public.stage.cluster.wait_ready(PATIENCE)?;
    public.stage.cluster.drain(&[0], PATIENCE)?;
    alice.run(&["send", "@alice", "after", "--timeout", "60"])?.done().map(drop)
}

#[test]
fn a_front_restarts_after_every_node_in_its_file_has_gone() -> Result<()> {
    let mut public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let (front, file) = (public.start_front(&[])?, public.stage.home("copy.json").dir);
    let (first, deadline) = (fs::read(&file)?, Instant::now() + PATIENCE);
    public.stage.cluster.add_node()?;
    public.stage.cluster.wait_ready(PATIENCE)?;
    while !file.with_extension("heard").exists() {
        ensure!(Instant::now() < deadline, "the front never keeps the new node's address");
        std::thread::sleep(Duration::from_millis(50));
    }
    drop(front);
    public.stage.cluster.drain(&[0], PATIENCE)?;
    fs::write(public.stage.cluster.cluster_file(), first)?;
    let addr = public.ports.take()?;
    public.start_front_at(&addr, &[]).map(drop)
}

#[test]
fn a_front_that_cannot_listen_says_why() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let (cluster, mut command) = (&public.stage.cluster, Command::new(PROGRAM));
    let taken = std::net::TcpListener::bind("127.0.0.1:0")?;
    command.args(["front", "--listen", &taken.local_addr()?.to_string(), "--cluster"]);
    command.arg(cluster.cluster_file()).arg("--key").arg(cluster.operator().front_key_file());
    let ended = command.output()?;
    assert_eq!(ended.status.code(), Some(1));
    assert!(String::from_utf8(ended.stderr)?.contains("can't listen on"));
    Ok(())
}

#[test]
fn a_node_shares_its_handshakes_among_a_fronts_callers_and_not_among_fronts() -> Result<()> {
    let public = Public::new("http", |options| {
        (options.nodes, options.replicas) = (1, 1);
        options.limits.handshakes_per_address = 4;
        options.limits.handshake_timeout_ms = 600_000;
    })?;
    let _front = public.start_front(&[])?;
    let stall = |_| {
        let (status, mut socket) = public.upgrade("/tunnel/1", "192.0.2.1")?;
        ensure!(status == "101", "{status}");
        // A message with the first byte of a handshake.
        socket.get_mut().write_all(&[0x82, 0x81, 0, 0, 0, 0, 0x16])?;
        Ok(socket)
    };
    let _stalled = (0..16).map(stall).collect::<Result<Vec<_>>>()?;
    public.sign_up("alice").map(drop)
}

#[test]
fn a_caller_names_a_node_only_by_its_number() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let _front = public.start_front(&[])?;
    let node = format!("/tunnel/{}", public.stage.cluster.nodes()[0].http);
    for path in [&*node, "/tunnel/", "/tunnel/65536", "/tunnel/1/../2", "/nodes", "/"] {
        assert_eq!(public.upgrade(path, "192.0.2.1")?.0, "404", "{path}");
    }
    Ok(())
}

#[test]
fn a_tunnel_reaches_nothing_of_a_node_but_its_door_for_devices() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let _front = public.start_front(&[])?;
    let link: JoinLink = public.link.parse()?;
    let tls = TlsConnector::from(Arc::new(lanternpost_pin::trust(link.key, &[b"http/1.1"])));
    tokio::runtime::Runtime::new()?.block_on(async {
        for path in [NODE_LIST_PATH, "/health/alive"] {
            let url = link.front.tunnel_to(1).addr;
            let tunnel =
                tunnel::open(Proxies::from_env(), &url, Default::default(), Default::default())
                    .await?;
            let mut node = tls.connect(TLS_SERVER_NAME.try_into()?, tunnel).await?;
            let (request, mut answer) = (format!("GET {path} HTTP/1.1\r\n\r\n"), String::new());
            node.write_all(request.as_bytes()).await.ok();
            node.read_to_string(&mut answer).await.ok();
            assert_eq!(answer, "", "{path}");
        }
        Ok(())
    })
}

#[test]
fn a_front_speaks_https_and_takes_up_a_renewed_certificate() -> Result<()> {
    let public = Public::new("https", |options| (options.nodes, options.replicas) = (1, 1))?;
    let [cert, key] = ["chain.pem", "key.pem"].map(|name| public.stage.home(name).dir);
    let issue = || {
        let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()])?;
        fs::write(&key, made.signing_key.serialize_pem())?;
        anyhow::Ok(fs::write(&cert, made.cert.pem())?)
    };
    issue()?;
    let tls = ["--tls-cert", &cert.to_string_lossy(), "--tls-key", &key.to_string_lossy()];
    let _front = public.start_front(&tls)?;
    let untrusted = public.stage.home("bob").run(&["signup", "bob", "--cluster", &public.link])?;
    assert!(format!("{untrusted:?}").contains("the front's certificate"), "{untrusted:?}");
    issue()?;
    let mut command = public.stage.home("alice").command();
    command.args(["--json", "signup", "alice", "--timeout", "50", "--cluster", &public.link]);
    Running::start(command.env("SSL_CERT_FILE", &cert))?.finish()?.done().map(drop)
}

#[test]
fn an_export_matches_its_hashes_and_holds_no_invitation() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let link =
        format!("https://app.example/#front=https://chat.example/lp&key=B{}", "A".repeat(86));
    let export = || {
        let mut command = Command::new(PROGRAM);
        command.args(["--json", "web", "export"]).arg(folder.path());
        Running::start(command.args(["--cluster", &format!("{link}&invitation=secret")]))?.finish()
    };
    fs::write(folder.path().join("other.html"), "")?;
    assert!(export()?.stderr.contains("other files"));
    fs::remove_file(folder.path().join("other.html"))?;
    export()?.done()?;
    let files = export()?.done()?.last()?["files"].as_u64();
    assert_eq!(files, Some(folder.path().read_dir()?.count() as u64 - 2));
    crate::shell(
        Command::new("sha256sum").args(["--quiet", "-c", "SHA256SUMS"]).current_dir(&folder),
    )?;
    let page = fs::read_to_string(folder.path().join("index.html"))?;
    assert!(page.contains("connect-src 'self' wss://chat.example;") && !page.contains("secret"));
    Ok(())
}

#[test]
fn a_running_device_takes_its_files_along_to_a_front() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let (alice, _) = public.stage.join("alice", &["signup", "alice"], "")?;
    let (_watch, file) = (crate::watch(&alice)?, public.stage.home("plan").dir);
    fs::write(&file, vec![7; 300_000])?;
    let (file, to) = (file.to_string_lossy(), format!("{}.copy", file.display()));
    let sent = alice.run(&["send", "@alice", "--file", &file, "--timeout", "60"])?.done()?;
    alice.run(&["device", "use-cluster", &public.link, "--timeout", "1"])?;
    let download = ["download", "@alice", sent.field("id")?, "--to", &to, "--timeout"];
    assert_ne!(alice.run(&[&download[..], &["2"]].concat())?.code, 0, "no front runs");
    let _front = public.start_front(&[])?;
    alice.run(&[&download[..], &["60"]].concat())?.done().map(drop)
}

#[test]
fn a_front_takes_a_key_that_was_saved_with_a_byte_order_mark() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let key = public.stage.cluster.operator().front_key_file();
    fs::write(&key, format!("\u{feff}{}\r\n", fs::read_to_string(&key)?))?;
    let _front = public.start_front(&[])?;
    public.sign_up("alice").map(drop)
}

#[test]
fn a_front_key_that_has_been_replaced_no_longer_counts() -> Result<()> {
    let public = Public::new("http", |options| (options.nodes, options.replicas) = (1, 1))?;
    let (key, url) =
        (public.stage.cluster.operator().front_key_file(), format!("http://{}", public.addr));
    let leaked = fs::read(&key)?;
    operate(&public.stage, &["front", &url, "--new-key"])?;
    operate(&public.stage, &["front", &url])?;
    assert_ne!(fs::read(&key)?, leaked);
    let _front = public.start_front(&[])?;
    public.sign_up("alice")?;
    // Only a node that has taken the preamble answers a bad TLS record with an alert.
    for (key, counts) in [(fs::read(&key)?, true), (leaked, false)] {
        let key = lanternpost_wire::FrontKey(hex::FromHex::from_hex(key.trim_ascii())?);
        let preamble = key.vouch(lanternpost_wire::OnBehalf::OfItself);
        let mut socket = TcpStream::connect(&public.stage.cluster.nodes()[0].addr)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.write_all(&[&preamble[..], &[22, 3, 1, 0, 4, 1, 0, 0, 0]].concat())?;
        assert_eq!(socket.read_exact(&mut [0]).is_ok(), counts);
    }
    Ok(())
}

#[test]
fn only_a_front_that_does_not_serve_the_app_may_have_a_path() -> Result<()> {
    let public = Public::new("http", |_| {})?;
    let (root, path) = ("https://app.example.net", "https://chat.example.org/lp");
    for args in [&["front", path][..], &["front", root, "--app", path]] {
        let error = operate(&public.stage, args).err().map(|it| format!("{it:?}"));
        assert!(error.is_some_and(|it| it.contains("without a path")), "{args:?}");
    }
    operate(&public.stage, &["front", path, "--app", "https://app.example.net/"]).map(drop)
}
