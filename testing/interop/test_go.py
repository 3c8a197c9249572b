"""The Go client's lints, its own tests and its guide. `test_scenarios.py` has the rest."""

import os
import re
import shutil
from pathlib import Path

from harness import ROOT, Cluster, Port
from stubs import protoc
from test_docs import examples
from tools import go, output

CLIENT = ROOT / "clients/go"
PROGRAM = """package main
import ("context"; "errors"; "fmt"; "os"; "time")
import "meridian.example/meridian.git/clients/go"
func main() {
    ctx, cancel := context.WithTimeout(context.Background(), 90*time.Second)
    defer cancel()
    if err := run(ctx); err != nil { panic(err) }
}
func run(ctx context.Context) error { %s; return nil }
"""


def test_it_is_formatted_and_vetted() -> None:
    gofmt = Path(output(go(), "env", "GOROOT").strip(), "bin/gofmt")
    for module in CLIENT, ROOT / "testing/interop/drivers/go", ROOT / "testing/interop/busy":
        assert output(gofmt, "-d", module) == ""
        output(go(), "vet", "./...", cwd=module)


def test_its_own_tests_pass(tmp_path: Path) -> None:
    # The race detector needs a C compiler.
    env = os.environ | {"CGO_ENABLED": "1", "CC": "cc"}
    with Cluster.demo(tmp_path) as demo:
        demo.run("index", "add", "eta", "--kind", "ordered")
        env["MERIDIAN_GATEWAYS"] = ",".join(demo.gateways("east"))
        assert "SKIP" not in output(go(), "test", "-race", "-v", "-count=1", cwd=CLIENT, env=env)


def publish_client(repository: Path) -> None:
    """The checkout may have changes that are not committed, or no history at all."""
    shutil.copytree(CLIENT, repository / "clients/go")
    commit = "git -c user.name=test -c user.email=test@meridian.example commit -qm client"
    output("sh", "-ec", f"git init -q; git add .; {commit}", cwd=repository)


def test_the_guide_prints_what_it_says(demo: Cluster, tmp_path: Path) -> None:
    [install], body = (
        examples("docs/guide/go.md", "sh"),
        "".join(examples("docs/guide/go.md", "go")),
    )
    publish_client(tmp_path / "repository")
    (program := tmp_path / "program").mkdir()
    (program / "main.go").write_text(PROGRAM % body)
    env = os.environ | {"EAST": demo.url("east-1"), "WEST": demo.url("west-1")}
    env |= {"PATH": f"{go().parent}{os.pathsep}{os.environ['PATH']}", "GOFLAGS": "-modcacherw"}
    folders = {"REPOSITORY": "repository", "GIT_CONFIG_GLOBAL": "git", "GOMODCACHE": "modules"}
    env |= {name: str(tmp_path / it) for name, it in folders.items()}
    # Go also looks for a module at the path's bare domain. That request stays on this machine.
    with Port() as closed:
        env |= {"HTTPS_PROXY": f"http://127.0.0.1:{closed.number}", "NO_PROXY": "", "no_proxy": ""}
        printed = output("sh", "-ec", f"go mod init guide\n{install}go run .", cwd=program, env=env)
    assert printed.splitlines() == re.findall(r"\) // (.*)", body)


def test_stubs_generate_with_no_flags_and_compile(tmp_path: Path) -> None:
    generator = "google.golang.org/protobuf/cmd/protoc-gen-go"
    for arguments in "mod init stubs", f"get {generator}@v1.36.12", f"build {generator}":
        output(go(), *arguments.split(), cwd=tmp_path)
    protoc(f"--plugin={tmp_path}/protoc-gen-go", f"--go_out={tmp_path}")
    output(go(), "build", "./meridian/v1", cwd=tmp_path)
    assert "\npackage meridianv1\n" in (tmp_path / "meridian/v1/service.pb.go").read_text()
