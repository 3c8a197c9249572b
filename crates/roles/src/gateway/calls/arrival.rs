//! Gives a new call its permit and the machine of its kind. One that is malformed is refused before it
//! takes anything of the gateway.

use meridian_model::api::{Call, CallRequest, Error, PlainWrite};
use meridian_model::{Bookmark, Cluster, Edition, Instant, Position, limits};
use smallvec::smallvec;

use super::import::Import;
use super::read::{Get, History, Link, Read, Scan, Search};
use super::stamp::Stamp;
use super::table::Entry;
use super::transact::Transact;
use super::verify::Verify;
use super::watch::Watch;
use super::write::Write;
use super::{Machine, OpenCall, marks};
use crate::gateway::admission::{Admission, Permit};
use crate::gateway::region::{Freshness, HomeRegion, RegionState};
use crate::gateway::{CallId, CallNumber, CallerId, Parts};

pub(super) fn open(
    now: Instant,
    last_id: &mut u64,
    (caller, from): (CallId, CallerId),
    CallRequest { mut call, bookmark, timeout }: CallRequest,
    parts: &mut Parts,
) -> Result<Box<Entry>, Error> {
    let cluster_id = parts.region.cluster().id();
    let bookmark = bookmark.unwrap_or_else(|| Bookmark::at(cluster_id, Position::ZERO));
    let late_fault = validate(now, &call, &bookmark, &parts.region)?;
    if let (Call::Transact { .. } | Call::PipelinedRead { .. }, Some(it)) = (&call, from.connection)
    {
        parts.stores.note_transaction(it);
    }
    let may_linger = from.connection.is_some_and(|it| parts.stores.may_linger(it));
    let id = CallNumber(*last_id + 1);
    let permit = Permit::new(id, from, call.memory());
    *last_id = id.0;
    call.take_fingerprint();
    let (started, proceeded, deadline) = (now, now, now + timeout.min(limits::TIMEOUT));
    let (is_slow, freshness, held_up) = (false, Freshness::Unknown, None);
    let open = OpenCall {
        id,
        bookmark,
        started,
        proceeded,
        deadline,
        is_slow,
        may_linger,
        freshness,
        held_up,
        permit,
    };
    let (cluster, admission) = (parts.region.cluster(), &mut parts.admission);
    let entry = Entry { caller, due: deadline, call: open, machine: () };
    Ok(match call {
        Call::Write { idempotency_key, entity, changes, ack } => {
            let write = PlainWrite { idempotency_key, entity, changes };
            entry.with(Write::new(now, smallvec![write], ack, &parts.region))
        }
        Call::Writes { writes, ack } => {
            entry.with(Write::new(now, writes.into(), ack, &parts.region))
        }
        Call::Transact { idempotency_key, .. } if let Some(fault) = late_fault => {
            entry.with(Transact::lookup(idempotency_key, fault, cluster))
        }
        Call::Transact { idempotency_key, transaction } => {
            entry.with(Transact::new(idempotency_key, transaction, cluster))
        }
        Call::Read { entities, at } => entry.with(Get::new(entities, at, None)),
        Call::PipelinedRead { entities, at, rehearsal } => {
            let field = parts.log.hot_fields().field_of_read(now, &entities);
            let field = field.filter(|it| entry.call.permit.writable().admits(&it.entity));
            let link =
                field.map(|field| Box::new(Link::new(&field, &entities, rehearsal, cluster)));
            entry.with(Get::new(entities, at, link))
        }
        Call::Search { search, limit, page, at } => {
            entry.try_with(Search::read(search, limit, (at, page), cluster), admission)?
        }
        Call::History { entity, limit, page, at } => {
            entry.try_with(History::read(entity, limit, (at, page), cluster), admission)?
        }
        Call::Scan { filter, after, after_attribute, limit, at, for_watch, marks } => {
            let scan = Scan { filter, after, after_attribute, limit, for_watch, marks, kept: None };
            entry.with(Read::new(scan, at))
        }
        Call::Events { filter, after, limit, options } => {
            entry.with(Watch::new(filter, after, limit, options))
        }
        Call::Verify { resume } => entry.try_with(Verify::new(resume, cluster), admission)?,
        Call::Import { recipe } => entry.with(Import::Unsent { recipe }),
        Call::Stamp => entry.with(Stamp),
    })
}

