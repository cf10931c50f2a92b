//! Which addresses a device can have a node call.
//!
//! An endpoint is checked when it is registered and before each request. The runtime then resolves
//! its name, and connects only to an address that [`is_public`].

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use http::Uri;
use lanternpost_wire::MAX_ENDPOINT_BYTES;
use serde::{Deserialize, Serialize};

/// Chrome's, Firefox's, Safari's and Edge's, and the most common one for UnifiedPush.
const USUAL_HOSTS: [&str; 6] = [
    "fcm.googleapis.com",
    "jmt17.google.com",
    "*.push.services.mozilla.com",
    "*.push.apple.com",
    "*.notify.windows.com",
    "ntfy.sh",
];

/// IANA's blocks for special purposes, multicast, and the address of Azure's host agent.
const INTERNAL_V4: [([u8; 4], u32); 15] = [
    ([0, 0, 0, 0], 8),
    ([10, 0, 0, 0], 8),
    ([100, 64, 0, 0], 10),
    ([127, 0, 0, 0], 8),
    ([168, 63, 129, 16], 32),
    ([169, 254, 0, 0], 16),
    ([172, 16, 0, 0], 12),
    ([192, 0, 0, 0], 24),
    ([192, 0, 2, 0], 24),
    ([192, 88, 99, 0], 24),
    ([192, 168, 0, 0], 16),
    ([198, 18, 0, 0], 15),
    ([198, 51, 100, 0], 24),
    ([203, 0, 113, 0], 24),
    ([224, 0, 0, 0], 3),
];
/// All else is local, multicast, or a mapped or translated IPv4 address.
const GLOBAL_V6: ([u16; 2], u32) = ([0x2000, 0], 3);
/// Within that: Teredo and other protocols, documentation, 6to4, and documentation again.
const INTERNAL_V6: [([u16; 2], u32); 4] =
    [([0x2001, 0], 23), ([0x2001, 0xdb8], 32), ([0x2002, 0], 16), ([0x3fff, 0], 20)];

/// The push services that a node calls. Give every node the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PushServices {
    /// Their names. `*.example.org` stands for all names under that one, and `*` for any.
    pub hosts: Vec<String>,
    /// A `mailto:` or `https:` address at which they can reach the operator. Apple's asks for one.
    pub contact: Option<String>,
    // It lets tests play the push service, which has no figure. It is off because it opens one local
    // port to devices' requests. Only local clusters should set it. See journal/decisions/wake-ups.md.
    /// An address on loopback that is called over plain HTTP, in place of all `hosts`.
    pub stub: Option<SocketAddr>,
}

impl Default for PushServices {
    fn default() -> Self {
        Self { hosts: USUAL_HOSTS.map(Into::into).into(), contact: None, stub: None }
    }
}

impl PushServices {
    /// The address to post to, or why `endpoint` may not be called.
    pub fn check(&self, endpoint: &str) -> Result<Uri, &'static str> {
        if endpoint.len() > MAX_ENDPOINT_BYTES {
            return Err("the endpoint is longer than 1,024 bytes");
        }
        if !endpoint.bytes().all(|it| it.is_ascii_graphic()) {
            return Err("the endpoint has a space, or an invisible or non-ASCII character");
        }
        let uri: Uri = endpoint.parse().map_err(|_| "the endpoint is not a web address")?;
        let authority = uri.authority().map_or("", |it| it.as_str()).to_ascii_lowercase();
        if let Some(stub) = self.stub {
            let is_stub = uri.scheme_str() == Some("http") && authority == stub.to_string();
            return is_stub
                .then_some(uri)
                .ok_or("this cluster calls only its stub of a push service");
        }
        let host = authority.strip_suffix(":443").unwrap_or(&authority);
        if uri.scheme_str() != Some("https") || !is_domain(host) {
            return Err("the endpoint must begin with https:// and a domain name, on port 443");
        }
        let allows = |pattern: &String| match &*pattern.to_ascii_lowercase() {
            "*" => true,
            name if name.starts_with("*.") => host.ends_with(&name[1..]),
            name => host == name,
        };
        let why = "the endpoint's host is not among this cluster's push services; ask its operator to add it to `wakeups.hosts`";
        self.hosts.iter().any(allows).then_some(uri).ok_or(why)
    }
}

