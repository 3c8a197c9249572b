//! Many plain writes in one call: makes a call of each entity's writes, and gathers the answers.
//!
//! **Writes to one entity take effect in the call's order,** since they go to the log as one *run*.
//! If one is refused here, so are those after it: its resend must not come after them.

use std::sync::{Arc, Mutex};

use foldhash::HashMap;
use meridian_model::api::{Call, CallResponse, Code, Error, PlainWrite, Reply, WriteResult};
use meridian_model::{Attributes, Bookmark, Key, Stamp};

use crate::front::bridge::responder::{Responder, ResponseTarget};
use crate::front::wire::errors::CallResult;

/// A call's writes, as they are being sorted into runs.
#[derive(Default)]
pub(crate) struct SplitWrites {
    /// Each entity's admitted writes, with their indexes in the call.
    runs: Vec<Vec<(usize, Call)>>,
    run_of: HashMap<Key, usize>,
    refusals: HashMap<Key, Error>,
    results: Vec<Option<WriteResult>>,
}

impl SplitWrites {
    /// Takes the next write. Returns it with its error, unless it is admitted.
    pub(crate) fn push(
        &mut self,
        mut write: Call,
        admit: impl FnOnce(&mut Call) -> Result<(), Error>,
    ) -> Option<(Call, Code)> {
        let entity = write.plain_writes().next().expect("it is a plain write").1.clone();
        let Some(error) = self.refusals.get(&entity).cloned().or_else(|| admit(&mut write).err())
        else {
            let run = *self.run_of.entry(entity).or_insert(self.runs.len());
            self.runs.resize_with(self.runs.len().max(run + 1), || Vec::with_capacity(1));
            self.runs[run].push((self.results.len(), write));
            self.results.push(None);
            return None;
        };
        let code = error.code;
        self.refusals.extend(code.is_refusal().then(|| (entity, error.clone())));
        self.results.push(Some(Err(error)));
        Some((write, code))
    }

    /// The calls for a gateway. `responder` is answered when all of theirs have been.
    pub(crate) fn into_calls(
        self,
        attributes: &Attributes,
        sent: Bookmark,
        responder: Responder,
    ) -> impl Iterator<Item = (Call, Responder)> {
        let Self { mut runs, mut results, .. } = self;
        // A gateway of an earlier release would take this write, and run it after the later ones.
        let may_yet_run = |(_, write): &(usize, Call)| {
            write.validate(attributes).is_err() && !write.was_always_invalid(attributes)
        };
        for run in &mut runs {
            let Some(first) = run[..run.len() - 1].iter().position(may_yet_run) else { continue };
            for (index, _) in run.drain(first + 1..) {
                let why =
                    "an earlier write to this entity has a reserved name, and none may pass it";
                results[index] = Some(Err(Error::invalid(why)));
            }
        }
        // An invalid write would fail its whole run, so it goes alone.
        let is_invalid = |(_, write): &mut (usize, Call)| write.validate(attributes).is_err();
        let shared = runs.iter_mut().filter(|run| run.len() > 1);
        let invalid = shared.flat_map(|run| run.extract_if(.., is_invalid)).map(|it| vec![it]);
        let invalid = Vec::from_iter(invalid);
        let mut next = vec![None; results.len()];
        for pair in runs.iter().flat_map(|run| run.windows(2)) {
            next[pair[0].0] = Some(pair[1].0);
        }
        let gathered = Gathered { results, ..Gathered::default() }.into();
        let all = Arc::new(MultiWrite { responder: Some(responder), sent, next, gathered });
        runs.into_iter().chain(invalid).filter_map(move |run| {
            let caller = ResponseTarget::OneOfMany(Arc::clone(&all), run.first()?.0);
            let call = joined(run)?;
            let responder = all.responder().for_part(&call, caller);
            Some((call, responder))
        })
    }
}

