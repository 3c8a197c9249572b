//! Holds a cluster of real processes to promise 23: no valid request stops anybody else.
//!
//! Requests are drawn from the documented limits ([`kinds`]), and sent first alone and then by a
//! [`flood`]. Meanwhile a [`bystander`] client works at every gateway, and a [`monitor`] watches
//! the processes. [`trial`] has the bounds that must hold.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this crate does IO")]

mod bystander;
mod flood;
mod kinds;
mod monitor;
mod rng;
mod subjects;
mod trial;
mod wire;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::PossibleValuesParser;
use clap::{Parser, ValueEnum};

use crate::kinds::{KINDS, RequestKind};
use crate::trial::Trial;

/// Send valid but extreme requests to a local cluster, beside bystanders.
#[derive(Parser)]
struct ExtremesArgs {
    /// The `meridian` to test
    #[arg(long, default_value = "target/release/meridian")]
    binary: PathBuf,
    /// It decides every request, its wire protocol, and where and how many are sent
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Go on to this many seeds in all
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Only these kinds of request. The default is all that take no longer than a few seconds
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(KINDS.iter().map(|it| it.name)))]
    kind: Vec<String>,
    /// Only this sort of cluster. By default the kinds are divided between the two
    #[arg(long)]
    cluster: Option<Security>,
    /// A fresh cluster for each kind, so that none hides another's failure or its use of memory
    #[arg(long)]
    apart: bool,
    /// How long a flood keeps sending
    #[arg(long, default_value_t = 1.5)]
    seconds: f64,
    /// The cores that each node plans on. With one, all its roles share a thread, as in the demo
    #[arg(long, default_value_t = 1)]
    cores: u16,
    /// Of the value that a bystander writes and reads
    #[arg(long, default_value_t = 3_000)]
    bystander_bytes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Security {
    /// No TLS and no tokens, so that nothing tells one caller from another
    Plain,
    /// The extreme requests have one token, and the bystanders another
    Tokens,
}

impl ExtremesArgs {
    fn trials(&self, seed: u64) -> Vec<Trial> {
        let is_chosen = |kind: &&RequestKind| match &self.kind[..] {
            [] => !kind.is_slow,
            names => names.iter().any(|name| name == kind.name),
        };
        // A kind has the same sort of cluster whichever others are chosen.
        let alternate =
            |place: u64| [Security::Plain, Security::Tokens][((seed ^ place) % 2) as usize];
        let mut trials = Vec::new();
        for security in [Security::Plain, Security::Tokens] {
            let here = (0..).zip(KINDS).filter(|(at, kind)| match kind.needs_tokens {
                true => security == Security::Tokens,
                false => self.cluster.unwrap_or(alternate(*at)) == security,
            });
            let kinds: Vec<&RequestKind> = here.map(|(_, kind)| kind).filter(is_chosen).collect();
            trials.extend(kinds.chunks(if self.apart { 1 } else { KINDS.len() }).map(|kinds| {
                let &Self { seconds, cores, bystander_bytes, .. } = self;
                let (binary, kinds) = (self.binary.clone(), kinds.into());
                Trial { binary, seed, security, kinds, seconds, cores, bystander_bytes }
            }));
        }
        trials
    }
}

fn main() -> ExitCode {
    let args = ExtremesArgs::parse();
    let trials = (args.seed..args.seed + args.seeds).flat_map(|seed| args.trials(seed));
    let outcomes: Vec<_> = trials.map(|trial| trial.run()).collect();
    let failures: Vec<_> = outcomes.iter().filter_map(|outcome| outcome.as_ref().err()).collect();
    failures.iter().for_each(|failure| println!("\n{failure}"));
    println!("\n{} passed, {} failed", outcomes.len() - failures.len(), failures.len());
    if failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
