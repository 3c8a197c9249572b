//! Reads, searches, histories, watches and `verify`.

use std::time::Duration;

use meridian_model::api::{At, Call};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{Buckets, Position, Selection, limits};

use super::{Behaviour, Caller, HEAVY, LIGHT, Plan, RequestContext};
use crate::rng::{EdgeRng, Filling, PREFIX, key, name};
use crate::subjects::{LARGE, Subject, WIDE, common_words, plain_write};

fn snapshot(rng: &mut EdgeRng) -> At {
    rng.pick(&[At::Recent, At::Recent, At::Latest])
}

fn read(subject: Subject, count: usize, selection: &Selection, at: At) -> Call {
    let entities = (0..count).map(|nth| (subject.key(nth), selection.clone()));
    Call::Read { entities: entities.collect(), at }
}

/// Names to look for, and how to describe them.
fn names(rng: &mut EdgeRng) -> (Selection, String) {
    let (count, distinct) = (rng.up_to(limits::ATTRIBUTES), rng.pick(&[1, usize::MAX, usize::MAX]));
    let are_absent = rng.flip();
    let one = |nth: usize| name(nth % distinct, 1 + 2 * usize::from(are_absent));
    let about = format!("{count} names, {} different, absent: {are_absent}", count.min(distinct));
    (Selection::Only((0..count).map(one).collect()), about)
}

/// Much to look through, for an answer that may be empty.
pub(super) fn many_names(rng: &mut EdgeRng) -> Plan {
    let subject = rng.pick(&[WIDE[2], WIDE[3], Subject::Hot, Subject::Huge, Subject::Many]);
    let ((selection, about), at) = (names(rng), snapshot(rng));
    let about = format!("a read of {subject:?} {{}} times, for {about}");
    let shape = move |count, _| read(subject, count, &selection, at);
    Plan::new(about, limits::ENTITIES, shape).on(subject).alike()
}

/// The largest answers, of the longest values or of the most cells; and some too large to give.
pub(super) fn whole_entities(rng: &mut EdgeRng) -> Plan {
    let (subject, most) = rng.pick(&[
        (Subject::Large, LARGE),
        (WIDE[0], limits::ENTITIES),
        (WIDE[1], 64),
        (WIDE[2], 4),
        (WIDE[3], 5),
        (Subject::Huge, limits::ENTITIES),
    ]);
    let (about, at) = (format!("a read of all of {subject:?} {{}} times"), snapshot(rng));
    let shape = move |count, _| read(subject, count, &Selection::All, at);
    Plan::new(about, most, shape).on(subject).alike()
}

/// The same two, at a position that only the archive still has.
pub(super) fn archived_reads(rng: &mut EdgeRng) -> Plan {
    let subject =
        rng.pick(&[WIDE[0], WIDE[2], WIDE[3], Subject::Hot, Subject::Huge, Subject::Many]);
    let (selection, about) = if rng.flip() { names(rng) } else { (Selection::All, "all".into()) };
    let about = format!("a read of {subject:?} {{}} times, for {about}, from the archive");
    let shape = move |count, context: RequestContext| {
        read(subject, count, &selection, At::Exactly(context.grown))
    };
    Plan::new(about, limits::ENTITIES, shape).on(subject).on(Subject::Aged).alike()
}

/// The most hits by the most terms, or the longest terms.
pub(super) fn searches(rng: &mut EdgeRng) -> Plan {
    let (terms, at) = (rng.up_to(limits::SEARCH_TERMS), snapshot(rng));
    let plan = |about: &str, most, make: fn(usize) -> Search| {
        let limit = limits::PAGE;
        let shape = move |count, _| Call::Search { search: make(count), limit, page: None, at };
        Plan::new(format!("a search for {about}"), most, shape).alike()
    };
    match rng.below(4) {
        0 => plan("a word of {} letters", limits::REQUEST_BYTES, |it| by_text("İ".repeat(it))),
        1 => plan("a status of {} bytes", limits::VALUE_BYTES, by_status),
        _ => {
            plan("a full page by {} words", terms, |it| by_text(common_words(it))).on(Subject::Many)
        }
    }
}

fn by_text(text: String) -> Search {
    Search { text, ..Search::default() }
}

