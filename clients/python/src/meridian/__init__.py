"""The Python client for Meridian.

`Client` and `AsyncClient` have the same calls. Each gives every write an id and every request its
bookmark, and resends until it has an answer or its timeout is up. `Refused` therefore means that no
send had any effect. Otherwise the error is `Unknown`, which `settle` can resolve later.
"""

from ._async import AsyncAttempt, AsyncClient
from ._errors import Contended, DeclinedError, Denied, Error, Invalid, Refused, TooOld, Unknown
from ._resend import Ticket
from ._sync import Attempt, Client
from ._types import (
    Change,
    Committed,
    Conflict,
    Declined,
    Entry,
    Event,
    Expired,
    Outcome,
    Page,
    Progress,
    Rejected,
    Snapshot,
    SnapshotPage,
    Transacted,
    Value,
)
from ._updates import Condition, Update, When, all_of, any_of, remove, update, update_from, when

__all__ = [
    "AsyncAttempt",
    "AsyncClient",
    "Attempt",
    "Change",
    "Client",
    "Committed",
    "Condition",
    "Conflict",
    "Contended",
    "Declined",
    "DeclinedError",
    "Denied",
    "Entry",
    "Error",
    "Event",
    "Expired",
    "Invalid",
    "Outcome",
    "Page",
    "Progress",
    "Refused",
    "Rejected",
    "Snapshot",
    "SnapshotPage",
    "Ticket",
    "TooOld",
    "Transacted",
    "Unknown",
    "Update",
    "Value",
    "When",
    "all_of",
    "any_of",
    "remove",
    "update",
    "update_from",
    "when",
]
