"""The console, in a real browser, as a visitor to the demo would use it."""

import re
import threading
from functools import partial
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest
from meridian import update
from playwright.sync_api import expect

from harness import PATIENCE, Cluster, eventually, settled

SOME = re.compile(r"^[1-9]")
LAST_DIGITS = re.compile(r"^…\d{3},\d{3}$")
DOZENS = re.compile(r"^([2-9]\d|\d{3})$")
FEW = re.compile(r"^\d$")


@pytest.fixture(scope="module")
def busy(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("busy"), "demo") as demo:
        yield demo


def visit(page, url):
    page.goto(url)
    expect(page.locator("#verdict")).to_have_text("Healthy")


def stage(page, region, name):
    return page.locator(f"[data-region={region}] [data-stage={name}]")


def pull(page, region, label):
    page.locator(f"[data-region={region}]").get_by_role("button", name=label).click()


def heal(page):
    page.get_by_role("button", name="Heal").click()
    expect(page.locator("#verdict")).to_have_text("Healthy")


def look_up(page, entity, at=""):
    page.get_by_label("Entity").fill(entity)
    page.get_by_label("Position").fill(str(at))
    page.get_by_role("button", name="Look up").click()


def test_it_shows_the_traffic_and_asks_nobody_but_its_own_node(busy, page):
    asked = []
    page.on("request", lambda request: asked.append(request.url))
    visit(page, busy.url("east-1"))
    expect(page.locator(".node.healthy")).to_have_count(9)
    for region in ["east", "central", "west"]:
        for name in ["gateway", "stripe"]:
            expect(stage(page, region, name).locator("b")).to_have_text(SOME)
        for name in ["certifier", "kv", "index", "archive", "stream"]:
            expect(stage(page, region, name).locator("b")).to_have_text(LAST_DIGITS)
    expect(page.locator(".chart").first.locator(".trace").first).to_have_attribute(
        "d", re.compile("L")
    )
    verdicts = page.locator("[data-hop=verdict] .wait span")
    expect(verdicts).to_have_text([SOME] * 3)
    for shown, round_trip in zip(verdicts.all_inner_texts(), [40, 40, 80], strict=True):
        assert shown.endswith("K") or float(shown) >= round_trip

    page.locator("#hottest button").first.click()
    expect(page.locator("[data-view=kv]")).to_contain_text("container/50")
    expect(page.locator("[data-view=archive] .pill")).to_have_text("agrees")
    assert all(url.startswith(busy.url("east-1")) for url in asked)


def test_a_region_is_cut_off_from_its_own_console_and_its_backlog_builds_and_merges(busy, page):
    visit(page, busy.url("west-1"))
    pull(page, "west", "Cut off")
    expect(page.locator("#verdict")).to_contain_text("west is cut off")
    backlog = stage(page, "west", "sequencer").locator("b")
    expect(backlog).to_have_text(DOZENS)
    expect(page.locator("[data-region=west] .wire.broken")).to_have_count(2)
    expect(page.locator("[data-region=east] .pill")).to_have_text("Open")
    look_up(page, "shipment/7")
    expect(page.locator("[data-view=index] .pill")).to_have_text("agrees")
    heal(page)
    expect(backlog).to_have_text(FEW)


def test_a_node_is_killed_and_an_archive_held_back(busy, page):
    visit(page, busy.url("east-3"))
    pull(page, "east", "Kill a node")
    pull(page, "central", "Hold archive")
    expect(page.locator("#findings")).to_contain_text("No answer from east-2")
    expect(stage(page, "east", "gateway")).to_contain_text("1 of 3 unreachable")
    expect(stage(page, "central", "archive")).to_contain_text(
        re.compile(r"held back, \d\d+ behind")
    )
    heal(page)


def test_slow_disks_are_named_by_their_region(busy, page):
    visit(page, busy.url("west-3"))
    busy.run("fault", "slow_disk", "east", "--ms", "400")
    expect(page.locator("#findings")).to_contain_text("east's disks are slow")
    heal(page)


