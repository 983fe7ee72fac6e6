"""Keeps a connection's transaction, so that it commits wholly or not at all.

The server names an open transaction by a baton, which each reply replaces. If a request within a
transaction gets no reply, or the server ends the transaction, the transaction is lost. Every
statement and `commit()` then raises until `rollback()`, so no later block can commit half of it.

A `COMMIT` that got no reply is not lost but in doubt, and the next `commit()` sends it again.
"""

import os
import sqlite3
import time
from collections.abc import Iterable

from .errors import OutcomeUnknownError, error_of
from .memory import Memory, reads_counters
from .pipeline import LOCK_PROBE, Reply, batches, body, chain
from .sql import Kind, tokens
from .transport import Request, Transport, pauses
from .values import Json
from .verdict import UNKNOWN, Effect

_NEEDS_ROLLBACK = "call rollback(), and run the transaction again"
# The server refuses with these a baton of a database that is gone, or of another version of itself.
_OF_BATON = ("BAD_REQUEST", "FORBIDDEN", "NOT_FOUND")


class Session:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self.memory = Memory()
        self._baton: str | None = None
        self._lost: str | None = None
        self._commit_in_doubt: Request | None = None
        self._holds_lock = False
        self._process = os.getpid()

    @property
    def in_transaction(self) -> bool:
        return self._baton is not None or self._lost is not None

    def check(self) -> None:
        """Raises unless a statement may be sent."""
        self._notice_fork()
        if self._commit_in_doubt and self.in_transaction:
            advice = "call commit() again to find out, or rollback() to stop asking"
            raise error_of(UNKNOWN, f"this transaction may have committed: {advice}")
        if self._lost is not None:
            raise error_of("CONFLICT", f"{_NEEDS_ROLLBACK}. It ended because {self._lost}")

    def run(self, kind: Kind, statements: Iterable[Json], *, begin: Json | None) -> list[Json]:
        """Runs `begin` if it is given and needed, and then the statements until one fails."""
        # After anything that a commit could be for, `commit()` is no longer about an earlier block.
        if kind not in (Kind.READ, Kind.PRAGMA):
            self._commit_in_doubt = None
        results: list[Json] = []
        for batch in batches(statements, lambda: self.in_transaction):
            deadline, waits = time.monotonic() + self._transport.retry_for, pauses()
            while True:
                done, error = self._run_batch(kind, batch, begin)
                results, batch = results + done, batch[len(done) :]
                # That refusal leaves a transaction as it was. The transport repeats lone writes.
                is_early = error and error["code"] == "BUFFER_FULL" and self._baton
                if not is_early or time.monotonic() >= deadline:
                    break
                time.sleep(next(waits))
            if error:
                # Only a request that commits can leave anything in doubt.
                is_moot = error["code"] == UNKNOWN and (self.in_transaction or not kind.writes)
                raise error_of("UNAVAILABLE" if is_moot else error["code"], error["message"])
        return results

    def commit(self) -> None:
        self._notice_fork()
        request, self._commit_in_doubt = self._commit_in_doubt, None
        if request is None:
            self.check()
            if not self.in_transaction:
                return
            # A key can't cover a request that leaves a transaction open, as a failed COMMIT may.
            undo = {"stmt": {"sql": "ROLLBACK"}, "condition": {"type": "error", "step": 0}}
            request = Request(body(self._baton, [{"stmt": {"sql": "COMMIT"}}, undo]), Effect.COMMIT)
        try:
            reply = Reply(self._transport.send(request))
            # Once the transaction has been released, the connection has a newer baton.
            if self._baton:
                self._take(reply)
            if reply.error:
                raise error_of(reply.error["code"], reply.error["message"])
        except BaseException as failure:
            self._lost = f"its COMMIT failed: {failure!r}"
            if request.is_in_doubt or isinstance(failure, OutcomeUnknownError):
                self._commit_in_doubt = request
            raise
        self._lost = None

    def rollback(self) -> None:
        self.release()
        self._commit_in_doubt = None

    def release(self) -> None:
        """Ends the transaction. Until the next write, `commit()` still settles one in doubt."""
        self._notice_fork()
        baton, self._baton, self._lost = self._baton, None, None
        if baton is None:
            return
        # This only frees the lock sooner. Without its baton, nobody can commit the transaction.
        reply = None
        try:
            if answer := self._transport.send_once(body(baton, chain([{"sql": "ROLLBACK"}]))):
                reply = Reply(answer)
        finally:
            if reply and not reply.is_open:
                self.memory.baton = reply.baton
            else:
                self.memory.forget_baton()

    def close(self) -> None:
        try:
            self.rollback()
        finally:
            self._transport.close()

    def _notice_fork(self) -> None:
        """The transaction stays the parent's, so the child can neither add to it nor end it."""
        if self._process == os.getpid():
            return
        self._process, self._commit_in_doubt = os.getpid(), None
        if self.in_transaction:
            self._baton, self._lost = (
                None,
                "it belongs to the process that this one was forked from",
            )
            self.memory.forget_baton()

    def _run_batch(
        self, kind: Kind, batch: list[Json], begin: Json | None
    ) -> tuple[list[Json], Json | None]:
        """The results of the statements that succeeded, and the error of the one after them."""
        self.check()
        for sql in {statement["sql"] for statement in batch}:
            self.memory.check(sql)
        was_open = self.in_transaction
        if was_open:
            reply, skipped = self._continue(batch), 0
        else:
            effect = Effect.WRITE if kind.writes and not begin else Effect.NONE
            reply, skipped = self._start([begin] if begin else [], batch, effect)
            # A transaction that is READONLY makes nobody wait.
            self._holds_lock = reply.is_open and (
                kind is not Kind.BEGIN or "READONLY" not in map(str.upper, tokens(batch[0]["sql"]))
            )
        self._take(reply)
        results = reply.results[skipped:]
        for statement, result in zip(batch, results, strict=False):
            is_pragma = kind is Kind.PRAGMA
            self.memory.note(statement["sql"], result, is_pragma=is_pragma, in_transaction=was_open)
        if reply.error and was_open and not reply.is_open:
            self._lost = f"a statement failed: {reply.error['message']}"
        return results, reply.error

    def _continue(self, batch: list[Json]) -> Reply:
        probe = LOCK_PROBE if self._holds_lock else None
        request = Request(body(self._baton, chain(batch)), Effect.STEP, probe)
        try:
            return Reply(self._transport.send(request))
        except BaseException as failure:
            self._lost = f"one of its requests failed: {failure!r}"
            raise

    def _start(self, begin: list[Json], batch: list[Json], effect: Effect) -> tuple[Reply, int]:
        """Sends statements outside a transaction. The number is of the steps that precede them."""
        if self.memory.baton:
            try:
                return self._start_from(self.memory.baton, begin, batch, effect)
            except sqlite3.OperationalError as refusal:
                if refusal.sqlite_errorname not in _OF_BATON:
                    raise
                if any(reads_counters(statement["sql"]) for statement in batch):
                    self.memory.forget_baton()
                    raise
            # If the baton was not the cause, this fails in the same way, and the baton stays.
            started = self._start_from(None, begin, batch, effect)
            self.memory.forget_baton()
            return started
        return self._start_from(None, begin, batch, effect)

    def _start_from(
        self, baton: str | None, begin: list[Json], batch: list[Json], effect: Effect
    ) -> tuple[Reply, int]:
        pragmas = self.memory.prelude(has_baton=baton is not None)
        request = Request(body(baton, chain([*pragmas, *begin, *batch])), effect)
        try:
            reply = Reply(self._transport.send(request))
        except BaseException:
            if request.is_in_doubt:
                self.memory.forget_baton()
            raise
        if len(reply.results) < len(pragmas) and baton is None:
            reply.baton = None  # It lacks them.
        return reply, len(pragmas) + len(begin)

    def _take(self, reply: Reply) -> None:
        self._baton = reply.baton if reply.is_open else None
        if reply.is_open:
            self.memory.defers_keys = False
        else:
            self.memory.baton = reply.baton
