//! The replica's tables, and the one SQL transaction that each step takes.

use std::time::Duration;

use anyhow::{Context, anyhow};
use meridian_model::Position;
use tokio_postgres::config::SslMode;
use tokio_postgres::{Client, Config, NoTls, Statement};
use tokio_postgres_rustls::MakeRustlsConnect;

use crate::patch::{Patches, escape};
use crate::{Failure, Progress, Replica};

/// How long a server may be silent before the connection is given up, unless the URL says.
const PATIENCE: Duration = Duration::from_secs(20);

/// A replica that is paused in the middle of a step loses its locks, so that another can go on.
const SETTINGS: &str = "SET default_transaction_isolation = 'read committed';
    SET idle_in_transaction_session_timeout = '20s';
    SET jit = off;
    SET client_min_messages = warning";

const PATCH: &str = "MERGE INTO {table} AS old
    USING (SELECT key, (value->'whole')::boolean AS whole, value->'changes' AS changes
           FROM jsonb_each($1::text::jsonb)) AS patch ON old.key = patch.key
    WHEN MATCHED AND {patched} = '{}' THEN DELETE
    WHEN MATCHED THEN UPDATE SET attributes = {patched}
    WHEN NOT MATCHED AND jsonb_strip_nulls(changes) <> '{}'
        THEN INSERT (key, attributes) VALUES (patch.key, jsonb_strip_nulls(changes))";
const PATCHED: &str =
    "jsonb_strip_nulls(CASE WHEN whole THEN changes ELSE old.attributes || changes END)";

/// Swapping the tables would be quicker. But a query that had begun would find the new one empty,
/// and the old one would take its users' indexes, views and grants with it.
const PUBLISH: &str = "ANALYZE staging;
    DELETE FROM entities WHERE NOT EXISTS (SELECT FROM staging WHERE staging.key = entities.key);
    INSERT INTO entities (key, attributes) SELECT key, attributes FROM staging
        ON CONFLICT (key) DO UPDATE SET attributes = excluded.attributes
        WHERE entities.attributes::text <> excluded.attributes::text;
    TRUNCATE staging;
    ANALYZE entities";

#[derive(Clone, Copy, Debug)]
pub(crate) enum Table {
    Entities,
    Staging,
}

#[derive(Debug)]
pub(crate) enum Change {
    Patch(Table, Patches),
    /// Empties the staging table.
    Clear,
    /// Moves the staging table's rows to `entities`, in place of its own.
    Publish,
}

pub(crate) struct Database {
    client: Client,
    /// How many steps had been taken when this replica last looked.
    step: i64,
    advance: Statement,
    /// By [`Table`].
    patch: [Statement; 2],
}

impl Database {
    pub(crate) async fn open(replica: &Replica) -> Result<(Self, Progress), Failure> {
        let mut client = connect(&replica.database).await?;
        create_tables(&mut client, replica).await?;
        let select = "SELECT position, copy, step, cluster, prefix FROM progress";
        let row = client.query_opt(select, &[]).await?.context("the table progress is empty");
        let row = row.map_err(Failure::Lasting)?;
        let (schema, prefix): (_, &str) = (&replica.schema, row.try_get("prefix")?);
        if row.try_get::<_, i64>("cluster")? != replica.cluster.0 {
            return Err(Failure::Lasting(anyhow!("the schema {schema} follows another cluster")));
        } else if prefix != escape(&replica.prefix) {
            return Err(Failure::Lasting(anyhow!("the schema {schema} has the prefix {prefix:?}")));
        }
        let copy = row.try_get::<_, Option<&str>>("copy")?.map(serde_json::from_str).transpose();
        let progress = Progress {
            position: row.try_get::<_, Option<i64>>("position")?.map(|at| Position(at as u64)),
            copy: copy.context("progress.copy has been altered").map_err(Failure::Lasting)?,
        };
        let advance =
            "UPDATE progress SET position = $1, copy = $2, step = step + 1 WHERE step = $3";
        let patch = |table| PATCH.replace("{table}", table).replace("{patched}", PATCHED);
        let database = Self {
            step: row.try_get("step")?,
            advance: client.prepare(advance).await?,
            patch: [
                client.prepare(&patch("entities")).await?,
                client.prepare(&patch("staging")).await?,
            ],
            client,
        };
        Ok((database, progress))
    }

