//! The key that signs a cluster's certificates, and its replacement.
//!
//! Each new authority is certified by the one before, and its certificates come with that chain. So
//! whoever knows only the first authority, as every cluster file and link does, still accepts them.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use lanternpost_crypto::{Hash, OperatorKey, Secret};
use lanternpost_wire::{Certified, TLS_SERVER_NAME};
use p256::pkcs8::DecodePrivateKey;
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
    /// Its key's file: the keys from the newest to the first, and those certificates.
    text: String,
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
            text: text.into(),
        })
    }

    /// Makes the authority that is to replace this one.
    pub fn successor(&self) -> Result<Self> {
        ensure!(
            self.can_be_replaced(),
            "the authority has been replaced {MAX_SUCCESSORS} times, which is the most that devices follow"
        );
        let (key, mut terms) = (new_key()?, terms(BasicConstraints::Unconstrained));
        terms.use_authority_key_identifier_extension = true;
        let cert = terms.signed_by(&key, &self.issuer)?.pem();
        let earlier_keys = blocks(&self.text, "PRIVATE KEY").concat();
        let parts = [key.serialize_pem(), cert, self.successors.concat(), earlier_keys];
        Self::parse(&parts.concat(), &self.first_cert)
    }

    /// The file that `path` names or links to. Fails if [`Authority::save`] can't replace it.
    pub fn file_at(path: &Path) -> Result<PathBuf> {
        let file = path.canonicalize().ok().filter(|it| it.is_file());
        file.with_context(|| format!("{} must be a file, to take the new key", path.display()))
    }

    /// Writes its key over that of the authority before it.
    pub fn save(&self, path: &Path) -> Result<()> {
        files::write(&Self::file_at(path)?, &self.text)
    }

    /// How many authorities came before it.
    pub fn generation(&self) -> usize {
        self.successors.len()
    }

    /// Whether a further authority can replace it.
    pub fn can_be_replaced(&self) -> bool {
        self.generation() < MAX_SUCCESSORS
    }

    /// Proves that its key is at hand at one end of the [connection](super::connection_name) of this name.
    pub fn vouch(&self, name: &str) -> Result<String> {
        self.certify(vec![name.into()], vec![ExtendedKeyUsagePurpose::ClientAuth], &new_key()?)
    }

    /// Its own certificate, in PEM.
    pub fn certificate(&self) -> &str {
        self.successors.first().unwrap_or(&self.first_cert)
    }

    /// Signs a digest, which is too short to be taken for a certificate.
    pub fn sign(&self, digest: &Hash) -> Result<Vec<u8>> {
        Ok(rcgen::SigningKey::sign(self.issuer.key(), &digest.0)?)
    }

    /// Opens what was [sealed](OperatorKey::seal) to it, or to an authority before it.
    pub fn open(&self, context: &str, seal: &[u8]) -> Option<Secret> {
        blocks(&self.text, "PRIVATE KEY").iter().find_map(|key| {
            let key = p256::SecretKey::from_pkcs8_der(pem::parse(key).ok()?.contents()).ok()?;
            OperatorKey::open(&key.to_bytes(), context, seal)
        })
    }

    /// Signs a digest for devices to check.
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
