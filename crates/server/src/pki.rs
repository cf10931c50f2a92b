//! The cluster's certificates, and the TLS settings that follow from them.
//!
//! One authority signs all. Its key is on no node, so no node can mint a certificate. The names in a
//! certificate say what its holder is: a given node of a given era, or a given operator.

mod authority;
mod keys;
mod name;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::{Hash, OperatorKey};
use lanternpost_wire::{AuthorityKey, Certified, TLS_SERVER_NAME};
use rcgen::KeyPair;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::CertifiedKey;
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;

pub use self::authority::Authority;
pub use self::keys::Keys;
pub use self::name::OperatorName;
use crate::files;

/// The ALPN name of the protocol between nodes. It never changes, since their frames name versions.
pub(crate) const PEER_PROTOCOL: &[u8] = b"lanternpost-peer/3";
/// The same, for a connection that carries files' pieces between nodes.
pub(crate) const FILES_PROTOCOL: &[u8] = b"lanternpost-files/1";
/// The ALPN name of the operator's protocol.
pub const CONTROL_PROTOCOL: &[u8] = b"lanternpost-control/1";

const AUTHORITY_CERT: &str = "authority.crt";
/// The file of the operator's folder that holds the authority's key.
pub const AUTHORITY_KEY: &str = "authority.key";
const CERT: &str = "tls.crt";
const KEY: &str = "tls.key";
/// New credentials, until they have replaced both of those files.
const RENEWAL: &str = "renewal.json";

/// The name in every node's certificate.
pub fn node_name() -> ServerName<'static> {
    ServerName::try_from(TLS_SERVER_NAME).expect("it is a valid DNS name")
}

/// The node whose certificate the other end of a finished handshake has shown.
pub fn node_behind(connection: &CommonState) -> Option<Certified> {
    certified(connection.peer_certificates()?.first()?)
}

/// A name that both ends of this connection work out, and that no other connection has.
pub fn connection_name<T>(connection: &rustls::ConnectionCommon<T>) -> Result<String> {
    let bytes = connection.export_keying_material([0; 16], b"lanternpost 7 vouching", None)?;
    Ok(format!("{}.connection.lanternpost.invalid", hex::encode(bytes)))
}

fn certified(cert: &CertificateDer<'_>) -> Option<Certified> {
    Certified::from_names(dns_names(cert)?.iter().map(String::as_str))
}

/// The name and the public key in an operator's certificate.
pub(crate) fn operator_in(cert: &CertificateDer<'_>) -> Option<(OperatorName, AuthorityKey)> {
    OperatorName::from_dns_name(dns_names(cert)?.first()?).zip(public_key(cert).ok())
}

fn dns_names(cert: &CertificateDer<'_>) -> Option<Vec<String>> {
    let (_, cert) = x509_parser::parse_x509_certificate(cert).ok()?;
    let names = &cert.subject_alternative_name().ok()??.value.general_names;
    let text = |name: &GeneralName| match name {
        GeneralName::DNSName(name) => Some(name.to_string()),
        _ => None,
    };
    Some(names.iter().filter_map(text).collect())
}

fn public_key(cert: &CertificateDer<'_>) -> Result<AuthorityKey> {
    let (_, cert) = x509_parser::parse_x509_certificate(cert)?;
    Ok(AuthorityKey(cert.public_key().subject_public_key.data[..].try_into()?))
}

/// At least one certificate.
fn parse_chain(text: &str) -> Result<Vec<CertificateDer<'static>>> {
    let chain: Vec<_> =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<_, _>>()?;
    ensure!(!chain.is_empty(), "it holds no certificate");
    Ok(chain)
}

/// Each block of PEM that has this label.
fn blocks(text: &str, label: &str) -> Vec<String> {
    let all = pem::parse_many(text).unwrap_or_default();
    let config = pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF);
    all.iter().filter(|it| it.tag() == label).map(|it| pem::encode_config(it, config)).collect()
}

pub(crate) fn roots(authority: &str) -> Result<RootCertStore> {
    let (mut roots, damaged) = (RootCertStore::empty(), format!("{AUTHORITY_CERT} is damaged"));
    roots.add(CertificateDer::from_pem_slice(authority.as_bytes()).context(damaged)?)?;
    Ok(roots)
}

/// Fails if `dir` holds a key or certificate, other than those of `own`.
pub fn ensure_no_keys(dir: &Path, own: Option<&Credentials>) -> Result<()> {
    let own = own.map(|own| [(AUTHORITY_CERT, &own.authority), (CERT, &own.cert), (KEY, &own.key)]);
    for file in [AUTHORITY_KEY, KEY, CERT, AUTHORITY_CERT] {
        let path = dir.join(file);
        let is_own = |(name, text): &(&str, &String)| {
            *name == file && files::read_text(&path).is_ok_and(|found| found == **text)
        };
        ensure!(
            path.symlink_metadata().is_err() || own.iter().flatten().any(is_own),
            "{} already holds another's keys ({file}); choose another folder",
            dir.display()
        );
    }
    Ok(())
}

