//! `cluster front`: naming the cluster's public address.

use anyhow::Result;
use clap::Args;
use lanternpost_wire::WebAddress;
use serde_json::json;

use super::say;
use crate::Operator;

#[derive(Args, Debug)]
pub(super) struct Address {
    /// Where devices reach the front, or the load balancer before several
    url: WebAddress,
    /// Where the web app is served [default: by the front]
    #[arg(long, value_name = "URL")]
    app: Option<WebAddress>,
}

impl Address {
    pub(super) fn run(&self, operator: &Operator, json: bool) -> Result<()> {
        let app = self.app.as_ref().unwrap_or(&self.url);
        let link = operator.set_front(self.url.clone(), app.clone())?.to_string();
        let (cluster, key) = (operator.cluster_file(), operator.front_key_file());
        let (option, export) = match &self.app {
            Some(app) => (
                "",
                format!(
                    "Publish at {app} the files from: lanternpost web export DIR --cluster '{link}'\n"
                ),
            ),
            None => (" --serve-app", String::new()),
        };
        let text = format!(
            "Copy {} and {} to each front, and there run:\n  \
             lanternpost front --cluster cluster.json --key front.key --tls-cert FILE --tls-key FILE{option}\n\
             {export}Devices join with this link, and `cluster invite --link` adds an invitation to it:\n  {link}",
            cluster.display(),
            key.display(),
        );
        say(json, json!({"link": link, "key_file": key.to_string_lossy()}), text)
    }
}
