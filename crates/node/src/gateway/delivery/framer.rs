//! Frames one entry for its readers, encoding it once: a key record can have a thousand seats.

use bytes::Bytes;
use lanternpost_wire::{FromNode, Notice, Stored, encode};

use crate::gateway::inbox::own_fields;
use crate::shared_frame::{SharedMemory, Template, is_crowd};
use crate::{ConnId, Output};

pub(super) struct Framer<'a> {
    memory: &'a SharedMemory,
    readers: usize,
    /// Set if they are a crowd.
    template: Option<Template>,
    /// The present reader's frame, or in a crowd the first one's.
    frame: Bytes,
    /// The present reader's hints and seal, which end its frame.
    own: Bytes,
}

impl<'a> Framer<'a> {
    /// For an entry that has so many `readers` on this node.
    pub fn new(memory: &'a SharedMemory, readers: usize) -> Self {
        Self { memory, readers, template: None, frame: Bytes::new(), own: Bytes::new() }
    }

    /// Goes on to the reader who gets the entry as `stored`.
    pub fn turn_to(&mut self, stored: Stored) {
        let own = own_fields(&stored);
        let whole = || encode(&FromNode::Notice(Notice::Entry(stored.clone())));
        if self.frame.is_empty() {
            self.frame = whole();
            let share = || self.memory.push(self.frame.clone(), own.len());
            self.template = is_crowd(self.readers, self.frame.len()).then(share);
        } else if self.template.is_none() && own != self.own {
            self.frame = [&self.frame[..self.frame.len() - self.own.len()], &own].concat().into();
        }
        self.own = own.into();
        let shared = || self.template.as_ref().map(|it| it.ending_with(&self.own).to_bytes());
        debug_assert_eq!(shared().as_ref().unwrap_or(&self.frame), &whole());
    }

    /// The push to one of that reader's connections.
    pub fn output(&self, conn: ConnId) -> Output {
        match &self.template {
            Some(template) => Output::ToCrowd { conn, frame: template.ending_with(&self.own) },
            None => Output::ToDevice { conn, frame: self.frame.clone() },
        }
    }
}
