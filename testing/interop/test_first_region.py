"""Commands that write choose another region while the first cannot take their writes."""

from pathlib import Path

import httpx
import pytest

from harness import PATIENCE, Cluster, eventually, settled


def is_closed(gateway: str) -> bool:
    read = {"entities": ["-"], "latest": True, "timeout_ms": 500}
    answer = httpx.post(f"{gateway}/v1/read", json=read, timeout=PATIENCE)
    return bool(answer.json().get("error", {}).get("region_wide"))


@pytest.mark.parametrize("fault", ["kill", "cut"])
def test_write_and_import_use_another_region(
    demo: Cluster, own: str, fault: str, tmp_path: Path
) -> None:
    (rows := tmp_path / "rows.csv").write_text("id,n\nrow,2\n")
    patiently = "--timeout-ms=60000"
    with demo.client("west") as west, demo.fault(fault, "east"):
        settled(west, lambda: west.read(own, latest=True))
        if fault == "cut":
            eventually(
                "east knows that it is cut off", lambda: all(map(is_closed, demo.gateways("east")))
            )
        demo.run("write", own, "n=1", patiently)
        demo.run(
            "import", rows, "--key=id", f"--prefix={own}", "--progress-dir", tmp_path, patiently
        )
        found = west.read([own, f"{own}row"], latest=True).entities
    assert found == {own: {"n": 1}, f"{own}row": {"n": 2}}
