"""The Python client while answers are lost and nodes are killed."""

import asyncio
import base64
import itertools
import json
import multiprocessing
import os
import pickle
import random
import ssl
import time
from multiprocessing.pool import ThreadPool
from urllib.parse import parse_qs, urlsplit

import httpx
import pytest
from meridian import (
    AsyncClient,
    Client,
    Contended,
    Denied,
    Entry,
    Expired,
    Invalid,
    Refused,
    RequestId,
    TooOld,
    Unknown,
    update,
)
from meridian._forgotten import StreamSearch
from meridian._resend import DIRECT_HEADER, Answer, Broken, Send

from harness import PATIENCE, a_random_moment, eventually, repeating, settled
from servers import Proxy, certified

AS_A_GATEWAY = [(DIRECT_HEADER, "1")]


def error(status, code):
    return status, AS_A_GATEWAY, json.dumps({"error": {"code": code, "message": code}}).encode()


def writes(client, entity):
    return [change.set for page in client.history(entity, latest=True) for change in page.items]


def test_a_write_whose_answer_is_lost_stays_unknown_and_at_home_until_it_is_settled(demo, own):
    def meddle(request, forward):
        if request.path != "/v1/write":
            return forward()
        sent.append(json.loads(request.body)["id"])
        if request.server is west:
            return forward()
        if len(sent) == 1:
            forward()
            return None
        return forward() if is_mended else error(503, "refused")

    sent, is_mended = [], False
    with Proxy(demo.url("east-1"), meddle) as east, Proxy(demo.url("west-1"), meddle) as west:
        client = Client(east.address, other_regions=[west.address], timeout=30)
        with pytest.raises(Unknown) as unknown:
            client.with_timeout(1.5).write(update(own).set(n=1))
        is_mended = True
        client.write(update(own).set(n=2))
        assert (sent[-1]["sequence"], sent[-1]["settled_below"]) == (2, 1)
        position = client.settle(unknown.value.prepared)
        assert client.read(own, at=position)[own] == {"n": 1}
        client.write(update(own).set(n=3))
        assert sent[-1]["settled_below"] == 3
    assert writes(demo.client("west"), own) == [{"n": 1}, {"n": 2}, {"n": 3}]


FOREIGN = [error(504, 504), error(504, "GatewayTimeout"), error(502, "invalid"), error(409, "new")]


@pytest.mark.parametrize("lost", [None, (502, [], b"Bad Gateway"), error(504, "unknown"), *FOREIGN])
def test_a_transaction_whose_answer_is_lost_is_settled_in_another_region(demo, own, lost):
    def lose(request, forward):
        return forward() if request.path == "/v1/stamp" else forward() and lost

    with Proxy(demo.url("east-1"), lose) as proxy:
        client = Client(proxy.address, other_regions=[demo.gateways("central")], timeout=30)
        assert client.write_if([], [update(own).add(n=1)])
    assert writes(demo.client("east"), own) == [{"n": 1}]


def test_refusals_alone_are_no_doubt_and_overload_is_not_taken_elsewhere(demo, own):
    def refuse(request, forward):
        return forward() if request.path == "/v1/stamp" else error(429, "refused")

    with Proxy(demo.url(), refuse) as proxy:
        client = Client(proxy.address, other_regions=[demo.url("west-1")], timeout=0.5)
        with pytest.raises(Refused):
            client.write(update(own).set(n=1))
    assert client.with_timeout(30).write(update(own).set(n=2))
    assert writes(demo.client("east"), own) == [{"n": 2}]


def test_a_gateway_that_is_two_seconds_away_is_not_taken_for_dead(demo, own):
    def from_afar(_, forward):
        time.sleep(2)
        return forward()

    with Proxy(demo.url(), from_afar) as proxy:
        assert Client(proxy.address, timeout=30).get(own) == {}


def test_a_gateway_that_is_slow_is_waited_for(demo, own):
    def slowly(request, forward):
        time.sleep(1.2 if request.command == "POST" else 0)
        return forward()

    with Proxy(demo.url(), slowly) as proxy:
        assert Client(proxy.address, timeout=30).get(own) == {}


