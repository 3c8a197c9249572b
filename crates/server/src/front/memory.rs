//! The memory that a gateway has for calls in progress, and for answers that wait to be sent.
//!
//! A small call can have a large answer, and its client may never read it. So such an answer is
//! charged for until the socket has taken it. Answers may use only part of the budget, which leaves
//! room for writes. When that part is used up, stalled clients are disconnected. A large charge
//! always leaves [headroom](cost::headroom) for smaller ones.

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

/// The gateway's memory budget, as one connection sees it.
#[derive(Clone)]
pub(crate) struct MemoryBudget {
    pub bytes: usize,
    whole: MemoryPools,
    holder: Option<HolderBudget>,
    unsent: Arc<Mutex<UnsentResponses>>,
    disconnector: Disconnector,
}

/// The half of the budget that one token's holder may use.
#[derive(Clone)]
pub(crate) struct HolderBudget {
    pools: MemoryPools,
    calls: Arc<Semaphore>,
}

#[derive(Clone)]
struct MemoryPools {
    bytes: MemoryPool,
    /// The part of `bytes` that answers may use.
    for_answers: MemoryPool,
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
    pub bytes: usize,
    _charges: [MemoryCharge; 2],
    unsent: Arc<Mutex<UnsentResponses>>,
    number: u64,
}

impl MemoryBudget {
    pub(crate) fn new(bytes: usize) -> Self {
        let (holder, unsent, disconnector) = Default::default();
        Self { bytes, whole: MemoryPools::new(bytes), holder, unsent, disconnector }
    }

    pub(crate) fn of(&self, holder: Option<HolderBudget>, disconnector: Disconnector) -> Self {
        Self { holder, disconnector, ..self.clone() }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<MemoryCharge> {
        self.take(|pools| &pools.bytes, bytes)
    }

    pub(crate) fn call_charge(&self, calls: usize, bytes: usize) -> Option<CallCharge> {
        let take =
            |holder: &HolderBudget| Arc::clone(&holder.calls).try_acquire_many_owned(calls as u32);
        let calls = self.holder.as_ref().map(take);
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

    pub(crate) fn response_charge(&self, bytes: usize) -> Option<ResponseCharge> {
        let charges = self.take(|pools| &pools.for_answers, bytes).zip(self.charge(bytes));
        let (mut unsent, now) = (lock(&self.unsent), Instant::now());
        let Some(charges) = charges else {
            while let Some(oldest) = unsent.answers.first_entry()
                && now - oldest.get().0 >= STALL
            {
                oldest.remove().1.hang_up();
            }
            return None;
        };
        unsent.last_number += 1;
        let number = unsent.last_number;
        unsent.answers.insert(number, (now, self.disconnector.clone()));
        Some(ResponseCharge {
            bytes,
            _charges: charges.into(),
            unsent: Arc::clone(&self.unsent),
            number,
        })
    }

    fn take(&self, part: fn(&MemoryPools) -> &MemoryPool, bytes: usize) -> Option<MemoryCharge> {
        let _holder = match &self.holder {
            Some(holder) => Some(part(&holder.pools).take(bytes)?),
            None => None,
        };
        Some(MemoryCharge { _whole: part(&self.whole).take(bytes)?, _holder })
    }
}

impl MemoryPool {
    /// A charge is capped at a third of the pool, so even a small pool admits one call of any size.
    fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let bytes = bytes.min(self.size / 3);
        let has_room = self.free.available_permits() >= bytes + cost::headroom(bytes, self.size);
        let permits = u32::try_from(bytes).ok().filter(|_| has_room)?;
        Arc::clone(&self.free).try_acquire_many_owned(permits).ok()
    }
}

impl HolderBudget {
    pub(crate) fn half_of(bytes: usize) -> Self {
        Self { pools: MemoryPools::new(bytes / 2), calls: Semaphore::new(limits::CALLS).into() }
    }
}

impl MemoryPools {
    fn new(bytes: usize) -> Self {
        let [bytes, for_answers] = [bytes, bytes / 4 * 3]
            .map(|size| MemoryPool { size, free: Semaphore::new(size).into() });
        Self { bytes, for_answers }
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

impl Drop for ResponseCharge {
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
