//! A running node's secrets. They are read again when their files change, so that renewing,
//! revoking and rotating need no restart. Files that are inconsistent are ignored.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, anyhow};
use arc_swap::ArcSwap;
use meridian_model::api::{Code, Error};
use meridian_model::{ClusterId, Token};
use rustls::client::danger::ServerCertVerifier;
use rustls::client::{Resumption, WebPkiServerVerifier, verify_server_name};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{CertificateError, ClientConfig, ServerConfig};
use serde::{Deserialize, Serialize};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use super::secrets::read;
use super::stream::BufferedSocket;
use super::tls::{self, PROVIDER, node_identity};
use super::token::{TokenRules, foreign, unix_seconds};
use super::{Claims, MaybeTlsStream, Secrets};

/// In a node's folder. It has the last [`Keyring::date`].
pub const LAST_DATE_FILE: &str = "last-date";
const RELOAD_INTERVAL: Duration = Duration::from_secs(1);
/// How often a lasting problem with the files is logged again.
const WARNING_INTERVAL: Duration = Duration::from_secs(3_600);
/// A node warns this long before its certificate expires.
const EXPIRY_NOTICE: Duration = Duration::from_secs(30 * 24 * 3_600);
/// By itself rustls reads 4 KiB at a time, which is too many calls for the traffic between nodes.
const PEER_READ_BYTES: usize = 32 << 10;
/// How many tokens' signatures, good or bad, are cached. Past that, the cache is emptied.
const VERIFIED_TOKENS: usize = 256;

pub struct Keyring {
    secrets: Secrets,
    cluster: ClusterId,
    node: String,
    keys: ArcSwap<LoadedKeys>,
    /// Rises after each change of `keys`.
    revision: AtomicU64,
    expires_soon: AtomicBool,
    /// What the other nodes say that the date is, in seconds since 1970.
    cluster_date: AtomicU64,
    /// When the node started, by its date and by a clock that cannot be set.
    started: (SystemTime, Instant),
    /// The date that its last run had reached, in seconds since 1970.
    last_date: AtomicU64,
}

/// What a node reports about its secrets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyringStatus {
    /// A hash of the files that it is working from.
    pub fingerprint: String,
    /// Its certificate, or the root that signed it, has under 30 days left.
    pub expires_soon: bool,
    /// A hash of each name in its certificate, past its own two.
    pub balancer_names: Option<BTreeSet<String>>,
}

struct LoadedKeys {
    /// A hash of the files that the keys were loaded from.
    fingerprint: String,
    roots: Vec<CertificateDer<'static>>,
    certificate: CertificateDer<'static>,
    tokens: TokenRules,
    /// What [`TokenRules::verify`] gave, by each token's hash. Checking a signature is a third of the
    /// cost of a new connection, and HTTP/2 can repeat a token, good or forged, for one byte.
    verified: Mutex<BTreeMap<String, Option<(Claims, String)>>>,
    for_clients: Arc<ServerConfig>,
    for_nodes: Arc<ServerConfig>,
    to_nodes: Arc<ClientConfig>,
    /// Set when a root is dropped, which closes the connections between nodes that were opened before.
    is_distrusted: Arc<AtomicBool>,
}

/// A token whose signature has been checked. It can still expire or be revoked, so call
/// [`Keyring::confirm`] at each use.
#[derive(Debug)]
pub struct CheckedToken {
    pub token: Token,
    pub claims: Claims,
    /// The public key that signed it.
    signer: String,
    revision: AtomicU64,
}

impl Keyring {
    pub fn open(secrets: Secrets, cluster: ClusterId, node: &str) -> Result<Arc<Self>> {
        let keys = ArcSwap::from_pointee(LoadedKeys::new(&secrets, node, files(&secrets, node)?)?);
        let (revision, expires_soon, cluster_date, last_date) = Default::default();
        let started = (SystemTime::now(), Instant::now());
        Ok(Arc::new(Self {
            secrets,
            cluster,
            node: node.into(),
            keys,
            revision,
            expires_soon,
            cluster_date,
            started,
            last_date,
        }))
    }

