//! Prints a census: `cargo run --release -p meridian-sim --example census -- --thousand`.

use std::time::Duration;

use cap::Cap;
use clap::Parser;
use meridian_model::Cluster;
use meridian_planner::{Brief, Load, PlanError};
use meridian_sim::census::{Survey, as_planned, thousand_nodes};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

#[derive(Parser)]
struct Arguments {
    /// Of the peak
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// A thousand nodes, in place of those that the planner asks for
    #[arg(long)]
    thousand: bool,
    /// Mark no gateway as express
    #[arg(long)]
    no_express: bool,
    /// Multiplies what the machines charge for messages and bytes; with 0, nothing ever queues
    #[arg(long, default_value_t = 1.0)]
    charge: f64,
    #[arg(long, default_value_t = 500)]
    millis: u64,
}

fn main() -> Result<(), PlanError> {
    let Arguments { scale, thousand, no_express, charge, millis } = Arguments::parse();
    let brief @ Brief { load, mut costs, .. } = Brief::new(Load::PEAK.scaled(scale));
    let cluster = if thousand { thousand_nodes() } else { as_planned(&brief)?.cluster };
    let mut file = cluster.file().clone();
    file.nodes.iter_mut().for_each(|node| node.express &= !no_express);
    (costs.message_us, costs.kilobyte_us) = (charge * costs.message_us, charge * costs.kilobyte_us);
    let (cluster, span) = (Cluster::new(file)?, Duration::from_millis(millis));
    let census = Survey { cluster, load, costs, span }.take(|| ALLOCATOR.allocated());
    print!("{census}");
    Ok(())
}
