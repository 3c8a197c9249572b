//! A search has each entity that matches at its position, and no other.
//!
//! To find what a search missed, the usual arrangement is turned round: the searches are indexed,
//! each by one of its terms, and every version of every entity is shown to that index once.

use std::borrow::Cow;
use std::cell::Cell;
use std::hash::BuildHasher;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use meridian_model::query::Search;
use meridian_model::{Attributes, Changes, Position, ValueRef};

use crate::findings::{BreachCollector, breach};
use crate::rebuild::log::{EntityHistory, RebuiltLog};
use crate::rebuild::timeline::WHOLE;
use crate::record::{Frame, FrameOffset, RecordedPage};
use crate::rules;

/// The hash of a word, or of an attribute with its value. It finds candidates, and decides nothing.
type TermHash = u64;

/// This partition's part of one search, from its first page as far as it was followed.
struct SearchChain<'r> {
    offset: FrameOffset,
    at: Position,
    search: Search,
    words: Vec<String>,
    /// See [`for_each_word`].
    has_known_words: bool,
    terms: Vec<TermHash>,
    /// Sorted.
    hits: Vec<&'r str>,
    /// It was followed to its end. Hits come in the index's own order, so one that was not
    /// followed that far can have missed nothing yet.
    whole: bool,
    in_doubt: Cell<bool>,
}

pub(crate) fn check(log: &RebuiltLog<'_>, offsets: &[FrameOffset], findings: &BreachCollector) {
    let attributes = log.setup.attributes;
    let chains =
        Vec::from_iter(offsets.iter().map(|offset| SearchChain::of(&log.record.frame(*offset))));
    chains.iter().for_each(|chain| chain.check_hits(log, attributes, findings));
    let index = SearchIndex::of(&chains, attributes, log);
    if !index.positions.is_empty() {
        let mut terms = Vec::new();
        log.for_each_entity(|entity| index.show(entity, &mut terms, findings));
    }
    for chain in &chains {
        findings.note_certainty(!chain.in_doubt.get(), |tally| &mut tally.searches);
    }
}

impl<'r> SearchChain<'r> {
    fn of(frame: &Frame<'r>) -> Self {
        let (page, search, hits): (RecordedPage<'_>, Search, _) = { frame.body }.take();
        let mut words = Vec::new();
        let has_known_words = for_each_word(&search.text, |word| words.push(word.to_owned()));
        let values = search.equals.iter().map(|(name, value)| value_term(name, value.as_ref()));
        let terms = values.chain(words.iter().map(|word| word_term(word))).collect();
        let start_is_known = page.token.is_none();
        Self {
            offset: frame.offset,
            at: frame.position().expect("it was answered"),
            search,
            words,
            has_known_words,
            terms,
            hits,
            whole: start_is_known && page.next.is_none(),
            in_doubt: Cell::new(!start_is_known || !has_known_words),
        }
    }

    fn check_hits(
        &self,
        log: &RebuiltLog<'_>,
        attributes: &Attributes,
        findings: &BreachCollector,
    ) {
        for key in &self.hits {
            if self.matches(&log.entity(key), attributes) == Some(false) {
                breach!(findings, StaleHit, [self.offset], "{key} does not match");
            }
        }
    }

    /// `None`, and the search is marked, if that depends on a write in doubt.
    fn matches(&self, entity: &EntityHistory<'_>, attributes: &Attributes) -> Option<bool> {
        if !rules::is_inside(&self.search.key_scope, entity.key) {
            return Some(false);
        }
        let mut sure = self.has_known_words;
        for (name, wanted) in &self.search.equals {
            if !entity.is_sure(name, self.at) {
                sure = false;
            } else if !entity
                .cell(name, self.at)
                .1
                .is_some_and(|it| rules::equals(it, wanted.as_ref()))
            {
                return Some(false);
            }
        }
        let (mut missing, mut text_is_sure) = (Vec::from_iter(&self.words), true);
        for name in &attributes.text {
            if !entity.is_sure(name, self.at) {
                text_is_sure = false;
            } else if let Some(ValueRef::String(text)) = entity.cell(name, self.at).1 {
                text_is_sure &=
                    for_each_word(text, |word| missing.retain(|wanted| *wanted != word));
            }
        }
        match missing.is_empty() {
            true if sure => Some(true),
            false if text_is_sure => Some(false),
            _ => {
                self.in_doubt.set(true);
                None
            }
        }
    }
}

/// The searches that were followed to their ends.
struct SearchIndex<'a> {
    /// Each search is under the term that the fewest others share, which is likely to be rare.
    by_term: HashMap<TermHash, Vec<IndexedSearch<'a>>>,
    /// Sorted.
    positions: Vec<Position>,
    attributes: &'a Attributes,
    /// The attributes whose writes can change what matches.
    searchable: Vec<Searchable<'a>>,
}

