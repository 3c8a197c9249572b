"""A busy gateway says on every answer what share of each kind of call it sheds.

The client sheds those itself, since a refusal costs the gateway a good part of what the call would.
"""

import random
import re
from dataclasses import dataclass
from typing import Literal, TypeAlias

LEVEL_HEADER = "meridian-level"
DRAW_HEADER = "meridian-draw"
TRANSACTION_HEADER = "meridian-transaction"
LEVEL_SECONDS = 1.0
"""A level is forgotten this long after the answer that had it."""
LACK_OF_CORES = "(resource: cores)"
"""Every refusal of a call that is shed ends with this."""
SHED_BY_CLIENT = {
    "message": f"the region has more work than it can take {LACK_OF_CORES}",
    "retry_after_ms": 250,
}

Stage: TypeAlias = Literal["first", "later"] | None
"""Where a call is in a transaction, if it is in one."""


@dataclass(frozen=True)
class Level:
    """The thousandths that are shed of plain writes, of gets, and of transactions' first calls."""

    writes: int
    gets: int
    transactions: int

    @staticmethod
    def parse(header: str) -> "Level | None":
        """`None` is for a gateway that is not busy."""
        found = re.match(r"(\d{1,4}),(\d{1,4}),(\d{1,4})", header)
        return Level(*map(int, found.groups())) if found else None

    def share(self, call: str, stage: Stage) -> int:
        if stage:
            return self.transactions if stage == "first" else 0
        if call in ("write", "writes"):
            return self.writes
        return self.gets if call in ("read", "search", "history", "scan") else 0


def admit(level: Level | None, call: str, stage: Stage) -> dict[str, str] | None:
    """The headers for one send, or `None` if it is shed.

    They tell the gateway the client's draw, so that the call is not shed twice.
    """
    headers: dict[str, str] = {TRANSACTION_HEADER: stage} if stage else {}
    if level is None:
        return headers
    draw = random.randrange(1000)
    return headers | {DRAW_HEADER: str(draw)} if draw >= level.share(call, stage) else None
