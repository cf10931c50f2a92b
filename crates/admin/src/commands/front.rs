//! `cluster front`: naming the cluster's public address.

use anyhow::{Result, ensure};
use clap::Args;
use lanternpost_wire::WebAddress;
use serde_json::json;

use super::{confirm, say};
use crate::Operator;

const KEY_IS_ELSEWHERE: &str = "the fronts' key, which another folder has replaced and this \
    command writes only with --authority,";

#[derive(Args, Debug)]
pub(super) struct Address {
    /// Where devices reach the front, or the load balancer before several
    url: WebAddress,
    /// Where the web app is served. Give the front's URL if that serves it [default: as before, or at first by the front]
    #[arg(long, value_name = "URL")]
    app: Option<WebAddress>,
    /// Replace the fronts' key, because it has leaked. Each front is cut off until it has the new one
    #[arg(long)]
    new_key: bool,
}

impl Address {
    pub(super) fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        let own_origin = match &self.app {
            Some(app) => Some(app.clone()).filter(|app| *app != self.url),
            None => operator.link().ok().flatten().filter(|it| it.app != it.front).map(|it| it.app),
        };
        let app = own_origin.as_ref().unwrap_or(&self.url);
        ensure!(
            !app.has_path(),
            "the web app can't run at {app}; give it an address without a path, if need be with --app"
        );
        if self.new_key {
            if !json {
                confirm("Each front is cut off until you restart it with the new key. Go on?")?;
            }
            operator.replace_front_key()?;
        }
        let link = operator.set_front(self.url.clone(), app.clone())?.to_string();
        let with_key = if self.new_key { ", with a new key" } else { "" };
        operator.note_now(format!("names the front {}{with_key}", self.url))?;
        let (cluster, key) = (operator.cluster_file(), operator.front_key_file());
        let (option, export) = match &own_origin {
            Some(app) => (
                "",
                format!(
                    "Publish at {app} the files from: lanternpost web export DIR --cluster '{link}'\n"
                ),
            ),
            None => (" --serve-app", String::new()),
        };
        let key = operator.has_front_key()?.then_some(key);
        let key_words = key.as_ref().map_or(KEY_IS_ELSEWHERE.into(), |it| it.display().to_string());
        let text = format!(
            "Copy {} and {key_words} to each front, and there run:\n  \
             lanternpost front --cluster cluster.json --key front.key --tls-cert FILE --tls-key FILE{option}\n\
             {export}Devices join with this link, and `cluster invite --link` adds an invitation to it:\n  {link}",
            cluster.display(),
        );
        say(
            json,
            json!({"link": link, "key_file": key.as_ref().map(|it| it.to_string_lossy())}),
            text,
        )
    }
}
