"""Sends one request until its outcome is known, and never so that it could be applied twice."""

import enum
import http.client
import json
import random
import selectors
import sqlite3
import ssl
import time
import urllib.parse
import uuid

from .errors import error_of
from .values import Json

# Longer than the server works on any request.
_REPLY_SECONDS = 120
_CONNECT_SECONDS = 10
_LONGEST_PAUSE_SECONDS = 1.0
_PASSING = {"NOT_HOME", "NOT_YET", "BUFFER_FULL", "UNAVAILABLE"}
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


class _Failure(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code


class Transport:
    def __init__(
        self, url: str, token: str | None, retry_for: float, context: ssl.SSLContext | None
    ) -> None:
        parts = urllib.parse.urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.hostname or parts.query:
            raise sqlite3.InterfaceError("the URL must look like https://HOST/db/NAME/")
        address = parts.netloc
        self._http = (
            http.client.HTTPSConnection(address, timeout=_CONNECT_SECONDS, context=context)
            if parts.scheme == "https"
            else http.client.HTTPConnection(address, timeout=_CONNECT_SECONDS)
        )
        self._path = urllib.parse.quote(parts.path.rstrip("/"), safe="/%:+") + "/v3/pipeline"
        self._headers = {"Content-Type": "application/json", "User-Agent": "tidewater-python"}
        if token:
            self._headers["Authorization"] = f"Bearer {token.strip()}"
        self._retry_for = retry_for

    def close(self) -> None:
        self._http.close()

    def send(self, body: bytes, effect: Effect, *, retry: bool = True) -> Json:
        is_keyed = effect in (Effect.WRITE, Effect.COMMIT)
        headers = self._headers | ({"Idempotency-Key": str(uuid.uuid4())} if is_keyed else {})
        deadline = time.monotonic() + (self._retry_for if retry else 0)
        may_be_applied, pause = False, 0.01
        while True:
            try:
                reply = self._try(body, headers)
                if may_be_applied:
                    _refuse_early_errors(reply)
                return reply
            except _Failure as failure:
                code, message = failure.code, str(failure)
            is_unknown = code == "OUTCOME_UNKNOWN"
            may_be_applied |= is_unknown and is_keyed
            may_repeat = code in _PASSING or (is_unknown and effect is not Effect.STEP)
            if not may_repeat or time.monotonic() >= deadline:
                break
            time.sleep(pause * (0.5 + random.random()))
            pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)
        # A repeated COMMIT gets CONFLICT only if its transaction did not commit.
        if may_be_applied and not (effect is Effect.COMMIT and code == "CONFLICT"):
            advice = "this write may have been applied, so check before you run it again"
            raise error_of("OUTCOME_UNKNOWN", f"{advice}: {message}")
        raise error_of("UNAVAILABLE" if is_unknown else code, message)

    def _try(self, body: bytes, headers: dict[str, str]) -> Json:
        try:
            self._connect()
        except OSError as error:
            self.close()
            code = "TLS" if isinstance(error, ssl.SSLCertVerificationError) else "UNAVAILABLE"
            raise _Failure(code, f"can't connect to {self._http.host}: {error}") from None
        try:
            self._http.request("POST", self._path, body, headers)
            response = self._http.getresponse()
            return _read(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            self.close()
            raise _Failure("OUTCOME_UNKNOWN", f"the connection broke: {error!r}") from None
        except BaseException:
            self.close()
            raise

    def _connect(self) -> None:
        if self._http.sock is not None:
            # An idle socket is readable only if the other side has closed it.
            with selectors.DefaultSelector() as selector:
                selector.register(self._http.sock, selectors.EVENT_READ)
                if not selector.select(0):
                    return
            self.close()
        self._http.connect()
        self._http.sock.settimeout(_REPLY_SECONDS)


def _read(status: int, body: bytes) -> Json:
    """Only the server's own JSON proves anything: a proxy may give any status for a lost reply."""
    try:
        reply = json.loads(body)
    except ValueError:
        reply = None
    match reply:
        case {"results": list()} if status == 200:
            return dict(reply)
        case {"code": str(code), "message": str(message), "error": _}:
            raise _Failure(code, message)
    is_refusal = 300 <= status < 500 and status not in (408, 429, 499)
    message = f"status {status} from something other than Tidewater: {body[:200]!r}"
    raise _Failure("BAD_REQUEST" if is_refusal else "OUTCOME_UNKNOWN", message)


def _refuse_early_errors(reply: Json) -> None:
    if (error := first_error(reply)) and error["code"] in _EARLY:
        raise _Failure(error["code"], error["message"])


def first_error(reply: Json) -> Json | None:
    """The first error in the reply to a request that starts with a batch."""
    batch = reply["results"][0]
    errors = [batch["error"]] if "error" in batch else batch["response"]["result"]["step_errors"]
    return next(filter(None, errors), None)
