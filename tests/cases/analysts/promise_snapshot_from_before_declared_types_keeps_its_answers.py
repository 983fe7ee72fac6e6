"""Declared types begin at the snapshot that finalizes cluster version 4. An earlier one keeps its types.

Promise P5. At such a snapshot a time is text, so comparing it with a time's text is refused.
"""

import os
import tempfile
from pathlib import Path

from harness import Cluster, Failure, Rows, cluster, finish
from nodes import ask_lake

SCHEMA = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, done DATETIME, due DATE, hours INTEGER)"
VALUES = "SELECT done, hours FROM jobs WHERE due = '2027-01-05' ORDER BY done"
FILTER = (
    "SELECT count(*) FROM jobs WHERE {} BETWEEN '2027-01-05T12:00:00Z' AND '2027-01-05T18:00:00Z'"
)


def answer(c: Cluster, sql: str, at: int | None = None) -> Rows | str:
    try:
        return c.lake("field", sql, at)
    except Failure as failure:
        assert failure.is_clear_refusal, failure
        return failure.message


def check_old_types(c: Cluster, at: int | None) -> None:
    assert answer(c, VALUES, at) == [["2027-01-05 14:03:00", 1.5]]
    for time in "done", "coalesce(done, due)", "(SELECT max(done) FROM jobs)":
        assert "as text" in answer(c, FILTER.format(time), at), time
    assert answer(c, FILTER.format("done::timestamptz"), at) == [[1]]


with tempfile.TemporaryDirectory() as scratch:
    os.environ["TIDEWATER_SPEAKS"] = "3-3"
    with cluster("--lakes", 1, folder=Path(scratch, "cluster")) as c:
        c.publish("field", 1, SCHEMA)
        c.create("acme", "field")
        c.rows("acme", "INSERT INTO jobs VALUES (1, '2027-01-05 14:03:00', '2027-01-05', 1.5)")
        check_old_types(c, None)
        old = int(ask_lake(c, "field", "SELECT 1")["snapshot"])
    del os.environ["TIDEWATER_SPEAKS"]
    with cluster("--lakes", 1, folder=Path(scratch, "cluster")) as c:
        c.manage("POST", "cluster/finalize")
        assert answer(c, FILTER.format("done")) == [[1]]
        assert "holds 1.5" in answer(c, VALUES)
        check_old_types(c, old)
        c.manage("POST", "lake/compact")
        check_old_types(c, old)
    finish(True, "each snapshot has its own types")
