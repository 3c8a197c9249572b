//! One server for all the tests. It is reached through a socket in its folder, and stops with them.

use std::io::{BufRead, BufReader, PipeReader, Read, Write};
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::LazyLock;

use tempfile::TempDir;

/// It ends when its input closes, which is when this process has gone.
const SERVE: &str = r#""$0/initdb" data -Umeridian -Atrust -EUTF8 --no-locale -N >&2 &&
    "$0/pg_ctl" start -sD data -l log -o "-h '' -k $PWD -N 300" >&2 && echo up && read -r _
    "$0/pg_ctl" stop -sD data -m immediate; rm -r "$PWD""#;
const NOBODY: u32 = 65_534;

pub(crate) static SERVER: LazyLock<PgServer> = LazyLock::new(PgServer::start);

pub(crate) struct PgServer {
    pub(crate) folder: PathBuf,
    programs: PathBuf,
    _shell: Child,
}

impl PgServer {
    fn start() -> Self {
        let programs =
            programs().expect("install PostgreSQL, or run `cargo xtask test`, which does");
        let (folder, mut command) = (TempDir::new().unwrap().keep(), Command::new("sh"));
        command.args(["-c", SERVE]).arg(&programs).current_dir(&folder).process_group(0);
        // It will not run as root.
        if rustix::process::geteuid().is_root() {
            chown(&folder, Some(NOBODY), Some(NOBODY)).unwrap();
            command.uid(NOBODY).gid(NOBODY);
        }
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut shell = command.spawn().expect("a shell");
        let mut said = shell.stdout.take().expect("it is piped");
        said.read_exact(&mut [0]).expect("the server starts");
        Self { folder, programs, _shell: shell }
    }

    fn psql(&self) -> Command {
        let mut psql = Command::new(self.programs.join("psql"));
        psql.args(["-XqAt", "-Umeridian", "-dpostgres", "-h"]).arg(&self.folder);
        psql
    }

    pub(crate) fn session(&self) -> Session {
        let (output, written) = std::io::pipe().unwrap();
        let mut psql = self.psql();
        psql.stdin(Stdio::piped()).stdout(written.try_clone().unwrap()).stderr(written);
        Session { psql: psql.spawn().unwrap(), output: BufReader::new(output) }
    }

    /// The rows, with `|` between their columns.
    pub(crate) fn sql(&self, statements: &str) -> String {
        let done = self.psql().args(["-c", statements]).output().expect("psql is beside initdb");
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        String::from_utf8_lossy(&done.stdout).trim().to_owned()
    }
}

/// A connection that stays open between statements.
pub(crate) struct Session {
    psql: Child,
    output: BufReader<PipeReader>,
}

impl Session {
    /// The rows, and any errors.
    pub(crate) fn run(&mut self, statements: &str) -> String {
        writeln!(self.psql.stdin.as_mut().unwrap(), "{statements};\n\\echo END").unwrap();
        (&mut self.output).lines().map(Result::unwrap).take_while(|line| line != "END").collect()
    }
}

/// Debian keeps them off the path.
fn programs() -> Option<PathBuf> {
    let debians = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut folders = debians.map(|it| it.path().join("bin")).chain(std::env::split_paths(&path));
    folders.find(|folder| folder.join("initdb").exists())
}
