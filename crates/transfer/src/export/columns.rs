//! Chooses an export's columns, from the types that each attribute was seen to have.
//!
//! An attribute's own column has all of its values: as floats if they are integers and floats, and
//! as text for any other mixture. Each type that this converts also gets a column, `NAME:TYPE`, with
//! those values unchanged. Names differ in more than case, since SQL ignores it.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use foldhash::fast::RandomState;
use indexmap::IndexMap;
use itertools::Itertools;
use meridian_model::{Name, ValueRef};

use crate::Observer;
use crate::attribute_map::KEY_COLUMN;

/// Parquet's writers and readers take memory for every column of every row group.
const MOST_ATTRIBUTES: usize = 10_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ValueType {
    String,
    Integer,
    Float,
    Boolean,
    Bytes,
}

impl ValueType {
    pub(super) fn of(value: ValueRef<'_>) -> Self {
        match value {
            ValueRef::String(_) => Self::String,
            ValueRef::Integer(_) => Self::Integer,
            ValueRef::Float(_) => Self::Float,
            ValueRef::Boolean(_) => Self::Boolean,
            ValueRef::Bytes(_) => Self::Bytes,
        }
    }

    fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Integer => "integer",
            Self::Float => "float",
            Self::Boolean => "boolean",
            Self::Bytes => "bytes",
        }
    }
}

pub(super) struct Column {
    pub name: String,
    pub attribute: Name,
    pub value_type: ValueType,
}

#[derive(Default)]
struct SeenTypes {
    types: BTreeSet<ValueType>,
    /// An integer that a float might round.
    has_long_integer: bool,
}

impl SeenTypes {
    /// The type that can show every value.
    fn widest(&self) -> ValueType {
        match Vec::from_iter(self.types.iter().copied())[..] {
            [only] => only,
            [ValueType::Integer, ValueType::Float] if !self.has_long_integer => ValueType::Float,
            _ => ValueType::String,
        }
    }
}

/// What a scan has seen.
#[derive(Default)]
pub(super) struct Census {
    attributes: IndexMap<Name, SeenTypes, RandomState>,
    pub entities: u64,
    pub values: u64,
    /// Entities of the ledger of erasures, which are not exported.
    pub erasures: u64,
}

impl Census {
    pub(super) fn add(&mut self, attribute: &str, value: ValueRef<'_>) -> Result<()> {
        self.values += 1;
        let seen = self.seen(attribute)?;
        seen.types.insert(ValueType::of(value));
        seen.has_long_integer |= matches!(value, ValueRef::Integer(it) if !crate::fits_float(it));
        Ok(())
    }

    /// Notes that some row has a cell in a column that is no attribute's.
    pub(super) fn add_own_column(&mut self, name: &str) -> Result<()> {
        self.seen(name)?.types.insert(ValueType::String);
        Ok(())
    }

    pub(super) fn merge(&mut self, other: Self) -> Result<()> {
        self.entities += other.entities;
        self.values += other.values;
        self.erasures += other.erasures;
        for (attribute, SeenTypes { types, has_long_integer }) in other.attributes {
            let seen = self.seen(&attribute)?;
            seen.types.extend(types);
            seen.has_long_integer |= has_long_integer;
        }
        Ok(())
    }

    fn seen(&mut self, attribute: &str) -> Result<&mut SeenTypes> {
        let known = self.attributes.get_index_of(attribute);
        let nth = known.unwrap_or_else(|| {
            self.attributes.insert_full(attribute.into(), SeenTypes::default()).0
        });
        ensure!(
            nth < MOST_ATTRIBUTES,
            "these entities have over {MOST_ATTRIBUTES} different attributes, too many for a column \
             each; export a --prefix at a time, or list them with `meridian watch --snapshot`"
        );
        Ok(&mut self.attributes[nth])
    }

    /// In order of attribute, with each one's own column first.
    pub(super) fn columns(&self, observer: &dyn Observer) -> Vec<Column> {
        let attributes = Vec::from_iter(self.attributes.iter().sorted_by_key(|(name, _)| *name));
        let mut taken = BTreeSet::from([KEY_COLUMN.to_owned()]);
        // No name that is made up may displace an attribute's own.
        let keeps_name =
            Vec::from_iter(attributes.iter().map(|it| taken.insert(it.0.as_str().to_lowercase())));
        let mut unique = |mut name: String| {
            while !taken.insert(name.to_lowercase()) {
                name.push('_');
            }
            name
        };
        let mut columns = Vec::new();
        for ((attribute, seen), keeps_name) in attributes.into_iter().zip(keeps_name) {
            let own =
                if keeps_name { attribute.to_string() } else { unique(attribute.to_string()) };
            if !keeps_name {
                observer.note(&format!(
                    "attribute {attribute:?} is in column {own:?}, as its name is taken"
                ));
            }
            let widest = seen.widest();
            columns.push(Column { name: own, attribute: attribute.clone(), value_type: widest });
            for &value_type in seen.types.iter().filter(|it| **it != widest) {
                let (from, to) = (value_type.name(), widest.name());
                let name = unique(format!("{attribute}:{from}"));
                observer.note(&format!(
                    "attribute {attribute:?} has several types, so its column is of {to}s; column \
                     {name:?} has its {from} values unchanged"
                ));
                columns.push(Column { name, attribute: attribute.clone(), value_type });
            }
        }
        columns
    }
}
