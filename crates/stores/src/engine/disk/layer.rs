//! What has been written but not saved: for each key, a chain of its versions, found by hash.
//!
//! A write appends its bytes and moves one pointer. Nothing is sorted until a save or a range asks
//! for it, and nothing is ever changed in place, so a count of links is a snapshot.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow, Range};
use std::sync::{Arc, Mutex, RwLock, RwLockReadGuard};

use indexmap::IndexMap;
use meridian_model::Position;

use super::pack::{self, Pack, Packs};
use super::{Flow, Search, lock};
use crate::engine::Slice;

/// Values are kept in chunks of this size, so that growing never copies them.
const CHUNK_BYTES: usize = 64 << 10;

/// What a key takes besides its bytes: its entry, its slot, and its place in the order.
const KEY_OVERHEAD: usize = 96;

/// A range holds up the writer for no longer than it takes to copy this many keys, or bytes.
const BATCH_KEYS: usize = 1024;
const BATCH_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Layer {
    chains: RwLock<Chains>,
    /// The first so many keys of `chains`, each with its number there. It is locked first.
    order: Mutex<BTreeMap<Slice, usize>>,
}

#[derive(Default)]
struct Chains {
    /// Each key's newest link.
    heads: IndexMap<Slice, u32, foldhash::fast::RandomState>,
    links: Vec<Link>,
    chunks: Vec<Vec<u8>>,
    bytes: usize,
}

struct Link {
    version: Position,
    older: Option<u32>,
    /// A chunk, and a place in it. `None` is a deletion.
    value: Option<(u32, Range<u32>)>,
}

fn narrow(number: usize) -> u32 {
    number.try_into().expect("a layer is saved long before it holds 4 GiB")
}

impl Chains {
    fn keep(&mut self, value: &[u8]) -> (u32, Range<u32>) {
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < value.len()) {
            // A large value would leave much of a chunk unused, were the next one like it.
            let is_large = value.len() > CHUNK_BYTES / 16;
            self.chunks.push(Vec::with_capacity(if is_large { value.len() } else { CHUNK_BYTES }));
            if let [.., short, _] = &mut self.chunks[..] {
                short.shrink_to_fit();
            }
        }
        let number = self.chunks.len() - 1;
        let chunk = &mut self.chunks[number];
        chunk.extend_from_slice(value);
        (narrow(number), narrow(chunk.len() - value.len())..narrow(chunk.len()))
    }

    /// The links from `head` back, each with its number.
    fn chain(&self, head: u32) -> impl Iterator<Item = (usize, &Link)> {
        let link = |number: u32| (number as usize, &self.links[number as usize]);
        std::iter::successors(Some(link(head)), move |(_, newer)| newer.older.map(link))
    }

    fn value(&self, link: &Link) -> Option<&[u8]> {
        let (chunk, place) = link.value.as_ref()?;
        Some(&self.chunks[*chunk as usize][place.start as usize..place.end as usize])
    }
}

impl Layer {
    /// An empty layer with room for as much as this one holds, so that it need not stop to grow.
    pub(super) fn successor(&self) -> Self {
        let (mut next, full) = (Chains::default(), self.chains());
        next.heads.reserve(full.heads.len() + full.heads.len() / 8);
        next.links.reserve(full.links.len() + full.links.len() / 8);
        Self { chains: next.into(), order: Mutex::default() }
    }

    fn chains(&self) -> RwLockReadGuard<'_, Chains> {
        self.chains.read().expect("no writer panics")
    }

    pub(super) fn bytes(&self) -> usize {
        self.chains().bytes
    }

    pub(super) fn rows(&self) -> u64 {
        self.chains().links.len() as u64
    }

    pub(super) fn write(&self, key: &[u8], version: Position, value: Option<&[u8]>) {
        let chains = &mut *self.chains.write().expect("no writer panics");
        let older = chains.heads.insert(key.into(), narrow(chains.links.len()));
        chains.bytes += size_of::<Link>() + value.map_or(0, <[u8]>::len);
        chains.bytes += if older.is_none() { KEY_OVERHEAD + key.len() } else { 0 };
        let value = value.map(|value| chains.keep(value));
        chains.links.push(Link { version, older, value });
    }

    pub(super) fn search(&self, search: &mut Search<'_>) -> Flow {
        let chains = self.chains();
        let head = chains.heads.get(search.key);
        for (_, link) in head.into_iter().flat_map(|head| chains.chain(*head)) {
            if search.offer(link.version, chains.value(link))?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }

    /// What it holds now of the keys in `range`.
    pub(super) fn packs(self: &Arc<Self>, range: &Range<Slice>) -> Packs {
        let chains = self.chains();
        let mut reader = Reader {
            layer: Arc::clone(self),
            keys: chains.heads.len(),
            links: chains.links.len(),
            from: Bound::Included(range.start.clone()),
            end: range.end.clone(),
        };
        Box::new(std::iter::from_fn(move || reader.next_batch()).flatten().map(Ok))
    }

    /// Brings `order` up to at least the first `keys` keys.
    fn sort(&self, order: &mut BTreeMap<Slice, usize>, keys: usize) {
        let batches = (order.len()..keys).step_by(BATCH_KEYS);
        let unsorted = batches.flat_map(|first| -> Vec<_> {
            let batch = first..keys.min(first + BATCH_KEYS);
            self.chains().heads[batch.clone()].keys().cloned().zip(batch).collect()
        });
        if order.is_empty() {
            // This sorts them all at once, which is much quicker than inserting each.
            *order = unsorted.collect();
        } else {
            order.extend(unsorted);
        }
    }
}

struct Reader {
    layer: Arc<Layer>,
    /// How many there were when it was made.
    keys: usize,
    links: usize,
    from: Bound<Slice>,
    end: Slice,
}

impl Reader {
    /// `None` once no key is left.
    fn next_batch(&mut self) -> Option<Vec<Pack>> {
        let mut order = lock(&self.layer.order);
        self.layer.sort(&mut order, self.keys);
        let chains = self.layer.chains();
        let (mut packs, mut pack, mut bytes, mut last) = (Vec::new(), Vec::new(), 0, None);
        let keys = order.range::<Slice, _>((self.from.as_ref(), Bound::Excluded(&self.end)));
        for (key, number) in keys.take(BATCH_KEYS) {
            last = Some(key);
            pack.clear();
            for (_, link) in chains.chain(chains.heads[*number]).filter(|it| it.0 < self.links) {
                pack::push(&mut pack, link.version, chains.value(link));
            }
            packs.push((key.clone(), Slice::from(&pack[..])));
            bytes += pack.len();
            if bytes >= BATCH_BYTES {
                break;
            }
        }
        self.from = Bound::Excluded(last?.clone());
        Some(packs)
    }
}
