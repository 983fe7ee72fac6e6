"""A subquery's table that selects a USING column loses that name, and the outer query's is read instead.

It takes a join by the same name in both queries, and an inner one between an integer and a real.
`site IN (SELECT site FROM (SELECT site FROM sites JOIN rates USING (_db, site)) z)` is then true of
every row, and NOT IN of none. The build before 197edd0a was right.
"""

# H5. The outer select is written out first, and dialect/shared/names.rs (BareNames::post_visit_expr)
# turns the inner item `site` into a call with no alias. Once that is coalesce(…), its column has
# another name. The expected rows are PostgreSQL 15's. The control writes `site AS site`.

import sys

from harness import Failure, cluster, finish

ITEM = "site AS site" if "--control" in sys.argv else "site"
RATED = f"SELECT {ITEM} FROM sites JOIN rates USING (_db, site)"
JOBS = "SELECT id FROM jobs JOIN sites USING (_db, site) WHERE site"
QUERIES = {
    f"{JOBS} IN (SELECT site FROM ({RATED}) z)": [[7]],
    f"{JOBS} NOT IN (WITH z AS ({RATED}) SELECT site FROM z)": [[8]],
}

with cluster("--lakes", 1) as c:
    tables = "CREATE TABLE jobs(id INTEGER PRIMARY KEY, site INTEGER);"
    tables += "CREATE TABLE sites(site INTEGER PRIMARY KEY); CREATE TABLE rates(site REAL);"
    c.publish("field", 1, tables)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (7, 1), (8, 2)")
    c.rows("acme", "INSERT INTO sites VALUES (1), (2)")
    c.rows("acme", "INSERT INTO rates VALUES (1)")
    try:
        got, want = [c.lake("field", sql) for sql in QUERIES], list(QUERIES.values())
    except Failure as failure:
        finish(failure.is_clear_refusal, f"refused: {failure}")
    finish(got == want, f"expected {want}, got {got}")
