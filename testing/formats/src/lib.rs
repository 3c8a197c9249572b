//! Holds every format to its version, by comparing a description of it with a golden file.
//!
//! The encoding is positional, so a new field or variant silently changes what old bytes mean. A
//! description therefore spells out every type that the format reaches (`tracer`), and gives the
//! bytes of every variant, and of whatever is laid out by hand. See `docs/internals/formats.md`.

mod golden;
mod tracer;

use std::collections::BTreeMap;
use std::fmt::Write;

use meridian_model::{Format, FormatRegistry, codec};
use serde::{Deserialize, Serialize};

pub use golden::Golden;
use tracer::TracedSchema;

/// What this build writes.
#[derive(Default)]
pub struct Descriptions(BTreeMap<Format, Description>);

#[derive(Default)]
struct Description {
    schema: TracedSchema,
    /// Each type that is encoded by itself, with its shape.
    roots: Vec<(String, String)>,
    samples: Vec<(String, Vec<u8>)>,
}

impl FormatRegistry for Descriptions {
    fn shape<T: Serialize + Deserialize<'static>>(&mut self, format: Format, name: &str) {
        let description = self.0.entry(format).or_default();
        let (shape, values) = description.schema.trace::<T>();
        description.roots.push((name.into(), shape));
        for (variant, value) in values {
            let name = variant.map_or_else(|| name.into(), |it| format!("{name} with {it}"));
            let bytes: &[u8] = Vec::from(codec::encode(&value)).leak();
            // A golden file that has the same bytes can then be read too.
            let again = codec::decode::<T>(bytes).map(|value| codec::encode(&value));
            assert_eq!(again.as_deref(), Ok(bytes), "{name} is not read as it was written");
            description.samples.push((name, bytes.into()));
        }
    }

    fn sample(&mut self, format: Format, name: &str, bytes: &[u8]) {
        self.0.entry(format).or_default().samples.push((name.into(), bytes.into()));
    }
}

impl Descriptions {
    /// Each format, with the text of its golden file.
    pub fn texts(&self) -> impl Iterator<Item = (Format, String)> {
        self.0.iter().map(|(format, description)| (*format, description.text(*format)))
    }

    /// Whether some format holds the type with this full path.
    pub fn holds(&self, path: &str) -> bool {
        self.0.values().any(|description| description.schema.holds(path))
    }
}

impl Description {
    fn text(&self, format: Format) -> String {
        let mut lines = vec![
            "# Written by `cargo xtask record-formats`. See docs/internals/formats.md.".into(),
        ];
        lines.extend(format.carries().iter().map(|it| format!("carries {}", it.name())));
        lines.extend(self.roots.iter().map(|(name, shape)| format!("encodes {name}: {shape}")));
        lines.extend([String::new(), self.schema.to_string()]);
        lines.extend(self.samples.iter().map(|(name, bytes)| {
            bytes.iter().fold(format!("{name} ="), |mut line, byte| {
                let gap = if line.ends_with('=') { " " } else { "" };
                write!(line, "{gap}{byte:02x}").expect("a string has room");
                line
            })
        }));
        lines.join("\n") + "\n"
    }
}
