//! The key-value store's gets, scans and digests.

use std::collections::BTreeMap;
use std::iter::Peekable;
use std::ops::{ControlFlow, Range};

use meridian_model::query::{CellRef, DigestFloors, KeyFilter, QueryBudget};
use meridian_model::{Attributes, Key, Name, Position, Selection, limits};
use meridian_storage::engine::{Engine, KeyBuf, LookupLimits, Rows, Slice, prefix_end};

use super::answers::{self, CellSink, DigestBuilder, ScanBuilder, SelectedNames};
use super::merge::RowMerger;
use super::row::{self, AttributeRef};
use super::split::{self, SplitId};
use super::{Kv, ShortVec};
use crate::{AnswerError, AnswerResult, ITEM_WORK, LOOKUP_WORK, QueryMeter, QueryView};

/// The work of skipping a version that is newer than the query's position.
const STEP_WORK: usize = 32;

/// Opening a range may sort the whole memtable, which is too much for a light get.
const RANGE_WORK: usize = QueryBudget::Light.work() as usize;

/// Opening it again finds the memtable sorted, but seeks in every file.
const REOPEN_WORK: usize = 8 * LOOKUP_WORK;

impl Kv {
    /// Adds to `merge` the rows of `key` from `at` back to its last image.
    pub(super) fn merge(
        &self,
        merge: &mut RowMerger,
        (key, at): (&[u8], Position),
        meter: &QueryMeter,
        wanted: impl Fn(AttributeRef<'_>) -> bool,
    ) -> AnswerResult<()> {
        meter.spend(LOOKUP_WORK)?;
        // A lookup that stops early has counted more work than is left, so the charge below fails.
        let (left, most_steps) = (meter.left(), meter.left() / STEP_WORK + 1);
        let mut limits = LookupLimits { steps: most_steps, may_wait: meter.may_wait() };
        self.engine.versions_within(key, at, &mut limits, &mut |position, value| {
            merge.add(position, value, &wanted)?;
            let goes_on = merge.wants_more() && merge.work <= left;
            Ok(if goes_on { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        })?;
        Ok(meter.spend(merge.work + (most_steps - limits.steps) * STEP_WORK)?)
    }

    pub(super) fn get(
        &self,
        view: &QueryView<'_>,
        asked: &[(Key, Selection)],
        mut found: impl CellSink,
    ) -> AnswerResult {
        answers::charge_for_names(view.meter, asked)?;
        let mut merge = RowMerger::default();
        let mut order: ShortVec<usize> = (0..asked.len()).collect();
        order.sort_unstable_by_key(|nth| &asked[*nth].0);
        // An entity is merged once, however often it is asked for.
        for same in order.chunk_by(|one, next| asked[*one].0 == asked[*next].0) {
            let (entity, selection) = &asked[same[0]];
            let mut wanted = SelectedNames::new(selection);
            // A cell with an unknown column is kept, so that the corruption is reported.
            let is_wanted = |attribute: AttributeRef<'_>| {
                let is_selective = same.len() == 1 && wanted.names().is_some();
                !is_selective || self.columns.name(attribute).map_or(true, |it| wanted.contains(it))
            };
            merge.clear();
            if entity.len() <= limits::KEY_BYTES {
                self.merge(&mut merge, (&row::key(entity), view.at), view.meter, is_wanted)?;
            }
            for &nth in same {
                if nth != same[0] {
                    view.meter.spend(merge.work)?;
                    wanted = SelectedNames::new(&asked[nth].1);
                }
                found.begin_entity(nth);
                let live_view =
                    merge.live_view.filter(|_| wanted.names().is_none() && found.forgo_removals());
                match live_view.or(merge.split) {
                    None => self.take(&mut merge, &wanted, &mut found)?,
                    Some(split) => self.get_split(view, split, &wanted, &mut found)?,
                }
                found.end_entity(merge.removed_at)?;
            }
        }
        Ok(found.finish(view.at, view.check(view.at)?.removals_after))
    }

    fn take(
        &self,
        merge: &mut RowMerger,
        wanted: &SelectedNames<'_>,
        found: &mut impl CellSink,
    ) -> AnswerResult<()> {
        found.reserve(merge.cells().len().min(wanted.names().map_or(usize::MAX, <[_]>::len)));
        merge.unpack(&self.columns, |name| wanted.contains(name), |cell| Ok(found.push(cell)?))
    }

    #[cold]
    fn get_split(
        &self,
        view: &QueryView<'_>,
        split: SplitId,
        wanted: &SelectedNames<'_>,
        found: &mut impl CellSink,
    ) -> AnswerResult<()> {
        let Some(names) = wanted.names() else {
            let mut walk = self.walk_attributes(view, split, None)?;
            while walk.next_key(|_| true)?.is_some() {
                self.take(&mut walk.merge, wanted, found)?;
            }
            return Ok(());
        };
        let mut merge = RowMerger::default();
        for name in names.iter().filter(|name| name.len() <= limits::NAME_BYTES) {
            merge.clear();
            let key = split.attribute_key(name);
            self.merge(&mut merge, (&key, view.at), view.meter, |_| true)?;
            self.take(&mut merge, wanted, found)?;
        }
        Ok(())
    }

    fn walk_attributes<'a>(
        &'a self,
        view: &'a QueryView<'_>,
        split: SplitId,
        after: Option<&Name>,
    ) -> AnswerResult<EntityIterator<'a>> {
        view.meter.spend(RANGE_WORK)?;
        let first = split.attribute_key("");
        let start = after.map_or(first.clone(), |it| split.attribute_key(&format!("{it}\0")));
        EntityIterator::seeking(&*self.engine, (&start, &prefix_end(&first)), view)
    }

