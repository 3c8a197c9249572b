//! The one TLS configuration in use: version 1.3, never resumed, and trusting only the
//! cluster's own authorities. So every connection is checked against what is trusted now.

use std::io;
use std::sync::{Arc, LazyLock};

use anyhow::{Context, Result, ensure};
use rustls::client::{Resumption, WantsClientCert};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self as provider, cipher_suite};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::{
    ClientConfig, ConfigBuilder, ConfigSide, RootCertStore, WantsVerifier, WantsVersions,
};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;

use super::stream::{BufferedSocket, MaybeTlsStream};

/// How every node's identity ends.
pub(crate) const IDENTITY_DOMAIN: &str = ".node.meridian.invalid";

#[expect(deprecated, reason = "its successor is a much larger build")]
pub(crate) static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![
        cipher_suite::TLS13_AES_128_GCM_SHA256,
        cipher_suite::TLS13_AES_256_GCM_SHA384,
        cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
    ];
    // The library's first choice is P-384, which is most of what a new connection then costs a node.
    // It is left out, so that no caller can choose it. Every client of TLS 1.3 has P-256.
    let kx_groups = vec![provider::kx_group::X25519, provider::kx_group::SECP256R1];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..provider::default_provider() })
});

/// A client's side of TLS. Cheap to clone.
#[derive(Clone, Debug)]
pub struct ClientTls(Arc<ClientConfig>);

impl ClientTls {
    /// `roots` is the text of `ca.pem`.
    pub fn new(roots: &str) -> Result<Self> {
        let mut config = client_config(root_store(&certificates(roots)?)?).with_no_client_auth();
        config.resumption = Resumption::disabled();
        Ok(Self(Arc::new(config)))
    }

    /// Fails unless the other end has a certificate for the host in `address`.
    pub async fn secure(&self, address: &str, socket: TcpStream) -> io::Result<MaybeTlsStream> {
        let host = ServerName::try_from(host_of(address).to_owned()).map_err(io::Error::other)?;
        let connector = TlsConnector::from(Arc::clone(&self.0));
        Ok(MaybeTlsStream::tls(connector.connect(host, unbuffered(socket)).await?, None))
    }
}

/// The host of `host:port`, without the brackets of an IPv6 address.
pub fn host_of(address: &str) -> &str {
    let split = address.rsplit_once(':').filter(|(_, port)| !port.ends_with(']'));
    split.map_or(address, |(host, _)| host).trim_matches(['[', ']'])
}

/// The DNS name that identifies a node in its certificate. It is a hash, since a node's own name may
/// be any text, and its host may be shared.
pub(crate) fn node_identity(name: &str) -> ServerName<'static> {
    let identity = format!("{}{IDENTITY_DOMAIN}", fingerprint(name.as_bytes()));
    ServerName::try_from(identity).expect("hexadecimal digits make a DNS label")
}

pub(crate) fn fingerprint(bytes: &[u8]) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, bytes);
    digest.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Clients are many and their messages small, so their connections keep no buffer.
pub(crate) fn unbuffered(socket: TcpStream) -> BufferedSocket {
    BufferedSocket::new(socket, 1)
}

/// The parser's own errors are left out, since they quote the text, and it may hold a key.
pub(crate) fn certificates(pem: &str) -> Result<Vec<CertificateDer<'static>>> {
    let all: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(pem.as_bytes()).collect();
    let all = all.ok().context("it is not well-formed PEM")?;
    ensure!(!all.is_empty(), "it holds no certificate");
    Ok(all)
}

pub(crate) fn root_store(roots: &[CertificateDer<'static>]) -> Result<Arc<RootCertStore>> {
    let mut store = RootCertStore::empty();
    roots.iter().try_for_each(|root| store.add(root.clone()))?;
    Ok(Arc::new(store))
}

pub(crate) fn client_config(
    roots: Arc<RootCertStore>,
) -> ConfigBuilder<ClientConfig, WantsClientCert> {
    only_tls13(ClientConfig::builder_with_provider(PROVIDER.clone())).with_root_certificates(roots)
}

pub(crate) fn only_tls13<S: ConfigSide>(
    builder: ConfigBuilder<S, WantsVersions>,
) -> ConfigBuilder<S, WantsVerifier> {
    let builder = builder.with_protocol_versions(&[&rustls::version::TLS13]);
    builder.expect("the provider has suites for TLS 1.3")
}
