//! Finds out from the stream whether a request whose id has been forgotten ever took effect.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;

use meridian_model::api::{self, At, Call, CallResponse, Code, IdempotencyKey, Reply};
use meridian_model::query::KeyFilter;
use meridian_model::{Field, Key, Position, Selection, Stamp, Value, ValueRef, WriteTarget};

use crate::calls::wrong_reply;
use crate::writes::is_unknown;
use crate::{Client, Error, Event, PreparedRequest, Start};

impl Client {
    /// Settles a request whose resend got [`Code::TooOld`], and so can no longer
    /// run. Gives the position at which it took effect, or `None` if it never did: one for each of
    /// many writes, or else just one. A transaction that writes nothing has no effect.
    ///
    /// It reads the stream from the request's stamp onward, so its token must be able to read what
    /// the request writes. It fails with `TooOld` if the stream no longer goes back that far, and
    /// with `Unknown` if the request, or any of its writes, may yet run: send it again first. One
    /// that has [lost its stamp](PreparedRequest::first_sent_at) can be found, but never ruled out.
    pub async fn find_in_stream(
        &self,
        prepared: &PreparedRequest,
    ) -> Result<Vec<Option<Position>>, Error> {
        let call = &prepared.request.call;
        let keys = prepared.keys().collect::<Option<Vec<&IdempotencyKey>>>().unwrap_or_default();
        let Some(Some(oldest)) = prepared.keys().map(stamped_at).min() else {
            return Err(api::Error::invalid("only a request with a stamp can be looked for").into());
        };
        if !prepared.is_final {
            return Err(may_yet_run("send it again before looking for it"));
        }
        let after = prepared.look_after.unwrap_or(oldest);
        let (client, written, mut pointers) = (self.anchored(), written_keys(call), pointers(call));
        let readable = written.first().or(pointers.first().map(|it| &it.entity));
        let last = client.latest_where_sent(prepared, readable).await?;
        let mut found = BTreeMap::from_iter(keys.iter().map(|key| (&key.id, None)));
        let mut groups = vec![Vec::from_iter(BTreeSet::from_iter(written))];
        while let Some(mut group) = groups.pop() {
            let whole = filter(&Vec::from_iter(&group));
            let (mut watch, mut through) =
                (client.watch(whole.clone(), Start::After(after)).with_marks(), after);
            while through < last && found.values().any(Option::is_none) {
                let event = match watch.next().await {
                    // The token may not read all that the keys share, so split them where they differ.
                    Err(error) if error.code() == Some(Code::Forbidden) && group.len() > 1 => {
                        let cut =
                            1 + group[1..].partition_point(|it| filter(&[&group[0], it]) != whole);
                        groups.extend([group.split_off(cut), group]);
                        break;
                    }
                    // Nor may it read every key, so find those that the `from` writes can have meant.
                    Err(error)
                        if error.code() == Some(Code::Forbidden)
                            && group.is_empty()
                            && !pointers.is_empty() =>
                    {
                        let held = client.keys_held(&take(&mut pointers), after, last).await?;
                        groups.extend((!held.is_empty()).then(|| Vec::from_iter(held)));
                        break;
                    }
                    event => event?,
                };
                through = event.resume_after().unwrap_or(through);
                if let Event::Entry(entry) = event
                    && let Some(position) = entry.id.and_then(|id| found.get_mut(&id))
                {
                    position.get_or_insert(entry.position);
                }
            }
        }
        if prepared.has_lost_stamp() && found.values().any(Option::is_none) {
            return Err(may_yet_run("the stamp of its first send is needed to rule that out"));
        }
        Ok(keys.iter().map(|key| found[&key.id]).collect())
    }

    /// Every key that any of these fields has held, from `after` through `last`.
    async fn keys_held(
        &self,
        pointers: &[Field],
        after: Position,
        last: Position,
    ) -> Result<BTreeSet<Key>, Error> {
        let mut held = BTreeSet::new();
        for Field { entity, attribute } in pointers {
            let entities = vec![(entity.clone(), Selection::Only(vec![attribute.clone()]))];
            let read = self.call(Call::Read { entities, at: At::Exactly(after) }).await?;
            let Reply::Read { entities, .. } = read.reply else { return Err(wrong_reply()) };
            let first = entities.iter().filter_map(|(_, state)| state.value(attribute));
            held.extend(first.map(Value::as_ref).filter_map(as_key));
            let (mut watch, mut through) =
                (self.watch(filter(&[entity]), Start::After(after)).with_marks(), after);
            while through < last {
                let event = watch.next().await?;
                through = event.resume_after().unwrap_or(through);
                if let Event::Entry(entry) = event {
                    held.extend(entry.writes.iter().filter_map(|it| as_key(it.get(attribute)??)));
                }
            }
        }
        Ok(held)
    }

