//! Certificates and tokens, while machines come and go.

use std::fs::{self, File};

use meridian_api::trust::ClientTls;
use meridian_model::cluster::{NodeConfig, RoleName};
use tokio::net::TcpStream;

use super::{RunningCommand, SecuredCluster, eventually};
use crate::support::{complete, meridian, own_address};

/// A command that goes on while the test does, and all that it prints.
struct Background(RunningCommand, tempfile::NamedTempFile);

impl Background {
    fn start(secured: &SecuredCluster, arguments: &str) -> Self {
        let log = tempfile::NamedTempFile::new().unwrap();
        let sink = || File::options().append(true).open(&log).unwrap();
        let child = meridian(secured.dir.path(), arguments).stdout(sink()).stderr(sink()).spawn();
        Self(RunningCommand(child.unwrap()), log)
    }

    fn said(&self) -> String {
        fs::read_to_string(&self.1).unwrap()
    }

    /// What it has said, once it has failed.
    fn failure(&mut self) -> Option<String> {
        self.0.0.try_wait().unwrap().filter(|exit| !exit.success()).map(|_| self.said())
    }
}

#[tokio::test]
async fn of_two_commands_that_add_one_name_the_loser_writes_no_certificate() {
    let (secured, machines) = (SecuredCluster::start().await, [own_address(), own_address()]);
    let mut commands = machines.each_ref().map(|machine| {
        Background::start(&secured, &format!("node add --spare east={machine} --name east-4"))
    });
    let loser = async || commands.iter_mut().find_map(Background::failure);
    let said = eventually("one is refused", loser).await;
    assert!(said.contains("east-4 has been used") && !said.contains("Wrote"), "{said}");
}

#[tokio::test]
async fn a_command_that_waits_ends_once_its_token_is_refused() {
    let (secured, machine) = (SecuredCluster::start().await, own_address());
    let token = secured.token("job --admin").token;
    fs::write(secured.dir.path().join("job.token"), token.reveal()).unwrap();
    let mut commands = [
        format!("node add --spare east={machine}"),
        format!("start --join {} --node east-9 --dir east-9 --secrets secrets", secured.address()),
    ]
    .map(|it| Background::start(&secured, &format!("{it} --token-file job.token")));
    let waits = |it: &Background| it.said().to_lowercase().contains("waiting for");
    eventually("both wait", async || commands.iter().all(waits).then_some(())).await;
    assert_eq!(secured.run("secrets revoke job").0, 0);
    for command in &mut commands {
        let said = eventually("the command ends", async || command.failure()).await;
        assert!(said.contains("has been revoked"), "{said}");
    }
}

/// The nodes in `bare` have no gateway, and `east-4` has nothing else.
async fn start_with_a_gateways_node(bare: &[usize]) -> SecuredCluster {
    SecuredCluster::start_with(|nodes| {
        bare.iter().for_each(|node| nodes[*node].roles.retain(|role| *role != RoleName::Gateway));
        let (name, roles) = ("east-4".into(), vec![RoleName::Gateway]);
        nodes.push(NodeConfig { name, roles, ..nodes[2].clone() });
    })
    .await
}

async fn assert_every_gateway_is_named(secured: &SecuredCluster) {
    let cluster = meridian_admin::confirm(secured.local.cluster()).await.unwrap();
    let dialler = ClientTls::new(&secured.operator().roots).unwrap();
    for node in cluster.nodes().iter().filter(|it| it.roles.contains(&RoleName::Gateway)) {
        let socket = TcpStream::connect(&node.api).await.unwrap();
        let is_named = dialler.secure("db.example:443", socket).await.is_ok();
        assert!(is_named, "a gateway lacks the balancer's name");
    }
}

#[tokio::test]
async fn every_gateway_has_the_balancers_name_after_a_removal() {
    let secured = start_with_a_gateways_node(&[2]).await;
    assert_eq!(secured.run("secrets renew --balancer db.example").0, 0);
    complete(secured.dir.path(), "node remove east-4").await;
    assert_eq!(secured.run("secrets confirm").0, 0);
    assert_every_gateway_is_named(&secured).await;
}

#[tokio::test]
async fn so_has_a_regions_last_gateway() {
    let secured = start_with_a_gateways_node(&[0, 1, 2]).await;
    assert_eq!(secured.run("secrets renew --balancer db.example").0, 0);
    assert_eq!(secured.run("secrets confirm").0, 0);
    complete(secured.dir.path(), "node remove east-4").await;
    assert_eq!(secured.run("secrets confirm").0, 0);
    assert_every_gateway_is_named(&secured).await;
}

// Known issue: moved-gateway-lacks-balancer-name.
#[tokio::test]
#[should_panic(expected = "a gateway lacks the balancer's name")]
async fn and_one_that_is_moved_without_the_authoritys_key_as_in_a_repair() {
    let secured = start_with_a_gateways_node(&[0, 1, 2]).await;
    assert_eq!(secured.run("secrets renew --balancer db.example").0, 0);
    assert_eq!(secured.run("secrets confirm").0, 0);
    fs::remove_file(secured.secrets.authority()).unwrap();
    complete(secured.dir.path(), "node remove east-4").await;
    assert_every_gateway_is_named(&secured).await;
}
