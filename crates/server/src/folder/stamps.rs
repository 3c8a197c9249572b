//! The small files that say whose a folder is: one for the node, and one for each of its roles.

use std::fmt::Display;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meridian_model::cluster::RoleName;
use meridian_model::codec::{self, DecodeError};
use meridian_model::{Cluster, ClusterId, Format, IndexKind, Peer};
use meridian_storage::failure::RoleFailure;
use meridian_storage::volume::{FileSystem, Volume};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub(crate) const ROLE_FILE: &str = "role.stamp";

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Stamp<T = ()> {
    Missing,
    Damaged,
    Intact(T),
    /// Intact, and written by a build with older formats, which could still open the folder.
    Older(T),
}

pub(super) fn read<T: DeserializeOwned>(dir: &Path, name: &str) -> Result<Stamp<T>> {
    let (path, dir) = (dir.join(name), dir.display());
    match FileSystem.read_whole(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Stamp::Missing),
        Err(error) if error.kind() == ErrorKind::InvalidData => Ok(Stamp::Damaged),
        bytes => parse(&bytes.with_context(|| format!("cannot read the folder {dir}"))?, &dir),
    }
}

/// A well-formed stamp of another version is an error, and not damage: an upgrade must never empty
/// every node.
fn parse<T: DeserializeOwned>(bytes: &[u8], dir: &dyn Display) -> Result<Stamp<T>> {
    match codec::unseal(Format::Folder, bytes) {
        _ if bytes.len() <= size_of::<u32>() => Ok(Stamp::Damaged),
        Err(DecodeError::Checksum) => Ok(Stamp::Damaged),
        Err(DecodeError::Version(why)) => bail!("cannot use {dir}: {}", RoleFailure::Version(why)),
        found => {
            let found = found.with_context(|| format!("cannot tell whose {dir} is"))?;
            let is_current = bytes.starts_with(&Vec::from_iter(Format::Folder.header()));
            Ok(if is_current { Stamp::Intact(found) } else { Stamp::Older(found) })
        }
    }
}

/// The folder has this shard's number, which a change that the log has lost gave to another set.
#[derive(Debug, thiserror::Error)]
#[error("{0} is of a set of shards that the log has lost")]
pub(crate) struct LostSet(String);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RoleOwner {
    cluster: ClusterId,
    config_hash: u64,
    role: String,
    /// Any copy of a shard can stand in for another, but a replica's votes are its own.
    replica: Option<Peer>,
}

impl RoleOwner {
    pub(crate) fn of(cluster: &Cluster, me: Peer) -> Self {
        let (mut role, replica) = (RoleName::from(me).to_string(), me.lane().map(|_| me));
        // A branch of the log that has been lost may have given this number to another shard.
        if let Some(set) = cluster.set_of(me).filter(|set| !set.is_founding()) {
            let lists = IndexKind::ALL.map(|kind| (kind.name(), set.attributes.with(kind)));
            let lists = Vec::from_iter(lists.into_iter().filter(|(_, names)| !names.is_empty()));
            let purge = codec::Trailing::unless_default(set.purged_through);
            let shape = codec::fingerprint(&(set.first, set.count, lists, purge));
            role += &format!(" of set {shape:016x}");
        }
        Self { cluster: cluster.id(), config_hash: cluster.config_hash(), role, replica }
    }

    /// Fails if the folder is another's. A folder with no stamp is new, or an operator has vouched
    /// for it by deleting the stamp.
    pub(crate) fn check(&self, dir: &Path) -> Result<Stamp> {
        self.compare(read(dir, ROLE_FILE)?, &dir.display())
    }

    /// The same, for the stamp of an archive on S3.
    pub(crate) fn check_bytes(&self, stamp: Option<&[u8]>, dir: &dyn Display) -> Result<Stamp> {
        self.compare(stamp.map_or(Ok(Stamp::Missing), |bytes| parse(bytes, dir))?, dir)
    }

    fn compare(&self, stamp: Stamp<Self>, dir: &dyn Display) -> Result<Stamp> {
        let (found, state) = match stamp {
            Stamp::Intact(found) => (found, Stamp::Intact(())),
            Stamp::Older(found) => (found, Stamp::Older(())),
            Stamp::Missing => return Ok(Stamp::Missing),
            Stamp::Damaged => return Ok(Stamp::Damaged),
        };
        let advice = "put the right folder there, or none";
        ensure!(
            (found.cluster, found.config_hash) == (self.cluster, self.config_hash),
            "{dir} belongs to another cluster; {advice}"
        );
        if found != *self && self.later_shard().is_some_and(|it| Some(it) == found.later_shard()) {
            return Err(LostSet(dir.to_string()).into());
        }
        let [theirs, ours] = [&found, self].map(Self::name);
        ensure!(found == *self, "{dir} belongs to {theirs}, not to {ours}; {advice}");
        Ok(state)
    }

    pub(crate) fn stamp(&self) -> Vec<u8> {
        codec::seal(Format::Folder, self)
    }

    /// `None` unless it is a shard of a set that a change has added.
    fn later_shard(&self) -> Option<&str> {
        Some(self.role.split_once(" of set ")?.0)
    }

    fn name(&self) -> String {
        self.replica.map_or(self.role.clone(), |replica| replica.to_string())
    }
}
