//! Tells a statement that will get no answer from one that is only slow.
//!
//! A statement may rightly take hours, and a frozen server's kernel still answers keepalives. So
//! while one is unanswered, a new connection asks what its backend is doing, once in each timeout.

use std::io;

use anyhow::{Result, anyhow};
use tokio::time::{sleep, timeout};
use tokio_postgres::types::Type;

use crate::postgres::address::PgEndpoint;

/// An aggregate gives a row even if the backend has gone. Inside a transaction, it may be reading a
/// large statement from a slow link, so it has as long as the server gives a silent writer.
/// One that waits for a lock behind nobody has been given it, and has not woken.
const ACTIVITY: &str = "SELECT
        count(*) FILTER (WHERE CASE wait_event_type
            WHEN 'Client' THEN state <> 'idle' AND state_change > now() - interval '60s'
            WHEN 'Lock' THEN pg_blocking_pids(pid) <> '{}'
            ELSE true END) = 0 AS is_idle,
        pg_blocking_pids($1) AS blockers
    FROM pg_stat_activity WHERE pid = $1";

/// Waits until a backend is not worth waiting for, and says why.
pub(super) async fn hung(host: &PgEndpoint, backend: i32) -> anyhow::Error {
    let mut was_idle = false;
    loop {
        sleep(host.timeout()).await;
        match Box::pin(is_idle(host, backend)).await {
            Err(frozen) => return frozen,
            // The first time, the statement or its answer may be on its way.
            Ok(true) if was_idle => {
                return anyhow!("its process {backend} neither runs a statement nor answers it");
            }
            Ok(is_idle) => was_idle = is_idle,
        }
    }
}

/// Whether the backend is known to have gone, or to be waiting for its client or for nobody. Fails if
/// the server is frozen, and takes even a refusal for life.
async fn is_idle(host: &PgEndpoint, backend: i32) -> Result<bool> {
    let is_timeout = |error: &io::Error| error.kind() == io::ErrorKind::TimedOut;
    let (client, _socket) = match host.connect().await {
        Ok(connection) => connection,
        Err(error) if error.downcast_ref().is_some_and(is_timeout) => {
            return Err(anyhow!("the server answers neither a statement nor a new connection"));
        }
        Err(_) => return Ok(false),
    };
    let ask = async {
        // Only the role that logged in is shown what its backends do.
        client.batch_execute("SET ROLE NONE").await?;
        client.query_typed_one(ACTIVITY, &[(&backend, Type::INT4)]).await
    };
    // A pooler may have no connection to spare.
    let answer = timeout(host.timeout(), ask).await;
    let Ok(Ok(row)) = answer else { return Ok(false) };
    let blockers: Vec<i32> = row.try_get("blockers")?;
    if !blockers.is_empty() {
        tracing::warn!("a copy in PostgreSQL waits for a lock, behind the processes {blockers:?}");
    }
    Ok(row.try_get("is_idle")?)
}
