//! Finds the shape of a type, and of every type inside it, by posing as a decoder.
//!
//! Asked for a number, it makes one up; for a list, it gives one element; for an enum, it picks a
//! variant. It notes what it was asked for. The first meeting with an enum plans one more walk for
//! each other variant: the same choices as far as there, and then that one. So every variant of
//! every enum is reached, however deep or private, and each walk leaves a value to use as a sample.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fmt;

use serde::de::value::Error;
use serde::de::{
    Deserialize, DeserializeSeed, Deserializer, EnumAccess, Error as _, IntoDeserializer,
    MapAccess, SeqAccess, VariantAccess, Visitor,
};

type Result<T, E = Error> = std::result::Result<T, E>;

/// The named types that have been met so far.
#[derive(Default)]
pub(crate) struct TracedSchema {
    /// By full path.
    types: BTreeMap<&'static str, Definition>,
    /// Of everything that was decoded, which includes the types that are transparent.
    paths: BTreeSet<&'static str>,
}

struct Definition {
    name: &'static str,
    /// The name, and a number if an earlier type has the same.
    unique_name: String,
    /// A struct has one. An enum has one for each variant, under its number.
    lines: BTreeMap<u32, String>,
}

/// The variants to pick, in the order that their enums are met. After those, it picks the first.
#[derive(Default)]
struct TracePlan {
    choices: Vec<u32>,
    /// The variant that it is for.
    aim: Option<String>,
}

struct Tracer<'a> {
    schema: &'a mut TracedSchema,
    plans: &'a mut VecDeque<TracePlan>,
    choices: Vec<u32>,
    enums_met: usize,
    /// The named types that are being decoded, outermost first.
    inside: Vec<&'static str>,
    /// Each value that is decoded leaves its shape here, for the value that holds it to take.
    shapes: Vec<String>,
    /// Made-up values differ, so that a sample changes if two fields change places.
    count: u8,
}

impl TracedSchema {
    /// Gives the shape of `T`; a value of it; and another for each variant that is new here.
    pub(crate) fn trace<T: Deserialize<'static>>(&mut self) -> (String, Vec<(Option<String>, T)>) {
        let (mut plans, mut values) = (VecDeque::from([TracePlan::default()]), Vec::new());
        let mut shape = String::new();
        while let Some(TracePlan { choices, aim }) = plans.pop_front() {
            let (enums_met, inside, shapes, count) = Default::default();
            let plans = &mut plans;
            let mut walk =
                Tracer { schema: self, plans, choices, enums_met, inside, shapes, count };
            let value = walk.decode(std::marker::PhantomData);
            let value = value.unwrap_or_else(|why| panic!("tracing {}: {why}", type_name::<T>()));
            shape = walk.shapes.concat();
            values.push((aim, value));
        }
        (shape, values)
    }

    pub(crate) fn holds(&self, path: &str) -> bool {
        self.paths.iter().any(|it| it.split(['<', '>']).any(|part| part == path))
    }
}

impl fmt::Display for TracedSchema {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let types = self.types.values().map(|it| (&it.unique_name, &it.lines));
        BTreeMap::from_iter(types).into_iter().try_for_each(|(name, lines)| {
            lines.values().try_for_each(|line| writeln!(f, "{name}{line}"))
        })
    }
}

