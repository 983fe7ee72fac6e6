"""After 17 DuckDBs have attached at a moment before a change of type, no new one can read that column at the present.

Promises H4 and E2, and "An attached DuckDB" in docs/analysts.md.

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
    for _ in range(17):
        attach().close()
        attach(past).close()
    with attach() as fresh:
        check("after 17 visits, a new DuckDB", fresh, QUERY)
    finish(not refused, "\n".join(refused) or "nothing was refused")
