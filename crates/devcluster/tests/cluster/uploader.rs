//! An account that sends itself files, call by call, at whichever node a test names.

use bytes::Bytes;
use lanternpost_client::Probe;
use lanternpost_identity::{AccountId, EpochId, FullFact, HolderKeys, Policy, create_account};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ENTRY_VERSION, Entry, Failure, FileId, KeyRecord, MessageId,
    Origin, Outage, Piece, Request, RosterEntry, SignUp, Tip,
};
use rand::Rng;
use tokio::runtime::Runtime;

use crate::world::{Cluster, read_cluster_file, wait_until};

pub struct Uploader {
    runtime: Runtime,
    keys: HolderKeys,
    account: AccountId,
    epoch: EpochId,
    chat: ChatId,
    tip: Tip,
    pub saved: Vec<(FileId, Vec<Bytes>)>,
}

impl Uploader {
    pub fn sign_up(cluster: &Cluster) -> Self {
        let [keys, recovery] = [(); 2].map(|()| HolderKeys::generate(&mut rand::rng()));
        let FullFact { fact, secrets } =
            create_account("uploader", Policy::default(), &keys, &recovery, &[], &mut rand::rng())
                .unwrap();
        let (account, epoch) = (fact.account(), fact.id());
        let chat = ChatId::direct(&account, &account);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut this =
            Self { runtime, keys, account, epoch, chat, tip: Tip::default(), saved: Vec::new() };
        let record = KeyRecord {
            generation: 1,
            origin: Origin::Direct,
            roster: vec![RosterEntry { account, epoch, admin: false }],
            added: vec![account],
            removed: Vec::new(),
            restated: Vec::new(),
            heads: Vec::new(),
            commitment: Default::default(),
            previous: None,
            info: Bytes::new(),
        };
        this.ask(cluster, 0, Request::SignUp(SignUp { fact, secrets, invitation: None }.into()))
            .unwrap();
        this.ask(cluster, 0, Request::Register { chat, accounts: vec![account] }).unwrap();
        this.append(cluster, 0, Body::Key(record.into()), None);
        this
    }

    /// Repeats a call until it has an outcome that no change of leader could have caused.
    fn ask(&self, cluster: &Cluster, node: usize, request: Request) -> Result<Answer, Failure> {
        let file = read_cluster_file(&cluster.cluster_file());
        let attempt = || async {
            let probe = Probe::connect(&file, &cluster.nodes()[node].addr).await;
            let mut probe = probe.map_err(|_| Failure::Unknown)?;
            if !matches!(request, Request::SignUp(_)) {
                probe.sign_in(self.account, self.keys.signing()).await?;
            }
            probe.call(request.clone()).await
        };
        let mut result = Err(Failure::Unknown);
        wait_until("a call has an outcome", || {
            result = self.runtime.block_on(attempt());
            match result {
                Err(Failure::Unavailable { why, .. }) => {
                    [Outage::DiskFull, Outage::Bucket, Outage::BackupBehind].contains(&why)
                }
                _ => result != Err(Failure::Unknown),
            }
        });
        result
    }

    fn append(&mut self, cluster: &Cluster, node: usize, body: Body, file: Option<FileId>) {
        let mut entry = Entry {
            version: ENTRY_VERSION,
            chat: self.chat,
            account: self.account,
            device: self.keys.id(),
            epoch: self.epoch,
            n: self.tip.n + 1,
            prev: self.tip.hash,
            id: MessageId(rand::random()),
            body,
            original: None,
            signature: Default::default(),
        };
        self.tip = entry.sign(self.keys.signing());
        let (entry, (attempt, seals, hints, key_record, run)) = (entry.into(), Default::default());
        let append = Append {
            is_quiet: None,
            attempt,
            entry,
            seals,
            hints,
            key_record,
            run,
            read_to: None,
            file,
            amends: None,
        };
        let answer = self.ask(cluster, node, Request::Append(append));
        assert!(matches!(answer, Ok(Answer::Saved(_))), "{answer:?}");
    }

    pub fn say(&mut self, cluster: &Cluster, node: usize, file: Option<FileId>) {
        let body = Body::Message { generation: 1, ciphertext: vec![0; 48].into() };
        self.append(cluster, node, body, file);
    }

    /// Uploads a file of two pieces, the first of which is as large as any.
    pub fn upload(&self, cluster: &Cluster, node: usize) -> Result<(FileId, Vec<Bytes>), Failure> {
        let bytes = [lanternpost_wire::limits::MAX_PIECE_BYTES, 1000].map(|length| {
            let mut piece = vec![0; length];
            rand::rng().fill_bytes(&mut piece);
            Bytes::from(piece)
        });
        Ok((self.store(cluster, node, &bytes)?, bytes.into()))
    }

    pub fn store(
        &self,
        cluster: &Cluster,
        node: usize,
        bytes: &[Bytes],
    ) -> Result<FileId, Failure> {
        let (chat, pieces) = (self.chat, Vec::from_iter(bytes.iter().map(|it| Piece::of(it))));
        let (file, store) =
            (FileId::of(&chat, &self.account, &pieces), Request::StoreFile { chat, pieces });
        while let Answer::MissingPieces(missing) = self.ask(cluster, node, store.clone())?
            && let Some(&index) = missing.first()
        {
            let ciphertext = bytes[index as usize].clone();
            self.ask(cluster, node, Request::PutPiece { chat, file, index, ciphertext })?;
        }
        Ok(file)
    }

    pub fn send(&mut self, cluster: &Cluster, node: usize) -> Result<(), Failure> {
        let (file, pieces) = self.upload(cluster, node)?;
        self.say(cluster, node, Some(file));
        self.saved.push((file, pieces));
        Ok(())
    }

    /// Fetches every saved file.
    pub fn check(&self, cluster: &Cluster, node: usize) -> Result<(), Failure> {
        for (file, pieces) in &self.saved {
            for (index, piece) in (0..).zip(pieces) {
                let get = Request::GetPiece { chat: self.chat, file: *file, index };
                assert!(self.ask(cluster, node, get)? == Answer::Piece(piece.clone()));
            }
        }
        Ok(())
    }
}