    /// Loads the files if they have changed, and returns whether they had.
    pub fn reload(&self) -> Result<bool> {
        let (old, files) = (self.keys.load_full(), files(&self.secrets, &self.node)?);
        if old.fingerprint == fingerprint(&files) {
            return Ok(false);
        }
        let mut new = LoadedKeys::new(&self.secrets, &self.node, files)?;
        let drops_a_root = old.roots.iter().any(|root| !new.roots.contains(root));
        if !drops_a_root {
            new.is_distrusted = Arc::clone(&old.is_distrusted);
        }
        self.keys.store(Arc::new(new));
        old.is_distrusted.store(drops_a_root, Ordering::Relaxed);
        self.revision.fetch_add(1, Ordering::Release);
        Ok(true)
    }

    /// Reloads the files every second. It blocks, so give it a thread of its own.
    pub fn reload_forever(&self) -> ! {
        let mut last_warning: Option<(String, Instant)> = None;
        loop {
            let reloaded = self.reload();
            let expires_soon = self.is_expired_at(SystemTime::now() + EXPIRY_NOTICE);
            self.expires_soon.store(expires_soon, Ordering::Relaxed);
            let problem = match reloaded {
                Ok(true) => {
                    tracing::info!("this node has taken up its new secrets");
                    None
                }
                Ok(false) => expires_soon.then(|| {
                    "this node's certificate expires within 30 days, or its authority's; renew it".into()
                }),
                Err(error) => Some(format!("this node keeps its old secrets: {error:#}")),
            };
            let is_new = |problem: &String| {
                (last_warning.as_ref())
                    .is_none_or(|(last, at)| last != problem || at.elapsed() > WARNING_INTERVAL)
            };
            if let Some(problem) = problem.filter(is_new) {
                tracing::warn!("{problem}");
                last_warning = Some((problem, Instant::now()));
            }
            std::thread::sleep(RELOAD_INTERVAL);
        }
    }

    /// Whether the node's certificate has expired, or the root that signed it. Nodes do not mind the
    /// latter, but most clients do.
    pub fn is_expired_at(&self, time: SystemTime) -> bool {
        let keys = self.keys.load();
        let roots = keys.roots.iter().filter(|root| !is_root_expired(root, time));
        check_certificate(&Vec::from_iter(roots.cloned()), &keys.certificate, &self.node, time)
            .is_err()
    }

    pub fn status(&self) -> KeyringStatus {
        let keys = self.keys.load();
        KeyringStatus {
            fingerprint: keys.fingerprint.clone(),
            expires_soon: self.expires_soon.load(Ordering::Relaxed),
            balancer_names: balancer_names(&keys.certificate),
        }
    }

    pub fn check(&self, token: Token) -> Result<CheckedToken, Error> {
        let revision = self.revision.load(Ordering::Acquire).into();
        let keys = self.keys.load();
        let (claims, signer) = keys.verify(&token, self.cluster).ok_or_else(foreign)?;
        keys.tokens.confirm(&claims, &signer)?;
        self.check_expiry(&claims)?;
        Ok(CheckedToken { token, claims, signer, revision })
    }

    /// A token that is valid stays so for as long as this does not change.
    pub fn validity_period(&self) -> (u64, u64) {
        let date = unix_seconds(SystemTime::now()).max(self.date());
        (self.revision.load(Ordering::Acquire), date)
    }

    /// Checks that a token is still valid. Unless the files have changed, that only reads the clock.
    pub fn confirm(&self, checked: &CheckedToken) -> Result<(), Error> {
        let revision = self.revision.load(Ordering::Acquire);
        if checked.revision.load(Ordering::Relaxed) != revision {
            self.keys.load().tokens.confirm(&checked.claims, &checked.signer)?;
            checked.revision.store(revision, Ordering::Relaxed);
        }
        self.check_expiry(&checked.claims)
    }

    fn check_expiry(&self, claims: &Claims) -> Result<(), Error> {
        claims.check_expiry(self.cluster_date())?;
        if self.date() >= claims.expires {
            let why = format!(
                "the token has expired, unless this node's date was wrong before it was set back; if \
                 it was, delete `{LAST_DATE_FILE}` in the node's folder, and restart it"
            );
            return Err(Error::new(Code::Unauthenticated, why));
        }
        Ok(())
    }

