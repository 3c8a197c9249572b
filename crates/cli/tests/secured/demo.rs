//! What `demo --secure` adds to a cluster: a port that makes faults, and copies of nodes' disks.

use std::fs;
use std::os::unix::fs::MetadataExt;

use meridian_admin::http::{self, HttpEndpoint};
use meridian_api::trust::Secrets;
use meridian_model::{Cluster, Credentials};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::{RunningCommand, TIMEOUT, eventually, run};

struct SecuredDemo {
    _process: RunningCommand,
    cluster: Cluster,
    operator: Credentials,
    control: String,
    dir: TempDir,
}

impl SecuredDemo {
    fn start() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let (_process, _) = RunningCommand::until_ready(
            dir.path(),
            &crate::support::own_demo("--secure --idle --dir ."),
        );
        let read = |file| fs::read_to_string(dir.path().join(file)).unwrap();
        let (cluster, control) = (Cluster::parse(&read("cluster.toml")).unwrap(), read("control"));
        let operator = Secrets::at(dir.path().join("secrets")).credentials(None).unwrap();
        Self { _process, cluster, operator, control, dir }
    }

    fn token(&self, arguments: &str) -> Credentials {
        let (_, token) = run(self.dir.path(), &format!("token {arguments}"));
        Credentials { token: token.parse().unwrap(), ..self.operator.clone() }
    }

    /// The HTTP status of a request to heal, or `None` if the connection was refused.
    async fn heal(&self, credentials: Option<&Credentials>) -> Option<u16> {
        let request = json!({"cluster": self.cluster.id(), "fault": null}).to_string();
        let control = HttpEndpoint { address: &self.control, credentials };
        let answer = http::request(control, "/control", Some(request.into()), TIMEOUT).await;
        answer.ok().map(|(status, _)| status)
    }

    fn console<'a>(&'a self, credentials: &'a Credentials) -> HttpEndpoint<'a> {
        HttpEndpoint { address: &self.cluster.nodes()[0].api, credentials: Some(credentials) }
    }
}

#[tokio::test]
async fn only_an_administrator_breaks_a_secured_demo_and_its_faults_expose_no_data() {
    let demo = SecuredDemo::start();
    let forged = Credentials { token: "open.sesame".parse().unwrap(), ..demo.operator.clone() };
    let [user, monitor, deputy] =
        ["user --read= --write=", "probe --monitor", "deputy --admin"].map(|it| demo.token(it));
    assert_eq!(demo.heal(None).await, None);
    for (credentials, status) in [(&forged, 401), (&user, 403), (&monitor, 403), (&deputy, 200)] {
        assert_eq!(demo.heal(Some(credentials)).await, Some(status));
    }
    assert_eq!(run(demo.dir.path(), "secrets revoke deputy").0, 0);
    let is_refused = async || (demo.heal(Some(&deputy)).await == Some(401)).then_some(());
    eventually("the revocation", is_refused).await;

    let (code, printed) = run(demo.dir.path(), "fault old_disk west-3");
    assert_eq!(code, 0, "{printed}");
    for entry in fs::read_dir(&demo.dir).unwrap().map(Result::unwrap) {
        let about = entry.metadata().unwrap();
        assert!(about.is_file() || about.mode() & 0o077 == 0, "{entry:?} is open to other users");
    }

    // The console acts with its reader's token.
    let is_listed = async || {
        let overview = http::get::<Value>(demo.console(&monitor), "/admin/overview", TIMEOUT);
        (overview.await.ok()?["faults"][0]["target"] == "west-3").then_some(())
    };
    eventually("the fault in the console", is_listed).await;
    let (console, heal) = (demo.console(&demo.operator), json!({"fault": null}));
    let left: Value = http::post(console, "/admin/faults", &heal, TIMEOUT).await.unwrap();
    assert_eq!(left, json!([]));
}

#[tokio::test]
async fn a_new_machine_gets_a_certificate_and_replaces_an_old_one() {
    let (demo, machine) = (SecuredDemo::start(), crate::support::own_address());
    let (dir, replace) = (demo.dir.path(), format!("node replace east-3 {machine}"));
    fs::write(dir.join("monitor.token"), demo.token("watcher --monitor").token.reveal()).unwrap();
    assert_eq!(run(dir, "node keep east-3 --token-file monitor.token").0, 0);
    assert_eq!(run(dir, &format!("{replace} --token-file monitor.token")).0, 1);
    crate::support::complete(dir, &replace).await;
    for command in ["secrets renew", "secrets confirm", "verify"] {
        let (code, printed) = run(dir, command);
        assert_eq!(code, 0, "{command}: {printed}");
    }
}
