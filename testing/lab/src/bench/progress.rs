//! Tells a person how far the run has come, on standard error, and waits for a cluster to settle.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use meridian_admin::ClusterStatus;
use meridian_model::{Cluster, Position};
use meridian_protocol::status::{Status, StoreActivity};

const POLL: Duration = Duration::from_millis(200);
/// A cluster that is not healthy, and has come no further for this long, is taken to be stuck.
const STUCK: Duration = Duration::from_secs(120);
const STEPS: u64 = 1_000;

/// One stage of a run. The bar shows only on a terminal.
pub(crate) struct RunStage(ProgressBar);

impl RunStage {
    pub(crate) fn announce(title: impl std::fmt::Display) -> Self {
        eprintln!("{title}");
        let style = ProgressStyle::with_template("{bar:50} {percent:>3}%, {eta} to go");
        let bar = ProgressBar::new(STEPS).with_style(style.expect("the template is well formed"));
        Self(bar.with_finish(ProgressFinish::AndClear))
    }

    fn show(&self, done: f64) {
        self.0.set_position((done * STEPS as f64) as u64);
    }

    /// Fills the bar as time passes.
    pub(crate) async fn count_down(self, began: Instant, duration: Duration) {
        while let Some(left) = duration.checked_sub(began.elapsed()) {
            self.show(began.elapsed().div_duration_f64(duration));
            tokio::time::sleep(POLL.min(left)).await;
        }
    }

    /// Waits, for as long as it makes progress, until every role is healthy and at or past `position`,
    /// and every backlog is merged. The bar shows how much of the import the stores have built.
    pub(crate) async fn wait_for(&self, cluster: &Arc<Cluster>, position: Position) -> Result<()> {
        let (mut furthest, mut advanced) = (0.0, Instant::now());
        loop {
            let status = ClusterStatus::take(cluster).await;
            let problems = shortfalls(&status, position);
            if problems.is_empty() {
                return Ok(());
            }
            let built = built(&status, position);
            self.show(built);
            let entries = status.entries_after(Position::ZERO);
            let applied =
                status.roles().map(|(_, it)| entries - status.entries_after(it.position()));
            let progress = built + applied.sum::<u64>() as f64;
            if progress > furthest {
                (furthest, advanced) = (progress, Instant::now());
            } else if advanced.elapsed() > STUCK {
                bail!("the cluster made no progress in {STUCK:?}: {}", problems.join("; "));
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

fn shortfalls(status: &ClusterStatus, position: Position) -> Vec<String> {
    let behind = status.roles().filter_map(|(peer, role)| match role {
        Status::Hub(hub) if hub.backlog > 0 => Some(format!("{peer} has a backlog")),
        _ if role.position() < position => Some(format!("{peer} is short of {position}")),
        _ => None,
    });
    status.problems().into_iter().chain(behind).collect()
}

/// The mean over the stores, from 0 to 1.
fn built(status: &ClusterStatus, position: Position) -> f64 {
    let share = |(_, status): (_, &Status)| match status {
        Status::Store(store) => Some(match store.activity {
            StoreActivity::Importing { done, of } => done as f64 / of.max(1) as f64,
            _ => f64::from(store.applied.position >= position),
        }),
        _ => None,
    };
    let shares: Vec<f64> = status.roles().filter_map(share).collect();
    shares.iter().sum::<f64>() / shares.len().max(1) as f64
}
