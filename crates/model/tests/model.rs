use meridian_model::api::{Ack, Call, Code};
use meridian_model::cluster::{ClusterFile, RoleName};
use meridian_model::query::Search;
use meridian_model::{
    AsOf, Attributes, Bookmark, Bucket, Buckets, Changes, Cluster, ClusterId, Condition, Field,
    Mark, Position, Precedence, Region, SealedBlock, StoreKind, Test, Transaction, ValueRef, codec,
    limits,
};
use proptest::prelude::*;

fn three_regions() -> ClusterFile {
    ClusterFile::example(ClusterId(7), &["east", "central", "west"], 3, 3)
}

#[test]
fn a_cluster_file_survives_being_written_and_read() {
    let cluster = Cluster::new(three_regions()).unwrap();
    let read = Cluster::parse(&cluster.to_toml()).unwrap();
    assert_eq!((read.file(), read.config_hash()), (cluster.file(), cluster.config_hash()));
}

#[test]
fn transactions_go_to_express_gateways_only_where_there_are_any() {
    let mut file = three_regions();
    file.nodes[1].express = true;
    let cluster = Cluster::new(file).unwrap();
    let (east, central) = (Region(0), Region(1));
    let all = cluster.gateways(east);
    assert_eq!(cluster.gateways_for(east, true), [all[1]]);
    assert_eq!(cluster.gateways_for(east, false), [all[0], all[2]]);
    assert_eq!(cluster.gateways_for(central, true), cluster.gateways(central));
}

#[test]
fn a_wrong_cluster_file_says_what_is_wrong() {
    let error = |corrupt: fn(&mut ClusterFile)| {
        let mut file = three_regions();
        corrupt(&mut file);
        Cluster::new(file).unwrap_err().to_string()
    };
    assert!(
        error(|f| f.nodes[0].roles.retain(|r| *r != RoleName::Hub))
            .ends_with("east needs 3 of hub")
    );
    assert!(error(|f| f.nodes[0].roles.push(RoleName::Hub)).contains("lists hub twice"));
    assert!(error(|f| f.nodes[1].name = "east-1".into()).contains("two nodes are named"));
    assert!(error(|f| f.nodes[1].region = "north".into()).contains("no known region"));
    assert!(
        error(|f| (f.nodes[0].express, _) = (true, f.nodes[0].roles.remove(0)))
            .contains("runs no gateway")
    );
    assert!(error(|f| f.shards.index = 4).contains("shards.index must be a multiple"));
}

#[test]
fn the_config_hash_covers_what_verdicts_depend_on_and_not_addresses() {
    let config_hash = |change: fn(&mut ClusterFile)| {
        let mut file = three_regions();
        change(&mut file);
        Cluster::new(file).unwrap().config_hash()
    };
    assert_eq!(config_hash(|_| {}), config_hash(|file| file.nodes[0].peer = "elsewhere:1".into()));
    assert_ne!(config_hash(|_| {}), config_hash(|file| file.attributes.transactional.clear()));
}

#[test]
fn a_plain_write_is_checked() {
    let check = |attribute: &str, value: ValueRef<'_>| {
        let changes = [(attribute, Some(value))].into_iter().collect();
        let call = Call::Write {
            idempotency_key: None,
            entity: "ship/1".into(),
            changes,
            ack: Ack::Global,
        };
        call.validate(&Attributes::freight()).map_err(|error| error.code)
    };
    let large = vec![0; limits::VALUE_BYTES + 1];
    assert_eq!(check("scan", ValueRef::Bytes(&large[1..])), Ok(()));
    assert_eq!(check("scan", ValueRef::Bytes(&large)), Err(Code::Invalid));
    assert_eq!(check("holder", ValueRef::Integer(1)), Err(Code::Invalid));
    assert_eq!(check("kilos", ValueRef::Float(f64::NAN)), Err(Code::Invalid));
    assert_eq!(check("", ValueRef::Boolean(true)), Err(Code::Invalid));
}

#[test]
fn whatever_nesting_is_valid_can_be_decoded_and_no_more() {
    let mut condition = Condition::Test(Field::new("slot/1", "holder"), Test::Absent);
    for depth in 1..=limits::CONDITION_DEPTH + 1 {
        condition = Condition::Any(vec![condition]);
        let transaction = Transaction { conditions: vec![condition.clone()], ..Default::default() };
        let decodes = codec::decode::<Transaction>(&codec::encode(&transaction)).is_ok();
        let is_valid = Call::Transact { idempotency_key: None, transaction }
            .validate(&Attributes::default())
            .is_ok();
        assert_eq!([decodes, is_valid], [depth <= limits::CONDITION_DEPTH; 2]);
    }
}

