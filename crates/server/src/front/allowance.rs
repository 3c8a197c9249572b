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
pub(crate) struct Allowance {
    pub bytes: usize,
    whole: Purse,
    share: Option<Share>,
    unsent: Arc<Mutex<Register>>,
    hook: Hook,
}

/// What is left of the half that one token's holder may take.
#[derive(Clone)]
pub(crate) struct Share {
    purse: Purse,
    calls: Arc<Semaphore>,
}

#[derive(Clone)]
struct Purse {
    bytes: Pool,
    /// The part of those that answers may take.
    for_answers: Pool,
}

#[derive(Clone)]
struct Pool {
    size: usize,
    free: Arc<Semaphore>,
}

/// Hangs up one connection, by aborting the task that has it.
#[derive(Clone, Default)]
pub(crate) struct Hook(Arc<Mutex<Option<AbortHandle>>>);

/// The answers that are charged for, oldest first.
#[derive(Default)]
struct Register {
    answers: BTreeMap<u64, (Instant, Hook)>,
    entered: u64,
}

/// Given back when it is dropped.
pub(crate) struct Charge {
    _whole: OwnedSemaphorePermit,
    _share: Option<OwnedSemaphorePermit>,
}

/// For a call, until it is answered.
pub(crate) struct Fee {
    _bytes: Charge,
    _places: Option<OwnedSemaphorePermit>,
}

/// For an answer, until it has been sent.
pub(crate) struct Postage {
    pub bytes: usize,
    _charges: [Charge; 2],
    register: Arc<Mutex<Register>>,
    number: u64,
}

impl Allowance {
    pub(crate) fn new(bytes: usize) -> Self {
        let (share, unsent, hook) = Default::default();
        Self { bytes, whole: Purse::new(bytes), share, unsent, hook }
    }

    pub(crate) fn of(&self, share: Option<Share>, hook: Hook) -> Self {
        Self { share, hook, ..self.clone() }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<Charge> {
        self.take(|purse| &purse.bytes, bytes)
    }

    pub(crate) fn fee(&self, calls: usize, bytes: usize) -> Option<Fee> {
        let take = |share: &Share| Arc::clone(&share.calls).try_acquire_many_owned(calls as u32);
        let places = self.share.as_ref().map(take);
        Some(Fee { _places: places.transpose().ok()?, _bytes: self.charge(bytes)? })
    }

    /// Makes `postage` enough for so many `bytes`.
    pub(crate) fn top_up(&self, postage: Postage, bytes: usize) -> Option<Postage> {
        if bytes <= postage.bytes {
            return Some(postage);
        }
        drop(postage);
        self.postage(bytes)
    }

    pub(crate) fn postage(&self, bytes: usize) -> Option<Postage> {
        let charges = self.take(|purse| &purse.for_answers, bytes).zip(self.charge(bytes));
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
        register.answers.insert(number, (now, self.hook.clone()));
        Some(Postage {
            bytes,
            _charges: charges.into(),
            register: Arc::clone(&self.unsent),
            number,
        })
    }

    fn take(&self, part: fn(&Purse) -> &Pool, bytes: usize) -> Option<Charge> {
        let _share = match &self.share {
            Some(share) => Some(part(&share.purse).take(bytes)?),
            None => None,
        };
        Some(Charge { _whole: part(&self.whole).take(bytes)?, _share })
    }
}

impl Pool {
    /// However small it is, it has room for one of any size; and then for no other that is large.
    fn take(&self, bytes: usize) -> Option<OwnedSemaphorePermit> {
        let bytes = bytes.min(self.size / 3);
        let has_room = self.free.available_permits() >= bytes + cost::headroom(bytes, self.size);
        let permits = u32::try_from(bytes).ok().filter(|_| has_room)?;
        Arc::clone(&self.free).try_acquire_many_owned(permits).ok()
    }
}

impl Share {
    pub(crate) fn half_of(bytes: usize) -> Self {
        Self { purse: Purse::new(bytes / 2), calls: Semaphore::new(limits::CALLS).into() }
    }
}

impl Purse {
    fn new(bytes: usize) -> Self {
        let [bytes, for_answers] =
            [bytes, bytes / 4 * 3].map(|size| Pool { size, free: Semaphore::new(size).into() });
        Self { bytes, for_answers }
    }
}

impl Hook {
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

impl Drop for Postage {
    fn drop(&mut self) {
        lock(&self.register).answers.remove(&self.number);
    }
}

/// Keeps `postage` for as long as the server keeps the bytes.
pub(crate) fn stamped(bytes: impl Into<Bytes>, postage: impl Send + 'static) -> Bytes {
    struct Stamped<P>(Bytes, P);
    impl<P> AsRef<[u8]> for Stamped<P> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Stamped(bytes.into(), postage))
}

fn lock(register: &Mutex<Register>) -> MutexGuard<'_, Register> {
    register.lock().expect("nothing panics while it holds the register")
}
