//! Decides whether a link to PostgreSQL is encrypted, and which certificates it accepts.
//!
//! Certificates are judged by OpenSSL, as libpq's are. Two rules are stricter than libpq's: **a link that
//! leaves the machine is plain only with `sslmode=disable`,** and `require` and `verify-ca` check as much
//! as `verify-full`.

use std::fs;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use anyhow::{Context, Result, bail, ensure};
use openssl::error::ErrorStack;
use openssl::nid::Nid;
use openssl::pkey::PKey;
use openssl::ssl::{SslConnector, SslMethod, SslVerifyMode, SslVersion};
use openssl::x509::store::X509StoreBuilder;
use openssl::x509::{X509, X509Ref};
use postgres_openssl::MakeTlsConnector;
use tokio_postgres::config::SslMode;

/// OpenSSL's `X509_V_ERR_IP_ADDRESS_MISMATCH`.
const IP_ADDRESS_MISMATCH: i32 = 64;

/// Making one reads all the system's authorities, so connections share it and bring their own files.
static CONNECTOR: LazyLock<Result<SslConnector, ErrorStack>> = LazyLock::new(|| {
    let mut builder = SslConnector::builder(SslMethod::tls_client())?;
    builder.set_min_proto_version(Some(SslVersion::TLS1_2))?;
    postgres_openssl::set_postgresql_alpn(&mut builder)?;
    Ok(builder.build())
});

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TlsMode {
    Disable,
    Prefer,
    /// This is what `prefer` means on a link that leaves the machine: TLS, with any certificate.
    Encrypt,
    VerifyFull,
}

/// A URL's TLS parameters. The files are read for each connection, so they can be replaced while a
/// node runs.
#[derive(Clone, Debug, Default)]
pub(super) struct TlsSettings {
    pub mode: Option<TlsMode>,
    /// `None` stands for the system's authorities.
    roots: Option<PathBuf>,
    /// Whether `sslrootcert` is `system`.
    names_system_roots: bool,
    pub certificate: Option<PathBuf>,
    pub key: Option<PathBuf>,
}

impl TlsMode {
    fn parse(name: &str) -> Result<Self> {
        Ok(match name {
            "disable" => Self::Disable,
            "allow" | "prefer" => Self::Prefer,
            "require" | "verify-ca" | "verify-full" => Self::VerifyFull,
            _ => bail!("sslmode must be disable, allow, prefer, require, verify-ca or verify-full"),
        })
    }

    pub(super) fn negotiation(self) -> SslMode {
        match self {
            Self::Disable => SslMode::Disable,
            Self::Prefer => SslMode::Prefer,
            Self::Encrypt | Self::VerifyFull => SslMode::Require,
        }
    }
}

impl TlsSettings {
    /// Returns false if the parameter is not about TLS.
    pub(super) fn set(&mut self, name: &str, value: &str) -> Result<bool> {
        match name {
            "sslmode" => self.mode = Some(TlsMode::parse(value)?),
            "sslrootcert" => {
                self.names_system_roots = value == "system";
                self.roots = (!self.names_system_roots).then(|| value.into());
            }
            "sslcert" => self.certificate = Some(value.into()),
            "sslkey" => self.key = Some(value.into()),
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// The mode of a link to this address, where `None` is a Unix socket.
    pub(super) fn mode_for(&self, address: Option<IpAddr>) -> TlsMode {
        let Some(address) = address else { return TlsMode::Disable };
        match (self.mode, address.to_canonical().is_loopback()) {
            (Some(TlsMode::Disable), _) => TlsMode::Disable,
            _ if self.names_system_roots => TlsMode::VerifyFull,
            (None, true) => TlsMode::Prefer,
            (None, false) => TlsMode::VerifyFull,
            (Some(TlsMode::Prefer), false) => TlsMode::Encrypt,
            (Some(mode), _) => mode,
        }
    }

    pub(super) fn connector(&self, mode: TlsMode) -> Result<MakeTlsConnector> {
        let roots = self.roots.as_deref().map(certificates).transpose();
        let roots = roots.context("cannot read sslrootcert")?;
        let chain = self.certificate.as_deref().map(certificates).transpose();
        let chain = chain.context("cannot read sslcert")?;
        // With no passphrase given, OpenSSL would ask the terminal for one.
        let read_key =
            |file| anyhow::Ok(PKey::private_key_from_pem_passphrase(&fs::read(file)?, b"")?);
        let key = self.key.as_deref().map(read_key).transpose();
        let key = key.context("cannot read a key from sslkey")?;

        let mut connector = MakeTlsConnector::new(CONNECTOR.clone()?);
        connector.set_callback(move |session, host| {
            if let (Some([own, issuers @ ..]), Some(key)) = (chain.as_deref(), &key) {
                session.set_certificate(own)?;
                session.set_private_key(key)?;
                issuers.iter().try_for_each(|issuer| session.add_chain_cert(issuer.clone()))?;
            }
            session.set_verify_hostname(mode == TlsMode::VerifyFull);
            let mut trusted = X509StoreBuilder::new()?;
            match &roots {
                Some(roots) => roots.iter().try_for_each(|root| trusted.add_cert(root.clone()))?,
                None if mode == TlsMode::VerifyFull => trusted.set_default_paths()?,
                None => {
                    session.set_verify(SslVerifyMode::NONE);
                    return Ok(());
                }
            }
            let host = host.to_owned();
            session.set_verify_callback(SslVerifyMode::PEER, move |is_valid, check| {
                is_valid
                    || (check.error().as_raw() == IP_ADDRESS_MISMATCH
                        && check.current_cert().is_some_and(|it| spells_address(it, &host)))
            });
            session.set_verify_cert_store(trusted.build())
        });
        Ok(connector)
    }
}

/// OpenSSL looks for an IP address only among a certificate's addresses. libpq also takes it as a
/// DNS name, or as the common name of a certificate that lists no address.
fn spells_address(certificate: &X509Ref, address: &str) -> bool {
    let alternatives = Vec::from_iter(certificate.subject_alt_names().into_iter().flatten());
    let common_name = certificate.subject_name().entries_by_nid(Nid::COMMONNAME).next();
    alternatives.iter().any(|name| name.dnsname() == Some(address))
        || (alternatives.iter().all(|name| name.ipaddress().is_none())
            && common_name.is_some_and(|name| name.data().as_slice() == address.as_bytes()))
}

fn certificates(file: &Path) -> Result<Vec<X509>> {
    let certificates = X509::stack_from_pem(&fs::read(file)?)?;
    ensure!(!certificates.is_empty(), "{} holds no certificate", file.display());
    Ok(certificates)
}
