//! Brings a transaction's inputs from its pre-read up to just before its own position.
//!
//! The certifier and the screens each find some of the writes since the pre-read, in no common order.
//! The last one that cannot lose hides all before it. Those with an `as_of` that follow it are then
//! applied in log order.

use meridian_model::{Marked, Position, ValueRef};
use meridian_protocol::flat::Rows;
use meridian_protocol::planted::Bug;

use crate::recent::FoundWrite;

pub(crate) struct CurrentInputs<'a> {
    /// Each input, as the last write that could not lose left it; with position 0, as the pre-read has it.
    settled: Rows<(Position, Marked<ValueRef<'a>>)>,
    /// The writes that may lose, each with its input's index.
    contenders: Vec<(usize, FoundWrite<'a>)>,
}

impl<'a> CurrentInputs<'a> {
    #[inline]
    pub(crate) fn new(pre_read: &[Marked<ValueRef<'a>>]) -> Self {
        let known = |&Marked { value, mark }: &Marked<_>| {
            (
                Position::ZERO,
                Marked { value, mark: mark.filter(|_| !Bug::IgnorePreReadMarks.is_planted()) },
            )
        };
        Self { settled: pre_read.iter().map(known).collect(), contenders: Vec::new() }
    }

    pub(crate) fn add(&mut self, input: usize, write: FoundWrite<'a>) {
        let FoundWrite { position, value, precedence, .. } = write;
        if precedence.may_lose() {
            self.contenders.push((input, write));
        } else if position > self.settled[input].0 {
            self.settled[input] = (position, Marked { value, mark: precedence.mark() });
        }
    }

    #[inline]
    pub(crate) fn into_values(mut self) -> Rows<Option<ValueRef<'a>>> {
        self.contenders.sort_unstable_by_key(|(_, write)| write.position);
        for (input, FoundWrite { position, value, precedence, .. }) in self.contenders {
            let (settled_at, current) = &mut self.settled[input];
            if position > *settled_at && precedence.replaces(current.mark) {
                *current = Marked { value, mark: precedence.mark() };
            }
        }
        self.settled.iter().map(|(_, input)| input.value).collect()
    }
}
