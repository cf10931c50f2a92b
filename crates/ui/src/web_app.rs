//! The web app: the same page, as static files that make the browser itself the device.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use lanternpost_wire::{AuthorityKey, JoinLink};
use sha2::{Digest, Sha256};

use crate::assets::FILES;

const PAGE: &str = "index.html";
const MODULE: &str = "core.wasm";
/// The build compresses it, since the best compression takes too long for a start.
const COMPRESSED_MODULE: &[u8] = include_bytes!("../page/core.wasm.br");
const SERVICE_WORKER: &str = "sw.js";

type Files = Vec<(&'static str, Vec<u8>)>;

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
    pub files: Files,
    /// The same for every file.
    pub headers: Vec<(&'static str, String)>,
}

impl WebApp {
    /// Only `index.html`, `sw.js` and the headers depend on `offer`.
    pub fn new(offer: &Offer) -> Self {
        let (fronts, link) = match offer {
            Offer::None => (" wss: ws://localhost:* ws://127.0.0.1:*".into(), String::new()),
            Offer::Own(key) => (String::new(), format!("#key={key}")),
            Offer::Linked(link) => (
                format!(" {}", link.front.tunnel_origin()),
                JoinLink { invitation: None, name: None, ..link.clone() }
                    .to_string()
                    .replace('&', "&amp;"),
            ),
        };
        let policy = format!(
            "default-src 'none'; script-src 'self' 'wasm-unsafe-eval'; worker-src 'self'; \
             style-src 'self'; img-src 'self' blob:; media-src blob:; \
             manifest-src 'self'; connect-src 'self'{fronts}; \
             base-uri 'none'; form-action 'none'; require-trusted-types-for 'script'; \
             trusted-types worker offline"
        );
        // The page has the policy too, for hosts that can't be told to send headers.
        let head = format!(
            r#"<html lang="en" data-device="browser">
  <head>
    <meta charset="utf-8">
    <meta http-equiv="Content-Security-Policy" content="{policy}">
    <meta name="cluster" content="{link}">
    <link rel="modulepreload" href="/api.js">
    <link rel="modulepreload" href="/tabs.js">
    <link rel="modulepreload" href="/module.js">
    <script type="module" async src="/early.js"></script>
    <link rel="manifest" href="/manifest.json">
    <link rel="apple-touch-icon" href="/icon-192.png">"#
        );
        let mut files: Files = FILES.iter().map(|&(name, bytes)| (name, bytes.into())).collect();
        let mut module = Vec::new();
        brotli::BrotliDecompress(&mut { COMPRESSED_MODULE }, &mut module)
            .expect("the build made it");
        files.push((MODULE, module));
        fill_in(
            &mut files,
            PAGE,
            "<html lang=\"en\">\n  <head>\n    <meta charset=\"utf-8\">",
            &head,
        );
        let kept = kept_offline(&files);
        fill_in(&mut files, SERVICE_WORKER, r#"{ version: "", files: {} }"#, &kept);
        let policy = format!("{policy}; frame-ancestors 'none'");
        fill_in(&mut files, SERVICE_WORKER, r#"POLICY = """#, &format!("POLICY = {policy:?}"));
        let headers = vec![
            ("Content-Security-Policy", policy),
            ("Cross-Origin-Opener-Policy", "same-origin".into()),
            ("Referrer-Policy", "no-referrer".into()),
            ("X-Content-Type-Options", "nosniff".into()),
        ];
        Self { files, headers }
    }

    /// The files in the same order, for `Content-Encoding: br`.
    pub fn compressed(&self) -> Files {
        let settings = brotli::enc::BrotliEncoderParams { quality: 6, ..Default::default() };
        let compress = |(name, bytes): &(_, Vec<u8>)| {
            if *name == MODULE {
                return (MODULE, COMPRESSED_MODULE.into());
            }
            let mut compressed = Vec::new();
            brotli::BrotliCompress(&mut &bytes[..], &mut compressed, &settings)
                .expect("it is in memory");
            (*name, compressed)
        };
        self.files.iter().map(compress).collect()
    }

    /// What a static host needs: each file, and beside it the same in Brotli.
    pub fn export(&self) -> Vec<(String, Vec<u8>)> {
        let plain = self.files.iter().map(|(name, bytes)| (name.to_string(), bytes.clone()));
        let compressed =
            self.compressed().into_iter().map(|(name, bytes)| (format!("{name}.br"), bytes));
        plain.chain(compressed).collect()
    }

    /// The exported files' hashes, as `sha256sum` writes them.
    pub fn hashes(&self) -> String {
        let line = |(name, bytes): &(_, Vec<u8>)| {
            format!("{}  {name}\n", hex::encode(Sha256::digest(bytes)))
        };
        self.export().iter().map(line).collect()
    }
}

fn fill_in(files: &mut Files, name: &str, blank: &str, text: &str) {
    for (_, bytes) in files.iter_mut().filter(|(it, _)| *it == name) {
        *bytes = String::from_utf8_lossy(bytes).replacen(blank, text, 1).into();
    }
}

/// The service worker's list. Any change to a file changes it, which is how a browser learns of one.
fn kept_offline(files: &Files) -> String {
    let hash = |bytes: &[u8]| format!("sha256-{}", BASE64_STANDARD.encode(Sha256::digest(bytes)));
    let path = |name| if name == PAGE { "/".into() } else { format!("/{name}") };
    let kept = files.iter().filter(|(name, _)| *name != SERVICE_WORKER);
    let kept: BTreeMap<String, _> = kept.map(|(name, bytes)| (path(*name), hash(bytes))).collect();
    let version = hash(kept.values().cloned().collect::<String>().as_bytes());
    format!("{:#}", serde_json::json!({"version": version, "files": kept}))
}
