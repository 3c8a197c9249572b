//! Maps Parquet's types to Meridian's five. The choice depends on the column, and never on a value.
//!
//! Dates and times become ISO 8601 text that sorts as they do, whatever their unit. Durations become
//! nanoseconds, and lists, maps and structs become JSON text. A decimal is
//! a number if every value that its column allows would keep its digits, and otherwise text.

use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, TimeDelta};
use meridian_model::Value;
use meridian_model::api::excerpt;
use num_bigint::{BigInt, Sign};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type as PhysicalType};
use parquet::data_type::Decimal;
use parquet::record::Field;
use serde_json::Value as Json;

use super::raw;
use super::schema::{ArrowType, Column};
use crate::import::source::RowResult;

const OUT_OF_RANGE: &str = "the date or time is out of range";
/// Any other is written with a sign, and would sort out of order.
const YEARS: std::ops::RangeInclusive<i32> = 0..=9999;
const JULIAN_DAY_OF_1970: i64 = 2_440_588;

/// What the user may not expect of a column's values, to follow its name.
pub(super) fn remark(column: &Column) -> Option<&'static str> {
    let parquet = &column.parquet;
    if column.has(|it| it.unit_nanos.is_some()) {
        Some("has durations, which are imported as nanoseconds")
    } else if column.has(|it| it.arrow_type == Some(ArrowType::Foreign)) {
        Some("has an extension type that is not known, and is imported as the type that stores it")
    } else if parquet.get_basic_info().converted_type() == ConvertedType::DECIMAL
        && let zero = Decimal::from_i32(0, parquet.get_precision(), parquet.get_scale())
        && let Ok(Value::String(_)) = decimal(&zero)
    {
        Some(
            "is kept as text, since a float could round its decimals; for numbers, cast it to DOUBLE",
        )
    } else {
        None
    }
}

