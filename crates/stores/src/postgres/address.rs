//! Reads a URL as libpq does, where the library does not: its TLS parameters, and a timeout that
//! covers each host's whole handshake.

use std::io;
use std::net::IpAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::{ClientConfig, RootCertStore};
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, NoTls};
use tokio_postgres_rustls::MakeRustlsConnect;

/// How long a server may be silent, unless the URL sets a timeout.
const TIMEOUT: Duration = Duration::from_secs(20);

/// One of a URL's hosts.
pub(super) struct PgHost {
    config: Config,
    tls: TlsFiles,
}

/// They are read for each connection, so they can be replaced while a node runs.
#[derive(Clone, Debug, Default, PartialEq)]
struct TlsFiles {
    roots: Option<PathBuf>,
    certificate: Option<PathBuf>,
    key: Option<PathBuf>,
}

/// Drives a client's socket. Dropping it closes that.
pub(super) struct SocketTask(AbortHandle);

impl Drop for SocketTask {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(super) struct PgUrl {
    pub config: Config,
    tls: TlsFiles,
}

impl PgUrl {
    pub(super) fn parse(url: &str) -> Result<Self> {
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let (mut tls, mut kept) = (TlsFiles::default(), Vec::new());
        for parameter in query.split_terminator('&') {
            let (name, value) = parameter.split_once('=').unwrap_or_default();
            match (name, &*percent_decode_str(value).decode_utf8()?) {
                // Here `require` checks the certificate and its name too.
                ("sslmode", "verify-ca" | "verify-full") | ("sslrootcert", "system") => {
                    kept.push("sslmode=require");
                }
                ("sslrootcert", path) => tls.roots = Some(path.into()),
                ("sslcert", path) => tls.certificate = Some(path.into()),
                ("sslkey", path) => tls.key = Some(path.into()),
                _ => kept.push(parameter),
            }
        }
        let config: Config = format!("{base}?{}", kept.join("&")).trim_end_matches('?').parse()?;
        ensure!(tls.certificate.is_some() == tls.key.is_some(), "give both sslcert and sslkey");
        ensure!(
            config.get_ssl_mode() == SslMode::Require || tls == TlsFiles::default(),
            "certificates are used only with sslmode=verify-full, verify-ca or require"
        );
        Ok(Self { config, tls })
    }

    /// In the order in which to try them.
    pub(super) fn hosts(&self) -> Result<Vec<Arc<PgHost>>> {
        let all = &self.config;
        let (names, addresses, ports) = (all.get_hosts(), all.get_hostaddrs(), all.get_ports());
        let count = names.len().max(addresses.len());
        ensure!(count > 0, "it names no host");
        ensure!(ports.len() <= 1 || ports.len() == count, "give one port, or one for each host");
        let host = |nth: usize| {
            let mut config = without_hosts(all);
            match names.get(nth) {
                Some(Host::Tcp(name)) => config.host(name),
                Some(Host::Unix(folder)) => config.host_path(folder),
                None => &mut config,
            };
            if let Some(address) = addresses.get(nth) {
                config.hostaddr(*address);
            }
            if let Some(port) = ports.get(nth).or(ports.first()) {
                config.port(*port);
            }
            Arc::new(PgHost { config, tls: self.tls.clone() })
        };
        Ok((0..count).map(host).collect())
    }
}

/// The library can add a host to a configuration, but cannot remove one.
fn without_hosts(all: &Config) -> Config {
    let mut config = Config::new();
    all.get_user().map(|it| config.user(it));
    all.get_password().map(|it| config.password(it));
    all.get_options().map(|it| config.options(it));
    all.get_dbname().map(|it| config.dbname(it));
    all.get_application_name().map(|it| config.application_name(it));
    all.get_keepalives_interval().map(|it| config.keepalives_interval(it));
    all.get_keepalives_retries().map(|it| config.keepalives_retries(it));
    config
        .ssl_mode(all.get_ssl_mode())
        .ssl_negotiation(all.get_ssl_negotiation())
        .channel_binding(all.get_channel_binding())
        .target_session_attrs(all.get_target_session_attrs())
        .keepalives(all.get_keepalives())
        .keepalives_idle(all.get_keepalives_idle().min(TIMEOUT))
        .connect_timeout(all.get_connect_timeout().copied().unwrap_or(TIMEOUT))
        .tcp_user_timeout(all.get_tcp_user_timeout().copied().unwrap_or(TIMEOUT));
    config
}

impl PgHost {
    pub(super) fn timeout(&self) -> Duration {
        self.config.get_connect_timeout().copied().unwrap_or(TIMEOUT)
    }

    /// Whether each machine takes its name to mean itself.
    pub(super) fn is_loopback(&self) -> bool {
        let is_loopback = |host: &Host| match host {
            Host::Tcp(name) => {
                name == "localhost" || name.parse().is_ok_and(|it: IpAddr| it.is_loopback())
            }
            Host::Unix(_) => true,
        };
        let address = self.config.get_hostaddrs().first();
        address.map_or_else(|| self.config.get_hosts().iter().any(is_loopback), IpAddr::is_loopback)
    }

    pub(super) fn names_schema(&self) -> bool {
        self.config.get_options().is_some_and(|it| it.contains("search_path"))
    }

    pub(super) async fn connect(&self) -> Result<(Client, SocketTask)> {
        let connect = async {
            if self.config.get_ssl_mode() == SslMode::Require {
                let (client, socket) = self.config.connect(self.tls.connector()?).await?;
                Ok((client, SocketTask(tokio::spawn(socket).abort_handle())))
            } else {
                let (client, socket) = self.config.connect(NoTls).await?;
                Ok((client, SocketTask(tokio::spawn(socket).abort_handle())))
            }
        };
        timeout(self.timeout(), connect).await.map_err(io::Error::from)?
    }
}

impl TlsFiles {
    fn connector(&self) -> Result<MakeRustlsConnect> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(match &self.roots {
            Some(file) => certificates(file).context("cannot read sslrootcert")?,
            None => rustls_native_certs::load_native_certs().certs,
        });
        ensure!(!roots.is_empty(), "no certificate is trusted; name a file of them in sslrootcert");
        #[expect(deprecated, reason = "its successor is a much larger build")]
        let provider = rustls::crypto::ring::default_provider();
        let builder = ClientConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        Ok(MakeRustlsConnect::new(match (&self.certificate, &self.key) {
            (Some(certificate), Some(key)) => builder.with_client_auth_cert(
                certificates(certificate).context("cannot read sslcert")?,
                PrivateKeyDer::from_pem_file(key).ok().context("cannot read a key from sslkey")?,
            )?,
            _ => builder.with_no_client_auth(),
        }))
    }
}

fn certificates(file: &PathBuf) -> Result<Vec<CertificateDer<'static>>> {
    Ok(CertificateDer::pem_file_iter(file)?.collect::<Result<_, _>>()?)
}
