"""Says what one try's reply proves, and whether its request may be sent again.

Only the server's own word means that a request was not applied: a proxy may give any status for
one that it has passed on. The packages for JavaScript have the same rule, and the table in
`tests/clients/repeats.json` is run against all of them.
"""

import enum
import json
import re
from dataclasses import dataclass

from .values import Json

UNKNOWN = "OUTCOME_UNKNOWN"
# The errors that may pass, by their statuses.
_PASSING = {421: "NOT_HOME", 425: "NOT_YET", 429: "BUFFER_FULL", 503: "UNAVAILABLE", 504: UNKNOWN}
_TIMEOUTS = (408, 499)
# The server may refuse a statement with these before it has looked up the request's key.
_EARLY = {"BUFFER_FULL", "READ_ONLY", "SCHEMA_LOCKED"}


class Effect(enum.Enum):
    """What a request can do, which decides whether it may be repeated after a lost reply."""

    NONE = enum.auto()
    """It commits nothing, and continues no transaction."""
    STEP = enum.auto()
    """It continues a transaction. No key covers it, so it is not repeated if it may have run."""
    WRITE = enum.auto()
    """It commits by itself, and is repeated under one idempotency key."""
    COMMIT = enum.auto()
    """The same, for the end of a transaction."""

    @property
    def commits(self) -> bool:
        return self in (Effect.WRITE, Effect.COMMIT)


@dataclass(frozen=True)
class Failure:
    """A try that failed as a whole."""

    code: str
    message: str
    may_pass: bool = True
    is_timeout: bool = False


Outcome = Json | Failure


def outcome_of(status: int, body: bytes) -> Outcome:
    try:
        reply = json.loads(body)
    except ValueError:
        reply = None
    is_lasting = 300 <= status < 500 and status not in (*_PASSING, *_TIMEOUTS)
    match reply:
        case {"results": [_, *_]} if status == 200:
            return dict(reply)
        case {"code": str(code)} if code == _PASSING.get(status) or (
            is_lasting and re.fullmatch("[A-Z_]+", code)
        ):
            return Failure(code, str(reply.get("message", code)), not is_lasting)
    message = f"status {status} from something other than Tidewater: {body[:200]!r}"
    return Failure(UNKNOWN, message, not is_lasting)


def may_repeat(effect: Effect, outcome: Outcome) -> bool:
    if isinstance(outcome, Failure):
        return outcome.may_pass and (outcome.code != UNKNOWN or effect is not Effect.STEP)
    error = first_error(outcome)
    return effect is Effect.WRITE and error is not None and error["code"] == "BUFFER_FULL"


def settles(effect: Effect, outcome: Outcome) -> bool:
    """Whether it speaks for the earlier tries too."""
    if isinstance(outcome, Failure):
        # A repeated COMMIT gets CONFLICT only if its transaction did not commit.
        return effect is Effect.COMMIT and outcome.code == "CONFLICT"
    error = first_error(outcome)
    return error is None or error["code"] not in _EARLY


def first_error(reply: Json) -> Json | None:
    """The first error in the reply to a request that starts with a batch."""
    batch = reply["results"][0]
    errors = [batch["error"]] if "error" in batch else batch["response"]["result"]["step_errors"]
    return next(filter(None, errors), None)
