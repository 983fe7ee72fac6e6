"""A push of a version that is no longer served is applied only if no later release has changed its meaning."""

from harness import cluster, finish
from protocol_kit import File, workspace

FIRST = """
CREATE TABLE jobs(id TEXT PRIMARY KEY, title TEXT, price INTEGER);
INSERT INTO jobs VALUES ('a', 'Boiler', 5), ('b', 'Pump', 6);
"""
REBUILD = """
CREATE TABLE new(id TEXT PRIMARY KEY, title TEXT, price INTEGER, due {});
INSERT INTO new SELECT id, title, {} FROM jobs; DROP TABLE jobs; ALTER TABLE new RENAME TO jobs
"""
ALL = "title price insert delete"
# Each release, with the writes that must still be applied after it.
RELEASES = {
    "CREATE TABLE other(a); INSERT INTO other VALUES (1)": ALL,
    "ALTER TABLE jobs ADD due INTEGER DEFAULT 3; CREATE INDEX i ON jobs(price)": ALL,
    "ALTER TABLE jobs RENAME title TO x; ALTER TABLE jobs RENAME TO tasks": ALL,
    REBUILD.format("TEXT", "price, NULL"): ALL,
    REBUILD.format("TEXT", "price * 100, NULL"): "title",
    REBUILD.format("INTEGER", "price, price + 1"): "title",
    "UPDATE jobs SET price = price * 100": "title",
    "ALTER TABLE jobs ADD cents; UPDATE jobs SET cents = price * 100": "title",
    "ALTER TABLE jobs DROP price": "title delete",
    "ALTER TABLE jobs DROP price; ALTER TABLE jobs ADD price INTEGER": "title delete",
    "ALTER TABLE jobs ALTER COLUMN price TO price TEXT": "title delete",
    "CREATE TABLE prices AS SELECT id, price FROM jobs": "title",
    "UPDATE jobs SET id = upper(id)": "",
    "DROP TABLE jobs": "",
}

with cluster() as c:
    wrong = {}
    for number, (sql, expected) in enumerate(RELEASES.items()):
        name = f"w{number}"
        f = workspace(c, name, FIRST)
        c.manage("PUT", f"apps/{name}/versions/2", {"sql": sql, "retire_before": 2})
        codes = {
            "title": f.write("update", "jobs", "a", title="Done"),
            "price": f.write("update", "jobs", "a", price=9),
            "insert": f.write("insert", "jobs", id="c", title="New", price=1),
            "delete": f.write("delete", "jobs", "b"),
        }
        if codes != {it: None if it in expected else "SCHEMA_CHANGED" for it in codes}:
            wrong[sql] = codes
    assert c.rows("w2", "SELECT * FROM tasks ORDER BY 1") == [["a", "Done", 9], ["c", "New", 1]]

    # One push may have transactions of several versions, live or not.
    old = workspace(c, "swap", FIRST)
    swap = "ALTER TABLE jobs RENAME title TO was; ALTER TABLE jobs ADD title TEXT"
    c.publish("swap", 2, swap)
    new = File(c, "swap/schema/2")
    edits = [f.seal(f.op("update", "jobs", "a", title=f"v{f.version}")) for f in (old, new)]
    assert new.push(*edits) == (2, None)
    assert c.rows("swap", "SELECT was, title FROM jobs WHERE id = 'a'") == [["v1", "v2"]]

    staged = {"sql": "UPDATE jobs SET price = price * 100", "stage": {"databases": ["swap"]}}
    c.manage("PUT", "apps/swap/versions/3", staged)
    withdrawn = File(c, "swap/schema/3")
    c.manage("POST", "apps/swap/rollout", {"withdraw": True})
    assert withdrawn.write("update", "jobs", "a", price=900) == "SCHEMA_CHANGED"
    assert withdrawn.write("update", "jobs", "a", title="v3") is None
    finish(not wrong, f"these went wrong: {wrong}")