    pub(crate) async fn commit(&mut self, change: &Change, next: &Progress) -> Result<(), Failure> {
        let position = next.position.map(|position| position.0 as i64);
        let copy = next.copy.as_ref().map(|copy| serde_json::json!(copy).to_string());
        let transaction = self.client.transaction().await?;
        // This comes first, so that its lock keeps any other replica out of the rows.
        if transaction.execute(&self.advance, &[&position, &copy, &self.step]).await? != 1 {
            return Err(Failure::Passing(anyhow!("another replica has moved the table on")));
        }
        match change {
            Change::Patch(table, patches) => {
                transaction.execute(&self.patch[*table as usize], &[&patches.to_json()]).await?;
            }
            Change::Clear => transaction.batch_execute("TRUNCATE staging").await?,
            Change::Publish => transaction.batch_execute(PUBLISH).await?,
        }
        transaction.commit().await?;
        self.step += 1;
        Ok(())
    }
}

async fn connect(url: &str) -> Result<Client, Failure> {
    let config = url.parse().context("the database's URL is malformed");
    let mut config: Config = config.map_err(Failure::Lasting)?;
    if let (None, Ok(password)) = (config.get_password(), std::env::var("PGPASSWORD")) {
        config.password(password);
    }
    config.connect_timeout(config.get_connect_timeout().copied().unwrap_or(PATIENCE));
    config.tcp_user_timeout(config.get_tcp_user_timeout().copied().unwrap_or(PATIENCE));
    config.keepalives_idle(config.get_keepalives_idle().min(PATIENCE));
    // A connection's task ends with its client, whose calls report any failure.
    let client = if config.get_ssl_mode() == SslMode::Require {
        let (tls, _) = MakeRustlsConnect::with_native_certs()
            .map_err(|why| Failure::Lasting(anyhow!("no certificate is trusted: {why:?}")))?;
        let (client, connection) = config.connect(tls).await?;
        tokio::spawn(connection);
        client
    } else {
        let (client, connection) = config.connect(NoTls).await?;
        tokio::spawn(connection);
        client
    };
    let fit = "SELECT current_setting('server_encoding') = 'UTF8'
        AND current_setting('server_version_num')::integer >= 150000";
    if !client.query_one(fit, &[]).await?.try_get::<_, bool>(0)? {
        return Err(Failure::Lasting(anyhow!("it needs PostgreSQL 15 or later, and UTF8")));
    }
    client.batch_execute(SETTINGS).await?;
    Ok(client)
}

async fn create_tables(client: &mut Client, replica: &Replica) -> Result<(), Failure> {
    let schema = format!("\"{}\"", replica.schema.replace('"', "\"\""));
    client.batch_execute(&format!("SET search_path = {schema}")).await?;
    let transaction = client.transaction().await?;
    transaction.execute("SELECT pg_advisory_xact_lock(hashtext($1))", &[&schema]).await?;
    // Asking first spares a role the right to create what is already there.
    let missing = "SELECT to_regnamespace($1) IS NULL, to_regclass($1 || '.progress') IS NULL";
    let missing = transaction.query_one(missing, &[&schema]).await?;
    if missing.try_get(0)? {
        transaction.batch_execute(&format!("CREATE SCHEMA {schema}")).await?;
    }
    if missing.try_get(1)? {
        transaction.batch_execute(include_str!("tables.sql")).await?;
        let insert = "INSERT INTO progress (cluster, prefix) VALUES ($1, $2)";
        transaction.execute(insert, &[&replica.cluster.0, &escape(&replica.prefix)]).await?;
    }
    Ok(transaction.commit().await?)
}

impl From<tokio_postgres::Error> for Failure {
    fn from(error: tokio_postgres::Error) -> Self {
        // The classes for a lost connection, a deadlock, a full disk, a lock, a shutdown and a
        // failing disk; and a standby that has yet to be promoted, or a session that timed out.
        const PASSING: [&str; 7] = ["08", "40", "53", "55", "57", "58", "25"];
        match error.code() {
            Some(state) if !PASSING.iter().any(|class| state.code().starts_with(class)) => {
                Self::Lasting(error.into())
            }
            _ => Self::Passing(error.into()),
        }
    }
}
