//! The reasons for which a role is reported as unhealthy.

use std::fmt;

use serde::Serialize;

/// `Display` gives the end of a sentence whose subject is the role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(into = "&str")]
pub enum Trouble {
    /// Reported by the host, since the role cannot.
    Stuck,
    /// Likewise.
    Damaged,
    Diverged,
    Forked,
    OldCopies,
    Orphaned,
    Superseded,
    Restored,
    Uncompared,
    OverBudget,
    LowOnDisk,
    Halted,
    FullShard,
    CutOff,
    Leaderless,
    Empty,
    Unregistered,
    Backfilling,
    Unconfirmed,
    Starting,
    Behind,
    Held,
    NoDonor,
    Seeding,
    Importing,
    Refilling,
    /// Found by comparing roles, and never reported by one.
    Lagging,
}

impl Trouble {
    /// Its label in metrics, logs and JSON.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    /// Whether a store that starts empty passes through it in the ordinary way.
    pub fn is_part_of_filling(self) -> bool {
        self == Self::Unconfirmed || self >= Self::NoDonor
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Stuck => ("stuck", "is starting or stuck"),
            Self::Damaged => ("damaged", "has stopped, since its only copy is damaged"),
            Self::Diverged => ("diverged", "has a global log that differs, and has stopped"),
            Self::Unconfirmed => {
                ("unconfirmed", "is ahead of its log or out of its reach, and does not answer")
            }
            Self::Forked => {
                ("forked", "has gone on from an old disk, and its log has been stopped")
            }
            Self::OldCopies => {
                ("old_copies", "has less of its region's log than another region has")
            }
            Self::Orphaned => {
                ("orphaned", "has writes that follow others which its region's hubs have lost")
            }
            Self::Superseded => {
                ("superseded", "has no vote, since another process has run under its name")
            }
            Self::Restored => {
                ("restored", "runs on a copy of its disk, which has yet to be checked")
            }
            Self::Uncompared => {
                ("uncompared", "has restarted, and has yet to be compared with the other regions")
            }
            Self::OverBudget => {
                ("over_budget", "has a log as large as its budget, so writes are refused")
            }
            Self::LowOnDisk => ("low_on_disk", "is short of disk space"),
            Self::Halted => ("halted", "has stopped applying until its disk has room"),
            Self::FullShard => {
                ("full_shard", "refuses writes, since every copy of a shard is short of disk space")
            }
            Self::CutOff => ("cut_off", "is cut off from the other regions"),
            Self::Leaderless => ("leaderless", "knows of no leader"),
            Self::Empty => ("empty", "has an empty disk, and no vote until it has caught up"),
            Self::Unregistered => ("unregistered", "has restarted, and is not yet registered"),
            Self::Backfilling => {
                ("backfilling", "has restarted, and may still lack other regions' writes")
            }
            Self::Starting => ("starting", "has not caught up since it started"),
            Self::Behind => ("behind", "is in a region that is catching up"),
            Self::Held => ("held", "has been told to stop applying"),
            Self::NoDonor => ("no_donor", "has to be re-seeded, and finds no copy that can do it"),
            Self::Seeding => ("seeding", "is being re-seeded from another copy"),
            Self::Importing => ("importing", "is building its share of the import"),
            Self::Refilling => ("refilling", "has yet to catch up with the log, and save that"),
            Self::Lagging => ("lagging", "is behind the log"),
        }
    }
}

impl From<Trouble> for &'static str {
    fn from(trouble: Trouble) -> Self {
        trouble.name()
    }
}

impl fmt::Display for Trouble {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.words().1)
    }
}
