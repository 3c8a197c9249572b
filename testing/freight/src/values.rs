//! Attribute values that look, and so compress, like those of real freight.

use meridian_model::Name;
use rand::{Rng, RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use crate::words::Words;

const STATUSES: [&str; 8] = [
    "booked",
    "collected",
    "loaded",
    "departed",
    "in_transit",
    "in_customs",
    "arrived",
    "delivered",
];
const CARRIERS: usize = 200;
const DESTINATIONS: usize = 2_000;
/// Carriers and destinations are kept in memory, so their names stop growing here.
const LONGEST_NAME: usize = 256;

#[derive(Clone, Copy, Debug)]
pub(crate) enum ValueStyle {
    Status,
    Carrier,
    Destination,
    Words,
    /// A pattern repeated to the length wanted: `#` is any digit, and `@` one of 16 capitals.
    Pattern(&'static str),
}

const REFERENCE: ValueStyle = ValueStyle::Pattern("@@@U######-");
const PLACE: ValueStyle = ValueStyle::Pattern("5#.####,#.####;");
const TIME: ValueStyle = ValueStyle::Pattern("2027-01-1#T1#:3#:2#Z/");
const MEASURE: ValueStyle = ValueStyle::Pattern("##.#;");

/// An attribute that plain writes may set.
#[derive(Clone, Debug)]
pub(crate) struct FreightAttribute {
    pub(crate) name: Name,
    pub(crate) style: ValueStyle,
}

impl FreightAttribute {
    /// Sorted by name.
    pub(crate) fn of_shipment(count: usize) -> Vec<Self> {
        let searchable = [
            ("status", ValueStyle::Status),
            ("carrier", ValueStyle::Carrier),
            ("destination", ValueStyle::Destination),
            ("description", ValueStyle::Words),
        ];
        let others = [
            ("location", PLACE),
            ("booking", REFERENCE),
            ("consignee", ValueStyle::Words),
            ("eta", TIME),
            ("weights", MEASURE),
            ("customs", REFERENCE),
            ("shipper", ValueStyle::Words),
            ("scanned", TIME),
        ];
        let numbered = (2..).flat_map(|round| {
            others.map(|(name, style)| Self { name: format!("{name}_{round}").into(), style })
        });
        let named = searchable.into_iter().chain(others).map(Self::new);
        let mut columns: Vec<Self> = named.chain(numbered).take(count).collect();
        columns.sort_by(|a, b| a.name.cmp(&b.name));
        columns
    }

    /// Sorted by name, and all before `slot`.
    pub(crate) fn of_container() -> Vec<Self> {
        [("climate", MEASURE), ("location", PLACE), ("seal", REFERENCE)].map(Self::new).into()
    }

    fn new((name, style): (&str, ValueStyle)) -> Self {
        Self { name: name.into(), style }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct ValueGenerator {
    bytes: (u32, u32),
    words: Words,
    carriers: Vec<Vec<u8>>,
    destinations: Vec<Vec<u8>>,
}

impl ValueGenerator {
    pub(crate) fn new(bytes: (u32, u32)) -> Self {
        let words = Words::new();
        let mut rng = Pcg64Mcg::seed_from_u64(1);
        // The number keeps names distinct, however short they are asked to be.
        let mut name = |number: usize| {
            let length = (rng.random_range(bytes.0..=bytes.1) as usize).min(LONGEST_NAME);
            let suffix = format!(" {number}");
            let mut name = Vec::new();
            words.phrase(length.saturating_sub(suffix.len()), &mut rng, &mut name);
            name[..1].make_ascii_uppercase();
            [name, suffix.into()].concat()
        };
        let carriers = (0..CARRIERS).map(&mut name).collect();
        let destinations = (0..DESTINATIONS).map(&mut name).collect();
        Self { bytes, words, carriers, destinations }
    }

    /// Appends one new value to `text`.
    pub(crate) fn draw(&self, style: ValueStyle, rng: &mut impl Rng, text: &mut Vec<u8>) {
        let bytes = rng.random_range(self.bytes.0..=self.bytes.1) as usize;
        match style {
            ValueStyle::Status => {
                text.extend(STATUSES[rng.random_range(0..STATUSES.len())].as_bytes())
            }
            ValueStyle::Carrier => text.extend(&self.carriers[rng.random_range(0..CARRIERS)]),
            ValueStyle::Destination => {
                text.extend(&self.destinations[rng.random_range(0..DESTINATIONS)]);
            }
            ValueStyle::Words => self.words.phrase(bytes, rng, text),
            ValueStyle::Pattern(pattern) => follow(pattern, bytes, rng, text),
        }
    }
}

/// Appends `bytes` of a [`ValueStyle::Pattern`].
fn follow(pattern: &str, mut bytes: usize, rng: &mut impl Rng, text: &mut Vec<u8>) {
    while bytes > 0 {
        let (start, part) = (text.len(), &pattern.as_bytes()[..bytes.min(pattern.len())]);
        text.extend_from_slice(part);
        for mark in &mut text[start..] {
            match mark {
                b'#' => *mark = b'0' + (rng.next_u32() % 10) as u8,
                b'@' => *mark = b'A' + (rng.next_u32() % 16) as u8,
                _ => {}
            }
        }
        bytes -= part.len();
    }
}