def test_a_client_that_has_written_to_another_region_can_read_while_its_own_is_cut_off(demo, own):
    abroad = demo.client("central")
    client = Client(demo.gateways("east"), other_regions=[demo.gateways("central")], timeout=30)
    with demo.fault("cut", "east"):
        settled(abroad, lambda: abroad.write(update(own).set(n=1)))
        client.join_bookmark(abroad.bookmark)
        assert client.get(own) == {"n": 1}


def test_a_watch_leaves_a_region_that_is_cut_off_or_else_waits_for_it(demo, own):
    def follow(*others):
        events = Client(demo.gateways("east"), other_regions=others).watch(after=start, prefix=own)
        next(events)
        return pool.apply_async(next, [(event for event in events if isinstance(event, Entry))])

    abroad = demo.client("central")
    start = settled(abroad, lambda: abroad.write(update("elsewhere").set(n=0)))
    with ThreadPool(2) as pool:
        leaving, waiting = follow(demo.gateways("central")), follow()
        with demo.fault("cut", "east"):
            position = settled(abroad, lambda: abroad.write(update(own).set(n=1)))
            assert leaving.get(PATIENCE).position == position
        assert waiting.get(PATIENCE).position == position


def test_a_cancelled_write_can_be_settled(demo, own):
    async def cancel_and_settle():
        async with AsyncClient(demo.gateways("west"), timeout=30) as client:
            await client.get(own)
            prepared = client.prepare_write_if([], [update(own).add(n=1)])
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.settle(prepared), 0.04)
            assert await client.settle(prepared)

    asyncio.run(cancel_and_settle())
    assert writes(demo.client("east"), own) == [{"n": 1}]


def test_the_token_goes_only_to_a_server_that_is_trusted(demo, own, tmp_path):
    def guard(request, forward):
        is_known = request.headers["authorization"] == "Bearer sesame"
        return forward() if is_known else error(401, "unauthenticated")

    serving, authority = certified(tmp_path)
    trusting = ssl.create_default_context(cafile=authority)
    with Proxy(demo.url(), guard, serving) as proxy:
        assert Client(proxy.address, tls=trusting, token="sesame", timeout=30).get(own) == {}
        with pytest.raises(Denied):
            Client(proxy.address, tls=trusting, token="barley", timeout=30).get(own)
        with pytest.raises(Refused, match="CERTIFICATE_VERIFY_FAILED"):
            Client(f"https://{proxy.address}", token="sesame", timeout=0.5).get(own)


def test_nothing_is_lost_or_repeated_while_nodes_fail(demo, own):
    def connect():
        return Client(demo.gateways("east"), other_regions=[demo.gateways("central")])

    client, acked, watched, numbers = connect(), {}, [], itertools.count()
    start = settled(client, lambda: client.write(update("elsewhere").set(n=0)))
    events = connect().watch(after=start, prefix=own)

    def write():
        key = f"{own}{next(numbers)}"
        acked[settled(client, lambda: client.write(update(key).set(n=1)))] = key

    def increment(attempt):
        attempt.write(update(own).set(n=(attempt.get(own, "n") or 0) + 1))

    def transact():
        try:
            done = settled(client, lambda: client.transact(increment))
        except Contended:
            return
        if done:
            acked[done.position] = own

    def watch():
        if isinstance(event := next(events), Entry):
            watched.append(event)

    def until_more_is_acked():
        before = len(acked)
        eventually("transactions commit", lambda: [*acked.values()][before:].count(own) >= 3)

    with repeating(watch):
        with repeating(write, write, transact, transact):
            faults = [("kill", f"east-{n}") for n in random.sample([1, 2, 3], 3)]
            for kind, target in [*faults, ("pause", "east"), ("cut", "east")]:
                a_random_moment(0.3)
                with demo.fault(kind, target):
                    until_more_is_acked()
                eventually("the demo is healthy", demo.is_healthy)
        write()
        eventually("the watch is up to date", lambda: watched[-1].position >= max(acked))
    assert [(entry.position, entry.writes[0].entity) for entry in watched] == sorted(acked.items())
    counts = [entry.writes[0].set["n"] for entry in watched if entry.writes[0].entity == own]
    assert counts == list(range(1, len(counts) + 1))


