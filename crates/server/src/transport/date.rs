//! In a secured cluster each frame carries its sender's date. So a node whose own date is behind
//! still finds out that a token has expired.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use meridian_api::trust::unix_seconds;

use super::Transport;
use super::local_node::LocalNode;

const COMPARE_EVERY: Duration = Duration::from_secs(1);

/// The date that each node has sent since the last comparison, in seconds since 1970; or 0.
pub(super) struct HeardDates(Box<[AtomicU64]>);

impl HeardDates {
    pub(super) fn new(nodes: usize) -> Self {
        Self((0..nodes).map(|_| AtomicU64::new(0)).collect())
    }

    pub(super) fn hear(&self, host: usize, date: u64) {
        self.0[host].store(date, Ordering::Relaxed);
    }

    /// The latest date that most of those who were heard have reached, this node among them. One
    /// other node could be the one that is wrong, so it takes two.
    fn take_median(&self, own: u64) -> Option<u64> {
        let heard = self.0.iter().map(|date| date.swap(0, Ordering::Relaxed));
        let mut dates = Vec::from_iter(heard.filter(|date| *date != 0).chain([own]));
        dates.sort_unstable();
        (dates.len() >= 3).then(|| dates[(dates.len() - 1) / 2])
    }
}

impl LocalNode {
    /// By its own clock, so that a wrong date is never passed on. It is 0 if there are no tokens.
    pub(super) fn date(&self) -> u64 {
        self.keyring.as_ref().map_or(0, |_| unix_seconds(SystemTime::now()))
    }
}

impl Transport {
    /// While too few nodes are heard, it counts on from the last date that they agreed on.
    pub(crate) async fn compare_dates(self: Arc<Self>) {
        let Some(keyring) = &self.local.keyring else { return };
        let mut agreed = None;
        loop {
            tokio::time::sleep(COMPARE_EVERY).await;
            if let Some(median) = self.local.layout.load().dates.take_median(self.local.date()) {
                agreed = Some((median, Instant::now()));
            }
            if let Some((date, since)) = agreed {
                keyring.set_cluster_date(date.saturating_add(since.elapsed().as_secs()));
            }
        }
    }
}
