//! The `meridian` binary. Each command is a module with its own `Args` and a `run`.

mod attributes;
mod backup;
#[cfg(feature = "lab")]
mod bench;
mod calls;
mod changes;
mod context;
#[cfg(feature = "lab")]
mod demo;
mod erasure;
mod heap;
mod index;
mod init;
mod join;
mod node;
mod output;
mod rebuild;
mod remains;
mod reshard;
mod restore;
mod retention;
mod secrets;
mod start;
mod status;
mod transfer;
mod upgrade;
mod vouch;
mod warnings;

use std::process::ExitCode;
use std::sync::LazyLock;

use clap::error::ErrorKind;
use clap::parser::ValueSource;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use git_version::git_version;

use crate::context::{Exit, GlobalArgs};

/// A macro finds it, and not a build script, so that a new commit rebuilds only this binary.
const COMMIT: &str = match option_env!("MERIDIAN_COMMIT") {
    Some(given) => given,
    None => git_version!(
        args = ["--always", "--abbrev=8", "--dirty", "--exclude=*"],
        fallback = "unknown"
    ),
};
static VERSION: LazyLock<String> = LazyLock::new(|| {
    let variant = if cfg!(feature = "next-release") { "+next" } else { "" };
    format!("{}{variant} ({COMMIT})", env!("CARGO_PKG_VERSION"))
});

/// Write an entity once, and read it back consistently from four stores in three regions.
#[derive(Parser)]
#[command(name = "meridian", version = VERSION.as_str())]
struct Cli {
    #[command(flatten)]
    context: GlobalArgs,
    #[command(subcommand)]
    command: CliCommand,
}

#[derive(Subcommand)]
enum CliCommand {
    /// Run three regions on this machine, with latency between them and freight data.
    #[cfg(feature = "lab")]
    Demo(demo::DemoArgs),
    /// Run one node; or with no arguments, a whole cluster in one process.
    Start(start::StartArgs),
    /// Write a cluster file for some machines, or bootstrap the cluster that runs on them.
    Init(init::InitArgs),
    /// Make a token for a client of a secured cluster.
    Token(secrets::TokenArgs),
    /// Renew certificates, revoke tokens, or replace the keys that sign them.
    #[command(subcommand)]
    Secrets(secrets::SecretsCommand),
    #[command(flatten)]
    Call(Box<calls::CallCommand>),
    /// Remove entities with their histories, for good.
    Erase(erasure::EraseArgs),
    /// List what has been erased.
    #[command(subcommand)]
    Erasure(erasure::ErasureCommand),
    /// Write the rows of CSV, JSON Lines or Parquet files as entities.
    Import(transfer::ImportArgs),
    /// Save the entities at one position as Parquet.
    Export(transfer::ExportArgs),
    /// Show health, leaders, positions and lag, with advice on any problem.
    Status,
    /// Copy a running cluster's whole history to a folder or to S3, or check such a backup.
    Backup(backup::BackupArgs),
    /// Fill an empty cluster, or a new folder, from a backup, as of any position or time.
    Restore(restore::RestoreArgs),
    /// Add, remove or replace a machine of a running cluster.
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// End a rolling upgrade.
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Split or merge the shards of a running cluster's stores.
    Reshard(reshard::ReshardArgs),
    /// Add, drop or list the indexes that searches use.
    #[command(subcommand)]
    Index(index::IndexCommand),
    /// Say how long history is kept.
    #[command(subcommand)]
    Retention(retention::RetentionCommand),
    /// Remove erased entities' values from every file, object and row of the cluster.
    Purge(erasure::PurgeArgs),
    /// Rebuild a destroyed region from the other two.
    Rebuild(rebuild::RebuildArgs),
    /// Say that a restarted region's disks are intact, so that it need not wait for every region.
    Vouch(vouch::VouchArgs),
    /// Inject a fault into a demo, until it is healed.
    #[cfg(feature = "lab")]
    Fault(demo::control::FaultArgs),
    /// End every fault in a demo.
    #[cfg(feature = "lab")]
    Heal,
    /// Run a workload against a cluster, measure its latencies, and check every answer.
    #[cfg(feature = "lab")]
    Bench(bench::BenchArgs),
    /// Print a script that completes these commands in a shell.
    Completions { shell: clap_complete::Shell },
}