/// `field` was read with the column's [plain](raw::plain_schema) type.
pub(super) fn value(field: &Field, column: &Column) -> RowResult<Option<Value>> {
    let logical = column.parquet.get_basic_info().logical_type_ref();
    let float = |number: f64| match number.is_finite() {
        true => Ok(Value::Float(number)),
        false => Err(format!("{number} cannot be stored; make it null")),
    };
    let text = |text: String| Value::String(text.into());
    let timestamp = |since_epoch: Option<TimeDelta>| {
        let is_local =
            matches!(logical, Some(LogicalType::Timestamp(it)) if !it.is_adjusted_to_u_t_c);
        let time = since_epoch.and_then(|it| DateTime::UNIX_EPOCH.checked_add_signed(it));
        let time = time.filter(|it| YEARS.contains(&it.year())).ok_or(OUT_OF_RANGE);
        // `Z` sorts after a point and after digits, so what comes before it must have one width.
        let layout = if is_local { "%FT%T%.f" } else { "%FT%T%.9fZ" };
        time.map(|time| text(time.format(layout).to_string()))
    };
    let time = |since_midnight| match NaiveTime::MIN.overflowing_add_signed(since_midnight) {
        (time, 0) => Ok(text(time.to_string())),
        _ => Err(OUT_OF_RANGE),
    };
    let is_uuid = logical == Some(&LogicalType::Uuid) || column.arrow_type == Some(ArrowType::Uuid);
    Ok(Some(match *field {
        Field::Null => return Ok(None),
        Field::Bool(truth) => Value::Boolean(truth),
        Field::Byte(number) if column.arrow_type == Some(ArrowType::Boolean) => {
            Value::Boolean(number != 0)
        }
        Field::Byte(number) => Value::Integer(number.into()),
        Field::Short(number) => Value::Integer(number.into()),
        Field::Int(number) => Value::Integer(number.into()),
        Field::Long(number) => match logical {
            Some(LogicalType::Timestamp(it)) => timestamp(duration(number, &it.unit))?,
            Some(LogicalType::Time(it)) => time(duration(number, &it.unit).ok_or(OUT_OF_RANGE)?)?,
            _ => Value::Integer(
                (number.checked_mul(column.unit_nanos.unwrap_or(1)))
                    .ok_or("the duration has more nanoseconds than fit in 64 bits")?,
            ),
        },
        Field::UByte(number) => Value::Integer(number.into()),
        Field::UShort(number) => Value::Integer(number.into()),
        Field::UInt(number) => Value::Integer(number.into()),
        Field::ULong(number) => integer(&number.into())?,
        Field::Float16(number) => float(number.into())?,
        Field::Float(number) => float(number.into())?,
        Field::Double(number) => float(number)?,
        Field::Decimal(ref number) => decimal(number)?,
        Field::Str(ref string) => Value::String(string.into()),
        Field::Bytes(ref bytes) if raw::is_string(&column.parquet) => {
            Value::String(str::from_utf8(bytes.data()).or(Err("it is not UTF-8"))?.into())
        }
        Field::Bytes(ref bytes) if column.parquet.get_physical_type() == PhysicalType::INT96 => {
            timestamp(int96(bytes.data()))?
        }
        Field::Bytes(ref bytes)
            if let Some(ArrowType::Integer128 { is_signed }) = column.arrow_type =>
        {
            integer(&match is_signed {
                true => BigInt::from_signed_bytes_le(bytes.data()),
                false => BigInt::from_bytes_le(Sign::Plus, bytes.data()),
            })?
        }
        Field::Bytes(ref bytes) if is_uuid && bytes.len() == 16 => text(
            [0..4, 4..6, 6..8, 8..10, 10..16].map(|it| hex::encode(&bytes.data()[it])).join("-"),
        ),
        Field::Bytes(ref bytes) => Value::Bytes(bytes.data().to_vec().into()),
        Field::Date(days) => {
            let date = NaiveDate::from_epoch_days(days).filter(|it| YEARS.contains(&it.year()));
            text(date.ok_or(OUT_OF_RANGE)?.to_string())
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

fn integer(number: &BigInt) -> RowResult<Value> {
    let too_wide =
        |_| format!("{number} does not fit a signed 64-bit integer; cast the column to text");
    number.try_into().map(Value::Integer).map_err(too_wide)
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

fn json(field: &Field, column: &Column) -> RowResult<Json> {
    // Writers differ in how they wrap the items of lists and maps, but each wrapper has one field.
    let mut inner = column;
    while let [only] = &inner.fields[..] {
        inner = only;
    }
    let member = |nth: usize, count| if count == 1 { inner } else { &inner.fields[nth] };
    match field {
        Field::ListInternal(list) => list.elements().iter().map(|item| json(item, inner)).collect(),
        Field::Group(group) => {
            object(group.get_column_iter().enumerate().map(|(nth, (name, field))| {
                Ok((name.clone(), json(field, member(nth, group.len()))?))
            }))
        }
        Field::MapInternal(map) => object(map.entries().iter().map(|(key, field)| {
            let key = json(key, member(0, 2))?;
            let key = key.as_str().map_or_else(|| key.to_string(), String::from);
            Ok((key, json(field, member(1, 2))?))
        })),
        _ => Ok(match value(field, inner)? {
            None => Json::Null,
            Some(Value::String(text)) => text.as_str().into(),
            Some(Value::Integer(number)) => number.into(),
            Some(Value::Float(number)) => number.into(),
            Some(Value::Boolean(truth)) => truth.into(),
            Some(Value::Bytes(bytes)) => hex::encode(bytes).into(),
        }),
    }
}

fn object(members: impl Iterator<Item = RowResult<(String, Json)>>) -> RowResult<Json> {
    let mut object = serde_json::Map::new();
    for member in members {
        let (name, value) = member?;
        if object.contains_key(&name) {
            return Err(format!("it has the key {:?} twice", excerpt(&name)));
        }
        object.insert(name, value);
    }
    Ok(object.into())
}

/// The time since 1970, from the nanoseconds of a day and its Julian number.
fn int96(bytes: &[u8]) -> Option<TimeDelta> {
    let (nanos, day) = bytes.split_first_chunk()?;
    let days = i64::from(i32::from_le_bytes(day.try_into().ok()?)) - JULIAN_DAY_OF_1970;
    TimeDelta::try_days(days)?.checked_add(&TimeDelta::nanoseconds(i64::from_le_bytes(*nanos)))
}

fn duration(number: i64, unit: &TimeUnit) -> Option<TimeDelta> {
    match unit {
        TimeUnit::MILLIS => TimeDelta::try_milliseconds(number),
        TimeUnit::MICROS => Some(TimeDelta::microseconds(number)),
        TimeUnit::NANOS => Some(TimeDelta::nanoseconds(number)),
    }
}