def test_a_rejection_that_is_resent_without_its_values_is_not_taken_for_a_snapshot(demo, own):
    def meddle(request, forward):
        answer = forward()
        if request.path == "/v1/transact":
            answers.append(json.loads(answer[2]))
            return answer if len(answers) > 1 else None
        return answer

    def measure(attempt):
        seen = attempt.get(own, "text")
        if seen == "short":
            rival.write(update(own).set(text="long" * 1000))
        attempt.write(update(own).set(length=len(seen)))

    answers, rival = [], Client(demo.url("east-1"), timeout=30)
    rival.write(update(own).set(text="short"))
    with Proxy(demo.url("east-1"), meddle) as east:
        Client(east.address, timeout=30).transact(measure)
    assert answers[1]["values_omitted"] and answers[1]["position"] == answers[0]["position"]
    assert rival.read(own, latest=True)[own]["length"] == 4000


def results(*each):
    fields = {"invalid": {"in_every_send": True}, "too_old": {"look_after": 0}}
    each = [
        {"error": {"code": it, "message": "", **fields.get(it, {})}}
        if isinstance(it, str)
        else {"position": it}
        for it in each
    ]
    return Answer(200, json.dumps({"results": each, "bookmark": "b"}).encode())


def scripted(prepared, *answers):
    """Settles many writes with these answers. Gives how many each send had, and how it ended."""
    steps, left, sent, reply = prepared._deliver(30), list(answers), [], None
    try:
        while True:
            step, reply = steps.send(reply), None
            if isinstance(step, Send) and step.url.endswith("/stamp"):
                reply = Answer(200, b'{"stamp": "s", "bookmark": "b"}')
            elif isinstance(step, Send):
                sent.append(len(json.loads(step.write()).get("writes", [0])) if step.write else 0)
                reply = left.pop(0) if step.write else Answer(200, b"")
    except (StopIteration, Unknown) as ending:
        return [count for count in sent if count], ending


def many(*keys):
    return Client("unused:1").prepare_write_many(update(key).set(a=1) for key in keys)


def test_one_of_many_writes_that_is_denied_after_a_lost_send_can_still_be_settled():
    prepared = many("ok", "bad", "denied")
    sent, ending = scripted(prepared, Broken("reset", True), results(1, "invalid", "forbidden"))
    assert sent == [3, 3] and isinstance(ending, Unknown)
    sent, ending = scripted(prepared, results(2))
    assert sent == [1] and ending.value[::2] == [1, 2] and isinstance(ending.value[1], Invalid)


@pytest.mark.parametrize("doubt", [Broken("reset", True), results("unknown", "new")])
def test_many_writes_that_are_forgotten_after_a_send_in_doubt_are_unknown(doubt):
    prepared = many("a", "b")
    assert isinstance(scripted(prepared, doubt, results(1, "too_old"))[1], Unknown)
    first, second = scripted(prepared, results("too_old"))[1].value
    assert first == 1 and isinstance(second, TooOld)


@pytest.mark.parametrize("call", ["write", "write_many"])
def test_a_resend_keeps_its_stamp_at_any_age_and_an_idle_client_fetches_a_new_one(
    demo, own, monkeypatch, call
):
    def meddle(request, forward):
        if request.path == "/v1/gateways":
            return forward()
        paths.append(request.path)
        if request.path == "/v1/stamp":
            return forward()
        sent = json.loads(request.body)
        ids.append(sent.get("writes", [sent])[0]["id"])
        return (forward() and error(504, "unknown")) if is_losing else forward()

    paths, ids, is_losing, change = [], [], True, update(own).set(n=1)
    with Proxy(demo.url(), meddle) as proxy:
        client = Client(proxy.address, timeout=30)
        prepare = getattr(client, f"prepare_{call}")
        in_doubt, later = (prepare(change if call == "write" else [change]) for _ in range(2))
        while not ids:
            with pytest.raises((Unknown, Refused)):
                client.with_timeout(1).settle(in_doubt)
        assert demo.client("east").write(update(own).set(n=2))

        is_losing, now = False, time.monotonic
        monkeypatch.setattr(time, "monotonic", lambda: now() + 31 * 60)
        paths.clear()
        assert client.settle(later) and client.settle(in_doubt)
    assert paths[0] == "/v1/stamp" and ids[-1] == ids[0] and ids[-2]["stamp"] != ids[0]["stamp"]
    assert sorted(it["n"] for it in writes(demo.client("east"), own)) == [1, 1, 2]


