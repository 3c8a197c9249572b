//! Sets the [`Level`] that a gateway tells each of its callers.
//!
//! While a queue stands, an [allowance] limits the work that the gateway takes in a second. That goes to
//! transactions first, then to gets and then to writes. Within each it is shared max-min fairly, so a flood is
//! shed before any modest caller. See `journal/shedding-at-the-client.md`.
//!
//! The gateway sees only the calls that have passed the level, whoever applied it. It infers what an
//! [`Account`] offers from those, and from the share that it was told to shed.

mod allowance;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::Key;
use meridian_model::shedding::{DRAWS, Level, Priority};

use self::allowance::{Allowance, BUSY_FROM, Load};
use crate::share::fair_level;
use crate::smooth;

/// Each priority has this part of the allowance, whatever those above it want.
const FLOOR: f64 = 0.1;
/// Each also has this much [work](crate::work) in a second, which is too little to be the cause of a queue.
const LEAST: ByPriority<f64> = [300.0, 25.0, 50.0];

/// In the order of [`Priority::ALL`].
type ByPriority<T> = [T; Priority::ALL.len()];

/// Whose calls have one level.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Account {
    /// The tenant that a token names.
    Tenant(Key),
    /// Without tokens, each session has a level of its own, and all other calls share one.
    Session(u64),
    Anonymous,
}

impl Account {
    pub fn of(tenant: Option<&Key>, session: Option<u64>) -> Self {
        let by_session = || session.map_or(Self::Anonymous, Self::Session);
        tenant.map_or_else(by_session, |tenant| Self::Tenant(tenant.clone()))
    }
}

/// What a busy gateway tells its callers for one round.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Levels(BTreeMap<Account, Level>);

impl Levels {
    pub fn of(&self, account: &Account) -> Level {
        self.0.get(account).copied().unwrap_or_default()
    }
}

/// What a gateway has seen in one round.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    pub length: Duration,
    /// The [claims](Shedder::on_claim) of the calls that have succeeded, in a second.
    pub served_per_s: f64,
    /// How long calls have waited for cores.
    pub at_cores: Duration,
    /// The part of their timeouts that writes and commits have taken, if the cores are saturated.
    pub timeout_taken: f64,
    pub for_permits: ByPriority<PermitQueue>,
}

/// How the calls of one priority wait for the resources that all of them need.
#[derive(Clone, Copy, Debug, Default)]
pub struct PermitQueue {
    pub wait: Duration,
    pub is_refusing: bool,
}

/// One account's work at one priority.
#[derive(Clone, Copy, Default)]
struct Offer {
    /// What has passed the level in this round.
    passed: f64,
    /// What it has lately offered in a second, shed or not.
    per_s: f64,
}

/// Work that is added up in each round, and averaged over about the last seven.
#[derive(Default)]
struct Tally {
    in_round: f64,
    per_s: f64,
}

/// How much of one priority is being shed.
#[derive(Clone, Copy, Default, PartialEq)]
enum Cut {
    #[default]
    None,
    Partial,
    ToFloor,
}

#[derive(Default)]
pub struct Shedder {
    /// `None` while the gateway is not busy. No offers are kept then.
    levels: Option<Arc<Levels>>,
    offers: BTreeMap<Account, ByPriority<Offer>>,
    cuts: ByPriority<Cut>,
    passed: Tally,
    claimed: Tally,
    served_per_s: f64,
    allowance: Allowance,
}

impl Shedder {
    /// Counts a call that has passed the level. Its `work` need only be roughly right.
    pub fn on_call(
        &mut self,
        account: impl FnOnce() -> Account,
        priority: Priority,
        work: f64,
        timeout: Duration,
    ) {
        self.passed.in_round += work;
        self.allowance.note_timeout(timeout);
        if self.levels.is_some() {
            self.offers.entry(account()).or_default()[priority as usize].passed += work;
        }
    }

    /// Counts any call's claim on the cores. That shows how much work really comes of the calls that pass the
    /// level. A get, for one, may begin a transaction that its caller has not marked.
    pub fn on_claim(&mut self, work: f64) {
        self.claimed.in_round += work;
    }

    /// `None` while the gateway is not busy.
    pub fn levels(&self) -> Option<&Arc<Levels>> {
        self.levels.as_ref()
    }

