"""Lints and type-checks the Python and the JavaScript, and lints the TypeScript.

Go is vetted by `test_go.py`, and the Java client is linted by `test_java.py`. The Java and
TypeScript examples are compiled by their tests, which generate their stubs.
"""

import os
import shutil
import subprocess
import sys

from harness import ROOT
from tools import TOOLS, npm

PYTHON = "clients/python testing/interop testing/audit tools"
MYPY = "python -m mypy --config-file xtask/lint/mypy.ini"
CHECKS = [
    f"python -m ruff format --no-cache --check {PYTHON}",
    f"python -m ruff check --no-cache {PYTHON}",
    "python -m mypy --strict --cache-dir=/dev/null"
    " clients/python/src tools/stages.py tools/upgrade.py",
    *(f"{MYPY} {folder}" for folder in ("testing/interop", "testing/audit", "tools")),
    "biome lint --error-on-warnings --config-path xtask/lint/rules.json"
    " console/*.js clients/examples/typescript/*.ts",
    # It checks the files that begin with `// @ts-check`.
    "tsc --noEmit --strict --allowJs --target esnext --module preserve --typeRoots console"
    " console/*.js xtask/lint/browsers.d.ts",
]


def main() -> None:
    home = TOOLS / "lint"
    shutil.copytree(ROOT / "xtask/lint", home, dirs_exist_ok=True)
    folders = [os.path.dirname(sys.executable), home / "node_modules/.bin", npm().parent]
    os.environ["PATH"] = os.pathsep.join([*map(str, folders), os.environ["PATH"]])
    subprocess.run([npm(), "ci", "--no-audit", "--no-fund", "--include=dev"], cwd=home, check=True)
    failed = [it for it in CHECKS if subprocess.run(it, shell=True, cwd=ROOT).returncode != 0]
    sys.exit("\n".join(f"FAILED: {it}" for it in failed) or 0)


if __name__ == "__main__":
    main()
