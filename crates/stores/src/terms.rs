//! The one definition of an entity's search terms. The index stores terms, and the key-value store
//! recomputes them so that the two can be compared.

use std::collections::BTreeSet;

use meridian_model::query::SortKey;
use meridian_model::{Attributes, Format, FormatRegistry, StoreKind, ValueRef, codec, words};

/// An exact value of an `indexed` attribute, a word of any `text` attribute, or the sort key of an
/// `ordered` attribute.
///
/// Its bytes can be as long as a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(Vec<u8>);

/// Which kinds of term an attribute gives.
#[derive(Clone, Copy)]
pub(crate) struct TermKinds {
    exact: bool,
    words: bool,
    pub(crate) ordered: bool,
}

/// The first byte of an `ordered` attribute's term. A hash of the attribute's name follows, and then
/// a sort key.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OrderedTerm {
    Short = 2,
    /// Too long to share a page with its neighbours' values.
    Long,
    /// The start of a `Long`, which stands in for it among those.
    Cut,
}

impl OrderedTerm {
    const HEAD_BYTES: usize = 5;
    const SHORT_BYTES: usize = 256;
    /// How much of the sort key a `Cut` has.
    pub(crate) const CUT_BYTES: usize = 32;

    /// With its sort key. `None` for any other kind of term.
    #[inline]
    pub(crate) fn parse(term: &[u8]) -> Option<(Self, &[u8])> {
        let first = *term.first()?;
        let kind =
            [Self::Short, Self::Long, Self::Cut].into_iter().find(|it| *it as u8 == first)?;
        Some((kind, term.get(Self::HEAD_BYTES..)?))
    }

    /// The `Cut` of a term, if that is `Long`.
    pub(crate) fn cut(term: &[u8]) -> Option<Vec<u8>> {
        (term[0] == Self::Long as u8)
            .then(|| [&[Self::Cut as u8], &term[1..Self::HEAD_BYTES + Self::CUT_BYTES]].concat())
    }
}

impl TermKinds {
    const WORDS: Self = Self { exact: false, words: true, ordered: false };

    pub(crate) fn of(attributes: &Attributes, name: &str) -> Self {
        Self {
            exact: attributes.is_indexed(name),
            words: attributes.is_text(name),
            ordered: attributes.is_ordered(name),
        }
    }
}

impl Term {
    const EXACT: u8 = 0;
    const WORD: u8 = 1;

    pub fn exact(attribute: &str, value: ValueRef<'_>) -> Self {
        Self::default().set_exact(attribute, value).clone()
    }

    /// `word` must come from [`words`].
    pub(crate) fn word(word: &str) -> Self {
        Self::default().set_word(word).clone()
    }

    /// Visits each term of one attribute, using `self` as the buffer. Terms may repeat.
    pub(crate) fn visit(
        &mut self,
        uses: TermKinds,
        name: &str,
        value: ValueRef<'_>,
        mut visit: impl FnMut(&Self),
    ) {
        if uses.exact {
            visit(self.set_exact(name, value));
        }
        if uses.ordered {
            visit(self.set_ordered(name, value));
            OrderedTerm::cut(&self.0).into_iter().for_each(|cut| visit(&Self(cut)));
        }
        let (ValueRef::String(text), true) = (value, uses.words) else { return };
        // ASCII punctuation ends a word in any text, so only some pieces need Unicode's tables.
        for piece in text.as_bytes().split(|it| it.is_ascii() && !it.is_ascii_alphanumeric()) {
            if !piece.is_ascii() {
                let piece = str::from_utf8(piece).expect("it was cut at ASCII characters");
                words::visit_indexed(piece, |word| visit(self.set_word(word)));
            } else if !piece.is_empty() {
                self.0.clear();
                codec::encode_into(&(Self::WORD, piece.len()), &mut self.0);
                self.0.extend(piece.iter().map(u8::to_ascii_lowercase));
                visit(self);
            }
        }
    }

    /// The words that a search for `text` asks for.
    pub(crate) fn wanted(text: &str) -> Vec<Self> {
        if !text.is_ascii() {
            return words::wanted(text).iter().map(|word| Self::word(word)).collect();
        }
        let mut terms = Vec::new();
        Self::default()
            .visit(TermKinds::WORDS, "", ValueRef::String(text), |it| terms.push(it.clone()));
        terms
    }