fn main() -> ExitCode {
    heap::configure();
    let exit = match parse() {
        Ok(cli) => {
            let ran = std::panic::catch_unwind(|| run(cli));
            meridian_server::stdio::flush();
            ran.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        }
        Err(usage) if usage.use_stderr() => usage.exit(),
        Err(help) => {
            let _ = output::written(help.print());
            Exit::Success
        }
    };
    // Any other code says more: what became of a request.
    if exit == Exit::Success && output::is_lost() { Exit::Error } else { exit }.into()
}

/// The parser offers the global options to every command. This refuses secrets that are typed for a command
/// which would ignore them. Their environment variables may be meant for other commands, and are let be.
fn parse() -> Result<Cli, clap::Error> {
    let mut parser = Cli::command();
    let matches = parser.try_get_matches_from_mut(std::env::args_os())?;
    let cli = Cli::from_arg_matches(&matches).map_err(|error| error.format(&mut parser))?;
    let (ignored, why): (&[&str], _) = match &cli.command {
        #[cfg(feature = "lab")]
        CliCommand::Demo(_) => (&["secrets", "token_file"], "`demo`, which makes its own in --dir"),
        CliCommand::Start(args) if args.is_bare() => (
            &["secrets", "token_file"],
            "a bare `start`, which has no TLS or tokens; see `meridian init`",
        ),
        _ => return Ok(cli),
    };
    match ignored.iter().find(|id| matches.value_source(id) == Some(ValueSource::CommandLine)) {
        Some(id) => {
            let message = format!("--{} cannot be used with {why}", id.replace('_', "-"));
            Err(parser.error(ErrorKind::ArgumentConflict, message))
        }
        None => Ok(cli),
    }
}

fn run(Cli { context, command }: Cli) -> Exit {
    // Polling the status opens a connection to every node at once.
    meridian_server::raise_open_file_limit();
    if matches!(command, CliCommand::Import(_) | CliCommand::Export(_) | CliCommand::Backup(_)) {
        warnings::show();
    }
    let result = match command {
        #[cfg(feature = "lab")]
        CliCommand::Demo(args) => context::block_on(demo::run(&context, args)),
        CliCommand::Start(args) => start::run(&context, args),
        CliCommand::Init(args) => context::block_on(init::run(&context, args)),
        CliCommand::Token(args) => secrets::token(&context, args),
        CliCommand::Secrets(command) => secrets::run(&context, command),
        CliCommand::Call(call) => context::block_on(calls::run(&context, *call)),
        CliCommand::Erase(args) => context::block_on(erasure::erase(&context, args)),
        CliCommand::Erasure(command) => context::block_on(erasure::run(&context, command)),
        CliCommand::Import(args) => transfer::import(&context, args),
        CliCommand::Export(args) => transfer::export(&context, args),
        CliCommand::Status => context::block_on(status::run(&context)),
        CliCommand::Backup(args) => context::block_on(backup::run(&context, args)),
        CliCommand::Restore(args) => restore::run(&context, args),
        CliCommand::Node(command) => context::block_on(node::run(&context, command)),
        CliCommand::Upgrade(command) => context::block_on(upgrade::run(&context, command)),
        CliCommand::Reshard(args) => context::block_on(reshard::run(&context, args)),
        CliCommand::Index(command) => context::block_on(index::run(&context, command)),
        CliCommand::Retention(command) => context::block_on(retention::run(&context, command)),
        CliCommand::Purge(args) => context::block_on(erasure::purge(&context, args)),
        CliCommand::Rebuild(args) => context::block_on(rebuild::run(&context, args)),
        CliCommand::Vouch(args) => context::block_on(vouch::run(&context, args)),
        #[cfg(feature = "lab")]
        CliCommand::Fault(args) => context::block_on(demo::control::run(&context, Some(args))),
        #[cfg(feature = "lab")]
        CliCommand::Heal => context::block_on(demo::control::run(&context, None)),
        #[cfg(feature = "lab")]
        CliCommand::Bench(args) => bench::run(&context, args),
        CliCommand::Completions { shell } => completions(shell),
    };
    result.unwrap_or_else(|error| context.fail(&error))
}

fn completions(shell: clap_complete::Shell) -> anyhow::Result<Exit> {
    // The generator panics if it cannot write.
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut Cli::command(), "meridian", &mut script);
    let _ = output::written(std::io::Write::write_all(&mut std::io::stdout(), &script));
    Ok(Exit::Success)
}
