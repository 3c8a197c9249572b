#!/usr/bin/env python3
"""Builds `meridian` with profile-guided optimisation: instrument it, train it, and build it again.

usage: tools/pgo.py OUTPUT
It needs the `llvm-profdata` of rustc's own LLVM: run `rustup component add llvm-tools`, or name one
in $LLVM_PROFDATA. Training takes a minute or two, and wants ten idle cores.
journal/where-the-cores-go.md says what it gains.
"""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
WORKLOAD = ROOT / "testing/workloads/training.toml"
TRAINING_RUNS = [[], ["--secure", "--pipelined", "--ordered", "eta"]]


def output(*command: str | Path) -> str:
    return subprocess.check_output(command, cwd=ROOT, text=True).strip()


def rustc_says(name: str) -> str:
    return dict(re.findall(r"^(.+): (.+)$", output("rustc", "-vV"), re.MULTILINE))[name]


def find_profdata() -> str:
    bundled = Path(output("rustc", "--print", "target-libdir")).parent / "bin/llvm-profdata"
    found = shutil.which(os.environ.get("LLVM_PROFDATA", str(bundled)))
    if found is None:
        sys.exit("no llvm-profdata: run `rustup component add llvm-tools`, or set LLVM_PROFDATA")
    major = rustc_says("LLVM version").split(".")[0]
    if f"version {major}." not in output(found, "merge", "--version"):
        sys.exit(f"{found} is not of LLVM {major}, which rustc uses")
    return found


def build(target: Path, flag: str) -> Path:
    """Naming the host as the target keeps the flag from build scripts and macros."""
    host = rustc_says("host")
    flags = [*os.environ.get("RUSTFLAGS", "").split(), flag]
    command = ["cargo", "build", "--release", "--locked", "--target", host]
    environment = os.environ | {"CARGO_ENCODED_RUSTFLAGS": "\x1f".join(flags)}
    subprocess.run([*command, "--target-dir", target], cwd=ROOT, env=environment, check=True)
    return target / host / "release/meridian"


def train(binary: Path, profiles: Path) -> None:
    for nth, options in enumerate(TRAINING_RUNS):
        folder = profiles / str(nth)
        folder.mkdir(parents=True)
        environment = os.environ | {"LLVM_PROFILE_FILE": f"{folder}/%p.profraw"}
        command = [str(binary), "bench", str(WORKLOAD), "--dir", str(profiles.parent), *options]
        subprocess.run(command, env=environment, check=True)
        if len(list(folder.iterdir())) < 2:
            sys.exit("no node wrote a profile, so the build would be trained on the load generator")


def main(destination: Path) -> None:
    profdata = find_profdata()
    with tempfile.TemporaryDirectory(prefix="meridian-pgo-") as temporary:
        target, raw, merged = (Path(temporary, name) for name in ("target", "raw", "all.profdata"))
        train(build(target, "-Cprofile-generate"), raw)
        subprocess.run([profdata, "merge", "-o", merged, raw], check=True)
        shutil.copy(build(target, f"-Cprofile-use={merged}"), destination)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