impl Tracer<'_> {
    fn decode<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value> {
        self.schema.paths.insert(type_name::<S::Value>());
        seed.deserialize(self)
    }

    /// Inside a type that holds itself, lists and options are left empty, so that the walk ends.
    fn is_recursing(&self) -> bool {
        (1..self.inside.len()).any(|depth| self.inside[..depth].contains(&self.inside[depth]))
    }

    /// Decodes a value, and gives the shapes of its parts.
    fn parts<T>(
        &mut self,
        decode: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<(T, Vec<String>)> {
        let start = self.shapes.len();
        Ok((decode(self)?, self.shapes.split_off(start)))
    }

    /// Decodes a value with no name, whose shape is that of its parts between `brackets`.
    fn unnamed<T>(
        &mut self,
        (open, close): (&str, &str),
        decode: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (value, parts) = self.parts(decode)?;
        self.shapes.push(format!("{open}{}{close}", parts.join(", ")));
        Ok(value)
    }

    /// Decodes a struct or one variant of an enum, and takes its shape for this `line` of `T`.
    fn named<T>(
        &mut self,
        (name, line): (&'static str, u32),
        decode: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<T> {
        let (path, types) = (type_name::<T>(), &mut self.schema.types);
        let unique_name = match types.values().filter(|it| it.name == name).count() {
            0 => name.into(),
            earlier => format!("{name}#{}", earlier + 1),
        };
        types.entry(path).or_insert(Definition { name, unique_name, lines: BTreeMap::new() });
        self.inside.push(path);
        let (value, parts) = self.parts(decode)?;
        let is_whole = !self.is_recursing();
        self.inside.pop();
        let definition = self.schema.types.get_mut(path).expect("it was entered");
        if is_whole {
            definition.lines.insert(line, parts.concat());
        }
        self.shapes.push(definition.unique_name.clone());
        Ok(value)
    }

    fn tuple<V: Visitor<'static>>(&mut self, len: usize, visitor: V) -> Result<V::Value> {
        self.unnamed(("(", ")"), |walk| visitor.visit_seq(Elements(walk, len)))
    }

    fn fields<V: Visitor<'static>>(&mut self, names: &[&str], visitor: V) -> Result<V::Value> {
        let (value, parts) = self.parts(|walk| visitor.visit_seq(Elements(walk, names.len())))?;
        let fields = names.iter().zip(parts).map(|(name, shape)| format!("{name}: {shape}"));
        self.shapes.push(format!(" {{ {} }}", Vec::from_iter(fields).join(", ")));
        Ok(value)
    }

    fn choose<T>(&mut self, name: &str, variants: &[&str]) -> u32 {
        if self.enums_met == self.choices.len() {
            self.choices.push(0);
        }
        let so_far = &self.choices[..self.enums_met];
        if !self.schema.types.contains_key(type_name::<T>()) {
            self.plans.extend((0..).zip(variants).skip(1).map(|(choice, variant)| TracePlan {
                choices: [so_far, &[choice]].concat(),
                aim: Some(format!("{name}::{variant}")),
            }));
        }
        self.enums_met += 1;
        self.choices[self.enums_met - 1]
    }

    fn make_up(&mut self, shape: &str) -> u8 {
        self.shapes.push(shape.into());
        self.count = self.count % 100 + 1;
        self.count
    }
}

macro_rules! made_up {
    ($($method:ident $shape:literal => $visit:ident $value:expr;)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
            visitor.$visit($value(self.make_up($shape)))
        }
    )*};
}

fn text(count: u8) -> &'static str {
    &"abcdefgh"[usize::from(count % 7)..][..2]
}

impl Deserializer<'static> for &mut Tracer<'_> {
    type Error = Error;

    // Wide numbers take more than a byte, to show how. Bytes are empty: some types check theirs.
    made_up! {
        deserialize_bool "bool" => visit_bool |count| count % 2 == 1;
        deserialize_u8 "u8" => visit_u8 u8::from;
        deserialize_u16 "u16" => visit_u16 |count| 200 + u16::from(count);
        deserialize_u32 "u32" => visit_u32 |count| 200 + u32::from(count);
        deserialize_u64 "u64" => visit_u64 |count| 200 + u64::from(count);
        deserialize_u128 "u128" => visit_u128 |count| 200 + u128::from(count);
        deserialize_i8 "i8" => visit_i8 |count: u8| -count.cast_signed();
        deserialize_i16 "i16" => visit_i16 |count| -200 - i16::from(count);
        deserialize_i32 "i32" => visit_i32 |count| -200 - i32::from(count);
        deserialize_i64 "i64" => visit_i64 |count| -200 - i64::from(count);
        deserialize_f32 "f32" => visit_f32 f32::from;
        deserialize_f64 "f64" => visit_f64 f64::from;
        deserialize_char "char" => visit_char char::from;
        deserialize_str "text" => visit_borrowed_str text;
        deserialize_string "text" => visit_borrowed_str text;
        deserialize_bytes "bytes" => visit_borrowed_bytes |_| &[];
        deserialize_byte_buf "bytes" => visit_borrowed_bytes |_| &[];
    }

