"""Queries that the build before the fixes answered as PostgreSQL does now get an engine's error."""

# H5. The first is of 8330c90b (dialect/syntax/names.rs:222-229: only a bare key prefers the alias to
# an outer column). The second is of 197edd0a (dialect/shared/mod.rs: an ORDER BY outside brackets is
# not written out). The third is of db7ea136 (dialect/syntax/namesakes.rs:53: an ON sees tables that
# come after it). The control names each column in full.

import sys

from harness import Failure, cluster, finish

CONTROL = "--control" in sys.argv
KEY, SORT, PAST = ("b.id", "jobs.id", "history.jobs") if CONTROL else ("site", "id", "jobs")
QUERIES = {
    f"SELECT id FROM jobs WHERE id IN (SELECT b.id AS site FROM bills b GROUP BY ROLLUP({KEY}))": [
        [1]
    ],
    f"(SELECT site FROM jobs JOIN bills USING (_db, id)) ORDER BY {SORT}": [[5]],
    f"SELECT total FROM bills JOIN history.jobs ON bills.id = {PAST}.id JOIN jobs USING (site)": [
        [9]
    ],
}

with cluster("--lakes", 1) as c:
    tables = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER);"
    c.publish("field", 1, tables + "CREATE TABLE bills(id INTEGER PRIMARY KEY, total INTEGER);")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 5)")
    c.rows("acme", "INSERT INTO bills VALUES (1, 9)")
    wrong = []
    for sql, want in QUERIES.items():
        try:
            got: object = c.lake("field", sql)
        except Failure as failure:
            got = str(failure)[:100]
        wrong += [f"{sql}: expected {want}, got {got}"] * (got != want)
    finish(not wrong, "\n".join(wrong) or "all are answered")
