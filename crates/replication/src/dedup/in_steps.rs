//! Work on a whole table that is done a little at a time, as a [snapshot](super::snapshot) is.
//!
//! A step ends with the session that takes it past its size.

use std::collections::BTreeMap;

use indexmap::IndexMap;
use meridian_model::Key;
use meridian_model::codec::{self, DecodeError};
use serde::de::DeserializeOwned;

use super::session::ClientSession;
use super::{DedupTable, MemorySize, QuotaAccount};

/// How many of each account's sessions have yet to be visited. They are taken from the last to the
/// first, since a session that is removed meanwhile moves only later ones, and only down.
#[derive(Debug)]
pub struct OutcomePass(BTreeMap<Key, usize>);

impl<T: MemorySize> DedupTable<T> {
    /// Starts a pass over every outcome that the table has now. It may change between steps.
    pub fn start_pass(&self) -> OutcomePass {
        let sessions = self.accounts.iter().map(|(name, it)| (name.clone(), it.clients.len()));
        OutcomePass(sessions.collect())
    }

    /// Visits about so many `bytes` of outcomes, and returns whether those were the last. `visit` may
    /// meet one twice, and must not change its weight.
    pub fn continue_pass(
        &mut self,
        pass: &mut OutcomePass,
        mut bytes: usize,
        mut visit: impl FnMut(&mut T),
    ) -> bool {
        while let Some(mut left) = pass.0.last_entry() {
            let clients = self.accounts.get_mut(left.key()).map(|it| &mut it.clients);
            let count = clients.as_ref().map_or(0, |it| it.len().min(*left.get()));
            let sessions = clients.into_iter().flat_map(|it| it[..count].iter_mut().enumerate());
            for (at, (client, session)) in sessions.rev() {
                if bytes == 0 {
                    *left.get_mut() = at + 1;
                    return false;
                }
                session.entries_mut().for_each(|entry| visit(&mut entry.outcome));
                bytes = bytes.saturating_sub(session.charge(client));
            }
            left.remove();
        }
        true
    }
}

/// Gives what decoding a table and then calling [`DedupTable::undo`] would.
#[derive(Debug)]
pub struct TableDecoder<T> {
    table: DedupTable<T>,
    accounts_left: usize,
    /// The account that is being read, and how many of its sessions are left.
    current: (Key, usize),
}

impl<T: MemorySize + DeserializeOwned> TableDecoder<T> {
    /// This and [`Self::advance`] take what they read from the front of `rest`.
    pub fn new(rest: &mut &[u8]) -> Result<Self, DecodeError> {
        let (table, current) = Default::default();
        Ok(Self { table, accounts_left: codec::take(rest)?, current })
    }

    /// Reads about so many more `bytes`, and returns the table if those were the last.
    pub fn advance(
        &mut self,
        rest: &mut &[u8],
        bytes: usize,
        is_undone: impl Fn(&T) -> bool,
    ) -> Result<Option<DedupTable<T>>, DecodeError> {
        let (table, enough) = (&mut self.table, rest.len().saturating_sub(bytes));
        loop {
            let (name, left) = &mut self.current;
            while *left > 0 {
                if rest.len() < enough {
                    return Ok(None);
                }
                let (client, mut session): (Key, ClientSession<T>) = codec::take(rest)?;
                session.undo(&is_undone);
                let account = table.accounts.get_mut(name).expect("its start has been read");
                account.clients.insert(client, session);
                *left -= 1;
            }
            let Some(fewer) = self.accounts_left.checked_sub(1) else { break };
            let (name, quota, usage, sessions): (Key, _, _, _) = codec::take(rest)?;
            let account = QuotaAccount { quota, usage, clients: IndexMap::default() };
            table.accounts.insert(name.clone(), account);
            (self.accounts_left, self.current) = (fewer, (name, sessions));
        }
        (table.holders_bytes, table.borrowed, table.horizons, table.swept) = codec::take(rest)?;
        table.recount();
        Ok(Some(std::mem::take(table)))
    }
}