@pytest.mark.parametrize("call", ["write", "write_many"])
def test_a_first_send_that_is_too_old_is_given_a_new_stamp(demo, own, call):
    def meddle(request, forward):
        if request.command == "GET":
            return forward()
        paths.append(request.path)
        if len(paths) != 2:
            return forward()
        stale = {"error": {"code": "too_old", "message": "", "look_after": 0}}
        if call == "write":
            return 410, AS_A_GATEWAY, json.dumps(stale).encode()
        return 200, AS_A_GATEWAY, json.dumps({"results": [stale], "bookmark": ""}).encode()

    paths, change = [], update(own).set(n=1)
    with Proxy(demo.url(), meddle) as proxy:
        send = getattr(Client(proxy.address, timeout=30), call)
        send(change if call == "write" else [change])
    assert paths[2] == "/v1/stamp" and writes(demo.client("east"), own) == [{"n": 1}]


@pytest.mark.parametrize("has_run", [True, False])
@pytest.mark.parametrize("call", ["write", "transact"])
def test_a_forgotten_outcome_is_found_in_the_stream(demo, own, call, has_run):
    def lose(request, forward):
        if not is_losing or request.path != f"/v1/{call}":
            return forward()
        sent.append(json.loads(request.body))
        if has_run:
            forward()
        return error(504, "unknown")

    sent, is_losing, change = [], True, update(own).set(n=1)
    with Proxy(demo.url(), lose) as proxy:
        client = Client(proxy.address, timeout=30)
        is_write = call == "write"
        prepared = (
            client.prepare_write(change) if is_write else client.prepare_write_if([], [change])
        )
        while not sent or (has_run and not writes(demo.client("east"), own)):
            with pytest.raises((Unknown, Refused)):
                client.with_timeout(1).settle(prepared)

        # This makes the cluster forget it.
        is_losing, settling = False, sent[0]["id"] | {"sequence": 9, "settled_below": 9}
        body = sent[0] | {"id": settling, "timeout_ms": 30_000}
        answer = httpx.post(f"{demo.url()}/v1/{call}", json=body, timeout=PATIENCE, trust_env=False)
        assert answer.status_code == 200
        with pytest.raises(TooOld):
            client.settle(prepared)
        *first, _ = (it.position for page in client.history(own, latest=True) for it in page.items)
        # The proxy would hold back a watch.
        assert demo.client("east").find_in_stream(prepared) == (first if has_run else [None])


def test_the_stream_is_not_searched_for_a_write_that_may_yet_run():
    stale = {"error": {"code": "too_old", "message": "", "look_after": 7}}
    denied = {"error": {"code": "forbidden", "message": ""}}
    lost, client = Broken("reset", True), Client("unused:1")

    # Its first stamp was too old, and it is in doubt with its second.
    single = client.prepare_write(update("a").set(n=1))
    answers = (
        Answer(410, json.dumps(stale).encode()),
        lost,
        Answer(403, json.dumps(denied).encode()),
    )
    assert isinstance(scripted(single, *answers)[1], Unknown)
    # One stripe has forgotten its write, and the other's is still in doubt.
    both = many("a", "b")
    mixed = Answer(200, json.dumps({"results": [stale, denied], "bookmark": "b"}).encode())
    assert isinstance(scripted(both, lost, mixed, mixed)[1], Unknown)
    for prepared in (single, both):
        with pytest.raises(Unknown):
            StreamSearch(prepared)


