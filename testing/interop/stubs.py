"""Google's compiler on `proto/`, and the messages that it describes."""

import subprocess
import sys
import tempfile
from functools import cache
from pathlib import Path

from google.protobuf import descriptor_pb2, message_factory
from google.protobuf.message import Message

from harness import ROOT

PROTO = ROOT / "proto"


def protoc(*options: str) -> None:
    files = sorted(PROTO.rglob("*.proto"))
    command: list[str | Path] = [
        sys.executable,
        "-m",
        "grpc_tools.protoc",
        f"-I{PROTO}",
        *options,
        *files,
    ]
    subprocess.run(command, check=True)


@cache
def messages() -> dict[str, type[Message]]:
    """By name. Generated modules would be hidden by the client, whose package has the same name."""
    with tempfile.TemporaryDirectory() as folder:
        protoc(f"--descriptor_set_out={folder}/set")
        files = descriptor_pb2.FileDescriptorSet.FromString(Path(folder, "set").read_bytes()).file
    found = message_factory.GetMessages(files)
    return {name.removeprefix("meridian.v1."): it for name, it in found.items()}
