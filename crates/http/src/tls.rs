//! TLS, from a certificate and a key in PEM files.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::client::verify_server_cert_signed_by_trust_anchor;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use tokio_rustls::rustls::server::ParsedCertificate;
use tokio_rustls::rustls::{CertificateError, Error, RootCertStore, ServerConfig};

/// A server's certificate, which can be renewed while the server runs.
pub struct Certificate {
    chain_file: PathBuf,
    key_file: PathBuf,
    acceptor: Mutex<TlsAcceptor>,
}

impl Certificate {
    /// Reads a chain of certificates and its key.
    pub fn load(chain_file: &Path, key_file: &Path) -> Result<Self> {
        let acceptor = acceptor(read_chain(chain_file)?, key_file)?.into();
        Ok(Self { chain_file: chain_file.into(), key_file: key_file.into(), acceptor })
    }

    /// Reads the files again, for new connections. If they are bad, nothing changes.
    pub fn reload(&self) -> Result<()> {
        let chain = read_chain(&self.chain_file)?;
        check_dates(&chain[0])?;
        let renewed = acceptor(chain, &self.key_file)?;
        *self.acceptor.lock() = renewed;
        Ok(())
    }

    pub(super) fn acceptor(&self) -> TlsAcceptor {
        self.acceptor.lock().clone()
    }
}

fn read_chain(chain_file: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let chain: Vec<_> = CertificateDer::pem_file_iter(chain_file)
        .and_then(Iterator::collect)
        .with_context(|| format!("cannot read certificates from {}", chain_file.display()))?;
    ensure!(!chain.is_empty(), "{} has no certificate in PEM form", chain_file.display());
    Ok(chain)
}

/// Only clients know whom they trust. With no roots the check always fails, but on the dates first.
fn check_dates(certificate: &CertificateDer<'_>) -> Result<()> {
    use CertificateError::{ExpiredContext, NotValidYetContext};
    let (parsed, roots) = (ParsedCertificate::try_from(certificate)?, RootCertStore::empty());
    match verify_server_cert_signed_by_trust_anchor(&parsed, &roots, &[], UnixTime::now(), &[]) {
        Err(Error::InvalidCertificate(
            why @ (ExpiredContext { .. } | NotValidYetContext { .. }),
        )) => {
            bail!("clients would reject --tls-cert: {why}")
        }
        _ => Ok(()),
    }
}

/// Accepts TLS 1.2 and 1.3 with this chain of certificates, the server's own first, and its key.
fn acceptor(chain: Vec<CertificateDer<'static>>, key_file: &Path) -> Result<TlsAcceptor> {
    let key = PrivateKeyDer::from_pem_file(key_file)
        .with_context(|| format!("cannot read a key in PEM form from {}", key_file.display()))?;

    let mut config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("--tls-key must be the key of the first certificate in --tls-cert")?;
    config.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(TlsAcceptor::from(Arc::new(config)))
}
