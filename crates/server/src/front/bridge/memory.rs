//! The memory that a gateway has for calls in progress, and for answers that wait to be sent.
//!
//! A small call can have a large answer, and its client may never read it. So such an answer is
//! charged for until the socket has taken it. Answers may use only part of the budget, which leaves
//! room for writes. When that part is used up, stalled clients are disconnected. A large charge
//! always leaves [headroom](cost::headroom) for smaller ones.
//!
//! With tokens, that headroom is kept within each holder's own half. Of the whole, a holder leaves
//! as much free as it has already (a dynamic threshold, as in a switch's shared buffer). So one that
//! has little finds room for a call of any size, and one that has much hurts only itself.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meridian_model::{cost, limits};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;

use crate::lock;

/// Under memory pressure, a client that has left an answer unread for this long is disconnected.
const STALL: Duration = Duration::from_secs(3);
/// Holders' large charges leave one part in this many of the whole for small ones.
const RESERVED_PARTS: usize = 16;

/// The gateway's memory budget, as one connection sees it.
#[derive(Clone)]
pub(crate) struct MemoryBudget {
    pub bytes: usize,
    whole: MemoryPools,
    holder: Option<Arc<HolderBudget>>,
    disconnector: Disconnector,
}

/// The part of the budget that one token's holder may use: half, or all for an administrator.
pub(crate) struct HolderBudget {
    pools: MemoryPools,
    calls: Arc<Semaphore>,
    is_admin: bool,
}

#[derive(Clone)]
struct MemoryPools {
    bytes: MemoryPool,
    /// The part of `bytes` that answers may use.
    for_answers: MemoryPool,
    unsent: Arc<Mutex<UnsentResponses>>,
}

#[derive(Clone)]
struct MemoryPool {
    size: usize,
    free: Arc<Semaphore>,
}

/// Closes one connection, by aborting its task.
#[derive(Clone, Default)]
pub(crate) struct Disconnector(Arc<Mutex<Option<AbortHandle>>>);

/// The answers that are charged for, oldest first.
#[derive(Default)]
struct UnsentResponses {
    answers: BTreeMap<u64, (Instant, Disconnector)>,
    last_number: u64,
}

/// An answer's entry among the [`UnsentResponses`], removed when it is dropped.
struct UnsentEntry {
    unsent: Arc<Mutex<UnsentResponses>>,
    number: u64,
}

/// Released when it is dropped.
pub(crate) struct MemoryCharge {
    _whole: OwnedSemaphorePermit,
    _holder: Option<OwnedSemaphorePermit>,
}

/// Held until the call is answered.
pub(crate) struct CallCharge {
    _bytes: MemoryCharge,
    _calls: Option<OwnedSemaphorePermit>,
}

/// Held until the answer has been sent.
pub(crate) struct ResponseCharge {
    /// The size of the answer that it is for.
    pub bytes: usize,
    _charges: Option<[MemoryCharge; 2]>,
    _entries: (UnsentEntry, Option<UnsentEntry>),
}

impl MemoryBudget {
    pub(crate) fn new(bytes: usize) -> Self {
        let (holder, disconnector) = Default::default();
        Self { bytes, whole: MemoryPools::new(bytes), holder, disconnector }
    }

