//! Says in plain words what the machines lack.

use std::collections::BTreeSet;
use std::fmt;

use crate::strain::GIB;
use crate::{Hand, Limit, Load, Part};

/// One limit that some machines are past.
#[derive(Clone, Debug, PartialEq)]
pub struct Shortage {
    pub limit: Limit,
    machines: usize,
    /// The one that is furthest past it.
    worst: String,
    account: String,
}

impl Shortage {
    /// Worst first. A machine that cannot keep up at all is not also said to be slow.
    pub(crate) fn all(load: &Load, hands: &[(&str, &Hand)]) -> Vec<Self> {
        let shortage = |limit: Limit| {
            let graver = match limit {
                Limit::Waits | Limit::CatchingUp => Some(Limit::Cores),
                Limit::Backlog => Some(Limit::Disk),
                _ => None,
            };
            let is_told = |hand: &Hand| graver.is_some_and(|graver| hand.is_past(graver));
            let past = hands.iter().filter(|(_, hand)| hand.is_past(limit) && !is_told(hand));
            let (name, hand) =
                past.clone().max_by(|a, b| a.1.strain(limit).total_cmp(&b.1.strain(limit)))?;
            let parts: BTreeSet<Part> = hand.roles.iter().map(|(_, part)| *part).collect();
            let parts: Vec<String> = parts.iter().map(Part::to_string).collect();
            let worst = format!("{name} ({})", parts.join(", "));
            Some(Self { limit, machines: past.count(), worst, account: account(limit, load, hand) })
        };
        Limit::ALL.into_iter().filter_map(shortage).collect()
    }
}

fn account(limit: Limit, load: &Load, Hand { size, demand, .. }: &Hand) -> String {
    let (cores, has, strain) = (demand.cores, size.cores, limit.strain(demand, *size));
    match limit {
        Limit::Cores => format!(
            "cannot keep up: its work takes at least {:.1} cores, and it has {has}",
            strain * f64::from(has)
        ),
        Limit::Disk => format!(
            "needs {:.0} GiB of disk for its data and {} minutes of writes, and has {}",
            (strain * f64::from(size.disk_gb)).ceil(),
            load.span.as_secs() / 60,
            size.disk_gb
        ),
        Limit::Memory => {
            format!("needs {:.1} GiB of memory, and room for caches", demand.memory / GIB)
        }
        Limit::Waits => {
            format!("will keep up, but with {cores:.1} of its {has} cores busy, waits will be long")
        }
        Limit::Thread => format!(
            "has a role whose one thread would be {:.0}% busy, which only a faster core helps",
            demand.thread * 100.0
        ),
        Limit::Crowd => format!(
            "has so many peers that a transaction may wait {:.0?} for its fold; stripes and express \
             gateways need larger machines, so that there are fewer of them",
            demand.fold_pace
        ),
        Limit::CatchingUp => format!(
            "would be slow to catch up after a cut: that takes {:.1} cores, and it has {has}",
            strain * f64::from(has)
        ),
        Limit::Backlog => format!(
            "can keep the log for a cut of {:.1} minutes, not {}; after a longer one, the returning \
             region's stores are copied whole",
            load.outage.as_secs_f64() / 60.0 / strain,
            load.outage.as_secs() / 60
        ),
    }
}

impl fmt::Display for Shortage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.worst, self.account)?;
        match self.machines {
            1 => Ok(()),
            all => write!(f, "; it is the worst of {all} such machines"),
        }
    }
}

impl fmt::Display for Part {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Hub => "hub",
            Self::Express => "express gateway",
            Self::Stripe => "stripe",
            Self::Store(kind) => kind.name(),
            Self::Gateway => "gateway",
        })
    }
}
