"""The Python client of an earlier release works against this server."""

import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from harness import Cluster
from old_site import RECORDINGS, RELEASES


@pytest.mark.parametrize("release", RELEASES)
def test_the_old_python_client_works(demo: Cluster, own: str, tmp_path: Path, release: str) -> None:
    with tarfile.open(RECORDINGS / release / "python-client.tar.gz") as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    program = Path(__file__).with_name("old_client_program.py")
    gateways = [",".join(demo.gateways(region)) for region in ["east", "west"]]
    env = os.environ | {"PYTHONPATH": str(tmp_path)}
    subprocess.run([sys.executable, program, own, *gateways], env=env, check=True)
