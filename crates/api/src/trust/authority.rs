//! Makes a cluster's certificates and tokens.
//!
//! An authority is replaced in three steps, each of which must reach every node before the next
//! begins: [`Authority::rotate`] makes nodes trust both, [`Authority::renew`] moves the nodes to the new
//! one, and [`Authority::retire`] drops the old. Every file is replaced atomically.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow, ensure};
use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use meridian_model::cluster::{NodeConfig, RoleName};
use meridian_model::{Cluster, RequestId, Token, limits};
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PKCS_ED25519, SigningKey,
};
use rustls::client::verify_server_name;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivatePkcs8KeyDer, ServerName};
use rustls::server::ParsedCertificate;

use super::balancers::{self, BalancerName};
use super::keyring::check_certificate;
use super::secrets::read;
use super::tls::{certificates, fingerprint, host_of, node_identity};
use super::token::{TokenRules, unix_seconds};
use super::{Claims, Quota, Rights, Secrets};

const DAY: Duration = Duration::from_secs(24 * 3_600);
const ROOT_LIFETIME: Duration = DAY.saturating_mul(3_650);
/// The lifetime of a node's certificate, and of the operator's token, which is renewed with it.
const NODE_LIFETIME: Duration = DAY.saturating_mul(730);
/// Certificates start this much early, for machines whose clocks are behind.
const CLOCK_SKEW: Duration = DAY;
const HOLDER_BYTES: usize = 32;
/// A token is sent with every HTTP call, and its prefixes are logged with some transactions.
const TOKEN_BYTES: usize = 4 << 10;
const TOKEN_HEADER: &str = r#"{"alg":"EdDSA","typ":"JWT"}"#;
const PEM_END: &str = "-----END CERTIFICATE-----\n";
const PUBLIC: u32 = 0o644;
const PRIVATE: u32 = 0o600;

pub struct Authority<'a> {
    cluster: &'a Cluster,
    secrets: &'a Secrets,
    certificate_key: KeyPair,
    token_key: KeyPair,
    /// Held until it is dropped, so that two commands cannot undo each other's changes.
    _lock: File,
}

impl<'a> Authority<'a> {
    /// The holder of the token that is kept with the secrets.
    pub const OPERATOR: &'static str = "admin";

    /// Fills a new folder with all that the cluster needs.
    pub fn create(cluster: &'a Cluster, secrets: &'a Secrets) -> Result<Self> {
        Self::create_with_balancers(cluster, secrets, &[])
    }

    /// Like [`Authority::create`], and the gateways' certificates have these names too.
    pub fn create_with_balancers(
        cluster: &'a Cluster,
        secrets: &'a Secrets,
        balancers: &[BalancerName],
    ) -> Result<Self> {
        let balancers = balancers.iter().cloned().collect();
        balancers::check(&balancers, cluster)?;
        let dir = secrets.dir().display();
        ensure!(
            !secrets.roots().exists(),
            "{dir} holds another cluster's secrets; remove it, or choose a new --secrets"
        );
        let made =
            DirBuilder::new().recursive(true).mode(0o700).create(secrets.dir().join("nodes"));
        made.with_context(|| format!("cannot create {dir}"))?;
        // Any ancestor may have gained a folder. One that cannot be opened was not changed.
        for ancestor in std::path::absolute(secrets.dir())?.ancestors() {
            let _ = File::open(ancestor).and_then(|ancestor| ancestor.sync_all());
        }
        let (_lock, [certificate_key, token_key]) = (lock(secrets)?, new_keys()?);
        let authority = Self { cluster, secrets, certificate_key, token_key, _lock };
        authority.publish("", TokenRules::default())?;
        authority.issue(&balancers)?;
        Ok(authority)
    }

    pub fn open(cluster: &'a Cluster, secrets: &'a Secrets) -> Result<Self> {
        let (_lock, path) = (lock(secrets)?, secrets.authority());
        let pem = read(&path).context("this must be run where the authority's key is kept")?;
        let keys = PrivatePkcs8KeyDer::pem_slice_iter(pem.as_bytes());
        let keys: Vec<_> = keys.filter_map(|key| KeyPair::try_from(&key.ok()?).ok()).collect();
        let [certificate_key, token_key] =
            keys.try_into().map_err(|_| anyhow!("{} is malformed", path.display()))?;
        Ok(Self { cluster, secrets, certificate_key, token_key, _lock })
    }

