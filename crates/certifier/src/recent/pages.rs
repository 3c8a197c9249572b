//! A queue whose items keep their numbers, and which never stalls the thread to copy them as it
//! grows.

use std::collections::VecDeque;

const PAGE: usize = 512;

/// Items are numbered from 1. A number may refer to an item that has been forgotten.
pub(super) type Number = u64;

#[derive(Debug)]
pub(super) struct Pages<T> {
    /// All but the last are full.
    pages: VecDeque<Vec<T>>,
    /// The items before the first page, and the last item forgotten.
    dropped: Number,
    forgotten: Number,
    last: Number,
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { pages: VecDeque::new(), dropped: 0, forgotten: 0, last: 0 }
    }
}

impl<T> Pages<T> {
    pub(super) fn forgotten(&self) -> Number {
        self.forgotten
    }

    pub(super) fn last(&self) -> Number {
        self.last
    }

    pub(super) fn get(&self, number: Number) -> Option<&T> {
        #[cfg(test)]
        super::tests::count_step();
        let at = (number > self.forgotten).then(|| (number - self.dropped - 1) as usize)?;
        self.pages.get(at / PAGE)?.get(at % PAGE)
    }

    pub(super) fn push(&mut self, item: T) -> Number {
        if self.pages.back().is_none_or(|page| page.len() == PAGE) {
            self.pages.push_back(Vec::with_capacity(PAGE));
        }
        self.pages.back_mut().expect("it has room").push(item);
        self.last += 1;
        self.last
    }

    pub(super) fn forget_through(&mut self, number: Number) {
        self.forgotten = number.clamp(self.forgotten, self.last);
        while self.forgotten - self.dropped >= PAGE as u64 {
            self.pages.pop_front();
            self.dropped += PAGE as u64;
        }
    }

    /// The last item that is forgotten or early, where no early item follows one that is not.
    pub(super) fn last_where(&self, is_early: impl Fn(&T) -> bool) -> Number {
        let (mut low, mut high) = (self.forgotten, self.last);
        while low < high {
            let middle = high - (high - low) / 2;
            if self.get(middle).is_some_and(&is_early) { low = middle } else { high = middle - 1 }
        }
        low
    }
}
