//! Each write is in every delivery whose filter and range of the log it falls in.
//!
//! The partitioner saw to it that no delivery has a write twice, or one that it should not have. So
//! it is enough to count: a write must have been shown as often as it was due.

use meridian_model::{Bucket, Position};

use crate::findings::{BreachCollector, breach};
use crate::rebuild::frame_index::ObservedWrite;
use crate::rebuild::log::RebuiltLog;
use crate::record::EntryHead;

pub(crate) fn check(
    log: &RebuiltLog<'_>,
    observed_writes: &[ObservedWrite],
    findings: &BreachCollector,
) {
    let mut shown = foldhash::HashMap::<&str, Vec<Position>>::default();
    for observed in observed_writes {
        let entry: EntryHead<'_> = log.record.read(observed.entry);
        if entry.origin.is_some() {
            shown.entry(log.record.read(observed.write)).or_default().push(entry.position);
        }
    }
    shown.values_mut().for_each(|positions| positions.sort_unstable());
    let mut lacking = Vec::new();
    for (key, timeline) in &log.timelines.entities {
        let (bucket, mut later) = (Bucket::of(key), shown.get(&**key).map_or(&[][..], |it| it));
        for change in timeline.changes() {
            later = &later[later.iter().take_while(|at| **at < change.position).count()..];
            let times = later.iter().take_while(|at| **at == change.position).count();
            if times < log.coverage.watches.due(key, bucket, change.position) {
                lacking.push((key, change, times));
            }
        }
    }
    if lacking.is_empty() {
        return;
    }
    let mut all: Vec<Position> = shown.into_values().flatten().collect();
    all.sort_unstable();
    for (key, change, times) in lacking {
        let at = change.position;
        if all.partition_point(|it| *it <= at) - all.partition_point(|it| *it < at) > times {
            breach!(findings, SplitEvent, [change.by], "an event at {at} lacks {key}");
        } else {
            breach!(findings, MissingEvent, [change.by], "a subscriber never got {key} at {at}");
        }
    }
}
