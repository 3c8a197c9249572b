"""How a node reaches PostgreSQL: TLS, a name's addresses, and the server's time limits."""

import shlex
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import psycopg
import pytest

from harness import eventually
from servers import Postgres, Tables
from test_postgres import Small
from test_postgres_upkeep import SESSIONS, follows, write

USES_TLS = f"SELECT array_agg(DISTINCT ssl) FROM pg_stat_ssl WHERE pid IN (SELECT pid {SESSIONS})"
NEW_KEY = "-newkey rsa:2048 -nodes"
SELF_SIGNED = f"req -x509 {NEW_KEY} -keyout server.key -out server.crt"


def self_signed(common_name: str, alternative: str = "") -> list[str]:
    extension = f"-addext subjectAltName={alternative}" if alternative else ""
    return [
        f"{SELF_SIGNED} -subj /CN={common_name} {extension}",
        "x509 -in server.crt -out root.crt",
    ]


# As PostgreSQL's manual makes one. Before OpenSSL 3.2 it is of version 1.
ISSUED = [
    f"req -x509 {NEW_KEY} -keyout root.key -out root.crt -subj /CN=root",
    f"req {NEW_KEY} -keyout server.key -out server.csr -subj /CN=localhost",
    "x509 -req -in server.csr -CA root.crt -CAkey root.key -out server.crt",
]
STRANGER = [*ISSUED, ISSUED[0]]


@pytest.fixture(scope="module")
def server() -> Iterator[Postgres]:
    with Postgres() as own:
        yield own


def serve_certificate(server: Postgres, folder: Path, commands: list[str]) -> None:
    for command in commands:
        openssl = ["openssl", *shlex.split(command)]
        subprocess.run(openssl, cwd=folder, check=True, capture_output=True)
    pem = (folder / "server.key").read_text() + (folder / "server.crt").read_text()
    (server.folder / "server.pem").write_text(pem)
    server.restart()


def libpq_connects(url: str) -> bool:
    try:
        psycopg.connect(url).close()
    except psycopg.OperationalError:
        return False
    return True


@pytest.mark.parametrize(
    ("commands", "host", "mode", "is_accepted"),
    [
        (self_signed("other", "DNS:localhost"), "localhost", "verify-full", True),
        (self_signed("127.0.0.1"), "127.0.0.1", "verify-full", True),
        (self_signed("127.0.0.1", "IP:127.0.0.2"), "127.0.0.1", "verify-full", False),
        (self_signed("localhost", "DNS:other"), "localhost", "verify-full", False),
        (ISSUED, "localhost", "verify-full", True),
        (ISSUED, "127.0.0.1", "verify-full", False),
        (STRANGER, "localhost", "verify-ca", False),
        (STRANGER, "localhost", "require", False),
    ],
)
def test_a_node_accepts_the_certificates_that_libpq_does(
    server: Postgres,
    stack: ExitStack,
    tmp_path: Path,
    commands: list[str],
    host: str,
    mode: str,
    is_accepted: bool,
) -> None:
    serve_certificate(server, tmp_path, commands)
    tables = Tables(server)
    url = f"{tables.url.replace('127.0.0.1', host)}?sslmode={mode}&sslrootcert={tmp_path}/root.crt"
    assert libpq_connects(url) == is_accepted
    cluster = Small(tmp_path, stack, url).found().grow()
    is_filled = follows(tables, write(cluster), lambda: cluster.sql[0].logged("TLS handshake"))
    assert is_filled == is_accepted


@pytest.mark.parametrize("query", ["require", "verify-ca&sslrootcert={root}"])
def test_modes_that_libpq_checks_less_still_refuse_a_certificate_for_another_name(
    server: Postgres, stack: ExitStack, tmp_path: Path, query: str
) -> None:
    serve_certificate(server, tmp_path, self_signed("other"))
    tables = Tables(server)
    url = f"{tables.url}?sslmode={query.format(root=tmp_path / 'root.crt')}"
    assert libpq_connects(url)
    cluster = Small(tmp_path, stack, url).found().grow()
    assert not follows(tables, write(cluster), lambda: cluster.sql[0].logged("TLS handshake"))


