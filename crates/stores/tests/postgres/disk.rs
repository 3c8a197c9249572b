//! A schema for each store under test, behind a relay that can drop its connections on request.

use std::cell::Cell;
use std::io::{self, Read, Write};
use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Cluster, ClusterId, Peer, Region, Shard, StoreKind};
use meridian_protocol::BootId;
use meridian_stores::postgres::PgShard;
use meridian_stores::{Store, StoreError, StoreSpec};
use tempfile::TempDir;

use crate::server::SERVER;

const SOCKET: &str = ".s.PGSQL.5432";

/// A step is this many requests. It shares no factor with the number in an apply, so the failures
/// fall on each of those in turn.
const REQUESTS_PER_STEP: u64 = 7;

static COUNTER: AtomicU64 = AtomicU64::new(0);

pub(crate) struct StoreDisk {
    schema: String,
    folder: Arc<TempDir>,
    last_boot: Cell<BootId>,
    /// How many more requests get through. `None` if there is no relay.
    allowed: Option<Arc<AtomicU64>>,
}

impl StoreDisk {
    pub(crate) fn real() -> Self {
        let schema = format!("s{}", COUNTER.fetch_add(1, Relaxed));
        Self {
            schema,
            folder: TempDir::new().unwrap().into(),
            last_boot: BootId(0).into(),
            allowed: None,
        }
    }

    pub(crate) fn fallible() -> Self {
        Self { allowed: Some(Arc::new(u64::MAX.into())), ..Self::real() }
    }

    pub(crate) fn open(&self, spec: &StoreSpec) -> Result<Arc<dyn Store>, StoreError> {
        let staging = self.folder.path().join("staging");
        self.last_boot.set(BootId(COUNTER.fetch_add(1, Relaxed)));
        self.shard().open(spec, self.last_boot(), &staging)
    }

    pub(crate) fn last_boot(&self) -> BootId {
        self.last_boot.get()
    }

    pub(crate) fn shard(&self) -> PgShard {
        let host = self.allowed.as_ref().map_or_else(|| SERVER.folder.clone(), |it| self.relay(it));
        let (host, schema) = (host.display(), &self.schema);
        let url =
            format!("host={host} user=meridian dbname=postgres options=-csearch_path={schema}");
        let mut file = ClusterFile::example(ClusterId(1), &["east"], 1, 1);
        let (kind, shard) = (StoreKind::Kv, Shard(0));
        let (name, region, roles) =
            ("sql".into(), "east".into(), vec![RoleName::Store(kind, shard)]);
        file.nodes.push(NodeConfig {
            name,
            region,
            roles,
            postgres: Some(url),
            ..NodeConfig::default()
        });
        let copy = Peer::Store { region: Region(0), kind, shard, copy: 1 };
        PgShard::of(&Cluster::new(file).unwrap(), copy).unwrap().unwrap()
    }

    pub(crate) fn sql(&self, statements: &str) -> String {
        SERVER.sql(&format!("SET search_path = {}; {statements}", self.schema))
    }

    pub(crate) fn fail_after(&self, steps: u64) {
        self.fail_after_requests(steps.saturating_mul(REQUESTS_PER_STEP));
    }

    pub(crate) fn fail_after_requests(&self, requests: u64) {
        self.allowed.as_ref().expect("it is fallible").store(requests, Relaxed);
    }

    pub(crate) fn repair(&self) {
        self.fail_after(u64::MAX);
    }

    pub(crate) fn copy(&self) -> Self {
        let (copy, tables) = (Self::fallible(), include_str!("../../src/postgres/tables.sql"));
        let additions = include_str!("../../src/postgres/version_8.sql");
        let (from, to) = (&self.schema, &copy.schema);
        copy.sql(&format!(
            "CREATE SCHEMA {to}; {tables} {additions}
             INSERT INTO shards TABLE {from}.shards; INSERT INTO versions TABLE {from}.versions"
        ));
        copy
    }

    /// The folder of a socket that leads to the server.
    fn relay(&self, allowed: &Arc<AtomicU64>) -> std::path::PathBuf {
        if let Ok(listener) = UnixListener::bind(self.folder.path().join(SOCKET)) {
            let (allowed, folder) = (Arc::clone(allowed), Arc::clone(&self.folder));
            thread::spawn(move || {
                let _kept = folder;
                for client in listener.incoming().flatten() {
                    let allowed = Arc::clone(&allowed);
                    thread::spawn(move || pass_on(client, &allowed));
                }
            });
        }
        self.folder.path().to_owned()
    }
}

fn pass_on(mut client: UnixStream, allowed: &AtomicU64) -> io::Result<()> {
    let mut server = UnixStream::connect(SERVER.folder.join(SOCKET))?;
    let (mut answers, mut back) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || io::copy(&mut answers, &mut back));
    let mut buffer = vec![0; 1 << 20];
    while let Ok(length @ 1..) = client.read(&mut buffer)
        && allowed.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
    {
        server.write_all(&buffer[..length])?;
    }
    server.shutdown(Shutdown::Both).and(client.shutdown(Shutdown::Both))
}
