//! The one definition of an entity's search terms. The index stores terms, and the key-value store
//! recomputes them so that the two can be compared.

use std::collections::BTreeSet;

use meridian_model::query::words;
use meridian_model::{Attributes, ValueRef, codec};

/// An exact value of an `indexed` attribute, or a word of any `text` attribute.
///
/// No term's bytes are a prefix of another's. They can be as long as a value.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Term(Vec<u8>);

/// Which kinds of term an attribute gives.
#[derive(Clone, Copy)]
pub(crate) struct TermKinds {
    exact: bool,
    words: bool,
}

impl TermKinds {
    pub(crate) fn of(attributes: &Attributes, name: &str) -> Self {
        Self { exact: attributes.is_indexed(name), words: attributes.is_text(name) }
    }
}

impl Term {
    const EXACT: u8 = 0;
    const WORD: u8 = 1;

    pub fn exact(attribute: &str, value: ValueRef<'_>) -> Self {
        Self::default().set_exact(attribute, value).clone()
    }

    /// `word` must come from [`words`].
    pub fn word(word: &str) -> Self {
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
        let (ValueRef::String(text), true) = (value, uses.words) else { return };
        if !text.is_ascii() {
            return words(text).for_each(|word| visit(self.set_word(&word)));
        }
        let runs = text.as_bytes().split(|byte| !byte.is_ascii_alphanumeric());
        for word in runs.filter(|run| !run.is_empty()) {
            self.0.clear();
            codec::encode_into(&(Self::WORD, word.len()), &mut self.0);
            self.0.extend(word.iter().map(u8::to_ascii_lowercase));
            visit(self);
        }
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
        // The two zeroes are equal, so they must be one term.
        let value = if value == ValueRef::Float(0.0) { ValueRef::Float(0.0) } else { value };
        self.0.clear();
        codec::encode_into(&(Self::EXACT, attribute, value), &mut self.0);
        self
    }

    fn set_word(&mut self, word: &str) -> &Self {
        self.0.clear();
        codec::encode_into(&(Self::WORD, word), &mut self.0);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ascii_text_gives_the_words_that_any_text_would() {
        let every_byte: String = (0..128).flat_map(|byte| [byte as u8 as char, 'Q']).collect();
        for text in [&every_byte, &"Ab".repeat(100), " a  B ", ""] {
            let (uses, mut found) = (TermKinds { exact: false, words: true }, Vec::new());
            Term::default().visit(uses, "", ValueRef::String(text), |it| found.push(it.clone()));
            assert_eq!(found, Vec::from_iter(words(text).map(|word| Term::word(&word))));
        }
    }
}
