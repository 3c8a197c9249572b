//! How values, conditions and writes are written in arguments.
//!
//! Every `NAME OP VALUE` is divided by [`clause`], and every name is read by [`unquoted`], so the
//! same text means the same in each command. In `ENTITY.ATTRIBUTE` the attribute follows the last
//! dot. What cannot be written here can be given to `transact` as JSON.

use meridian_api::json;
use meridian_model::api::IdempotencyKey;
use meridian_model::query::Filter;
use meridian_model::{
    AsOf, Condition, Edit, Field, Key, Name, Position, Read, RequestId, SearchRead, Selection,
    Test, Value, WriteIntent, WriteTarget,
};

type Parsed<T> = Result<T, String>;

const SIGNS: [char; 4] = ['=', '!', '<', '>'];

#[derive(Clone, Copy, PartialEq)]
enum Operator {
    /// `=`, which sets or compares.
    Is,
    /// `==`, which only compares.
    Equals,
    NotEquals,
    LessThan,
    AtMost,
    GreaterThan,
    AtLeast,
}

/// `NAME OP VALUE`, without the spaces around each part.
struct Clause<'a> {
    name: String,
    /// The name as it was written, with any quotes.
    spelled: &'a str,
    operator: Operator,
    operand: &'a str,
}

/// `None` if the text has no operator.
fn clause(text: &str) -> Parsed<Option<Clause<'_>>> {
    let mut strings = serde_json::Deserializer::from_str(text).into_iter::<String>();
    let quoted = strings.next().and_then(Result::ok).map_or(0, |_| strings.byte_offset());
    let after = &text[quoted..];
    let Some(sign) = after.find(['=', '<', '>']) else { return Ok(None) };
    // So that `+=` and its like are refused, and not taken for the end of a name.
    let bare = after[..sign].trim_end_matches(['!', '+', '-', '*', '/', ':', '~', '^']);
    let rest = &after[bare.len()..];
    let operand = after[sign..].trim_start_matches(SIGNS);
    let operator = match &rest[..rest.len() - operand.len()] {
        "=" => Operator::Is,
        "==" => Operator::Equals,
        "!=" => Operator::NotEquals,
        "<" => Operator::LessThan,
        "<=" => Operator::AtMost,
        ">" => Operator::GreaterThan,
        ">=" => Operator::AtLeast,
        other => return Err(no_operator(other)),
    };
    let is_pattern = operand.starts_with('~') && !operand.starts_with("~/");
    let (name, operand) = (text[..quoted + bare.len()].trim(), operand.trim());
    if is_pattern || operand.starts_with(SIGNS) || name.ends_with('!') {
        return Err(no_operator("that"));
    }
    if name.is_empty() {
        return Err("a name must come before the operator, in the same argument".into());
    }
    Ok(Some(Clause { name: one_name(name)?, spelled: name, operator, operand }))
}