/// With enough of its search that most entities are ruled out without loading it.
struct IndexedSearch<'a> {
    at: Position,
    signature: u64,
    chain: &'a SearchChain<'a>,
}

struct Searchable<'a> {
    name: &'a str,
    by_value: bool,
    by_words: bool,
}

/// A bit for each term. Whatever has all of a search's terms has all the bits of its signature.
fn signature(terms: &[TermHash]) -> u64 {
    terms.iter().fold(0, |bits, term| bits | 1 << (term % 64))
}

impl<'a> SearchIndex<'a> {
    fn of(chains: &'a [SearchChain<'a>], attributes: &'a Attributes, log: &RebuiltLog<'_>) -> Self {
        let names = attributes.indexed.union(&attributes.text).map(|name| name.as_str());
        let searchable = Vec::from_iter(names.chain([WHOLE]).map(|name| Searchable {
            name,
            by_value: attributes.indexed.contains(name),
            by_words: attributes.text.contains(name),
        }));
        let whole = || chains.iter().filter(|chain| chain.whole);
        let mut uses = HashMap::<TermHash, usize>::default();
        whole()
            .flat_map(|chain| &chain.terms)
            .for_each(|term| *uses.entry(*term).or_default() += 1);
        let mut by_term = HashMap::<TermHash, Vec<_>>::default();
        // A write with no known target could make any entity match, even one that is in no list.
        let untargeted =
            searchable.iter().filter_map(|it| log.timelines.anywhere.unplaced(it.name));
        let untargeted =
            untargeted.map(|unplaced| log.coverage.reach_everywhere(unplaced.after)).min();
        for chain in whole() {
            let rarest = chain.terms.iter().min_by_key(|term| uses[term]);
            if let Some(term) = rarest {
                let filed =
                    IndexedSearch { at: chain.at, signature: signature(&chain.terms), chain };
                by_term.entry(*term).or_default().push(filed);
            }
            chain.in_doubt.update(|it| it || untargeted.is_some_and(|after| after < chain.at));
        }
        by_term.values_mut().for_each(|list| list.sort_by_key(|filed| filed.at));
        let mut positions: Vec<Position> = whole().map(|chain| chain.at).collect();
        positions.sort_unstable();
        Self { by_term, positions, attributes, searchable }
    }

    /// Reports each search that lacks the entity although it matched. `terms` is only room to work.
    fn show(
        &self,
        entity: &EntityHistory<'_>,
        terms: &mut Vec<TermHash>,
        findings: &BreachCollector,
    ) {
        let doubtful = self.terms_in_doubt(entity);
        let mut later = &self.positions[..];
        while let Some(&from) = later.first() {
            // The entity looks the same to all searches from here until its next version.
            let until = self.searchable.iter().filter_map(|attribute| {
                let versions = entity.versions(attribute.name);
                versions.get(versions.partition_point(|version| *version <= from)).copied()
            });
            let until = until.min().unwrap_or(Position(u64::MAX)).max(from.next());
            later = &later[later.partition_point(|at| *at < until).max(1)..];
            let Some(doubtful) = &doubtful else {
                (self.by_term.values().flat_map(|list| between(list, from, until)))
                    .for_each(|filed| self.check_candidate(filed.chain, entity, findings));
                continue;
            };
            terms.clone_from(doubtful);
            self.add_terms_at(entity, from, terms);
            terms.sort_unstable();
            terms.dedup();
            let (lacking, has) = (!signature(terms), |term| terms.binary_search(term).is_ok());
            for list in terms.iter().filter_map(|term| self.by_term.get(term)) {
                (between(list, from, until).filter(|filed| filed.signature & lacking == 0))
                    .filter(|filed| filed.chain.terms.iter().all(has))
                    .for_each(|filed| self.check_candidate(filed.chain, entity, findings));
            }
        }
    }

    fn add_terms_at(&self, entity: &EntityHistory<'_>, at: Position, terms: &mut Vec<TermHash>) {
        // Most entities are as they were imported, and then one pass finds every attribute.
        if entity.changes().first().is_none_or(|first| first.position > at) {
            for (name, value) in entity.imported().into_iter().flat_map(Changes::iter) {
                let attribute = self.searchable.iter().find(|it| it.name == name);
                attribute.into_iter().for_each(|it| it.add_terms(value, terms));
            }
        } else {
            for attribute in self.searchable.iter().filter(|it| it.name != WHOLE) {
                attribute.add_terms(entity.cell(attribute.name, at).1, terms);
            }
        }
    }

    fn check_candidate(
        &self,
        chain: &SearchChain<'_>,
        entity: &EntityHistory<'_>,
        findings: &BreachCollector,
    ) {
        if chain.hits.binary_search(&entity.key).is_err()
            && chain.matches(entity, self.attributes) == Some(true)
        {
            breach!(findings, MissingHit, [chain.offset], "{} matches too", entity.key);
        }
    }

    /// The terms that writes in doubt could give the entity; `None` if that could be any.
    fn terms_in_doubt(&self, entity: &EntityHistory<'_>) -> Option<Vec<TermHash>> {
        let mut terms = Vec::new();
        let end = self.positions[self.positions.len() - 1];
        for attribute in &self.searchable {
            for unplaced in entity.unplaced_in(attribute.name, Position::ZERO, end) {
                unplaced.values()?.for_each(|value| attribute.add_terms(Some(value), &mut terms));
            }
        }
        Some(terms)
    }
}