@pytest.mark.parametrize(
    ("query", "is_encrypted"), [("", True), ("?sslmode=prefer", True), ("?sslmode=disable", False)]
)
def test_a_node_takes_the_tls_that_a_local_server_offers(
    tables: Tables, stack: ExitStack, tmp_path: Path, query: str, is_encrypted: bool
) -> None:
    cluster = Small(tmp_path, stack, tables.url + query).found().grow()
    assert follows(tables, write(cluster), lambda: cluster.sql[0].logged("TLS handshake"))
    assert tables.query(USES_TLS) == ([is_encrypted],)


@pytest.mark.parametrize(("query", "is_encrypted"), [("", False), ("?sslmode=verify-full", True)])
def test_libpqs_variables_give_what_the_url_leaves_out(
    tables: Tables, stack: ExitStack, tmp_path: Path, query: str, is_encrypted: bool
) -> None:
    env = {"PGSSLMODE": "disable", "PGSSLROOTCERT": str(tables.postgres.authority)}
    cluster = Small(tmp_path, stack, tables.url + query, env).found().grow()
    assert follows(tables, write(cluster), lambda: cluster.sql[0].logged("TLS handshake"))
    assert tables.query(USES_TLS) == ([is_encrypted],)


def test_a_local_server_may_admit_the_node_only_without_tls(
    stack: ExitStack, tmp_path: Path
) -> None:
    server = stack.enter_context(Postgres())
    (server.folder / "data/pg_hba.conf").write_text("hostnossl all all 127.0.0.1/32 trust\n")
    server.restart()
    tables = Tables(server)
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    assert follows(tables, write(cluster), lambda: cluster.sql[0].logged("pg_hba.conf"))


# Gives the name `localhost` the addresses 127.0.0.2 and 127.0.0.1, in that order.
RESOLVER = r"""
#include <dlfcn.h>
#include <netdb.h>
#include <string.h>
int getaddrinfo(const char *name, const char *port, const struct addrinfo *hints,
                struct addrinfo **list) {
    __typeof__(getaddrinfo) *look_up = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name == NULL || strcmp(name, "localhost") != 0) return look_up(name, port, hints, list);
    int error = look_up("127.0.0.2", port, hints, list);
    return error != 0 ? error : look_up("127.0.0.1", port, hints, &(*list)->ai_next);
}
"""


def test_each_address_of_a_name_has_its_own_timeout(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    resolver = tmp_path / "resolver.so"
    compiler = ["cc", "-D_GNU_SOURCE", "-shared", "-fPIC", "-xc", "-", "-o", str(resolver)]
    subprocess.run(compiler, input=RESOLVER, text=True, check=True)
    # It takes connections, and never answers them.
    stack.enter_context(socket.create_server(("127.0.0.2", tables.postgres.port.number)))
    url = tables.url.replace("127.0.0.1", "localhost") + "?connect_timeout=2"
    cluster = Small(tmp_path, stack, url, {"LD_PRELOAD": str(resolver)}).found().grow()
    assert tables.at(write(cluster)) == {"a": {"n": 1}}


def test_the_servers_time_limits_do_not_apply_to_a_node(
    tables: Tables, stack: ExitStack, tmp_path: Path
) -> None:
    limits = """FROM pg_settings WHERE name IN
        ('statement_timeout', 'transaction_timeout', 'lock_timeout', 'idle_session_timeout')"""
    for name in tables.query(f"SELECT array_agg(name) {limits}")[0]:
        tables.query(f"ALTER DATABASE {tables.url.rpartition('/')[2]} SET {name} = '1h'")
    cluster = Small(tmp_path, stack, tables.url).found().grow()
    tables.at(write(cluster))
    tables.query(f"""CREATE TABLE public.seen (limits text[]);
        CREATE FUNCTION note_limits() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            INSERT INTO public.seen SELECT ARRAY(SELECT name {limits} AND setting <> '0');
            RETURN NULL;
        END $$;
        CREATE TRIGGER note_limits AFTER UPDATE ON meridian.shards
            EXECUTE FUNCTION note_limits()""")
    write(cluster)
    assert eventually("the node commits", lambda: tables.query("TABLE public.seen")) == ([],)
