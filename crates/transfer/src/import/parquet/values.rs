//! Maps Parquet's types to Meridian's five. The choice depends on the column, and never on a value.
//!
//! Dates and times become ISO 8601 text, and lists, maps and structs become JSON text. A decimal is
//! a number if every value that its column allows would keep its digits, and otherwise text.

use chrono::{DateTime, NaiveDate, NaiveTime, TimeDelta};
use meridian_model::Value;
use num_bigint::{BigInt, Sign};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit};
use parquet::data_type::Decimal;
use parquet::record::Field;
use parquet::schema::types::Type;
use serde_json::Value as Json;

use crate::import::source::RowResult;

const OUT_OF_RANGE: &str = "the date or time is out of range";

pub(super) fn is_supported(column: &Type) -> bool {
    let info = column.get_basic_info();
    if column.is_primitive() {
        return info.converted_type() != ConvertedType::INTERVAL;
    }
    !matches!(info.logical_type_ref(), Some(LogicalType::Variant(_)))
        && !column.get_fields().is_empty()
        && column.get_fields().iter().all(|field| is_supported(field))
}

pub(super) fn value(field: &Field, column: &Type) -> RowResult<Option<Value>> {
    let logical = column.get_basic_info().logical_type_ref();
    let text = |text: String| Value::String(text.into());
    let timestamp = |since_epoch: Option<TimeDelta>| {
        let is_local =
            matches!(logical, Some(LogicalType::Timestamp(it)) if !it.is_adjusted_to_u_t_c);
        let time = since_epoch.and_then(|it| DateTime::UNIX_EPOCH.checked_add_signed(it));
        let zone = if is_local { "" } else { "Z" };
        time.map(|time| text(format!("{:?}{zone}", time.naive_utc()))).ok_or(OUT_OF_RANGE)
    };
    let time = |since_midnight| match NaiveTime::MIN.overflowing_add_signed(since_midnight) {
        (time, 0) => Ok(text(time.to_string())),
        _ => Err(OUT_OF_RANGE),
    };
    Ok(Some(match *field {
        Field::Null => return Ok(None),
        Field::Bool(truth) => Value::Boolean(truth),
        Field::Byte(number) => Value::Integer(number.into()),
        Field::Short(number) => Value::Integer(number.into()),
        Field::Int(number) => Value::Integer(number.into()),
        Field::Long(number) => match logical {
            Some(LogicalType::Timestamp(it)) => timestamp(duration(number, &it.unit))?,
            Some(LogicalType::Time(it)) => time(duration(number, &it.unit).ok_or(OUT_OF_RANGE)?)?,
            _ => Value::Integer(number),
        },
        Field::UByte(number) => Value::Integer(number.into()),
        Field::UShort(number) => Value::Integer(number.into()),
        Field::UInt(number) => Value::Integer(number.into()),
        Field::ULong(number) => Value::Integer(number.try_into().map_err(|_| {
            format!("{number} does not fit a signed 64-bit integer; cast the column to text")
        })?),
        Field::Float16(number) => Value::Float(number.into()),
        Field::Float(number) => Value::Float(number.into()),
        Field::Double(number) => Value::Float(number),
        Field::Decimal(ref number) => decimal(number)?,
        Field::Str(ref string) => Value::String(string.into()),
        Field::Bytes(ref bytes) if logical == Some(&LogicalType::Uuid) && bytes.len() == 16 => {
            text(
                [0..4, 4..6, 6..8, 8..10, 10..16]
                    .map(|it| hex::encode(&bytes.data()[it]))
                    .join("-"),
            )
        }
        Field::Bytes(ref bytes) => Value::Bytes(bytes.data().to_vec().into()),
        Field::Date(days) => {
            text(NaiveDate::from_epoch_days(days).ok_or(OUT_OF_RANGE)?.to_string())
        }
        Field::TimeMillis(millis) => time(TimeDelta::milliseconds(millis.into()))?,
        Field::TimeMicros(micros) => time(TimeDelta::microseconds(micros))?,
        Field::TimestampMillis(millis) => timestamp(TimeDelta::try_milliseconds(millis))?,
        Field::TimestampMicros(micros) => timestamp(Some(TimeDelta::microseconds(micros)))?,
        Field::Group(_) | Field::ListInternal(_) | Field::MapInternal(_) => {
            text(json(field, column)?.to_string())
        }
    }))
}

fn decimal(number: &Decimal) -> RowResult<Value> {
    let (unscaled, scale) = (BigInt::from_signed_bytes_be(number.data()), number.scale() as usize);
    let sign = if unscaled.sign() == Sign::Minus { "-" } else { "" };
    let mut text = format!("{sign}{:01$}", unscaled.magnitude(), scale + 1);
    if scale > 0 {
        text.insert(text.len() - scale, '.');
    }
    match number.precision() as u32 {
        digits if scale == 0 && digits <= i64::MAX.ilog10() => {
            text.parse().ok().map(Value::Integer)
        }
        ..=f64::DIGITS => text.parse().ok().map(Value::Float),
        _ => Some(Value::String(text.into())),
    }
    .ok_or_else(|| "the decimal has more digits than its column allows".into())
}

fn json(field: &Field, column: &Type) -> RowResult<Json> {
    // Writers differ in how they wrap the items of lists and maps, but each wrapper has one field.
    let mut inner = column;
    while inner.is_group()
        && let [only] = inner.get_fields()
    {
        inner = only;
    }
    let member = |nth: usize, count| if count == 1 { inner } else { &*inner.get_fields()[nth] };
    match field {
        Field::ListInternal(list) => list.elements().iter().map(|item| json(item, inner)).collect(),
        Field::Group(group) => (group.get_column_iter().enumerate())
            .map(|(nth, (name, field))| Ok((name.clone(), json(field, member(nth, group.len()))?)))
            .collect(),
        Field::MapInternal(map) => (map.entries().iter())
            .map(|(key, field)| {
                let key = json(key, member(0, 2))?;
                let key = key.as_str().map_or_else(|| key.to_string(), String::from);
                Ok((key, json(field, member(1, 2))?))
            })
            .collect(),
        _ => Ok(match value(field, inner)? {
            None => Json::Null,
            Some(Value::String(text)) => text.as_str().into(),
            Some(Value::Integer(number)) => number.into(),
            Some(Value::Float(number)) if number.is_finite() => number.into(),
            Some(Value::Float(number)) => return Err(format!("JSON cannot hold {number}")),
            Some(Value::Boolean(truth)) => truth.into(),
            Some(Value::Bytes(bytes)) => hex::encode(bytes).into(),
        }),
    }
}

fn duration(number: i64, unit: &TimeUnit) -> Option<TimeDelta> {
    match unit {
        TimeUnit::MILLIS => TimeDelta::try_milliseconds(number),
        TimeUnit::MICROS => Some(TimeDelta::microseconds(number)),
        TimeUnit::NANOS => Some(TimeDelta::nanoseconds(number)),
    }
}
