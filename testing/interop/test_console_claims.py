"""The console says only what is so, and takes what a reader types as it was meant."""

# mypy: allow-untyped-defs, allow-untyped-calls

import pytest
from meridian import remove, update
from playwright.sync_api import expect

from harness import Cluster
from test_console import look_up, search, visit


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    attributes = "--indexed status --ordered pallets --text description"
    with Cluster.alone(tmp_path_factory.mktemp("node"), attributes=attributes) as alone:
        with alone.client() as client:
            client.write(update("crate").set(status="held", pallets=4, description="<td>42</td>"))
        yield alone


def test_spaces_around_a_term_are_ignored_and_an_odd_number_is_refused(node, page):
    visit(page, node.url())
    assert search(page, words=" ") == "Fill in a field."
    assert search(page, status="held ").startswith("1 hit")
    for bound, start in (" 5 ", "1 hit"), ("1,000", "Write 1,000 without"), ("05", "Write 05"):
        page.get_by_label("pallets at most").fill(bound)
        assert search(page).startswith(start)
    expect(page.locator("#conditions")).to_contain_text("pallets at most")


def test_a_tag_before_a_digit_is_no_comparison(node, page):
    visit(page, node.url())
    assert search(page, words="<td>42</td>").startswith("1 hit")


def test_the_stream_shows_an_entitys_last_event_though_that_left_no_value(node, page):
    visit(page, node.url())
    stream = page.locator("[data-view=stream]")
    with node.client() as client:
        client.write(update("s/1").set(status="new", note="n"))
        deeds = {
            "last written": client.write(update("s/1").set(note=None)),
            "removed": client.write_if([], [remove("s/1")]).position,
        }
        client.write(update("s/2").set(status="new"))
        erased = client.erase("s/2")
    for key, deed, at in [*(("s/1", *it) for it in deeds.items()), ("s/2", "erased", erased)]:
        look_up(page, key, at)
        expect(stream).to_contain_text(f"It was {deed} at {at:,}")
        expect(stream.locator(".pill")).to_have_text("agrees")


def test_a_write_that_lost_is_said_to_have_lost(node, page):
    with node.client() as client:
        client.write(update("s/3").set(status="delivered").as_of(200))
        last = client.write(update("s/3").set(status="mislaid").as_of(100))
    visit(page, node.url())
    look_up(page, "s/3", last)
    lost = "lost to a later as_of, and did not change status"
    expect(page.locator("[data-view=stream]")).to_contain_text(lost)
    expect(page.locator("[data-view=archive] li").first).to_contain_text(lost)
    expect(page.locator("[data-view=archive] li").last).not_to_contain_text(lost)


def test_old_answers_show_their_age(node, page):
    visit(page, node.url())
    look_up(page, "crate")
    expect(page.locator("#entity")).to_contain_text("Looked up at")
    shown = page.evaluate("""() => {
        document.dispatchEvent(new Event('visibilitychange'));
        return [document.querySelector('main').className, verdict.textContent];
    }""")
    assert shown == ["stale", "Connecting"]
    expect(page.locator("#verdict")).to_have_text("Healthy")


def test_a_node_that_cannot_be_reached_is_said_so_in_plain_words(node, page):
    visit(page, node.url())
    page.route("**/admin/overview", lambda route: route.abort())
    expect(page.locator("#lost")).to_contain_text("(it cannot be reached)")


def test_the_page_fits_a_phone(node, page):
    page.set_viewport_size({"width": 375, "height": 700})
    visit(page, node.url())
    assert page.evaluate("document.documentElement.scrollWidth") <= 375
