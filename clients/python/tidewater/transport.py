"""Sends one request until its outcome is known, and never so that it could be applied twice.

A client can't tell a stalled edge from a slow statement. So a silent try stays open while the next
is sent beside it, on a new connection, and the first answer counts.
"""

import random
import ssl
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass, field

from .address import Address
from .errors import error_of
from .lines import Line, Lines
from .values import Json
from .verdict import UNKNOWN, Effect, Failure, Outcome, first_error, may_repeat, settles

# The wait before a second try. It doubles with each try that stays silent.
_FIRST_PATIENCE_SECONDS = 5
_LEAST_PATIENCE_SECONDS = 1
# So many silent tries are joined by another, however short `retry_for` is.
_LEAST_JOINS = 2
# Longer than the server works on any request.
_LONGEST_TRY_SECONDS = 75
# Longer than the server lets a request wait for the write lock.
_PROBE_SECONDS = 12
_LONGEST_PAUSE_SECONDS = 1.0
_EMPTY_PIPELINE = b'{"requests": [{"type": "get_autocommit"}, {"type": "close"}]}'
_SILENCE = Failure(UNKNOWN, "the server gave no reply in time")


@dataclass
class Request:
    """It can be sent again later, and then counts as the same request."""

    body: bytes
    effect: Effect
    lock_probe: bytes | None = None
    """If its transaction holds the write lock, a request that succeeds once that is lost."""
    key: str = field(default_factory=lambda: str(uuid.uuid4()))
    open_tries: int = 0
    """How many of its tries the server has not accounted for."""

    @property
    def is_in_doubt(self) -> bool:
        return self.effect.commits and self.open_tries > 0


class Transport:
    def __init__(
        self, url: str, token: str | None, retry_for: float, context: ssl.SSLContext | None
    ) -> None:
        self._lines = Lines(Address(url), context)
        self._headers = {"Content-Type": "application/json", "User-Agent": "tidewater-python"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self.retry_for = retry_for

    def close(self) -> None:
        self._lines.close()

    def send(self, request: Request) -> Json:
        try:
            outcome = self._deliver(request)
        finally:
            self._lines.drop_waiting()
        if settles(request.effect, outcome):
            request.open_tries = 0
        if not isinstance(outcome, Failure):
            if not request.is_in_doubt:
                return outcome
            error = first_error(outcome) or {}
            outcome = Failure(error["code"], error["message"])
        if request.is_in_doubt:
            advice = "this write may have been applied, so check before you run it again"
            raise error_of(UNKNOWN, f"{advice}: {outcome.message}")
        raise error_of("UNAVAILABLE" if outcome.code == UNKNOWN else outcome.code, outcome.message)

    def send_once(self, body: bytes) -> Json | None:
        """For a request that nothing depends on, and that therefore gets one short try."""
        try:
            if isinstance(self._lines.ask(body, self._headers, _FIRST_PATIENCE_SECONDS), Failure):
                return None
            ended = self._lines.wait(time.monotonic() + _FIRST_PATIENCE_SECONDS)
        finally:
            self._lines.drop_waiting()
        return None if ended is None or isinstance(ended[1], Failure) else ended[1]

    def _deliver(self, request: Request) -> Outcome:
        key = {"Idempotency-Key": request.key} if request.effect.commits else {}
        began, waits, silences = time.monotonic(), pauses(), 0
        may_join = request.effect is not Effect.STEP and self.retry_for > 0
        patience = min(max(self.retry_for / 2, _LEAST_PATIENCE_SECONDS), _FIRST_PATIENCE_SECONDS)
        while True:
            request.open_tries += 1
            headway = max(patience, _FIRST_PATIENCE_SECONDS)
            asked = self._lines.ask(request.body, self._headers | key, headway)
            due = time.monotonic() + patience
            outcome: Outcome | None
            if isinstance(asked, Failure):
                outcome = asked
            elif not may_join or (silences >= _LEAST_JOINS and due >= began + self.retry_for):
                outcome = self._outwait(request)
            elif (outcome := self._next(due)) is None:
                patience, silences = 2 * patience, silences + 1
                continue
            # Earlier tries may end during the pause before the next.
            due = time.monotonic() + next(waits)
            while outcome is not None:
                request.open_tries -= not (isinstance(outcome, Failure) and outcome.code == UNKNOWN)
                # A silent try is waited for in any case, and a repeat may end that wait sooner.
                limit = max(self.retry_for, _LONGEST_TRY_SECONDS * bool(self._lines.waiting))
                if not may_repeat(request.effect, outcome) or time.monotonic() >= began + limit:
                    return outcome
                outcome = self._next(due)

    def _next(self, until: float) -> Outcome | None:
        ended = self._lines.wait(until)
        return None if ended is None else ended[1]

    def _outwait(self, request: Request) -> Outcome:
        """Waits for the tries that are out, until a probe shows that no reply will come."""
        end = time.monotonic() + _LONGEST_TRY_SECONDS
        probe: Line | Failure | None = None
        while time.monotonic() < end:
            seconds = _PROBE_SECONDS if probe and request.lock_probe else _FIRST_PATIENCE_SECONDS
            ended = self._lines.wait(min(time.monotonic() + seconds, end))
            if ended is not None and ended[0] is not probe:
                if isinstance(probe, Line):
                    self._lines.drop(probe)
                return ended[1]
            if ended is not None:
                if request.lock_probe and _is_success(ended[1]):
                    break
                probe = None
            elif isinstance(probe, Line):
                break
            else:
                body = request.lock_probe or _EMPTY_PIPELINE
                probe = self._lines.ask(body, self._headers, _FIRST_PATIENCE_SECONDS)
                if isinstance(probe, Failure) and probe.is_timeout:
                    break
        # A reply may have come while a probe was being sent.
        if isinstance(probe, Line):
            self._lines.drop(probe)
        outcome = self._next(0)
        if outcome is None:
            self._lines.drop_waiting()
        return outcome or _SILENCE


def pauses() -> Iterator[float]:
    """The seconds between the tries of one request."""
    pause = 0.01
    while True:
        yield pause * (0.5 + random.random())
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)


def _is_success(outcome: Outcome) -> bool:
    return not isinstance(outcome, Failure) and first_error(outcome) is None
