//! What this crate encodes, for the tests that hold each format to its version.

use bytes::Bytes;
use meridian_model::{Format, Inventory, Region, RequestId, StoreKind, Write};

use crate::{archive, engine_store, index, kv, replica, stream};

pub fn describe_formats(formats: &mut impl Inventory) {
    let [kv, index, stream] =
        [StoreKind::Kv, StoreKind::Index, StoreKind::Stream].map(Format::Store);
    formats.shape::<(replica::donor::Edition, Bytes)>(Format::Peer, "chunk");

    for format in [kv, index, stream] {
        formats.shape::<engine_store::transfer::Body<'_>>(format, "chunk");
    }
    formats.shape::<kv::columns::Stored<'_>>(kv, "column");
    formats.shape::<index::rows::Shape>(index, "shape");
    formats.shape::<index::page::Packed<'_>>(index, "list");
    formats.shape::<(Write, Region, Option<RequestId>)>(stream, "record");
    formats.shape::<stream::ledger::Ledger>(stream, "ledger");

    archive::describe_format(formats);
}
