//! Takes in the history that a [`Replay`](crate::Replay) brings from the archives of other shards.
//!
//! Every write keeps its time, origin and id, and the date index every mark, so no answer changes.

use meridian_model::{FoldNumber, Position};
use meridian_protocol::records::FeedBatch;

use super::Archive;
use super::columns::Provenance;
use crate::{ReplayedHistory, assert_follows, lock};

impl Archive {
    pub(super) fn inherit_history(&self, span: &FeedBatch, history: &ReplayedHistory) {
        let (mut writer, live) = (lock(&self.writer), &mut *lock(&self.live));
        let current = live.current.as_mut().expect("nothing is applied half way through a restore");
        if span.floor > Position::ZERO {
            let mut catalog = (**current).clone();
            catalog.forgotten.through = catalog.forgotten.through.max(span.floor);
            catalog.forgotten.is_uncounted = true;
            *current = writer.publish(catalog);
        }
        live.applied = assert_follows(live.applied, FoldNumber::ZERO, span);
        (live.time, live.written) = (live.time.max(span.time), None);
        live.unsaved_dates.extend(&history.dates);
        let writes = history.rows.iter().map(|(position, write)| {
            let provenance = history.source_of(*position).map(|it| {
                let id = it.id.as_ref().map(|id| (id.client.as_str(), id.sequence));
                Provenance { time: it.time, origin: &it.origin, id }
            });
            (*position, provenance, write)
        });
        live.unsaved_bytes +=
            live.unsaved.extend(writes, &mut live.spares) + size_of_val(&history.dates[..]);
    }
}
