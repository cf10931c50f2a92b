//! The cluster's certificates, and the TLS settings that follow from them.
//!
//! One authority signs all. Its key stays with the operator, so no node can mint a certificate. The
//! names in a certificate say what its holder is: a given node of a given era, or an operator.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::{Hash, OperatorKey, Secret};
use lanternpost_node::InvitationKeys;
use lanternpost_wire::{Certified, TLS_SERVER_NAME};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose,
};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{NoServerSessionStorage, ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, CommonState, RootCertStore, ServerConfig};
use serde::{Deserialize, Serialize};
use x509_parser::extensions::GeneralName;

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

/// What a certificate says that its holder is.
#[derive(Clone, Copy, Debug)]
pub enum Holder {
    /// A node of the cluster.
    AnyNode,
    /// Its operator.
    Operator,
}

impl Holder {
    /// The name in such a holder's certificate.
    pub fn name(self) -> ServerName<'static> {
        let name = match self {
            Self::AnyNode => TLS_SERVER_NAME,
            Self::Operator => "operator.lanternpost.invalid",
        };
        ServerName::try_from(name).expect("these are valid DNS names")
    }

    /// Whether the other end of a finished handshake proved that it is this.
    pub fn is_behind(self, connection: &CommonState) -> bool {
        let cert = connection.peer_certificates().and_then(<[_]>::first);
        cert.and_then(|cert| ParsedCertificate::try_from(cert).ok())
            .is_some_and(|cert| rustls::client::verify_server_name(&cert, &self.name()).is_ok())
    }
}

/// The node that the other end of a finished handshake proved to be.
pub(crate) fn node_behind(connection: &CommonState) -> Option<Certified> {
    certified(connection.peer_certificates()?.first()?)
}

fn certified(cert: &CertificateDer<'_>) -> Option<Certified> {
    let (_, cert) = x509_parser::parse_x509_certificate(cert).ok()?;
    let names = &cert.subject_alternative_name().ok()??.value.general_names;
    Certified::from_names(names.iter().filter_map(|name| match name {
        GeneralName::DNSName(name) => Some(*name),
        _ => None,
    }))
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

/// The key that signs a cluster's certificates.
pub struct Authority {
    cert: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes a new authority in an operator's folder.
    pub fn create(dir: &Path) -> Result<Self> {
        let key = new_key()?;
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, "Lanternpost cluster");
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        files::write(&dir.join(AUTHORITY_KEY), &key.serialize_pem())?;
        files::publish(&dir.join(AUTHORITY_CERT), &params.self_signed(&key)?.pem())?;
        Self::load(dir)
    }

    /// Reads it from an operator's folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let cert = files::read_text(&dir.join(AUTHORITY_CERT))?;
        let key = KeyPair::from_pem(&files::read_text(&dir.join(AUTHORITY_KEY))?)?;
        Ok(Self { issuer: Issuer::from_ca_cert_pem(&cert, key)?, cert })
    }

    /// Signs a digest, which is too short to be taken for a certificate.
    pub fn sign(&self, digest: &Hash) -> Result<Vec<u8>> {
        Ok(rcgen::SigningKey::sign(self.issuer.key(), &digest.0)?)
    }

    /// A new key and certificate for the operator.
    pub fn issue_operator(&self) -> Result<Credentials> {
        let name = Holder::Operator.name().to_str().into_owned();
        self.issue(vec![name], vec![ExtendedKeyUsagePurpose::ClientAuth])
    }

    /// A new key and certificate for a node.
    pub fn issue_node(&self, node: Certified) -> Result<Credentials> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let names = node.names().chain([TLS_SERVER_NAME.into()]).collect();
        self.issue(names, vec![ClientAuth, ServerAuth])
    }

    fn issue(&self, names: Vec<String>, uses: Vec<ExtendedKeyUsagePurpose>) -> Result<Credentials> {
        let subject = names[0].clone();
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, subject);
        params.extended_key_usages = uses;
        // RFC 5280 requires it, and strict clients such as Python's insist.
        params.use_authority_key_identifier_extension = true;
        // A machine whose clock has lost its power believes that it is 1970.
        params.not_before = rcgen::date_time_ymd(1970, 1, 1);
        let key = new_key()?;
        let cert = params.signed_by(&key, &self.issuer)?.pem();
        Ok(Credentials { authority: self.cert.clone(), cert, key: key.serialize_pem() })
    }
}

