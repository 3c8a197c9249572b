//! The parts of `service.proto`'s `SearchRequest`.

use meridian_model::Name;
use meridian_model::query::{Filter, Sort};

use super::codec::{Decoded, ProtoMessage, ProtoReader, ProtoWriter, invalid, message};

message!(Sort { attribute = 1, descending = 2 });

/// `SearchFilter`.
impl ProtoMessage<'_> for (Name, Filter) {
    fn write(&self, out: &mut ProtoWriter<'_>) {
        out.put(1, &self.0);
        match &self.1 {
            Filter::AnyOf(values) => out.embed(2, |list| _ = list.put(1, values)),
            Filter::LessThan(bound) => _ = out.put(3, bound),
            Filter::AtMost(bound) => _ = out.put(4, bound),
            Filter::GreaterThan(bound) => _ = out.put(5, bound),
            Filter::AtLeast(bound) => _ = out.put(6, bound),
        }
    }

    fn read(it: &ProtoReader<'_>) -> Decoded<Self> {
        let filter = match it.which(2..=6)? {
            2 => Filter::AnyOf(it.embedded(2, |list| list.get(1))?),
            3 => Filter::LessThan(it.get(3)?),
            4 => Filter::AtMost(it.get(4)?),
            5 => Filter::GreaterThan(it.get(5)?),
            6 => Filter::AtLeast(it.get(6)?),
            _ => return invalid("a filter's test is missing, or is of a later release"),
        };
        Ok((it.get(1)?, filter))
    }
}
