//! Tells a caller when it is its own bookmark that has kept a call from being served.
//!
//! A bookmark holds up calls on every key, so a refusal that named only the region's health would
//! leave the caller no way to find the cause.

use meridian_model::Bookmark;
use meridian_model::api::{Ack, At, Code, Error};
use meridian_protocol::RegionHealth;

use super::{HomeRegion, Intent};

const COVERS_UNMERGED_WRITES: &str = "the request's bookmark covers regional writes that are not \
    yet in the global log, and holds up calls on every key until they are; to go on without them, \
    send no bookmark (a client library can forget its own), or make regional writes through a \
    separate client";
const IS_AHEAD_OF_REGION: &str = "the request's bookmark covers writes that this region lacks, and \
    holds up reads of every key; ask another region, or send no bookmark (a client library can \
    forget its own) to read this region's older state";

impl HomeRegion {
    /// Adds the cause and the remedy to a refusal that the call would not have had without its
    /// bookmark. Any other error is returned as it is. The bookmark must have been settled.
    pub(crate) fn blame_bookmark(
        &self,
        error: Error,
        bookmark: &Bookmark,
        (at, intent): (At, Intent),
    ) -> Error {
        let needs_other_regions = match at {
            _ if error.code != Code::Unavailable => return error,
            At::Exactly(_) | At::Time(_) => return error,
            At::Latest => true,
            At::AtLeast(position) if position > self.view.head() => true,
            _ => !matches!(intent, Intent::Read | Intent::Append(Ack::Regional)),
        };
        let cause = match self.view.health {
            RegionHealth::Starting | RegionHealth::Diverged => return error,
            RegionHealth::CutOff | RegionHealth::Behind if needs_other_regions => return error,
            _ if !bookmark.unmerged.is_empty() => COVERS_UNMERGED_WRITES,
            RegionHealth::CutOff | RegionHealth::Behind if bookmark.position > self.view.head() => {
                IS_AHEAD_OF_REGION
            }
            _ => return error,
        };
        Error { message: format!("{}: {cause}", error.message), ..error }
    }
}
