//! Builds one answer to [`Query::ChangedKeys`](meridian_model::query::Query::ChangedKeys).

use std::ops::ControlFlow;

use meridian_model::query::{QueryAnswer, QueryBudget};
use meridian_model::{BucketSet, Buckets, Key, Position};

use super::EventStream;
use crate::{AnswerResult, ITEM_WORK, QueryView};

/// A page takes no more entries once it is this large, so it seldom outgrows a light budget.
const PAGE_BYTES: usize = QueryBudget::Light.bytes() / 2;

impl EventStream {
    pub(super) fn changed_keys(
        &self,
        view: &QueryView<'_>,
        buckets: &BucketSet,
        after: Position,
    ) -> AnswerResult {
        let (mut keys, mut bytes, mut last) = (Vec::new(), 0, after);
        let end = view.at.max(after);
        let walked = self.walk(view, Buckets::ALL, after, end, |block, seen| {
            for record in block.select(|bucket| buckets.contains(bucket), seen, end) {
                if bytes >= PAGE_BYTES && record.position > last {
                    return Ok(ControlFlow::Break(()));
                }
                let key = record.entity()?;
                bytes += size_of::<Key>() + key.len();
                view.meter.spend(ITEM_WORK / 8 + key.len()).and(view.meter.hold(bytes))?;
                keys.push(key.into());
                last = record.position;
            }
            Ok(ControlFlow::Continue(()))
        })?;
        Ok(QueryAnswer::ChangedKeys { keys, through: if walked.is_break() { last } else { end } })
    }
}
