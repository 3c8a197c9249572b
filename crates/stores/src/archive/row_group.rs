//! Splits the writes of one row group into columns, and hands those to Parquet's column writers.

use bytes::Bytes;
use meridian_model::{Changes, ValueRef};
use parquet::data_type::{
    BoolType, ByteArray, ByteArrayType as Binary, DoubleType, Int64Type as Int64,
};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaDataPtr;

use super::columns::{FileWriter, Leaf, NO_CHANGES, NULL_VALUE, OTHER_TYPE, PRESENT, Provenance};
use super::names::{AttributeBits, AttributeMask};
use super::write_buffer::BufferedWrite;

#[derive(Default)]
pub(super) struct RowGroupBuilder {
    entities: Vec<ByteArray>,
    positions: Vec<i64>,
    removed: Vec<bool>,
    /// These two have an element for each change, and one for a write with no changes.
    repetition: Vec<i16>,
    entries: Vec<MapEntry>,
    attributes: Vec<ByteArray>,
    strings: Vec<ByteArray>,
    integers: Vec<i64>,
    floats: Vec<f64>,
    booleans: Vec<bool>,
    bytes: Vec<ByteArray>,
    /// The definition levels of each row's time and origin, and of its id.
    has_time: Vec<i16>,
    has_id: Vec<i16>,
    times: Vec<i64>,
    origins: Vec<ByteArray>,
    clients: Vec<ByteArray>,
    sequences: Vec<i64>,
}

/// One entry of a row's `changes` map.
#[derive(Clone, Copy)]
enum MapEntry {
    /// Stands for an empty map.
    Absent,
    Null,
    ValueIn(Leaf),
}

impl RowGroupBuilder {
    /// Has room for this many rows, and for as many changes if they are strings.
    pub(super) fn with_capacity(rows: usize, changes: usize) -> Self {
        Self {
            entities: Vec::with_capacity(rows),
            positions: Vec::with_capacity(rows),
            removed: Vec::with_capacity(rows),
            repetition: Vec::with_capacity(changes),
            entries: Vec::with_capacity(changes),
            attributes: Vec::with_capacity(changes),
            strings: Vec::with_capacity(changes),
            has_time: Vec::with_capacity(rows),
            has_id: Vec::with_capacity(rows),
            times: Vec::with_capacity(rows),
            origins: Vec::with_capacity(rows),
            clients: Vec::with_capacity(rows),
            sequences: Vec::with_capacity(rows),
            ..Self::default()
        }
    }

    /// Appends a row, in sorted order, and returns the attributes that it touches. `write` must lie
    /// within `buffer`, which the column values then share.
    pub(super) fn push(
        &mut self,
        buffer: &Bytes,
        write: BufferedWrite<'_>,
        names: &mut AttributeBits,
    ) -> AttributeMask {
        let share = |bytes: &[u8]| ByteArray::from(buffer.slice_ref(bytes));
        self.entities.push(share(write.entity()));
        self.positions.push(write.position().0.cast_signed());
        self.removed.push(write.removed());
        let provenance = write.provenance();
        self.has_time.push(provenance.is_some().into());
        self.has_id.push(provenance.is_some_and(|it| it.id.is_some()).into());
        if let Some(Provenance { time, origin, id }) = provenance {
            self.times.push(time.as_micros().cast_signed());
            self.origins.push(share(origin.as_bytes()));
            self.clients.extend(id.map(|(client, _)| share(client.as_bytes())));
            self.sequences.extend(id.map(|(_, sequence)| sequence.cast_signed()));
        }
        let mut touched =
            if write.removed() { AttributeMask::REMOVAL } else { AttributeMask::NOTHING };
        let first = self.entries.len();
        for (attribute, value) in Changes::unpack(write.changes()) {
            touched.add(names.learn(attribute));
            self.attributes.push(share(attribute.as_bytes()));
            self.entries.push(value.map(Leaf::of).map_or(MapEntry::Null, MapEntry::ValueIn));
            match value {
                Some(ValueRef::String(text)) => self.strings.push(share(text.as_bytes())),
                Some(ValueRef::Integer(number)) => self.integers.push(number),
                Some(ValueRef::Float(number)) => self.floats.push(number),
                Some(ValueRef::Boolean(flag)) => self.booleans.push(flag),
                Some(ValueRef::Bytes(bytes)) => self.bytes.push(share(bytes)),
                None => {}
            }
        }
        if self.entries.len() == first {
            self.entries.push(MapEntry::Absent);
        }
        self.repetition.push(0);
        self.repetition.resize(self.entries.len(), 1);
        touched
    }

    pub(super) fn write(self, file: &mut FileWriter) -> Result<RowGroupMetaDataPtr> {
        let mut group = file.next_row_group()?;
        for leaf in Leaf::ALL {
            let mut column = group.next_column()?.expect("the schema has every leaf");
            let levels = self.definition_levels(leaf);
            let (def, rep) = (levels.as_deref(), levels.is_some().then_some(&self.repetition[..]));
            let (has_time, has_id) = (Some(&self.has_time[..]), Some(&self.has_id[..]));
            match leaf {
                Leaf::Entity => column.typed::<Binary>().write_batch(&self.entities, def, rep),
                Leaf::Position => column.typed::<Int64>().write_batch(&self.positions, def, rep),
                Leaf::Removed => column.typed::<BoolType>().write_batch(&self.removed, def, rep),
                Leaf::Attribute => column.typed::<Binary>().write_batch(&self.attributes, def, rep),
                Leaf::String => column.typed::<Binary>().write_batch(&self.strings, def, rep),
                Leaf::Integer => column.typed::<Int64>().write_batch(&self.integers, def, rep),
                Leaf::Float => column.typed::<DoubleType>().write_batch(&self.floats, def, rep),
                Leaf::Boolean => column.typed::<BoolType>().write_batch(&self.booleans, def, rep),
                Leaf::Bytes => column.typed::<Binary>().write_batch(&self.bytes, def, rep),
                Leaf::Time => column.typed::<Int64>().write_batch(&self.times, has_time, None),
                Leaf::Origin => column.typed::<Binary>().write_batch(&self.origins, has_time, None),
                Leaf::Client => column.typed::<Binary>().write_batch(&self.clients, has_id, None),
                Leaf::Sequence => {
                    column.typed::<Int64>().write_batch(&self.sequences, has_id, None)
                }
            }?;
            column.close()?;
        }
        group.close()
    }

    /// `None` for the columns outside the map.
    fn definition_levels(&self, leaf: Leaf) -> Option<Vec<i16>> {
        let max = leaf.column().max_def_level();
        let level = |entry: &MapEntry| match *entry {
            MapEntry::Absent => NO_CHANGES,
            MapEntry::Null => NULL_VALUE,
            MapEntry::ValueIn(column) if column == leaf => PRESENT,
            MapEntry::ValueIn(_) => OTHER_TYPE,
        };
        (leaf.column().max_rep_level() > 0)
            .then(|| self.entries.iter().map(|entry| level(entry).min(max)).collect())
    }
}