    pub(super) fn scan(
        &self,
        view: &QueryView<'_>,
        filter: &KeyFilter,
        (after, after_attribute): (Option<&Key>, Option<&Name>),
        mut page: ScanBuilder<'_>,
    ) -> AnswerResult {
        let keys = keys_for(filter, after, after_attribute.is_some());
        let open = |start: &[u8]| EntityIterator::seeking(&*self.engine, (start, &keys.end), view);
        let (mut walk, mut removed, mut survey) = (open(&keys.start)?, 0, None);
        let matches = |key: &[u8]| row::entity_of(key).map_or(true, |it| filter.matches(&it));
        while let Some(key) = walk.next_key(matches)? {
            let entity = row::entity_of(&key)?;
            if filter.matches(&entity) && walk.is_removed_for_good()? {
                removed += 1;
                // A long run of these is surveyed, from rows that are opened after the survey has begun.
                let must_open = match &mut survey {
                    None if removed < self.empty_ranges.least_entities => continue,
                    None => {
                        survey = Some(self.empty_ranges.survey(row::key_after(&entity), view.at));
                        true
                    }
                    Some(survey) => {
                        survey.pass(&key, walk.newest);
                        false
                    }
                };
                if let Some(survey) = &mut survey
                    && (survey.leap() || must_open)
                {
                    view.meter.spend(REOPEN_WORK)?;
                    walk = open(survey.end())?;
                }
                continue;
            }
            (removed, survey) = (0, None);
            let past = after_attribute.filter(|_| after == Some(&entity));
            let mut add = |merge: &mut RowMerger| {
                let is_wanted = |name: &str| past.is_none_or(|past| name > past.as_str());
                merge.unpack(&self.columns, is_wanted, |cell| {
                    Ok::<_, AnswerError>(page.push(&entity, cell)?)
                })?;
                Ok::<_, AnswerError>(page.is_full())
            };
            match walk.merge.live_view.or(walk.merge.split) {
                None => _ = add(&mut walk.merge)?,
                Some(split) => {
                    let mut inside = self.walk_attributes(view, split, past)?;
                    while inside.next_key(|_| true)?.is_some() && !add(&mut inside.merge)? {}
                }
            }
            if page.is_full() {
                break;
            }
        }
        Ok(page.finish())
    }

    pub(super) fn digest(
        &self,
        view: &QueryView<'_>,
        searchable: &Attributes,
        floors: DigestFloors,
    ) -> AnswerResult {
        let mut attributes = EntityIterator::new(split::all_attributes(&*self.engine), view)?;
        let keys = keys_for(&KeyFilter::default(), None, false);
        let mut entities = EntityIterator::new(self.engine.range(&keys.start, &keys.end), view)?;
        // The iterators have their snapshots, so no later compaction takes a tombstone from them.
        let forgotten = view.check(view.at)?.removals_after;
        let mut sums = DigestBuilder::new(searchable, floors, forgotten)?;
        let rows = self.engine.approximate_rows();
        let mut add = |entity: &Key, merge: &mut RowMerger| {
            sums.add_if_stray(self.buckets, entity);
            sums.add_removal(entity, merge.removed_at);
            let add_cell = |cell: CellRef<'_>| {
                sums.add(entity, cell);
                Ok::<_, AnswerError>(())
            };
            merge.unpack(&self.columns, |_| true, add_cell)
        };
        let mut large = BTreeMap::new();
        while let Some(key) = entities.next_key(|_| true)? {
            view.meter.report_progress(entities.passed, rows)?;
            let entity = row::entity_of(&key)?;
            add(&entity, &mut entities.merge)?;
            large.extend(entities.merge.split.map(|split| (split, entity)));
        }
        while let Some(key) = attributes.next_key(|_| true)? {
            view.meter.report_progress(entities.passed + attributes.passed, rows)?;
            if let Some(entity) = large.get(&SplitId::in_key(&key)?) {
                add(entity, &mut attributes.merge)?;
            }
        }
        Ok(sums.into())
    }
}

