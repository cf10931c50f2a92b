//! Makes a cut of shards that were loaded from a follower's folder, of any release.

use bytes::Bytes;
use futures_executor::block_on;
use lanternpost_backup::Claim;
use lanternpost_files::PieceName;
use lanternpost_node::backup::Later;
use lanternpost_replica::Restore;
use lanternpost_store::{Shard, Tier};
use lanternpost_wire::Version;

use super::copying::Fill;
use super::{Cause, Cut, Findings, LaterRecord};
use crate::bases::{BaseWriter, PART_BYTES};
use crate::format::{Files, Head, Lead, Stamp, part_name};
use crate::objects::{Span, all, put};
use crate::pieces::store_piece;
use crate::{Error, Objects};

/// What the folder's manifest says.
pub struct Import {
    /// The certificate of the cluster's authority.
    pub authority: String,
    /// The cluster's active version, if the folder has one.
    pub version: Option<Version>,
    /// The era in which the cluster was founded or restored, and the latest that the folder knows of.
    pub eras: (u64, u64),
    /// The Unix time of its cut.
    pub at_ms: u64,
    /// Whether it leaves the pieces of files out.
    pub leaves_files_out: bool,
}

impl Import {
    /// Writes every shard of `loaded` to `to`, with the pieces that `piece` gives and the old history
    /// in `from`, and then the cut, as [`Cut::copy`] does. A piece that is `None` was lost by the cluster.
    pub fn write(
        self,
        (mut loaded, later): (Restore<Shard>, Later),
        piece: impl Fn(&PieceName) -> Result<Option<Bytes>, Error>,
        (from, to): (&dyn Objects, &dyn Objects),
    ) -> Result<(Cut, Findings), Error> {
        let Self { authority, version, eras: (era, latest_era), at_ms, leaves_files_out } = self;
        let (claim, mut heads) = (Claim::above(None, latest_era, 0, 0), Vec::new());
        let lead = Lead { claim, term: 0 };
        let shards = loaded.shards().count() as u16;
        for shard in 0..shards {
            let missing = || Error::Failed(format!("shard {shard} was not loaded"));
            let machine = loaded.machine(shard).ok_or_else(missing)?;
            let ledger = machine.gate().ledger().zip(machine.holding().map(|it| it.next));
            let files = match machine.files().log_end {
                0 => Files::None,
                _ if leaves_files_out => Files::LeftOut,
                _ => Files::Copied,
            };
            let moment = machine.moment();
            let stamp = Stamp { moment, ledger, version, era, shards, at_ms, files };
            let export = loaded.export(shard)?.ok_or_else(missing)?;
            let mut writer = BaseWriter::new(to, (shard, lead), moment, Vec::new());
            for page in export.pages(Default::default(), PART_BYTES) {
                block_on(writer.add(page?))?;
            }
            let base = block_on(writer.finish(None, 0, at_ms))?;
            heads.push(Head { lead, stamp, base, tail: None });
        }
        let mut cut = Cut { authority: Some(authority), ..Cut::of(heads) };
        for (shard, records) in later.records {
            for record in records {
                let content = Span::of(&part_name("rows", (shard, lead), 0, &record), 0, &record);
                block_on(put(to, &content.object, record))?;
                cut.later.push(LaterRecord { shard, content, tier: Tier::Groups });
            }
        }
        cut.causes =
            later.causes.into_iter().map(|(shard, command)| Cause { shard, command }).collect();
        let store = async |name: &PieceName, fill: Fill| {
            if fill.keeps_piece(to, name).await? {
                return Ok(());
            }
            match piece(name) {
                // The reading of the copy reports it.
                Err(Error::Damaged(_)) => Ok(()),
                piece => store_piece(to, name, piece?).await,
            }
        };
        let found = cut.publish(to, |fill| {
            cut.for_each_shard(to, |shard, contents| {
                let (segments, pieces) = contents.named(to, shard)?;
                fill.old_history(shard, &segments, from, to)?;
                let pieces = pieces.iter().filter(|_| !leaves_files_out);
                block_on(all(pieces.map(|name| store(name, fill)))).map(drop)
            })
        })?;
        Ok((cut, found))
    }
}