def test_the_search_for_many_writes_finds_those_that_were_acked_before_one_was_refused(demo, own):
    def meddle(request, forward):
        if request.path != "/v1/writes":
            return forward()
        if is_mended:
            return forward()
        first, *others = json.loads(request.body)["writes"]
        if not others:
            sent_alone.append(first)
            return error(504, "unknown")
        # If this answer is too late for the client, it sends both again and gets the same answer.
        acked = eventually("it is acked", lambda: post(first).get("position"))
        read = {"entities": [own], "latest": True}
        stamp = eventually("stamps pass it", lambda: post(read, "read").get("stamp"))
        each = [{"position": acked}, {"error": {"code": "refused", "message": ""}}]
        return 200, [], json.dumps({"results": each, "bookmark": "", "stamp": stamp}).encode()

    def post(body, call="write"):
        url = f"{demo.url()}/v1/{call}"
        return httpx.post(url, json=body, timeout=PATIENCE, trust_env=False).json()

    sent_alone, is_mended = [], False
    with Proxy(demo.url(), meddle) as proxy:
        client = Client(proxy.address, timeout=30)
        prepared = client.prepare_write_many(update(own + it).set(n=1) for it in "ab")
        while not sent_alone:
            with pytest.raises((Unknown, Refused)):
                client.with_timeout(3).settle(prepared)

        # This makes the cluster forget the second.
        is_mended, second = True, sent_alone[-1]
        settling = second | {"id": second["id"] | {"sequence": 9, "settled_below": 9}}
        eventually("it is acked", lambda: post(settling).get("position"))
        acked, forgotten = client.settle(prepared)
        assert isinstance(forgotten, TooOld)
        assert demo.client("east").find_in_stream(prepared) == [acked, None]


def test_a_reader_of_another_holder_finds_a_forgotten_write_under_its_holders_name():
    prepared = Client("https://unused:1", token=token("depots")).prepare_write(update("a").set(n=1))
    stale = {"error": {"code": "too_old", "message": "", "look_after": 7}}
    scripted(prepared, Broken("reset", True), Answer(410, json.dumps(stale).encode()))
    search, (name, sequence) = StreamSearch(prepared), prepared.id
    for position, holder in [(8, "stranger"), (9, "depots")]:
        search.take(Entry(position, "east", (f"{holder}:{name}", sequence), []))
    assert search.positions == [9]


def test_a_label_that_begins_with_its_holder_is_found_in_the_stream():
    client = Client("https://unused:1", token=token("depots"), label="depots:7")
    prepared = client.prepare_write(update("a").set(n=1))
    stale = {"error": {"code": "too_old", "message": "", "look_after": 7}}
    scripted(prepared, Broken("reset", True), Answer(410, json.dumps(stale).encode()))
    search = StreamSearch(prepared)
    search.take(Entry(9, "east", prepared.id, []))
    assert search.positions == [9]


def test_a_regional_ack_is_not_final_so_its_write_can_be_sent_again():
    client = Client("unused:1")
    prepared = client.prepare_write_many([update(it).set(n=1) for it in "ab"], regional=True)
    scripted(prepared, results(None, "invalid"))
    first = json.dumps(prepared._requests()[0])
    assert client.prepare_write(update("c").set(n=1))._body["id"]["settled_below"] == 1
    assert scripted(prepared, results(None))[0] == [1]
    assert json.dumps(*prepared._body["writes"]) == first


def test_a_write_with_an_id_must_name_its_region(demo, own):
    def post(node, call, body, **headers):
        url, body = f"{demo.url(node)}/v1/{call}", body | {"timeout_ms": 30_000}
        return httpx.post(url, json=body, headers=headers, timeout=PATIENCE, trust_env=False)

    def write(sequence, **stamp):
        return {
            "entity": own,
            "set": {"n": 1},
            "id": {"client": own, "sequence": sequence, **stamp},
        }

    stamp = post("east-1", "stamp", {}).json()["stamp"]
    assert post("east-1", "write", write(1)).status_code == 400
    assert "error" in post("east-1", "writes", {"writes": [write(1)]}).json()["results"][0]
    assert post("east-1", "write", write(1, stamp="00")).status_code == 400
    assert post("west-1", "write", write(1, stamp=stamp)).status_code == 503
    assert post("east-2", "write", write(1, stamp=stamp)).status_code == 200
    assert post("east-1", "write", write(2), **{"meridian-region": "0"}).status_code == 200
    assert writes(demo.client("west"), own) == [{"n": 1}] * 2


