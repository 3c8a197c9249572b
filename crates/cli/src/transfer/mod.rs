//! `meridian import` and `meridian export`.

mod progress;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use meridian_api::trust::{claimed_holder, claimed_quota, claimed_rights};
use meridian_model::api::At;
use meridian_model::{Key, Position, limits};
use meridian_transfer::export::{self, ExportOptions, Exported};
use meridian_transfer::import::{
    self, AsOfUnit, DecimalMark, Encoding, ImportCounts, ImportOptions, Resume, Safeguards,
};
use serde_json::json;
use tokio::runtime::Runtime;

use self::progress::TransferProgress;
use crate::calls::{ConnectionArgs, syntax};
use crate::context::{Exit, GlobalArgs};

/// Long enough to outlast a failover or a restart.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// For encoding calls and decoding their answers.
const THREADS: usize = 4;

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian import shipments.csv --key id --prefix shipment/")]
pub(crate) struct ImportArgs {
    /// CSV (.csv, .tsv), JSON Lines (.jsonl) or Parquet (.parquet); of rows with one key, the last wins
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The column that has each entity's key; every other becomes an attribute
    #[arg(long, value_name = "COLUMN")]
    key: String,
    /// The column that has each row's time or version; a row then replaces nothing newer
    #[arg(long, value_name = "COLUMN")]
    as_of: Option<String>,
    /// What that column's numbers count from 1970; none keeps them as they are
    #[arg(long, value_name = "UNIT", requires = "as_of")]
    #[arg(value_parser = ["seconds", "milliseconds", "none"])]
    as_of_unit: Option<String>,
    /// Put this before each key
    #[arg(long, value_name = "TEXT", value_parser = syntax::key)]
    prefix: Option<Key>,
    /// Leave this column out; may be repeated
    #[arg(long, value_name = "COLUMN")]
    ignore: Vec<String>,
    /// Keep this CSV column as text, even if it looks like numbers; may be repeated
    #[arg(long, value_name = "COLUMN")]
    text: Vec<String>,
    /// Let this CSV column be numbers or booleans, though the cluster has it as text; may be repeated
    #[arg(long, value_name = "COLUMN")]
    retype: Vec<String>,
    /// Count a CSV cell with this text, such as NA, as empty; may be repeated
    #[arg(long, value_name = "TEXT", allow_negative_numbers = true)]
    null: Vec<String>,
    /// The encoding of text files with no byte-order mark, such as windows-1252 [default: utf-8]
    #[arg(long, value_name = "NAME", value_parser = encoding)]
    encoding: Option<&'static Encoding>,
    /// The decimal mark in CSV; the other then sets off thousands [default: what each column shows]
    #[arg(long, value_name = "MARK", value_parser = ["point", "comma"])]
    decimal: Option<String>,
    /// The line that has each CSV file's header [default: the one that names the key]
    #[arg(long, value_name = "LINE", value_parser = clap::value_parser!(u64).range(1..))]
    header_line: Option<u64>,
    /// Whether quotes in CSV enclose cells, or are text [default: enclose, unless that is in doubt]
    #[arg(long, value_name = "ROLE", value_parser = ["enclose", "text"])]
    quotes: Option<String>,
    /// Write the rows of keys that have been erased, which are otherwise left out
    #[arg(long)]
    write_erased: bool,
    /// Begin again, instead of going on from where the same import stopped
    #[arg(long)]
    restart: bool,
    /// Where to note how far the import has come [default: ~/.local/state/meridian]
    #[arg(long, value_name = "DIR")]
    progress_dir: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArgs,
}

#[derive(clap::Args)]
#[command(after_help = "Example:\n  meridian export --to out --prefix shipment/")]
pub(crate) struct ExportArgs {
    /// The folder to write entities.parquet in
    #[arg(long, value_name = "DIR")]
    to: PathBuf,
    /// The state at exactly this position [default: the latest]
    #[arg(long, value_name = "POSITION")]
    at: Option<u64>,
    /// Only the entities whose keys start with this
    #[arg(long, value_name = "TEXT", value_parser = syntax::key)]
    prefix: Option<Key>,
    /// Keep the marks of writes with an as_of, in columns that import understands. This is the default
    #[arg(long)]
    marks: bool,
    /// Leave the marks out, so that a late write would replace any value in a copy
    #[arg(long, conflicts_with = "marks")]
    no_marks: bool,
    /// Allow a position from before a purge, which lacks the entities that were erased later
    #[arg(long)]
    redacted: bool,
    #[command(flatten)]
    connection: ConnectionArgs,
}

fn encoding(label: &str) -> Result<&'static Encoding, &'static str> {
    Encoding::for_label_no_replacement(label.as_bytes())
        .ok_or("expected a name such as windows-1252, shift_jis or utf-16le")
}

fn runtime() -> std::io::Result<Runtime> {
    tokio::runtime::Builder::new_multi_thread().worker_threads(THREADS).enable_all().build()
}

