//! Whether a node keeps its archives in its folder, or on an S3 server.
//!
//! A node that looked in the wrong place would find its archives empty, and seed them from other
//! copies that may all have been given the same wrong option. So the node's folder records the
//! location.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use meridian_model::Cluster;
use meridian_stores::MANIFEST;
use meridian_stores::s3::S3Folder;

use super::files::write_durably;

const RECORD: &str = "archive-url";

/// The node's own folder under `root`. Fails if the archives were kept elsewhere before.
pub(crate) fn locate(
    dir: &Path,
    cluster: &Cluster,
    node: usize,
    root: Option<&S3Folder>,
) -> Result<Option<S3Folder>> {
    let (id, name) = (format!("{:016x}", cluster.id().0), &cluster.nodes()[node].name);
    let (own, record) = (root.map(|root| root.join(&id).join(name)), dir.join(RECORD));
    let recorded = fs::exists(&record)?.then(|| fs::read_to_string(&record)).transpose()?;
    match (recorded, root.zip(own.as_ref())) {
        (Some(before), given) => ensure!(
            given.is_some_and(|(root, _)| root.to_string() == before),
            "{name} keeps its archives in {before}: pass --archive {before}, or move them and \
             delete {}",
            record.display()
        ),
        (None, Some((root, own))) => {
            for entry in fs::read_dir(dir)? {
                let (path, copy) = entry.map(|entry| (entry.path(), entry.file_name()))?;
                if path.extension().is_none() && path.join(MANIFEST).exists() {
                    let (path, copy) = (path.display(), copy.display());
                    bail!("{path} holds an archive: move it to {own}/{copy}/1/, or delete it");
                }
            }
            write_durably(&record, root.to_string().as_bytes())?;
        }
        (None, None) => {}
    }
    Ok(own)
}