#[test]
fn conditions_count_the_writes_before_them_in_order_and_outside_groups() {
    let test = Condition::Test(Field::new("e", "n"), Test::Absent);
    let after = |writes| Condition::AfterWrites(writes, vec![test.clone()]);
    let is_valid = |conditions| {
        let target = meridian_model::WriteTarget::Key("e".into());
        let writes = vec![
            meridian_model::WriteIntent {
                target,
                remove: true,
                edits: Vec::new(),
                set_as_of: None,
                erase: None
            };
            2
        ];
        let transaction = Transaction { conditions, writes, ..Default::default() };
        Call::Transact { idempotency_key: None, transaction }
            .validate(&Attributes::default())
            .is_ok()
    };
    assert!(is_valid(vec![after(0), after(2), test.clone(), after(2)]));
    assert!(!is_valid(vec![after(3)]));
    assert!(!is_valid(vec![after(2), after(1)]));
    assert!(!is_valid(vec![Condition::Any(vec![after(1)])]));
}

type Change<'a> = (&'a str, Option<ValueRef<'a>>);

/// A marked write begins with an empty name, a tag and the mark.
fn changes_one_by_one(bytes: &[u8]) -> Option<(Precedence, Vec<Change<'_>>)> {
    let (precedence, mut bytes) = match postcard::take_from_bytes::<(u8, u8, u64)>(bytes) {
        Ok(((0, 2 | 4, mark), rest)) => (Precedence::Yields(Mark::new(mark)?), rest),
        Ok(((0, 3, mark), rest)) => (Precedence::Overrides(Mark::new(mark)?), rest),
        _ => (Precedence::Unmarked, bytes),
    };
    let mut changes = Vec::new();
    while !bytes.is_empty() {
        let change;
        (change, bytes) = postcard::take_from_bytes(bytes).ok()?;
        changes.push(change);
    }
    Some((precedence, changes))
}

proptest! {
    // Half of the cases have a mark.
    #![proptest_config(ProptestConfig::with_cases(8_000))]

    #[test]
    fn changes_are_written_and_read_as_the_codec_would_even_when_damaged(
        header in prop::option::of((2..=4u8, prop_oneof![1..300u64, 1..=Mark::MAX, Just(Mark::MAX)])),
        pairs in prop::collection::vec(("[aé]{0,3}", 0..10u8, "[a€\\x00\\x01]{0,3}|a{126,130}"), 0..5),
        damage in prop::option::of((any::<prop::sample::Index>(), 0..5u8)),
    ) {
        let value = |kind, text| match kind {
            0 => None,
            1 => Some(ValueRef::Integer(3)),
            6 => Some(ValueRef::Integer(i64::MIN)),
            7 => Some(ValueRef::Float(-1.5)),
            8 => Some(ValueRef::Boolean(true)),
            9 => Some(ValueRef::Bytes(str::as_bytes(text))),
            _ => Some(ValueRef::String(text)),
        };
        let mut changes: Changes = pairs.iter().map(|(name, kind, text)| (name, value(*kind, text))).collect();
        let mut bytes = Vec::new();
        if let Some((tag, number)) = header {
            codec::encode_into(&(0_u8, tag, number), &mut bytes);
            let mark = Mark::new(number).unwrap();
            changes = match tag {
                3 => changes.with_precedence(Precedence::Overrides(mark)),
                _ => changes.with_as_of(AsOf { mark, is_time: tag == 4 }),
            };
        }
        for (name, kind, text) in &pairs {
            meridian_model::codec::encode_into(&(name, value(*kind, text)), &mut bytes);
        }
        prop_assert_eq!(changes.as_bytes(), &bytes[..]);
        if let Some((at, byte)) = damage.filter(|_| !bytes.is_empty()) {
            *at.get_mut(&mut bytes) = byte;
        }
        let read = Changes::from_bytes(bytes.clone().into()).ok();
        if let Some(read) = &read {
            let split = Changes::split(&bytes).map(|it| (it.offset, it.name, codec::decode::<Option<ValueRef>>(it.value).unwrap()));
            let whole = Changes::split(&bytes).zip(read.iter()).map(|(it, (name, value))| {
                assert_eq!(codec::decode_prefix(&bytes[it.offset..]), Ok(name));
                (it.offset, name.as_bytes(), value)
            });
            prop_assert_eq!(split.clone().count(), read.iter().count());
            prop_assert_eq!(format!("{:?}", Vec::from_iter(split)), format!("{:?}", Vec::from_iter(whole)));
        }
        // As text, since damage can make a float that is not equal to itself.
        let read = format!("{:?}", read.as_ref().map(|it| (it.precedence(), Vec::from_iter(it.iter()))));
        prop_assert_eq!(read, format!("{:?}", changes_one_by_one(&bytes)));
    }
}

