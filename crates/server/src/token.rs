//! All that a new node needs, as one line of text.

use std::fmt;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use lanternpost_backup::{Choice, Sealed};
use lanternpost_crypto::Hash;
use lanternpost_replica::NodeInfo;
use lanternpost_store::Closure;
use lanternpost_wire::cbor;
use serde::{Deserialize, Serialize};

use crate::audit::Keyring;
use crate::files;
use crate::ledger::{Access, note};
use crate::pki::Credentials;
use crate::settings::{self, Plan, Settings};

/// What the text of every token begins with.
pub const PREFIX: &str = "lpnode1-";
/// The longest token: room for thousands of nodes, and for 300,000 closed accounts.
pub const MAX_BYTES: u64 = 64 << 20;
const CHECK_BYTES: usize = 4;
const INVITATION_KEY: &str = "invitation.key";
const HTTP_PORT: u16 = 7401;

/// One node's identity, settings and private key. It is a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Token {
    /// The node that it is for.
    pub node: NodeInfo,
    /// What the cluster was founded with.
    pub plan: Plan,
    /// How many lanes the cluster's nodes have, if that is several. It is then the byte after the ledger's part.
    #[serde(skip)]
    pub lanes: Option<u8>,
    /// See [`Settings::awaits_backup`]. If so, a byte of 1 follows that of the lanes, which may be 0.
    #[serde(skip)]
    pub awaits_backup: bool,
    /// The keys of the secret settings. If there are any, they follow those two bytes.
    #[serde(skip)]
    pub keyring: Keyring,
    /// The nodes that it first calls.
    pub seeds: Vec<NodeInfo>,
    /// Its key and certificate.
    pub credentials: Credentials,
    /// The cluster's shared key.
    pub invitation_key: InvitationKey,
    /// Set if it is to be filled from a backup.
    pub restore: Option<Restore>,
    /// What it needs for the cluster's ledger.
    #[serde(skip)]
    pub ledger: TokenLedger,
}

/// A token's part on the ledger. Unless it is empty, it ends the token.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenLedger {
    /// The ledger that the node is to use.
    pub choice: Option<Choice>,
    /// The way to it, unless a follower keeps it.
    pub access: Option<Access>,
    /// What a restore has sealed, for the node to replay in this order. It is two ledgers during a move.
    pub sealed: Vec<SealedLedger>,
    /// If a restore is from a backup of objects: its encoded cut, and the way to it if it is in a bucket.
    pub cut: Option<(Vec<u8>, Option<Access>)>,
    /// Lines of the audit log, so that the node refuses revoked keys from its first moment.
    pub audit: Vec<String>,
}

/// A ledger that a restore has sealed.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct SealedLedger {
    /// Which of its records count.
    pub sealed: Sealed,
    /// Where it is.
    pub place: String,
    /// The way to it, unless it is in the backup's folder.
    pub access: Option<Access>,
}

/// What the founders of a restored cluster start from.
#[derive(Clone, Serialize, Deserialize)]
pub struct Restore {
    /// The id of the backup.
    pub backup: String,
    /// The era that the restored cluster begins.
    pub era: u64,
    /// The accounts that the operator has closed and opened. If there are any, they follow the token's other fields.
    #[serde(skip)]
    pub closures: Vec<Closure>,
    /// Whether the operator has found every file in the backup, so that a copy which lacks one is refused.
    /// It is the second bit of the byte for [`Token::awaits_backup`].
    #[serde(skip)]
    pub needs_files: bool,
}

impl Token {
    /// Writes it into the operator's folder, and says where.
    pub fn save(&self, operator_dir: &Path) -> Result<PathBuf> {
        let path = operator_dir.join(format!("{}.token", self.node.name));
        files::write(&path, &format!("{self}\n")).map(|()| path)
    }

    /// Whether it restores a backup that is in no bucket.
    pub fn needs_backup_folder(&self) -> bool {
        self.restore.is_some() && !matches!(self.ledger.cut, Some((_, Some(_))))
    }

    /// The default settings of its node: all interfaces for TLS, and loopback for metrics.
    pub fn settings(&self, data: PathBuf) -> Settings {
        let listen = settings::listen_for(&self.node.addr);
        let port = listen.port();
        Settings {
            wakeups: Default::default(),
            version: settings::VERSION,
            listen,
            joined_at: Some(self.node.addr.clone()),
            http: Some((Ipv4Addr::LOCALHOST, port.checked_add(1).unwrap_or(HTTP_PORT)).into()),
            data,
            lanes: self.lanes,
            cpus: Vec::new(),
            faults: None,
            awaits_backup: self.awaits_backup,
            node: self.node.clone(),
            cluster: self.plan,
            seeds: self.seeds.clone(),
            limits: Default::default(),
            accounts: Default::default(),
            load: Default::default(),
            files: Default::default(),
            tuning: Default::default(),
        }
    }