def test_histories_are_said_to_fail_once_every_archive_is_held(busy, page):
    visit(page, busy.url("east-3"))
    for region in "east", "central", "west":
        expect(page.locator("#findings")).not_to_contain_text("are failing")
        pull(page, region, "Hold archive")
        expect(stage(page, region, "archive")).to_contain_text("held back")
    expect(page.locator("#findings")).to_contain_text("histories that need archive/0 are failing")
    heal(page)


def test_a_page_that_loses_its_node_offers_others_and_comes_back(busy, page):
    visit(page, busy.url("central-2"))
    with busy.fault("kill", "central-2"):
        expect(page.locator("#lost")).to_contain_text("central-2 does not answer")
        other = page.locator("#lost").get_by_role("link", name="central-1")
        expect(other).to_have_attribute("href", busy.url("central-1"))
    expect(page.locator("#verdict")).to_have_text("Healthy")


def test_an_entity_is_shown_exactly_by_all_four_stores_now_and_as_it_was(busy, page):
    client, key, markup = busy.client("east"), "<b>odd</b>", "<img src=x onerror=alert(1)>"
    first = settled(client, lambda: client.write(update(key).set(status=markup, n=2**63 - 1)))
    last = settled(client, lambda: client.write(update(key).set(status="loaded", carrier=1.0)))
    visit(page, busy.url("east-1"))
    look_up(page, key, last)
    expect(page.locator(".view .pill")).to_have_text([f"at {last:,}", *["agrees"] * 3])
    expect(page.locator("[data-view=kv] dd")).to_have_text(["1.0", str(2**63 - 1), "loaded"])
    page.get_by_role("button", name=f"{first:,}", exact=True).click()
    expect(page.locator(".view .pill")).to_have_text([f"at {first:,}", *["agrees"] * 3])
    expect(page.locator("[data-view=stream] dd")).to_have_text([markup, str(2**63 - 1)])

    wrong = {"changes": [{"position": first, "set": {"status": "lost"}}], "next_page": None}
    page.route("**/v1/history", lambda route: route.fulfill(json=wrong))
    look_up(page, key, last)
    expect(page.locator("[data-view=archive] .pill")).to_have_text("differs")


def test_the_stores_agree_on_an_entity_whose_last_write_lost(tmp_path, page):
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.write(update("s/1").set(status="delivered").as_of(200))
        last = client.write(update("s/1").set(status="in transit").as_of(100))
        assert next(client.search({"status": "delivered"})).items == ["s/1"]
        visit(page, node.url())
        look_up(page, "s/1", last)
        expect(page.locator(".view .pill")).to_have_text([f"at {last:,}", *["agrees"] * 3])
        expect(page.locator("[data-view=kv] dd")).to_have_text("delivered as of 200")
        expect(page.locator("[data-view=stream] dd")).to_have_text("in transit as of 100")

        changes = [{"position": last, "set": {"status": "in transit"}, "as_of": 100}]
        wrong = {"changes": changes, "next_page": None}
        page.route("**/v1/history", lambda route: route.fulfill(json=wrong))
        look_up(page, "s/1", last)
        expect(page.locator("[data-view=archive] .pill")).to_have_text("differs")


def test_a_long_history_shows_its_newest_changes_and_leads_to_the_rest(tmp_path, page):
    with Cluster.alone(tmp_path) as node, node.client() as client:
        before = client.write(update("other").set(n=0))
        for start in range(0, 11_000, 1_000):
            *_, last = client.write_many([update("s/1").set(n=start + it) for it in range(1_000)])
        visit(page, node.url())
        look_up(page, "s/1", "now")
        archive = page.locator("[data-view=archive]")
        expect(archive).to_contain_text("11,000 changes, newest first")
        expect(archive.locator(".pill")).to_have_text("agrees")
        expect(archive.locator("dd").first).to_have_text("10999")

        look_up(page, "s/1", archive.locator("time").first.inner_text().partition(",")[0])
        expect(page.locator(".view .pill").first).to_have_text(f"at {last:,}")
        archive.locator("summary").click()
        archive.locator("button").last.click()
        expect(archive.locator("dd").first).to_have_text("9000")
        look_up(page, "s/1", before)
        expect(archive).to_contain_text("It had not been written by this position")


