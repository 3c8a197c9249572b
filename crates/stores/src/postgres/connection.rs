//! One blocking connection. Any failure is [`StoreError::Unreachable`], which delays the copy but
//! loses nothing.

mod watchdog;

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::Duration;

use anyhow::anyhow;
use futures_util::TryStreamExt;
use itertools::Itertools;
use tokio::runtime::{Builder, Runtime};
use tokio_postgres::types::ToSql;
use tokio_postgres::{Client, Row, RowStream, Statement};

use super::address::{PgEndpoint, PgHost, SocketTask};
use super::row::column;
use crate::{Result, StoreError, lock};

/// The URL's own options override these. A statement is planned once, perhaps while the table is
/// empty, so it must use the indexes whatever the statistics say. Some statements read a whole
/// shard, and a seeding writes one in a transaction, so the server's time limits are all off.
/// They are not sent as startup options, which PgBouncer refuses.
const DEFAULTS: &str = "SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES
        ('search_path', 'meridian'), ('client_min_messages', 'warning'), ('jit', 'off'),
        ('statement_timeout', '0'), ('transaction_timeout', '0'), ('lock_timeout', '0'),
        ('idle_session_timeout', '0'), ('idle_in_transaction_session_timeout', '0'),
        ('enable_seqscan', 'off'), ('enable_hashjoin', 'off'),
        ('enable_mergejoin', 'off'), ('enable_bitmapscan', 'off')
    ) AS defaults (name, wanted) USING (name) WHERE source <> 'client'";

const SESSION: &str = "SELECT pg_backend_pid() AS backend, source = 'client' AS has_own_schema
    FROM pg_settings WHERE name = 'search_path'";

/// A commit must be durable, since the log is trimmed behind it; and a setting of the session's own
/// outlasts a reload of the server's. `pg_temp` is searched last, so that a caller of
/// `whole_position` cannot shadow its tables.
const SETTINGS: &str = "SELECT set_config('synchronous_commit',
        coalesce(nullif(current_setting('synchronous_commit'), 'off'), 'on'), false);
    SELECT set_config('search_path', current_setting('search_path') || ',pg_temp', false);
    SET default_transaction_isolation = 'read committed'";

/// Started by the first copy to open, so its thread inherits a store's low priority.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).thread_name("postgres");
    builder.enable_all().build().expect("a thread can start")
});

pub(crate) type Params<'a> = &'a [&'a (dyn ToSql + Sync)];

/// Dropping it closes the socket, which rolls back whatever was not committed.
pub(crate) struct PgConnection {
    client: Client,
    pub(super) host: Arc<PgEndpoint>,
    _socket: SocketTask,
    prepared: BTreeMap<&'static str, Statement>,
    /// The id of the server's process that has this session's settings.
    pub(super) backend: i32,
}

/// A stream of rows, with backpressure on the server.
pub(crate) struct PgRows {
    rows: Pin<Box<RowStream>>,
    host: Arc<PgEndpoint>,
    backend: i32,
}

impl PgConnection {
    /// Connects to the first address of the first of the hosts that will have it.
    pub(super) fn open(hosts: &[Arc<PgHost>]) -> Result<Self> {
        let mut failures = Vec::new();
        for endpoint in hosts.iter().map(|host| host.endpoints()).flatten_ok() {
            match endpoint.and_then(|it| Self::connect(Arc::new(it))) {
                Ok(conn) => return conn.set_up(),
                Err(error) => failures.push(format!("{error:#}")),
            }
        }
        Err(unreachable(anyhow!(failures.join("; "))))
    }

    pub(super) fn open_at(host: &Arc<PgEndpoint>) -> Result<Self> {
        Self::connect(Arc::clone(host)).map_err(unreachable)?.set_up()
    }

    fn connect(host: Arc<PgEndpoint>) -> anyhow::Result<Self> {
        let (client, _socket) = block_on(host.connect())?;
        Ok(Self { client, host, _socket, prepared: BTreeMap::new(), backend: 0 })
    }

    fn set_up(mut self) -> Result<Self> {
        let session = wait(&self.host, self.backend, self.client.query_typed_one(SESSION, &[]))?;
        self.backend = column(&session, "backend")?;
        if self.host.names_schema() && !column::<bool>(&session, "has_own_schema")? {
            let why = "a pooler has dropped the URL's search_path; use a database for each region";
            return Err(unreachable(anyhow!(why)));
        }
        self.run(&format!("{DEFAULTS}; {SETTINGS}"))?;
        Ok(self)
    }

    pub(crate) fn run(&self, statements: &str) -> Result<()> {
        wait(&self.host, self.backend, self.client.batch_execute(statements))
    }

    /// Returns the number of rows changed.
    pub(crate) fn execute(&mut self, sql: &'static str, params: Params<'_>) -> Result<u64> {
        let statement = self.prepare(sql)?;
        wait(&self.host, self.backend, self.client.execute(&statement, params))
    }

    pub(crate) fn query(&mut self, sql: &'static str, params: Params<'_>) -> Result<PgRows> {
        let statement = self.prepare(sql)?;
        let rows = wait(
            &self.host,
            self.backend,
            self.client.query_raw(&statement, params.iter().copied()),
        )?;
        Ok(PgRows { rows: Box::pin(rows), host: Arc::clone(&self.host), backend: self.backend })
    }

    pub(crate) fn row(&mut self, sql: &'static str, params: Params<'_>) -> Result<Option<Row>> {
        let statement = self.prepare(sql)?;
        wait(&self.host, self.backend, self.client.query_opt(&statement, params))
    }

    fn prepare(&mut self, sql: &'static str) -> Result<Statement> {
        if !self.prepared.contains_key(sql) {
            self.prepared.insert(sql, wait(&self.host, self.backend, self.client.prepare(sql))?);
        }
        Ok(self.prepared[sql].clone())
    }
}

/// A place for readers' connections between queries. It is emptied every second, since a pooler has
/// few connections, and makes everybody else wait for them.
pub(super) fn idle_pool() -> Arc<Mutex<Vec<PgConnection>>> {
    const EMPTY_EVERY: Duration = Duration::from_secs(1);
    let pool = Arc::new(Mutex::new(Vec::new()));
    let weak = Arc::downgrade(&pool);
    RUNTIME.spawn(async move {
        while weak.upgrade().map(|pool| lock(&pool).clear()).is_some() {
            tokio::time::sleep(EMPTY_EVERY).await;
        }
    });
    pool
}

impl Iterator for PgRows {
    type Item = Result<Row>;

    fn next(&mut self) -> Option<Self::Item> {
        wait(&self.host, self.backend, self.rows.try_next()).transpose()
    }
}

fn wait<T>(
    host: &PgEndpoint,
    backend: i32,
    request: impl Future<Output = Result<T, tokio_postgres::Error>>,
) -> Result<T> {
    block_on(async {
        tokio::select! {
            biased;
            answer = request => answer.map_err(unreachable),
            why = watchdog::hung(host, backend) => Err(unreachable(why)),
        }
    })
}

/// Blocks any thread, whether or not it belongs to a runtime.
fn block_on<T>(future: impl Future<Output = T>) -> T {
    let _inside = RUNTIME.enter();
    futures_executor::block_on(future)
}

pub(crate) fn unreachable(error: impl Into<anyhow::Error>) -> StoreError {
    StoreError::Unreachable(format!("PostgreSQL: {:#}", error.into()))
}