/// An attribute, an entity or a field. Wholly in JSON's quotes, it may have any character.
fn unquoted(text: &str) -> Parsed<String> {
    let parts = || text.split(['.', '[', ']']);
    let has_other_quotes = parts().any(|it| it.starts_with(['\'', '\u{2018}', '\u{201c}']))
        && parts().any(|it| it.ends_with(['\'', '\u{2019}', '\u{201d}']));
    if !text.contains('"') && !has_other_quotes {
        return Ok(text.into());
    }
    serde_json::from_str(text).map_err(|_| {
        format!(r#"double quotes must enclose all of {text}, as in "slot/8.A+" or "pipe/6\".kg""#)
    })
}

/// A name where a list or a pattern may have been meant. As one name, that would check nothing.
fn one_name(text: &str) -> Parsed<String> {
    if text.contains([',', '*']) && !text.contains('"') {
        return Err(several_names(text));
    }
    unquoted(text)
}

fn several_names(text: &str) -> String {
    format!("{text} looks like several names; give each apart, or one as {text:?}")
}

/// `ENTITY.ATTRIBUTE` as it was written. With a space beside the dot it would name another field,
/// which is absent, and so would check nothing.
fn unpadded(text: &str) -> Parsed<&str> {
    let Some((entity, attribute)) = text.rsplit_once('.').filter(|_| !text.contains('"')) else {
        return Ok(text);
    };
    if [entity, attribute].iter().any(|it| it.trim() != *it) {
        return Err(format!(
            "the attribute follows the last dot of {text:?}, and a name there starts or ends with a \
             space; remove that, or put it all in double quotes"
        ));
    }
    if text.starts_with('!') {
        return Err(format!("! negates nothing here; use != or =null, or give a key as {text:?}"));
    }
    in_brackets(entity).map(unpadded).transpose()?;
    Ok(text)
}

/// A field that is given by itself. With an operator in it, it would name one that is absent.
fn lone_field(text: &str) -> Parsed<&str> {
    let (entity, attribute) = text.rsplit_once('.').unwrap_or(("", text));
    // A key in base64 ends with such signs, and has no dot.
    let key = if entity.contains('.') { entity } else { entity.trim_end_matches('=') };
    let has_operator = [key, attribute].iter().any(|it| it.contains(['=', '<', '>']));
    if has_operator && !text.contains('"') {
        return Err(format!(
            "{text} has an operator, but only a name will do here; if it is one, give it as {text:?}"
        ));
    }
    unpadded(text)
}

fn no_operator(signs: &str) -> String {
    format!(
        "{signs} is not an operator; put a name or a value that has such signs in double quotes"
    )
}

impl Clause<'_> {
    /// JSON if it is JSON, and otherwise a string. `null` is `None`.
    fn value(&self) -> Parsed<Option<Value>> {
        let text = self.operand;
        if serde_json::from_str::<serde::de::IgnoredAny>(text).is_ok() {
            return json::parse_value(text).map_err(|error| error.message);
        }
        let is_equality = matches!(self.operator, Operator::Is | Operator::Equals);
        if text.is_empty() && !is_equality {
            return Err("a value must follow the operator, in the same argument".into());
        }
        // A second operator may be another condition, or show that the first is part of a name.
        if resembles_json(text) || text.contains(['=', '<', '>']) {
            // Postcodes and telephone numbers are everyday strings, and `.5` is not.
            let is_code = text.bytes().all(|it| it.is_ascii_digit());
            let is_fraction = text.contains('.') && text.parse::<f64>().is_ok();
            let advice =
                format!("write it as JSON does, or as {text:?} with the quotes for a string");
            if is_fraction || !(is_equality || is_code) {
                return Err(format!("{text} has two readings; {advice}"));
            }
            crate::output::note(format_args!("note: {text} is taken as a string; {advice}"));
        }
        Ok(Some(text.into()))
    }

    /// The name, as `ENTITY.ATTRIBUTE`, unless that may run on to a later operator.
    fn field_name(&self) -> Parsed<&str> {
        let is_word = |it: &str| it.chars().all(|it| it.is_alphanumeric() || "_- ".contains(it));
        let before_signs = self.operand.rsplit(SIGNS).skip(1);
        let mut names = before_signs.filter_map(|it| Some(it.rsplit_once('.')?.1));
        let is_bare = !self.operand.starts_with('"');
        if is_bare && self.operand.contains(['=', '<', '>']) && names.any(is_word) {
            return Err(
                "it has two operators; put the field, or the value, in double quotes".into()
            );
        }
        unpadded(self.spelled)?;
        Ok(&self.name)
    }

    fn present(&self) -> Parsed<Value> {
        self.value()?.ok_or_else(|| "null will not do here".into())
    }
}

/// Whether text that is not JSON is another language's number, constant or quoted string.
fn resembles_json(text: &str) -> bool {
    let digits = text.replace([',', '_', '\''], "").replace('\u{2212}', "-");
    digits.parse::<f64>().is_ok()
        || ["true", "false", "null"].iter().any(|it| it.eq_ignore_ascii_case(text))
        || text.starts_with(['"', '\'', '\u{201c}', '\u{2018}'])
}

/// A clause whose operator is `=`.
fn assignment<'a>(text: &'a str, shape: &str) -> Parsed<Clause<'a>> {
    let found = clause(text)?.filter(|it| it.operator == Operator::Is);
    found.ok_or_else(|| format!("expected {shape}"))
}

/// A field that is read. Only a write's [`target`] can be in brackets.
fn field(text: &str) -> Parsed<Field> {
    let field = split_field(plain(text)?)?;
    plain(&field.entity)?;
    Ok(field)
}

fn plain(text: &str) -> Parsed<&str> {
    if in_brackets(text).is_some_and(|it| it.contains('.')) {
        return Err("only the entity that is written can be [ENTITY.ATTRIBUTE]; give a key".into());
    }
    Ok(text)
}

