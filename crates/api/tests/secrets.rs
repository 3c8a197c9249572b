//! Tokens and certificates from issue to retirement, as one node sees them.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;
use meridian_api::trust::{
    Authority, BalancerName, ClientTls, Keyring, MaybeTlsStream, Quota, Rights, Secrets,
};
use meridian_model::cluster::ClusterFile;
use meridian_model::{Cluster, ClusterId, Peer, Region, Token};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

struct SecretsHarness {
    cluster: Cluster,
    secrets: Secrets,
    _dir: TempDir,
}

impl SecretsHarness {
    fn new() -> Self {
        let mut file = ClusterFile::example(ClusterId(1), &["east"], 3, 1);
        file.nodes.iter_mut().for_each(|node| node.api = format!("{}.example:7400", node.name));
        let (cluster, _dir) = (Cluster::new(file).unwrap(), tempfile::tempdir().unwrap());
        let secrets = Secrets::at(_dir.path().join("secrets"));
        Authority::create(&cluster, &secrets).unwrap();
        Self { cluster, secrets, _dir }
    }

    fn authority(&self) -> Authority<'_> {
        Authority::open(&self.cluster, &self.secrets).unwrap()
    }

    fn node(&self, name: &str) -> Arc<Keyring> {
        Keyring::open(self.secrets.clone(), self.cluster.id(), name).unwrap()
    }

    fn token(&self, holder: &str) -> Token {
        let expires = SystemTime::now() + Duration::from_secs(3_600);
        self.authority().token(holder, Rights::default(), Quota::default(), expires).unwrap()
    }
}

async fn sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (near, listener.accept().await.unwrap().0)
}

/// Each end is given the name that the other expects of it.
async fn join(
    from: (&Keyring, &str),
    to: (&Keyring, &str),
) -> Option<(MaybeTlsStream, MaybeTlsStream)> {
    let (near, far) = sockets().await;
    tokio::try_join!(from.0.dial_node(to.1, near), to.0.accept_node(from.1, far)).ok()
}

async fn carries((near, far): &mut (MaybeTlsStream, MaybeTlsStream)) -> bool {
    near.write_u8(7).await.is_ok() && far.read_u8().await.is_ok_and(|byte| byte == 7)
}