    /// Most nodes' date. A node with no others to ask also counts on from its start, and from its last
    /// run. It does not go by the latest date that it has seen, since one brief leap would then end
    /// every token.
    pub fn date(&self) -> u64 {
        if let agreed @ 1.. = self.cluster_date() {
            return agreed;
        }
        let (started, elapsed) = (self.started.0, self.started.1.elapsed());
        let resumed = self.last_date.load(Ordering::Relaxed).saturating_add(elapsed.as_secs());
        unix_seconds(SystemTime::now().max(started + elapsed)).max(resumed)
    }

    pub fn count_on_from(&self, last_date: u64) {
        self.last_date.store(last_date, Ordering::Relaxed);
    }

    /// A token expires by this date or by the node's own, whichever is later.
    pub fn set_cluster_date(&self, unix_seconds: u64) {
        self.cluster_date.store(unix_seconds, Ordering::Relaxed);
    }

    fn cluster_date(&self) -> u64 {
        self.cluster_date.load(Ordering::Relaxed)
    }

    pub async fn accept_client(&self, socket: TcpStream) -> io::Result<MaybeTlsStream> {
        let acceptor = TlsAcceptor::from(Arc::clone(&self.keys.load().for_clients));
        Ok(MaybeTlsStream::tls(acceptor.accept(tls::unbuffered(socket)).await?, None))
    }

    /// Fails unless the dialler has the certificate of the node called `name`.
    pub async fn accept_node(&self, name: &str, socket: TcpStream) -> io::Result<MaybeTlsStream> {
        let (keys, socket) = (self.keys.load_full(), buffered(socket));
        let stream = TlsAcceptor::from(Arc::clone(&keys.for_nodes)).accept(socket).await?;
        let theirs = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let theirs = theirs.and_then(|certificate| ParsedCertificate::try_from(certificate).ok());
        if theirs.is_none_or(|it| verify_server_name(&it, &node_identity(name)).is_err()) {
            return Err(io::Error::other("its certificate is another node's"));
        }
        Ok(MaybeTlsStream::tls(stream, Some(Arc::clone(&keys.is_distrusted))))
    }

    /// Fails unless the other end has the certificate of the node called `name`.
    pub async fn dial_node(&self, name: &str, socket: TcpStream) -> io::Result<MaybeTlsStream> {
        let keys = self.keys.load_full();
        let connector = TlsConnector::from(Arc::clone(&keys.to_nodes));
        let stream = connector.connect(node_identity(name), buffered(socket)).await?;
        Ok(MaybeTlsStream::tls(stream, Some(Arc::clone(&keys.is_distrusted))))
    }
}

impl Secrets {
    /// What `node` will report, once it is working from these files.
    pub fn fingerprint(&self, node: &str) -> Result<String> {
        Ok(fingerprint(&files(self, node)?))
    }
}

impl LoadedKeys {
    fn new(secrets: &Secrets, node: &str, files: [String; 3]) -> Result<Self> {
        let [roots, tokens, own] = &files;
        let [roots_path, tokens_path, own_path] =
            [secrets.roots(), secrets.token_rules(), secrets.node(node)]
                .map(|path| path.display().to_string());
        let roots = tls::certificates(roots).context(roots_path)?;
        // The parser quotes what it cannot read, and a key may have been copied there by mistake.
        let tokens = toml::from_str(tokens).map_err(|_| anyhow!("{tokens_path} is malformed"))?;
        let chain = tls::certificates(own).with_context(|| own_path.clone())?;
        let key = PrivateKeyDer::from_pem_slice(own.as_bytes());
        let key = key.ok().with_context(|| format!("{own_path} holds no key"))?;
        let certificate = chain[0].clone();
        check_certificate(&roots, &certificate, node, SystemTime::now())
            .with_context(|| format!("{own_path} is not a valid certificate for {node}"))?;

        let store = tls::root_store(&roots)?;
        let server = |verifier| {
            let builder = tls::only_tls13(ServerConfig::builder_with_provider(PROVIDER.clone()));
            let builder = builder.with_client_cert_verifier(verifier);
            let config = builder.with_single_cert(chain.clone(), key.clone_key());
            config.map(|mut config| {
                config.send_tls13_tickets = 0;
                config
            })
        };
        let mut for_clients = server(WebPkiClientVerifier::no_client_auth())?;
        for_clients.alpn_protocols = vec![b"h2".into(), b"http/1.1".into()];
        let nodes = WebPkiClientVerifier::builder_with_provider(store.clone(), PROVIDER.clone());
        let for_nodes = server(nodes.build()?)?;
        let mut to_nodes = tls::client_config(store).with_client_auth_cert(chain, key)?;
        to_nodes.resumption = Resumption::disabled();
        Ok(Self {
            fingerprint: fingerprint(&files),
            roots,
            certificate,
            tokens,
            verified: Mutex::default(),
            for_clients: for_clients.into(),
            for_nodes: for_nodes.into(),
            to_nodes: to_nodes.into(),
            is_distrusted: Arc::default(),
        })
    }

