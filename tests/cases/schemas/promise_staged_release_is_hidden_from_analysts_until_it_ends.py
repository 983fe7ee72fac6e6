"""Analysts get a staged version's columns, or the feed never tells what those held meanwhile."""

import json

from feed_kit import Mirror
from harness import DIRECT, Json, call, cluster, patiently
from stages_kit import JOBS, Team, eventually, expect

STAGED = """
ALTER TABLE jobs RENAME COLUMN title TO name;
ALTER TABLE jobs ADD cents INTEGER;
UPDATE jobs SET cents = price * 100 WHERE id = 1;
ALTER TABLE jobs DROP COLUMN price;
ALTER TABLE sites ADD open INTEGER DEFAULT 1;
CREATE TABLE notes(id INTEGER PRIMARY KEY);
"""

with cluster() as c:

    def query(sql: str, at: int | None) -> Json:
        return c.manage("POST", "lake/query", {"app": "shop", "sql": sql, "at": at})

    def in_iceberg() -> list[str]:
        c.manage("POST", "lake/compact", {})
        url = f"{c.url}/iceberg/v1/namespaces/shop/tables/jobs"
        about = patiently(lambda: call("GET", url, None, c.token), 30)["metadata"]
        schemas = {it["schema-id"]: it["fields"] for it in about["schemas"]}
        return [it["name"] for it in schemas[about["current-schema-id"]] if it["name"][0] != "_"]

    team = Team(c, ["acme"], JOBS + "CREATE TABLE sites(id INTEGER PRIMARY KEY);")
    c.create("bolt", "shop")
    for db, n in (("acme", 2), ("bolt", 3)):
        c.rows(db, f"INSERT INTO jobs VALUES ({n}, 'old', 1)")
        c.rows(db, f"INSERT INTO sites VALUES ({n})")
    team.publish("2_cents.sql", STAGED, "--stage", "acme", "--abandon-writes", "jobs.price")
    c.rows("acme", "INSERT INTO jobs VALUES (4, 'new', 55), (5, 'brief', 1)")
    c.rows("acme", "DELETE FROM jobs WHERE id = 5")
    c.rows("acme", "INSERT INTO notes VALUES (9)")

    everything = "SELECT id, title, price, _schema_version FROM jobs ORDER BY id"
    c.lake("shop", everything)
    staged = query(everything, None)
    rows = [[1, "pump", 700, 2], [2, "old", 1, 1], [3, "old", 1, 1], [4, "new", None, 2]]
    expect("the rows in the stage", staged["rows"], rows)
    expect("Iceberg's columns", in_iceberg(), ["id", "title", "price"])
    jobs, sites, notes = (Mirror(c, "shop") for _ in range(3))
    jobs.follow("jobs", ["id", "CAST(NULL AS BIGINT) AS cents"], ["id"])
    sites.follow("sites", ["id", "CAST(NULL AS BIGINT) AS open"], ["id"])
    notes.snapshot = sites.snapshot
    history = "SELECT * FROM history.jobs ORDER BY _db_id, _lsn, _seq"
    then = query(history, sites.snapshot)

    team.rollout("--to", "100%")
    eventually("the sweep's work", lambda: team.version("bolt"), 2)
    cents = [[1, 70000], [2, None], [3, None], [4, 55]]
    since = f"SELECT id, _op FROM history.jobs WHERE _snapshot > {jobs.snapshot} ORDER BY id"
    expect("the updates at the end", c.lake("shop", since), [[1, "update"], [4, "update"]])
    path = f"{c.url}/v1/apps/shop/changes?after={sites.snapshot}&until=now"
    with DIRECT.open(path, timeout=90) as stream:
        events = [json.loads(line[5:]) for line in stream if line.startswith(b"data:")]
    told = [it["row"] for event in events if event.get("db") == "acme" for it in event["changes"]]
    revealed = [
        {"id": 1, "name": "pump", "cents": 70000},
        {"id": 2, "open": 1},
        {"id": 4, "name": "new", "cents": 55},
        {"id": 9},
    ]
    expect("the app's stream", sorted(told, key=lambda row: row["id"]), revealed)
    expect("the feed's jobs", jobs.follow("jobs", ["id", "cents"], ["id"]), cents)
    expect("its sites", sites.follow("sites", ["id", "open"], ["id"]), [[2, 1], [3, 1]])
    expect("its notes", notes.follow("notes", ["id"], ["id"]), [[9]])
    expect("reloads", jobs.reloads + sites.reloads + notes.reloads, 0)
    ended = query(history, jobs.snapshot)

    c.rows("acme", "UPDATE jobs SET cents = 56 WHERE id = 4")
    eventually("Iceberg's columns", in_iceberg, ["id", "name", "cents"])
    for reply, sql in ((staged, everything), (then, history), (ended, history)):
        again = query(sql, reply["snapshot"])
        for part in ("columns", "rows"):
            expect(f"an old snapshot's {part}", again[part], reply[part])