def test_hits_are_narrowed_by_a_range_and_sorted_and_long_values_are_whole(tmp_path, page):
    attributes = "--indexed status --ordered pallets --text description"
    with Cluster.alone(tmp_path, attributes=attributes) as node, node.client() as client:
        long = {"name" * 20: "value" * 40, "n": 2**63 - 1}
        client.write_many([update(f"s/{it}").set(long, pallets=10 * it) for it in range(1, 6)])
        page.set_viewport_size({"width": 1280, "height": 800})
        visit(page, node.url())
        page.get_by_label("pallets at least").fill("20")
        page.get_by_label("pallets at most").fill("40")
        page.get_by_label("Sort").select_option(label="pallets, falling")
        search(page)
        expect(page.locator(".hits li")).to_have_text([f"s/{n}pallets: {n}0" for n in (4, 3, 2)])

        page.locator(".hits button").first.click()
        expect(page.locator("[data-view=kv] dd")).to_have_count(3)
        are_cut = "all => all.some(it => it.scrollWidth > it.clientWidth)"
        assert not page.locator(".view :is(dt, dd):visible").evaluate_all(are_cut)

        search(page, words="pallets<=30")
        expect(page.locator("#hits")).to_contain_text("Words cannot be compared")


def test_new_roles_are_not_judged_by_the_configuration_before(tmp_path):
    with Cluster.alone(tmp_path) as node:
        overview = partial(httpx.get, f"{node.url()}/admin/overview", timeout=PATIENCE)
        overview()
        node.run("index", "add", "--kind", "exact", "booking")
        answer = eventually("it has polled", lambda: (it := overview()).is_success and it.json())
        assert "booking" in answer["attributes"]["indexed"]
        assert "same cluster file" not in str(answer["findings"])


def test_the_history_of_an_erased_entity_begins_with_its_erasure(tmp_path, page):
    with Cluster.alone(tmp_path) as node, node.client() as client:
        client.write(update("person/7").set(name="Ada"))
        erased = client.erase("person/7")
        visit(page, node.url())
        look_up(page, "person/7", erased)
        expect(page.locator("[data-view=archive] li")).to_contain_text(["erased"])
        expect(page.locator("[data-view=archive] .pill")).to_have_text("agrees")
        expect(page.locator("[data-view=archive]")).not_to_contain_text("Ada")


def test_an_entity_is_shown_at_a_time_and_as_it_was_imported(busy, page):
    client, key = busy.client("west"), "shipment/2"
    settled(client, lambda: client.write(update(key).set(seen="in the console")))
    changes = [change for it in client.history(key, limit=10_000) for change in it.items]
    [seen] = (change for change in changes if "seen" in change.set)
    visit(page, busy.url("east-1"))
    look_up(page, key, seen.time.isoformat())
    expect(page.locator("[data-view=kv]")).to_contain_text("in the console")
    expect(page.locator("[data-view=archive]")).to_contain_text(
        f"{seen.time:%Y-%m-%d %H:%M:%S} UTC, from west"
    )
    page.locator("[data-view=archive] li", has_text="imported").get_by_role("button").click()
    expect(page.locator(".view .pill").first).to_have_text("at 1")
    expect(page.locator("[data-view=kv] dt")).to_have_text(sorted(changes[0].set))
    expect(page.locator("[data-view=archive] .pill")).to_have_text("agrees")


