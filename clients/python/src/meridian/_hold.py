"""Keeps a client quiet while a region is closed: cut off, catching up, or out of reach.

The calls that the region would refuse go to another if they may, or wait at the client. After each
pause one of them is sent, to find out whether the region has opened. So a closed region hears from
a client once in each pause, and a call that was never sent is known to have had no effect.
"""

import math
import random
import threading
import time

DETOUR_PAUSE = 1.0
"""The pause between attempts to reach another region while the call's own is closed."""
SHORTEST_PAUSE = 0.01


def jittered(seconds: float) -> float:
    """Jitter keeps callers that failed together from coming back together."""
    return seconds * random.uniform(1.0, 1.25)


class Hold:
    """For one region. Any thread may use it."""

    def __init__(self) -> None:
        self._until, self._pause = -math.inf, 0.0
        self._lock = threading.Lock()
        self.why = ""
        """Why the region is taken to be closed."""

    @property
    def is_in_force(self) -> bool:
        """It lapses once no call has wanted the last turn, since what it knew is then stale."""
        return time.monotonic() < self._until + self._pause

    def closed(self, pause: float, why: str) -> None:
        """Notes a refusal that every gateway of the region would give."""
        with self._lock:
            self._pause, self.why = max(pause, SHORTEST_PAUSE), why
            self._until = time.monotonic() + jittered(self._pause)

    def unreachable(self, why: str) -> None:
        """Notes that a call which was sent while its own region was closed got no answer."""
        if not self.is_in_force:
            self.closed(DETOUR_PAUSE, why)

    def opened(self) -> None:
        with self._lock:
            self._until = -math.inf

    def take_turn(self) -> float:
        """Zero if one call may be sent now, and otherwise how long to wait before asking again.

        Each call draws its own wait, so that they do not all go at once when the region opens.
        """
        with self._lock:
            if (left := self._until - time.monotonic()) > 0:
                return min(left, self._pause * random.uniform(0.1, 1.0))
            if self.is_in_force:
                self._until = time.monotonic() + jittered(self._pause)
            return 0.0