    pub(crate) fn of(&self, holder: Option<Arc<HolderBudget>>, disconnector: Disconnector) -> Self {
        Self { holder, disconnector, ..self.clone() }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<MemoryCharge> {
        self.take(|pools| &pools.bytes, bytes).ok()
    }

    /// From the part that answers may use, for what must leave the rest free.
    pub(crate) fn charge_within_part(&self, bytes: usize) -> Option<[MemoryCharge; 2]> {
        Some([self.take(|pools| &pools.for_answers, bytes).ok()?, self.charge(bytes)?])
    }

    /// Whether over a quarter of the whole, or of the holder's part, is taken.
    pub(crate) fn is_crowded(&self) -> bool {
        let mut pools = self.holder.iter().map(|it| &it.pools).chain([&self.whole]);
        pools.any(|it| it.bytes.free.available_permits() < it.bytes.size / 4 * 3)
    }

    pub(crate) fn call_charge(&self, calls: usize, bytes: usize) -> Option<CallCharge> {
        let take =
            |holder: &HolderBudget| Arc::clone(&holder.calls).try_acquire_many_owned(calls as u32);
        let calls = self.holder.as_deref().map(take);
        Some(CallCharge { _calls: calls.transpose().ok()?, _bytes: self.charge(bytes)? })
    }

    /// Raises `charge` to at least `bytes`.
    pub(crate) fn top_up(&self, charge: ResponseCharge, bytes: usize) -> Option<ResponseCharge> {
        if bytes <= charge.bytes {
            return Some(charge);
        }
        drop(charge);
        self.response_charge(bytes)
    }

    /// Where there is no room, it disconnects the stalled clients of the holder that has run out, or
    /// of all if the whole budget has.
    pub(crate) fn response_charge(&self, bytes: usize) -> Option<ResponseCharge> {
        let take = |part| self.take(part, bytes);
        let charges = take(|it| &it.for_answers).and_then(|one| Ok([one, take(|it| &it.bytes)?]));
        let _charges = Some(charges.map_err(MemoryPools::hang_up_on_stalled).ok()?);
        Some(ResponseCharge { bytes, _charges, ..self.uncharged_response() })
    }

    /// For an answer that must be kept though there is no room. If it is left unread, its client
    /// counts as stalled.
    pub(crate) fn uncharged_response(&self) -> ResponseCharge {
        let enter = |pools: &MemoryPools| pools.enter(self.disconnector.clone());
        let _entries = (enter(&self.whole), self.holder.as_ref().map(|it| enter(&it.pools)));
        ResponseCharge { bytes: 0, _charges: None, _entries }
    }

    /// The error is the pools that have run out.
    fn take(
        &self,
        part: fn(&MemoryPools) -> &MemoryPool,
        bytes: usize,
    ) -> Result<MemoryCharge, &MemoryPools> {
        let whole = part(&self.whole);
        let Some(HolderBudget { pools, is_admin, .. }) = self.holder.as_deref() else {
            let _whole = whole.take(bytes, cost::headroom).ok_or(&self.whole)?;
            return Ok(MemoryCharge { _whole, _holder: None });
        };
        let own = part(pools);
        let held = own.size - own.free.available_permits();
        let _holder = Some(own.take(bytes, cost::headroom).ok_or(pools)?);
        let reserve = |bytes, size| cost::headroom(bytes, size).min(size / RESERVED_PARTS);
        let _whole = whole.take(bytes, reserve).ok_or(&self.whole)?;
        let is_fair = *is_admin || whole.free.available_permits() >= held;
        is_fair.then_some(MemoryCharge { _whole, _holder }).ok_or(pools)
    }
}

impl MemoryPool {
    /// A charge is capped at a third of the pool, so even a small pool admits one call of any size.
    /// It leaves free what `headroom` says, given its size and the pool's.
    fn take(
        &self,
        bytes: usize,
        headroom: fn(usize, usize) -> usize,
    ) -> Option<OwnedSemaphorePermit> {
        let bytes = bytes.min(self.size / 3);
        let has_room = self.free.available_permits() >= bytes + headroom(bytes, self.size);
        let permits = u32::try_from(bytes).ok().filter(|_| has_room)?;
        Arc::clone(&self.free).try_acquire_many_owned(permits).ok()
    }
}

impl HolderBudget {
    /// `bytes` is the whole budget.
    pub(crate) fn new(bytes: usize, is_admin: bool) -> Self {
        let (bytes, calls) =
            if is_admin { (bytes, Semaphore::MAX_PERMITS) } else { (bytes / 2, limits::CALLS) };
        Self { pools: MemoryPools::new(bytes), calls: Semaphore::new(calls).into(), is_admin }
    }
}

impl MemoryPools {
    fn new(bytes: usize) -> Self {
        let [bytes, for_answers] = [bytes, bytes / 4 * 3]
            .map(|size| MemoryPool { size, free: Semaphore::new(size).into() });
        Self { bytes, for_answers, unsent: Arc::default() }
    }

    fn enter(&self, disconnector: Disconnector) -> UnsentEntry {
        let mut unsent = lock(&self.unsent);
        unsent.last_number += 1;
        let number = unsent.last_number;
        unsent.answers.insert(number, (Instant::now(), disconnector));
        UnsentEntry { unsent: Arc::clone(&self.unsent), number }
    }

    fn hang_up_on_stalled(&self) {
        let (mut unsent, now) = (lock(&self.unsent), Instant::now());
        while let Some(oldest) = unsent.answers.first_entry()
            && now - oldest.get().0 >= STALL
        {
            oldest.remove().1.hang_up();
        }
    }
}

impl Disconnector {
    pub(crate) fn attach(&self, connection: AbortHandle) {
        *lock(&self.0) = Some(connection);
    }

    pub(crate) fn hang_up(&self) {
        lock(&self.0).take().iter().for_each(AbortHandle::abort);
    }

    pub(crate) fn is_attached(&self) -> bool {
        lock(&self.0).is_some()
    }
}

impl Drop for UnsentEntry {
    fn drop(&mut self) {
        lock(&self.unsent).answers.remove(&self.number);
    }
}

/// Holds `charge` for as long as the server holds the bytes.
pub(crate) fn with_charge(bytes: impl Into<Bytes>, charge: impl Send + 'static) -> Bytes {
    struct Charged<P>(Bytes, P);
    impl<P> AsRef<[u8]> for Charged<P> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Charged(bytes.into(), charge))
}