def test_hits_come_in_pages_and_lead_to_a_history_with_every_value(busy, page):
    client, markup = busy.client("east"), "<img src=x onerror=alert(1)>"
    keys = [f"<i>crate</i>/{n}" for n in range(60)]
    settled(client, lambda: client.write_if([], [update(it).set(carrier="00123") for it in keys]))
    settled(client, lambda: client.write(update("crate/number").set(carrier=123)))
    for n in range(8):
        last = settled(client, lambda n=n: client.write(update(keys[0]).set(note=f"{markup}{n}")))
    visit(page, busy.url("east-1"))

    def finds(value, summary):
        page.get_by_label("Search by carrier").fill(value)
        page.get_by_role("button", name="Search").click()
        expect(page.locator("#hits")).not_to_contain_text("Asking")
        return page.locator("#hits").inner_text().startswith(summary)

    hits = page.locator(".hits button")
    eventually("the number is indexed", lambda: finds("123", "1 hit "))
    expect(hits).to_have_text(["crate/number"])
    assert finds('"123"', "0 hits")
    assert finds("00123", "The first 50 hits")
    page.get_by_role("button", name="More").click()
    expect(hits).to_have_count(60)
    assert sorted(hits.all_inner_texts()) == sorted(keys)

    page.get_by_role("button", name=keys[0], exact=True).click()
    expect(page.locator("[data-view=kv]")).to_contain_text(f"{keys[0]} has")
    look_up(page, keys[0], last)
    page.get_by_text("3 older changes").click()
    values = page.locator("[data-view=archive] dd:visible")
    expect(values).to_have_text([*(f"{markup}{n}" for n in reversed(range(8))), "00123"])


def test_another_key_is_looked_up_as_it_is_now_and_a_missing_one_is_quoted(busy, page):
    visit(page, busy.url("east-1"))
    page.locator("[data-view=archive] button").first.click()
    expect(page.get_by_label("Position")).not_to_have_value("")
    page.get_by_label("Entity").fill("shipment/3 ")
    expect(page.get_by_label("Position")).to_have_value("")
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("[data-view=kv]")).to_contain_text("“shipment/3 ” does not exist")


def test_a_region_with_two_hubs_down_has_no_quorum_and_a_held_copy_is_named(busy, page):
    visit(page, busy.url("east-1"))
    for fault in [("kill", "west-1"), ("kill", "west-2"), ("lag", "east/archive")]:
        busy.run("fault", *fault)
    expect(page.locator("[data-region=west] .pill.bad")).to_have_text("No quorum")
    expect(stage(page, "east", "archive")).to_contain_text("held back")
    look_up(page, "shipment/7")
    expect(page.locator("[data-view=archive]")).to_contain_text("A copy in east is held back")
    heal(page)


def test_a_silent_node_is_not_called_healthy_and_its_errors_go_when_it_returns(busy, page):
    visit(page, busy.url("east-1"))
    page.route("**/admin/faults", lambda route: route.abort())
    page.route("**/admin/overview", lambda route: None)
    expect(page.locator("#lost")).to_contain_text("it is silent")
    pull(page, "west", "Cut off")
    expect(page.locator("#demo")).to_contain_text("did not answer")
    page.unroute_all(behavior="ignoreErrors")
    expect(page.locator("#demo")).to_contain_text("A demo")


def search(page, **terms):
    for name, value in terms.items():
        page.get_by_label(f"Search by {name}").fill(value)
    page.get_by_role("button", name="Search").click()
    expect(page.locator("#hits")).not_to_contain_text("Asking")
    return page.locator("#hits").inner_text()


def test_values_that_differ_look_different_in_every_store(busy, page, own):
    values = [1.0, -0.0, 12, "12", "null", "", "a   b\nc", "plain text"]
    shown = ["1.0", "-0.0", "12", '"12"', '"null"', '""', '"a   b\\nc"', "plain text"]
    client, named = busy.client("east"), {f"a{at}": it for at, it in enumerate(values)}
    written = settled(client, lambda: client.write(update(own).set(named)))
    visit(page, busy.url("east-1"))
    look_up(page, own, written)
    for store in "kv", "archive", "stream":
        expect(page.locator(f"[data-view={store}] dt")).to_have_text([*named])
        assert page.locator(f"[data-view={store}] dd").all_inner_texts() == shown


def test_stores_that_differ_past_a_floats_precision_do_not_agree(busy, page, own):
    client = busy.client("east")
    written = settled(client, lambda: client.write(update(own).set(n=2**63 - 1)))
    wrong = {"changes": [{"position": written, "set": {"n": 2**63 - 2}}], "next_page": None}
    visit(page, busy.url("east-1"))
    page.route("**/v1/history", lambda route: route.fulfill(json=wrong))
    look_up(page, own, written)
    expect(page.locator("[data-view=kv]")).to_contain_text(own)
    expect(page.locator("[data-view=archive] dd")).to_have_text(str(2**63 - 2))
    assert page.locator("[data-view=archive] .pill").text_content() == "differs"


