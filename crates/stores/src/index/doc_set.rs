//! A set of a shard's entities, at one bit for each.

use std::ops::Range;

use super::rows::DocId;

/// Some of the `nth` run of 64 doc ids.
#[derive(Clone, Copy)]
pub(super) struct DocWord {
    pub(super) nth: usize,
    pub(super) bits: u64,
}

impl DocWord {
    pub(super) fn only(entity: DocId) -> Self {
        Self { nth: (entity / 64) as usize, bits: 1 << (entity % 64) }
    }

    pub(super) fn members(self) -> impl Iterator<Item = DocId> {
        let rests = std::iter::successors(Some(self.bits), |it| Some(it & it.wrapping_sub(1)));
        let bits = rests.take_while(|rest| *rest != 0).map(u64::trailing_zeros);
        bits.map(move |bit| self.nth as DocId * 64 + DocId::from(bit))
    }
}

#[derive(Clone)]
pub(super) struct DocSet(Vec<u64>);

impl DocSet {
    pub(super) fn empty(entities: DocId) -> Self {
        Self(vec![0; entities.div_ceil(64) as usize])
    }

    /// It may also have a few doc ids that no entity has.
    pub(super) fn full(entities: DocId) -> Self {
        Self(vec![u64::MAX; entities.div_ceil(64) as usize])
    }

    pub(super) fn insert(&mut self, entity: DocId) {
        self.insert_word(DocWord::only(entity));
    }

    pub(super) fn insert_word(&mut self, DocWord { nth, bits }: DocWord) {
        self.0.get_mut(nth).into_iter().for_each(|word| *word |= bits);
    }

    /// Inserts the members of a bitmap that begins at word `first`, if they are `among` and not
    /// `except`. The compiler vectorizes this.
    pub(super) fn insert_bitmap(
        &mut self,
        first: usize,
        bitmap: impl Iterator<Item = u64>,
        among: &Self,
        except: &Self,
    ) {
        let masks = among.0[first..].iter().zip(&except.0[first..]);
        for ((word, bits), (among, except)) in self.0[first..].iter_mut().zip(bitmap).zip(masks) {
            *word |= bits & among & !except;
        }
    }

    pub(super) fn contains(&self, entity: DocId) -> bool {
        let DocWord { nth, bits } = DocWord::only(entity);
        self.word(nth) & bits != 0
    }

    pub(super) fn word(&self, nth: usize) -> u64 {
        self.0.get(nth).copied().unwrap_or(0)
    }

    /// Never false if it has one of them.
    pub(super) fn may_overlap(&self, entities: &Range<DocId>) -> bool {
        let mut words = entities.start / 64..entities.end.div_ceil(64);
        words.any(|nth| self.word(nth as usize) != 0)
    }

    pub(super) fn len(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    pub(super) fn insert_all(&mut self, others: &Self) {
        self.0.iter_mut().zip(&others.0).for_each(|(word, other)| *word |= other);
    }

    pub(super) fn remove_all(&mut self, others: &Self) {
        self.0.iter_mut().zip(&others.0).for_each(|(word, other)| *word &= !other);
    }

    /// In order.
    pub(super) fn iter_from(&self, first: DocId) -> impl Iterator<Item = DocId> {
        let words = self.0.iter().enumerate().skip((first / 64) as usize);
        let members = words.flat_map(|(nth, &bits)| DocWord { nth, bits }.members());
        members.filter(move |entity| *entity >= first)
    }
}
