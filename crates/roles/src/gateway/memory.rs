//! Bounds the memory of the calls in progress, and each tenant's part of it.

use meridian_flow::Resource;
use meridian_model::api::Error;
use meridian_model::{codec, cost};
use serde::Serialize;

use super::reading::ShardParts;
use super::{CallerId, Gateway, Task};

impl Gateway {
    /// Gives `more` to a task that `holds` so much. A large one leaves room for small ones, and a
    /// token's holder leaves half for others; but one task alone is never too much.
    pub(super) fn take_memory(
        &mut self,
        from: &CallerId,
        holds: usize,
        more: usize,
    ) -> Result<(), Error> {
        let (others, pool) = (self.task_bytes - holds, self.max_task_bytes);
        let own = (holds + more).min(pool / 3);
        let holders = from.holder.as_ref().and_then(|holder| self.holders_bytes.get(holder));
        let siblings = holders.map_or(0, |bytes| bytes - holds);
        if others + own + cost::headroom(own, pool) > pool || siblings + own > pool / 2 {
            return Err(self.scheduler.refuse_for(Resource::Memory).into());
        }
        self.task_bytes += more;
        if let Some(holder) = &from.holder {
            *self.holders_bytes.entry(holder.clone()).or_default() += more;
        }
        Ok(())
    }

    pub(super) fn free_memory(&mut self, task: &Task) {
        self.task_bytes -= task.bytes;
        if let Some(holder) = &task.from.holder
            && let Some(bytes) = self.holders_bytes.get_mut(holder)
        {
            *bytes -= task.bytes;
            if *bytes == 0 {
                self.holders_bytes.remove(holder);
            }
        }
    }

    /// Counts the queries that a task is about to keep, in place of its earlier ones. They may be far
    /// larger than its call: a search is copied for each shard, and its attributes' names for each hit.
    pub(super) fn charge_queries(
        &mut self,
        task: &mut Task,
        parts: &ShardParts,
    ) -> Result<(), Error> {
        let cost: usize = parts.iter().map(|(_, query)| query.cost()).sum();
        if let Some(more @ 1..) = cost.checked_sub(task.query_bytes) {
            self.take_memory(&task.from, task.bytes, more)?;
            (task.bytes, task.query_bytes) = (task.bytes + more, cost);
        }
        Ok(())
    }

    /// Counts what a task has fetched and must now keep.
    pub(super) fn charge(
        &mut self,
        task: &mut Task,
        fetched: &impl Serialize,
    ) -> Result<(), Error> {
        let bytes = codec::encoded_len(fetched);
        self.take_memory(&task.from, task.bytes, bytes)?;
        task.bytes += bytes;
        Ok(())
    }
}
