"""Times the calls of `time_calls.py` in warm clients, and gives their processor time too.

    python time_drivers.py target/release/meridian go java

The clients take turns. Each cell has the median wait in ms, and then the least and the most of
three rounds' processor time for a call. That is the whole process's: its compiler's and its
collector's threads count, as does the driver's decoding of the order. It needs Linux.
"""

import json
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from http.client import HTTPConnection
from itertools import islice
from pathlib import Path
from statistics import median

import harness
from test_scenarios import driver_command
from time_calls import ATTRIBUTES, Json, by_driver, cases
from time_transfer import write_rows

WARM_UP_SECONDS, ROUND_SECONDS, ROUNDS = 6.0, 1.0, 3


def processor_seconds(pid: int) -> float:
    """Reads the clock that `clock_getcpuclockid` would name."""
    return time.clock_gettime(~pid << 3 | 2)


def repeat(
    driver: subprocess.Popen[str], order: Json, expected: int, seconds: float
) -> tuple[list[float], float]:
    """Gives each call's wait, and the processor time for one."""
    waits, end, before = [], time.monotonic() + seconds, processor_seconds(driver.pid)
    while time.monotonic() < end:
        count, wait = by_driver(driver, order)
        assert count == expected
        waits.append(wait)
    return waits, (processor_seconds(driver.pid) - before) / len(waits)


def cell(rounds: list[tuple[list[float], float]]) -> str:
    wait = median(it for waits, _ in rounds for it in waits)
    least, *_, most = sorted(cost for _, cost in rounds)
    return f"{1e3 * wait:.3g} ({1e3 * least:.3g} to {1e3 * most:.3g})"


def main(stack: ExitStack, languages: list[str]) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    write_rows(folder / "rows.jsonl", 20_000, ATTRIBUTES)
    lines = (folder / "rows.jsonl").read_text().splitlines()
    rows = [dict(islice(json.loads(line).items(), 1, None)) for line in lines]
    [machine] = stack.enter_context(harness.Cluster.alone(folder)).nodes.values()
    drivers = []
    for language in languages:
        command = [*driver_command(language, folder, harness.BINARY), machine["api"]]
        driver = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        drivers.append(stack.enter_context(driver))
    print("| ms |", " | ".join(languages), "|")
    for name, order, expected in [*cases(HTTPConnection(machine["api"]), rows)]:
        for driver in drivers:
            repeat(driver, order, expected, WARM_UP_SECONDS)
        rounds = [
            [repeat(it, order, expected, ROUND_SECONDS) for it in drivers] for _ in range(ROUNDS)
        ]
        cells = (cell([*it]) for it in zip(*rounds, strict=True))
        print("|", name, "|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    harness.BINARY = Path(sys.argv[1]).absolute()
    with ExitStack() as stack:
        main(stack, sys.argv[2:])
