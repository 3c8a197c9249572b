//! What every command shares: how it finds its cluster, how it prints, and how it exits.

use std::io::{self, IsTerminal};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context as _, Result};
use meridian_api::trust::Secrets;
use meridian_model::{Cluster, Credentials, Token};
use meridian_server::stdio;
use serde_json::json;
use tracing_subscriber::EnvFilter;

use crate::output;

/// Where `demo` and a bare `start` keep their data, unless told otherwise.
pub(crate) const DEMO_DIR: &str = "meridian-demo";
pub(crate) const START_DIR: &str = "meridian-data";
/// Replaces the ending of the cluster file's name.
const REMEMBERED: &str = "latest.json";

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct GlobalArgs {
    /// The cluster file [default: cluster.toml here, or in meridian-demo or meridian-data]
    #[arg(long, global = true, env = "MERIDIAN_CLUSTER", value_name = "FILE")]
    pub(crate) cluster: Option<PathBuf>,
    /// A secured cluster's certificates and keys [default: secrets, beside the cluster file]
    #[arg(long, global = true, env = "MERIDIAN_SECRETS", value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// The bearer token to present [default: $MERIDIAN_TOKEN, or else admin.token among the secrets]
    #[arg(long, global = true, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Print results and logs as JSON
    #[arg(long, global = true)]
    pub(crate) json: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Exit {
    Success = 0,
    Error = 1,
    Usage = 2,
    /// Rejected or declined.
    Rejected = 3,
    /// The request may yet take effect.
    Unknown = 4,
}

impl From<Exit> for ExitCode {
    fn from(exit: Exit) -> Self {
        Self::from(exit as u8)
    }
}

impl GlobalArgs {
    pub(crate) fn cluster_path(&self) -> Result<PathBuf> {
        let nearby = [".", DEMO_DIR, START_DIR].map(|dir| Path::new(dir).join("cluster.toml"));
        (self.cluster.clone().or_else(|| nearby.into_iter().find(|path| path.exists())))
            .context("no cluster here: pass --cluster FILE, or run `meridian demo` first")
    }

    /// The cluster as its nodes now have it, with the credentials to call it if it is secured.
    pub(crate) fn load_cluster(&self) -> Result<Cluster> {
        let known = self.known_with_credentials()?;
        let first = read_cluster(&self.cluster_path()?)?;
        let first = known.credentials().cloned().into_iter().fold(first, Cluster::with_credentials);
        let follow =
            || block_on(async { Ok(meridian_admin::follow_or_find_again(&known, &first).await) });
        // The caller may be inside a runtime already.
        std::thread::scope(|scope| scope.spawn(follow).join().expect("it does not panic"))
    }

    /// The cluster as this machine last knew it. It asks no node.
    pub(crate) fn known_cluster(&self) -> Result<Cluster> {
        let path = self.cluster_path()?;
        let first = read_cluster(&path)?;
        let remembered = std::fs::read(path.with_extension(REMEMBERED)).ok();
        let remembered = remembered.and_then(|bytes| Cluster::decode(&bytes).ok());
        Ok(updated(first, remembered))
    }

    /// Keeps a configuration beside the cluster file, whose own nodes may all be removed in time.
    pub(crate) fn remember(&self, cluster: &Cluster) {
        let Ok(path) = self.cluster_path().map(|it| it.with_extension(REMEMBERED)) else { return };
        if let Err(error) = meridian_server::write_durably(&path, &cluster.encode()) {
            output::note(format_args!("warning: cannot write {}: {error}", path.display()));
        }
    }

    /// For a cluster that is not yet known. `None` if no secrets are given, or lie beside this file.
    pub(crate) fn any_credentials(&self, cluster_file: &Path) -> Result<Option<Credentials>> {
        let secrets = self.secrets_for(cluster_file);
        self.has_secrets(cluster_file).then(|| secrets.credentials(self.token()?)).transpose()
    }

    pub(crate) fn has_secrets(&self, cluster_file: &Path) -> bool {
        self.secrets.is_some() || self.secrets_for(cluster_file).roots().exists()
    }

    fn known_with_credentials(&self) -> Result<Cluster> {
        let cluster = self.known_cluster()?;
        if !cluster.is_secure() {
            return Ok(cluster);
        }
        let credentials = self.secrets()?.credentials(self.token()?).context(
            "this cluster is secured, so it takes its ca.pem in --secrets, and a token in \
             --token-file or MERIDIAN_TOKEN",
        )?;
        Ok(cluster.with_credentials(credentials))
    }

    pub(crate) fn secrets(&self) -> Result<Secrets> {
        Ok(self.secrets_for(&self.cluster_path()?))
    }

    pub(crate) fn secrets_for(&self, cluster_file: &Path) -> Secrets {
        self.secrets.as_ref().map_or_else(|| Secrets::beside(cluster_file), Secrets::at)
    }

    /// The token is never a command-line argument, which other users could see. Errors do not name
    /// the file, in case the token itself was passed by mistake.
    fn token(&self) -> Result<Option<Token>> {
        let text = match &self.token_file {
            Some(file) => Some(std::fs::read_to_string(file).context("cannot read --token-file")?),
            None => std::env::var("MERIDIAN_TOKEN").ok(),
        };
        Ok(text.map(|text| text.parse()).transpose()?)
    }

    /// Prints a result as JSON or as text.
    pub(crate) fn print(&self, json: &serde_json::Value, text: &str) {
        let _ = if self.json { output::line(json) } else { output::line(text.trim_end()) };
    }

    pub(crate) fn fail(&self, error: &anyhow::Error) -> Exit {
        if self.json {
            self.print(&json!({"error": {"code": "failed", "message": format!("{error:#}")}}), "");
        }
        output::note(format_args!("error: {error:#}"));
        Exit::Error
    }

    /// For a usage error that the argument parser cannot see.
    pub(crate) fn usage_error(&self, why: &str) -> Exit {
        self.fail(&anyhow::anyhow!("{why}"));
        Exit::Usage
    }

    /// Sends log lines to standard error. `RUST_LOG` overrides the filter. From now on, no output
    /// waits for its reader.
    pub(crate) fn start_logging(&self) {
        stdio::queue_writes(|result| _ = output::written(result));
        let filter = EnvFilter::try_from_default_env()
            .unwrap_or_else(|_| EnvFilter::new("warn,meridian=info"));
        let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(stdio::stderr);
        // Reporting a failed write to stderr on stderr would panic.
        let logs = logs.log_internal_errors(false);
        if self.json {
            logs.json().flatten_event(true).init();
        } else {
            logs.with_ansi(io::stderr().is_terminal()).init();
        }
    }
}

pub(crate) fn read_cluster(path: &Path) -> Result<Cluster> {
    let text = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the cluster file {}", path.display()))?;
    Cluster::parse(&text).with_context(|| path.display().to_string())
}

/// Runs a command that needs only one thread.
pub(crate) fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

/// A cluster file's cluster, in the configuration that has been `saved` for it since, if any.
pub(crate) fn updated(first: Cluster, saved: Option<Cluster>) -> Cluster {
    let saved = saved.filter(|it| it.config_hash() == first.config_hash());
    saved.map(|it| first.updated_to(it)).unwrap_or(first)
}
