"""Keeps a connection's transaction, so that it commits wholly or not at all.

The server names an open transaction by a baton, which each reply replaces. If a request within a
transaction gets no reply, or the server ends the transaction, the transaction is lost. Every
statement and `commit()` then raises until `rollback()`, so no later block can commit half of it.
"""

import contextlib
import json
import sqlite3
from collections.abc import Iterable, Iterator

from .errors import error_of
from .transport import Effect, Transport, first_error
from .values import Json

# A request may have 32 MiB. Smaller ones also stay well within its limit of time.
_BATCH_BYTES = 1 << 20
_NEEDS_ROLLBACK = "call rollback(), and run the transaction again"


class Session:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._baton: str | None = None
        self._lost: str | None = None
        # Outside a transaction a baton only carries pragmas, so most sessions need none.
        self._idle_baton: str | None = None
        self.has_pragmas = False

    @property
    def in_transaction(self) -> bool:
        return self._baton is not None or self._lost is not None

    def check(self) -> None:
        if self._lost is not None:
            raise error_of("CONFLICT", f"{_NEEDS_ROLLBACK}. It ended because {self._lost}")

    def run(self, statements: Iterable[Json], *, begin: Json | None, writes: bool) -> list[Json]:
        """Runs `begin` if it is given and needed, and then the statements until one fails."""
        results = []
        for batch in _batches(statements):
            if self.in_transaction:
                results += self._send(_chain(batch), Effect.STEP)
            elif begin:
                results += self._send(_chain([begin, *batch]), Effect.NONE)[1:]
            elif writes:
                results += self._send(_chain(batch), Effect.WRITE, close=True)
            else:
                results += self._send(_chain(batch), Effect.NONE)
        return results

    def commit(self) -> None:
        if not self.in_transaction:
            return
        # A key can't cover a request that leaves a transaction open, as a failed COMMIT may.
        undo = {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "error", "step": 0}}
        self._send([{"stmt": {"sql": "COMMIT"}}, undo], Effect.COMMIT)

    def rollback(self) -> None:
        baton, self._baton, self._lost = self._baton, None, None
        if baton is None:
            return
        # This only frees the lock sooner. Without its baton, nobody can commit the transaction.
        with contextlib.suppress(sqlite3.Error):
            body = _body(baton, _chain([{"sql": "ROLLBACK"}]), close=False)
            reply = self._transport.send(body, Effect.STEP, retry=False)
            if self.has_pragmas and not first_error(reply):
                self._idle_baton = reply["baton"]

    def close(self) -> None:
        self.rollback()
        self._transport.close()

    def _send(self, steps: list[Json], effect: Effect, *, close: bool = False) -> list[Json]:
        self.check()
        was_open = self.in_transaction
        body = _body(self._baton or self._idle_baton, steps, close=close)
        try:
            reply = self._transport.send(body, effect)
        except BaseException as failure:
            if was_open:
                self._lost = f"one of its requests failed: {failure!r}"
            raise
        # The reply to a request that was too large to read has only its error.
        is_open = not close and not reply["results"][-1].get("response", {}).get("is_autocommit")
        self._baton = reply["baton"] if is_open else None
        if self.has_pragmas and not is_open and not close:
            self._idle_baton = reply["baton"]
        if error := first_error(reply):
            if effect is Effect.COMMIT or (was_open and not is_open):
                self._lost = f"a statement failed: {error['message']}"
            # Only a request that commits can leave anything in doubt.
            is_moot = error["code"] == "OUTCOME_UNKNOWN" and effect in (Effect.NONE, Effect.STEP)
            raise error_of("UNAVAILABLE" if is_moot else error["code"], error["message"])
        return list(reply["results"][0]["response"]["result"]["step_results"])


def _chain(statements: list[Json]) -> list[Json]:
    """The steps of a batch that stops at its first error."""
    return [
        {"stmt": statement, "condition": {"type": "ok", "step": n - 1} if n else None}
        for n, statement in enumerate(statements)
    ]


def _body(baton: str | None, steps: list[Json], *, close: bool) -> bytes:
    # `replication_index` tells the server that this client keeps its baton after an error.
    batch = {"type": "batch", "batch": {"steps": steps, "replication_index": None}}
    requests = [batch, {"type": "close" if close else "get_autocommit"}]
    return json.dumps({"baton": baton, "requests": requests}, ensure_ascii=False).encode()


def _batches(statements: Iterable[Json]) -> Iterator[list[Json]]:
    batch: list[Json] = []
    size = 0
    for statement in statements:
        batch.append(statement)
        size += len(json.dumps(statement))
        if size >= _BATCH_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