    fn verify(&self, token: &Token, cluster: ClusterId) -> Option<(Claims, String)> {
        let verified = || self.verified.lock().expect("nothing panics while it holds the cache");
        let hash = tls::fingerprint(token.reveal().as_bytes());
        if let Some(known) = verified().get(&hash) {
            return known.clone();
        }
        let (found, mut verified) = (self.tokens.verify(token, cluster), verified());
        if verified.len() == VERIFIED_TOKENS {
            verified.clear();
        }
        verified.insert(hash, found.clone());
        found
    }
}

/// Checks that this is `node`'s certificate, signed by one of `roots` and valid at `time`.
pub(crate) fn check_certificate(
    roots: &[CertificateDer<'static>],
    certificate: &CertificateDer<'_>,
    node: &str,
    time: SystemTime,
) -> Result<()> {
    let verifier =
        WebPkiServerVerifier::builder_with_provider(tls::root_store(roots)?, PROVIDER.clone());
    let time = UnixTime::since_unix_epoch(Duration::from_secs(unix_seconds(time)));
    verifier.build()?.verify_server_cert(certificate, &[], &node_identity(node), &[], time)?;
    Ok(())
}

/// The verifier reads no root's dates. But it reads a node's first of all, so the root is given as that.
fn is_root_expired(root: &CertificateDer<'static>, time: SystemTime) -> bool {
    let refusal = check_certificate(std::slice::from_ref(root), root, "root", time).err();
    matches!(
        refusal.and_then(|it| it.downcast().ok()),
        Some(rustls::Error::InvalidCertificate(CertificateError::ExpiredContext { .. }))
    )
}

/// From the subject's alternative names, which rustls can check but not list.
fn balancer_names(certificate: &[u8]) -> Option<BTreeSet<String>> {
    const EXTENSION_ID: [u8; 5] = [0x06, 3, 0x55, 0x1d, 0x11];
    const CRITICAL: [u8; 3] = [0x01, 1, 0xff];
    let at = certificate.windows(EXTENSION_ID.len()).position(|it| it == EXTENSION_ID)?;
    let extension = &certificate[at + EXTENSION_ID.len()..];
    let value = der_elements(extension.strip_prefix(&CRITICAL).unwrap_or(extension)).next()?;
    Some(der_elements(der_elements(value).next()?).skip(2).map(tls::fingerprint).collect())
}

/// The contents of each, as far as they are whole.
fn der_elements(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let &[_tag, length] = bytes.split_off(..2)? else { return None };
        let length = match length.checked_sub(0x80) {
            Some(size) => bytes
                .split_off(..size.into())?
                .iter()
                .fold(0, |sum, it| sum << 8 | usize::from(*it)),
            None => length.into(),
        };
        bytes.split_off(..length)
    })
}

fn files(secrets: &Secrets, node: &str) -> Result<[String; 3]> {
    Ok([read(&secrets.roots())?, read(&secrets.token_rules())?, read(&secrets.node(node))?])
}

fn fingerprint(files: &[String; 3]) -> String {
    tls::fingerprint(files.join("\0").as_bytes())
}

fn buffered(socket: TcpStream) -> BufferedSocket {
    BufferedSocket::new(socket, PEER_READ_BYTES)
}
