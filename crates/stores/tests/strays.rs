//! A copy that has been given another shard's folder must not add up to what sound ones do.

use meridian_model::query::{Digest, DigestFloors, Query, QueryAnswer, VerifyId};
use meridian_model::{Buckets, LogTime, StoreKind, ValueRef};
use meridian_stores::{Medium, StoreSpec, Tuning};

use crate::common;

/// Each of two shards is filled, saved, and then opened as the shard `shift` further on.
fn total(kind: StoreKind, shift: u32) -> Option<[u64; 3]> {
    let mut total = [0_u64; 3];
    for part in 0..2 {
        let folder = tempfile::tempdir().unwrap();
        let open = |part: u32| {
            let buckets = Buckets::part((part % 2).try_into().unwrap(), 2);
            let spec = StoreSpec { buckets, ..common::spec(kind, Tuning::tiny()) };
            Some((meridian_stores::open(&spec, Medium::Folder(folder.path())).ok()?, buckets))
        };
        let (store, buckets) = open(part).unwrap();
        let write = |nth| common::set(&format!("e{nth}"), "status", ValueRef::String("held"));
        let own = |nth| Vec::from_iter(Some(write(nth)).filter(|it| buckets.holds(&it.entity)));
        let entries = (0..20).map(own).filter(|it| !it.is_empty());
        common::apply(&*store, LogTime::ZERO, entries).unwrap();
        store.save().unwrap();
        drop(store);

        let (store, _) = open(part + shift)?;
        let (verify_id, floors) = (VerifyId(1), DigestFloors::default());
        let query = Query::Digest { verify_id, floors, attributes: None };
        let QueryAnswer::Digest(Digest { state, terms, changes, .. }) =
            store.answer(store.applied().position, &query).ok()?
        else {
            panic!("not a digest")
        };
        for (total, sum) in total.iter_mut().zip([state, terms, changes]) {
            *total = total.wrapping_add(sum.unwrap_or(0));
        }
    }
    Some(total)
}

#[test]
fn two_shards_that_hold_each_others_data_do_not_pass_for_sound() {
    for kind in StoreKind::ALL {
        let sound = total(kind, 0);
        assert!(sound.is_some() && total(kind, 1) != sound, "{kind}");
    }
}
