"""Commands write to a file system that cannot sync a folder, and a node refuses to run on one."""

# mypy: allow-untyped-defs

import os
import subprocess

import pytest

from harness import BINARY, PATIENCE, Cluster
from test_backup import call, meridian

SHARE = """
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
    struct stat about;
    if (!fstat(file, &about) && S_ISDIR(about.st_mode)) return errno = EINVAL, -1;
    return syscall(SYS_fsync, file);
}
"""


@pytest.fixture
def on_a_share(tmp_path):
    """Runs the binary where every sync of a folder fails, as it does on some network shares."""
    library = tmp_path / "share.so"
    subprocess.run(["cc", "-shared", "-xc", "-o", library, "-"], input=SHARE.encode(), check=True)
    options = {"env": os.environ | {"LD_PRELOAD": str(library)}, "cwd": tmp_path, "text": True}
    return lambda *words: subprocess.run(
        [BINARY, *words], capture_output=True, timeout=PATIENCE, **options
    )


def test_an_import_an_export_and_a_backup_go_on_and_warn_once(on_a_share, tmp_path):
    (tmp_path / "rows.csv").write_text("name,kg\npallet,7\n")
    with Cluster.alone(tmp_path / "node") as node:
        for words in (
            ["import", "rows.csv", "--key", "name", "--cluster", node.file],
            ["export", "--to", "export", "--cluster", node.file],
            ["backup", "--to", "backup", "--cluster", node.file],
        ):
            done = on_a_share(*words)
            assert (done.returncode, done.stderr.count("cannot sync a folder")) == (0, 1), done
        last = call(node, "history", entity="pallet", latest=True)["changes"][-1]["position"]
    assert meridian("backup", "--check", tmp_path / "backup")["position"] >= last
    assert list(tmp_path.glob("export/*.parquet"))


def test_a_node_refuses_to_start_and_says_why(on_a_share):
    done = on_a_share("start", "--dir", "node", "--listen", "127.0.0.1:0")
    assert (done.returncode, "cannot sync a folder" in done.stderr) == (1, True), done.stderr