impl Entry<()> {
    fn with(self, machine: impl Machine + 'static) -> Box<Entry> {
        let Self { caller, due, call, .. } = self;
        Box::new(Entry { caller, due, call, machine })
    }

    /// Gives back the permit if there is no machine, because the call's page token is invalid.
    fn try_with(
        mut self,
        machine: Result<impl Machine + 'static, Error>,
        admission: &mut Admission,
    ) -> Result<Box<Entry>, Error> {
        let machine = machine.inspect_err(|_| admission.leave(&mut self.call.permit, false))?;
        Ok(self.with(machine))
    }
}

/// Returns the fault of a transaction that an earlier release, which lacked that check, may have run.
fn validate(
    now: Instant,
    call: &Call,
    bookmark: &Bookmark,
    region: &HomeRegion,
) -> Result<Option<Error>, Error> {
    let cluster = region.cluster();
    let mut late_fault = call.validate(cluster.attributes()).err();
    if late_fault.is_some() {
        call.validate_as_ever(cluster.attributes()).map_err(|error| Error {
            in_every_send: is_judged_alike_in_every_send(call, region.view()),
            ..error
        })?;
    }
    if let Call::Writes { writes, .. } = call {
        if writes.len() < 2 || writes.iter().any(|it| it.entity != writes[0].entity) {
            return Err(Error::invalid("a gateway takes many writes only if they are a run"));
        }
        call.validate_each_write(cluster.attributes())?;
    }
    // A run goes as far as its first invalid write, and is refused whole if any write is.
    let mut faults =
        call.marks().filter_map(|as_of| marks::require_loggable(now, as_of, region).err());
    if let Some(error) =
        faults.find(|it| it.code.is_refusal() || !matches!(call, Call::Writes { .. }))
    {
        return Err(error);
    }
    if let Call::Transact { transaction, .. } = call {
        let mut erasures = transaction.writes.iter().filter_map(|intent| intent.erase);
        erasures.try_for_each(|erase| marks::require_erasable(now, erase, region))?;
        late_fault = late_fault.or(marks::require_rising(transaction).err());
    }
    if let Some(error) = late_fault.take_if(|_| !may_have_run(call, cluster)) {
        return Err(error);
    }
    if bookmark.cluster != cluster.id() {
        return Err(Error::invalid("the bookmark or page token is from another cluster"));
    }
    let regions = cluster.regions().len();
    if bookmark.unmerged.iter().any(|block| block.origin.region.index() >= regions) {
        return Err(Error::invalid("the bookmark names a region that does not exist"));
    }
    Ok(late_fault)
}

/// Whether it is a transaction that a gateway of an earlier release may just have been sent.
fn may_have_run(call: &Call, cluster: &Cluster) -> bool {
    matches!(call, Call::Transact { idempotency_key: Some(_), .. })
        && cluster.editions().written < Edition::NEWEST
}

/// A resend may have another `settled_below`. And a request that is not of this log may have run
/// before a restore, when other attributes were transactional. An empty log may yet be restored.
fn is_judged_alike_in_every_send(call: &Call, view: &RegionState) -> bool {
    let key = call.idempotency_key();
    let is_unrestored = view.has_progress() && view.restore().is_none();
    match key.and_then(|key| key.stamp).map(|stamp| stamp.log) {
        _ if key.is_some_and(|key| key.settled_below > key.id.sequence) => false,
        Some(Some(log)) => view.stamp().log == Some(log),
        Some(None) => is_unrestored,
        None => is_unrestored && view.head() > Position::ZERO,
    }
}
