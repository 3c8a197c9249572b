//! Describes this crate's formats, for the golden-file tests.

use meridian_model::{Format, FormatRegistry, Region, RequestId, StoreKind, Write};

use crate::{archive, engine_store, index, kv, replay, replica, stream, terms};

pub fn describe_formats(formats: &mut impl FormatRegistry) {
    let [kv, index, stream] =
        [StoreKind::Kv, StoreKind::Index, StoreKind::Stream].map(Format::Store);
    formats.shape::<replica::donor::SentChunk>(Format::Peer, "chunk");
    formats.shape::<replica::spool::SegmentBody>(Format::Peer, "spool segment");
    formats.shape::<replay::Piece>(Format::Peer, "piece of a replay");

    for format in [kv, index, stream] {
        formats.shape::<engine_store::transfer::CheckpointChunk<'_>>(format, "chunk");
    }
    formats.shape::<kv::columns::EncodedColumn<'_>>(kv, "column");
    formats.shape::<index::rows::RowLayout>(index, "layout");
    formats.shape::<index::page::PackedList<'_>>(index, "list");
    formats.shape::<(Write, Region, Option<RequestId>)>(stream, "record");
    formats.shape::<stream::size_index::SizeIndex>(stream, "size index");

    terms::describe_format(formats);
    archive::describe_format(formats);
}
