"""A command outlasts an S3 server's passing failures, and fails at once for a wrong address."""

# mypy: allow-untyped-defs

from collections import Counter

from harness import Cluster, Port
from servers import Proxy
from test_backup import meridian, refusal
from test_backup_faults import fill

SLOW_DOWN = 503, [("Content-Length", "0")], b""


def back_up_through(meddle, s3, own, tmp_path):
    url = f"s3://{s3.BUCKET}/{own}backup"
    with Proxy(s3.url, meddle) as proxy, Cluster.alone(tmp_path) as node:
        last = fill(node)
        env = s3.env | {"AWS_ENDPOINT": f"http://{proxy.address}"}
        assert "error" not in meridian("backup", "--to", url, "--cluster", node.file, env=env)
    assert meridian("backup", "--check", url, env=s3.env)["position"] == last


def test_a_backup_waits_while_the_server_asks_it_to_slow_down(s3, own, tmp_path):
    def throttle(request, forward):
        if request.path.endswith(".parquet") and len(refused) < 8:
            refused.append(request)
            return SLOW_DOWN
        return forward()

    refused = []
    back_up_through(throttle, s3, own, tmp_path)
    assert len(refused) == 8


def test_a_backup_goes_on_when_the_answer_to_each_put_is_lost_once(s3, own, tmp_path):
    def lose_first_answers(request, forward):
        answer = forward()
        puts[request.path, request.body] += request.command == "PUT"
        return None if puts[request.path, request.body] == 1 and request.body else answer

    puts = Counter()
    back_up_through(lose_first_answers, s3, own, tmp_path)


def test_a_server_that_has_never_answered_is_not_waited_for(s3):
    with Port() as closed:
        env = s3.env | {"AWS_ENDPOINT": f"http://127.0.0.1:{closed.number}"}
        said = refusal("backup", "--check", "s3://freight/backup", env=env)
    assert "Connection refused" in said and "retries" not in said