fn in_brackets(text: &str) -> Option<&str> {
    text.strip_prefix('[')?.strip_suffix(']')
}

fn split_field(text: &str) -> Parsed<Field> {
    let (entity, attribute) = text.rsplit_once('.').ok_or("expected ENTITY.ATTRIBUTE")?;
    Ok(Field::new(entity, one_attribute(attribute)?))
}

fn one_attribute(name: &str) -> Parsed<&str> {
    let why = "only --read takes * for every attribute; name each one";
    if name == "*" { Err(why.into()) } else { Ok(name) }
}

/// One that is given by itself, or in a list such as `holder, slot`.
pub(super) fn attribute(text: &str) -> Parsed<Name> {
    Ok(one_attribute(&unquoted(text.trim())?)?.into())
}

/// `ATTRIBUTE=VALUE`.
pub(super) fn change(text: &str) -> Parsed<(Name, Option<Value>)> {
    let clause = assignment(text, "ATTRIBUTE=VALUE")?;
    Ok((one_attribute(&clause.name)?.into(), clause.value()?))
}

#[derive(Clone, Debug, PartialEq)]
pub(super) enum SearchTermArg {
    Equals(Name, Value),
    Bound(Name, Filter),
    Words(String),
}

pub(super) fn term(text: &str) -> Parsed<SearchTermArg> {
    let Some(clause) = clause(text)? else { return Ok(SearchTermArg::Words(text.into())) };
    let (name, value) = (clause.name.as_str().into(), clause.present());
    let filter = match clause.operator {
        Operator::Is | Operator::Equals => return Ok(SearchTermArg::Equals(name, value?)),
        Operator::NotEquals => return Err("a search has no !=; name the values to find".into()),
        Operator::LessThan => Filter::LessThan,
        Operator::AtMost => Filter::AtMost,
        Operator::GreaterThan => Filter::GreaterThan,
        Operator::AtLeast => Filter::AtLeast,
    };
    Ok(SearchTermArg::Bound(name, filter(value?)))
}

/// `CLIENT:SEQUENCE`.
pub(super) fn idempotency_key(text: &str) -> Parsed<IdempotencyKey> {
    let id = text.rsplit_once(':').and_then(|(client, sequence)| {
        Some(RequestId { client: client.into(), sequence: sequence.parse().ok()? })
    });
    Ok(IdempotencyKey::new(id.ok_or("expected CLIENT:SEQUENCE, such as depot-17:42")?, 0))
}

/// `ENTITY.ATTRIBUTE@POSITION`, or `ENTITY.*@POSITION`.
pub(super) fn read(text: &str) -> Parsed<Read> {
    let (seen, position) = seen_at(text).ok_or("expected ENTITY.ATTRIBUTE@POSITION")?;
    let after_dot = seen.trim().split_once('.').map_or("", |it| it.1);
    if after_dot.contains(char::is_whitespace) && !seen.contains('"') {
        return Err(several_names(seen.trim()));
    }
    let seen = match lone_field(seen.trim())?.strip_suffix(".*") {
        Some(entity) if !entity.contains('"') => one_name(entity)? + ".*",
        _ => one_name(seen.trim())?,
    };
    if let Some(entity) = seen.strip_suffix(".*") {
        return Ok(Read { entity: plain(entity)?.into(), attributes: Selection::All, position });
    }
    let Field { entity, attribute } = field(&seen)?;
    let attributes = Selection::only([attribute]);
    Ok(Read { entity, attributes, position })
}

/// `ATTRIBUTE=VALUE@POSITION`, with no hits yet.
pub(super) fn search(text: &str) -> Parsed<SearchRead> {
    const SHAPE: &str = "ATTRIBUTE=VALUE@POSITION";
    let (seen, position) = seen_at(text).ok_or_else(|| format!("expected {SHAPE}"))?;
    let SearchTermArg::Equals(attribute, wanted) = term(seen)? else {
        return Err(format!("expected {SHAPE}"));
    };
    Ok(SearchRead::new(attribute, wanted, position, Vec::new()))
}

/// An entity's key, or the start of one.
pub(crate) fn key(text: &str) -> Parsed<Key> {
    Ok(unquoted(text)?.as_str().into())
}

/// A whole number, or a time in RFC 3339.
pub(super) fn as_of(text: &str) -> Parsed<AsOf> {
    meridian_transfer::import::parse_as_of(text)
}

