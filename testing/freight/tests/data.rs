//! The generated data is what the workload files describe.

use std::collections::{BTreeMap, BTreeSet};

use meridian_freight::{EntityKind, Freight, Recipe, Zipfian};
use meridian_model::words::wanted;
use meridian_model::{Attributes, Buckets, Changes, Key, ValueRef};
use rand::SeedableRng;
use rand_pcg::Pcg64Mcg;

fn freight(shipments: u64, containers: u64) -> Freight {
    Freight::new(Recipe::new(7, shipments, containers)).unwrap()
}

fn text<'a>(changes: &'a Changes, attribute: &str) -> &'a str {
    match changes.get(attribute) {
        Some(Some(ValueRef::String(text))) => text,
        other => panic!("{attribute} is {other:?}"),
    }
}

#[test]
fn a_recipe_round_trips_and_nonsense_is_refused() {
    let recipe = Recipe::new(u64::MAX, 420_000_000, 20_000_000);
    let written = recipe.to_string();
    assert_eq!(written.parse(), Ok(recipe));
    let corrupted = [("=12", "=0"), ("8-40", "9-8"), ("-40", "-999999"), ("=42", "=42000")];
    for (good, bad) in corrupted.into_iter().chain([("seed", "weed"), ("-40", "-40,")]) {
        assert!(written.replace(good, bad).parse::<Recipe>().is_err(), "{bad}");
    }
}

#[test]
fn enumeration_equals_looking_up_every_key_and_sorting() {
    for (shipments, containers) in [(0, 0), (1, 1), (10, 0), (11, 7), (1_000, 100), (1_234, 63)] {
        let freight = freight(shipments, containers);
        let keys =
            EntityKind::ALL.into_iter().flat_map(|k| (0..2_000).map(move |n| k.numbered(n).key()));
        let all: BTreeMap<Key, Changes> =
            keys.filter_map(|key| Some((key.clone(), freight.get(&key)?))).collect();
        assert_eq!(all.len() as u64, freight.total());
        for buckets in [Buckets::ALL, Buckets::part(1, 3)] {
            let expected: Vec<_> =
                all.clone().into_iter().filter(|e| buckets.holds(&e.0)).collect();
            assert_eq!(freight.entities(buckets).collect::<Vec<_>>(), expected);
        }
    }
    assert_eq!(freight(10, 1).get("shipment/07"), None);
}

#[test]
fn every_container_is_in_a_slot_that_holds_it() {
    let freight = freight(0, 500);
    for (key, changes) in freight.entities(Buckets::ALL) {
        let (there, back) =
            if key.starts_with("slot/") { ("holder", "slot") } else { ("slot", "holder") };
        assert_eq!(text(&freight.get(text(&changes, there)).unwrap(), back), key);
        assert!(changes.iter().map(|(name, _)| name).is_sorted());
    }
}

#[test]
fn shipments_have_the_stated_variety_and_sizes() {
    let mut seen: BTreeMap<String, BTreeSet<String>> = BTreeMap::new();
    for (_, changes) in freight(60_000, 0).entities(Buckets::ALL) {
        assert_eq!(changes.iter().count(), 12);
        for (name, _) in changes.iter() {
            let value = text(&changes, name);
            assert!(name == "status" || (8..=40).contains(&value.len()), "{name} is {value}");
            match name {
                "description" => seen.entry(name.into()).or_default().extend(wanted(value)),
                _ => drop(seen.entry(name.into()).or_default().insert(value.into())),
            }
        }
    }
    let counts = ["status", "carrier", "destination", "description"].map(|name| seen[name].len());
    assert_eq!(counts, [8, 200, 2_000, 5_000]);
}

#[test]
fn updates_pick_plain_attributes_evenly() {
    let (freight, mut rng) = (freight(1, 1), Pcg64Mcg::seed_from_u64(1));
    let mut picks: BTreeMap<String, u32> = BTreeMap::new();
    for _ in 0..4_000 {
        let changes = freight.update(EntityKind::Shipment, 3, &mut rng);
        assert_eq!(changes.iter().count(), 3);
        changes.iter().for_each(|(name, _)| *picks.entry(name.into()).or_default() += 1);
    }
    assert!(picks.values().all(|count| (880..1_120).contains(count)), "{picks:?}");
    let container = freight.update(EntityKind::Container, 11, &mut rng);
    assert!(container.iter().all(|(name, _)| !Attributes::freight().is_transactional(name)));
}

#[test]
fn a_search_finds_the_shipment_that_it_was_made_from() {
    let freight = freight(10, 0);
    let search = freight.search_for(3, &mut Pcg64Mcg::seed_from_u64(1));
    let shipment = freight.get("shipment/3").unwrap();
    assert_eq!(search.equals.len(), 2);
    assert!(search.equals.iter().all(|(name, v)| v.as_str() == Some(text(&shipment, name))));
    assert!(wanted(text(&shipment, "description")).contains(&search.text));
}

#[test]
fn popularity_is_skewed_and_reaches_every_number() {
    let popularity = Zipfian::new(1_000, 0.99).unwrap();
    let ranked: BTreeSet<u64> = (1..=1_000).map(|rank| popularity.ranked(rank)).collect();
    assert!(ranked.into_iter().eq(0..1_000));
    let mut rng = Pcg64Mcg::seed_from_u64(1);
    let top = (0..10_000).filter(|_| popularity.draw(&mut rng) == popularity.ranked(1)).count();
    assert!((1_150..1_450).contains(&top), "{top}");
}

/// Copies of a shard that were imported by different builds must agree.
#[test]
fn what_a_recipe_makes_never_changes() {
    let made = |value_bytes| {
        let freight = Freight::new(Recipe { value_bytes, ..Recipe::new(7, 1_000, 50) }).unwrap();
        meridian_model::codec::fingerprint(&Vec::from_iter(freight.entities(Buckets::ALL)))
    };
    assert_eq!([(8, 40), (1, 300)].map(made), [1882711918475258191, 13686880860229716766]);
}
