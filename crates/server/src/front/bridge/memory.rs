//! A gateway's [`Ledger`] of memory, as its connections share it. Each charge is released when it is
//! dropped.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use meridian_flow::tenant::{Charge, Ledger, Purpose, Tenant};
use tokio::task::AbortHandle;

use crate::front::tenant_clock;
use crate::lock;

type SharedLedger = Arc<Mutex<Ledger<Disconnector>>>;

/// The gateway's memory budget, as one connection sees it.
#[derive(Clone)]
pub(crate) struct MemoryBudget {
    ledger: SharedLedger,
    tenant: Option<Tenant>,
    disconnector: Disconnector,
}

/// Closes one connection, by aborting its task.
#[derive(Clone, Default)]
pub(crate) struct Disconnector(Arc<Mutex<Option<AbortHandle>>>);

/// Released when it is dropped.
pub(crate) struct MemoryCharge {
    ledger: SharedLedger,
    charge: Charge,
}

/// Held until the answer has been sent.
pub(crate) struct ResponseCharge {
    /// The size of the answer that it is for.
    pub bytes: usize,
    /// Boxed, since every queued answer has room for two of these, and few have any.
    _charge: Box<MemoryCharge>,
}

impl MemoryBudget {
    pub(crate) fn new(bytes: usize) -> Self {
        let ledger = Arc::new(Mutex::new(Ledger::new(bytes)));
        Self { ledger, tenant: None, disconnector: Disconnector::default() }
    }

    pub(crate) fn of(&self, tenant: Option<Tenant>, disconnector: Disconnector) -> Self {
        Self { ledger: Arc::clone(&self.ledger), tenant, disconnector }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Option<MemoryCharge> {
        self.call_charge(0, bytes)
    }

    pub(crate) fn call_charge(&self, calls: usize, bytes: usize) -> Option<MemoryCharge> {
        self.take(Purpose::Calls(calls), bytes)
    }

    /// From the part that answers may use, for what must leave the rest free.
    pub(crate) fn charge_within_part(&self, bytes: usize) -> Option<MemoryCharge> {
        self.take(Purpose::Answer, bytes)
    }

    pub(crate) fn is_crowded(&self) -> bool {
        lock(&self.ledger).is_crowded(self.tenant)
    }

    /// Raises `charge` to at least `bytes`.
    pub(crate) fn top_up(&self, charge: ResponseCharge, bytes: usize) -> Option<ResponseCharge> {
        if bytes <= charge.bytes {
            return Some(charge);
        }
        drop(charge);
        self.response_charge(bytes)
    }

    /// Where there is no room, it disconnects the clients that have stalled.
    pub(crate) fn response_charge(&self, bytes: usize) -> Option<ResponseCharge> {
        let charged = lock(&self.ledger).charge(self.tenant, Purpose::Answer, bytes);
        let hang_up = |shortage| {
            let stalled = lock(&self.ledger).stalled(tenant_clock(), shortage);
            stalled.iter().for_each(Disconnector::hang_up);
        };
        Some(self.until_read(charged.map_err(hang_up).ok()?, bytes))
    }

    /// For an answer that must be kept though there is no room. If it is left unread, its client
    /// counts as stalled.
    pub(crate) fn uncharged_response(&self) -> ResponseCharge {
        self.until_read(Charge::of_nothing(self.tenant), 0)
    }

    fn until_read(&self, mut charge: Charge, bytes: usize) -> ResponseCharge {
        lock(&self.ledger).await_reader(tenant_clock(), &mut charge, &self.disconnector);
        let _charge = Box::new(MemoryCharge { ledger: Arc::clone(&self.ledger), charge });
        ResponseCharge { bytes, _charge }
    }

    fn take(&self, purpose: Purpose, bytes: usize) -> Option<MemoryCharge> {
        let charge = lock(&self.ledger).charge(self.tenant, purpose, bytes).ok()?;
        Some(MemoryCharge { ledger: Arc::clone(&self.ledger), charge })
    }
}

impl Drop for MemoryCharge {
    fn drop(&mut self) {
        lock(&self.ledger).release(std::mem::take(&mut self.charge));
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
