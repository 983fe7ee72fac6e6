"""A repeatable-read transaction that first looks at the catalogs gets no warning that its snapshot lacks a cut-off region's writes.

H14. BI tools and `pg_export_snapshot()` begin so. With --control, the transaction reads the table at once.
"""

import nodes
from connectors_kit import CONTROL, need, postgres_url, settle
from harness import finish, until

psycopg = need("psycopg")

with nodes.three_regions("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY)")
    c.manage("PUT", "databases/acme", {"region": "eu-west", "app": "field"})
    settle(c, "field")
    nodes.dev(c, "cut", "eu-west", "lake")
    nodes.through(c, nodes.find(c, "eu-west")[0]).rows("acme", "INSERT INTO jobs VALUES (1)")
    assert until(lambda: nodes.ask_lake(c, "field", "SELECT 1").get("stale_regions"), 90)

    with psycopg.connect(postgres_url(c, "field")) as db:
        warnings: list[str] = []
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        db.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        if not CONTROL:
            db.execute("SELECT table_name FROM information_schema.tables").fetchall()
        [(count,)] = db.execute("SELECT count(*) FROM jobs").fetchall()
    finish(
        count == 1 or bool(warnings), f"it counts {count} of 1 jobs, with the warnings {warnings}"
    )
