//! The folder of a secured cluster's certificates and keys. Each machine has only its part of it.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use meridian_model::{Credentials, Token};

#[derive(Clone, Debug)]
pub struct Secrets(PathBuf);

impl Secrets {
    pub fn at(dir: impl Into<PathBuf>) -> Self {
        Self(dir.into())
    }

    /// The default folder, next to the cluster file.
    pub fn beside(cluster_file: &Path) -> Self {
        Self(cluster_file.with_file_name("secrets"))
    }

    pub fn dir(&self) -> &Path {
        &self.0
    }

    /// The root certificates, newest first. Everybody needs it.
    pub fn roots(&self) -> PathBuf {
        self.0.join("ca.pem")
    }

    /// The keys that check tokens, and the list of revoked holders. Every node needs it.
    pub fn token_rules(&self) -> PathBuf {
        self.0.join("tokens.toml")
    }

    /// One node's key and certificate, for that node alone.
    pub fn node(&self, name: &str) -> PathBuf {
        self.0.join("nodes").join(format!("{name}.pem"))
    }

    /// The keys that sign certificates and tokens, for the operator alone.
    pub fn authority(&self) -> PathBuf {
        self.0.join("authority.key")
    }

    /// The holders that have been given tokens, one on each line.
    pub fn holders(&self) -> PathBuf {
        self.0.join("holders.txt")
    }

    /// The balancers' names, one on each line, which the operator keeps for the next renewal.
    pub fn balancers(&self) -> PathBuf {
        self.0.join("balancers.txt")
    }

    /// The token that the operator's commands use, unless they are given another token.
    pub fn admin_token(&self) -> PathBuf {
        self.0.join("admin.token")
    }

    /// The credentials for `token`, or else for the operator's token.
    pub fn credentials(&self, token: Option<Token>) -> Result<Credentials> {
        let token = match token {
            Some(token) => token,
            None => read(&self.admin_token())?.parse()?,
        };
        Ok(Credentials { roots: read(&self.roots())?.into(), token })
    }
}

pub(crate) fn read(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