def test_bytes_are_found_as_they_are_shown(busy, page, own):
    client = busy.client("east")
    settled(client, lambda: client.write(update(own).set(carrier=b"\0\xff")))
    visit(page, busy.url("east-1"))
    eventually("they are found", lambda: own in search(page, carrier='{"base64":"AP8="}'))


def test_hits_stay_when_their_next_page_fails(busy, page):
    visit(page, busy.url("east-1"))
    first = {"position": 1, "entities": ["a", "b"], "next_page": "more"}
    page.route("**/v1/search", lambda route: route.fulfill(json=first))
    search(page, status="any")
    page.route("**/v1/search", lambda route: route.abort())
    page.get_by_role("button", name="More").click()
    expect(page.locator("#hits")).to_contain_text("did not answer")
    assert page.locator("#hits button").all_inner_texts() == ["a", "b", "More"]


def test_search_terms_keep_their_fields_when_an_index_is_added(busy, page):
    def add_index(route):
        overview = route.fetch().json()
        overview["attributes"]["indexed"].insert(0, "booking")
        route.fulfill(json=overview)

    visit(page, busy.url("east-1"))
    terms = {"status": "ranged", "words": "fish", "carrier": ""}
    search(page, **terms)
    page.route("**/admin/overview", add_index)
    expect(page.get_by_label("Search by booking")).to_have_value("")
    page.unroute_all(behavior="ignoreErrors")
    assert {it: page.get_by_label(f"Search by {it}").input_value() for it in terms} == terms


def test_answers_in_a_region_that_is_cut_off_are_said_to_be_old(busy, page):
    visit(page, busy.url("west-1"))
    with busy.fault("cut", "west"):
        expect(page.locator("[data-region=west] .pill")).to_have_text("Cut off")
        look_up(page, "shipment/7")
        expect(page.locator("[data-view=kv]")).to_contain_text("shipment/7 has")
        assert "may be an old snapshot" in page.locator("#entity").inner_text()
        assert "may be an old snapshot" in search(page, status="any")


def test_an_answer_just_after_a_cut_is_current_or_is_said_to_be_old(busy, page, own):
    visit(page, busy.url("east-1"))
    healthy = page.request.get(f"{page.url}admin/overview").text()
    page.route("**/admin/overview", lambda route: route.fulfill(body=healthy))
    central = busy.client("central")
    settled(central, lambda: central.write(update(own).set(status="before the cut")))
    look_up(page, own)
    expect(page.locator("[data-view=kv]")).to_contain_text("before the cut")
    with busy.fault("cut", "east"):
        settled(central, lambda: central.write(update(own).set(status="after the cut")))
        look_up(page, own)
        expect(page.locator("[data-view=kv]")).to_contain_text("before the cut")
        assert "may be an old snapshot" in page.locator("#entity").inner_text()
        assert "may be an old snapshot" in search(page, status="after the cut")


def test_the_index_agrees_on_a_text_that_has_the_words_of_operators(busy, page, own):
    client, write = busy.client("east"), update(own).set(description="NOT FOR RESALE")
    written = settled(client, lambda: client.write(write))
    visit(page, busy.url("east-1"))
    look_up(page, own, written)
    expect(page.locator("[data-view=index]")).to_contain_text("This search finds it")


def headlines(demo):
    return [it["headline"] for it in demo.run("status")["findings"]]


def test_one_node_that_is_cut_off_is_not_called_its_region(demo):
    def cut_off():
        return [it.split()[0] for it in headlines(demo) if "cut off" in it]

    with demo.fault("cut", "east-1"):
        eventually("only the node is named", lambda: cut_off() == ["east-1"])


def test_status_warns_when_two_regions_have_no_link(demo, own):
    """Each write crosses regions, so these outlast the time in which a link is given up."""
    with demo.fault("cut_link", "east-central"), demo.client("east") as client:
        for n in range(60):
            settled(client, lambda n=n: client.write(update(own).set(n=n)))
        for _ in range(10):
            assert "Links to other regions" in str(headlines(demo)), "no finding names the links"


