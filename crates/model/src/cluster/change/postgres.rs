//! The rules by which a key-value copy in PostgreSQL is added, handed to another node, and dropped.
//!
//! **No two copies of a shard share a schema,** or they would count as two safe copies, and be one.

use super::ChangeError;
use crate::cluster::{Membership, RoleName};
use crate::{Cluster, Peer, Shard, StoreKind};

impl Cluster {
    /// Whether the role's rows are in the node's schema. A move there has nothing to copy.
    pub fn shares_schema(&self, role: Peer, node: usize) -> bool {
        self.postgres(role).is_some_and(|url| self.nodes()[node].postgres.as_deref() == Some(url))
    }

    /// Checks that a node with a database may take a copy of this shard: a new one, or that which is `moving`.
    pub(super) fn may_keep_in_postgres(
        &self,
        (shard, moving): (RoleName, Option<Peer>),
        node: usize,
    ) -> Result<(), ChangeError> {
        let target = &self.nodes()[node];
        let others = self.holders(self.region_of(node), shard).filter(|it| Some(*it) != moving);
        for host in others.flat_map(|it| [self.host(it), self.eventual_host(it)]).flatten() {
            let host = &self.nodes()[host];
            allow!(
                host.postgres != target.postgres,
                "{} already keeps {shard} in that schema",
                host.name
            );
        }
        Ok(())
    }

    pub(super) fn add_sql_copy(&mut self, shard: Shard, node: usize) -> Result<(), ChangeError> {
        let (target, role) = (self.present(node)?, RoleName::Store(StoreKind::Kv, shard));
        let name = &target.name;
        allow!(self.membership(node) == Membership::Member, "{name} is leaving");
        allow!(target.postgres.is_some(), "{name} has no database");
        allow!(self.serving(StoreKind::Kv).has(role), "{role} does not serve");
        allow!(
            self.building(StoreKind::Kv).is_none(),
            "other kv shards are being built; wait for them, or run `meridian reshard --abandon`"
        );
        self.may_keep_in_postgres((role, None), node)?;
        let copy = self.next_holder(role.nth(self.region_of(node), 0))?;
        self.set_host(copy, Some(node));
        Ok(())
    }

    /// Gives the serving set's copies in PostgreSQL, with their rows, to the set that is taking over.
    /// That has as many shards. Their moves are given up, and a steward plans any that is still needed.
    pub(super) fn pass_on_sql_copies(&mut self, heir: usize) {
        let heir = self.config.sets[heir].clone();
        let old = self.serving(heir.kind).clone();
        for (from, to) in old.roles().zip(heir.roles()) {
            let is_wanted = |it: &Peer| RoleName::from(*it) == from && self.postgres(*it).is_some();
            let copies = Vec::from_iter(self.peers().filter(is_wanted));
            let incumbents = copies.iter().filter(|copy| self.is_incumbent(**copy));
            for node in Vec::from_iter(incumbents.filter_map(|copy| self.host(*copy))) {
                // It has no number left only after hundreds of moves. Its rows are then deleted.
                if let Ok(copy) = self.next_holder(to.nth(self.region_of(node), 0)) {
                    self.set_host(copy, Some(node));
                }
            }
            self.config.moves.retain(|it| !copies.contains(&it.role));
            copies.into_iter().for_each(|copy| self.set_host(copy, None));
        }
    }

    pub(super) fn drop_sql_copy(&mut self, copy: Peer) -> Result<(), ChangeError> {
        allow!(self.postgres(copy).is_some(), "{copy} is not kept in PostgreSQL");
        allow!(self.move_of(copy).is_none(), "{copy} is moving");
        self.set_host(copy, None);
        Ok(())
    }
}
