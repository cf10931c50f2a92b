//! Files are uploaded while nodes fail, and every one that was saved stays whole.

use lanternpost_wire::{ChatId, Denial, Failure, NodeId, Piece};
use rand::RngExt;

use super::{Checked, Run};
use crate::{Upload, World};

pub(super) struct Files {
    unsent: Upload,
    saved: Vec<Upload>,
    /// The node whose pieces have had bits flipped. It is the one that may lose its disk.
    damaged: Option<NodeId>,
}

impl Files {
    /// The sender is an account of its own, which no one else in the story meets.
    pub fn new(world: &mut World) -> Self {
        let (who, _) = world.sign_up("uploader");
        world.say(who, "@uploader", "first");
        let account = world.keys(who).0;
        let mut unsent = world.new_upload(who, ChatId::direct(&account, &account), 2);
        unsent.patience_ms = 600;
        world.crash(who);
        Self { unsent, saved: Vec::new(), damaged: None }
    }

    fn check(&self, world: &mut World) -> Checked {
        let is_settled = |world: &mut World| {
            let mut all = world.node_ids().into_iter().filter_map(|id| world.file_status(id));
            all.all(|it| it.short.is_empty() && it.handing_over == 0)
                && self.misplaced(world).is_none()
        };
        if !world.run_until(40_000, |world| world.is_serving() && is_settled(world)) {
            let all = Vec::from_iter(world.node_ids().into_iter().map(|id| world.file_status(id)));
            return Err(format!("pieces did not settle: {:?}, {all:?}", self.misplaced(world)));
        }
        for (upload, node) in self.saved.iter().zip(world.node_ids().into_iter().cycle()) {
            let mut upload = upload.clone();
            upload.patience_ms = 10_000;
            upload.fetch(world, node).map_err(|why| format!("a saved file is not whole: {why}"))?;
        }
        Ok(())
    }

    fn check_copies(&self, world: &mut World, least: usize) -> Checked {
        let all = Vec::from_iter(world.node_ids().into_iter().flat_map(|id| world.pieces_on(id)));
        let copies = |hash| all.iter().filter(|(name, _)| name.hash == hash).count();
        let pieces = self.saved.iter().flat_map(|upload| &upload.pieces);
        match pieces.map(|piece| copies(Piece::of(piece).hash)).min() {
            Some(fewest) if fewest < least => Err(format!("a saved piece is on {fewest} disks")),
            _ => Ok(()),
        }
    }

    /// A node that lacks a saved piece which it should have, or the reverse.
    fn misplaced(&self, world: &mut World) -> Option<NodeId> {
        let map = world.node(1)?.host().map()?;
        let shard = lanternpost_store::Placed::shard(&self.unsent.chat, map.placement.len() as u16);
        let homes = map.placement[usize::from(shard)].clone();
        world.node_ids().into_iter().find(|&id| {
            let (held, may_be_damaged) = (world.pieces_on(id), self.damaged == Some(id));
            let has = |hash| held.iter().any(|it| it.0.hash == hash && (it.1 || may_be_damaged));
            let mut pieces = self.saved.iter().flat_map(|upload| &upload.pieces);
            pieces.any(|piece| has(Piece::of(piece).hash) != homes.contains(&id))
        })
    }
}

impl Run {
    /// Goes on with an upload, and fetches a saved file.
    pub(super) fn file_step(&mut self, files: &mut Files) -> Checked {
        let ids = self.world.node_ids();
        let [up, down] = [(); 2].map(|()| ids[self.world.rng.random_range(0..ids.len())]);
        // Now and then the sender is too hasty, which the store must see.
        let is_ready = self.world.chance(0.2) || files.unsent.complete(&mut self.world, up).is_ok();
        if is_ready && files.unsent.send(&mut self.world, up).is_ok() {
            self.mark("a file was saved");
            let pieces = self.world.rng.random_range(1..4);
            let next = self.world.another_upload(&files.unsent, pieces);
            files.saved.push(std::mem::replace(&mut files.unsent, next));
        }
        files.check_copies(&mut self.world, if self.fragile.is_some() { 2 } else { 1 })?;
        if let Some((id, _)) = self.fragile
            && self.world.chance(0.05)
        {
            self.mark("bits flipped in a node's pieces");
            self.world.damage_pieces(id);
            files.damaged = Some(id);
        }
        match self.pick(&files.saved).map(|upload| upload.fetch(&mut self.world, down)) {
            Some(Err(Failure::Denied(why @ (Denial::NoSuchFile | Denial::FileLost)))) => {
                Err(format!("a saved file was denied: {why}"))
            }
            _ => Ok(()),
        }
    }

    /// Every saved file is whole and on its homes, and is so again after a restore.
    pub(super) fn check_files(&mut self, files: &Files) -> Checked {
        // The operator may have yet to trust the disks, which closes every connection.
        self.world.run_for(3_000);
        files.check(&mut self.world)?;
        let backup = self.world.back_up();
        self.world.restore(&backup);
        self.world.run_for(3_000);
        files.check(&mut self.world).map_err(|why| format!("after a restore, {why}"))
    }
}