fn joined(mut run: Vec<(usize, Call)>) -> Option<Call> {
    if run.len() == 1 {
        return Some(run.pop()?.1);
    }
    let ack = run.first()?.1.ack()?;
    let writes = run.into_iter().map(|(_, write)| match write {
        Call::Write { idempotency_key, entity, changes, .. } => {
            PlainWrite { idempotency_key, entity, changes }
        }
        _ => unreachable!("it is a plain write"),
    });
    Some(Call::Writes { writes: writes.collect(), ack })
}

/// Each run in progress holds a reference, and the call is answered when the last is dropped.
pub(crate) struct MultiWrite {
    responder: Option<Responder>,
    /// The request's bookmark. It is given back if no write succeeds.
    sent: Bookmark,
    /// For each write, the next of its run.
    next: Vec<Option<usize>>,
    gathered: Mutex<Gathered>,
}

#[derive(Default)]
struct Gathered {
    results: Vec<Option<WriteResult>>,
    /// Covers the writes that succeeded.
    bookmark: Option<Bookmark>,
    stamp: Option<Stamp>,
}

impl MultiWrite {
    pub(crate) fn responder(&self) -> &Responder {
        self.responder.as_ref().expect("it is kept until the end")
    }

    /// For the run that begins at `first`.
    pub(crate) fn answer(&self, first: usize, answer: CallResult) {
        let gathered = &mut *self.gathered.lock().expect("nothing panics while it gathers");
        if let Ok(CallResponse { bookmark, stamp, .. }) = &answer {
            gathered.bookmark.get_or_insert_with(|| bookmark.clone()).join(bookmark);
            gathered.stamp = stamp.or(gathered.stamp);
        }
        for (nth, index) in std::iter::successors(Some(first), |at| self.next[*at]).enumerate() {
            gathered.results[index] = match answer.as_ref().map(|it| &it.reply) {
                Ok(Reply::Write { position }) => Some(Ok(*position)),
                Ok(Reply::Writes(results)) => results.get(nth).cloned(),
                Ok(_) => None,
                Err(error) => Some(Err(error.clone())),
            };
        }
    }
}

impl Drop for MultiWrite {
    fn drop(&mut self) {
        let (Some(responder), Ok(gathered)) = (self.responder.take(), self.gathered.get_mut())
        else {
            return;
        };
        let Gathered { results, bookmark, stamp } = std::mem::take(gathered);
        let lost = || Err(Error::new(Code::Unknown, "the gateway stopped before it answered"));
        let results = Vec::from_iter(results.into_iter().map(|it| it.unwrap_or_else(lost)));
        let is_refused = |it: &WriteResult| it.as_ref().is_err_and(|error| error.code.is_refusal());
        // If every write was refused, refuse the whole call, which clients and proxies know how to
        // retry.
        responder.send(match &results[..] {
            [Err(first), ..] if results.iter().all(is_refused) => Err(first.clone()),
            _ => {
                let bookmark = bookmark.unwrap_or_else(|| self.sent.clone());
                Ok(CallResponse { reply: Reply::Writes(results), bookmark, stamp, redacted: false })
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ValueRef;
    use meridian_model::api::Ack;

    use super::*;

    #[test]
    fn a_refusal_stops_the_later_writes_to_its_entity_and_a_final_error_stops_none() {
        let (refused, forbidden) = (Some(Code::Overloaded), Some(Code::Forbidden));
        let mut split = SplitWrites::default();
        for (entity, code) in
            [("a", None), ("b", forbidden), ("a", refused), ("b", None), ("a", None), ("b", None)]
        {
            let changes = [("n", Some(ValueRef::Integer(1)))].into_iter().collect();
            let write = PlainWrite { idempotency_key: None, entity: entity.into(), changes };
            let admit = |_: &mut Call| code.map_or(Ok(()), |code| Err(Error::new(code, "no")));
            split.push(write.into_call(Ack::Global), admit);
        }
        let codes = split.results.iter().map(|it| Some(it.clone()?.err()?.code));
        assert_eq!(Vec::from_iter(codes), [None, forbidden, refused, None, refused, None]);
        let runs = split.runs.iter().map(|run| Vec::from_iter(run.iter().map(|it| it.0)));
        assert_eq!(Vec::from_iter(runs), [vec![0], vec![3, 5]]);
    }
}