    /// A position that the request cannot come after. Only a plain write's own region knows of the
    /// writes that it has yet to merge.
    async fn latest_where_sent(
        &self,
        sent: &PreparedRequest,
        entity: Option<&Key>,
    ) -> Result<Position, Error> {
        let entity = entity.cloned().unwrap_or_else(|| "-".into());
        let entities = vec![(entity, Selection::Only(vec!["-".into()]))];
        let mut read = self.prepare(Call::Read { entities, at: At::Latest });
        read.follow(sent);
        let response = self.send(&mut read).await?;
        let region = |stamp: Option<Stamp>| stamp.map(|stamp| stamp.region);
        let own = sent.keys().flatten().next().and_then(|key| key.stamp);
        match response.reply {
            _ if read.stays_in_region && region(own) != region(response.stamp) => {
                Err(api::in_another_region().into())
            }
            Reply::Read { position, .. } => Ok(position),
            _ => Err(wrong_reply()),
        }
    }
}

impl PreparedRequest {
    /// Keeps what a search of the stream must know of how a delivery ended.
    pub(crate) fn note_ending(&mut self, answer: &Result<CallResponse, api::Error>) {
        (self.is_final, self.look_after) = match answer {
            Ok(CallResponse { reply: Reply::Writes(results), .. }) => {
                let oldest = self.keys().map(stamped_at).min();
                let own =
                    self.keys().zip(results).filter(|(key, _)| Some(stamped_at(*key)) == oldest);
                let look_after = own.filter_map(|(_, it)| it.as_ref().err()?.look_after).min();
                (!results.iter().any(is_unknown), look_after)
            }
            Ok(_) => (true, None),
            Err(error) => (error.code == Code::TooOld, error.look_after),
        };
    }
}

fn stamped_at(key: Option<&IdempotencyKey>) -> Option<Position> {
    Some(key?.stamp?.extent.position)
}

fn may_yet_run(advice: &str) -> Error {
    api::Error::new(Code::Unknown, format!("it may yet take effect; {advice}")).into()
}

/// Enough of the keys that the call writes to meet each of its entries in the stream.
fn written_keys(call: &Call) -> Vec<Key> {
    match call {
        Call::Write { entity, .. } => vec![entity.clone()],
        Call::Writes { writes, .. } => writes.iter().map(|write| write.entity.clone()).collect(),
        Call::Transact { transaction, .. } => {
            let named = transaction.writes.iter().find_map(|write| match &write.target {
                WriteTarget::Key(key) => Some(key),
                WriteTarget::From(_) => None,
            });
            named.into_iter().cloned().collect()
        }
        _ => Vec::new(),
    }
}

/// The fields that give a transaction's `from` writes their keys.
fn pointers(call: &Call) -> Vec<Field> {
    let Call::Transact { transaction, .. } = call else { return Vec::new() };
    let fields = transaction.writes.iter().filter_map(|write| match &write.target {
        WriteTarget::Key(_) => None,
        WriteTarget::From(field) => Some(field.clone()),
    });
    fields.collect()
}

fn as_key(value: ValueRef<'_>) -> Option<Key> {
    match value {
        ValueRef::String(text) if !text.is_empty() => Some(text.into()),
        _ => None,
    }
}

fn filter(keys: &[&Key]) -> KeyFilter {
    match (keys.iter().min(), keys.iter().max()) {
        (Some(first), Some(last)) if first == last => {
            KeyFilter { entity: Some((*first).clone()), ..KeyFilter::default() }
        }
        (Some(first), Some(last)) => {
            let shared = first.chars().zip(last.chars()).take_while(|(one, other)| one == other);
            KeyFilter { prefix: shared.map(|(it, _)| it).collect(), ..KeyFilter::default() }
        }
        _ => KeyFilter::default(),
    }
}
