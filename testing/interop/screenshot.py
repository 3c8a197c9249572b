"""Takes the README's picture, from the debug build. Run it on a quiet machine."""

import tempfile
from pathlib import Path

from harness import ROOT, Cluster
from tools import browser_page

with (
    tempfile.TemporaryDirectory() as folder,
    Cluster(Path(folder), "demo") as demo,
    browser_page(viewport={"width": 1360, "height": 900}, device_scale_factor=1.5) as page,
):
    page.wait_for_timeout(5_000)
    page.goto(demo.url("east-1"))
    page.wait_for_timeout(16_000)
    with demo.fault("cut", "west"):
        page.wait_for_timeout(15_000)
        page.get_by_role("button", name="Look up").dispatch_event("click")
        page.wait_for_timeout(1_000)
        page.screenshot(path=ROOT / "docs/guide/console.png", full_page=True)
