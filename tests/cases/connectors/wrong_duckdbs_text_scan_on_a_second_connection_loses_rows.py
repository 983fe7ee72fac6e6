"""With `pg_use_text_protocol`, DuckDB's `ORDER BY … NULLS FIRST LIMIT` loses rows on a second connection.

H4. Nothing on that connection tells it from a client that wants only the NULLs. With --control, it uses the first.
"""

from connectors_kit import CONTROL, duckdb_with, postgres_url, settle
from harness import cluster, finish

with cluster("--lakes", 1) as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL), (2, 10), (3, 20)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    holder = duck.cursor()
    holder.execute("FROM pg.jobs" if CONTROL else "BEGIN; FROM pg.jobs").fetchall()
    first = "SELECT id FROM pg.jobs ORDER BY hours NULLS FIRST LIMIT 2"
    assert duck.execute(first).fetchall() == [(1,), (2,)], "a binary scan loses rows"
    rows = duck.execute(f"SET pg_use_text_protocol = true; {first}").fetchall()
    finish(rows == [(1,), (2,)], f"the text scan gave {rows}")
