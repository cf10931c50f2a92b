//! Storing, sending and fetching files with a device's keys and no device, one call at a time.

use bytes::Bytes;
use lanternpost_identity::{AccountId, HolderKeys};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, Entry, Failure, FileId, MessageId, NodeId, Piece,
    Request,
};
use rand::RngExt;

use super::{Who, World};

/// A file that a script sends.
#[derive(Clone)]
pub struct Upload {
    /// Its conversation.
    pub chat: ChatId,
    /// Its pieces.
    pub pieces: Vec<Bytes>,
    /// How long each call is waited for.
    pub patience_ms: u64,
    sender: (AccountId, HolderKeys),
}

impl Upload {
    /// The id that nodes know it by.
    pub fn id(&self) -> FileId {
        FileId::of(&self.chat, &self.sender.0, &self.list())
    }

    fn list(&self) -> Vec<Piece> {
        self.pieces.iter().map(|piece| Piece::of(piece)).collect()
    }

    /// The call that reserves it, or asks what is missing.
    pub fn store(&self) -> Request {
        Request::StoreFile { chat: self.chat, pieces: self.list() }
    }

    /// The call that puts one piece.
    pub fn put(&self, index: u32) -> Request {
        let ciphertext = self.pieces[index as usize].clone();
        Request::PutPiece { chat: self.chat, file: self.id(), index, ciphertext }
    }

    /// The call that gets one piece.
    pub fn get(&self, index: u32) -> Request {
        Request::GetPiece { chat: self.chat, file: self.id(), index }
    }

    /// Makes a call at `node` as its sender.
    pub fn ask(&self, world: &mut World, node: NodeId, call: Request) -> Result<Answer, Failure> {
        let answers =
            world.ask_all(node, (self.sender.0, &self.sender.1), vec![call], self.patience_ms);
        let [welcome, answer] = answers.try_into().map_err(|_| Failure::Unknown)?;
        welcome.and(answer)
    }

    /// Puts what is missing, until the file is whole.
    pub fn complete(&self, world: &mut World, node: NodeId) -> Result<(), Failure> {
        loop {
            match self.ask(world, node, self.store())? {
                Answer::MissingPieces(missing) if missing.is_empty() => return Ok(()),
                Answer::MissingPieces(missing) => {
                    for index in missing {
                        self.ask(world, node, self.put(index))?;
                    }
                }
                other => panic!("a file was answered {other:?}"),
            }
        }
    }

    /// Saves a message that carries it, and that no one can decrypt. Safe to repeat.
    pub fn send(&self, world: &mut World, node: NodeId) -> Result<(), Failure> {
        self.send_as(world, node, MessageId(std::array::from_fn(|at| self.id().0[at])))
    }

    /// The same, with an id of the caller's choice.
    pub fn send_as(&self, world: &mut World, node: NodeId, id: MessageId) -> Result<(), Failure> {
        let (chat, (account, keys)) = (self.chat, (self.sender.0, &self.sender.1));
        let Answer::Chat(state) = self.ask(world, node, Request::Open(chat))? else {
            panic!("a conversation was not opened")
        };
        let Some(Body::Key(record)) = state.key.as_ref().map(|it| &it.entry.body) else {
            panic!("the sender is in no such conversation")
        };
        let seat =
            record.roster.iter().find(|seat| seat.account == account).expect("it has a seat");
        let mut entry = Entry {
            version: ENTRY_VERSION,
            chat,
            account,
            device: keys.id(),
            epoch: seat.epoch,
            n: state.tip.n + 1,
            prev: state.tip.hash,
            id,
            body: Body::Message { generation: record.generation, ciphertext: vec![0; 48].into() },
            original: None,
            signature: Default::default(),
        };
        entry.sign(keys.signing());
        let append = Append {
            is_quiet: None,
            attempt: state.attempt,
            entry: entry.into(),
            seals: Vec::new(),
            hints: Vec::new(),
            key_record: Default::default(),
            run: None,
            read_to: None,
            file: Some(self.id()),
            amends: None,
        };
        match self.ask(world, node, Request::Append(append))? {
            Answer::Saved(_) => Ok(()),
            _ => Err(Failure::Unknown),
        }
    }

    /// Gets every piece at `node`. It panics at a wrong one.
    pub fn fetch(&self, world: &mut World, node: NodeId) -> Result<(), Failure> {
        for (index, piece) in (0..).zip(&self.pieces) {
            assert_eq!(self.ask(world, node, self.get(index))?, Answer::Piece(piece.clone()));
        }
        Ok(())
    }
}

impl World {
    /// A new file of so many small `pieces`, for a running device to send in `chat`.
    pub fn new_upload(&mut self, who: Who, chat: ChatId, pieces: usize) -> Upload {
        let empty =
            Upload { chat, pieces: Vec::new(), patience_ms: 15_000, sender: self.keys(who) };
        self.another_upload(&empty, pieces)
    }

    /// A new file with the sender and the conversation of `like`.
    pub fn another_upload(&mut self, like: &Upload, pieces: usize) -> Upload {
        let pieces = (0..pieces).map(|_| self.rng.random::<[u8; 24]>().to_vec().into()).collect();
        Upload { pieces, ..like.clone() }
    }
}
