//! Infers a column's type from all of its own cells. A column is text unless every cell can be read
//! as another type, in only one way, and with no digit lost.

use std::borrow::Cow;
use std::net::Ipv4Addr;

use meridian_model::ValueRef;

/// A float that is printed in full has this many significant digits.
const FLOAT_DIGITS: usize = 17;
const MARKS: [DecimalMark; 2] = [DecimalMark::Point, DecimalMark::Comma];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum ColumnType {
    Text,
    Boolean,
    Integer,
    Float(DecimalMark),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DecimalMark {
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
    /// As in `12E3`, which is a code unless it is among floats.
    UnsignedPower,
    /// As in `1.234,50`, which is a number once the user names its decimal mark.
    NumberWith(DecimalMark),
    /// As in `(12)` or `12-`, which an accountant reads as negative.
    OddlySigned,
}

/// What a column's cells show of its type.
#[derive(Default)]
pub(super) struct Evidence {
    /// Each shape once, with where its first cell is and what that has.
    shapes: Vec<(Shape, String)>,
    /// A cell such as `1,250`, in a file where the column does not show which mark that is.
    doubt: Option<String>,
    /// Such a cell, whose point is taken for a decimal point.
    trusted: Option<String>,
    /// A cell such as `52.520`, whose marks set off thousands if the user is right about this column.
    grouped: Option<String>,
    /// One such as `192.168.178.101`, which does not count as `grouped`.
    address: Option<String>,
    /// One such as `8471.30`, whose last digit a number does not keep.
    padded: Option<String>,
    /// Some cell is like `12,5` or `1.234,50`.
    has_decimal_comma: bool,
}

impl Evidence {
    /// `given` is the decimal mark that the user has named.
    pub(super) fn add(
        &mut self,
        cell: &str,
        given: Option<DecimalMark>,
        describe: impl Fn() -> String,
    ) {
        let cell = cell.trim_ascii();
        let mut shape = shape_with(cell, given);
        if shape == Shape::Text
            && cell.bytes().all(|it| it.is_ascii_digit() || b"-.,".contains(&it))
        {
            let mark = MARKS.into_iter().find(|it| shape_with(cell, Some(*it)) != Shape::Text);
            shape = mark.map_or(shape, Shape::NumberWith);
        }
        if shape == Shape::Text && without_odd_sign(cell).is_some_and(|it| !is_text(it)) {
            shape = Shape::OddlySigned;
        }
        self.has_decimal_comma =
            self.has_decimal_comma || (given.is_none() && has_decimal_comma(cell));
        if ungrouped(cell, given).len() < cell.len() {
            let is_address = cell.parse::<Ipv4Addr>().is_ok();
            let first = if is_address { &mut self.address } else { &mut self.grouped };
            first.get_or_insert_with(&describe);
        }
        if matches!(shape, Shape::Decimal { .. }) && is_padded(cell) {
            self.padded.get_or_insert_with(&describe);
        }
        if !cell.is_empty() && self.first(shape).is_none() {
            self.shapes.push((shape, describe()));
        }
    }

    pub(super) fn has_decimal_comma(&self) -> bool {
        self.has_decimal_comma
    }

    /// Whether it has cells, and none of them is text.
    pub(super) fn is_typed(&self) -> bool {
        !self.shapes.is_empty() && self.first(Shape::Text).is_none()
    }

    /// Takes in one file's cells of the column. They settle no doubt about another file's.
    pub(super) fn merge(&mut self, file: Self, trusts_points: bool) {
        for mark in MARKS {
            let [sure, unsure] =
                [false, true].map(|may_group| file.first(Shape::Decimal { mark, may_group }));
            if let (None, Some(cell)) = (sure, unsure) {
                let is_trusted = trusts_points && mark == DecimalMark::Point;
                let first = if is_trusted { &mut self.trusted } else { &mut self.doubt };
                first.get_or_insert_with(|| cell.into());
            }
        }
        self.grouped = self.grouped.take().or(file.grouped);
        self.padded = self.padded.take().or(file.padded);
        self.address = self.address.take().or(file.address);
        self.has_decimal_comma |= file.has_decimal_comma;
        for (shape, cell) in file.shapes {
            if self.first(shape).is_none() {
                self.shapes.push((shape, cell));
            }
        }
    }

    /// The type, and anything that the user should know of it, to follow the column's name.
    pub(super) fn verdict(&self) -> (ColumnType, Option<String>) {
        let column_type = match self.column_type() {
            Ok(column_type) => column_type,
            Err(why) => return (ColumnType::Text, Some(format!("is kept as text, since {why}"))),
        };
        let remark = match (column_type, &self.trusted) {
            (ColumnType::Float(_), Some(cell)) => Some(format!(
                "is read with decimal points; {cell}, and if that is over a thousand, pass --decimal \
                 comma"
            )),
            (ColumnType::Float(_), _) if self.has_decimal_comma => {
                Some("is read with decimal commas; see --text".into())
            }
            (ColumnType::Text, _) => None,
            (ColumnType::Float(_), _) if let (Some(cell), None) = (&self.padded, &self.grouped) => {
                Some(format!("is read as numbers; {cell}, and if its last 0 matters, see --text"))
            }
            _ => self.grouped.as_ref().map(|cell| {
                format!(
                    "is read with marks for thousands; {cell}, and if that is wrong, see --text"
                )
            }),
        };
        (column_type, remark)
    }

    fn first(&self, shape: Shape) -> Option<&str> {
        self.shapes.iter().find(|it| it.0 == shape).map(|it| &*it.1)
    }

    /// The error says why a column is text although it has numbers or booleans.
    fn column_type(&self) -> Result<ColumnType, String> {
        let has = |shape| self.first(shape).is_some();
        let uses = |mark| {
            [false, true].into_iter().any(|may_group| has(Shape::Decimal { mark, may_group }))
        };
        let all = |test: fn(&Shape) -> bool| self.shapes.iter().all(|it| test(&it.0));
        let mark = if uses(DecimalMark::Comma) { DecimalMark::Comma } else { DecimalMark::Point };
        let has_floats = uses(mark) || has(Shape::PowerOfTen);
        let address = self.address.as_deref().filter(|_| self.grouped.is_none());
        let code = self.first(Shape::UnsignedPower).or(address).filter(|_| !has_floats);
        match (self.first(Shape::Text).or(code).or(self.first(Shape::OddlySigned)), &self.doubt) {
            _ if all(|it| *it == Shape::Text) => Ok(ColumnType::Text),
            _ if has(Shape::Text) && all(|it| matches!(it, Shape::Text | Shape::UnsignedPower)) => {
                Ok(ColumnType::Text)
            }
            (Some(cell), _) => Err(cell.into()),
            _ if let Some(cell) =
                MARKS.iter().find_map(|it| self.first(Shape::NumberWith(*it))) =>
            {
                Err(format!("{cell}; to get numbers, name their decimal mark with --decimal"))
            }
            _ if all(|it| *it == Shape::Boolean) => Ok(ColumnType::Boolean),
            _ if all(|it| matches!(it, Shape::Integer { .. })) => Ok(ColumnType::Integer),
            _ if has(Shape::Boolean) => Err("it has both numbers and booleans".into()),
            _ if has(Shape::Integer { fits_float: false }) => {
                Err("a float would round some of it".into())
            }
            _ if mark == DecimalMark::Comma && uses(DecimalMark::Point) => {
                Err("its numbers have both points and commas; see --decimal".into())
            }
            (_, Some(cell)) => Err(format!(
                "{cell}, whose mark could set off either decimals or thousands; to get numbers, \
                 pass --decimal point or --decimal comma"
            )),
            _ => Ok(ColumnType::Float(mark)),
        }
    }
}

pub(super) fn is_text(cell: &str) -> bool {
    shape(cell) == Shape::Text
}

/// Whether it is an amount, perhaps with a unit, that is a number only where commas mark decimals.
fn has_decimal_comma(cell: &str) -> bool {
    let amount = cell.trim_matches(|it: char| !it.is_ascii_digit() && !"[]".contains(it));
    let is_number = |mark| shape_with(amount, Some(mark)) != Shape::Text;
    // With three points and no comma, it may be a network address.
    (amount.contains(',') || amount.matches('.').count() == 2)
        && is_number(DecimalMark::Comma)
        && !is_number(DecimalMark::Point)
}

/// Whether a decimal number ends in a zero that printing it would not give back.
fn is_padded(cell: &str) -> bool {
    let fraction = cell.rsplit(['.', ',']).next().unwrap_or_default();
    fraction.len() > 1 && fraction.ends_with('0') && split_digits(fraction).1.is_empty()
}

fn without_odd_sign(cell: &str) -> Option<&str> {
    let in_brackets = || cell.strip_prefix('(')?.strip_suffix(')');
    cell.strip_prefix('\u{2212}').or(cell.strip_suffix('-')).or_else(in_brackets)
}

fn shape_with(cell: &str, given: Option<DecimalMark>) -> Shape {
    match (shape(&ungrouped(cell, given)), given) {
        (Shape::Decimal { mark, .. }, Some(given)) if mark != given => Shape::Text,
        (Shape::Decimal { mark, .. }, Some(_)) => Shape::Decimal { mark, may_group: false },
        (shape, _) => shape,
    }
}

/// Without the marks that set off its thousands, if the decimal mark is known and they are in place.
fn ungrouped(cell: &str, decimal: Option<DecimalMark>) -> Cow<'_, str> {
    let (decimal, group) = match decimal {
        Some(DecimalMark::Point) if cell.contains(',') => ('.', ','),
        Some(DecimalMark::Comma) if cell.contains('.') => (',', '.'),
        _ => return cell.into(),
    };
    let (whole, fraction) = cell.split_once(decimal).unwrap_or((cell, ""));
    let mut groups = whole.strip_prefix('-').unwrap_or(whole).split(group).map(split_digits);
    let is_grouped = groups.next().is_some_and(|it| matches!((it.0.len(), it.1), (1..=3, "")))
        && groups.all(|it| matches!((it.0.len(), it.1), (3, "")))
        && !fraction.contains(group);
    if is_grouped { cell.replace(group, "").into() } else { cell.into() }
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
        [b'e' | b'E', b'+' | b'-', ..] if is_float(DecimalMark::Point) => return Shape::PowerOfTen,
        [b'e' | b'E', ..] if is_float(DecimalMark::Point) => return Shape::UnsignedPower,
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
    pub(super) fn value(
        self,
        cell: &str,
        given: Option<DecimalMark>,
    ) -> Result<Option<ValueRef<'_>>, &'static str> {
        let value = match (self, &*ungrouped(cell.trim_ascii(), given)) {
            (Self::Text, _) => Some(ValueRef::String(cell)),
            (_, "") => return Ok(None),
            (Self::Boolean, cell) => boolean(cell).map(ValueRef::Boolean),
            (Self::Integer, cell) => cell.parse().ok().map(ValueRef::Integer),
            (Self::Float(mark), cell) => float(cell, mark).map(ValueRef::Float),
        };
        value.map(Some).ok_or("the file has changed since its types were inferred")
    }
}