    /// Writes a node's folder. The settings go last, since they mark the folder as complete.
    pub fn install(&self, dir: &Path, settings: &Settings) -> Result<()> {
        std::fs::create_dir_all(dir.join(&settings.data))
            .with_context(|| format!("can't create {}", dir.join(&settings.data).display()))?;
        self.credentials.save(dir)?;
        self.invitation_key.save(dir)?;
        self.keyring.save(dir)?;
        crate::audit::append(dir, &self.ledger.audit)?;
        // A backup's bucket may have old history, which the node reads from there.
        let of_backup = self.ledger.cut.iter().flat_map(|(_, access)| access);
        of_backup.chain(&self.ledger.access).try_for_each(|access| access.save(dir))?;
        self.ledger.choice.iter().try_for_each(|word| note::write(dir, word))?;
        settings.save(dir)
    }
}

fn check(body: &[u8]) -> [u8; CHECK_BYTES] {
    let hash = Hash::of("lanternpost 1 node token", &[body]);
    std::array::from_fn(|i| hash.0[i])
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = lanternpost_wire::to_bytes(self);
        let closures = self.restore.as_ref().map_or(&[][..], |it| &it.closures);
        let keys = (!self.keyring.0.is_empty()).then(|| lanternpost_wire::to_bytes(&self.keyring));
        let needs_files = self.restore.as_ref().is_some_and(|it| it.needs_files);
        let flags = u8::from(self.awaits_backup) | u8::from(needs_files) << 1;
        let mut ending = match flags > 0 || keys.is_some() {
            true => vec![self.lanes.unwrap_or(0), flags],
            false => Vec::from_iter(self.lanes),
        };
        ending.extend(keys.unwrap_or_default());
        let ledger =
            (self.ledger != TokenLedger::default() || !ending.is_empty()).then_some(&self.ledger);
        if !closures.is_empty() || ledger.is_some() {
            cbor::append(&mut bytes, closures);
        }
        bytes.extend(ledger.iter().flat_map(lanternpost_wire::to_bytes));
        bytes.extend(ending);
        bytes.extend(check(&bytes));
        write!(f, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = anyhow::Error;

    /// Ignores white space, which terminals and mail add to long lines.
    fn from_str(text: &str) -> Result<Self> {
        const DAMAGED: &str = "the token is cut short or changed; copy it again";
        let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
        let Some(text) = text.strip_prefix(PREFIX) else {
            bail!(
                "that is not a node's token, which starts with `{PREFIX}`; `lanternpost cluster token` makes one"
            );
        };
        let bytes = URL_SAFE_NO_PAD.decode(text).ok().context(DAMAGED)?;
        let (body, sum) = bytes.split_last_chunk::<CHECK_BYTES>().context(DAMAGED)?;
        ensure!(check(body) == *sum, DAMAGED);
        let (mut token, rest) = postcard::take_from_bytes::<Self>(body).context(DAMAGED)?;
        if !rest.is_empty() {
            let mut decoder = minicbor::Decoder::new(rest);
            let closures = decoder.decode().context(DAMAGED)?;
            token.restore = token.restore.map(|restore| Restore { closures, ..restore });
            if let rest @ [_, ..] = &rest[decoder.position()..] {
                let (ledger, rest) = postcard::take_from_bytes(rest).context(DAMAGED)?;
                (token.ledger, token.lanes) = (ledger, rest.first().copied().filter(|it| *it > 0));
                let flags = rest.get(1).copied().unwrap_or(0);
                token.awaits_backup = flags & 1 > 0;
                token.restore.iter_mut().for_each(|it| it.needs_files = flags & 2 > 0);
                if let [_, _, keys @ ..] = rest
                    && !keys.is_empty()
                {
                    token.keyring = postcard::from_bytes(keys).context(DAMAGED)?;
                }
            }
        }
        Ok(token)
    }
}

/// The key under which the operator makes invitations, and nodes check them.
#[derive(Clone, Serialize, Deserialize)]
pub struct InvitationKey(pub [u8; 32]);

impl InvitationKey {
    /// Reads it from a folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let path = dir.join(INVITATION_KEY);
        let key = hex::FromHex::from_hex(files::read_text(&path)?.trim());
        Ok(Self(key.with_context(|| format!("{} is damaged", path.display()))?))
    }

    /// Writes it into a folder.
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::write(&dir.join(INVITATION_KEY), &(hex::encode(self.0) + "\n"))
    }
}
