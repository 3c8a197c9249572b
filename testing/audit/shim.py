"""Slow or full disks and wrong clocks for a demo's nodes, through the library in shim.c."""

import ctypes
import mmap
import os
import subprocess
from pathlib import Path

NANOSECONDS = 10**9


class Settings(ctypes.Structure):
    _fields_ = [(name, ctypes.c_int64) for name in ("sync", "wall", "monotonic", "is_full")]


class Shim:
    def __init__(self, folder, nodes):
        folder.mkdir(parents=True)
        library, source = folder / "shim.so", Path(__file__).with_suffix(".c")
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", library, source, "-ldl"], check=True)
        self.environment = {**os.environ, "LD_PRELOAD": str(library), "AUDIT_SHIM": str(folder)}
        self.folder, self.settings = folder, {}
        for node in nodes:
            self.add(node)

    def add(self, node: str) -> None:
        (self.folder / node).write_bytes(bytes(Settings()))
        with open(self.folder / node, "r+b") as file:
            self.settings[node] = Settings.from_buffer(mmap.mmap(file.fileno(), 0))

    def slow_syncs(self, node, seconds):
        self.settings[node].sync = int(seconds * NANOSECONDS)

    def fill_disk(self, node: str) -> None:
        self.settings[node].is_full = 1

    def shift_date(self, node, seconds):
        self.settings[node].wall = int(seconds * NANOSECONDS)

    def leap(self, node, seconds):
        """Moves the monotonic clock on. That cannot be undone."""
        self.settings[node].monotonic += int(seconds * NANOSECONDS)

    def heal(self):
        for settings in self.settings.values():
            settings.sync = settings.wall = settings.is_full = 0
