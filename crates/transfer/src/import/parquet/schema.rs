//! A Parquet column's type, with what only Arrow's schema in the metadata says of it. To Parquet, a
//! duration, a period or a boolean of eight bits is a bare integer, and one of 128 bits is bytes.

use anyhow::{Context, Result};
use arrow_ipc::{Field as ArrowField, TimeUnit};
use base64::prelude::{BASE64_STANDARD, Engine};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::file::metadata::FileMetaData;
use parquet::schema::types::TypePtr;

use crate::attribute_map::metadata_value;

const ARROW_KEY: &str = "ARROW:schema";

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ArrowType {
    /// Little-endian, as polars writes it.
    Integer128 {
        is_signed: bool,
    },
    Boolean,
    Uuid,
    Period,
    /// An extension of a program's own, whose meaning is not known.
    Foreign,
}

impl ArrowType {
    fn of(leaf: ArrowField<'_>) -> Option<Self> {
        let mut pairs = leaf.custom_metadata().into_iter().flatten();
        let extension = pairs.find(|pair| pair.key() == Some("ARROW:extension:name"));
        match extension.and_then(|pair| pair.value()) {
            Some("arrow.bool8") => Some(Self::Boolean),
            Some("arrow.uuid") => Some(Self::Uuid),
            Some("pandas.period") => Some(Self::Period),
            Some("arrow.json") | None => (leaf.type_as_int())
                .filter(|it| it.bitWidth() == 128)
                .map(|it| Self::Integer128 { is_signed: it.is_signed() }),
            Some(_) => Some(Self::Foreign),
        }
    }
}

pub(super) struct Column {
    pub parquet: TypePtr,
    /// If it is a duration, the nanoseconds in its unit.
    pub unit_nanos: Option<i64>,
    pub arrow_type: Option<ArrowType>,
    /// One for each field of a group.
    pub fields: Vec<Column>,
}

impl Column {
    pub(super) fn all(metadata: &FileMetaData) -> Result<Vec<Self>> {
        let malformed = || format!("its {ARROW_KEY} metadata is malformed");
        let encoded = metadata_value(metadata, ARROW_KEY).map(|it| BASE64_STANDARD.decode(it));
        let message = encoded.transpose().with_context(malformed)?;
        let arrow = message.as_deref().map_or(Some(Vec::new()), arrow_fields);
        let arrow = arrow.with_context(malformed)?;
        let column = |parquet: &TypePtr| {
            let twin = arrow.iter().find(|it| it.name() == Some(parquet.name()));
            Self::new(parquet, &mut twin.copied().into_iter().flat_map(leaves))
        };
        Ok(metadata.schema().get_fields().iter().map(column).collect())
    }

    /// The two schemas nest differently, but have their leaves in the same order.
    fn new(parquet: &TypePtr, arrow_leaves: &mut dyn Iterator<Item = ArrowField<'_>>) -> Self {
        let (fields, leaf) = match parquet.is_group() {
            true => (parquet.get_fields(), None),
            false => (&[][..], arrow_leaves.next()),
        };
        let unit_nanos = leaf.and_then(|it| it.type_as_duration()).map(|it| match it.unit() {
            TimeUnit::SECOND => 1_000_000_000,
            TimeUnit::MILLISECOND => 1_000_000,
            TimeUnit::MICROSECOND => 1_000,
            _ => 1,
        });
        let arrow_type = leaf.and_then(ArrowType::of);
        let fields = fields.iter().map(|field| Self::new(field, arrow_leaves)).collect();
        Self { parquet: parquet.clone(), unit_nanos, arrow_type, fields }
    }

    pub(super) fn name(&self) -> &str {
        self.parquet.name()
    }

    /// Whether it passes the test, or anything inside it does.
    pub(super) fn has(&self, test: fn(&Self) -> bool) -> bool {
        test(self) || self.fields.iter().any(|field| field.has(test))
    }

    pub(super) fn is_unsupported(&self) -> bool {
        let info = self.parquet.get_basic_info();
        self.arrow_type == Some(ArrowType::Period)
            || info.converted_type() == ConvertedType::INTERVAL
            || matches!(info.logical_type_ref(), Some(LogicalType::Variant(_)))
            || (self.parquet.is_group() && self.fields.is_empty())
    }
}

fn arrow_fields(framed: &[u8]) -> Option<Vec<ArrowField<'_>>> {
    // A length comes first, and before that a marker, except from the oldest writers.
    let message = framed.strip_prefix(&[0xff; 4]).unwrap_or(framed).get(4..)?;
    let schema = arrow_ipc::root_as_message(message).ok()?.header_as_schema()?;
    Some(schema.fields()?.iter().collect())
}

fn leaves(field: ArrowField<'_>) -> Vec<ArrowField<'_>> {
    match field.children().filter(|children| !children.is_empty()) {
        Some(children) => children.iter().flat_map(leaves).collect(),
        None => vec![field],
    }
}