/// A last label that begins with a letter rules out every way to spell an address.
fn is_domain(host: &str) -> bool {
    let is_label =
        |it: &str| !it.is_empty() && it.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-');
    host.split('.').all(is_label)
        && host.rsplit_once('.').is_some_and(|(_, last)| last.starts_with(char::is_alphabetic))
}

/// Whether `address` is on the public internet.
pub fn is_public(address: IpAddr) -> bool {
    match address {
        IpAddr::V4(address) => !INTERNAL_V4.iter().any(|(block, bits)| {
            (address.to_bits() ^ Ipv4Addr::from(*block).to_bits()).leading_zeros() >= *bits
        }),
        IpAddr::V6(address) => {
            let is_in = |&([a, b], bits): &([u16; 2], u32)| {
                let block = Ipv6Addr::new(a, b, 0, 0, 0, 0, 0, 0);
                (address.to_bits() ^ block.to_bits()).leading_zeros() >= bits
            };
            is_in(&GLOBAL_V6) && !INTERNAL_V6.iter().any(is_in)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_public_addresses_pass() {
        let internal = "0.0.0.0 0.1.2.3 10.0.0.1 100.64.0.1 100.127.255.255 127.0.0.1 127.255.0.1 \
            168.63.129.16 169.254.169.254 172.16.0.1 172.31.255.255 192.0.0.192 192.168.1.1 198.19.0.1 \
            224.0.0.1 240.0.0.1 255.255.255.255 :: ::1 ::127.0.0.1 ::ffff:10.0.0.1 ::ffff:8.8.8.8 \
            64:ff9b::a00:1 64:ff9b:1::1 100::1 2001::1 2001:db8::1 2002:7f00:1:: fc00::1 fd00:ec2::254 \
            fe80::1 fec0::1 ff02::1";
        let public = "1.1.1.1 9.255.255.255 11.0.0.0 100.63.255.255 100.128.0.0 172.15.255.255 \
            172.32.0.0 223.255.255.255 2001:200::1 2001:4860::1 2a00:1450::1";
        for (all, expected) in [(internal, false), (public, true)] {
            for address in all.split_whitespace() {
                assert_eq!(is_public(address.parse().unwrap()), expected, "{address}");
            }
        }
    }

    #[test]
    fn even_with_any_host_allowed_an_endpoint_is_https_to_a_name_on_port_443() {
        let any = PushServices { hosts: vec!["*".into()], ..PushServices::default() };
        let refused = "http://a.example/ ftp://a.example/ file:///etc/passwd a.example /path \
            https://a.example:8443/ https://a.example:0443/ https://a.example./ https://localhost/ \
            https://127.0.0.1/ https://127.1/ https://2130706433/ https://0x7f.0.0.0x1/ https://[::1]/ \
            https://8.8.8.8/ https://a.example@10.0.0.1/ https://user@a.example/ https://a%2eexample/ \
            https://10.0.0.1#.a.example https://10.0.0.1\\.a.example/ https://10.0.0.1?.a.example";
        let long = format!("https://a.example/{}", "x".repeat(MAX_ENDPOINT_BYTES));
        for endpoint in refused.split_whitespace().chain(["", &long, "https://a.example/\r\nA: b"])
        {
            assert!(any.check(endpoint).is_err(), "{endpoint}");
        }
        assert!(any.check("https://A.example:443/up?x=1").is_ok());
        for pasted in ["https://a.example/up\u{200b}", "\u{feff}https://a.example/up"] {
            assert!(any.check(pasted).is_err_and(|why| why.contains("invisible")), "{pasted}");
        }
    }

    #[test]
    fn a_host_must_be_listed_and_a_stub_replaces_the_list() {
        let usual = PushServices::default();
        let passes = |host| usual.check(&format!("https://{host}/x")).is_ok();
        assert_eq!(["ntfy.sh", "web.push.apple.com"].map(passes), [true; 2]);
        let others = ["xntfy.sh", "a.ntfy.sh", "ntfy.sh.a.example", "xpush.apple.com"];
        assert_eq!(others.map(passes), [false; 4]);
        let local = PushServices { stub: "127.0.0.1:81".parse().ok(), ..PushServices::default() };
        let endpoints = ["http://127.0.0.1:81/x", "http://127.0.0.1:811/x", "https://ntfy.sh/x"];
        assert_eq!(endpoints.map(|it| local.check(it).is_ok()), [true, false, false]);
    }
}