proptest! {
    #[test]
    fn a_shard_lies_inside_one_stripe(stripes in 1..40u16, each in 1..9u16, key in ".*") {
        let mut file = ClusterFile::example(ClusterId(1), &["here"], 1, stripes * each);
        file.stripes = stripes;
        file.nodes[0].roles.retain(|role| !matches!(role, RoleName::Stripe(s) if s.0 >= stripes));
        let cluster = Cluster::new(file).unwrap();
        let shard = cluster.shard_of(StoreKind::Kv, &key);
        prop_assert!(cluster.shard_buckets(StoreKind::Kv, shard).holds(&key));
        prop_assert_eq!(cluster.shard_stripe(StoreKind::Kv, shard), cluster.stripe_of(&key));
    }

    #[test]
    fn a_bucket_is_in_exactly_its_own_part(bucket in 0..Bucket::COUNT, parts in 1..300u16) {
        let holders = (0..parts).filter(|part| Buckets::part(*part, parts).contains(Bucket(bucket)));
        prop_assert_eq!(holders.collect::<Vec<_>>(), [Bucket(bucket).part(parts)]);
    }

    #[test]
    fn bookmarks_with_commas_between_them_are_joined(one: u64, other: u64) {
        let [mut one, mut other] = [one, other].map(|at| Bookmark::at(ClusterId(7), Position(at)));
        other.cover(SealedBlock::default());
        let (both, foreign) = (format!("{one},{other}"), Bookmark::at(ClusterId(8), Position(1)));
        one.join(&other);
        prop_assert_eq!(both.parse(), Ok(one));
        for bad in [format!("{both},"), format!("{both},{foreign}")] {
            prop_assert!(bad.parse::<Bookmark>().is_err());
        }
    }

    #[test]
    fn a_bookmark_is_read_back_unless_it_was_altered(position: u64, at: prop::sample::Index) {
        let mut bookmark = Bookmark::at(ClusterId(7), Position(position));
        bookmark.cover(SealedBlock::default());
        let mut text = bookmark.to_string();
        prop_assert_eq!(text.parse(), Ok(bookmark));
        let at = at.index(text.len());
        text.replace_range(at..=at, if &text[at..=at] == "0" { "1" } else { "0" });
        prop_assert!(text.parse::<Bookmark>().is_err());
    }
}

#[test]
fn a_bookmark_of_another_release_is_not_called_malformed() {
    let why = "03caa68eb6c08eb8120100fabcb780".parse::<meridian_model::Bookmark>().unwrap_err();
    assert!(why.message.contains("version 3 of the bookmark format"), "{why}");
}

#[test]
fn a_date_is_read_with_any_offset_and_written_in_utc() {
    let again = |text: &str| text.parse::<meridian_model::Date>().map(|date| date.to_string()).ok();
    assert_eq!(again("2027-01-05T15:30:00+01:00").unwrap(), "2027-01-05T14:30:00.000000Z");
    assert_eq!(again("2027-01-05T14:30:00.1234569Z").unwrap(), "2027-01-05T14:30:00.123456Z");
    assert_eq!(again("1901-01-01T00:00:00Z").unwrap(), "1970-01-01T00:00:00.000000Z");
    assert_eq!([again("2027-01-05T14:30:00"), again("2027-02-30T00:00:00Z")], [None, None]);
}

