//! Holds one attempt at a query to its [`QueryBudget`], reports its progress, and can cancel it.
//!
//! Work is counted and not timed, so that simulations are deterministic. A byte that is read or
//! copied counts as one unit, and the constants here are rough costs in nanoseconds.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering::Relaxed};

use meridian_model::query::{QueryBudget, QueryError};

/// Finding one key.
pub const LOOKUP_WORK: usize = 8 << 10;
/// Taking the next row or attribute.
pub const ITEM_WORK: usize = 256;

/// Shared by the one thread that runs a query and whoever waits for it.
pub struct QueryMeter {
    budget: QueryBudget,
    may_wait: bool,
    spent: AtomicU64,
    percent: AtomicU8,
    is_abandoned: AtomicBool,
    pause: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Default for QueryMeter {
    fn default() -> Self {
        Self::new(QueryBudget::Unlimited)
    }
}

impl QueryMeter {
    pub fn new(budget: QueryBudget) -> Self {
        let (spent, percent, is_abandoned, pause) = Default::default();
        Self { budget, may_wait: true, spent, percent, is_abandoned, pause }
    }

    /// Makes a lookup fail instead of waiting for the disk, in stores that support this.
    #[must_use]
    pub fn without_waiting(self) -> Self {
        Self { may_wait: false, ..self }
    }

    pub fn may_wait(&self) -> bool {
        self.may_wait
    }

    /// Call this before doing the work. On an error, the query must stop.
    #[inline]
    pub fn spend(&self, work: usize) -> Result<(), QueryError> {
        let spent = self.spent().saturating_add(work as u64);
        if spent > self.budget.work() {
            return Err(QueryError::OverBudget(self.budget));
        }
        self.spent.store(spent, Relaxed);
        if self.is_abandoned() { Err(QueryError::Unavailable) } else { Ok(()) }
    }

    /// Fails now if the budget has no room for the work that is expected, so that little is done twice.
    pub(crate) fn foresee(&self, work: u64) -> Result<(), QueryError> {
        if work > self.left() as u64 { Err(QueryError::OverBudget(self.budget)) } else { Ok(()) }
    }

    /// Call this before the answer grows to `bytes`.
    #[inline]
    pub fn hold(&self, bytes: usize) -> Result<(), QueryError> {
        if bytes > self.budget.bytes() { Err(QueryError::OverBudget(self.budget)) } else { Ok(()) }
    }

    pub fn spent(&self) -> u64 {
        self.spent.load(Relaxed)
    }

    /// The work that may still be done.
    pub fn left(&self) -> usize {
        usize::try_from(self.budget.work() - self.spent()).unwrap_or(usize::MAX)
    }

    /// Makes [`Self::report_progress`] call `pause`, which may sleep.
    pub(crate) fn throttle(&self, pause: impl Fn() + Send + Sync + 'static) {
        self.pause.get_or_init(|| Box::new(pause));
    }

    /// A digest calls this every few milliseconds, holding no lock that an apply or a query needs.
    /// On an error, the digest must stop.
    pub fn report_progress(&self, done: u64, of: u64) -> Result<(), QueryError> {
        self.pause.get().inspect(|pause| pause());
        let percent = u128::from(done) * 100 / u128::from(of.max(1));
        self.percent.fetch_max(percent.min(99) as u8, Relaxed);
        self.spend(0)
    }

    /// Never decreases, and stays below 100.
    pub fn percent(&self) -> u8 {
        self.percent.load(Relaxed)
    }

    pub fn is_abandoned(&self) -> bool {
        self.is_abandoned.load(Relaxed)
    }

    pub fn abandon(&self) {
        self.is_abandoned.store(true, Relaxed);
    }
}
