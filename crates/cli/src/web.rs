//! `web export`, and the web app for a front to serve.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use lanternpost_front::Site;
use lanternpost_ui::{Offer, WebApp};
use lanternpost_wire::{AuthorityKey, JoinLink};

const HASHES: &str = "SHA256SUMS";

#[derive(Subcommand)]
pub(crate) enum Web {
    /// Write the web app as static files, with their hashes. Whoever serves them could steal its keys
    #[command(
        after_help = "Example:\n  lanternpost web export site --cluster \"$(cat operator/link.txt)\""
    )]
    Export {
        /// A new folder, or one that holds an earlier export
        dir: PathBuf,
        /// The cluster's link. The app then offers that cluster, and can connect to no other
        #[arg(long, value_name = "LINK")]
        cluster: Option<JoinLink>,
    },
}

impl Web {
    pub(crate) fn run(self, json: bool) -> Result<()> {
        let Self::Export { dir, cluster } = self;
        let app = WebApp::new(&cluster.map_or(Offer::None, Offer::Linked));
        let shown = dir.display();
        std::fs::create_dir_all(&dir).with_context(|| format!("can't create {shown}"))?;
        ensure!(
            dir.read_dir()?.next().is_none()
                || dir.join("_headers").exists() && dir.join(HASHES).exists(),
            "{shown} holds other files, which would share the app's origin; choose a new folder"
        );
        let headers = app.headers.iter().map(|(name, value)| format!("  {name}: {value}\n"));
        let headers = format!("/*\n{}", headers.collect::<String>());
        let lists = [(HASHES.into(), app.hashes().into()), ("_headers".into(), headers.into())];
        let files = app.export();
        for (name, bytes) in lists.iter().chain(&files) {
            let path = dir.join(name);
            std::fs::write(&path, bytes)
                .with_context(|| format!("can't write {}", path.display()))?;
        }
        let count = files.len();
        let said = match json {
            true => serde_json::json!({"status": "done", "files": count}).to_string(),
            false => format!(
                "Wrote {count} files to {shown}, with their hashes in {HASHES}.\n\
                 Serve them over HTTPS at the root of an origin of their own, with the headers in _headers.\n\
                 Have the host answer with each file's .br where a browser accepts Brotli."
            ),
        };
        Ok(writeln!(std::io::stdout(), "{said}")?)
    }
}

pub(crate) fn site(key: AuthorityKey) -> Site {
    let app = WebApp::new(&Offer::Own(key));
    let files = app.compressed().into_iter().zip(app.files);
    Site::new(files.map(|((name, brotli), (_, plain))| (name, plain, brotli)), app.headers)
}
