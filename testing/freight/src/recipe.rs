//! The few numbers that decide all of the data, and their text form in an import.

use std::fmt;
use std::str::FromStr;

use meridian_model::limits;

const MOST_ENTITIES: u64 = 10_000_000_000;
/// Leaves room for names and keys in a request that writes a whole shipment.
const MOST_SHIPMENT_BYTES: usize = limits::REQUEST_BYTES / 2;

/// Written `freight:seed=1,shipments=1000,containers=50,attributes=12,value_bytes=8-40`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recipe {
    pub seed: u64,
    pub shipments: u64,
    pub containers: u64,
    /// Of each shipment. The first four are `status`, `carrier`, `destination` and `description`.
    pub attributes: u16,
    /// The least and the most bytes in a value. Statuses are plain words, whatever this says.
    pub value_bytes: (u32, u32),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad recipe: {0}")]
pub struct RecipeError(String);

impl Recipe {
    /// Shipments shaped like those of the main benchmark.
    pub fn new(seed: u64, shipments: u64, containers: u64) -> Self {
        Self { seed, shipments, containers, attributes: 12, value_bytes: (8, 40) }
    }

    pub(crate) fn check(&self) -> Result<(), RecipeError> {
        let (least, most) = self.value_bytes;
        let attributes = usize::from(self.attributes);
        let problem = if self.shipments.max(self.containers) > MOST_ENTITIES {
            format!("there may be at most {MOST_ENTITIES} shipments, and as many containers")
        } else if !(1..=limits::ATTRIBUTES).contains(&attributes) {
            format!("a shipment has from 1 to {} attributes", limits::ATTRIBUTES)
        } else if least == 0 || least > most {
            format!("value_bytes must rise from at least 1, and {least} to {most} does not")
        } else if attributes.max(4) as u64 * u64::from(most) > MOST_SHIPMENT_BYTES as u64 {
            format!("an entity's values may take at most {MOST_SHIPMENT_BYTES} bytes")
        } else {
            return Ok(());
        };
        Err(RecipeError(problem))
    }

    fn read(text: &str) -> Option<Self> {
        let mut parts = text.strip_prefix("freight:")?.split(',');
        let mut part = |name: &str| parts.next()?.strip_prefix(name)?.strip_prefix('=');
        let recipe = Self {
            seed: part("seed")?.parse().ok()?,
            shipments: part("shipments")?.parse().ok()?,
            containers: part("containers")?.parse().ok()?,
            attributes: part("attributes")?.parse().ok()?,
            value_bytes: (part("value_bytes")?.split_once('-'))
                .and_then(|(least, most)| least.parse().ok().zip(most.parse().ok()))?,
        };
        parts.next().is_none().then_some(recipe)
    }
}

impl fmt::Display for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, shipments, containers, attributes, value_bytes: (least, most) } = self;
        write!(f, "freight:seed={seed},shipments={shipments},containers={containers},")?;
        write!(f, "attributes={attributes},value_bytes={least}-{most}")
    }
}

impl FromStr for Recipe {
    type Err = RecipeError;

    fn from_str(text: &str) -> Result<Self, RecipeError> {
        let misspelled = || RecipeError(format!("write it like {}", Self::new(1, 1_000, 50)));
        let recipe = Self::read(text).ok_or_else(misspelled)?;
        recipe.check().map(|()| recipe)
    }
}