    fn deserialize_unit<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.unnamed(("(", ")"), |_| visitor.visit_unit())
    }

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.unnamed(("Option<", ">"), |walk| match walk.is_recursing() {
            true => visitor.visit_none(),
            false => {
                walk.schema.paths.insert(type_name::<V::Value>());
                visitor.visit_some(walk)
            }
        })
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let len = usize::from(!self.is_recursing());
        self.unnamed(("[", "]"), |walk| visitor.visit_seq(Elements(walk, len)))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        let len = usize::from(!self.is_recursing());
        self.unnamed(("[(", ")]"), |walk| visitor.visit_map(Elements(walk, len)))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.tuple(len, visitor)
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.named((name, 0), |_| visitor.visit_unit())
    }

    fn deserialize_newtype_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        visitor: V,
    ) -> Result<V::Value> {
        self.named((name, 0), |walk| walk.tuple(1, visitor))
    }

    fn deserialize_tuple_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        len: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.named((name, 0), |walk| walk.tuple(len, visitor))
    }

    fn deserialize_struct<V: Visitor<'static>>(
        self,
        name: &'static str,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.named((name, 0), |walk| walk.fields(fields, visitor))
    }

    fn deserialize_enum<V: Visitor<'static>>(
        self,
        name: &'static str,
        variants: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        let choice = self.choose::<V::Value>(name, variants);
        self.named((name, choice), |walk| {
            walk.shapes.push(format!("::{}", variants[choice as usize]));
            let value = visitor.visit_enum(TracedVariant(walk, choice));
            walk.shapes.push(format!(" = {choice}"));
            value
        })
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value> {
        Err(Error::custom("the encoding does not describe itself"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    serde::forward_to_deserialize_any! { <V: Visitor<'static>> identifier ignored_any }
}

/// So many more elements, or entries of a map.
struct Elements<'a, 'b>(&'a mut Tracer<'b>, usize);

impl SeqAccess<'static> for Elements<'_, '_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>> {
        let Some(left) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = left;
        self.0.decode(seed).map(Some)
    }
}

impl MapAccess<'static> for Elements<'_, '_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value> {
        self.0.decode(seed)
    }
}

struct TracedVariant<'a, 'b>(&'a mut Tracer<'b>, u32);

impl EnumAccess<'static> for TracedVariant<'_, '_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl VariantAccess<'static> for TracedVariant<'_, '_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value> {
        self.0.unnamed(("(", ")"), |walk| walk.decode(seed))
    }

    fn tuple_variant<V: Visitor<'static>>(self, len: usize, visitor: V) -> Result<V::Value> {
        self.0.tuple(len, visitor)
    }

    fn struct_variant<V: Visitor<'static>>(
        self,
        fields: &'static [&'static str],
        visitor: V,
    ) -> Result<V::Value> {
        self.0.fields(fields, visitor)
    }
}

#[cfg(test)]
#[expect(dead_code, reason = "only their shapes are read")]
mod tests {
    use serde::Deserialize;

    use super::*;

    #[derive(Deserialize)]
    enum Tree {
        Leaf,
        Fork(Vec<Tree>),
        Nest { eggs: BTreeMap<u8, Option<Egg>> },
    }

    #[derive(Deserialize)]
    enum Egg {
        Plain,
        Speckled(Result<Speck, String>, Result<(), bool>),
    }

    #[derive(Deserialize)]
    struct Speck(i64);

    #[test]
    fn it_reaches_every_variant_of_nested_recursive_and_generic_types() {
        let mut schema = TracedSchema::default();
        let (shape, values) = schema.trace::<(u16, Tree)>();
        assert_eq!((&*shape, values.len()), ("(u16, Tree)", 6));
        let lines = [
            "Egg::Plain = 0",
            "Egg::Speckled(Result, Result#2) = 1",
            "Result::Ok(Speck) = 0",
            "Result::Err(text) = 1",
            "Result#2::Ok(()) = 0",
            "Result#2::Err(bool) = 1",
            "Speck(i64)",
            "Tree::Leaf = 0",
            "Tree::Fork([Tree]) = 1",
            "Tree::Nest { eggs: [(u8, Option<Egg>)] } = 2",
        ];
        assert_eq!(Vec::from_iter(schema.to_string().lines()), lines);
    }
}