fn seen_at(text: &str) -> Option<(&str, Position)> {
    let (seen, at) = text.rsplit_once('@')?;
    Some((seen, Position(at.trim().parse().ok()?)))
}

/// `ENTITY.ATTRIBUTE`, a comparison, and a value.
pub(super) fn condition(text: &str) -> Parsed<Condition> {
    const SHAPE: &str = "expected ENTITY.ATTRIBUTE, one of = != < <= > >=, and a value";
    let clause = clause(text)?.ok_or(SHAPE)?;
    let test = match clause.operator {
        Operator::Is | Operator::Equals => clause.value()?.map_or(Test::Absent, Test::Equals),
        Operator::NotEquals => clause.value()?.map_or(Test::Present, Test::NotEquals),
        Operator::LessThan => Test::LessThan(clause.present()?),
        Operator::AtMost => Test::AtMost(clause.present()?),
        Operator::GreaterThan => Test::GreaterThan(clause.present()?),
        Operator::AtLeast => Test::AtLeast(clause.present()?),
    };
    Ok(Condition::Test(field(clause.field_name()?)?, test))
}

/// A key, or `[ENTITY.ATTRIBUTE]` for the entity whose key that attribute holds.
fn target(text: &str) -> Parsed<WriteTarget> {
    match in_brackets(text) {
        Some(holder) => field(holder).map(WriteTarget::From),
        None => Ok(WriteTarget::Key(text.into())),
    }
}

fn edit(text: &str, operand: impl FnOnce(&Clause) -> Parsed<Edit>) -> Parsed<WriteIntent> {
    let clause = assignment(text, "ENTITY.ATTRIBUTE=...")?;
    let Field { entity, attribute } = split_field(clause.field_name()?)?;
    let (target, edits) = (target(&entity)?, vec![(attribute, operand(&clause)?)]);
    Ok(WriteIntent { target, remove: false, edits, set_as_of: None, erase: None })
}

pub(super) fn set(text: &str) -> Parsed<WriteIntent> {
    edit(text, |new| Ok(new.value()?.map_or(Edit::Remove, Edit::Set)))
}

pub(super) fn add(text: &str) -> Parsed<WriteIntent> {
    edit(text, |amount| amount.present().map(Edit::Add))
}

pub(super) fn copy(text: &str) -> Parsed<WriteIntent> {
    edit(text, |source| field(&one_name(lone_field(source.operand)?)?).map(Edit::Copy))
}

pub(super) fn remove(text: &str) -> Parsed<WriteIntent> {
    let has_value = text.split_once('.').is_some_and(|it| it.1.contains(['=', '<', '>']));
    if let Some(field) = in_brackets(text).or(has_value.then_some(text)) {
        // Advice to quote it must keep the brackets, or it would remove another entity.
        lone_field(field)
            .map_err(|why| why.replace(&format!("{field:?}"), &format!("{text:?}")))?;
    }
    // Keys often have dots, as addresses do.
    if text.contains('.') && !text.contains('"') && in_brackets(text).is_none() {
        crate::output::note(format_args!(
            "note: {text} is taken as an entity's key; to remove an attribute, use --set {text}=null"
        ));
    }
    Ok(WriteIntent {
        target: target(&one_name(text)?)?,
        remove: true,
        edits: Vec::new(),
        set_as_of: None,
        erase: None,
    })
}

#[cfg(test)]
mod tests {
    use meridian_client::{update, update_from, when};

    use super::*;

    fn value(text: &str) -> Parsed<Option<Value>> {
        change(&format!("a={text}")).map(|(_, value)| value)
    }

