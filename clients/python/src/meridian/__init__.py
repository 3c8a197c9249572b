"""The Python client for Meridian.

`Client` and `AsyncClient` have the same calls. Each sends a bookmark (a causal token) with every
request, so it reads its own writes and never goes back in time. Each gives every write an
idempotency key, and retries and fails over until it has an answer or its timeout is up.

Every error means that the call had no effect, except `Unknown`, which `settle` can resolve later.
"""

from ._async import AsyncAttempt, AsyncClient
from ._errors import Contended, DeclinedError, Denied, Error, Invalid, Refused, TooOld, Unknown
from ._ids import RequestId
from ._resend import PreparedRequest
from ._search import EntityPage, Filter
from ._sync import Attempt, Client
from ._types import (
    Change,
    Committed,
    Conflict,
    Declined,
    Entry,
    Event,
    Expired,
    Marks,
    Outcome,
    Page,
    Progress,
    Rejected,
    Snapshot,
    SnapshotPage,
    Transacted,
    Value,
)
from ._updates import (
    Condition,
    Update,
    When,
    all_of,
    any_of,
    erase,
    remove,
    update,
    update_from,
    when,
)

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
    "EntityPage",
    "Entry",
    "Error",
    "Event",
    "Expired",
    "Filter",
    "Invalid",
    "Marks",
    "Outcome",
    "Page",
    "PreparedRequest",
    "Progress",
    "Refused",
    "Rejected",
    "RequestId",
    "Snapshot",
    "SnapshotPage",
    "TooOld",
    "Transacted",
    "Unknown",
    "Update",
    "Value",
    "When",
    "all_of",
    "any_of",
    "erase",
    "remove",
    "update",
    "update_from",
    "when",
]