    pub fn token(
        &self,
        holder: &str,
        rights: Rights,
        quota: Quota,
        expires: SystemTime,
    ) -> Result<Token> {
        check_holder(holder)?;
        let max = limits::PREFIXES;
        let are_few = [&rights.read, &rights.write, &rights.erase].iter().all(|it| it.len() <= max);
        ensure!(are_few, "a token may read {max} prefixes, and write or erase as many");
        let claims = Claims {
            holder: holder.into(),
            expires: unix_seconds(expires),
            rights,
            quota,
            cluster: self.cluster.id().0.to_string(),
            generation: self.rules()?.generation(holder),
        };
        let claims = serde_json::to_vec(&claims)?;
        let signed = format!("{}.{}", BASE64.encode(TOKEN_HEADER), BASE64.encode(claims));
        let token = format!("{signed}.{}", BASE64.encode(self.token_key.sign(signed.as_bytes())?));
        ensure!(token.len() <= TOKEN_BYTES, "the token would be too long; shorten its prefixes");
        let mut holders = self.holders()?;
        if holders.insert(holder.into()) {
            let lines: String = holders.iter().flat_map(|name| [name, "\n"]).collect();
            replace(&self.secrets.holders(), &lines, PRIVATE)?;
        }
        Ok(token.parse()?)
    }

    /// Those that have been given tokens from this folder. Earlier releases kept no list.
    pub fn holders(&self) -> Result<BTreeSet<String>> {
        let path = self.secrets.holders();
        let text = if path.try_exists()? { read(&path)? } else { String::new() };
        Ok(text.split_whitespace().map(String::from).collect())
    }

    /// Revokes every token that has been made for `holder`. Later ones will work.
    pub fn revoke(&self, holder: &str) -> Result<()> {
        check_holder(holder)?;
        let mut rules = self.rules()?;
        *rules.revoked.entry(holder.into()).or_default() += 1;
        self.write_rules(&rules)
    }

    /// Gives each node in the cluster file a new key and certificate, and the operator a new token.
    pub fn renew(&self) -> Result<()> {
        self.renew_with_balancers(&[], &[])
    }

    /// Like [`Authority::renew`], and changes the balancers' names, for later renewals too.
    pub fn renew_with_balancers(
        &self,
        added: &[BalancerName],
        dropped: &[BalancerName],
    ) -> Result<()> {
        let mut balancers = self.balancers()?;
        for name in dropped {
            ensure!(balancers.remove(name), "no balancer is named {}", name.as_str());
        }
        balancers.extend(added.iter().cloned());
        balancers::check(&balancers, self.cluster)?;
        self.issue(&balancers)
    }

    /// The names are saved first, so that a plain renewal finishes one that was interrupted.
    fn issue(&self, balancers: &BTreeSet<BalancerName>) -> Result<()> {
        let names: Vec<&str> = balancers.iter().map(BalancerName::as_str).collect();
        let lines: String = names.iter().flat_map(|name| [name, "\n"]).collect();
        replace(&self.secrets.balancers(), &lines, PUBLIC)?;
        for node in self.cluster.present_nodes().map(|node| &self.cluster.nodes()[node]) {
            // A spare may be given a gateway by a repair.
            let is_gateway = node.roles.is_empty() || node.roles.contains(&RoleName::Gateway);
            self.certify(node, if is_gateway { &names[..] } else { &[] })?;
        }
        let expires = SystemTime::now() + NODE_LIFETIME;
        let token = self.token(Self::OPERATOR, Rights::admin(), Quota::default(), expires)?;
        replace(&self.secrets.admin_token(), &format!("{}\n", token.reveal()), PRIVATE)
    }

    /// Makes the certificate of a node that is being added, and may come to have a gateway.
    pub fn enrol(&self, node: &NodeConfig) -> Result<()> {
        let balancers = self.balancers()?;
        self.certify(node, &Vec::from_iter(balancers.iter().map(BalancerName::as_str)))
    }

    /// Gives a node that has come to have a gateway a new certificate, if its own lacks a balancer's
    /// name. Returns whether it did.
    pub fn certify_as_gateway(&self, node: &NodeConfig) -> Result<bool> {
        let own = read(&self.secrets.node(&node.name)).and_then(|pem| certificates(&pem));
        let own = own.ok().and_then(|it| it.into_iter().next());
        let own = own.as_ref().and_then(|it| ParsedCertificate::try_from(it).ok());
        let has = |name: &BalancerName| {
            let both = own.as_ref().zip(ServerName::try_from(name.as_str()).ok());
            both.is_some_and(|(own, name)| verify_server_name(own, &name).is_ok())
        };
        if self.balancers()?.iter().all(has) {
            return Ok(false);
        }
        self.enrol(node).map(|()| true)
    }

    fn certify(&self, node: &NodeConfig, balancers: &[&str]) -> Result<()> {
        ensure!(!node.name.contains('/'), "{:?} cannot name a file", node.name);
        let (key, issuer) = (certificate_key()?, Issuer::new(self.root(), &self.certificate_key));
        let certificate = leaf(node, balancers)?.signed_by(&key, &issuer)?;
        replace(
            &self.secrets.node(&node.name),
            &(key.serialize_pem() + &certificate.pem()),
            PRIVATE,
        )
    }

    /// Signs with new keys from now on. What the old ones signed stays valid.
    pub fn rotate(&mut self) -> Result<()> {
        [self.certificate_key, self.token_key] = new_keys()?;
        self.publish(&read(&self.secrets.roots())?, self.rules()?)
    }