fn between<'l, 'a>(
    list: &'l [IndexedSearch<'a>],
    from: Position,
    until: Position,
) -> impl Iterator<Item = &'l IndexedSearch<'a>> {
    let later = &list[list.partition_point(|filed| filed.at < from)..];
    later.iter().take_while(move |filed| filed.at < until)
}

impl Searchable<'_> {
    fn add_terms(&self, value: Option<ValueRef<'_>>, terms: &mut Vec<TermHash>) {
        let Some(value) = value else { return };
        if self.by_value {
            terms.push(value_term(self.name, value));
        }
        if let ValueRef::String(text) = value
            && self.by_words
        {
            for_each_word(text, |word| terms.push(word_term(word)));
        }
    }
}

/// The letters outside ASCII that are modelled, after what they count as.
const ACCENTED: [(&str, &str); 9] = [
    ("a", "àáâãäåÀÁÂÃÄÅ"),
    ("c", "çÇ"),
    ("e", "èéêëÈÉÊË"),
    ("i", "ìíîïÌÍÎÏ"),
    ("n", "ñÑ"),
    ("o", "òóôõöøÒÓÔÕÖØ"),
    ("ss", "ß"),
    ("u", "ùúûüÙÚÛÜ"),
    ("y", "ýÿÝ"),
];

/// A word is a longest run of letters and digits, in lower case and without accents. If `text` has
/// a character that is not modelled, it visits nothing and returns false.
pub(crate) fn for_each_word(text: &str, mut visit: impl FnMut(&str)) -> bool {
    let mut text = Cow::Borrowed(text);
    if !text.is_ascii() {
        for (plain, letters) in ACCENTED {
            text = text.replace(|it: char| letters.contains(it), plain).into();
        }
        if !text.is_ascii() {
            return false;
        }
    }
    for word in text.split(|it: char| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty()) {
        if word.bytes().any(|it| it.is_ascii_uppercase()) {
            visit(&word.to_ascii_lowercase());
        } else {
            visit(word);
        }
    }
    true
}

fn word_term(word: &str) -> TermHash {
    FixedState::default().hash_one(word)
}

fn value_term(name: &str, value: ValueRef<'_>) -> TermHash {
    let hasher = FixedState::default();
    match value {
        ValueRef::String(text) => hasher.hash_one((name, text)),
        ValueRef::Bytes(bytes) => hasher.hash_one((name, bytes)),
        ValueRef::Integer(number) => hasher.hash_one((name, number)),
        ValueRef::Float(number) => hasher.hash_one((name, number as i64)),
        ValueRef::Boolean(flag) => hasher.hash_one((name, flag)),
    }
}
