//! Infers a CSV column's type from all of its cells. A column is text unless every cell can be read
//! as another type, in only one way, and with no digit lost.

use meridian_model::ValueRef;

/// A float that is printed in full has this many significant digits.
const FLOAT_DIGITS: usize = 17;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ColumnType {
    Text,
    Boolean,
    Integer,
    Float(DecimalMark),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum DecimalMark {
    Point,
    Comma,
}

/// What one cell looks like.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Text,
    Boolean,
    Integer {
        fits_float: bool,
    },
    /// In `1,234` the mark `may_group` thousands instead.
    Decimal {
        mark: DecimalMark,
        may_group: bool,
    },
    /// As in `1e-05`.
    PowerOfTen,
}

/// The shapes of a column's cells, each once.
#[derive(Default)]
pub(super) struct Evidence {
    shapes: Vec<Shape>,
    /// Where the first cell is that can only be text, and what it has.
    first_text: Option<String>,
}

impl Evidence {
    pub(super) fn add(&mut self, cell: &str, describe: impl FnOnce() -> String) {
        let cell = cell.trim_ascii();
        let shape = shape(cell);
        if !cell.is_empty() && !self.shapes.contains(&shape) {
            self.shapes.push(shape);
            if shape == Shape::Text {
                self.first_text = Some(describe());
            }
        }
    }

    /// Whether the column is numbers, and some can only have `mark` as a decimal mark.
    pub(super) fn proves(&self, mark: DecimalMark) -> bool {
        self.first_text.is_none()
            && self.shapes.contains(&Shape::Decimal { mark, may_group: false })
    }

    /// `usual` is the decimal mark to assume where the column leaves it in doubt. The error says
    /// why a column is text although it has numbers or booleans.
    pub(super) fn column_type(&self, usual: Option<DecimalMark>) -> Result<ColumnType, &str> {
        let has = |shape| self.shapes.contains(&shape);
        let uses = |mark| {
            [false, true].into_iter().any(|may_group| has(Shape::Decimal { mark, may_group }))
        };
        let mark = if uses(DecimalMark::Comma) { DecimalMark::Comma } else { DecimalMark::Point };
        match (&self.shapes[..], &self.first_text) {
            ([] | [Shape::Text], _) => Ok(ColumnType::Text),
            (_, Some(first)) => Err(first),
            ([Shape::Boolean], _) => Ok(ColumnType::Boolean),
            (all, _) if all.iter().all(|it| matches!(it, Shape::Integer { .. })) => {
                Ok(ColumnType::Integer)
            }
            _ if has(Shape::Boolean) => Err("it has both numbers and booleans"),
            _ if has(Shape::Integer { fits_float: false }) => Err("a float would round some of it"),
            _ if mark == DecimalMark::Comma && uses(DecimalMark::Point) => {
                Err("its numbers have both points and commas")
            }
            _ if uses(mark) && !self.proves(mark) && usual != Some(mark) => {
                Err("the mark in its numbers could set off either decimals or thousands")
            }
            _ => Ok(ColumnType::Float(mark)),
        }
    }
}

fn shape(cell: &str) -> Shape {
    if boolean(cell).is_some() {
        return Shape::Boolean;
    }
    let (whole, rest) = split_digits(cell.strip_prefix('-').unwrap_or(cell));
    if whole.len() > 1 && whole.starts_with('0') {
        return Shape::Text;
    }
    let is_float = |mark| float(cell, mark).is_some_and(|it| keeps_digits(it, cell));
    let mark = match rest.as_bytes() {
        [] => {
            let integer = |number| Shape::Integer { fits_float: crate::fits_float(number) };
            return cell.parse().map_or(Shape::Text, integer);
        }
        [b'.', ..] => DecimalMark::Point,
        [b',', ..] => DecimalMark::Comma,
        // With no sign, as in 12E3, it is more likely a code.
        [b'e' | b'E', b'+' | b'-', ..] if is_float(DecimalMark::Point) => return Shape::PowerOfTen,
        _ => return Shape::Text,
    };
    let (fraction, exponent) = split_digits(&rest[1..]);
    let digits = whole.bytes().chain(fraction.trim_end_matches('0').bytes());
    let is_short = digits.skip_while(|digit| *digit == b'0').count() <= FLOAT_DIGITS;
    let is_number = (is_short || !exponent.is_empty()) && is_float(mark);
    let may_group = (1..=3).contains(&whole.len())
        && whole != "0"
        && fraction.len() == 3
        && exponent.is_empty();
    if is_number && !fraction.is_empty() { Shape::Decimal { mark, may_group } } else { Shape::Text }
}

/// Whether printing `number` can give the digits of the cell that it was read from.
fn keeps_digits(number: f64, cell: &str) -> bool {
    let is_cell = |printed: String| significant_digits(&printed).eq(significant_digits(cell));
    match significant_digits(cell).count() {
        0 => true,
        _ if !number.is_normal() => false,
        count if count <= f64::DIGITS as usize => true,
        count => is_cell(format!("{number:e}")) || is_cell(format!("{number:.*e}", count - 1)),
    }
}

fn significant_digits(number: &str) -> impl Iterator<Item = u8> {
    let mantissa = number.split_once(['e', 'E']).map_or(number, |(mantissa, _)| mantissa);
    mantissa.trim_matches(['-', '0', '.', ',']).bytes().filter(u8::is_ascii_digit)
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

fn boolean(cell: &str) -> Option<bool> {
    let is_true = cell.eq_ignore_ascii_case("true");
    (is_true || cell.eq_ignore_ascii_case("false")).then_some(is_true)
}

fn float(cell: &str, mark: DecimalMark) -> Option<f64> {
    match mark {
        DecimalMark::Point => cell.parse().ok(),
        DecimalMark::Comma => cell.replace(',', ".").parse().ok(),
    }
}

impl ColumnType {
    /// `None` for a blank cell, unless the column is text.
    pub(super) fn value(self, cell: &str) -> Result<Option<ValueRef<'_>>, &'static str> {
        let value = match (self, cell.trim_ascii()) {
            (Self::Text, _) => Some(ValueRef::String(cell)),
            (_, "") => return Ok(None),
            (Self::Boolean, cell) => boolean(cell).map(ValueRef::Boolean),
            (Self::Integer, cell) => cell.parse().ok().map(ValueRef::Integer),
            (Self::Float(mark), cell) => float(cell, mark).map(ValueRef::Float),
        };
        value.map(Some).ok_or("the file has changed since its types were inferred")
    }
}
