//! One server for all the tests. It is reached through a socket in its folder, and stops with them.

use std::io::Read;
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

    /// The rows, with `|` between their columns.
    pub(crate) fn sql(&self, statements: &str) -> String {
        let mut psql = Command::new(self.programs.join("psql"));
        psql.args(["-XqAt", "-Umeridian", "-dpostgres", "-c", statements, "-h"]).arg(&self.folder);
        let done = psql.output().expect("psql is beside initdb");
        assert!(done.status.success(), "{}", String::from_utf8_lossy(&done.stderr));
        String::from_utf8_lossy(&done.stdout).trim().to_owned()
    }
}

/// Debian keeps them off the path.
fn programs() -> Option<PathBuf> {
    let debians = Path::new("/usr/lib/postgresql").read_dir().into_iter().flatten().flatten();
    let path = std::env::var_os("PATH").unwrap_or_default();
    let mut folders = debians.map(|it| it.path().join("bin")).chain(std::env::split_paths(&path));
    folders.find(|folder| folder.join("initdb").exists())
}
