//! Freight data, as a source that a cluster can import.

use meridian_freight::Freight;
use meridian_model::{Bucket, Buckets, Changes, Key};
use meridian_stores::{Dataset, Recipes};

/// Those that start with `freight:`.
pub fn recipes() -> Recipes {
    Recipes::new(|recipe| Freight::parse(recipe).map(Import))
}

struct Import(Freight);

impl Dataset for Import {
    fn entities(&self, buckets: Buckets) -> Box<dyn Iterator<Item = (Key, Changes)> + '_> {
        Box::new(self.0.entities(buckets))
    }

    fn estimate(&self, buckets: Buckets) -> u64 {
        self.0.total() * u64::from(buckets.end - buckets.start) / u64::from(Bucket::COUNT)
    }
}
