//! Finds what a node keeps, apart from its running roles' folders, that may hold erased values.
//!
//! **Any folder that is named after a role counts, unless that role is using it.** A purge deletes only
//! those that nothing can need once every role is refilled. The stewards delete the other old folders,
//! or leave them to an operator.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Position};
use meridian_storage::damaged;
use meridian_storage::volume::{FileSystem, Volume};
use meridian_stores::postgres::PgShard;

use super::discarding::{DISCARDED, LANDING, SPOOL};
use super::disputes::is_disputed;
use super::{NodeFolder, folder_name};
use crate::admin::purge::Remains;

impl NodeFolder {
    /// Call it only while every role of the cluster is refilled. It blocks.
    pub(crate) fn purge(&self, cluster: &Cluster, node: usize, through: Position) -> Remains {
        let mut remains = Remains::default();
        let outcomes = [
            self.purge_folders(cluster, node, &mut remains),
            self.purge_servers(cluster, (node, through), &mut remains),
        ];
        let failures = outcomes.into_iter().filter_map(Result::err);
        remains.obstacles.extend(failures.map(|error| format!("{error:#}")));
        remains
    }

    fn purge_folders(&self, cluster: &Cluster, node: usize, remains: &mut Remains) -> Result<()> {
        let unreadable = || format!("cannot read {}", self.path.display());
        let known = self.role_folders(cluster, node);
        damaged::discard_released(&self.path);
        for entry in fs::read_dir(&self.path).with_context(unreadable)? {
            let path = entry.with_context(unreadable)?.path();
            let Some((role, ending)) = role_of(&path).filter(|_| path.is_dir()) else { continue };
            let own = self.path.join(folder_name(role));
            let is_hosted = cluster.nodes()[node].roles.contains(&role);
            let (name, is_set_aside) = (path.display(), damaged::is_set_aside(&path));
            let is_transient = [SPOOL, LANDING, DISCARDED].contains(&ending);
            if is_hosted && (path == own || [SPOOL, LANDING].contains(&ending)) {
                continue;
            } else if is_hosted && is_set_aside {
                remains.passing.push(format!("keeps {name} until {role} has been refilled"));
            } else if path == own && known.contains(&role) {
                remains.passing.push(format!("has yet to delete its old folder of {role}"));
            } else if (is_set_aside || is_transient) && !is_disputed(&own) {
                // The node may be deleting it too.
                let deleted = fs::remove_dir_all(&path);
                let outcome =
                    deleted.or_else(|error| if path.exists() { Err(error) } else { Ok(()) });
                outcome.with_context(|| format!("cannot delete {name}"))?;
            } else {
                remains.obstacles.push(format!("has {name}, which only an operator deletes"));
            }
        }
        FileSystem.sync_folder(&self.path).with_context(unreadable)
    }

    fn purge_servers(
        &self,
        cluster: &Cluster,
        (node, through): (usize, Position),
        remains: &mut Remains,
    ) -> Result<()> {
        self.delete_damaged_on_s3(cluster, node)?;
        let mut survey = self.survey_s3(cluster, node)?;
        survey.add_postgres(cluster, node)?;
        let old =
            survey.copies.keys().map(|role| format!("has yet to delete its old copy of {role}"));
        remains.passing.extend(old);
        remains.obstacles.extend(survey.warnings.iter().map(|it| format!("finds that {it}")));
        for peer in cluster.hosted_by(node) {
            if let Some(shard) = PgShard::of(cluster, peer)?
                && !shard.is_purged(through).context("cannot look for old rows in PostgreSQL")?
            {
                remains
                    .passing
                    .push(format!("has old rows of {} in PostgreSQL", RoleName::from(peer)));
            }
        }
        Ok(())
    }
}

/// The role that a path's name begins with, and the name's last extension.
fn role_of(path: &Path) -> Option<(RoleName, &str)> {
    let role = path.file_prefix()?.to_str()?.replacen('-', "/", 1).try_into().ok()?;
    Some((role, path.extension().and_then(|it| it.to_str()).unwrap_or_default()))
}
