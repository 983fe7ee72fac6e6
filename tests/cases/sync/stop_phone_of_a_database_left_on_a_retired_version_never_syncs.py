"""A phone whose URL names no version can't push once its database is left on a retired version.

A release retires the version before it, and its upgrade fails in one database. SQL that names no
version goes on there. A push must name a live version, so it gets CONFLICT, and the file keeps
its writes until the database is mended.
"""

from harness import cluster, finish
from sync_kit import Phone

ROWS = "SELECT id FROM jobs ORDER BY id"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id TEXT PRIMARY KEY, title)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES ('a', 'Survey'), ('b', 'Survey')")
    writer = Phone(c, "acme")
    assert writer.sync() is None
    release = {"sql": "CREATE UNIQUE INDEX one_title ON jobs(title)", "retire_before": 2}
    c.manage("PUT", "apps/field/versions/2", release)
    c.rows("acme", "INSERT INTO jobs VALUES ('c', 'Paint')")
    writer.sql("INSERT INTO jobs VALUES ('d', 'Fix the pump')")
    reader = Phone(c, "acme")
    errors = [writer.sync(), reader.sync()]
    finish(
        errors == [None, None] and reader.sql(ROWS) == [["a"], ["b"], ["c"], ["d"]],
        f"the syncs gave {errors}, and the home has {c.rows('acme', ROWS)}",
    )
