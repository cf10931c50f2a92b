//! Listeners on loopback that act out each way in which an address or a proxy can fail.
#![allow(clippy::unwrap_used)]

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket};

use super::*;

const PATIENCE: Duration = Duration::from_secs(30);

/// Says a byte, and expects to hear `!`.
async fn handshake(mut socket: TcpStream) -> io::Result<SocketAddr> {
    socket.write_u8(b'?').await?;
    match socket.read_u8().await? {
        b'!' => socket.peer_addr(),
        _ => Err(io::Error::other("a stranger")),
    }
}

/// Listens, and goes through `script` on each connection: what must be heard, and what is then said.
async fn serve(ip: &str, script: &'static [(&[u8], &[u8])]) -> SocketAddr {
    let listener = TcpListener::bind((ip, 0)).await.unwrap();
    let addr = listener.local_addr().unwrap();
    tokio::spawn(async move {
        let mut held = Vec::new();
        while let Ok((mut socket, _)) = listener.accept().await {
            for (hear, say) in script {
                let mut heard = vec![0; hear.len()];
                socket.read_exact(&mut heard).await.unwrap();
                assert_eq!(heard.escape_ascii().to_string(), hear.escape_ascii().to_string());
                socket.write_all(say).await.unwrap();
            }
            held.push(socket);
        }
    });
    addr
}

/// A socket that is bound and doesn't listen, so connections to it are refused.
fn bound() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

#[tokio::test]
async fn the_address_that_answers_wins_wherever_it_is_listed() {
    let refusing = bound();
    // A listener whose backlog is full ignores connections, as a broken route does.
    let silent = bound().listen(0).unwrap();
    let _backlog = TcpStream::connect(silent.local_addr().unwrap()).await.unwrap();
    let mute = serve("127.0.0.1", &[]).await;
    let stranger = serve("127.0.0.1", &[(b"?", b"x")]).await;
    let good = serve("127.0.0.1", &[(b"?", b"!")]).await;
    for bad in [refusing.local_addr().unwrap(), silent.local_addr().unwrap(), mute, stranger] {
        for addrs in [vec![bad, good], vec![good, bad]] {
            let won = tokio::time::timeout(PATIENCE, race(addrs, handshake)).await;
            assert_eq!(won.unwrap().unwrap(), good);
        }
    }
    let failed = race(vec![stranger, refusing.local_addr().unwrap()], handshake).await;
    assert_eq!(failed.unwrap_err().to_string(), "a stranger");
}

#[test]
fn families_take_turns() {
    let parse = |text: &str| text.split(' ').map(|addr| addr.parse().unwrap()).collect::<Vec<_>>();
    let listed = parse("[::1]:1 [::1]:2 [::1]:3 127.0.0.1:4 127.0.0.1:5");
    assert_eq!(
        alternate_families(listed),
        parse("[::1]:1 127.0.0.1:4 [::1]:2 127.0.0.1:5 [::1]:3")
    );
}

#[tokio::test]
async fn http_and_socks_proxies_are_given_the_name_and_the_password() {
    const CONNECT: &[u8] = b"CONNECT n1.invalid:7400 HTTP/1.1\r\nHost: n1.invalid:7400\r\n\
        Proxy-Authorization: Basic YW5uOnB3\r\n\r\n";
    let http = serve("127.0.0.1", &[(CONNECT, b"HTTP/1.1 200 OK\r\n\r\n"), (b"?", b"!")]).await;
    let socks = &[
        (&b"\x05\x01\x02"[..], &b"\x05\x02"[..]),
        (b"\x01\x03ann\x02pw", b"\x01\x00"),
        (b"\x05\x01\x00\x03\x0an1.invalid\x1c\xe8", b"\x05\x00\x00\x01\0\0\0\0\0\0"),
        (b"?", b"!"),
    ];
    let socks = serve("127.0.0.1", Vec::leak(socks.to_vec())).await;
    for (scheme, proxy) in [("http", http), ("socks5h", socks)] {
        let proxies = Proxies::new(&format!("{scheme}://ann:pw@{proxy}"), "");
        assert_eq!(connect(&proxies, "n1.invalid:7400", handshake).await.unwrap(), proxy);
    }
}

#[test]
fn this_machine_and_exempt_hosts_need_no_proxy() {
    let proxies = Proxies::new("http://127.0.0.1:1", ".inside.invalid");
    for addr in ["localhost:1", "127.0.0.9:1", "[::1]:1", "n1.inside.invalid:1"] {
        assert!(proxies.leading_to(addr).is_none(), "{addr}");
    }
    assert!(proxies.leading_to("n1.invalid:1").is_some());
}

#[tokio::test]
async fn a_proxy_that_refuses_or_hangs_is_gone_round() {
    let good = serve("127.0.0.1", &[(b"?", b"!")]).await;
    // The resolver reads this as 127.0.0.1, but to the choice of a proxy it is a name.
    let name = format!("127.1:{}", good.port());
    let refusing = serve("127.0.0.1", &[(b"CONNECT", b"HTTP/1.1 403 Forbidden\r\n\r\n")]).await;
    for proxy in [refusing, serve("127.0.0.1", &[]).await] {
        let proxies = Proxies::new(&format!("http://ann:secret@{proxy}"), "");
        assert!(proxies.leading_to(&name).is_some());
        let won = tokio::time::timeout(PATIENCE, connect(&proxies, &name, handshake)).await;
        assert_eq!((won.unwrap().unwrap(), proxies.failure()), (good, None));
    }
    let (closed, proxies) = (bound(), Proxies::new(&format!("http://ann:secret@{refusing}"), ""));
    let name = format!("127.1:{}", closed.local_addr().unwrap().port());
    let error = connect(&proxies, &name, handshake).await.unwrap_err().to_string();
    assert!(error.contains("the proxy") && !error.contains("secret"), "{error}");
    assert_eq!(proxies.failure(), Some(error));
}

#[tokio::test]
async fn a_password_works_whether_or_not_it_is_escaped() {
    const CONNECT: &[u8] = b"CONNECT n1.invalid:7400 HTTP/1.1\r\nHost: n1.invalid:7400\r\n\
        Proxy-Authorization: Basic YW5uOj8vIEAj\r\n\r\n";
    let proxy = serve("127.0.0.1", &[(CONNECT, b"HTTP/1.1 200 OK\r\n\r\n"), (b"?", b"!")]).await;
    for start in ["http://ann:?/ @#", " ann:%3F%2F%20%40%23"] {
        let proxies = Proxies::new(&format!("{start}@{proxy}/"), "");
        assert_eq!(connect(&proxies, "n1.invalid:7400", handshake).await.unwrap(), proxy);
    }
}

#[test]
fn a_setting_that_names_no_proxy_is_blamed() {
    for (url, is_flawed) in [("ftp://a.invalid", true), ("http://a b", true), ("", false)] {
        let proxies = Proxies::new(url, "");
        assert!(proxies.leading_to("n1.invalid:1").is_none());
        assert_eq!(proxies.failure().is_some(), is_flawed, "{url}");
    }
}
