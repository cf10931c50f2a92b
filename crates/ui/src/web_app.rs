//! The web app: the same page, as static files that make the browser itself the device.

use lanternpost_wire::{AuthorityKey, JoinLink};
use sha2::{Digest, Sha256};

use crate::assets::FILES;

/// The cluster that the app offers to someone who opens it without a link.
#[derive(Clone, Debug)]
pub enum Offer {
    /// None. The app may then connect to any front.
    None,
    /// The one whose front serves the app.
    Own(AuthorityKey),
    /// This one, and no other.
    Linked(JoinLink),
}

/// The files of the web app, and the headers to serve them with.
pub struct WebApp {
    /// Each file's name and contents.
    pub files: Vec<(&'static str, Vec<u8>)>,
    /// The same for every file.
    pub headers: Vec<(&'static str, String)>,
}

impl WebApp {
    /// Only `index.html` and the headers depend on `offer`.
    pub fn new(offer: &Offer) -> Self {
        let (fronts, link) = match offer {
            Offer::None => (" wss: ws://localhost:* ws://127.0.0.1:*".into(), String::new()),
            Offer::Own(key) => (String::new(), format!("#key={key}")),
            Offer::Linked(link) => (
                format!(" {}", link.front.tunnel_origin()),
                JoinLink { invitation: None, ..link.clone() }.to_string().replace('&', "&amp;"),
            ),
        };
        let policy = format!(
            "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; \
             style-src 'self'; img-src 'self'; manifest-src 'self'; connect-src 'self'{fronts}; \
             base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; \
             trusted-types worker offline"
        );
        // The page has the policy too, for hosts that can't be told to send headers.
        let head = format!(
            "<html lang=\"en\" data-device=\"browser\">\n  <head>\n    \
             <meta http-equiv=\"Content-Security-Policy\" content=\"{policy}\">\n    \
             <meta name=\"cluster\" content=\"{link}\">"
        );
        let files = FILES.iter().map(|&(name, bytes)| match name {
            "index.html" => {
                let page = String::from_utf8_lossy(bytes);
                (name, page.replacen("<html lang=\"en\">\n  <head>", &head, 1).into())
            }
            _ => (name, bytes.into()),
        });
        let headers = vec![
            ("Content-Security-Policy", format!("{policy}; frame-ancestors 'none'")),
            ("Cross-Origin-Opener-Policy", "same-origin".into()),
            ("Referrer-Policy", "no-referrer".into()),
            ("X-Content-Type-Options", "nosniff".into()),
        ];
        Self { files: files.collect(), headers }
    }

    /// The files' hashes, as `sha256sum` writes them.
    pub fn hashes(&self) -> String {
        let line = |(name, bytes): &(_, Vec<u8>)| {
            format!("{}  {name}\n", hex::encode(Sha256::digest(bytes)))
        };
        self.files.iter().map(line).collect()
    }
}
