"""Writes the requests that a session sends, and reads their replies."""

import itertools
import json
import time
from collections.abc import Callable, Iterable, Iterator

from .values import Json
from .verdict import first_error

# A request may have 32 MiB. Smaller ones also stay well within its limit of time.
_BATCH_BYTES = 1 << 20
# The server ends a transaction that is idle for 5 s.
_BATCH_SECONDS = 1


class Reply:
    def __init__(self, reply: Json) -> None:
        batch, last = reply["results"][0], reply["results"][-1]
        steps = batch["response"]["result"]["step_results"] if "response" in batch else []
        self.results: list[Json] = list(itertools.takewhile(bool, steps))
        """Those of the steps before the first that failed."""
        self.error = first_error(reply)
        self.baton: str | None = reply["baton"]
        # The reply to a request that was too large to read has only its error.
        self.is_open = not last.get("response", {}).get("is_autocommit")


def chain(statements: list[Json]) -> list[Json]:
    """The steps of a batch that stops at its first error."""
    return [
        {"stmt": statement, "condition": {"type": "ok", "step": n - 1} if n else None}
        for n, statement in enumerate(statements)
    ]


def body(baton: str | None, steps: list[Json]) -> bytes:
    # `replication_index` tells the server that this client keeps its baton after an error.
    batch = {"type": "batch", "batch": {"steps": steps, "replication_index": None}}
    requests = [batch, {"type": "get_autocommit"}]
    return json.dumps({"baton": baton, "requests": requests}, ensure_ascii=False).encode()


def batches(statements: Iterable[Json], in_transaction: Callable[[], bool]) -> Iterator[list[Json]]:
    """If the statements' source raises, those that it has given run first, as in `sqlite3`."""
    batch: list[Json] = []
    size, due = 0, time.monotonic() + _BATCH_SECONDS
    try:
        for statement in statements:
            batch.append(statement)
            size += len(json.dumps(statement))
            if size >= _BATCH_BYTES or (time.monotonic() >= due and in_transaction()):
                yield batch
                batch, size, due = [], 0, time.monotonic() + _BATCH_SECONDS
    except Exception:
        if batch:
            yield batch
        raise
    if batch:
        yield batch


# This pragma needs the write lock, and changes nothing.
LOCK_PROBE = body(
    None, [{"stmt": {"sql": sql}} for sql in ("BEGIN", "PRAGMA incremental_vacuum", "ROLLBACK")]
)