    #[test]
    fn the_same_text_has_the_same_name_and_value_in_every_command() {
        for (text, meant) in [
            ("s = held ", Value::from("held")),
            ("s= 1", 1.into()),
            (r#"s = " =x""#, " =x".into()),
            ("s=+4412345", "+4412345".into()),
            ("s=~/a!", "~/a!".into()),
            ("s=-1", (-1).into()),
        ] {
            assert_eq!(change(text), Ok(("s".into(), Some(meant.clone()))));
            assert_eq!(term(text), Ok(SearchTermArg::Equals("s".into(), meant.clone())));
            let seen = SearchRead::new("s".into(), meant.clone(), Position(7), Vec::new());
            assert_eq!(search(&format!("{text}@7")), Ok(seen));
            let text = format!("a!b.{text}");
            assert_eq!(set(&text), Ok(update("a!b").set("s", meant.clone()).into()));
            assert_eq!(condition(&text), Ok(when("a!b", "s").equals(meant)));
        }
        assert_eq!(term("s==held"), term("s=held"));
        assert_eq!(change(r#""a<b+" = 1"#), Ok(("a<b+".into(), Some(1.into()))));
        assert_eq!(term("fish!"), Ok(SearchTermArg::Words("fish!".into())));
    }

    #[test]
    fn what_is_not_understood_is_refused_by_every_command() {
        let texts = "n!==1|n===1|n<>0|n=>1|n=<1|n=!1|n> =1|n! =1|n+=1|n:=1|n=~x|n>|n>.5|n=.5|n=5.|\
                     n>+5|n<1,000|n!=NULL|n!='x'";
        for text in texts.split('|') {
            let field = format!("a.{text}");
            assert!(change(text).is_err() && term(text).is_err(), "{text}");
            assert!(set(&field).is_err() && condition(&field).is_err(), "{text}");
        }
        assert!(change("n==1").is_err() && change("n>=1").is_err() && set("a.n!=1").is_err());
        assert!(term("n!=1").is_err() && term("=").is_err() && search("n>=1@7").is_err());
    }

    #[test]
    fn quotes_around_a_name_mean_the_same_in_every_option() {
        assert_eq!(read(r#" "k==.n" @7"#), read("k==.n@7"));
        let copied = update("k==").copy("old", Field::new("k==", "new"));
        assert_eq!(copy(r#""k==.old"="k==.new""#), Ok(copied.into()));
        assert_eq!(remove(r#""k==""#), remove("k=="));
        assert_eq!(key(r#""k==""#), Ok("k==".into()));
        assert_eq!(set(r#""6\".n"=1"#), Ok(update("6\"").set("n", 1).into()));
        assert_eq!(set("'t Zand.n=1"), Ok(update("'t Zand").set("n", 1).into()));
    }

    #[test]
    fn quotes_around_part_of_a_name_are_refused_by_every_option() {
        for name in [r#"a."A+""#, r#""a".n"#, r#""a"."n""#, r#"["a.b"].n"#, "a.'A+'", "“a.n”"] {
            assert!(set(&format!("{name}=1")).is_err(), "{name}");
            assert!(condition(&format!("{name}=null")).is_err(), "{name}");
            assert!(read(&format!("{name}@7")).is_err(), "{name}");
            assert!(copy(&format!("a.n={name}")).is_err() && remove(name).is_err(), "{name}");
        }
    }

    #[test]
    fn a_space_beside_a_fields_dot_is_refused_by_every_option() {
        for name in ["e. holder", "e .holder", "e . holder", "e.\u{a0}holder", "e.\tholder"] {
            assert!(condition(&format!("{name}=null")).is_err(), "{name}");
            assert!(read(&format!("{name}@7")).is_err() && set(&format!("{name}=1")).is_err());
            assert!(copy(&format!("a.n={name}")).is_err() && remove(&format!("[{name}]")).is_err());
            assert!(set(&format!("[{name}].n=1")).is_err(), "{name}");
        }
        assert!(read("e .*@7").is_err() && set("[ c/3.slot ].n=1").is_err());
        assert_eq!(condition(r#""e. n"=null"#), Ok(when("e", " n").is_absent()));
        assert_eq!(condition("St. John.net kg = 1"), Ok(when("St. John", "net kg").equals(1)));
        assert_eq!(change("No. of items=3"), Ok(("No. of items".into(), Some(3.into()))));
    }

    #[test]
    fn a_value_is_refused_where_only_a_name_is_taken() {
        for name in ["e.holder=null", "e.kg>=1.5", "e.n != 1", "e.holder=", "e.kg=.5"] {
            assert!(read(&format!("{name}@7")).is_err(), "{name}");
            assert!(copy(&format!("a.n={name}")).is_err() && remove(name).is_err(), "{name}");
        }
        assert!(read("kg=1.5@7").is_err());
        assert!(remove("[day=1.p]").unwrap_err().ends_with(r#""[day=1.p]""#));
        assert!(read(r#""day=1.n"@7"#).is_ok() && remove("day=1").is_ok());
    }

    #[test]
    fn a_list_is_not_taken_for_one_name() {
        for name in ["e.a,b", "e.a, b", "e.a,f.b", "e,f.a", "e.a@7,f.b", "e.{a,b}"] {
            assert!(read(&format!("{name}@7")).is_err(), "{name}");
            assert!(condition(&format!("{name}=null")).is_err(), "{name}");
            assert!(set(&format!("{name}=1")).is_err() && change(&format!("{name}=1")).is_err());
            assert!(copy(&format!("a.n={name}")).is_err() && remove(name).is_err(), "{name}");
        }
        assert_eq!(read(r#""e.a,b"@7"#).map(|it| it.attributes), Ok(Selection::only(["a,b"])));
    }

    #[test]
    fn nor_is_a_list_with_spaces_or_a_negation() {
        assert!(read("e.a b@7").is_err() && read("e.a f.b@7").is_err());
        assert!(read(r#""e.a b"@7"#).is_ok() && read("New York.n @7").is_ok());
        assert!(condition("!e.a=null").is_err() && condition("! e.a=1").is_err());
        assert_eq!(condition(r#""!e.a"=null"#), Ok(when("!e", "a").is_absent()));
    }

    #[test]
    fn a_star_is_refused_wherever_it_is_not_every_attribute() {
        for name in ["e.* ", r#""e.*""#, "e/*.n", "e.n* ", "e. * "] {
            assert!(condition(&format!("{name}=null")).is_err(), "{name}");
            assert!(set(&format!("{name}=null")).is_err(), "{name}");
            assert!(copy(&format!("a.n={name}")).is_err(), "{name}");
        }
        assert!(change("* =null").is_err() && attribute("*").is_err());
        assert!(read("e/*.*@7").is_err() && read("e/*.n@7").is_err());
        assert_eq!(read(r#""e/*.*"@7"#).map(|it| it.entity), Ok("e/*".into()));
    }

    #[test]
    fn brackets_are_refused_wherever_they_are_not_followed() {
        for name in ["[c/3.slot].h", r#""[c/3.slot].h""#, "[c/3.slot]"] {
            assert!(condition(&format!("{name}=null")).is_err(), "{name}");
            assert!(read(&format!("{name}@7")).is_err(), "{name}");
            assert!(copy(&format!("a.n={name}")).is_err(), "{name}");
        }
        assert!(set("[[c/3.slot].bay].n=1").is_err() && remove("[[c/3.slot].bay]").is_err());
        assert_eq!(condition("[::1].n=1"), Ok(when("[::1]", "n").equals(1)));
    }

    #[test]
    fn a_second_operator_that_may_be_the_one_meant_is_refused() {
        assert!(condition("e.n!=1 && e.m!=2").is_err());
        assert!(condition("e.n!=1 && m!=2").is_err() && set("x.com/?id=7.n=2").is_err());
        assert_eq!(set("a.url=x.com/?id=7"), Ok(update("a").set("url", "x.com/?id=7").into()));
    }

    #[test]
    fn a_value_is_json_or_else_a_string() {
        assert_eq!(value("12"), Ok(Some(12.into())));
        assert_eq!(value("1.5"), Ok(Some(1.5.into())));
        assert_eq!(value("true"), Ok(Some(true.into())));
        assert_eq!(value("null"), Ok(None));
        assert_eq!(value("\"12\""), Ok(Some("12".into())));
        for text in ["loaded", "01234", "frozen fish", "", "a=b"] {
            assert_eq!(value(text), Ok(Some(text.into())));
        }
        assert!(value("99999999999999999999").is_err());
    }

    #[test]
    fn conditions_and_writes_mean_what_they_say() {
        assert_eq!(condition("slot/8.holder=null"), Ok(when("slot/8", "holder").is_absent()));
        assert_eq!(condition("a.b.c != null"), Ok(when("a.b", "c").is_present()));
        assert_eq!(condition("a.n>=-3"), Ok(when("a", "n").at_least(-3)));
        assert_eq!(condition("a.n<2"), Ok(when("a", "n").less_than(2)));
        assert_eq!(condition("a.s=x<y"), Ok(when("a", "s").equals("x<y")));
        assert_eq!(set("a.w=1.5"), Ok(update("a").set("w", 1.5).into()));
        assert_eq!(set("[c/3.slot].h=null"), Ok(update_from("c/3", "slot").unset("h").into()));
        assert_eq!(copy("a.x=b.y"), Ok(update("a").copy("x", Field::new("b", "y")).into()));
        assert_eq!(read("a.*@7").map(|read| read.attributes), Ok(Selection::All));
        assert!(condition("a.n<null").is_err() && read("a.b").is_err() && set("a=1").is_err());
    }
}
