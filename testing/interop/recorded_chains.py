"""The Go, Python and Rust clients' functions on one hot attribute, mostly in chains.

Each reads the last tag, and most set one of their own. So the log says what each must have seen.
"""

import itertools
import random
import time
from bisect import bisect_left
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial

import harness
from recorded_callers import PREFIX, timeout_ms
from test_scenarios import LANGUAGES, Driver, Failed, Scene, driver_command

BATON = f"{PREFIX}baton"
SERIALS = itertools.count()


def pass_the_baton(driver: Driver, name: str, links: list[dict]) -> None:
    tag = f"{name}-{next(SERIALS)}" if random.random() < 0.85 else None
    steps = [["get", BATON, "by"]] + [["set", BATON, "by", tag]] * bool(tag)
    link = {"kind": "link", "caller": name, "tag": tag, "sent": time.time()}
    try:
        done = driver.transact(
            *steps, timeout=timeout_ms() / 1_000, pipelined=random.random() < 0.9
        )
        link |= {"outcome": "committed", "saw": done["seen"][0]}
    except Failed as failure:
        link["outcome"] = str(failure)
    links.append(link | {"got": time.time()})
    time.sleep(0.02)


def runners(demo: harness.Cluster, stack: ExitStack, links: list[dict]) -> Iterator[Callable]:
    """A task for each language in each region."""
    regions = {it["region"]: ",".join(demo.gateways(it["region"])) for it in demo.nodes.values()}
    for language in LANGUAGES:
        scene = Scene(driver_command(language, demo.dir.parent, harness.BINARY), demo, stack)
        for region, own in regions.items():
            driver = scene.client(own, *(it for it in regions.values() if it != own))
            yield partial(pass_the_baton, driver, f"{language}-{region}", links)


def broken_links(links: list[dict], log: list) -> Iterator[tuple[str, object]]:
    """Yields each broken rule, with its evidence."""
    tags = [None, *(writes[BATON]["by"] for _, writes in log if BATON in writes)]
    places = {tag: place for place, tag in enumerate(tags)}
    if len(places) < len(tags):
        yield "8 a link ran twice", None
    for tag in places.keys() - {None, *(link["tag"] for link in links)}:
        yield "15 invented link", tag
    done = sorted((it for it in links if it["outcome"] == "committed"), key=lambda it: it["got"])
    acked = [0, *itertools.accumulate((places.get(it["tag"], 0) for it in done), max)]
    for link in links:
        place, saw = places.get(link["tag"]), places.get(link.get("saw"))
        if link["outcome"] != "committed":
            if place and link["outcome"] != "unknown":
                yield "D15 a link had an effect", link
        elif saw is None:
            yield "3 a result rests on a value that never committed", link
        elif link["tag"] and place != saw + 1:
            yield "6 a link does not follow what it saw", link
        elif saw < acked[bisect_left(done, link["sent"], key=lambda it: it["got"])]:
            yield "6 a function missed an earlier ack", link
    for idle in {it["caller"] for it in links} - {it["caller"] for it in done}:
        yield "21 a caller starved", idle
