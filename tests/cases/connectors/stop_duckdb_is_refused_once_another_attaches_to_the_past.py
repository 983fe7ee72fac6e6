"""A DuckDB whose types are right is refused once another DuckDB attaches at a moment before a change of type.

Nothing was written meanwhile.

Promises H4 and E2, and "An attached DuckDB" in docs/analysts.md.

Cause: in duckdb/generations.rs, generation 1 now has one page, so its scans count as `AtLeast(1)` and not `Exactly(1)`.
With --control, the visitor attaches at the present.
"""

from typing import Any

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY: str = "SELECT sum(hours) FROM pg.jobs"
refused: list[str] = []

with cluster() as c:

    def attach(options: str = "") -> Any:
        duck = duckdb_with("postgres_scanner")
        url = postgres_url(c, "field") + options
        duck.execute(f"ATTACH '{url}' AS pg (TYPE postgres, READ_ONLY)")
        duck.execute("DESCRIBE pg.jobs").fetchall()
        return duck

    def check(who: str, duck: Any, sql: str) -> None:
        try:
            duck.execute(sql).fetchall()
        except need("duckdb").Error as error:
            refused.append(f"{who}: {sql}:{str(error).partition('ERROR: ')[2][:90]}")

    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    then = c.manage("POST", "lake/query", {"app": "field", "sql": "SELECT 1"})["snapshot"]
    past = "" if CONTROL else f"?options=-c%20tidewater.at%3D{then}"
    attach().close()
    c.rows("acme", "INSERT INTO jobs VALUES (2, 1.5)")
    settle(c, "field")
    with attach() as analyst:
        attach(past).close()
        check("after one visit, the attached DuckDB", analyst, QUERY)
    finish(not refused, "\n".join(refused) or "nothing was refused")
