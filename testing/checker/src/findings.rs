//! Gathers the breaches and counts of one block, partition or slice.

use std::cell::RefCell;

use crate::record::FrameOffset;
use crate::{Breach, BreachKind, CheckCounts, CheckReport, DESCRIBED};

/// A value may be a megabyte long. A line of a report may not.
const LINE_BYTES: usize = 1_000;

/// `E` is how an exchange is known here.
pub(crate) struct BreachCollector<E = FrameOffset> {
    report: RefCell<CheckReport>,
    described: RefCell<Vec<(BreachKind, Vec<E>, String)>>,
}

impl<E: Copy> BreachCollector<E> {
    pub(crate) fn new() -> Self {
        Self { report: RefCell::default(), described: RefCell::default() }
    }

    pub(crate) fn breach(&self, kind: BreachKind, involved: &[E], say: impl FnOnce() -> String) {
        let mut report = self.report.borrow_mut();
        let count = report.breach_counts.entry(kind).or_default();
        *count += 1;
        if *count <= DESCRIBED as u64 {
            self.described.borrow_mut().push((kind, involved.to_vec(), say()));
        }
    }

    /// Counts an answer. Its parts may be checked elsewhere.
    pub(crate) fn answer(&self, class: fn(&mut CheckCounts) -> &mut u64) {
        self.count(|report| class(&mut report.checked));
    }

    /// Unless it is `sure`, a write in doubt bears on an answer, or on a part of one.
    pub(crate) fn note_certainty(&self, sure: bool, class: fn(&mut CheckCounts) -> &mut u64) {
        if !sure {
            self.count(|report| class(&mut report.unchecked));
        }
    }

    pub(crate) fn count(&self, counter: impl FnOnce(&mut CheckReport) -> &mut u64) {
        *counter(&mut self.report.borrow_mut()) += 1;
    }

    pub(crate) fn into_report(self, describe: impl Fn(E) -> String) -> CheckReport {
        let described = self.described.into_inner().into_iter();
        let breaches = described.map(|(kind, involved, detail)| Breach {
            kind,
            promise: kind.promise(),
            detail: clip(detail),
            operations: involved.into_iter().map(|it| clip(describe(it))).collect(),
        });
        CheckReport { breaches: breaches.collect(), ..self.report.into_inner() }
    }
}

/// Reports a breach: `breach!(findings, Kind, [exchanges], "format")`.
macro_rules! breach {
    ($findings:expr, $kind:ident, $involved:expr, $($message:tt)+) => {
        $findings.breach($crate::BreachKind::$kind, &$involved, || format!($($message)+))
    };
}
pub(crate) use breach;

fn clip(mut line: String) -> String {
    if line.len() > LINE_BYTES {
        line.truncate(line.floor_char_boundary(LINE_BYTES));
        line.push('…');
    }
    line
}
