//! Writes a conversation's entries without a device. A reader's are signed and encrypted as a device
//! would do it. The others' have the same sizes, and noise inside.

use std::sync::Arc;

use anyhow::{Context, Result, bail};
use lanternpost_client::Secrets;
use lanternpost_client::cipher::{self, Channel, Ratchet};
use lanternpost_crypto::{Hash, KemPublic, Seal, Secret, Signature};
use lanternpost_identity::{AccountId, DeviceId, EpochId, FactId, epoch_kem};
use lanternpost_replica::Preloading;
use lanternpost_store::{Caller, Command, DeviceSet, Outcome, Placed, Shard};
use lanternpost_wire::{
    Answer, Append, Body, ChatId, ChatState, ENTRY_VERSION, Entry, KeyRecord, Members, MessageId,
    Origin, RosterEntry, Tip,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;

use super::Aged;

/// One entry in this many replaces the key, as a change of devices does.
const ENTRIES_PER_KEY: u32 = 100;
/// The envelope of a text, and what encryption adds to that.
const ENVELOPE: [u8; 2] = [1, 0];
const CIPHER_BYTES: usize = 28;

/// The length of a conversation's `nth` message: mostly short, with a mean of about 120.
pub(super) fn text_bytes(nth: u64) -> usize {
    let mixed = nth.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 24;
    let (least, most) = match mixed % 100 {
        0..60 => (1, 40),
        60..86 => (41, 160),
        86..98 => (161, 600),
        _ => (601, 3_000),
    };
    (least + mixed / 100 % (most - least)) as usize
}

pub(super) struct Conversation {
    pub chat: ChatId,
    pub messages: u64,
    /// The latest. Its generation is 0 before the first entry.
    record: KeyRecord,
    pens: Vec<Pen>,
    /// Set if a real device reads it.
    keys: Option<Box<Keys>>,
}

/// A device that writes.
struct Pen {
    caller: Caller,
    membership_index: u64,
    epoch: EpochId,
    tip: Tip,
    attempt: u32,
}

struct Keys {
    writer: Secrets,
    /// Of the writer's only epoch.
    root: Hash,
    reader: KemPublic,
    channel: Secret,
}

impl Conversation {
    /// One that nobody reads, between two made-up accounts, which its shard is told of.
    pub fn made_up(replicas: &mut [Preloading<Shard>], rng: &mut ChaCha8Rng) -> Result<Self> {
        let pens = [(); 2].map(|()| Pen {
            caller: Caller { account: AccountId(rng.random()), device: DeviceId(rng.random()) },
            membership_index: 1,
            epoch: FactId(rng.random()),
            tip: Tip::default(),
            attempt: 0,
        });
        let accounts = pens.each_ref().map(|pen| pen.caller.account);
        let chat = ChatId::direct(&accounts[0], &accounts[1]);
        let device_set = |pen: &Pen| {
            let devices = vec![pen.caller.device];
            (
                pen.caller.account,
                DeviceSet { index: pen.membership_index, epoch: pen.epoch, devices },
            )
        };
        let shard = chat.shard(replicas.len() as u16);
        let device_sets = pens.iter().map(device_set).collect();
        replicas[usize::from(shard)].apply(
            &Command::SetDeviceSets {
                sender_sessions: Vec::new(),
                bars: Vec::new(),
                shard,
                device_sets,
            }
            .encode(),
        );
        let members = Members::founded(Origin::Direct, &accounts[0], &accounts)?.list;
        let roster = members.iter().map(|member| RosterEntry {
            account: member.account,
            epoch: pens[usize::from(member.account != accounts[0])].epoch,
            admin: member.admin,
        });
        let record = KeyRecord {
            generation: 0,
            origin: Origin::Direct,
            roster: roster.collect(),
            added: accounts.to_vec(),
            removed: Vec::new(),
            restated: Vec::new(),
            heads: Vec::new(),
            commitment: Hash::default(),
            previous: None,
            info: vec![0; 1 + CIPHER_BYTES].into(),
        };
        Ok(Self { chat, messages: 0, record, pens: pens.into(), keys: None })
    }

    /// One that the real device `writer` has begun with `reader`, and that is now in `state`.
    pub fn real(
        state: &ChatState,
        (writer, membership_index, root): (Secrets, u64, Hash),
        reader: &Secrets,
    ) -> Result<Self> {
        let entry = &state.key.as_ref().context("the conversation has no key")?.entry;
        let Body::Key(record) = entry.body.clone() else { bail!("not a key record") };
        let roster = cipher::roster_digest(&record.roster);
        let is_current = |key: &&Secret| cipher::commitment(key, &roster) == record.commitment;
        let channel = writer.channel_keys.iter().find(is_current).context("no such key")?.clone();
        let pen = Pen {
            caller: Caller { account: writer.account, device: writer.device },
            membership_index,
            epoch: writer.epochs[0].0,
            tip: state.tip,
            attempt: state.attempt,
        };
        let reader = epoch_kem(&reader.epochs[0].1).public().clone();
        let keys = Some(Box::new(Keys { writer, root, reader, channel }));
        Ok(Self { chat: entry.chat, messages: 0, record: *record, pens: vec![pen], keys })
    }

    /// Adds one entry.
    pub fn write(
        &mut self,
        replica: &mut Preloading<Shard>,
        at_ms: u64,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let is_key = self.record.generation == 0 || rng.random_ratio(1, ENTRIES_PER_KEY);
        // The founder's first message comes second, so that it never writes to a stranger.
        let nth = if is_key { 0 } else { (self.messages as usize + 1) % self.pens.len() };
        let id =
            MessageId((u128::from(at_ms) << 64 | u128::from(rng.random::<u64>())).to_be_bytes());
        let (body, seals) =
            if is_key { self.next_key(rng) } else { (self.message(nth, id, rng), Vec::new()) };
        let Pen { caller: Caller { account, device }, membership_index, epoch, tip, attempt } =
            self.pens[nth];
        let (version, chat, n, prev) = (ENTRY_VERSION, self.chat, tip.n + 1, tip.hash);
        let signature = Signature(rng.random());
        let mut entry = Entry {
            version,
            chat,
            account,
            device,
            epoch,
            n,
            prev,
            id,
            body,
            original: None,
            signature,
        };
        let hash = match &self.keys {
            Some(keys) => entry.sign(keys.writer.keyring.keys().signing()).hash,
            None => Hash(rng.random()),
        };
        let append = Append {
            run: None,
            is_quiet: None,
            read_to: None,
            file: None,
            amends: None,
            attempt,
            entry: Arc::new(entry),
            seals,
            hints: Vec::new(),
            key_record: Default::default(),
        };
        let command = Command::Append { append, hash, membership_index, at_ms, uptime: None };
        match replica.apply(&command.encode()).work.finish()? {
            Ok(Outcome::Answer(Answer::Saved(saved))) => self.pens[nth].tip = saved.tip,
            other => bail!("an entry was answered {other:?}"),
        }
        Ok(())
    }

    fn message(&mut self, pen: usize, id: MessageId, rng: &mut ChaCha8Rng) -> Body {
        let (chat, generation, pen) = (self.chat, self.record.generation, &self.pens[pen]);
        let ciphertext = if let Some(keys) = &self.keys {
            let at = Ratchet { root: keys.root, device: pen.caller.device, n: pen.tip.n + 1, id };
            let envelope = [&ENVELOPE, Aged::text(chat, self.messages).as_bytes()].concat();
            Channel { chat, generation }.encrypt(&keys.channel, &at, &envelope, rng)
        } else {
            let mut noise = vec![0; ENVELOPE.len() + text_bytes(self.messages) + CIPHER_BYTES];
            rng.fill(&mut noise[..]);
            noise.into()
        };
        self.messages += 1;
        Body::Message { generation, ciphertext }
    }

    fn next_key(&mut self, rng: &mut ChaCha8Rng) -> (Body, Vec<(AccountId, Seal)>) {
        let record = &mut self.record;
        if record.generation > 0 {
            record.added.clear();
        }
        record.generation += 1;
        let channel = Channel { chat: self.chat, generation: record.generation };
        let seal = if let Some(keys) = &mut self.keys {
            let roster = cipher::roster_digest(&record.roster);
            let key = channel.derive(&keys.writer.epochs[0].1, &keys.root, &roster);
            record.commitment = cipher::commitment(&key, &roster);
            record.previous = Some(channel.link(&key, &keys.channel, rng));
            record.info = channel.encrypt_title(&key, "", rng);
            keys.channel = key;
            channel.seal(&keys.channel, &keys.reader, rng)
        } else {
            Seal::junk(rng)
        };
        let mut accounts = record.roster.iter().map(|seat| seat.account);
        let other = accounts.find(|account| *account != self.pens[0].caller.account);
        (Body::Key(Box::new(record.clone())), Vec::from_iter(other.map(|other| (other, seal))))
    }
}
