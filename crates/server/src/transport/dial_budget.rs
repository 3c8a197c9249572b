//! Bounds how often a node dials those that are out of its reach, however many links want them.
//!
//! The links to one node share its attempts. The silent nodes of one region take turns, so each is dialled
//! less often the more of them there are, and their region as often as a single node would be. Once any
//! of them is met, every link to that region is told, and may try at once.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::Region;
use tokio::sync::watch;
use tokio::time::Instant;

use super::dial::DIAL_INTERVAL;

/// The longest that a node goes undialled while a link wants it.
const LONGEST_BACKOFF: Duration = DIAL_INTERVAL.saturating_mul(8);

#[derive(Default)]
pub(super) struct DialBudget(BTreeMap<Region, RegionDials>);

#[derive(Default)]
struct RegionDials {
    /// For each node that is out of reach: when it may next be dialled, and how often it has been.
    nodes: BTreeMap<usize, (Instant, u32)>,
    news: watch::Sender<()>,
}

impl DialBudget {
    /// Changes whenever a node of this region that was out of reach is met.
    pub(super) fn news(&mut self, region: Region) -> watch::Receiver<()> {
        self.0.entry(region).or_default().news.subscribe()
    }

    /// Takes the node's next attempt, and returns its number from 1; or else says when that is due.
    pub(super) fn take(
        &mut self,
        now: Instant,
        (region, host): (Region, usize),
    ) -> Result<u32, Instant> {
        let nodes = &mut self.0.entry(region).or_default().nodes;
        let (due, made) = nodes.get(&host).copied().unwrap_or((now, 0));
        if now < due {
            return Err(due);
        }
        let last = nodes.values().map(|(due, _)| *due).fold(now, Instant::max);
        let made = made.wrapping_add(1);
        nodes.insert(host, ((last + DIAL_INTERVAL).min(now + LONGEST_BACKOFF), made));
        Ok(made)
    }

    /// A machine that refuses is up, so its node may be back at any moment. Such attempts cost little.
    pub(super) fn on_refused(&mut self, now: Instant, (region, host): (Region, usize)) {
        if let Some((due, _)) = self.0.entry(region).or_default().nodes.get_mut(&host) {
            *due = (now + DIAL_INTERVAL).min(*due);
        }
    }

    /// A connection with the node has opened, from either end.
    pub(super) fn on_met(&mut self, (region, host): (Region, usize)) {
        let dials = self.0.entry(region).or_default();
        if dials.nodes.remove(&host).is_some() {
            dials.news.send_replace(());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WEST: Region = Region(2);

    /// Returns the interval and the node of each attempt, if links want so many nodes all the time.
    fn attempts(nodes: usize, is_refused: bool) -> Vec<(u32, usize)> {
        let (mut budget, began, mut made) = (DialBudget::default(), Instant::now(), Vec::new());
        for interval in 0..80 {
            let now = began + DIAL_INTERVAL * interval;
            for host in (0..nodes).cycle().take(10 * nodes) {
                made.extend(budget.take(now, (WEST, host)).map(|_| (interval, host)));
                if is_refused {
                    budget.on_refused(now, (WEST, host));
                }
            }
        }
        made
    }

    #[test]
    fn a_silent_region_is_dialled_in_every_interval_and_each_of_its_nodes_in_turn() {
        for (nodes, most) in [(1, 80), (3, 82), (100, 1_007)] {
            let made = attempts(nodes, false);
            assert!(made.len() <= most, "{} attempts for {nodes} nodes", made.len());
            assert!((0..80).all(|interval| made.iter().any(|it| it.0 == interval)));
            assert!((0..nodes).all(|host| made.iter().filter(|it| it.1 == host).count() >= 10));
        }
    }

    #[test]
    fn a_node_that_refuses_is_dialled_in_every_interval() {
        assert_eq!(attempts(20, true).len(), 20 * 80);
    }
}
