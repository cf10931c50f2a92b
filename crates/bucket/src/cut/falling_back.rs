//! Going back to an earlier state, where the latest is damaged.

use futures_executor::block_on;

use super::Cut;
use super::choosing::latest_copied;
use crate::format::{Head, Pointer};
use crate::objects::{Span, all};
use crate::{Contents, Error, Objects, heads};

impl Cut {
    /// Itself, if all its rows and records are sound. Otherwise each damaged shard goes back to its latest
    /// sound head, or all go back to the latest sound cut that was copied there, and [`Cut::check_is_latest`]
    /// says why. It reads all those bytes, and fails if no state is sound.
    pub fn or_earlier(self, objects: &dyn Objects) -> Result<Self, Error> {
        block_on(self.fall_back(objects))
    }

    async fn fall_back(self, objects: &dyn Objects) -> Result<Self, Error> {
        let checks = self.heads.iter().map(|head| damage(objects, head));
        let damages = all(Vec::from_iter(checks)).await?;
        let Some(first) = damages.iter().flatten().next().cloned() else { return Ok(self) };
        let mut heads = Vec::new();
        for ((shard, head), damage) in (0..).zip(&self.heads).zip(damages) {
            heads.push(match damage {
                Some(_) => earlier_head(objects, shard, head).await?,
                None => Some(head.clone()),
            });
        }
        let earlier = match heads.into_iter().collect() {
            Some(heads) => Self::of_nodes(objects, heads).await?,
            None => sound_copy(objects).await?.ok_or_else(|| first.clone())?,
        };
        let authority = earlier.authority.clone().or(self.authority);
        Ok(Self { shortfall: Some(first.to_string()), authority, ..earlier })
    }
}

async fn sound_copy(objects: &dyn Objects) -> Result<Option<Cut>, Error> {
    let mut tried = None;
    while let Some((_, cut)) = latest_copied(objects, tried.as_ref()).await?.found {
        let checks = cut.heads.iter().map(|head| damage(objects, head));
        if all(Vec::from_iter(checks)).await?.iter().all(Option::is_none) {
            return Ok(Some(cut));
        }
        tried = Some(cut);
    }
    Ok(None)
}

/// The latest sound head before `damaged` that nodes have written, under the same ledger.
async fn earlier_head(
    objects: &dyn Objects,
    shard: u16,
    damaged: &Head,
) -> Result<Option<Head>, Error> {
    let (pointers, mut search) = (heads::pointers(objects, shard), Search::new(objects, damaged));
    for name in pointers.names().await? {
        let Some(Pointer { head, writer }) = pointers.read(&name).await? else {
            continue;
        };
        let packs = heads::packs(objects, writer);
        for name in packs.names().await? {
            let Some(end) = packs.read(&name).await? else { continue };
            if end.reach.iter().all(|it| it.0 != shard || it.1 <= head.stamp.moment.commands) {
                break;
            } else if let Some(later) = heads::later_head(end, shard, &head)
                && search.accepts(&later).await?
            {
                return Ok(Some(later));
            }
        }
        if search.accepts(&head).await? {
            return Ok(Some(head));
        }
    }
    Ok(None)
}

/// Tries the heads of a shard from the latest down. They share most of their parts, which it reads once.
struct Search<'a> {
    objects: &'a dyn Objects,
    last: Head,
    sound: std::collections::HashSet<Span>,
}

impl<'a> Search<'a> {
    fn new(objects: &'a dyn Objects, damaged: &Head) -> Self {
        Self { objects, last: damaged.clone(), sound: Default::default() }
    }

    async fn accepts(&mut self, head: &Head) -> Result<bool, Error> {
        let ledger = |it: &Head| it.stamp.ledger.map(|it| it.0);
        if head.rank() >= self.last.rank() || ledger(head) != ledger(&self.last) {
            return Ok(false);
        }
        self.last = head.clone();
        Ok(found_damage(self.read(head).await)?.is_none())
    }

    async fn read(&mut self, head: &Head) -> Result<(), Error> {
        let contents = Contents::of(self.objects, head).await?;
        let unread = Vec::from_iter(contents.parts().filter(|it| !self.sound.contains(it)));
        for spans in unread.chunks(crate::objects::AT_ONCE) {
            read_all(self.objects, spans.iter().copied()).await?;
            self.sound.extend(spans.iter().copied().cloned());
        }
        Ok(())
    }
}

async fn damage(objects: &dyn Objects, head: &Head) -> Result<Option<Error>, Error> {
    found_damage(
        async { read_all(objects, Contents::of(objects, head).await?.parts()).await }.await,
    )
}

async fn read_all(objects: &dyn Objects, spans: impl Iterator<Item = &Span>) -> Result<(), Error> {
    all(spans.map(async |span| span.read(objects).await.map(drop))).await.map(drop)
}

/// A store that does not answer shows no damage.
fn found_damage(read: Result<(), Error>) -> Result<Option<Error>, Error> {
    match read {
        Err(error @ Error::Damaged(_)) => Ok(Some(error)),
        read => read.map(|()| None),
    }
}
