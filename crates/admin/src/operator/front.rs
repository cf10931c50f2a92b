//! The cluster's public address, and the links that lead to it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use lanternpost_server::{files, front_key};
use lanternpost_wire::{AuthorityKey, ClusterFile, FrontKey, JoinLink, WebAddress};

use super::Operator;

const LINK: &str = "link.txt";

impl Operator {
    /// Records where devices find the cluster's fronts and its web app, and writes the fronts' key.
    pub fn set_front(&self, front: WebAddress, app: WebAddress) -> Result<JoinLink> {
        front_key::save(&self.dir, &front_key::load(&self.dir)?)?;
        let link =
            JoinLink { app, front, key: self.authority_key()?, invitation: None, name: None };
        files::publish(&self.dir.join(LINK), &format!("{link}\n"))?;
        Ok(link)
    }

    /// The path of the key that fronts need.
    pub fn front_key_file(&self) -> PathBuf {
        front_key::path(&self.dir)
    }

    /// Draws a new key for the fronts. No earlier secret tells anything about it.
    pub fn replace_front_key(&self) -> Result<()> {
        front_key::save(&self.dir, &FrontKey(rand::random()))
    }

    /// The link with which devices join, once the cluster has a front.
    pub fn link(&self) -> Result<Option<JoinLink>> {
        let path = self.dir.join(LINK);
        let read = || Ok(files::read_text(&path)?.parse()?);
        let link: Result<_> = path.exists().then(read).transpose();
        link.with_context(|| format!("can't use {}; run `cluster front` again", path.display()))
    }

    fn authority_key(&self) -> Result<AuthorityKey> {
        let file = ClusterFile::parse(&files::read_text(&self.cluster_file())?)?;
        file.authority().context("the cluster file's certificate is damaged")
    }
}
