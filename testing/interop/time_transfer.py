"""Times `import` and `export` on fresh random rows, with each command's CPU time and peak memory.

python3 testing/interop/time_transfer.py target/release/meridian start:csv:1000000:12 ...

Each case is CLUSTER:FORMAT:ROWS:ATTRIBUTES, where CLUSTER is `start` or `demo`, and FORMAT is `csv`
or `jsonl`. It imports the rows, exports them, and imports the export under another prefix.
"""

import json
import os
import random
import socket
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path


def write_rows(path: Path, rows: int, attributes: int) -> None:
    makers = [
        lambda: f"s{int(random.paretovariate(1))}",
        lambda: random.randrange(10**6),
        lambda: round(random.uniform(0, 1000), 2),
        lambda: "x" + random.randbytes(random.randrange(4, 20)).hex(),
    ]
    names, is_csv = ["status", *(f"a{nth}" for nth in range(1, attributes))], path.suffix == ".csv"
    pools = []
    for nth, name in enumerate(names):
        pool = [makers[nth % len(makers)]() for _ in range(20_000)]
        pools.append([str(it) if is_csv else f'"{name}":{json.dumps(it)}' for it in pool])
    line = "%016x,%s\n" if is_csv else '{"id":"%016x",%s}\n'
    with path.open("w") as file:
        file.write(f"id,{','.join(names)}\n" if is_csv else "")
        for first in range(0, rows, 10_000):
            columns = [random.choices(pool, k=min(10_000, rows - first)) for pool in pools]
            cells = map(",".join, zip(*columns, strict=True))
            file.writelines(line % (random.getrandbits(64), it) for it in cells)


def timed(label: str, command: list[str], folder: str) -> None:
    began = time.monotonic()
    child = subprocess.Popen([*command, "--json"], cwd=folder, stdout=subprocess.PIPE)
    assert child.stdout
    result, (_, status, usage) = json.load(child.stdout), os.wait4(child.pid, 0)
    seconds, cpu = time.monotonic() - began, usage.ru_utime + usage.ru_stime
    assert status == 0, result
    rate, megabytes = result["attributes"] / seconds / 1e6, usage.ru_maxrss >> 10
    print(f"  {label} {seconds:.2f} s, {rate:.2f} M/s, cpu {cpu:.1f} s, {megabytes} MB", flush=True)


def run(binary: str, case: str) -> None:
    cluster, ending, rows, attributes = case.split(":")
    with socket.create_server(("127.0.0.1", 0)) as free:
        listen = f"--listen=127.0.0.1:{free.getsockname()[1]}"
    with tempfile.TemporaryDirectory() as folder:
        file = Path(folder, f"rows.{ending}")
        # Elsewhere, since a child's peak memory is never less than its parent's.
        with ProcessPoolExecutor(1) as other:
            other.submit(write_rows, file, int(rows), int(attributes)).result()
        print(f"{case}, {file.stat().st_size >> 20} MB", flush=True)
        command = [binary, cluster, "--json", "--idle" if cluster == "demo" else listen]
        with subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE) as server:
            try:
                assert server.stdout and b'"ready"' in server.stdout.readline()
                load = [binary, "import", "--progress-dir=."]
                timed("import", [*load, file.name, "--key=id", "--prefix=a/"], folder)
                timed("export", [binary, "export", "--to=.", "--prefix=a/"], folder)
                timed("parquet", [*load, "entities.parquet", "--key=entity", "--prefix=b"], folder)
            finally:
                server.terminate()


if __name__ == "__main__":
    for case in sys.argv[2:]:
        run(os.path.abspath(sys.argv[1]), case)