#[allow(
    deprecated,
    reason = "`ring` has no post-quantum key exchange, but messages are sealed with one"
)]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

fn without_sessions(mut config: ServerConfig) -> Arc<ServerConfig> {
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.enable_secret_extraction = true;
    Arc::new(config)
}

/// P-256, which every TLS library takes, and which signs a handshake faster than Ed25519 in `ring`.
pub(crate) fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// A key, its certificates and the first authority's certificate, all in PEM.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    /// The first authority's certificate, which names the cluster for good.
    pub authority: String,
    /// The holder's own, and then those of any later authorities, newest first.
    cert: String,
    key: String,
}

impl Credentials {
    /// Reads them from a folder.
    pub fn load(dir: &Path) -> Result<Self> {
        if dir.join(RENEWAL).exists() {
            return files::read_json(&dir.join(RENEWAL));
        }
        let read = |file| files::read_text(&dir.join(file));
        Ok(Self { authority: read(AUTHORITY_CERT)?, cert: read(CERT)?, key: read(KEY)? })
    }

    /// Writes them into a folder.
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::publish(&dir.join(AUTHORITY_CERT), &self.authority)?;
        files::write(&dir.join(CERT), &self.cert)?;
        files::write(&dir.join(KEY), &self.key)
    }

    /// Puts them in place of a folder's own, all at once.
    fn replace_in(&self, dir: &Path) -> Result<()> {
        files::write_json(&dir.join(RENEWAL), self)?;
        self.save(dir)?;
        std::fs::remove_file(dir.join(RENEWAL))?;
        Ok(lanternpost_replica::sync_path(dir)?)
    }

    /// The same, and has the folder trust only their own authority.
    pub fn install(&self, dir: &Path) -> Result<()> {
        self.replace_in(dir)?;
        keys::forget_outgoing(dir)
    }

    /// Those of the same node, with a key that it has drawn, and the certificates for that.
    pub(crate) fn with_key(&self, key: &KeyPair, cert: String) -> Result<Self> {
        let new = Self { authority: self.authority.clone(), cert, key: key.serialize_pem() };
        let (was, is) = (certified(&self.certificate()?), certified(&new.certificate()?));
        let fits =
            |(was, is): (Certified, Certified)| was == is || was.era.is_none() && was.id == is.id;
        ensure!(was.zip(is).is_some_and(fits), "the certificate is for another node");
        Ok(new)
    }

    /// The holder's certificate, and those of the authorities since the first.
    pub fn chain(&self) -> Result<Vec<CertificateDer<'static>>> {
        parse_chain(&self.cert).context(format!("{CERT} is damaged"))
    }

    /// The certificate of the authority that has issued them, in PEM.
    pub fn issuer(&self) -> String {
        blocks(&self.cert, "CERTIFICATE").into_iter().nth(1).unwrap_or(self.authority.clone())
    }

    /// That authority's public key.
    pub fn issuer_key(&self) -> Result<AuthorityKey> {
        public_key(&parse_chain(&self.issuer())?[0])
    }

    /// Whether this authority has issued them.
    pub fn are_issued_by(&self, authority: &Authority) -> Result<bool> {
        Ok(self.issuer_key()? == public_key(&parse_chain(authority.certificate())?[0])?)
    }

    /// How many authorities came before the one that has issued them.
    pub fn generation(&self) -> Result<usize> {
        Ok(self.chain()?.len() - 1)
    }

    /// The holder's public key.
    pub fn public_key(&self) -> Result<AuthorityKey> {
        public_key(&self.certificate()?)
    }

    /// The holder's name, if that is an operator.
    pub fn operator(&self) -> Option<OperatorName> {
        Some(operator_in(&self.certificate().ok()?)?.0)
    }

    /// Signs a digest, which is too short to be taken for a part of a handshake.
    pub fn sign(&self, digest: &Hash) -> Result<Vec<u8>> {
        Ok(rcgen::SigningKey::sign(&KeyPair::from_pem(&self.key)?, &digest.0)?)
    }

    fn certified_key(&self) -> Result<CertifiedKey> {
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes());
        let key = key.context(format!("{KEY} is damaged"))?;
        CertifiedKey::from_der(self.chain()?, key, &provider())
            .context(format!("{KEY} does not fit {CERT}"))
    }

    /// The holder's own certificate.
    pub fn certificate(&self) -> Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.cert.as_bytes()).context(format!("{CERT} is damaged"))
    }

    /// The public key of the first authority, with which devices check an account's closing.
    pub fn operator_key(&self) -> Result<OperatorKey> {
        let key = parse_chain(&self.authority).and_then(|it| public_key(&it[0]));
        Ok(OperatorKey::P256(key.context(format!("{AUTHORITY_CERT} is damaged"))?.0))
    }

    /// The era that a node's certificate names.
    pub fn era(&self) -> Option<u64> {
        certified(&self.certificate().ok()?)?.era
    }

    /// Whether its certificate has an Authority Key Identifier. Those that 0.2.0 issued have none.
    pub fn names_its_issuers_key(&self) -> Result<bool> {
        let der = self.certificate()?;
        let (_, cert) =
            x509_parser::parse_x509_certificate(&der).context(format!("{CERT} is damaged"))?;
        let oid = x509_parser::oid_registry::OID_X509_EXT_AUTHORITY_KEY_IDENTIFIER;
        Ok(cert.get_extension_unique(&oid)?.is_some())
    }
}