#[allow(
    deprecated,
    reason = "`ring` has no post-quantum key exchange, but messages are sealed with one"
)]
fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    rustls::crypto::ring::default_provider().into()
}

/// P-256, which every TLS library takes, and which signs a handshake faster than Ed25519 in `ring`.
fn new_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?)
}

/// A key, its certificate and the authority's certificate, all in PEM.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Credentials {
    /// The authority's certificate, in PEM.
    pub authority: String,
    cert: String,
    key: String,
}

impl Credentials {
    /// Reads them from a folder.
    pub fn load(dir: &Path) -> Result<Self> {
        let read = |file| files::read_text(&dir.join(file));
        Ok(Self { authority: read(AUTHORITY_CERT)?, cert: read(CERT)?, key: read(KEY)? })
    }

    /// Writes them into a folder.
    pub fn save(&self, dir: &Path) -> Result<()> {
        files::publish(&dir.join(AUTHORITY_CERT), &self.authority)?;
        files::write(&dir.join(CERT), &self.cert)?;
        files::write(&dir.join(KEY), &self.key)
    }

    /// The holder's own certificate.
    pub fn certificate(&self) -> Result<CertificateDer<'static>> {
        CertificateDer::from_pem_slice(self.cert.as_bytes()).context(format!("{CERT} is damaged"))
    }

    /// What checks the invitations that its authority has signed, in a cluster with this key.
    pub fn invitation_keys(&self, shared: Secret) -> Result<InvitationKeys> {
        let key = self.operator_key()?;
        let is_signed = move |digest: &Hash, signature: &[u8]| key.verify(digest, signature);
        Ok(InvitationKeys { shared, is_signed: Arc::new(is_signed) })
    }

    /// The public key of its authority.
    pub fn operator_key(&self) -> Result<OperatorKey> {
        let damaged = || format!("{AUTHORITY_CERT} is damaged");
        let der =
            CertificateDer::from_pem_slice(self.authority.as_bytes()).with_context(damaged)?;
        let (_, cert) = x509_parser::parse_x509_certificate(&der).with_context(damaged)?;
        let point = cert.public_key().subject_public_key.data[..].try_into();
        Ok(OperatorKey::P256(point.with_context(damaged)?))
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

    /// Settings for a node's one port. Devices bring no certificate; nodes and operators do.
    pub fn server_config(&self) -> Result<Arc<ServerConfig>> {
        let (roots, chain, key) = self.parse()?;
        let provider = provider();
        let verifier = WebPkiClientVerifier::builder_with_provider(roots.into(), provider.clone())
            .allow_unauthenticated()
            .build()?;
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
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
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        config.enable_secret_extraction = true;
        Ok(Arc::new(config))
    }

    /// Settings for calling a node, as another node or as an operator.
    pub fn client_config(&self, protocol: &[u8]) -> Result<Arc<ClientConfig>> {
        let (roots, chain, key) = self.parse()?;
        let mut config = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)?;
        config.alpn_protocols = vec![protocol.into()];
        Ok(Arc::new(config))
    }

    fn parse(
        &self,
    ) -> Result<(RootCertStore, Vec<CertificateDer<'static>>, PrivateKeyDer<'static>)> {
        let damaged = |file| format!("{file} is damaged");
        let mut roots = RootCertStore::empty();
        roots.add(
            CertificateDer::from_pem_slice(self.authority.as_bytes())
                .context(damaged(AUTHORITY_CERT))?,
        )?;
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes()).context(damaged(KEY))?;
        Ok((roots, vec![self.certificate()?], key))
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::UnixTime;

    use super::*;

    #[test]
    fn a_certificate_holds_by_a_clock_that_was_reset_or_is_centuries_ahead() -> Result<()> {
        let dir = tempfile::tempdir()?;
        let node = Certified { id: 1, era: Some(0) };
        let (roots, chain, _) = Authority::create(dir.path())?.issue_node(node)?.parse()?;
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.into(), provider()).build()?;
        for now_s in [0, 1000 * 365 * 24 * 60 * 60] {
            let now = UnixTime::since_unix_epoch(std::time::Duration::from_secs(now_s));
            verifier.verify_client_cert(&chain[0], &[], now)?;
        }
        Ok(())
    }
}