def test_the_path_fits_a_narrow_window(busy, page):
    page.set_viewport_size({"width": 1024, "height": 768})
    visit(page, busy.url("east-1"))
    assert page.locator(".scroll:has(#path)").evaluate("it => it.scrollWidth <= it.clientWidth")


def test_a_thousand_nodes_fit_and_regions_out_of_sight_are_said_to_be(busy, page):
    def enlarge(route):
        overview = route.fetch().json() | {"faults": None, "sweep_s": 27}
        for region in overview["regions"]:
            region["nodes"] *= 111
            region |= {"position": 123_456_789_012, "backlog": 48_123_456}
        for region in overview["regions"][1:]:
            region |= {"health": None, "position": None, "behind": None, "backlog": None}
            for it in region["stages"].values():
                it |= {"unreachable": it["roles"], "position": None, "behind": None}
        route.fulfill(json=overview)

    page.route("**/admin/overview", enlarge)
    page.goto(busy.url("east-1"))
    expect(page.locator(".node")).to_have_count(999)
    expect(page.locator(".region .pill")).to_have_text(["Open", "Unreachable", "Unreachable"])
    assert page.locator("#path").bounding_box()["height"] < 600
    overflowing = "boxes => boxes.filter((it) => it.scrollWidth > it.clientWidth)"
    overflowing += ".map((it) => it.className + it.textContent)"
    assert page.locator("html, .scroll, .stage, .stores").evaluate_all(overflowing) == []
    page.unroute_all(behavior="ignoreErrors")


class Stranger(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.send_header("content-type", "text/html")
        self.end_headers()

    def log_message(self, *_):
        pass


ATTACK = """async ([url, body]) => {
  const json = {'content-type': 'application/json'};
  await Promise.allSettled([
    fetch(url, {method: 'POST', body, headers: json}),
    fetch(url, {method: 'POST', body, headers: json, mode: 'no-cors'}),
    fetch(url, {method: 'POST', body: new Blob([body]), mode: 'no-cors'}),
  ]);
}"""


def test_a_page_from_another_origin_cannot_make_a_fault(busy, page):
    url, body = f"{busy.url()}/admin/faults", '{"fault": {"kind": "lag", "target": "west/index"}}'
    with ThreadingHTTPServer(("127.0.0.1", 0), Stranger) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        page.goto(f"http://127.0.0.1:{server.server_port}/")
        page.evaluate(ATTACK, [url, body])
        server.shutdown()
    assert busy.run("heal")["faults"] == []

    page.goto(busy.url())
    page.evaluate(ATTACK, [url, body])
    assert len(busy.run("heal")["faults"]) == 1, (
        "the same script works from the console's own origin"
    )
    eventually("the demo is healthy", busy.is_healthy)
    assert "frame-ancestors 'none'" in httpx.get(busy.url()).headers["content-security-policy"]


def test_a_cluster_that_is_no_demo_has_a_console_and_no_faults(tmp_path, page):
    with Cluster.alone(tmp_path) as alone:
        visit(page, alone.url())
        expect(page.locator(".region")).to_have_count(1)
        expect(page.locator("[data-fault], [data-heal]")).to_have_count(0)
        assert httpx.post(f"{alone.url()}/admin/faults", json={"fault": None}).status_code == 404


def test_an_archive_agrees_though_the_retention_has_deleted_early_changes(tmp_path, page):
    with Cluster.alone(tmp_path) as alone, alone.client() as client:
        client.write(update("crate/1").set(carrier="north", status="new"))
        alone.run("retention", "set", "1s")
        eventually("it is trimmed", lambda: "forgotten" in str(alone.run("history", "crate/1")))
        alone.run("retention", "set", "forever")
        client.write(update("crate/1").set(status="loaded"))
        visit(page, alone.url())
        look_up(page, "crate/1")
        archive = page.locator("[data-view=archive]")
        expect(archive).to_contain_text("past the retention")
        assert archive.locator(".pill").text_content() == "agrees"
