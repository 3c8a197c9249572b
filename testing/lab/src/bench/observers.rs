//! Scrapes metrics and keeps a console open during a run, to measure what monitoring costs.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures_util::future::join_all;
use meridian_admin::console::OVERVIEW_PATH;
use meridian_admin::http::{self, HttpEndpoint};
use meridian_model::durations::Scaled;
use meridian_model::{Cluster, Region};

use super::progress::RunStage;

/// As often as the console's page asks. A scraper usually asks far less often.
const EVERY: Duration = Duration::from_secs(1);

/// Scrapes every node's metrics and keeps one console open, until the load ends.
pub(crate) async fn watch(cluster: &Cluster, began: Instant, end: Instant) -> Result<()> {
    let nodes = cluster.nodes();
    let gateway = cluster.host(cluster.gateways(Region(0))[0]).expect("a gateway has a host");
    let scrape = |node: usize| {
        let first = began + EVERY.scaled(node as f64 / nodes.len() as f64);
        ask(HttpEndpoint::of(cluster, &nodes[node]), "/metrics", first, end)
    };
    let (scrapes, views) = tokio::join!(
        join_all((0..nodes.len()).map(scrape)),
        ask(HttpEndpoint::of(cluster, &nodes[gateway]), OVERVIEW_PATH, began, end)
    );
    let scrapes: u32 = scrapes.iter().sum();
    ensure!(scrapes > 0 && views > 0, "the metrics or the console never answered");
    RunStage::announce(format_args!(
        "there were {scrapes} scrapes, and {views} views of the console"
    ));
    Ok(())
}

/// Gives the number of answers. A node that a fault has hit gives none.
async fn ask(server: HttpEndpoint<'_>, path: &str, mut due: Instant, end: Instant) -> u32 {
    let mut answers = 0;
    while due < end {
        tokio::time::sleep_until(due.into()).await;
        answers +=
            u32::from(matches!(http::request(server, path, None, 5 * EVERY).await, Ok((200, _))));
        due = Instant::now().max(due + EVERY);
    }
    answers
}