fn by_status(bytes: usize) -> Search {
    let equals = vec![("status".into(), Filling::OneWord.value(bytes, 0))];
    Search { equals, ..Search::default() }
}

pub(super) fn histories(rng: &mut EdgeRng) -> Plan {
    let subject = rng.pick(&[Subject::Hot, Subject::Hot, Subject::Huge, WIDE[3]]);
    let (about, at) = (format!("a history of {subject:?}, {{}} to a page"), snapshot(rng));
    let history = move |limit| Call::History { entity: subject.key(0), limit, page: None, at };
    let shape = move |limit, _| history(limit as u32);
    Plan::new(about, limits::PAGE as usize, shape).on(subject).alike()
}

/// From the start of the log or from a snapshot, taking everything or next to nothing.
pub(super) fn watches(rng: &mut EdgeRng) -> Plan {
    let subject = rng.pick(&[Subject::Hot, Subject::Large, Subject::Many, WIDE[2], WIDE[3]]);
    let buckets = rng.pick(&[Buckets::ALL, Buckets::ALL, Buckets { start: 7, end: 8 }]);
    let prefix = rng.pick(&[PREFIX, &subject.key(0)[..2], "xnothing"]).into();
    let (filter, scans) = (KeyFilter { entity: None, prefix, buckets }, rng.flip());
    let about = format!("a watch of {subject:?} with {filter:?}, from a snapshot: {scans}");
    let plan = Plan::new(about, limits::PAGE as usize, move |limit, _| {
        let (filter, limit, at) = (filter.clone(), limit as u32, At::Recent);
        match scans {
            true => Call::scan(filter, limit, at),
            false => Call::Events {
                filter,
                after: Some(Position::ZERO),
                limit,
                options: Default::default(),
            },
        }
    });
    Plan { in_flight: rng.pick(&[HEAVY, 512]), ..plan.on(subject).alike() }
}

/// Calls that wait until their timeout, holding their places and their bytes.
pub(super) fn waiters(rng: &mut EdgeRng) -> Plan {
    let (bytes, in_flight) =
        rng.pick(&[(1, LIGHT), (1 << 15, LIGHT), (limits::VALUE_BYTES, HEAVY)]);
    let (calls, behaviour) = rng.pick(&[
        ("writes", Behaviour::WaitsAtGateway),
        ("searches", Behaviour::WaitsAtGateway),
        ("searches", Behaviour::WaitsAtStore),
    ]);
    let about = format!("{calls} of {{}} bytes, each of which {behaviour:?}");
    let plan = Plan::new(about, bytes, move |bytes, _| {
        if calls == "searches" {
            return Call::Search { search: by_status(bytes), limit: 1, page: None, at: At::Recent };
        }
        plain_write(key('b', 0, 1), &[(name(0, 1), Some(Filling::OneWord.value(bytes, 0)))])
    });
    Plan { behaviour, in_flight, ..plan.alike() }
}

/// Every store reads all that it has.
pub(super) fn verify(rng: &mut EdgeRng) -> Plan {
    let subject = rng.pick(&[Subject::Huge, WIDE[2], Subject::Hot]);
    let about = format!("verify, with {subject:?}");
    let plan = Plan::new(about, 1, |_, _| Call::Verify { resume: None });
    Plan { caller: Caller::Admin, ..plan.on(subject).alike() }
}

/// Calls at a time that has to be looked up, or that the log reaches just before their timeouts.
pub(super) fn timed(rng: &mut EdgeRng) -> Plan {
    let ahead = rng.pick(&[Duration::ZERO, limits::DEFAULT_TIMEOUT * 3 / 4]);
    let (bytes, in_flight) =
        rng.pick(&[(1, LIGHT), (1 << 15, LIGHT), (limits::VALUE_BYTES, HEAVY)]);
    let about = format!("searches of {{}} bytes, at a time {ahead:?} ahead");
    let plan = Plan::new(about, bytes, move |bytes, context| {
        let at = At::Time(context.date + ahead);
        Call::Search { search: by_status(bytes), limit: 1, page: None, at }
    });
    Plan { in_flight, ..plan }
}

/// The cheapest call, which any token may make.
pub(super) fn stamps(_: &mut EdgeRng) -> Plan {
    Plan { in_flight: LIGHT, ..Plan::new("stamps".into(), 1, |_, _| Call::Stamp).alike() }
}
