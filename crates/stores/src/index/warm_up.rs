//! Reads the ordered columns after a start or an import, beside the applies, to learn what is kept
//! in memory only: sketches, spans and least keys. Until then searches are right, but read more.

use std::sync::Arc;

use super::key_page::KeyReader;
use super::rows::{ColumnId, DocId, RowTable, Zone};
use super::sketch::SketchBuilder;
use super::spans::Span;
use super::{Index, page};
use crate::terms::OrderedTerm;
use crate::{Result, lock, read, write};

/// One step reads this many blocks, in a few milliseconds.
const STEP_BLOCKS: usize = 128;

/// A pass over one column of one zone. It must be dropped if the pages change.
pub(super) struct WarmUp {
    zone: Zone,
    column: ColumnId,
    /// The pages that are left, in order, each with its block's first doc id.
    blocks: Vec<(u64, DocId)>,
    builder: SketchBuilder,
}

impl Index {
    pub(super) fn next_unsketched(&self) -> Option<(Zone, ColumnId)> {
        self.columns.ordered().find_map(|column| {
            let shared = read(&self.shared);
            let mut all = (0..self.layout.zones(shared.entities)).map(|zone| (zone, column));
            all.find(|it| !shared.sketches.contains_key(it))
        })
    }

    /// Does nothing during a flush, which makes sketches itself.
    pub(super) fn step_warm_up(&self) -> Result<()> {
        let (flush, mut slot) = (lock(&self.flush), lock(&self.warm_up));
        if flush.is_some() {
            return Ok(());
        }
        let Some(mut pass) = slot.take().or_else(|| self.begin_warm_up()) else { return Ok(()) };
        for (number, block) in pass.blocks.split_off(pass.blocks.len().saturating_sub(STEP_BLOCKS))
        {
            self.warm_block(&mut pass, number, block)?;
        }
        if pass.blocks.is_empty() {
            let sketch = Arc::new(pass.builder.finish());
            write(&self.shared).sketches.insert((pass.zone, pass.column), sketch);
        } else {
            *slot = Some(pass);
        }
        Ok(())
    }

    fn begin_warm_up(&self) -> Option<WarmUp> {
        let (layout, (zone, column)) = (self.layout, self.next_unsketched()?);
        let page = |first| layout.ordered_page(OrderedTerm::Short, column, layout.split(first).1);
        let blocks = layout.blocks(zone, read(&self.shared).entities);
        let mut blocks = Vec::from_iter(blocks.map(|block| (page(block.start), block.start)));
        blocks.sort_unstable();
        Some(WarmUp { zone, column, blocks, builder: SketchBuilder::new(layout) })
    }

    fn warm_block(&self, pass: &mut WarmUp, number: u64, first: DocId) -> Result<()> {
        let row = self.engine.get(&RowTable::Pages.key(pass.zone, number))?;
        let Some(row) = row else { return Ok(()) };
        let (lists, mut offsets) = (page::read(&row)?, Vec::new());
        for list in lists.iter().filter(|list| list.column == pass.column) {
            offsets.clear();
            list.unpack_into(&mut offsets);
            pass.builder.add(list.term.0, &offsets);
        }
        let span = Span::of(lists.iter().map(|list| list.term.0));
        read(&self.shared).spans.note_read(self.layout, first, pass.column, span);
        let block = self.layout.block_of(first);
        if block.end <= read(&self.shared).entities {
            let least_keys = lock(&self.least_keys).covering(block.end);
            least_keys.learn(&block, &mut KeyReader::new(&*self.engine))?;
        }
        Ok(())
    }
}