def test_a_write_that_is_resent_abroad_when_its_region_has_died_does_not_run_again(demo, own):
    def post(node, call, **body):
        url = f"{demo.url(node)}/v1/{call}"
        return httpx.post(url, json=body, timeout=PATIENCE, trust_env=False)

    id = {"client": own, "sequence": 1, "stamp": post("east-1", "stamp").json()["stamp"]}
    write, west = {"id": id, "entity": own, "set": {"n": 1}}, demo.client("west")
    eventually("it is acked", lambda: post("east-1", "write", **write).status_code == 200)
    with demo.fault("kill", "east"):
        settled(west, lambda: west.write(update(own).set(n=2)))
        assert post("west-1", "write", **write).json()["error"]["code"] == "refused"
        assert writes(west, own) == [{"n": 1}, {"n": 2}]
    eventually("the demo is healthy", demo.is_healthy)


def test_a_damaged_tls_record_is_a_lost_answer(demo, own, tmp_path):
    def damage_once(request, forward):
        answer = forward()
        if not damaged and request.path == "/v1/transact":
            damaged.append(request.path)
            os.write(request.connection.fileno(), b"\x17\x03\x03\x00\x20" + bytes(32))
        return answer

    async def deposit():
        async with AsyncClient(proxy.address, tls=authority, timeout=30) as client:
            assert await client.write_if([], [update(own).add(n=1)])

    damaged, (serving, authority) = [], certified(tmp_path)
    with Proxy(demo.url(), damage_once, serving) as proxy:
        asyncio.run(deposit())
    assert writes(demo.client("east"), own) == [{"n": 1}]


def test_forked_children_share_no_ids_with_their_parent(demo, own):
    def child():
        assert client.bookmark == bookmark
        with pytest.raises(RuntimeError, match="before a fork"):
            client.settle(prepared)
        assert client.write_if([], [update(own).add(n=1)])

    client = demo.client("east")
    client.write(update(own).set(n=0))
    prepared, bookmark = client.prepare_write_if([], [update(own).add(n=1)]), client.bookmark
    for _ in range(3):
        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
        assert process.exitcode == 0
    assert client.settle(prepared)
    assert client.get(own) == {"n": 4}


def test_an_error_can_be_passed_from_a_worker_to_its_parent():
    for raised in [Contended(3, Expired(7)), Unknown("lost", many("a"))]:
        passed = pickle.loads(pickle.dumps(raised))
        assert (type(passed), str(passed)) == (type(raised), str(raised))


def test_a_write_stays_in_its_region_though_one_address_leads_to_two(demo, own):
    def balance(request, forward):
        if request.path != "/v1/write":
            return forward()
        answer = forward()
        balancer.upstream = next(upstreams)
        return answer if answer[0] != 200 or next(acks) else None

    east, west = (demo.url(it).removeprefix("http://") for it in ["east-1", "west-1"])
    upstreams, acks = itertools.cycle([west, east]), itertools.count()
    with Proxy(east, balance) as balancer:
        Client(balancer.address, timeout=30).write(update(own).set(n=1))
    assert writes(demo.client("west"), own) == [{"n": 1}]


def token(holder):
    claims = f'{{"sub": "{holder}"}}'
    return f"h.{base64.urlsafe_b64encode(claims.encode()).decode()}.s"


def test_a_request_in_doubt_is_not_resent_with_another_holders_token():
    client = Client("https://unused:1", token=token("depot"))
    prepared = client.prepare_write_many([update("a").set(a=1)])
    assert scripted(prepared, Broken("reset", True), results("unauthenticated"))[0] == [1, 1]
    client.set_token(token("another"))
    sent, ending = scripted(prepared, results(2))
    assert sent == [] and isinstance(ending, Unknown)
    client.set_token(token("depot"))
    assert scripted(prepared, results(1))[1].value == [1]