#[test]
fn only_a_token_that_this_authority_signed_for_this_cluster_is_valid() {
    let (harness, other) = (SecretsHarness::new(), SecretsHarness::new());
    let (node, token) = (harness.node("east-1"), harness.token("depot"));
    assert_eq!(node.check(token.clone()).unwrap().claims.holder, "depot");

    let [header, claims, signature] = token.reveal().split('.').collect::<Vec<_>>()[..] else {
        panic!("a token has three parts");
    };
    let promoted = String::from_utf8(BASE64.decode(claims).unwrap()).unwrap();
    let promoted = BASE64.encode(promoted.replace(r#""admin":false"#, r#""admin":true"#));
    let forgeries = [
        other.token("depot").reveal().to_owned(),
        format!("{header}.{promoted}.{signature}"),
        format!("{}.{claims}.", BASE64.encode(r#"{"alg":"none"}"#)),
        format!("{header}.{claims}"),
        "..".to_owned(),
    ];
    for forgery in forgeries {
        let refusal = node.check(forgery.parse().unwrap()).unwrap_err();
        assert_eq!(refusal.message, "the token is not one of this cluster's");
    }
    let twin = Keyring::open(harness.secrets.clone(), ClusterId(2), "east-1").unwrap();
    assert!(twin.check(token).is_err());
}

#[test]
fn revoking_ends_one_holders_tokens_and_not_its_later_ones() {
    let harness = SecretsHarness::new();
    let node = harness.node("east-1");
    let [stolen, bystander] = ["depot", "port"].map(|it| node.check(harness.token(it)).unwrap());
    harness.authority().revoke("depot").unwrap();
    assert!(node.reload().unwrap());
    for _ in 0..2 {
        assert_eq!(node.confirm(&stolen).unwrap_err().message, "the token has been revoked");
    }
    node.confirm(&bystander).unwrap();
    node.check(harness.token("depot")).unwrap();
}

#[tokio::test]
async fn a_node_is_accepted_only_as_the_one_that_its_certificate_names() {
    let (harness, other) = (SecretsHarness::new(), SecretsHarness::new());
    let [one, two, three] = ["east-1", "east-2", "east-3"].map(|name| harness.node(name));
    assert!(carries(&mut join((&one, "east-1"), (&two, "east-2")).await.unwrap()).await);
    for impostor in [three, other.node("east-1"), other.node("east-2")] {
        assert!(join((&impostor, "east-1"), (&two, "east-2")).await.is_none());
        assert!(join((&one, "east-1"), (&impostor, "east-2")).await.is_none());
    }

    let client = ClientTls::new(&harness.secrets.credentials(None).unwrap().roots).unwrap();
    let (near, far) = sockets().await;
    let bare = client.secure("east-2.example:1", near);
    assert!(tokio::try_join!(bare, two.accept_node("east-1", far)).is_err());
    for (server, is_trusted) in [(two, true), (one, false), (other.node("east-2"), false)] {
        let (near, far) = sockets().await;
        let met =
            tokio::try_join!(client.secure("east-2.example:1", near), server.accept_client(far));
        assert_eq!(met.is_ok(), is_trusted);
    }
}

#[tokio::test]
async fn a_rotation_breaks_nothing_until_the_old_keys_are_retired() {
    let harness = SecretsHarness::new();
    let [one, two, thief] = ["east-1", "east-2", "east-3"].map(|name| harness.node(name));
    let old_token = one.check(harness.token("depot")).unwrap();
    let mut stolen_connection = join((&thief, "east-3"), (&one, "east-1")).await.unwrap();
    let reload_in_turn = async || {
        for node in [&one, &two] {
            assert!(node.reload().unwrap());
            assert!(join((&one, "east-1"), (&two, "east-2")).await.is_some());
        }
    };

    harness.authority().rotate().unwrap();
    reload_in_turn().await;
    let new_token = one.check(harness.token("depot")).unwrap();
    assert!(harness.authority().retire().unwrap_err().to_string().contains("locked out"));
    harness.authority().renew().unwrap();
    reload_in_turn().await;
    assert!(carries(&mut stolen_connection).await && one.confirm(&old_token).is_ok());

    harness.authority().retire().unwrap();
    reload_in_turn().await;
    assert!(!carries(&mut stolen_connection).await && one.confirm(&old_token).is_err());
    assert!(join((&thief, "east-3"), (&one, "east-1")).await.is_none());
    one.confirm(&new_token).unwrap();
}

#[test]
fn malformed_files_change_nothing_and_are_not_quoted() {
    let harness = SecretsHarness::new();
    let (node, secrets) = (harness.node("east-1"), &harness.secrets);
    let key = fs::read_to_string(secrets.authority()).unwrap();
    let siblings = fs::read_to_string(secrets.node("east-2")).unwrap();
    for path in [secrets.roots(), secrets.token_rules(), secrets.node("east-1")] {
        let good = fs::read(&path).unwrap();
        for bad in ["", &key, &key.replace('\n', " "), &siblings[..300], &siblings] {
            fs::write(&path, bad).unwrap();
            let error = format!("{:?}", node.reload().unwrap_err());
            assert!(!error.contains("BEGIN") && !error.contains(&key[30..90]), "{error}");
        }
        fs::write(&path, good).unwrap();
        assert!(!node.reload().unwrap());
    }
    assert_eq!(node.status().fingerprint, secrets.fingerprint("east-1").unwrap());
    let in_days = |days: u64| SystemTime::now() + Duration::from_secs(days * 24 * 3_600);
    assert!(!node.is_expired_at(in_days(729)) && node.is_expired_at(in_days(731)));
}

#[test]
fn a_node_notices_that_its_root_expires_before_its_own_certificate() {
    let harness = SecretsHarness::new();
    let in_days = |days: u64| SystemTime::now() + Duration::from_secs(days * 24 * 3_600);
    let keys = fs::read_to_string(harness.secrets.authority()).unwrap();
    let key = rcgen::KeyPair::from_pem(&keys).unwrap();
    let hash = ring::digest::digest(&ring::digest::SHA256, key.public_key_raw());
    let name = String::from_iter(hash.as_ref()[..16].iter().map(|byte| format!("{byte:02x}")));
    let mut root = rcgen::CertificateParams::default();
    root.distinguished_name.push(rcgen::DnType::CommonName, format!("Meridian {name}"));
    root.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Constrained(0));
    root.not_after = in_days(100).into();
    fs::write(harness.secrets.roots(), root.self_signed(&key).unwrap().pem()).unwrap();

    harness.authority().renew().unwrap();
    let node = harness.node("east-1");
    assert!(!node.is_expired_at(in_days(99)) && node.is_expired_at(in_days(101)));
    harness.authority().rotate().unwrap();
    assert!(node.reload().unwrap() && node.is_expired_at(in_days(101)));
    harness.authority().renew().unwrap();
    assert!(node.reload().unwrap() && !node.is_expired_at(in_days(101)));
}

#[test]
fn secrets_are_private_and_are_never_overwritten_or_shown() {
    let harness = SecretsHarness::new();
    let secrets = &harness.secrets;
    for path in [secrets.authority(), secrets.admin_token(), secrets.node("east-1")] {
        assert_eq!(fs::metadata(path).unwrap().permissions().mode() & 0o077, 0);
    }
    assert!(Authority::create(&harness.cluster, secrets).is_err());
    let credentials = secrets.credentials(None).unwrap();
    let checked = harness.node("east-1").check(credentials.token.clone()).unwrap();
    let signature = credentials.token.reveal().rsplit('.').next().unwrap();
    assert!(!format!("{credentials:?} {checked:?}").contains(signature));
}

/// Anybody can start a handshake, and on a node of one core every role waits for it.
#[tokio::test]
async fn a_caller_cannot_choose_the_costly_key_exchange() {
    use rustls::NamedGroup;
    use rustls::pki_types::CertificateDer;
    use rustls::pki_types::pem::PemObject;

    let (harness, mut roots) = (SecretsHarness::new(), rustls::RootCertStore::empty());
    roots.add(CertificateDer::from_pem_file(harness.secrets.roots()).unwrap()).unwrap();
    #[expect(deprecated, reason = "it is the provider that nodes use")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::secp384r1);
    let config = rustls::ClientConfig::builder_with_provider(provider.into());
    let config = config.with_safe_default_protocol_versions().unwrap();
    let config = config.with_root_certificates(roots).with_no_client_auth();

    let (node, (near, far)) = (harness.node("east-1"), sockets().await);
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let dialled = connector.connect("east-1.example".try_into().unwrap(), near);
    let (near, _far) = tokio::try_join!(dialled, node.accept_client(far)).unwrap();
    let agreed = near.get_ref().1.negotiated_key_exchange_group().unwrap();
    assert_eq!(agreed.name(), NamedGroup::X25519);
}

fn balancers(names: &[&str]) -> Vec<BalancerName> {
    names.iter().map(|name| name.parse().unwrap()).collect()
}

/// Whether a client that means to reach `host` accepts this node's certificate.
async fn passes_for(harness: &SecretsHarness, node: &str, host: &str) -> bool {
    let client = ClientTls::new(&harness.secrets.credentials(None).unwrap().roots).unwrap();
    let ((near, far), node, address) = (sockets().await, harness.node(node), format!("{host}:1"));
    tokio::try_join!(client.secure(&address, near), node.accept_client(far)).is_ok()
}

#[tokio::test]
async fn gateways_keep_a_balancers_name_until_it_is_dropped() {
    let harness = SecretsHarness::new();
    fs::remove_file(harness.secrets.balancers()).unwrap();
    assert!(!passes_for(&harness, "east-1", "db.example").await);
    harness.authority().renew_with_balancers(&balancers(&["DB.example."]), &[]).unwrap();
    harness.authority().renew_with_balancers(&balancers(&["192.0.2.1", "[::1]"]), &[]).unwrap();
    harness.authority().rotate().unwrap();
    harness.authority().renew().unwrap();
    harness.authority().retire().unwrap();
    for host in ["db.example", "192.0.2.1", "[::1]", "east-1.example"] {
        assert!(passes_for(&harness, "east-1", host).await, "{host}");
    }
    assert!(!passes_for(&harness, "east-1", "east-2.example").await);
    let [one, two, three] = ["east-1", "east-2", "east-3"].map(|name| harness.node(name));
    assert!(join((&one, "east-1"), (&two, "east-2")).await.is_some());
    assert!(join((&three, "east-1"), (&two, "east-2")).await.is_none());

    harness.authority().renew_with_balancers(&[], &balancers(&["db.example"])).unwrap();
    assert!(!passes_for(&harness, "east-1", "db.example").await);
    assert!(passes_for(&harness, "east-1", "192.0.2.1").await);
}

#[tokio::test]
async fn a_node_without_a_gateway_cannot_pass_for_a_balancer() {
    let mut harness = SecretsHarness::new();
    let mut file = harness.cluster.file().clone();
    let last = harness.cluster.gateways(Region(0)).pop().unwrap();
    let index = harness.cluster.host(last).unwrap();
    file.nodes[index].roles.retain(|role| !role.to_string().starts_with("gateway"));
    harness.cluster = Cluster::new(file).unwrap();
    assert!(!harness.cluster.hosted_by(index).any(|it| matches!(it, Peer::Gateway { .. })));
    harness.authority().renew_with_balancers(&balancers(&["db.example"]), &[]).unwrap();
    assert!(passes_for(&harness, "east-1", "db.example").await);
    assert!(!passes_for(&harness, &harness.cluster.nodes()[index].name, "db.example").await);
}

#[test]
fn no_name_that_tells_nodes_apart_can_be_a_balancers() {
    let identities = ["0a.node.meridian.invalid", "0A.Node.Meridian.INVALID."];
    let malformed = ["*.node.meridian.invalid", "*.example", "db.example:443", "a b", "é", ""];
    for name in identities.into_iter().chain(malformed) {
        assert!(name.parse::<BalancerName>().is_err(), "{name}");
    }

    let harness = SecretsHarness::new();
    let files = || {
        [harness.secrets.node("east-1"), harness.secrets.balancers()]
            .map(|it| fs::read(it).unwrap())
    };
    let (before, host) = (files(), balancers(&["East-2.example."]));
    let many: Vec<BalancerName> =
        (0..33).map(|n| format!("db{n}.example").parse().unwrap()).collect();
    for (added, dropped) in [(&host[..], &[][..]), (&many, &[]), (&[], &many[..1])] {
        assert!(harness.authority().renew_with_balancers(added, dropped).is_err());
        assert_eq!(files(), before);
    }
    let fresh = Secrets::at(harness.secrets.dir().join("fresh"));
    assert!(Authority::create_with_balancers(&harness.cluster, &fresh, &host).is_err());
    assert!(!fresh.dir().exists());

    fs::write(harness.secrets.balancers(), identities[0]).unwrap();
    assert!(harness.authority().renew().is_err());
}
