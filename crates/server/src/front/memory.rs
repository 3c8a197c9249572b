//! The memory that a gateway has for calls in progress, and for answers that wait to be sent.
//!
//! A small call can have a large answer, and its client may never read it. So such an answer is
//! charged for until the socket has taken it. Answers may not take all of the allowance, which
//! leaves room for writes; and when they have no more, the clients that have stalled are hung up on.
//! Whatever is large leaves [headroom](cost::headroom) for whatever is smaller.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use meridian_model::{cost, limits};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::AbortHandle;

/// A client that has left an answer unread for this long gives way to those that read theirs.
const STALL: Duration = Duration::from_secs(3);

/// The gateway's, as one connection sees it.
#[derive(Clone)]
pub(crate) struct MemoryBudget {
    pub bytes: usize,
    whole: MemoryPools,
    share: Option<HolderBudget>,
    unsent: Arc<Mutex<UnsentResponses>>,
    disconnector: Disconnector,
}

/// What is left of the half that one token's holder may take.
#[derive(Clone)]
pub(crate) struct HolderBudget {
    pools: MemoryPools,
    calls: Arc<Semaphore>,
}

#[derive(Clone)]
struct MemoryPools {
    bytes: MemoryPool,
    /// The part of those that answers may take.
    for_answers: MemoryPool,
}

#[derive(Clone)]
struct MemoryPool {
    size: usize,
    free: Arc<Semaphore>,
}

/// Hangs up one connection, by aborting the task that has it.
#[derive(Clone, Default)]
pub(crate) struct Disconnector(Arc<Mutex<Option<AbortHandle>>>);

/// The answers that are charged for, oldest first.
#[derive(Default)]
struct UnsentResponses {
    answers: BTreeMap<u64, (Instant, Disconnector)>,
    entered: u64,
}

/// Given back when it is dropped.
pub(crate) struct MemoryCharge {
    _whole: OwnedSemaphorePermit,
    _share: Option<OwnedSemaphorePermit>,
}

/// For a call, until it is answered.
pub(crate) struct CallCharge {
    _bytes: MemoryCharge,
    _places: Option<OwnedSemaphorePermit>,
}

/// For an answer, until it has been sent.
pub(crate) struct ResponseCharge {
    pub bytes: usize,
    _charges: [MemoryCharge; 2],
    unsent_responses: Arc<Mutex<UnsentResponses>>,
    number: u64,
}

impl MemoryBudget {
    pub(crate) fn new(bytes: usize) -> Self {
        let (share, unsent, disconnector) = Default::default();
        Self { bytes, whole: MemoryPools::new(bytes), share, unsent, disconnector }
    }

    pub(crate) fn of(&self, share: Option<HolderBudget>, disconnector: Disconnector) -> Self {
        Self { share, disconnector, ..self.clone() }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<MemoryCharge> {
        self.take(|pools| &pools.bytes, bytes)
    }

    pub(crate) fn call_charge(&self, calls: usize, bytes: usize) -> Option<CallCharge> {
        let take =
            |share: &HolderBudget| Arc::clone(&share.calls).try_acquire_many_owned(calls as u32);
        let places = self.share.as_ref().map(take);
        Some(CallCharge { _places: places.transpose().ok()?, _bytes: self.charge(bytes)? })
    }

    /// Makes `response_charge` enough for so many `bytes`.
    pub(crate) fn top_up(
        &self,
        response_charge: ResponseCharge,
        bytes: usize,
    ) -> Option<ResponseCharge> {
        if bytes <= response_charge.bytes {
            return Some(response_charge);
        }
        drop(response_charge);
        self.response_charge(bytes)
    }

    pub(crate) fn response_charge(&self, bytes: usize) -> Option<ResponseCharge> {
        let charges = self.take(|pools| &pools.for_answers, bytes).zip(self.charge(bytes));
        let (mut register, now) = (lock(&self.unsent), Instant::now());
        let Some(charges) = charges else {
            while let Some(oldest) = register.answers.first_entry()
                && now - oldest.get().0 >= STALL
            {
                oldest.remove().1.hang_up();
            }
            return None;
        };
        register.entered += 1;
        let number = register.entered;
        register.answers.insert(number, (now, self.disconnector.clone()));
        Some(ResponseCharge {
            bytes,
            _charges: charges.into(),
            unsent_responses: Arc::clone(&self.unsent),
            number,
        })
    }

    fn take(&self, part: fn(&MemoryPools) -> &MemoryPool, bytes: usize) -> Option<MemoryCharge> {
        let _share = match &self.share {
            Some(share) => Some(part(&share.pools).take(bytes)?),
            None => None,
        };
        Some(MemoryCharge { _whole: part(&self.whole).take(bytes)?, _share })
    }
}

impl MemoryPool {
    /// However small it is, it has room for one of any size; and then for no other that is large.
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
        *self.task() = Some(connection);
    }

    pub(crate) fn hang_up(&self) {
        self.task().take().iter().for_each(AbortHandle::abort);
    }

    pub(crate) fn is_attached(&self) -> bool {
        self.task().is_some()
    }

    fn task(&self) -> MutexGuard<'_, Option<AbortHandle>> {
        self.0.lock().expect("nothing panics while it holds the hook")
    }
}

impl Drop for ResponseCharge {
    fn drop(&mut self) {
        lock(&self.unsent_responses).answers.remove(&self.number);
    }
}

/// Keeps `response_charge` for as long as the server keeps the bytes.
pub(crate) fn stamped(bytes: impl Into<Bytes>, response_charge: impl Send + 'static) -> Bytes {
    struct Stamped<P>(Bytes, P);
    impl<P> AsRef<[u8]> for Stamped<P> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Stamped(bytes.into(), response_charge))
}

fn lock(register: &Mutex<UnsentResponses>) -> MutexGuard<'_, UnsentResponses> {
    register.lock().expect("nothing panics while it holds the register")
}
