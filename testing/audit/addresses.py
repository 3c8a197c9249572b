"""Loopback addresses that no other test uses, even while nothing listens on them.

Linux routes all of 127.0.0.0/8 to loopback, so each process has an address of its own, made from
its id. The ports are below those that the kernel hands out. Other systems have only 127.0.0.1,
where processes merely begin at different ports. `crates/cli/tests/support` follows the same rule.
"""

import itertools
import os
import sys
from ipaddress import IPv4Address

_IS_LINUX = sys.platform == "linux"
_HOST = IPv4Address("127.1.0.0") + os.getpid() if _IS_LINUX else IPv4Address("127.0.0.1")
_PORTS = itertools.islice(
    itertools.cycle(range(10_000, 32_000)), 0 if _IS_LINUX else os.getpid() % 100 * 200, None
)


def own_address(ports: int = 2) -> str:
    """The first of so many ports in a row. `init` and `node add` need two for each machine."""
    first, *_ = itertools.islice(_PORTS, ports)
    return f"{_HOST}:{first}"


def own_demo(most_nodes: int = 16) -> dict[str, str]:
    """The environment that puts `meridian demo` on such addresses."""
    return {"MERIDIAN_DEMO_LISTEN": own_address(3 * most_nodes)}