def test_a_saved_id_is_not_sent_with_another_holders_token():
    client, saved = Client("https://unused:1"), RequestId("scanner", 1, "stamp", holder="depot")
    prepared = client.prepare_write_many([update("a").set(a=1)], id=saved)
    client.set_token(token("another"))
    sent, ending = scripted(prepared, results(1))
    assert sent == [] and isinstance(ending, Unknown)
    client.set_token(token("depot"))
    assert scripted(prepared, results(1))[1].value == [1]


def test_a_snapshot_whose_pages_take_seconds_is_given_longer_each_time(demo, own):
    def needs_five_seconds(request, _):
        allowed.append(int(parse_qs(urlsplit(request.path).query)["timeout_ms"][0]))
        if allowed[-1] >= 5000 or len(allowed) > 5:
            return error(400, "invalid")
        return error(503, "refused")

    allowed = []
    with Proxy(demo.url(), needs_five_seconds) as proxy, pytest.raises(Invalid):
        next(Client(proxy.address).watch(prefix=own, snapshot=True))
    assert allowed[-1] >= 5000, allowed


@pytest.mark.parametrize("regions", [["east", "west"], ["east", "central", "west"]])
def test_a_write_gets_through_a_balancer_that_takes_the_regions_in_turn(demo, own, regions):
    def balance(_, forward):
        balancer.upstream = next(upstreams)
        return forward()

    upstreams = itertools.cycle(demo.url(f"{it}-1").removeprefix("http://") for it in regions)
    with Proxy(demo.url(), balance) as balancer:
        Client(balancer.address, timeout=30).write(update(own).set(n=1))
    assert writes(demo.client("west"), own) == [{"n": 1}]


def test_a_write_stays_in_its_region_though_the_balancer_passes_on_no_probe(demo, own):
    def balance(request, forward):
        if not request.path.startswith("/v1/"):
            return 404, [], b""
        answer = forward()
        if request.path != "/v1/write":
            return answer
        balancer.upstream = next(upstreams)
        return answer if answer[0] != 200 or next(acks) else None

    east, west = (demo.url(it).removeprefix("http://") for it in ["east-1", "west-1"])
    upstreams, acks = itertools.cycle([west, east]), itertools.count()
    with Proxy(east, balance) as balancer:
        Client(balancer.address, timeout=30).write(update(own).set(n=1))
    assert writes(demo.client("west"), own) == [{"n": 1}]


@pytest.mark.parametrize("status", [429, 408])
def test_a_write_stays_in_its_region_though_its_probe_is_turned_away(demo, own, status):
    def balance(request, forward):
        if not request.path.startswith("/v1/"):
            return 404, [], b""
        if request.path != "/v1/write":
            return forward() if next(probes) else (status, [], b"")
        answer = forward()
        balancer.upstream = next(upstreams)
        return answer if answer[0] != 200 or next(acks) else None

    east, west = (demo.url(it).removeprefix("http://") for it in ["east-1", "west-1"])
    upstreams, probes, acks = itertools.cycle([west, east]), itertools.count(), itertools.count()
    with Proxy(east, balance) as balancer:
        Client(balancer.address, timeout=30).write(update(own).set(n=1))
    assert writes(demo.client("west"), own) == [{"n": 1}]


def test_a_resend_keeps_its_token_though_another_thread_replaces_that(demo, own, tmp_path):
    def lose_first_answer(request, forward):
        if request.path == "/v1/stamp":
            return forward()
        shown.append(request.headers["authorization"])
        answer = forward()
        return answer if len(shown) > 1 else None

    def replace_token_meanwhile(*arguments, **options):
        if shown:
            client.set_token(token("another"))
        return dumps(*arguments, **options)

    shown, dumps, (serving, authority) = [], json.dumps, certified(tmp_path)
    with Proxy(demo.url(), lose_first_answer, serving) as proxy, pytest.MonkeyPatch.context() as it:
        client = Client(proxy.address, tls=authority, token=token("depot"), timeout=30)
        it.setattr(json, "dumps", replace_token_meanwhile)
        assert client.write_if([], [update(own).add(n=1)])
    assert set(shown) == {f"Bearer {token('depot')}"}
