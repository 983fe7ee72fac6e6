"""An attached DuckDB's `_db IN ('1001', '2002')` fails if any database's name isn't a number."""

# H4. analytics/src/postgres/duckdb.rs:34 adds a number to DuckDB's IN list for each text that
# spells one. `_db` has no affinity, so the engine then casts the whole column to an integer. The
# control asks for names that aren't numbers.

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

duck, duckdb = duckdb_with("postgres_scanner"), need("duckdb")
NAMES = ("w1001", "w2002") if CONTROL else ("1001", "2002")

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY);")
    for name in (*NAMES, "demo"):
        c.create(name, "field")
        c.rows(name, "INSERT INTO jobs VALUES (1)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS lake (TYPE postgres, READ_ONLY)")
    sql = f"SELECT _db FROM {{}} WHERE _db IN {NAMES} ORDER BY _db"
    want = c.lake("field", sql.format("jobs"))
    try:
        got: object = [list(row) for row in duck.execute(sql.format("lake.jobs")).fetchall()]
    except duckdb.Error as error:
        got = " ".join(str(error).split())
    finish(got == want, f"expected the query API's {want}, got {got}")