#[test]
fn a_search_whose_text_has_no_word_or_too_much_to_count_is_invalid() {
    let check = |text: &str| {
        let equals = vec![("status".into(), "held".into())];
        let search = Search { equals, text: text.into(), ..Search::default() };
        let call = Call::Search { search, limit: 1, page: None, at: Default::default() };
        call.validate(&Attributes::freight()).map_err(|error| error.code)
    };
    let phrase = |letters| "港".repeat(letters);
    let korean = |words| "부산광역시 ".repeat(words);
    let thai = "การท่าเรือแห่งประเทศไทยท่าเรือแหลมฉบังอำเภอศรีราชาจังหวัดชลบุรี";
    let (most_words, most_pairs) =
        (korean(limits::SEARCH_TERMS - 1), phrase(limits::SEARCH_PARTS + 1));
    for text in ["", "fish", "☢ isotopes", thai, &most_words, &most_pairs, &"a".repeat(1 << 20)] {
        assert_eq!(check(text), Ok(()), "{text:.20}");
    }
    let long = "é".repeat(limits::UNICODE_SEARCH_BYTES);
    for text in [
        "☢",
        " ",
        "--",
        "\u{301}",
        &korean(limits::SEARCH_TERMS),
        &phrase(limits::SEARCH_PARTS + 2),
        &long,
    ] {
        assert_eq!(check(text), Err(Code::Invalid), "{text:.20}");
    }
}

#[test]
fn a_search_with_the_operators_of_a_search_engine_is_invalid() {
    let check = |text: &str| {
        let search = meridian_model::query::Search { text: text.into(), ..Default::default() };
        let call = Call::Search { search, limit: 10, page: None, at: Default::default() };
        call.validate(&Attributes::freight()).map_err(|error| error.code)
    };
    let operators = [
        "frozen -fish",
        "frozen !fish",
        "frozen -(fish)",
        "fish OR timber",
        "(fish | timber)",
        "frozen AND fish",
        "frozen NOT fish",
        "froz*",
        "*zen fish",
        "MRLU123*",
        "冷凍 -魚",
        "\"frozen fish\"",
        "fish|timber",
        "fish |timber",
        "fro?en",
        "\"frozen fish\",",
        "peas;\"frozen fish\".",
        "\"frozen, fish\"",
        "frozen –fish",
        "frozen −fish",
        "frozen －fish",
        "frozen,-fish",
        "fish,OR,timber",
        "„frozen fish“",
        "«frozen fish»",
        "»frozen fish«",
        "« frozen fish »",
        "\" frozen fish \"",
        "「冷凍 魚」",
        "'frozen fish'",
        "‘frozen fish’",
        "‚frozen fish‘",
        "＂frozen fish＂",
        "'ship's stores'",
        "\"40' container\"",
        "“drivers’ lounge”",
        "\"frozen fish\"?",
        "+\"frozen fish\"",
        "\"\"frozen fish\"\"",
        "\"«frozen» fish\"",
    ];
    for text in operators {
        assert_eq!(check(text), Err(Code::Invalid), "{text}");
    }
    let prose = [
        "deep-frozen fish",
        "frozen - fish",
        "fish at -18°C",
        "fish or timber",
        "OR",
        "ORE pallets 120*80",
        "20\" by 40\" pipes",
        "\"Aurora\" hull 20\"",
        "fragile! * handle",
        "frozen – fish, at −18°C",
        "Köln–Bergen",
        "fragile? handle",
        "«Aurora» hull",
        "'s-Hertogenbosch 40' container",
        "'Aurora' and the owners' cargo",
        "\"Aurora\"-class hull 20\"",
        "20\", 40\" pipes",
    ];
    for text in prose {
        assert_eq!(check(text), Ok(()), "{text}");
    }
}

#[test]
fn no_write_may_name_a_reserved_key_or_attribute() {
    use meridian_model::{Edit, WriteIntent, WriteTarget};
    let check = |entity: &str, attribute: &str| {
        let changes = [(attribute, None)].into_iter().collect();
        let plain =
            Call::Write { idempotency_key: None, entity: entity.into(), changes, ack: Ack::Global };
        let (target, edits) =
            (WriteTarget::Key(entity.into()), vec![(attribute.into(), Edit::Remove)]);
        let writes =
            vec![WriteIntent { target, remove: false, edits, set_as_of: None, erase: None }];
        let transaction = Transaction { writes, ..Default::default() };
        [plain, Call::Transact { idempotency_key: None, transaction }]
            .map(|call| call.validate(&Attributes::default()).map_err(|error| error.code))
    };
    assert_eq!(check("_meridian/purge", "n"), [Err(Code::Invalid); 2]);
    assert_eq!(check("ship/1", "_meridian/erased"), [Err(Code::Invalid); 2]);
    assert_eq!(check("ship/_meridian/1", "_meridian"), [Ok(()); 2]);
}
