//! Reads, searches, histories, watches and `verify`.

use meridian_model::api::{At, Call};
use meridian_model::query::{KeyFilter, Search};
use meridian_model::{Buckets, Position, Selection, limits};

use super::{ClientBehaviour, HEAVY, LIGHT, RequestContext, RequestPlan};
use crate::rng::{EdgeRng, Filling, PREFIX, key, name};
use crate::subjects::{LARGE, TargetEntity, WIDE, common_words, plain_write};

fn snapshot(rng: &mut EdgeRng) -> At {
    rng.pick(&[At::Recent, At::Recent, At::Latest])
}

fn read(subject: TargetEntity, count: usize, selection: &Selection, at: At) -> Call {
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
pub(super) fn many_names(rng: &mut EdgeRng) -> RequestPlan {
    let subject =
        rng.pick(&[WIDE[2], WIDE[3], TargetEntity::Hot, TargetEntity::Huge, TargetEntity::Many]);
    let ((selection, about), at) = (names(rng), snapshot(rng));
    let about = format!("a read of {subject:?} {{}} times, for {about}");
    let plan = RequestPlan::new(about, limits::ENTITIES, move |count, _| {
        read(subject, count, &selection, at)
    });
    plan.on(subject).alike()
}

/// The largest answers, of the longest values or of the most cells; and some too large to give.
pub(super) fn whole_entities(rng: &mut EdgeRng) -> RequestPlan {
    let (subject, most) = rng.pick(&[
        (TargetEntity::Large, LARGE),
        (WIDE[0], limits::ENTITIES),
        (WIDE[1], 64),
        (WIDE[2], 4),
        (WIDE[3], 5),
        (TargetEntity::Huge, limits::ENTITIES),
    ]);
    let (about, at) = (format!("a read of all of {subject:?} {{}} times"), snapshot(rng));
    let plan =
        RequestPlan::new(about, most, move |count, _| read(subject, count, &Selection::All, at));
    plan.on(subject).alike()
}

/// The same two, at a position that only the archive still has.
pub(super) fn archived_reads(rng: &mut EdgeRng) -> RequestPlan {
    let subject = rng.pick(&[
        WIDE[0],
        WIDE[2],
        WIDE[3],
        TargetEntity::Hot,
        TargetEntity::Huge,
        TargetEntity::Many,
    ]);
    let (selection, about) = if rng.flip() { names(rng) } else { (Selection::All, "all".into()) };
    let about = format!("a read of {subject:?} {{}} times, for {about}, from the archive");
    let shape = move |count, context: RequestContext| {
        read(subject, count, &selection, At::Exactly(context.grown))
    };
    RequestPlan::new(about, limits::ENTITIES, shape).on(subject).on(TargetEntity::Aged).alike()
}

/// The most hits by the most terms, or the longest terms.
pub(super) fn searches(rng: &mut EdgeRng) -> RequestPlan {
    let (terms, at) = (rng.up_to(limits::SEARCH_TERMS), snapshot(rng));
    let search = move |search| Call::Search { search, limit: limits::PAGE, page: None, at };
    let plan = match rng.below(4) {
        0 => RequestPlan::new(
            "a search for a word of {} letters".into(),
            limits::REQUEST_BYTES,
            move |count, _| search(Search { text: "İ".repeat(count), ..Search::default() }),
        ),
        1 => RequestPlan::new(
            "a search for a status of {} bytes".into(),
            limits::VALUE_BYTES,
            move |bytes, _| {
                let equals = vec![("status".into(), Filling::OneWord.value(bytes, 0))];
                search(Search { equals, ..Search::default() })
            },
        ),
        _ => RequestPlan::new(
            "a search for a full page by {} words".into(),
            terms,
            move |count, _| search(Search { text: common_words(count), ..Search::default() }),
        )
        .on(TargetEntity::Many),
    };
    plan.alike()
}

pub(super) fn histories(rng: &mut EdgeRng) -> RequestPlan {
    let subject = rng.pick(&[TargetEntity::Hot, TargetEntity::Hot, TargetEntity::Huge, WIDE[3]]);
    let (about, at) = (format!("a history of {subject:?}, {{}} to a page"), snapshot(rng));
    let plan = RequestPlan::new(about, limits::PAGE as usize, move |limit, _| Call::History {
        entity: subject.key(0),
        limit: limit as u32,
        page: None,
        at,
    });
    plan.on(subject).alike()
}

/// From the start of the log or from a snapshot, taking everything or next to nothing.
pub(super) fn watches(rng: &mut EdgeRng) -> RequestPlan {
    let subject =
        rng.pick(&[TargetEntity::Hot, TargetEntity::Large, TargetEntity::Many, WIDE[2], WIDE[3]]);
    let buckets = rng.pick(&[Buckets::ALL, Buckets::ALL, Buckets { start: 7, end: 8 }]);
    let prefix = rng.pick(&[PREFIX, &subject.key(0)[..2], "xnothing"]).into();
    let (filter, scans) = (KeyFilter { entity: None, prefix, buckets }, rng.flip());
    let about = format!("a watch of {subject:?} with {filter:?}, from a snapshot: {scans}");
    let plan = RequestPlan::new(about, limits::PAGE as usize, move |limit, _| {
        let (filter, limit) = (filter.clone(), limit as u32);
        match scans {
            true => {
                Call::Scan { filter, after: None, after_attribute: None, limit, at: At::Recent }
            }
            false => Call::Events { filter, after: Some(Position::ZERO), limit },
        }
    });
    RequestPlan { in_flight: rng.pick(&[HEAVY, 512]), ..plan.on(subject).alike() }
}

/// Calls that wait until their timeout, holding their places and their bytes.
pub(super) fn waiters(rng: &mut EdgeRng) -> RequestPlan {
    let (bytes, in_flight) =
        rng.pick(&[(1, LIGHT), (1 << 15, LIGHT), (limits::VALUE_BYTES, HEAVY)]);
    let (calls, behaviour) = rng.pick(&[
        ("writes", ClientBehaviour::WaitsAtGateway),
        ("searches", ClientBehaviour::WaitsAtGateway),
        ("searches", ClientBehaviour::WaitsAtStore),
    ]);
    let about = format!("{calls} of {{}} bytes, each of which {behaviour:?}");
    let plan = RequestPlan::new(about, bytes, move |bytes, _| {
        let value = Filling::OneWord.value(bytes, 0);
        if calls == "writes" {
            return plain_write(key('b', 0, 1), &[(name(0, 1), Some(value))]);
        }
        let search = Search { equals: vec![("status".into(), value)], ..Search::default() };
        Call::Search { search, limit: 1, page: None, at: At::Recent }
    });
    RequestPlan { behaviour, in_flight, ..plan.alike() }
}

/// Every store reads all that it has.
pub(super) fn verify(rng: &mut EdgeRng) -> RequestPlan {
    let subject = rng.pick(&[TargetEntity::Huge, WIDE[2], TargetEntity::Hot]);
    let plan = RequestPlan::new(format!("verify, with {subject:?}"), 1, |_, _| Call::Verify {
        resume: None,
    });
    RequestPlan { is_for_admin: true, ..plan.on(subject).alike() }
}
