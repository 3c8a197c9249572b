//! The terms of the recent changes, each with its postings.
//!
//! Between two batches other work empties the processor's caches, so finding a term misses them
//! three times: in the table, in its entry, and in its spelling. One after another, those misses
//! were the largest cost of a write. So a batch's terms are found together, a step at a time.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Range;

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;

use super::rows::DocId;
use crate::Term;

/// What a term takes beside its bytes: half of it here, and half while it is being settled.
const TERM_BYTES: usize = 256;

/// Postings are filed once their terms take this much. It is more than a usual batch has.
const NOTED_BYTES: usize = 64 << 10;

/// A change's number. It wraps, since far fewer than 2^31 are ever held.
pub(super) type ChangeNumber = u32;

/// Says that a change gave its entity some term.
#[derive(Clone, Copy)]
pub(super) struct Posting {
    pub(super) entity: DocId,
    pub(super) change: ChangeNumber,
}

/// A term's postings, in the order of their changes.
pub(super) type Postings = VecDeque<Posting>;

#[derive(Default)]
pub(super) struct Lexicon {
    /// In order of first use, whatever the hasher's seed.
    terms: IndexMap<Box<[u8]>, Postings, foldhash::fast::RandomState>,
    bytes: usize,
    /// The postings that are not filed yet, each with its term's hash and place in `spellings`.
    noted: Vec<(Posting, u64, Range<usize>)>,
    spellings: Vec<u8>,
}

impl Lexicon {
    /// Roughly the memory it takes.
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn get(&self, term: &Term) -> Option<&Postings> {
        self.terms.get(term.as_bytes())
    }

    pub(super) fn len(&self) -> usize {
        self.terms.len()
    }

    /// A term keeps its place until `tidy`, which may give it an earlier one.
    pub(super) fn nth(&self, nth: usize) -> Option<(&[u8], &Postings)> {
        self.terms.get_index(nth).map(|(term, postings)| (&**term, postings))
    }

    /// It counts from the next [`Lexicon::file`], if not sooner. A change may give the same term twice.
    pub(super) fn note(&mut self, term: &Term, posting: Posting) {
        let (start, hash) = (self.spellings.len(), self.terms.hasher().hash_one(term.as_bytes()));
        self.spellings.extend_from_slice(term.as_bytes());
        self.noted.push((posting, hash, start..self.spellings.len()));
        if self.spellings.len() >= NOTED_BYTES {
            self.file();
        }
    }

    pub(super) fn file(&mut self) {
        let Self { terms, bytes, noted, spellings } = self;
        let guess =
            |(_, hash, _): &(_, u64, _)| terms.raw_entry_v1().index_from_hash(*hash, |_| true);
        let guesses: Vec<Option<usize>> = noted.iter().map(guess).collect();
        let entries = guesses.iter().filter_map(|guess| terms.get_index((*guess)?));
        black_box(entries.fold(0, |sum, (term, postings)| {
            let ends = [term.first(), term.last()].map(|byte| byte.copied().unwrap_or(0));
            sum ^ u32::from(ends[0] ^ ends[1]) ^ postings.back().map_or(0, |last| last.change)
        }));
        for ((posting, _, place), guess) in noted.drain(..).zip(guesses) {
            let term = &spellings[place];
            let is_right =
                |guess: &usize| terms.get_index(*guess).is_some_and(|it| **it.0 == *term);
            let number = guess.filter(is_right).or_else(|| terms.get_index_of(term));
            let number = number.unwrap_or_else(|| {
                *bytes += TERM_BYTES + term.len();
                terms.insert_full(term.into(), Postings::new()).0
            });
            let postings = &mut terms[number];
            if postings.back().is_none_or(|last| last.change != posting.change) {
                postings.push_back(posting);
                *bytes += size_of::<Posting>();
            }
        }
        spellings.clear();
    }

    /// Drops each term's first postings, as far as they are `forgotten`.
    pub(super) fn tidy(&mut self, forgotten: impl Fn(&Posting) -> bool) {
        self.terms.retain(|_, postings| {
            postings.drain(..postings.partition_point(&forgotten));
            postings.shrink_to(2 * postings.len());
            !postings.is_empty()
        });
        let bytes = |(term, postings): (&[u8], &Postings)| {
            TERM_BYTES + term.len() + postings.len() * size_of::<Posting>()
        };
        self.bytes = (0..).map_while(|nth| self.nth(nth)).map(bytes).sum();
    }
}
