//! The key that signs a cluster's certificates, and its replacement.
//!
//! Each new authority is certified by the one before, and its certificates come with that chain. So
//! whoever knows only the first authority, as every cluster file and link does, still accepts them.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::Hash;
use lanternpost_wire::{Certified, TLS_SERVER_NAME};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SubjectPublicKeyInfo,
};

use super::{
    AUTHORITY_CERT, AUTHORITY_KEY, Credentials, OperatorName, blocks, new_key, parse_chain,
    public_key,
};
use crate::files;

/// The longest chain that `webpki` follows, and so devices do.
const MAX_SUCCESSORS: usize = 6;

/// The key that signs a cluster's certificates.
pub struct Authority {
    /// The first authority's certificate.
    first_cert: String,
    /// Devices check an account's closing with this, whatever has replaced it.
    first_key: KeyPair,
    /// The certificates of the later authorities, newest first.
    successors: Vec<String>,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Makes a new authority in an operator's folder.
    pub fn create(dir: &Path) -> Result<Self> {
        let key = new_key()?;
        let cert = terms(BasicConstraints::Constrained(0)).self_signed(&key)?.pem();
        files::write(&dir.join(AUTHORITY_KEY), &key.serialize_pem())?;
        files::publish(&dir.join(AUTHORITY_CERT), &cert)?;
        Self::load(&dir.join(AUTHORITY_KEY), &cert)
    }

    /// Reads its key's file, for the cluster whose first authority has this certificate.
    pub fn load(path: &Path, first_cert: &str) -> Result<Self> {
        Self::parse(&files::read_text(path)?, first_cert)
            .with_context(|| format!("{} is not this cluster's authority's key", path.display()))
    }

    fn parse(text: &str, first_cert: &str) -> Result<Self> {
        let (keys, successors) = (blocks(text, "PRIVATE KEY"), blocks(text, "CERTIFICATE"));
        let key_of = |key: Option<&String>, cert: &str| {
            let key = KeyPair::from_pem(key.context("it holds no key")?)?;
            let is_its = key.public_key_raw() == public_key(&parse_chain(cert)?[0])?.0;
            is_its.then_some(key).context("the key does not fit the certificate")
        };
        let cert = successors.first().map_or(first_cert, String::as_str);
        Ok(Self {
            first_cert: first_cert.into(),
            first_key: key_of(keys.last(), first_cert)?,
            issuer: Issuer::from_ca_cert_pem(cert, key_of(keys.first(), cert)?)?,
            successors,
        })
    }

    /// Makes the authority that is to replace this one, and writes its key's file.
    pub fn create_successor(&self, path: &Path) -> Result<Self> {
        ensure!(
            self.successors.len() < MAX_SUCCESSORS,
            "the authority has been replaced {MAX_SUCCESSORS} times, which is the most that devices follow"
        );
        let (key, mut terms) = (new_key()?, terms(BasicConstraints::Unconstrained));
        terms.use_authority_key_identifier_extension = true;
        let cert = terms.signed_by(&key, &self.issuer)?.pem();
        let parts =
            [key.serialize_pem(), cert, self.successors.concat(), self.first_key.serialize_pem()];
        files::write(path, &parts.concat())?;
        Self::load(path, &self.first_cert)
    }

    /// Its own certificate, in PEM.
    pub fn certificate(&self) -> &str {
        self.successors.first().unwrap_or(&self.first_cert)
    }

    /// Signs a digest, which is too short to be taken for a certificate.
    pub fn sign(&self, digest: &Hash) -> Result<Vec<u8>> {
        Ok(rcgen::SigningKey::sign(self.issuer.key(), &digest.0)?)
    }

    /// The same, for devices to check.
    pub fn sign_for_devices(&self, digest: &Hash) -> Result<Vec<u8>> {
        Ok(rcgen::SigningKey::sign(&self.first_key, &digest.0)?)
    }

    /// A new key and certificate for an operator.
    pub fn issue_operator(&self, name: &OperatorName) -> Result<Credentials> {
        let (key, uses) = (new_key()?, vec![ExtendedKeyUsagePurpose::ClientAuth]);
        Ok(self.credentials(self.certify(vec![name.dns_name()], uses, &key)?, &key))
    }

    /// A new key and certificate for a node.
    pub fn issue_node(&self, node: Certified) -> Result<Credentials> {
        let key = new_key()?;
        Ok(self.credentials(self.certify_node(node, &key.public_key_pem())?, &key))
    }

    /// The certificates for a key that a node has drawn. Both are in PEM.
    pub fn certify_node(&self, node: Certified, public_key: &str) -> Result<String> {
        use ExtendedKeyUsagePurpose::{ClientAuth, ServerAuth};
        let names = node.names().chain([TLS_SERVER_NAME.into()]).collect();
        let key = SubjectPublicKeyInfo::from_pem(public_key)?;
        self.certify(names, vec![ClientAuth, ServerAuth], &key)
    }

    fn certify(
        &self,
        names: Vec<String>,
        uses: Vec<ExtendedKeyUsagePurpose>,
        key: &impl PublicKeyData,
    ) -> Result<String> {
        let subject = names[0].clone();
        let mut params = CertificateParams::new(names)?;
        params.distinguished_name.push(DnType::CommonName, subject);
        params.extended_key_usages = uses;
        // RFC 5280 requires it, and strict clients such as Python's insist.
        params.use_authority_key_identifier_extension = true;
        // A machine whose clock has lost its power believes that it is 1970.
        params.not_before = rcgen::date_time_ymd(1970, 1, 1);
        Ok(params.signed_by(key, &self.issuer)?.pem() + &self.successors.concat())
    }

    fn credentials(&self, cert: String, key: &KeyPair) -> Credentials {
        Credentials { authority: self.first_cert.clone(), cert, key: key.serialize_pem() }
    }
}

/// What an authority's certificate says. Devices know the name, so all authorities share it.
fn terms(constraints: BasicConstraints) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name.push(DnType::CommonName, "Lanternpost cluster");
    params.is_ca = IsCa::Ca(constraints);
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params.not_before = rcgen::date_time_ymd(1970, 1, 1);
    params
}