    /// Whether any first calls of transactions are shed, or gets, which may be such calls unmarked.
    pub fn sheds_new_transactions(&self) -> bool {
        self.cuts[Priority::Get as usize..].iter().any(|cut| *cut != Cut::None)
    }

    pub fn end_round(&mut self, round: Round) {
        let (queue, may_shed) = self.judge_queues(&round);
        self.measure(&round);
        let offered = Priority::ALL.map(|it| self.offers_at(it).sum::<f64>());
        let passed = self.passed.per_s;
        let served = self.served_per_s * passed / self.claimed.per_s.max(1.0);
        let load = Load { offered: offered.iter().sum(), passed, served };
        self.cuts = ByPriority::default();
        self.levels = match self.allowance.renew(round.length, queue, load) {
            Some(allowance) => Some(self.share(allowance, offered, may_shed).into()),
            None => (queue >= BUSY_FROM).then(Arc::default),
        };
        if self.levels.is_none() {
            self.offers.clear();
        }
    }

    /// The queue to steer by, and the priorities that may be shed for it.
    ///
    /// A queue for permits is a reason to shed only once it has begun to refuse, since it outlasts stalls by
    /// design. Even then it sheds no priority above its own.
    fn judge_queues(&self, round: &Round) -> (Duration, ByPriority<bool>) {
        let mut queue = round.at_cores.max(self.allowance.queue_that_takes(round.timeout_taken));
        let may_shed = std::array::from_fn(|priority| {
            let is_refusing = round.for_permits[priority..].iter().any(|it| it.is_refusing);
            queue >= BUSY_FROM || is_refusing || self.cuts[priority] != Cut::None
        });
        for (priority, permits) in round.for_permits.iter().enumerate() {
            if may_shed[..=priority].contains(&true) && self.cuts[priority] != Cut::ToFloor {
                queue = queue.max(permits.wait);
            }
        }
        (queue, may_shed)
    }

    fn measure(&mut self, round: &Round) {
        let (levels, seconds) =
            (self.levels.take().unwrap_or_default(), round.length.as_secs_f64());
        let is_first_round = self.offers.values().flatten().all(|offer| offer.per_s == 0.0);
        self.offers.retain(|account, offers| {
            for (offer, shed) in offers.iter_mut().zip(levels.of(account).0) {
                let kept = f64::from(DRAWS - shed) / f64::from(DRAWS);
                let per_s = std::mem::take(&mut offer.passed) / kept / seconds;
                if is_first_round { offer.per_s = per_s } else { smooth(&mut offer.per_s, per_s) }
            }
            offers.iter().any(|offer| offer.per_s >= 0.1)
        });
        for Tally { in_round, per_s } in [&mut self.passed, &mut self.claimed] {
            *per_s += (std::mem::take(in_round) / seconds - *per_s) * 0.15;
        }
        smooth(&mut self.served_per_s, round.served_per_s);
    }

    fn offers_at(&self, priority: Priority) -> impl Iterator<Item = f64> + Clone {
        self.offers.values().map(move |offers| offers[priority as usize].per_s)
    }

    /// Divides the `allowance` among the priorities, and each one's part among the accounts.
    fn share(
        &mut self,
        allowance: f64,
        offered: ByPriority<f64>,
        may_shed: ByPriority<bool>,
    ) -> Levels {
        let floors: ByPriority<f64> = std::array::from_fn(|it| {
            offered[it].min(if may_shed[it] {
                LEAST[it].max(FLOOR * allowance)
            } else {
                f64::INFINITY
            })
        });
        let (mut spare, mut levels) =
            ((allowance - floors.iter().sum::<f64>()).max(0.0), Levels::default());
        for priority in Priority::ALL.into_iter().rev() {
            let (at, beyond_floor) =
                (priority as usize, offered[priority as usize] - floors[priority as usize]);
            let extra = spare.min(beyond_floor);
            spare -= extra;
            if extra == beyond_floor {
                continue;
            }
            self.cuts[at] = if extra > 0.0 { Cut::Partial } else { Cut::ToFloor };
            let most = fair_level(floors[at] + extra, self.offers_at(priority));
            for (account, offers) in self.offers.iter().filter(|(_, it)| it[at].per_s > most) {
                let shed = (1.0 - most / offers[at].per_s) * f64::from(DRAWS);
                // Some calls always pass, or nothing would show what the account offers.
                levels.0.entry(account.clone()).or_default().0[at] = (shed as u16).min(DRAWS - 1);
            }
        }
        levels
    }
}
