//! Searches that filter, sort, count or fetch values, and transactions that depend on searches.

use meridian_model::api::{At, Call};
use meridian_model::query::{Filter, Search, Sort};
use meridian_model::{Edit, SearchRead, Transaction, WriteTarget, limits};

use super::transactions::intent;
use super::{Caller, HEAVY, Plan};
use crate::rng::{EdgeRng, key, name};
use crate::subjects::{ORDERED, Subject, TRUCK, common_words};
use crate::wire::Wire;

/// The most choices and bounds, over a page's worth of entities with long values to sort by.
pub(super) fn filtered(rng: &mut EdgeRng) -> Plan {
    let (bounds, count) = (rng.up_to(limits::SEARCH_TERMS) - 1, rng.flip());
    let sort = rng.pick(&[None, Some(Sort::ascending(ORDERED)), Some(Sort::descending(ORDERED))]);
    let limit = rng.pick(&[1, limits::PAGE]);
    let about = format!(
        "a search by {{}} choices and {bounds} bounds, {limit} to a page, {sort:?}, counted: {count}"
    );
    let plan = Plan::new(about, rng.up_to(limits::SEARCH_CHOICES), move |choices, _| {
        let choices = Filter::AnyOf((0..choices).map(|nth| name(nth, 1).into()).collect());
        let bounds =
            (0..bounds).map(|nth| (ORDERED.into(), Filter::AtLeast(" ".repeat(nth).into())));
        let filters = bounds.chain([("carrier".into(), choices)]).collect();
        let search = Search { filters, sort: sort.clone(), count, ..Search::default() };
        Call::Search { search, limit, page: None, at: At::Recent }
    });
    // JSON has room for each kind of bound only once, and lists attributes in its own order.
    let protocols: &[Wire] =
        if bounds > 0 { &[Wire::Grpc, Wire::GrpcSession, Wire::Session] } else { &Wire::ALL };
    Plan { protocols, ..plan.on(Subject::Ranked).alike() }
}

/// A small request, whose names are read from every hit.
pub(super) fn with_values(rng: &mut EdgeRng) -> Plan {
    let (name_bytes, in_flight) = (rng.name_bytes(), rng.pick(&[HEAVY, 1_024]));
    let about = format!("a search for {{}} values of each hit, by names of {name_bytes}+ bytes");
    let plan = Plan::new(about, limits::ATTRIBUTES, move |count, _| {
        let attributes = (0..count).map(|nth| name(nth, name_bytes)).collect();
        let search = Search { text: common_words(1), attributes, ..Search::default() };
        Call::Search { search, limit: limits::ENTITIES as u32, page: None, at: At::Recent }
    });
    Plan { in_flight, ..plan.on(Subject::Many).alike() }
}

/// Small transactions that depend on searches, while large ones write the hits again. Those leave
/// every hit in its place, so that each has to be checked.
pub(super) fn in_transactions(rng: &mut EdgeRng) -> Plan {
    let most = limits::TRANSACTION_SEARCHES;
    let (searches, hits) = rng.pick(&[
        (most, 1),
        (most, limits::TRANSACTION_HITS / most),
        (1, limits::TRANSACTION_HITS),
    ]);
    let (subject, one_in, is_fresh) = (Subject::Loaded(hits), rng.pick(&[64, 512]), rng.flip());
    let about = format!(
        "transactions with {searches} searches of {hits} hits, fresh: {is_fresh}; one in {one_in} \
         writes {{}} attributes of the hits"
    );
    let plan = Plan::new(about, limits::PARTS, move |count, context| {
        let mut transaction = Transaction::default();
        let set = |at| (name(at, 1), Edit::Set(true.into()));
        if context.nth % one_in == 0 {
            let each = count.div_ceil(hits).min(limits::ATTRIBUTES - 1);
            transaction.writes.extend((0..count.div_ceil(each)).map(|nth| {
                let stays = (TRUCK.into(), Edit::Set(subject.truck()));
                let edits = (nth * each..).take(each).map(set).chain([stays]);
                intent(WriteTarget::Key(subject.key(nth)), edits)
            }));
        } else {
            let position = if is_fresh { context.head } else { context.grown };
            let found = (0..hits).map(|nth| subject.key(nth)).collect();
            let search = SearchRead::new(TRUCK.into(), subject.truck(), position, found);
            transaction.searches = vec![search; searches];
            let own = WriteTarget::Key(key('q', context.nth, 1));
            transaction.writes.push(intent(own, (0..1).map(set)));
        }
        Call::Transact { idempotency_key: None, transaction }
    });
    // Only a token that reads every key may depend on a search.
    Plan { caller: Caller::Admin, in_flight: 1_024, ..plan.on(subject) }
}
