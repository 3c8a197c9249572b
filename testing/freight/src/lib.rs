//! Generated freight data: the initial state, `S(0)`, of the demo and the benchmark.
//!
//! Nothing is stored. Any entity can be made from its key alone, so every store shard builds its
//! own part of `S(0)`, and the checker needs only the entities that a run touched.
//!
//! - `shipment/N` has the recipe's number of attributes, and no `truck` yet.
//! - `container/N` has a `slot`, and a few attributes that plain writes may set.
//! - `slot/N` has a `holder` if a container is in it, and is otherwise absent.
//!
//! The data is a pure function of the recipe. Copies of a shard must agree on it for ever, so a
//! change to what a recipe makes needs a new name in [`Recipe`]'s text form.

mod entity;
mod popularity;
mod recipe;
mod values;
mod words;

use meridian_model::query::Search;
use meridian_model::{Buckets, Changes, Key, Value, ValueRef};
use rand::{Rng, RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;
use smallvec::SmallVec;

pub use entity::{EntityKind, FreightEntity};
pub use popularity::Zipfian;
pub use recipe::{Recipe, RecipeError};
use values::{FreightAttribute, ValueGenerator};

pub const SLOTS_PER_CONTAINER: u64 = 16;

/// The data that one [`Recipe`] describes.
#[derive(Clone, Debug)]
pub struct Freight {
    recipe: Recipe,
    /// The seed, hashed so that adjacent seeds give unrelated entities.
    salt: u64,
    values: ValueGenerator,
    shipment: Vec<FreightAttribute>,
    container: Vec<FreightAttribute>,
}

impl Freight {
    pub fn new(recipe: Recipe) -> Result<Self, RecipeError> {
        recipe.check()?;
        Ok(Self {
            recipe,
            salt: Pcg64Mcg::seed_from_u64(recipe.seed).next_u64(),
            values: ValueGenerator::new(recipe.value_bytes),
            shipment: FreightAttribute::of_shipment(recipe.attributes.into()),
            container: FreightAttribute::of_container(),
        })
    }

    pub fn parse(recipe: &str) -> Result<Self, RecipeError> {
        Self::new(recipe.parse()?)
    }

    pub fn recipe(&self) -> Recipe {
        self.recipe
    }

    /// Entities of a kind are numbered from 0 up to this. Free slots are counted.
    pub fn count(&self, kind: EntityKind) -> u64 {
        match kind {
            EntityKind::Container => self.recipe.containers,
            EntityKind::Shipment => self.recipe.shipments,
            EntityKind::Slot => self.recipe.containers * SLOTS_PER_CONTAINER,
        }
    }

    /// How many entities exist in `S(0)`.
    pub fn total(&self) -> u64 {
        self.recipe.shipments + 2 * self.recipe.containers
    }

    /// An entity's attributes in `S(0)`, sorted by name; `None` if it is absent.
    pub fn get(&self, key: &str) -> Option<Changes> {
        FreightEntity::parse(key)
            .filter(|entity| self.exists(*entity))
            .map(|entity| self.make(entity))
    }

    /// The entities of `S(0)` that lie in `buckets`, in key order, as [`Freight::get`] gives them.
    pub fn entities(&self, buckets: Buckets) -> impl Iterator<Item = (Key, Changes)> + Send {
        (EntityKind::ALL.into_iter().flat_map(|kind| kind.in_key_order(self.count(kind))))
            .filter(|entity| self.exists(*entity))
            .filter(move |entity| buckets == Buckets::ALL || buckets.contains(entity.bucket()))
            .map(|entity| (entity.key(), self.make(entity)))
    }

    /// The slot that a container starts in.
    pub fn first_slot(&self, container: u64) -> u64 {
        let place = self.rng(EntityKind::Slot, container).next_u64() % SLOTS_PER_CONTAINER;
        container * SLOTS_PER_CONTAINER + place
    }

    /// How many attributes plain writes may set on such an entity.
    pub fn plain_attributes(&self, kind: EntityKind) -> usize {
        self.columns(kind).len()
    }

    /// New values for `count` attributes that plain writes may set on such an entity (or for all
    /// of them, if it has fewer), picked evenly.
    pub fn update(&self, kind: EntityKind, count: usize, rng: &mut impl Rng) -> Changes {
        let columns = self.columns(kind);
        let mut wanted = count;
        let mut picked = SmallVec::<[_; 16]>::new();
        for (seen, column) in columns.iter().enumerate() {
            if rng.random_range(0..columns.len() - seen) < wanted {
                picked.push(column);
                wanted -= 1;
            }
        }
        self.fill(picked, None, rng)
    }

    /// Two conditions and a word, all true of this shipment in `S(0)`; fewer if it lacks them.
    pub fn search_for(&self, shipment: u64, rng: &mut impl Rng) -> Search {
        let mut search = Search::default();
        for (name, value) in self.make(EntityKind::Shipment.numbered(shipment)).iter() {
            let Some(ValueRef::String(text)) = value else { continue };
            match name {
                "status" | "carrier" | "destination" => {
                    search.equals.push((name.into(), Value::from(text)));
                }
                "description" => {
                    let words: Vec<&str> = text.split(' ').collect();
                    search.text = words[rng.random_range(0..words.len())].to_owned();
                }
                _ => {}
            }
        }
        if search.equals.len() > 2 {
            search.equals.remove(rng.random_range(0..search.equals.len()));
        }
        search
    }

    fn exists(&self, FreightEntity { kind, number }: FreightEntity) -> bool {
        number < self.count(kind)
            && (kind != EntityKind::Slot || self.first_slot(number / SLOTS_PER_CONTAINER) == number)
    }

    fn columns(&self, kind: EntityKind) -> &[FreightAttribute] {
        match kind {
            EntityKind::Container => &self.container,
            EntityKind::Shipment => &self.shipment,
            EntityKind::Slot => &[],
        }
    }

    fn make(&self, FreightEntity { kind, number }: FreightEntity) -> Changes {
        let link = match kind {
            EntityKind::Container => {
                Some(("slot", EntityKind::Slot.numbered(self.first_slot(number))))
            }
            EntityKind::Shipment => None,
            EntityKind::Slot => {
                Some(("holder", EntityKind::Container.numbered(number / SLOTS_PER_CONTAINER)))
            }
        };
        self.fill(self.columns(kind), link, &mut self.rng(kind, number))
    }

    /// Draws a value for each column, and ends with `link`, which names another entity.
    fn fill<'a>(
        &self,
        columns: impl IntoIterator<Item = &'a FreightAttribute>,
        link: Option<(&'a str, FreightEntity)>,
        rng: &mut impl Rng,
    ) -> Changes {
        let mut text = Vec::with_capacity(512);
        let mut spans = SmallVec::<[_; 16]>::new();
        for column in columns {
            let start = text.len();
            self.values.draw(column.style, rng, &mut text);
            spans.push((column.name.as_str(), start..text.len()));
        }
        if let Some((name, entity)) = link {
            let start = text.len();
            text.extend(entity.key().as_bytes());
            spans.push((name, start..text.len()));
        }
        let text = str::from_utf8(&text).expect("the values are ASCII");
        spans.into_iter().map(|(name, span)| (name, Some(ValueRef::String(&text[span])))).collect()
    }

    fn rng(&self, kind: EntityKind, number: u64) -> Pcg64Mcg {
        Pcg64Mcg::seed_from_u64(self.salt ^ (number << 2 | kind as u64))
    }
}
