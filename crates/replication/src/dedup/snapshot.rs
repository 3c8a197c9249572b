//! Encodes a point-in-time snapshot of a table, a little at a time, while the table goes on
//! changing.
//!
//! A full table takes a quarter of a second to encode, which no thread on a transaction's path can
//! spare. So this is copy-on-write: a session that is about to change is encoded first. The bytes
//! are exactly those of encoding the whole table at the start.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use meridian_model::{Key, codec};
use serde::Serialize;

use super::session::ClientSession;
use super::{DedupTable, Erasures, MemorySize, QuotaAccount};

#[derive(Debug)]
pub(super) struct IncrementalSnapshot {
    encoded: Vec<u8>,
    /// The accounts that have yet to be finished.
    accounts: BTreeMap<Key, AccountCursor>,
    /// What follows the accounts.
    end: Vec<u8>,
}

#[derive(Debug)]
struct AccountCursor {
    /// What comes before the sessions that remain, until that has been written.
    start: Vec<u8>,
    /// The sessions that remain, by their index. No index changes until they are all encoded.
    sessions: Range<usize>,
    /// What those of them that have changed used to be.
    originals: BTreeMap<usize, Vec<u8>>,
    /// See [`DedupTable::drop_values_in_snapshot`].
    erasures: Option<Arc<Erasures>>,
}

impl IncrementalSnapshot {
    /// Call it before a session is changed.
    pub(super) fn preserve<T: MemorySize>(
        &mut self,
        account: &str,
        index: usize,
        (client, session): (&Key, &mut ClientSession<T>),
    ) {
        let account = self.accounts.get_mut(account).filter(|it| it.sessions.contains(&index));
        if let Some(AccountCursor { originals, erasures, .. }) = account {
            originals
                .entry(index)
                .or_insert_with(|| encode(&(client, session.after(erasures.as_deref()))));
        }
    }

    /// Call it before any of an account's sessions is removed.
    pub(super) fn finish_account<T: MemorySize>(
        &mut self,
        name: &str,
        account: &mut QuotaAccount<T>,
    ) {
        if let Some(cursor) = self.accounts.get_mut(name) {
            let mut encoded = std::mem::take(&mut cursor.start);
            cursor.encode_sessions(account, &mut encoded, usize::MAX);
            cursor.start = encoded;
        }
    }
}

impl AccountCursor {
    /// Stops once `encoded` has `enough` bytes.
    fn encode_sessions<T: MemorySize>(
        &mut self,
        account: &mut QuotaAccount<T>,
        encoded: &mut Vec<u8>,
        enough: usize,
    ) {
        while encoded.len() < enough
            && let Some(index) = self.sessions.next()
        {
            match self.originals.remove(&index) {
                Some(original) => encoded.extend(original),
                None => {
                    let (client, session) =
                        account.clients.get_index_mut(index).expect("none has been removed");
                    codec::encode_into(&(client, session.after(self.erasures.as_deref())), encoded);
                }
            }
        }
    }
}

impl<T: MemorySize> ClientSession<T> {
    fn after(&mut self, erasures: Option<&Erasures>) -> &Self {
        if let Some(erasures) = erasures {
            self.entries_mut().for_each(|entry| entry.outcome.drop_erased_values(erasures));
        }
        self
    }
}

impl<T: MemorySize> DedupTable<T> {
    /// Starts a snapshot of the table, followed by `more`. Until it is finished, only
    /// [`DedupTable::insert`], [`DedupTable::touch`] and the sweeps may change the table.
    /// [`DedupTable::sweep_by_age`] may abandon it.
    pub fn start_snapshot(&mut self, more: &impl Serialize) {
        self.start_snapshot_between(&(), more);
    }

    /// The same, with something `before` the table too.
    pub fn start_snapshot_between(&mut self, before: &impl Serialize, more: &impl Serialize) {
        let end = encode(&(self.holders_bytes, self.borrowed, &self.horizons, self.swept, more));
        // Sessions are charged for more than their encoding, so this is seldom copied to grow.
        let room = self.accounts.values().map(QuotaAccount::bytes).sum::<usize>();
        let mut encoded = Vec::with_capacity(room + end.len());
        codec::encode_into(before, &mut encoded);
        // A map is encoded as its length, and then each key with its value.
        codec::encode_into(&self.accounts.len(), &mut encoded);
        let accounts = self.accounts.iter().map(|(name, account)| {
            let start = encode(&(name, account.quota, &account.usage, account.clients.len()));
            let (sessions, originals) = (0..account.clients.len(), BTreeMap::new());
            (name.clone(), AccountCursor { start, sessions, originals, erasures: None })
        });
        self.snapshot = Some(IncrementalSnapshot { encoded, accounts: accounts.collect(), end });
    }

    /// Has the snapshot that has just been started [drop values](MemorySize::drop_erased_values) as it
    /// goes, both from itself and from the table.
    pub fn drop_values_in_snapshot(&mut self, erasures: &Arc<Erasures>) {
        let accounts = self.snapshot.iter_mut().flat_map(|it| it.accounts.values_mut());
        accounts.for_each(|cursor| cursor.erasures = Some(erasures.clone()));
    }

    pub fn has_snapshot(&self) -> bool {
        self.snapshot.is_some()
    }

    /// Encodes about this much more of the snapshot, and returns it if it is finished.
    pub fn continue_snapshot(&mut self, bytes: usize) -> Option<Vec<u8>> {
        let IncrementalSnapshot { encoded, accounts, .. } = self.snapshot.as_mut()?;
        let enough = encoded.len().saturating_add(bytes);
        while let Some(mut first) = accounts.first_entry() {
            let account = self.accounts.get_mut(first.key());
            let cursor = first.get_mut();
            encoded.append(&mut cursor.start);
            if let Some(account) = account {
                cursor.encode_sessions(account, encoded, enough);
            }
            if !cursor.sessions.is_empty() {
                return None;
            }
            first.remove();
        }
        let IncrementalSnapshot { mut encoded, end, .. } = self.snapshot.take()?;
        encoded.extend(end);
        Some(encoded)
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    codec::encode(value).into()
}
