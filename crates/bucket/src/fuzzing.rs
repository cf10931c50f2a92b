//! A fuzz target for the objects. The input is one of them, with the hashes that lead to it made to fit.

use std::sync::{Arc, Mutex};

use futures_executor::block_on;
use lanternpost_backup::{MemoryStore, with_checksum};
use lanternpost_cbor as cbor;
use lanternpost_replica::Writes;

use crate::bases::BaseWriter;
use crate::format::{self, Base, Files, Head, Layer, Lead, PackEnd, Pointer, Stamp, WRITERS};
use crate::objects::Span;
use crate::trimming::{Floors, Trimmed};
use crate::{CUTS, Cut, contents, heads};

const KINDS: u8 = 7;
const WRITER: u64 = 1;

/// A bucket with one shard. Its object of some kind may be swapped for another.
struct Builder<'a> {
    store: Mutex<MemoryStore>,
    swap: Option<(u8, &'a [u8])>,
    seeds: Vec<Vec<u8>>,
}

impl Builder<'_> {
    fn content(&mut self, sound: Vec<u8>) -> Vec<u8> {
        let kind = self.seeds.len() as u8;
        self.seeds.push([&[kind], &sound[..]].concat());
        self.swap.filter(|it| it.0 == kind).map_or(sound, |it| it.1.into())
    }

    fn put(&mut self, name: &str, content: Vec<u8>) -> Span {
        let span = Span::of(name, 0, &content);
        self.store
            .get_mut()
            .into_iter()
            .for_each(|it| _ = it.0.insert(name.into(), content.clone().into()));
        span
    }

    fn part(&mut self, name: &str, sound: Vec<u8>) -> Span {
        let content = self.content(sound);
        self.put(&format!("backup/{name}"), content)
    }

    fn fill(&mut self) -> Option<()> {
        let writes = |pos| Writes {
            keys: [(b"\xffkey"[..].into(), Some(b"value"[..].into()))].into(),
            records: [((7, pos), b"record"[..].into())].into(),
        };
        let (lead, moment) = (Lead { claim: Default::default(), term: 1 }, Default::default());
        let mut writer = BaseWriter::new(&self.store, (0, lead), moment, Vec::new());
        block_on(writer.add(writes(1))).ok()?;
        let mut link = block_on(writer.finish(None, 0, 0)).ok()?;
        let mut base: Base = block_on(link.span.decode(&self.store)).ok()?;
        let index = block_on(base.history[0].index.read(&self.store)).ok()?;
        base.history[0].index = self.part("index", index.into());
        link.span = self.part("base", cbor::to_vec(&base));
        let writes = self.part("writes", writes(2).encode());
        let layer = Layer { since: 0, until: 1, writes, previous: None, more: None };
        let tail = Some(self.part("layer", cbor::to_vec(&layer)));

        let (ledger, version, files) = (None, None, Files::None);
        let mut stamp = Stamp { moment, ledger, version, era: 0, shards: 1, at_ms: 0, files };
        let pointer =
            Pointer { head: Head { lead, stamp, base: link, tail: None }, writer: WRITER };
        let (name, content) =
            (format::pointer_name(0, &pointer), self.content(cbor::to_vec(&pointer)));
        self.put(&name, with_checksum(&name, &content).into());
        stamp.moment.commands = 1;
        let end =
            PackEnd { heads: vec![(0, Head { stamp, tail, ..pointer.head })], reach: vec![(0, 1)] };
        let content = self.content(cbor::to_vec(&end));
        for name in [1, 2].map(|number| format::pack_name(WRITER, number)) {
            let sealed = with_checksum(&name, &content);
            self.put(&name, [&sealed[..], &(sealed.len() as u64).to_be_bytes()].concat());
        }
        self.put(&format!("{WRITERS}{}", format::writer_name(WRITER)), Vec::new());
        let cut = Cut::latest(&self.store).map(|it| it.encode()).unwrap_or_default();
        let (name, content) = (format!("{CUTS}0"), self.content(cut));
        if self.swap.is_some_and(|it| it.0 == KINDS - 1) {
            self.put(&name, with_checksum(&name, &content).into());
        }
        Some(())
    }
}

fn build(swap: Option<(u8, &[u8])>) -> Builder<'_> {
    let mut builder = Builder { store: Mutex::default(), swap, seeds: Vec::new() };
    assert!(builder.fill().is_some());
    builder
}

/// A cut that verifies can be copied, and nothing that reads or trims it panics.
pub fn check(input: &[u8]) -> bool {
    let Some((kind, content)) = input.split_first() else { return false };
    let store = Arc::new(build(Some((kind % KINDS, content))).store);
    let verified = || Cut::latest(&*store).and_then(|cut| cut.verify(&*store).map(|_| cut));
    let Ok(cut) = verified() else { return false };
    assert_eq!(Cut::decode(&cut.encode()).as_ref(), Some(&cut));
    _ = (cut.quiet_shards(), cut.eras(), cut.commands(), cut.last_records());
    assert_eq!(cut.copy(&*store, &Mutex::<MemoryStore>::default()).map(drop), Ok(()));
    let share = cut.share(store.clone(), &Vec::from_iter(cut.shards()));
    let is_loaded = share.is_ok_and(|it| it.later().is_ok() && it.chunks(0).all(|it| it.is_ok()));
    let has_index = block_on(async {
        let head = heads::find(&*store, 0).await.ok()?.found?;
        let history = crate::Contents::of(&*store, &head).await.ok()?.history;
        let floors = Floors::find(&*store, 1).await.ok()?;
        floors.trim(&*store, 0, &mut Trimmed::new()).await.ok();
        contents::ends(&*store, &history).await.ok()
    });
    is_loaded && has_index.is_some()
}

/// One of each kind.
pub fn seeds() -> Vec<Vec<u8>> {
    build(None).seeds
}
