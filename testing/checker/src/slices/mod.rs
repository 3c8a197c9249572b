//! The last pass: everything about one run of positions, in memory.

mod order;
mod verdicts;

use std::collections::BTreeMap;
use std::io;

use meridian_model::{Key, Name, Position, ValueRef, codec};

use crate::CheckReport;
use crate::facts::{Fact, SendId};
use crate::findings::{BreachCollector, breach};
use crate::local::RunOverview;
use crate::partition::PartitionSummary;
use crate::record::CompressedBlock;
use order::OrderCheck;
pub(crate) use order::{Edges, check_edges};
use verdicts::PositionFacts;

pub(crate) fn check(
    blocks: impl Iterator<Item = io::Result<CompressedBlock>>,
    overview: &RunOverview,
    summary: &PartitionSummary,
) -> io::Result<(CheckReport, Edges)> {
    let findings = BreachCollector::new();
    let (mut order, mut held) = (OrderCheck::default(), Vec::new());
    let mut by_position = BTreeMap::<Position, PositionFacts>::new();
    for block in blocks {
        let block = block?.unpack()?;
        let mut rest = &block[..];
        while !rest.is_empty() {
            let (at, who, fact): (Position, SendId, Fact);
            ((at, who, fact), rest) = postcard::take_from_bytes(rest).map_err(io::Error::other)?;
            match fact {
                Fact::Placed { region, is_repeated } => order.place(at, who, region, is_repeated),
                Fact::Acked { region, answered } => order.ack(at, who, region, answered),
                Fact::Covers { block, or_else } => {
                    let least = summary.through(block);
                    if at < least {
                        let say = || format!("{block:?} reaches {least}, and it covers only {at}");
                        findings.breach(or_else, &[who], say);
                    }
                }
                Fact::Case(case) => by_position.entry(at).or_default().open(who, case),
                Fact::Observations(observations) => {
                    by_position.entry(at).or_default().add(who, observations)
                }
                Fact::Taken { write, reported_by } => {
                    by_position.entry(at).or_default().taken.push((who, write, reported_by));
                }
                Fact::Held { name, value, entity } => {
                    held.push((name, codec::encode(&value).into(), entity, who));
                }
            }
        }
    }
    let edges = order.check(&findings);
    for (position, facts) in by_position {
        facts.check(position, &overview.watches, &summary.open, &findings);
    }
    check_exclusive(held, &findings);
    Ok((findings.into_report(|who| who.to_string()), edges))
}

/// No two entities end with the same value in an exclusive attribute.
fn check_exclusive(
    mut held: Vec<(Name, Vec<u8>, Key, SendId)>,
    findings: &BreachCollector<SendId>,
) {
    held.sort_unstable();
    for [(name, value, one, first), (other_name, other_value, other, second)] in
        held.array_windows()
    {
        if (name, value) == (other_name, other_value) && one != other {
            let value: ValueRef<'_> = codec::decode(value).expect("it was just encoded");
            let involved = [*first, *second];
            breach!(findings, DoubleBooking, involved, "{one} and {other} have {name} {value:?}");
        }
    }
}
