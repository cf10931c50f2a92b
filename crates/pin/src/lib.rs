//! TLS that trusts one cluster's current nodes, and no one else. Devices and fronts use it.

use std::io;
use std::time::Duration;

use lanternpost_wire::{AuthorityKey, Certified, NodeId, Retired, Successor};
use rustls::client::{Resumption, verify_server_cert_signed_by_trust_anchor};
use rustls::pki_types::{CertificateDer, TrustAnchor, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, CipherSuite, ClientConfig, NamedGroup, RootCertStore};

/// The subject of every cluster's authority, in DER.
const SUBJECT: &[u8] = b"\x31\x1c\x30\x1a\x06\x03\x55\x04\x03\x0c\x13Lanternpost cluster";
/// What comes before a P-256 point in a certificate, in DER.
const KEY_PREFIX: &[u8] =
    b"\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00";

/// Settings that trust the authority with this key, and offer these protocols.
pub fn trust(key: AuthorityKey, protocols: &[&[u8]]) -> ClientConfig {
    let mut provider = provider();
    // Offered P-384, a node takes it. That costs more than all the rest of a handshake, and adds
    // nothing to the strength of a P-256 certificate.
    provider.kx_groups.retain(|group| group.name() == NamedGroup::X25519);
    // Nor does AES-256, whose handshake uses a hash that few processors have instructions for.
    provider.cipher_suites.retain(|suite| suite.suite() != CipherSuite::TLS13_AES_256_GCM_SHA384);
    // WebAssembly has no instructions for AES at all.
    if cfg!(target_family = "wasm") {
        provider
            .cipher_suites
            .sort_by_key(|suite| suite.suite() != CipherSuite::TLS13_CHACHA20_POLY1305_SHA256);
    }
    let mut config = ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("what is left of the provider speaks TLS 1.3")
        .with_root_certificates(roots(key))
        .with_no_client_auth();
    config.alpn_protocols = protocols.iter().map(|it| it.to_vec()).collect();
    config.resumption = Resumption::disabled();
    config
}

/// The node at the other end, unless it is retired. The authority's signature never expires, so it does
/// not show that a node is still in the cluster.
pub fn current_node(connection: &rustls::CommonState, retired: &Retired) -> io::Result<NodeId> {
    let chain = connection.peer_certificates().unwrap_or_default();
    let cert =
        chain.first().filter(|_| retired.authority.iter().all(|it| stands_behind(it, chain)));
    let cert = cert.and_then(|cert| webpki::EndEntityCert::try_from(cert).ok());
    match cert.and_then(|cert| Certified::from_names(cert.valid_dns_names())) {
        Some(node) if !retired.contains(node) => Ok(node.id),
        _ => Err(io::Error::other(rustls::Error::from(CertificateError::Revoked))),
    }
}

/// Whether this authority, or a later one, has issued the first certificate. The handshake has checked
/// only that the first authority stands behind it, as it does behind any that its thief has made up.
fn stands_behind(authority: &Successor, chain: &[CertificateDer<'_>]) -> bool {
    let Some((cert, issuers)) = chain.split_first() else { return false };
    let (Ok(key), Ok(cert)) = (authority.key.parse(), ParsedCertificate::try_from(cert)) else {
        return false;
    };
    // Its certificates hold from then on, and the handshake has checked them by the clock.
    let at = UnixTime::since_unix_epoch(Duration::ZERO);
    let algorithms = provider().signature_verification_algorithms.all;
    verify_server_cert_signed_by_trust_anchor(&cert, &roots(key), issuers, at, algorithms).is_ok()
}

fn roots(key: AuthorityKey) -> RootCertStore {
    let anchor = TrustAnchor {
        subject: SUBJECT.into(),
        subject_public_key_info: [KEY_PREFIX, &key.0].concat().into(),
        name_constraints: None,
    };
    RootCertStore { roots: vec![anchor] }
}

#[allow(deprecated, reason = "the other provider needs more than a C compiler to build")]
fn provider() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}
