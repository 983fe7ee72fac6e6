"""A DuckDB that attaches and prepares after a change of type is refused on its second connection, while an older one stays open.

H4. The error says to attach again and prepare anew, which doesn't help. With --control, the other has closed.
"""

import time

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY = "FROM postgres_query('pg', 'SELECT hours FROM jobs')"

with cluster("--lakes", 1) as c:
    c.publish("field", 1, "CREATE TABLE jobs(hours DECIMAL(6, 2))")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (10)")
    settle(c, "field")
    attach = f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)"
    colleague = duckdb_with("postgres_scanner")
    colleague.execute(attach).execute(QUERY).fetchall()
    c.rows("acme", "UPDATE jobs SET hours = 1.5")
    settle(c, "field")
    if CONTROL:
        colleague.close()
        time.sleep(1)
    errors: list[str] = []
    for _ in range(2):
        with duckdb_with("postgres_scanner") as duck:
            holder = duck.execute(attach).cursor()
            holder.execute("BEGIN; FROM postgres_query('pg', 'SELECT 1')").fetchall()
            duck.execute(f"PREPARE report AS {QUERY}")
            try:
                for _ in range(3):
                    assert duck.execute("EXECUTE report").fetchall() == [(1.5,)]
            except need("duckdb").Error as error:
                errors.append(" ".join(str(error).split()))
    finish(not errors, f"{len(errors)} of 2 new DuckDBs were refused: {errors[:1]}")
