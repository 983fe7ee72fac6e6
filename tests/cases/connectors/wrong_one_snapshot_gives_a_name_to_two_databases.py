"""At one snapshot, queries, the feed, /at/ and Iceberg disagree on a name that was used again."""

# P4, P5, H4. The new database reaches the lake before the old one's delete, whose region is cut off.

import time

from connectors_kit import need
from harness import finish, until
from known_kit import JOBS, query, regions
from nodes import dev

need("pyarrow")
rest = need("pyiceberg.catalog.rest")
NAMED = "SELECT _db, title FROM {} WHERE _db = 'acme'"
REPLAY = """SELECT title FROM history.jobs
            WHERE _db_id NOT IN (SELECT _db_id FROM history._deleted_databases)"""

with regions(3, "--lakes", 1) as c:

    def has(sql: str, rows: list[list[object]]) -> bool:
        return (query(c, sql) or {}).get("rows") == rows

    c.publish("field", 1, JOBS + "CREATE VIEW titles AS SELECT title FROM jobs;")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'old')")
    c.lake("field", "SELECT 1")
    dev(c, "cut", "eu-west", "lake")
    c.manage("DELETE", "databases/acme")
    c.manage("PUT", "databases/acme", {"region": "us-east", "app": "field"})
    c.rows("acme", "INSERT INTO jobs VALUES (1, 'new')")
    assert until(lambda: has("SELECT count(*) FROM history.jobs", [[2]]), 30)

    def load() -> tuple[int, list[list[str]]]:
        c.manage("POST", "lake/compact", {})
        time.sleep(1.5)
        catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token="none")
        jobs = catalog.load_table("field.jobs")
        rows = [[row["_db"], row["title"]] for row in jobs.scan().to_arrow().to_pylist()]
        return jobs.current_snapshot().snapshot_id, rows

    assert until(lambda: len(c.lake("field", REPLAY, load()[0])) == 2, 60)
    both, in_iceberg = load()
    c.manage("DELETE", "databases/acme")
    assert until(lambda: has("SELECT count(*) FROM history._deleted_databases", [[1]]), 30)
    one = c.manage("GET", "lake")["snapshot"]
    dev(c, "heal")

    ours = c.lake("field", "SELECT _db, title FROM jobs ORDER BY 1", both)
    is_right = sorted(in_iceberg) == ours and ours[0] == ["acme", "old"] and ours[1][0] != "acme"
    wrong = [] if is_right else [("Iceberg", in_iceberg)]
    for at in (both, one):
        alone = c.rows(f"acme/at/{at}", "SELECT 'acme', title FROM jobs")
        for sql, expected in [
            (NAMED.format("jobs"), alone),
            (NAMED.format("titles"), alone),
            ("SELECT title FROM jobs ORDER BY 1", c.lake("field", REPLAY, at)),
        ]:
            if (got := c.lake("field", sql, at)) != expected:
                wrong.append((sql, got))
    finish(not wrong, f"expected all to agree, got {wrong}")