fn state_folder() -> Option<PathBuf> {
    let given = std::env::var_os("XDG_STATE_HOME").filter(|it| !it.is_empty()).map(PathBuf::from);
    Some(given.or_else(|| Some(std::env::home_dir()?.join(".local/state")))?.join("meridian"))
}

pub(crate) fn import(context: &GlobalArgs, args: ImportArgs) -> Result<Exit> {
    let ImportArgs { files, key, ignore: ignored, text, null: nulls, encoding, restart, .. } = args;
    let prefix = args.prefix.unwrap_or_default().to_string();
    if prefix.len() >= limits::KEY_BYTES {
        return Ok(context.usage_error("--prefix leaves no room for a key"));
    }
    let decimal =
        args.decimal.map(|it| if it == "point" { DecimalMark::Point } else { DecimalMark::Comma });
    let (header_line, quotes) = (args.header_line, args.quotes.map(|it| it == "enclose"));
    let options = ImportOptions {
        files,
        key,
        prefix,
        ignored,
        text,
        nulls,
        encoding,
        decimal,
        header_line,
        quotes,
        as_of: args.as_of,
        as_of_unit: args.as_of_unit.map(|unit| match &*unit {
            "seconds" => AsOfUnit::Seconds,
            "milliseconds" => AsOfUnit::Milliseconds,
            _ => AsOfUnit::None,
        }),
    };
    let folder = args.progress_dir.or_else(state_folder);
    let folder = folder.context("there is no home folder; pass --progress-dir")?;
    let (cluster, progress) = (context.load_cluster()?, Arc::new(TransferProgress::new()));
    let holder = cluster.credentials().and_then(|it| claimed_holder(&it.token));
    let ids_kib = cluster.credentials().and_then(|it| claimed_quota(&it.token)?.ids_kib);
    let rights = cluster.credentials().and_then(|it| claimed_rights(&it.token));
    let writable = rights.filter(|it| !it.admin).map_or(vec![Key::default()], |it| it.write);
    let safeguards =
        Safeguards { writable, writes_erased: args.write_erased, retyped: args.retype };
    let resume = Resume { folder, restart, ids_kib, holder: holder.map(|it| it.to_string()) };
    let imported = runtime()?.block_on(async {
        let open = args.connection.open_region(&cluster, &options.prefix).await?;
        let connect = |region: Option<_>| {
            let connection = args.connection.in_region(&cluster, region.or(open));
            Ok(connection.client(&cluster, CALL_TIMEOUT, true)?.0)
        };
        import::import(
            connect,
            cluster.attributes().clone(),
            (options, safeguards),
            resume,
            progress.clone(),
        )
        .await
    });
    let first_bad_rows = progress.finish();
    let imported = imported?;
    let counts @ ImportCounts { rows, attributes, bad_rows, empty_rows, erased_rows } =
        imported.counts;
    let bookmark = &imported.bookmark;

    let position = bookmark.position;
    let mut text =
        format!("imported {rows} rows with {attributes} attributes, through position {position}");
    if empty_rows > 0 {
        text += &format!("\n{empty_rows} rows had only a key, and wrote nothing");
    }
    if erased_rows > 0 {
        text += &format!(
            "\n{erased_rows} rows were left out, since their keys have been erased; see --write-erased"
        );
    }
    if bad_rows > 0 {
        text += &format!("\n{bad_rows} bad rows were left out");
    }
    let mut json = json!(counts);
    (json["position"], json["bookmark"]) = (json!(position), json!(bookmark.to_string()));
    json["first_bad_rows"] = json!(first_bad_rows);
    context.print(&json, &text);
    if !crate::output::is_lost() {
        imported.close()?;
    }
    Ok(if bad_rows > 0 { Exit::Error } else { Exit::Success })
}

pub(crate) fn export(context: &GlobalArgs, args: ExportArgs) -> Result<Exit> {
    if args.to.to_string_lossy().contains("://") {
        return Ok(context.usage_error("--to takes a folder on this machine, and not a URL"));
    }
    let at = args.at.map_or(At::Latest, |position| At::Exactly(Position(position)));
    let prefix = args.prefix.unwrap_or_default();
    let options = ExportOptions {
        folder: args.to,
        prefix,
        at,
        marks: !args.no_marks,
        redacted: args.redacted,
    };
    let (cluster, progress) = (context.load_cluster()?, Arc::new(TransferProgress::new()));
    let exported = runtime()?.block_on(async {
        let (client, _) = args.connection.client(&cluster, CALL_TIMEOUT, false)?;
        client.with_timeout(limits::DEFAULT_TIMEOUT).ready().await?;
        export::export(&client, &cluster, options, progress.clone()).await
    });
    progress.finish();
    let Exported { file, position, entities, attributes } = exported?;
    let file = file.display().to_string();
    context.print(
        &json!({"file": file, "position": position, "entities": entities, "attributes": attributes}),
        &format!("exported {entities} entities at position {position} to {file}"),
    );
    Ok(Exit::Success)
}
