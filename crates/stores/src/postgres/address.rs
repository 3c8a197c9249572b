//! Reads a URL as libpq does, where the library does not: its TLS parameters, and a timeout for each
//! address of each host, which covers the whole handshake.

use std::io;
use std::net::{IpAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use percent_encoding::percent_decode_str;
use tokio::task::AbortHandle;
use tokio::time::timeout;
use tokio_postgres::config::{Host, SslMode};
use tokio_postgres::{Client, Config, NoTls};

use super::tls::{TlsMode, TlsSettings};

/// How long a server may be silent, unless the URL sets a timeout.
const TIMEOUT: Duration = Duration::from_secs(20);

const TLS_ADVICE: &str = "this link needs TLS and a certificate that the node trusts; name its \
    authority in sslrootcert or PGSSLROOTCERT, or set sslmode or PGSSLMODE to disable to send \
    everything in clear";

/// One of a URL's hosts.
pub(super) struct PgHost {
    config: Config,
    tls: TlsSettings,
}

/// A host at one of its addresses, or at its Unix socket.
pub(super) struct PgEndpoint {
    config: Config,
    tls: TlsSettings,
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
    tls: TlsSettings,
}

impl PgUrl {
    /// `defaults` are parameters that the URL's own override.
    pub(super) fn parse(url: &str, defaults: &[(&str, String)]) -> Result<Self> {
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let (mut tls, mut kept) = (TlsSettings::default(), Vec::new());
        for (name, value) in defaults {
            tls.set(name, value)?;
        }
        for parameter in query.split_terminator('&') {
            let (name, value) = parameter.split_once('=').unwrap_or_default();
            if !tls.set(name, &percent_decode_str(value).decode_utf8()?)? {
                kept.push(parameter);
            }
        }
        let config: Config = format!("{base}?{}", kept.join("&")).trim_end_matches('?').parse()?;
        ensure!(tls.certificate.is_some() == tls.key.is_some(), "give both sslcert and sslkey");
        // The library reads the mode itself from a list of `keyword=value`.
        match config.get_ssl_mode() {
            SslMode::Disable => tls.mode = Some(TlsMode::Disable),
            SslMode::Require => tls.mode = Some(TlsMode::VerifyFull),
            _ => {}
        }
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
                // The library starts TLS only with a host that has a name.
                None => config.host(addresses[nth].to_string()),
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

    /// Looks its name up, which blocks. The endpoints are in the order in which to try them.
    pub(super) fn endpoints(&self) -> Result<Vec<PgEndpoint>> {
        let endpoint = |config| PgEndpoint { config, tls: self.tls.clone() };
        let ([Host::Tcp(name)], []) = (self.config.get_hosts(), self.config.get_hostaddrs()) else {
            return Ok(vec![endpoint(self.config.clone())]);
        };
        let found =
            (&**name, 0).to_socket_addrs().with_context(|| format!("cannot find {name}"))?;
        Ok(found.map(|it| endpoint(self.config.clone().hostaddr(it.ip()).clone())).collect())
    }
}

impl PgEndpoint {
    pub(super) fn timeout(&self) -> Duration {
        self.config.get_connect_timeout().copied().unwrap_or(TIMEOUT)
    }

    pub(super) fn names_schema(&self) -> bool {
        self.config.get_options().is_some_and(|it| it.contains("search_path"))
    }

    fn tls_mode(&self) -> TlsMode {
        self.tls.mode_for(self.config.get_hostaddrs().first().copied())
    }

    pub(super) async fn connect(&self) -> Result<(Client, SocketTask)> {
        let mode = self.tls_mode();
        let connect = async {
            match self.connect_with(mode).await {
                // A server may offer TLS, and yet admit this user only without it.
                Err(error) if mode == TlsMode::Prefer => {
                    self.connect_with(TlsMode::Disable).await.map_err(|_| error)
                }
                Err(error) if self.tls.mode != Some(mode) && is_about_tls(&error) => {
                    Err(error.context(TLS_ADVICE))
                }
                outcome => outcome,
            }
        };
        timeout(self.timeout(), Box::pin(connect)).await.map_err(io::Error::from)?
    }

    async fn connect_with(&self, mode: TlsMode) -> Result<(Client, SocketTask)> {
        let mut config = self.config.clone();
        config.ssl_mode(mode.negotiation());
        if mode == TlsMode::Disable {
            let (client, socket) = config.connect(NoTls).await?;
            Ok((client, SocketTask(tokio::spawn(socket).abort_handle())))
        } else {
            let (client, socket) = config.connect(self.tls.connector(mode)?).await?;
            Ok((client, SocketTask(tokio::spawn(socket).abort_handle())))
        }
    }
}

/// The library tells its kinds of error apart only in their text.
fn is_about_tls(error: &anyhow::Error) -> bool {
    error.to_string().contains("TLS")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_leaves_the_machine_is_plain_only_if_its_url_says_so() {
        use TlsMode::{Disable, Encrypt, Prefer, VerifyFull};
        for (url, expected) in [
            ("postgres://192.0.2.1/db", VerifyFull),
            ("postgres://[2001:db8::1]/db", VerifyFull),
            ("postgres://localhost/db?hostaddr=192.0.2.1", VerifyFull),
            ("postgres://192.0.2.1/db?sslmode=allow", Encrypt),
            ("postgres://192.0.2.1/db?sslmode=prefer", Encrypt),
            ("postgres://192.0.2.1/db?sslmode=require", VerifyFull),
            ("postgres://192.0.2.1/db?sslmode=require&sslrootcert=system", VerifyFull),
            ("postgres://192.0.2.1/db?sslmode=verify-ca", VerifyFull),
            ("postgres://192.0.2.1/db?sslmode=verify-ca&sslrootcert=ca.pem", VerifyFull),
            ("postgres://192.0.2.1/db?sslmode=disable", Disable),
            ("host=192.0.2.1", VerifyFull),
            ("host=192.0.2.1 sslmode=disable", Disable),
            ("postgres://127.0.0.1/db", Prefer),
            ("postgres://[::1]/db", Prefer),
            ("postgres://%2Frun%2Fpostgresql/db?sslmode=require", Disable),
        ] {
            let endpoints =
                PgUrl::parse(url, &[]).unwrap().hosts().unwrap()[0].endpoints().unwrap();
            assert_eq!(endpoints[0].tls_mode(), expected, "{url}");
        }
    }
}
