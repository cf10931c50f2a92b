//! The operator's certificate, which is taken up anew when its files are renewed.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use anyhow::{Context, Result};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{CipherSuite, ServerConfig};

use crate::read_text;

const LOOK_EVERY: Duration = Duration::from_secs(2);

pub(crate) struct Certificate {
    chain: PathBuf,
    key: PathBuf,
    /// The chain's file as it was, and what was made of it.
    current: Mutex<(String, Arc<ServerConfig>)>,
}

impl Certificate {
    pub fn load(chain: PathBuf, key: PathBuf) -> Result<Self> {
        let pem = read_text(&chain).with_context(|| format!("can't read {}", chain.display()))?;
        let config = config(&pem, &chain, &key)?;
        Ok(Self { chain, key, current: Mutex::new((pem, config)) })
    }

    pub fn config(&self) -> Arc<ServerConfig> {
        self.current.lock().unwrap_or_else(PoisonError::into_inner).1.clone()
    }

    /// Files that don't fit each other, as between the two writes of a renewal, change nothing.
    pub async fn follow(&self) -> Infallible {
        loop {
            tokio::time::sleep(LOOK_EVERY).await;
            let chain = self.chain.clone();
            let Ok(Ok(pem)) = tokio::task::spawn_blocking(move || read_text(&chain)).await else {
                continue;
            };
            let mut current = self.current.lock().unwrap_or_else(PoisonError::into_inner);
            if pem != current.0 {
                match config(&pem, &self.chain, &self.key) {
                    Ok(config) => *current = (pem, config),
                    Err(error) => tracing::warn!("the old certificate stays in use: {error:#}"),
                }
            }
        }
    }
}

fn config(pem: &str, chain: &Path, key: &Path) -> Result<Arc<ServerConfig>> {
    let build = || {
        let chain = CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<_, _>>()?;
        let mut provider = Arc::unwrap_or_clone(lanternpost_dial::tunnel::provider());
        // Browsers would choose it first, and a connection under it can't shrink.
        provider.cipher_suites.retain(|it| it.suite() != CipherSuite::TLS13_AES_128_GCM_SHA256);
        let mut config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain, PrivateKeyDer::from_pem_slice(read_text(key)?.as_bytes())?)?;
        config.alpn_protocols = vec![b"http/1.1".into()];
        config.enable_secret_extraction = true;
        anyhow::Ok(Arc::new(config))
    };
    build().with_context(|| {
        format!(
            "{} and {} are not a certificate and its key, in PEM",
            chain.display(),
            key.display()
        )
    })
}
