//! A secured cluster of real processes, and everybody who should not get into it.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

mod addresses;
mod changes;
mod demo;
mod endpoints;
mod quotas;
mod rights;

use std::time::SystemTime;

use meridian_admin::http::{self, HttpEndpoint};
use meridian_admin::new_cluster_id;
use meridian_api::trust::{Authority, Quota, Rights, Secrets};
use meridian_client::{Client, Config};
use meridian_lab::local::LocalCluster;
use meridian_model::cluster::{ClusterFile, NodeConfig};
use meridian_model::{Credentials, Region};
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{RunningCommand, TIMEOUT, eventually, run};

struct SecuredCluster {
    local: LocalCluster,
    secrets: Secrets,
    dir: TempDir,
}

impl SecuredCluster {
    /// Three nodes, which talk to each other over TLS.
    async fn start() -> Self {
        Self::start_with(|_| ()).await
    }

    async fn start_with(edit: impl FnOnce(&mut Vec<NodeConfig>)) -> Self {
        let mut layout = ClusterFile::example(new_cluster_id(), &["east"], 3, 2);
        layout.nodes.iter_mut().for_each(|node| node.cores = Some(1));
        edit(&mut layout.nodes);
        let dir = tempfile::tempdir().unwrap();
        let options = crate::support::own_cluster(dir.path());
        let local = LocalCluster::start(ClusterFile { secure: true, ..layout }, options).await;
        let local = local.unwrap();
        Self { secrets: Secrets::beside(local.cluster_file()), local, dir }
    }

    fn address(&self) -> &str {
        &self.local.cluster().nodes()[0].api
    }

    fn operator(&self) -> &Credentials {
        self.local.cluster().credentials().unwrap()
    }

    fn run(&self, arguments: &str) -> (i32, String) {
        run(self.dir.path(), arguments)
    }

    /// From `meridian token`.
    fn token(&self, arguments: &str) -> Credentials {
        let (code, printed) = self.run(&format!("token {arguments}"));
        assert_eq!(code, 0, "{printed}");
        Credentials { token: printed.parse().unwrap(), ..self.operator().clone() }
    }

    fn admin_until(&self, secrets: &Secrets, expires: SystemTime) -> Credentials {
        let authority = Authority::open(self.local.cluster(), secrets).unwrap();
        let token = authority.token("admin", Rights::admin(), Quota::default(), expires).unwrap();
        Credentials { token, ..self.operator().clone() }
    }

    fn client(&self, credentials: &Credentials) -> Client {
        let config = Config::for_cluster(self.local.cluster(), Region(0));
        Client::new(config.credentials(credentials).timeout(TIMEOUT))
    }

    /// It is sent again while it is refused, or its outcome is unknown and it has an id.
    async fn post(&self, credentials: &Credentials, path: &str, body: &Value) -> (u16, Value) {
        let server = HttpEndpoint { address: self.address(), credentials: Some(credentials) };
        eventually(path, async || {
            let sent = http::request(server, path, Some(body.to_string().into()), TIMEOUT).await;
            let (code, answer) = sent.unwrap();
            let is_final = code != 503 && (code != 504 || body["id"].is_null());
            is_final.then(|| (code, serde_json::from_slice(&answer).unwrap_or_default()))
        })
        .await
    }
}