impl Keys {
    /// Settings for a node's one port. Devices bring no certificate; nodes and operators do.
    ///
    /// One of a replaced authority gets through the handshake, so that its holder can be told why it
    /// is refused. Ask [`Keys::trusts`] before believing it.
    pub fn server_config(self: &Arc<Self>) -> Result<Arc<ServerConfig>> {
        let (roots, provider) = (roots(&self.credentials().authority)?, provider());
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
            .allow_unauthenticated()
            .build()?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(self.clone());
        config.alpn_protocols = [
            PEER_PROTOCOL,
            FILES_PROTOCOL,
            CONTROL_PROTOCOL,
            lanternpost_wire::DEVICE_PROTOCOL,
            lanternpost_wire::LINK_PROTOCOL,
            b"http/1.1",
        ]
        .map(Vec::from)
        .into();
        Ok(without_sessions(config))
    }

    /// The same for devices that need no upgrade by HTTP, which are asked for no certificate.
    pub(crate) fn config_for_devices(self: &Arc<Self>) -> Result<Arc<ServerConfig>> {
        let mut provider = Arc::unwrap_or_clone(provider());
        // Only with a key of 256 bits can an idle connection shrink, and devices offer no AES-256.
        let first = rustls::CipherSuite::TLS13_CHACHA20_POLY1305_SHA256;
        provider.cipher_suites.sort_by_key(|it| it.suite() != first);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_no_client_auth()
            .with_cert_resolver(self.clone());
        config.ignore_client_order = true;
        config.alpn_protocols = vec![lanternpost_wire::DEVICE_PROTOCOL.into()];
        Ok(without_sessions(config))
    }

    /// Settings for calling a node, as another node or as an operator.
    pub fn client_config(self: &Arc<Self>, protocol: &[u8]) -> Result<Arc<ClientConfig>> {
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(self.clone())
            .with_client_cert_resolver(self.clone());
        config.alpn_protocols = vec![protocol.into()];
        Ok(Arc::new(config))
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::UnixTime;

    use super::*;

    #[test]
    fn only_the_newest_authority_vouches_and_only_for_one_connection() -> Result<()> {
        let (dir, node) = (tempfile::tempdir()?, Certified { id: 1, era: Some(0) });
        let old = Authority::create(dir.path())?;
        let (new, rival) = (old.successor()?, old.successor()?);
        old.issue_node(node)?.save(dir.path())?;
        let keys = Keys::load(dir.path())?;
        let counts = |it: &Authority| {
            keys.check_vouching("a.invalid", &it.vouch("a.invalid").unwrap()).is_ok()
        };
        assert_eq!([&old, &new].map(counts), [true, true]);
        keys.renew(dir.path(), &new.issue_node(node)?)?;
        assert_eq!([&old, &rival, &new, &new.successor()?].map(counts), [false, false, true, true]);
        assert!(keys.check_vouching("b.invalid", &new.vouch("a.invalid")?).is_err());
        Ok(())
    }

    #[test]
    fn a_new_authoritys_key_goes_where_a_link_leads() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let (old, link) = (Authority::create(dir.path())?, dir.path().join("link"));
        std::os::unix::fs::symlink(AUTHORITY_KEY, &link)?;
        old.successor()?.save(&link)?;
        let kept = Authority::load(&dir.path().join(AUTHORITY_KEY), old.certificate())?;
        assert!(link.is_symlink() && kept.generation() == 1);
        Ok(())
    }

    #[test]
    fn a_certificate_of_the_last_authority_holds_by_a_clock_that_was_reset_or_is_centuries_ahead()
    -> Result<()> {
        let dir = tempfile::tempdir()?;
        let node = Certified { id: 1, era: Some(0) };
        let mut authority = Authority::create(dir.path())?;
        let roots = roots(authority.certificate())?;
        while let Ok(next) = authority.successor() {
            authority = next;
        }
        let chain = authority.issue_node(node)?.chain()?;
        assert_eq!(chain.len(), 7);
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?;
        for now_s in [0, 1000 * 365 * 24 * 60 * 60] {
            let now = UnixTime::since_unix_epoch(std::time::Duration::from_secs(now_s));
            verifier.verify_client_cert(&chain[0], &chain[1..], now)?;
        }
        Ok(())
    }
}
