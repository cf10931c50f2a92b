//! The key that a node or an operator shows, and the authority that it trusts. Both can change while
//! it runs, so its TLS settings look here at every handshake.

use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;
use std::sync::{Arc, PoisonError, RwLock};

use anyhow::{Context, Result, ensure};
use lanternpost_wire::{AuthorityKey, Certified, Successor};
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{ResolvesClientCert, WebPkiServerVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use super::{Credentials, certified, dns_names, parse_chain, provider, public_key, roots};
use crate::files;

/// While the authority is being replaced, this file has the certificate of the one that goes.
const OUTGOING: &str = "outgoing-authority.crt";

/// One holder's present credentials, and whom it accepts.
pub struct Keys {
    held: RwLock<Arc<Held>>,
    revoked_nodes: RwLock<BTreeSet<(u64, u16)>>,
}

struct Held {
    credentials: Credentials,
    /// The certificate of the authority that it trusts: its own issuer, or the outgoing one.
    trusted: String,
    key: Arc<CertifiedKey>,
    callees: Arc<WebPkiServerVerifier>,
    callers: Arc<dyn ClientCertVerifier>,
}

impl Held {
    fn new(credentials: Credentials, outgoing: Option<String>) -> Result<Arc<Self>> {
        let trusted = outgoing.unwrap_or_else(|| credentials.issuer());
        let roots = Arc::new(roots(&trusted)?);
        Ok(Arc::new(Self {
            key: credentials.certified_key()?.into(),
            callees: WebPkiServerVerifier::builder_with_provider(roots.clone(), provider())
                .build()?,
            callers: WebPkiClientVerifier::builder_with_provider(roots, provider()).build()?,
            credentials,
            trusted,
        }))
    }

    fn load(dir: &Path) -> Result<Arc<Self>> {
        // In this order, since a renewal writes them in the other.
        let (credentials, path) = (Credentials::load(dir)?, dir.join(OUTGOING));
        Self::new(credentials, path.exists().then(|| files::read_text(&path)).transpose()?)
    }
}

impl Keys {
    /// Trusts the authority that has issued `credentials`.
    pub fn new(credentials: Credentials) -> Result<Arc<Self>> {
        Held::new(credentials, None).map(Self::holding)
    }

    /// Trusts the first authority, and so every later one.
    pub fn trusting_all(credentials: Credentials) -> Result<Arc<Self>> {
        let first = credentials.authority.clone();
        Held::new(credentials, Some(first)).map(Self::holding)
    }

    /// Reads them from a folder.
    pub fn load(dir: &Path) -> Result<Arc<Self>> {
        Held::load(dir).map(Self::holding)
    }

    fn holding(held: Arc<Held>) -> Arc<Self> {
        Arc::new(Self { held: held.into(), revoked_nodes: RwLock::default() })
    }

    fn held(&self) -> Arc<Held> {
        self.held.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Takes up what the folder holds now.
    pub fn reload(&self, dir: &Path) -> Result<()> {
        let held = Held::load(dir)?;
        *self.held.write().unwrap_or_else(PoisonError::into_inner) = held;
        Ok(())
    }

    /// Those that it shows.
    pub fn credentials(&self) -> Credentials {
        self.held().credentials.clone()
    }

    /// Its own certificate.
    pub fn certificate(&self) -> CertificateDer<'static> {
        self.held().key.cert[0].clone()
    }

    /// The key of the authority that it trusts.
    pub fn trusted_key(&self) -> Result<AuthorityKey> {
        public_key(&parse_chain(&self.held().trusted)?[0])
    }

    /// That authority, unless it is the first.
    pub fn successor(&self) -> Option<Successor> {
        let (held, key) = (self.held(), self.trusted_key().ok()?);
        let oldest_first = held.key.cert[1..].iter().rev();
        let mut successors = (1..).zip(oldest_first);
        let (generation, _) =
            successors.find(|(_, it)| public_key(it).is_ok_and(|it| it == key))?;
        Some(Successor { generation, key: key.to_string() })
    }

    /// Whether it trusts an earlier authority than its own.
    pub fn is_between_authorities(&self) -> bool {
        let held = self.held();
        held.trusted != held.credentials.issuer()
    }

    /// Whether the authority that it trusts stands behind these certificates, the holder's first.
    pub fn trusts(&self, chain: &[CertificateDer<'_>]) -> bool {
        chain.split_first().is_some_and(|(own, issuers)| {
            self.held().callers.verify_client_cert(own, issuers, UnixTime::now()).is_ok()
        })
    }

    /// Fails unless its own issuer, or a successor of that, has [vouched](super::Authority::vouch) for `name`.
    pub fn check_vouching(&self, name: &str, proof: &str) -> Result<()> {
        let (chain, newest) = (parse_chain(proof)?, roots(&self.credentials().issuer())?);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(newest.into(), provider()).build()?;
        ensure!(
            verifier.verify_client_cert(&chain[0], &chain[1..], UnixTime::now()).is_ok()
                && dns_names(&chain[0]).is_some_and(|names| names == [name]),
            "the node knows a later authority than the one whose key is at hand"
        );
        Ok(())
    }

    /// Has it call none of these nodes, each with the era of its cluster's founding.
    pub fn refuse_nodes(&self, nodes: BTreeSet<(u64, u16)>) {
        *self.revoked_nodes.write().unwrap_or_else(PoisonError::into_inner) = nodes;
    }

    /// Whether this node is among those. A certificate with no era is refused in all.
    pub fn refuses(&self, node: Certified) -> bool {
        let revoked = self.revoked_nodes.read().unwrap_or_else(PoisonError::into_inner);
        revoked.iter().any(|(era, id)| *id == node.id && node.era.is_none_or(|it| it == *era))
    }

    /// Shows `credentials` from now on, and goes on trusting whom it does.
    pub fn renew(&self, dir: &Path, credentials: &Credentials) -> Result<()> {
        let key = credentials.certified_key()?;
        ensure!(self.trusts(&key.cert), "the certificate is not of this cluster's authority");
        files::publish(&dir.join(OUTGOING), &self.held().trusted)?;
        credentials.replace_in(dir)?;
        self.reload(dir)
    }

    /// From now on, trusts only the authority that has issued its own certificate.
    pub fn drop_outgoing(&self, dir: &Path) -> Result<()> {
        forget_outgoing(dir)?;
        self.reload(dir)
    }
}

pub(super) fn forget_outgoing(dir: &Path) -> Result<()> {
    let path = dir.join(OUTGOING);
    if path.exists() {
        std::fs::remove_file(&path)
            .and_then(|()| lanternpost_replica::sync_path(dir))
            .with_context(|| format!("can't remove {}", path.display()))?;
    }
    Ok(())
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Keys").finish_non_exhaustive()
    }
}

impl ResolvesServerCert for Keys {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.held().key.clone())
    }
}

impl ResolvesClientCert for Keys {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.held().key.clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

/// It leaves every check to `webpki`, and adds that for revoked nodes.
impl ServerCertVerifier for Keys {
    fn verify_server_cert(
        &self,
        own: &CertificateDer<'_>,
        issuers: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verified = self.held().callees.verify_server_cert(own, issuers, name, ocsp, now)?;
        match certified(own) {
            Some(node) if self.refuses(node) => Err(CertificateError::Revoked.into()),
            _ => Ok(verified),
        }
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        cert: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.held().callees.verify_tls12_signature(message, cert, signed)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        cert: &CertificateDer<'_>,
        signed: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.held().callees.verify_tls13_signature(message, cert, signed)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.held().callees.supported_verify_schemes()
    }
}
