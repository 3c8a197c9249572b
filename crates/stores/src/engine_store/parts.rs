//! Splits a large fold into parts, so that a store can save before it has applied the whole fold.
//!
//! A fold may hold tens of megabytes, and the index expands new text thirtyfold. A store that stops
//! between two parts has the watermark of the previous fold, with the position of the last entry
//! that it applied. It is sent the fold again as usual, and applies only the [`rest`].

use meridian_model::{Entry, Position, Write};
use meridian_protocol::records::FeedBatch;

fn weight(entry: &Entry) -> usize {
    entry.writes.iter().map(Write::weight).sum()
}

pub(super) fn is_over(batch: &FeedBatch, bytes: usize) -> bool {
    batch.entries.iter().map(weight).sum::<usize>() > bytes
}

/// Each part but the last ends with the entry that brings it to `bytes`. There is at least one
/// part.
pub(super) fn split(batch: &FeedBatch, bytes: usize) -> Vec<FeedBatch> {
    let FeedBatch { after, through, parent, hash, time, date, .. } = *batch;
    let empty = |after| FeedBatch {
        after,
        through,
        parent: hash,
        hash,
        time,
        date,
        ..FeedBatch::default()
    };
    let (mut parts, mut sum) = (Vec::new(), 0);
    let mut part =
        FeedBatch { parent, floor: batch.floor, import: batch.import.clone(), ..empty(after) };
    for entry in &batch.entries {
        if let Some(end) = part.entries.last().map(|last| last.position).filter(|_| sum >= bytes) {
            parts.push(FeedBatch { through: end, ..std::mem::replace(&mut part, empty(end)) });
            sum = 0;
        }
        sum += weight(entry);
        part.entries.push(entry.clone());
    }
    parts.push(part);
    parts
}

/// The entries of `batch` after `reached`, if that is inside the batch; otherwise the whole batch.
pub(crate) fn rest(mut batch: FeedBatch, reached: Position) -> FeedBatch {
    if batch.after < reached
        && let Ok(last) = batch.entries.binary_search_by_key(&reached, |entry| entry.position)
        && last + 1 < batch.entries.len()
    {
        batch.entries.drain(..=last);
        (batch.after, batch.parent, batch.import) = (reached, batch.hash, None);
    }
    batch
}