fn keys_for(filter: &KeyFilter, after: Option<&Key>, includes_after: bool) -> Range<KeyBuf> {
    let names = [filter.entity.as_ref(), Some(&filter.prefix)];
    if names.into_iter().flatten().any(|name| name.len() > limits::KEY_BYTES) {
        return Range::default();
    }
    let only = filter.entity.as_deref();
    let start = row::key(only.unwrap_or(&filter.prefix));
    let end = only.map_or_else(|| prefix_end(&start).into(), row::key_after);
    // No valid key sorts between an overlong key and its truncation.
    let after = after.map(|key| &key[..key.ceil_char_boundary(limits::KEY_BYTES)]);
    let resume = after.map(if includes_after { row::key } else { row::key_after });
    start.max(resume.unwrap_or_default())..end
}

/// Iterates over entities, or the attributes of split ones, as of one position.
pub(super) struct EntityIterator<'a> {
    rows: Peekable<Rows>,
    at: Position,
    meter: &'a QueryMeter,
    /// The rows of the key that was last returned.
    pub(super) merge: RowMerger,
    /// The position of that key's last row, which may be later than `at`.
    newest: Position,
    /// The number of rows read so far.
    passed: u64,
    source: Option<RowSource<'a>>,
}

/// Where an iterator opens its rows again, to seek past a key's older versions.
struct RowSource<'a> {
    engine: &'a dyn Engine,
    end: KeyBuf,
    view: &'a QueryView<'a>,
}

impl<'a> EntityIterator<'a> {
    /// `rows` is a snapshot, so the iteration may continue after the horizon passes its position.
    fn new(rows: Rows, view: &'a QueryView<'_>) -> AnswerResult<Self> {
        view.check(view.at)?;
        Ok(Self::over(rows, view.at, view.meter))
    }

    /// Reads no more of a key's older versions than a seek past them costs.
    fn seeking(
        engine: &'a dyn Engine,
        (start, end): (&[u8], &[u8]),
        view: &'a QueryView<'_>,
    ) -> AnswerResult<Self> {
        let source = Some(RowSource { engine, end: KeyBuf::from_slice(end), view });
        Ok(Self { source, ..Self::new(engine.range(start, end), view)? })
    }

    pub(super) fn over(rows: Rows, at: Position, meter: &'a QueryMeter) -> Self {
        let (merge, newest, passed, source) = Default::default();
        Self { rows: rows.peekable(), at, meter, merge, newest, passed, source }
    }

    /// Goes on from a new snapshot. Once the horizon has passed its position, only the old one will do.
    fn seek_past(&mut self, key: &[u8]) -> AnswerResult<()> {
        let Some(RowSource { engine, end, view }) = &self.source else { return Ok(()) };
        self.meter.spend(REOPEN_WORK)?;
        let rows = engine.range(&[key, &[0]].concat(), end);
        match view.check(self.at) {
            Ok(_) => self.rows = rows.peekable(),
            Err(_) => self.source = None,
        }
        Ok(())
    }

    /// Whether the key that was last returned has nothing for a scan to list, and no later row.
    fn is_removed_for_good(&self) -> AnswerResult<bool> {
        if self.newest > self.at || self.merge.split.is_some() {
            return Ok(false);
        }
        for (version, mark, mut whole) in self.merge.cells() {
            if !row::RawCell::take(version, mark, &mut whole)?.is_tombstone() {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// For a key that is not `wanted`, `merge` is left empty.
    pub(super) fn next_key(
        &mut self,
        wanted: impl Fn(&[u8]) -> bool,
    ) -> AnswerResult<Option<Slice>> {
        let Some(first) = self.rows.peek() else { return Ok(None) };
        let first = first.as_ref().map_err(Clone::clone)?;
        let key = first.key.clone();
        self.newest = first.version;
        let is_wanted = wanted(&key);
        self.merge.clear();
        let mut wasted = 0;
        while let Some(row) = self.rows.next_if(|row| !row.as_ref().is_ok_and(|it| it.key != key)) {
            let row = row?;
            self.passed += 1;
            let work = ITEM_WORK + row.value.len();
            self.meter.spend(work)?;
            if !is_wanted || !self.merge.wants_more() {
                wasted += work;
                if wasted > REOPEN_WORK {
                    self.seek_past(&key)?;
                }
            } else if row.version <= self.at {
                self.merge.add(row.version, &row.value, |_| true)?;
            }
        }
        self.meter.spend(self.merge.work)?;
        Ok(Some(key))
    }
}
