//! The term dictionary of the recent changes, with each term's postings.
//!
//! Other work evicts it from the CPU caches between batches, so finding a term takes three cache
//! misses: the hash table, the entry, and the term's bytes. In series, those were the largest cost
//! of a write. So a batch's terms are looked up together, one step at a time, and the misses
//! overlap.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::hint::black_box;
use std::ops::Range;

use indexmap::IndexMap;
use indexmap::map::RawEntryApiV1;

use super::rows::ShortDocId;
use crate::Term;

/// A term's memory beyond its bytes: half here, and half while it is being flushed.
const TERM_BYTES: usize = 256;

/// Pending postings are inserted once their terms take this much, which is more than a usual batch.
const PENDING_BYTES: usize = 64 << 10;

/// A change's sequence number. It may wrap, since far fewer than 2^31 changes are ever held.
pub(super) type ChangeNumber = u32;

/// Records that a change gave its entity some term.
#[derive(Clone, Copy)]
pub(super) struct Posting {
    pub(super) entity: ShortDocId,
    pub(super) change: ChangeNumber,
}

/// A term's postings, in the order of their changes.
pub(super) type Postings = VecDeque<Posting>;

#[derive(Default)]
pub(super) struct Lexicon {
    /// Their order does not depend on the hasher's seed.
    terms: IndexMap<Box<[u8]>, Postings, foldhash::fast::RandomState>,
    bytes: usize,
    /// The postings that are not inserted yet, each with its term's hash and range in `term_bytes`.
    pending: Vec<(Posting, u64, Range<usize>)>,
    term_bytes: Vec<u8>,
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

    /// A term keeps its index until `prune`, which may lower it.
    pub(super) fn nth(&self, nth: usize) -> Option<(&[u8], &Postings)> {
        self.terms.get_index(nth).map(|(term, postings)| (&**term, postings))
    }

    /// Takes effect by the next [`Self::insert_pending`]. A change may give the same term twice.
    pub(super) fn add(&mut self, term: &Term, posting: Posting) {
        let (start, hash) = (self.term_bytes.len(), self.terms.hasher().hash_one(term.as_bytes()));
        self.term_bytes.extend_from_slice(term.as_bytes());
        self.pending.push((posting, hash, start..self.term_bytes.len()));
        if self.term_bytes.len() >= PENDING_BYTES {
            self.insert_pending();
        }
    }

    pub(super) fn insert_pending(&mut self) {
        let Self { terms, bytes, pending, term_bytes } = self;
        let guess =
            |(_, hash, _): &(_, u64, _)| terms.raw_entry_v1().index_from_hash(*hash, |_| true);
        let guesses: Vec<Option<usize>> = pending.iter().map(guess).collect();
        let entries = guesses.iter().filter_map(|guess| terms.get_index((*guess)?));
        black_box(entries.fold(0, |sum, (term, postings)| {
            let ends = [term.first(), term.last()].map(|byte| byte.copied().unwrap_or(0));
            sum ^ u32::from(ends[0] ^ ends[1]) ^ postings.back().map_or(0, |last| last.change)
        }));
        for ((posting, _, range), guess) in pending.drain(..).zip(guesses) {
            let term = &term_bytes[range];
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
        term_bytes.clear();
    }

    /// Drops one term's leading postings that are `forgotten`. If none is left, the last term takes
    /// its place.
    pub(super) fn prune(&mut self, nth: usize, forgotten: impl Fn(&Posting) -> bool) {
        let Some((term, postings)) = self.terms.get_index_mut(nth) else { return };
        let count = postings.drain(..postings.partition_point(forgotten)).len();
        postings.shrink_to(2 * postings.len());
        self.bytes -= count * size_of::<Posting>();
        if postings.is_empty() {
            self.bytes -= TERM_BYTES + term.len();
            self.terms.swap_remove_index(nth);
        }
    }
}
