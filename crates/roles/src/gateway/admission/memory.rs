//! Bounds the memory of what the calls in progress have fetched, and each tenant's part of it.

use std::collections::BTreeMap;

use meridian_model::{Key, cost};

pub(super) struct Ledger {
    size: usize,
    taken: usize,
    /// The part of that for each tenant that holds any.
    tenants: BTreeMap<Key, usize>,
}

impl Ledger {
    pub(super) fn new(size: usize) -> Self {
        Self { size, taken: 0, tenants: BTreeMap::new() }
    }

    /// Gives `more` to a call that `holds` so much, if there is room. A large one leaves room for
    /// small ones, and a tenant leaves half for others; but one call alone is never too much.
    pub(super) fn take(&mut self, tenant: Option<&Key>, holds: usize, more: usize) -> bool {
        let (others, pool) = (self.taken - holds, self.size);
        let own = (holds + more).min(pool / 3);
        let siblings = tenant.and_then(|it| self.tenants.get(it)).map_or(0, |bytes| bytes - holds);
        if others + own + cost::headroom(own, pool) > pool || siblings + own > pool / 2 {
            return false;
        }
        self.taken += more;
        if let Some(tenant) = tenant {
            *self.tenants.entry(tenant.clone()).or_default() += more;
        }
        true
    }

    pub(super) fn give_back(&mut self, tenant: Option<&Key>, bytes: usize) {
        self.taken -= bytes;
        if let Some(tenant) = tenant
            && let Some(held) = self.tenants.get_mut(tenant)
        {
            *held -= bytes;
            if *held == 0 {
                self.tenants.remove(tenant);
            }
        }
    }
}
