"""A table whose files all have dead rows, and loads of it that need no Iceberg client."""

from __future__ import annotations

from connectors_kit import settle_iceberg
from harness import Cluster, Json, call
from wide_kit import count_to, create_many, run_all


def fill_jobs(c: Cluster, databases: int, rows: int) -> list[str]:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, cents INTEGER)")
    names = create_many(c, "field", databases)
    for sql in (
        count_to(rows) + "REPLACE INTO jobs SELECT i, i FROM n",
        "UPDATE jobs SET cents = 0 WHERE id % 10 = 0",
    ):
        run_all(c, [(name, sql) for name in names])
        settle_iceberg(c, "field")
    return names


def load(c: Cluster, client: str) -> Json:
    return call("GET", f"{c.url}/iceberg/v1/{client}/namespaces/field/tables/jobs", None, None)
