//! Makes a cut of shards that were loaded from a follower's folder, of any release.

use bytes::Bytes;
use futures_executor::block_on;
use lanternpost_backup::Claim;
use lanternpost_files::PieceName;
use lanternpost_node::backup::Later;
use lanternpost_replica::Restore;
use lanternpost_store::{Shard, Tier};
use lanternpost_wire::Version;

use super::{Cause, Cut, LaterRecord};
use crate::bases::{BaseWriter, PART_BYTES};
use crate::format::{Files, Head, Lead, Stamp, part_name, piece_name};
use crate::objects::{Span, all, has, put};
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
    /// Writes every shard of `loaded` to `to`, with the pieces that `piece` gives, and then the cut.
    pub fn write(
        self,
        (mut loaded, later): (Restore<Shard>, Later),
        piece: impl Fn(&PieceName) -> Result<Option<Bytes>, Error>,
        to: &dyn Objects,
    ) -> Result<Cut, Error> {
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
        cut.for_each_shard(to, |shard, contents| {
            let names = cut.piece_names(to, (shard, contents))?;
            let store = async |name| match has(to, &piece_name(&name)).await? {
                true => Ok(()),
                false => store_piece(to, &name, piece(&name)?).await,
            };
            block_on(all(names.into_iter().filter(|_| !leaves_files_out).map(store))).map(drop)
        })?;
        block_on(cut.save(to)).map(|()| cut)
    }
}
