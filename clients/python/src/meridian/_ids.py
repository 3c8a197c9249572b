"""Request ids that a caller can save, so that another process can resend the request safely."""

import json
from dataclasses import asdict, dataclass
from typing import Self

from ._errors import Invalid
from ._types import Json


@dataclass(frozen=True)
class RequestId:
    """All that a cluster needs to recognise a resend, from any process.

    Make one with the client's `new_id`, and save its `str` before the request is first sent. Every
    client library reads and writes the same text.
    """

    client: str
    sequence: int
    """Many writes take consecutive sequences, from this one."""
    stamp: str
    settled_below: int = 0
    """A promise to resend no lower sequence of this name, so that the cluster can forget those."""
    region: int | None = None
    """That of the stamp. No other region takes a plain write with this id."""
    holder: str | None = None
    """The holder of the token that it was made with. Another's would send a different id."""

    def __post_init__(self) -> None:
        kinds = [type(it) for it in (self.client, self.stamp, self.sequence, self.settled_below)]
        if kinds != [str, str, int, int] or not (self.client and self.stamp):
            raise Invalid("an id needs a name, an integer sequence and a stamp")
        if not 0 <= self.settled_below <= self.sequence:
            raise Invalid("an id needs 0 <= settled_below <= sequence")

    def __str__(self) -> str:
        return json.dumps(asdict(self))

    @classmethod
    def parse(cls, text: str) -> Self:
        """Reads what `str` gave."""
        try:
            saved = json.loads(text)
            optional = saved.get("settled_below") or 0, saved.get("region"), saved.get("holder")
            return cls(saved["client"], saved["sequence"], saved["stamp"], *optional)
        except (AttributeError, KeyError, ValueError):
            raise Invalid("the saved id is malformed") from None

    def _json(self) -> Json:
        """As a request carries it."""
        return {it: getattr(self, it) for it in ("client", "sequence", "settled_below", "stamp")}