    /// The terms of an entity that has these attributes.
    pub fn of_entity<'a>(
        attributes: &Attributes,
        present: impl IntoIterator<Item = (&'a str, ValueRef<'a>)>,
    ) -> BTreeSet<Self> {
        let (mut term, mut terms) = (Self::default(), BTreeSet::new());
        for (name, value) in present {
            let kinds = TermKinds::of(attributes, name);
            term.visit(kinds, name, value, |term| _ = terms.insert(term.clone()));
        }
        terms
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    fn set_exact(&mut self, attribute: &str, value: ValueRef<'_>) -> &Self {
        // Numbers that are equal must be one term.
        let value = match value {
            ValueRef::Float(float) if float.fract() == 0.0 => {
                i64::try_from(float as i128).map_or(value, ValueRef::Integer)
            }
            _ => value,
        };
        self.0.clear();
        codec::encode_into(&(Self::EXACT, attribute, value), &mut self.0);
        self
    }

    fn set_ordered(&mut self, attribute: &str, value: ValueRef<'_>) -> &Self {
        self.0.clear();
        self.0.push(OrderedTerm::Short as u8);
        self.0.extend((codec::hash(attribute.as_bytes()) as u32).to_le_bytes());
        SortKey::append(value, &mut self.0);
        if self.0.len() > OrderedTerm::SHORT_BYTES {
            self.0[0] = OrderedTerm::Long as u8;
        }
        self
    }

    fn set_word(&mut self, word: &str) -> &Self {
        self.0.clear();
        codec::encode_into(&(Self::WORD, word), &mut self.0);
        self
    }
}

/// Holds the `index` format to its terms, and so to the Unicode tables that words are made with.
pub(crate) fn describe_format(formats: &mut impl FormatRegistry) {
    let format = Format::Store(StoreKind::Index);
    for number in [-0.0, 20.0, 0.5, 1e19] {
        let term = Term::exact("n", ValueRef::Float(number));
        formats.sample(format, &format!("term of {number:?}"), term.as_bytes());
    }
    let long = "x".repeat(OrderedTerm::SHORT_BYTES);
    let ordered = TermKinds { exact: false, words: false, ordered: true };
    let mut terms = Vec::new();
    for value in [
        ValueRef::Integer(i64::MAX),
        ValueRef::Float(-0.5),
        ValueRef::String(&long),
        ValueRef::Boolean(true),
        ValueRef::Bytes(b"b"),
    ] {
        Term::default().visit(ordered, "n", value, |term| terms.extend(term.as_bytes()));
    }
    formats.sample(format, "hash of ordered terms", &codec::hash(&terms).to_le_bytes());
    // The other planes are empty, or for private use.
    let characters = ('\0'..='\u{3ffff}').chain('\u{e0000}'..='\u{e0fff}');
    let mut terms = Vec::new();
    for it in characters {
        let text = format!("a{it}b {it}{it}{it}\u{301} 海{it}");
        let keep = |term: &Term| terms.extend(term.as_bytes());
        Term::default().visit(TermKinds::WORDS, "", ValueRef::String(&text), keep);
    }
    let hash = codec::fingerprint::<[u8]>(&terms);
    formats.sample(format, "hash of every character's words", &hash.to_le_bytes());
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_fast_path_gives_the_words_of_the_general_one(
            text in "[\\x00-\\x7f]{0,300}|([\\x00-\\x7f]|[é海カก\u{301}\u{338}\u{200d}]|\\PC){0,30}",
        ) {
            let (mut fast, mut general) = (Vec::new(), Vec::new());
            let value = ValueRef::String(&text);
            Term::default().visit(TermKinds::WORDS, "", value, |it| fast.push(it.clone()));
            words::visit_indexed(&text, |word| general.push(Term::word(word)));
            prop_assert_eq!(fast, general);
            let wanted = Vec::from_iter(words::wanted(&text).iter().map(|word| Term::word(word)));
            prop_assert_eq!(Term::wanted(&text), wanted);
        }
    }

    #[test]
    fn a_long_word_has_the_same_term_on_either_path() {
        assert_eq!(Term::wanted(&"Ab".repeat(100)), Term::wanted(&"Áb".repeat(100)));
    }

    #[test]
    fn a_float_has_the_term_of_an_integer_only_if_they_are_exactly_equal() {
        let is_same = |integer, float| {
            let [a, b] = [ValueRef::Integer(integer), ValueRef::Float(float)];
            Term::exact("n", a) == Term::exact("n", b)
        };
        let (two_to_53, two_to_63) = (9_007_199_254_740_992.0, 9_223_372_036_854_775_808.0);
        assert!(is_same(20, 20.0) && is_same(0, 0.0) && is_same(0, -0.0));
        assert!(is_same(1 << 53, two_to_53) && is_same(i64::MIN, -two_to_63));
        assert!(!is_same((1 << 53) + 1, two_to_53) && !is_same(i64::MAX, two_to_63));
        assert!(!is_same(20, 20.5) && !is_same(0, f64::MIN_POSITIVE) && !is_same(i64::MIN, -1e300));
        let huge = |float| Term::exact("n", ValueRef::Float(float));
        assert_ne!(huge(1e300), huge(2e300));
    }

    #[test]
    fn an_exact_string_is_not_folded() {
        let exact = |text| Term::exact("port", ValueRef::String(text));
        for other in ["göteborg", "Goteborg", "Go\u{308}teborg"] {
            assert_ne!(exact("Göteborg"), exact(other));
        }
    }
}