    /// Invalidates every certificate and token that earlier keys signed.
    pub fn retire(&self) -> Result<()> {
        let roots = read(&self.secrets.roots())?;
        let newest = roots.split_inclusive(PEM_END).next().unwrap_or_default();
        let trusted = certificates(newest)?;
        for name in self.cluster.present_nodes().map(|node| &self.cluster.nodes()[node].name) {
            let own = certificates(&read(&self.secrets.node(name))?)?;
            ensure!(
                check_certificate(&trusted, &own[0], name, SystemTime::now()).is_ok(),
                "{name} would be locked out; run `meridian secrets renew` first"
            );
        }
        self.write_rules(&TokenRules { keys: vec![self.public_token_key()], ..self.rules()? })?;
        replace(&self.secrets.roots(), newest, PUBLIC)
    }

    /// The keys are saved last, so that nothing is ever signed with one that is not trusted.
    fn publish(&self, older_roots: &str, mut rules: TokenRules) -> Result<()> {
        rules.keys.insert(0, self.public_token_key());
        self.write_rules(&rules)?;
        let root = self.root().self_signed(&self.certificate_key)?;
        replace(&self.secrets.roots(), &(root.pem() + older_roots), PUBLIC)?;
        let keys = self.certificate_key.serialize_pem() + &self.token_key.serialize_pem();
        replace(&self.secrets.authority(), &keys, PRIVATE)
    }

    fn root(&self) -> CertificateParams {
        let name = format!("Meridian {}", fingerprint(self.certificate_key.public_key_raw()));
        let mut root = with_validity(CertificateParams::default(), &name, ROOT_LIFETIME);
        root.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        root.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        root
    }

    fn public_token_key(&self) -> String {
        BASE64.encode(self.token_key.public_key_raw())
    }

    /// A folder with no list of them has none.
    fn balancers(&self) -> Result<BTreeSet<BalancerName>> {
        let path = self.secrets.balancers();
        let text = if path.try_exists()? { read(&path)? } else { String::new() };
        let names: Result<_> = text.split_whitespace().map(str::parse).collect();
        names.with_context(|| format!("{} is malformed", path.display()))
    }

    fn rules(&self) -> Result<TokenRules> {
        let path = self.secrets.token_rules();
        toml::from_str(&read(&path)?).map_err(|_| anyhow!("{} is malformed", path.display()))
    }

    fn write_rules(&self, rules: &TokenRules) -> Result<()> {
        replace(&self.secrets.token_rules(), &toml::to_string(rules)?, PUBLIC)
    }
}

/// A node's certificate. Other nodes check the first name in it, and clients the others.
fn leaf(node: &NodeConfig, balancers: &[&str]) -> Result<CertificateParams> {
    let mut names = vec![node_identity(&node.name).to_str().into(), host_of(&node.api).into()];
    names.extend(balancers.iter().copied().map(String::from));
    let mut leaf = with_validity(CertificateParams::new(names)?, &node.name, NODE_LIFETIME);
    leaf.key_usages = vec![KeyUsagePurpose::DigitalSignature];
    leaf.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    leaf.use_authority_key_identifier_extension = true;
    Ok(leaf)
}

fn with_validity(
    mut certificate: CertificateParams,
    name: &str,
    lifetime: Duration,
) -> CertificateParams {
    let now = SystemTime::now();
    certificate.not_before = (now - CLOCK_SKEW).into();
    certificate.not_after = (now + lifetime).into();
    certificate.distinguished_name.push(DnType::CommonName, name);
    certificate
}

fn new_keys() -> Result<[KeyPair; 2]> {
    Ok([certificate_key()?, KeyPair::generate_for(&PKCS_ED25519)?])
}

/// The library's default is P-384, whose every handshake holds up a gateway for milliseconds.
fn certificate_key() -> Result<KeyPair> {
    Ok(KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)?)
}

fn check_holder(holder: &str) -> Result<()> {
    let is_plain = |c: char| c.is_ascii_graphic() && c != RequestId::SCOPE;
    ensure!(
        (1..=HOLDER_BYTES).contains(&holder.len()) && holder.chars().all(is_plain),
        "a holder's name is 1 to {HOLDER_BYTES} characters of ASCII, with no space or colon"
    );
    Ok(())
}

fn lock(secrets: &Secrets) -> Result<File> {
    let locked = File::open(secrets.dir()).and_then(|dir| dir.lock().map(|()| dir));
    locked.with_context(|| format!("cannot open {}", secrets.dir().display()))
}

/// Replaces a file atomically and durably.
fn replace(path: &Path, text: &str, mode: u32) -> Result<()> {
    let write = || {
        let temporary = path.with_added_extension("new");
        let mut file =
            File::options().write(true).create(true).truncate(true).mode(mode).open(&temporary)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(temporary, path)?;
        path.parent().map_or(Ok(()), |dir| File::open(dir)?.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
