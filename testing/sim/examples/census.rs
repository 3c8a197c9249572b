//! Prints a census: `cargo run --release -p meridian-sim --example census -- --thousand`.

use std::time::Duration;

use cap::Cap;
use clap::Parser;
use meridian_model::Cluster;
use meridian_planner::{ExpectedLoad, PlanError, PlanInput};
use meridian_sim::census::{
    CensusConfig, CpuCosts, Topology, as_planned, spread_over, thousand_nodes,
};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

#[derive(Parser)]
struct CensusArgs {
    /// Of the peak
    #[arg(long, default_value_t = 1.0)]
    scale: f64,
    /// A thousand nodes, in place of those that the planner asks for
    #[arg(long)]
    thousand: bool,
    /// Or this many in each region, as the benchmark lays them out
    #[arg(long)]
    nodes: Option<u16>,
    /// The round trip within a region
    #[arg(long, default_value_t = 2_500)]
    round_trip_us: u64,
    /// The round trips between regions: central and west, east and west, east and central
    #[arg(long, num_args = 3, default_values_t = [80, 120, 40])]
    remote_ms: Vec<u64>,
    /// The most that two clocks differ by
    #[arg(long, default_value_t = 500)]
    skew_us: u64,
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
    let arguments @ CensusArgs { scale, no_express, charge, millis, .. } = &CensusArgs::parse();
    let site = Topology {
        round_trip: Duration::from_micros(arguments.round_trip_us),
        to_other_regions: [0, 1, 2].map(|nth| Duration::from_millis(arguments.remote_ms[nth])),
        clock_skew: Duration::from_micros(arguments.skew_us),
    };
    let (load, mut costs) = (ExpectedLoad::PEAK.scaled(*scale), CpuCosts::default());
    let brief = PlanInput::new(load);
    let cluster = match arguments.nodes {
        _ if arguments.thousand => thousand_nodes(),
        Some(nodes) => spread_over(nodes, &brief)?.cluster,
        None => as_planned(&brief)?.cluster,
    };
    let mut file = cluster.file().clone();
    file.nodes.iter_mut().for_each(|node| node.express &= !no_express);
    (costs.message_us, costs.kilobyte_us) = (charge * costs.message_us, charge * costs.kilobyte_us);
    let (cluster, span) = (Cluster::new(file)?, Duration::from_millis(*millis));
    let census = CensusConfig { cluster, load, costs, site, span }.take(|| ALLOCATOR.allocated());
    print!("{census}");
    Ok(())
}
