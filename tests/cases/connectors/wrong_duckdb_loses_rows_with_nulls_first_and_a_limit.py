"""An attached DuckDB's `ORDER BY … NULLS FIRST LIMIT` loses rows, as it asks only for the NULLs.

H4. Each query must give what it does on DuckDB's own copy of the table.
"""

from itertools import product

from connectors_kit import duckdb_with, postgres_url, settle
from harness import cluster, finish

CONDITIONS = [
    "true",
    "hours > 10",
    "hours IS NULL",
    "note IS NULL",
    "hours IS NOT NULL",
    "hours IS NULL OR hours = 10",
    "hours IS NULL OR hours % 4 = 0",
    "hours IS NULL OR hours IS NULL",
    "hours IS NULL OR hours IN (10, NULL)",
    "hours IS NULL OR hours = NULL",
    "hours IS NULL AND note IS NOT NULL",
    "hours IS NOT DISTINCT FROM NULL OR hours = 10",
    "hours IS NOT DISTINCT FROM NULL",
    "hours IS NOT DISTINCT FROM (SELECT max(hours) FROM own WHERE id = 1)",
]
SOURCES = ["pg.jobs", "postgres_query('pg', 'SELECT id, hours, note FROM jobs')"]
ORDERS = ["id", "hours, id", "hours NULLS FIRST, id", "note DESC NULLS FIRST, id"]

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, hours INTEGER, note TEXT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL, 'a'), (2, 10, NULL), (3, 20, 'b')")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    duck.execute("CREATE TABLE own AS FROM pg.jobs")
    wrong = []
    for is_text, source, condition, order in product([False, True], SOURCES, CONDITIONS, ORDERS):
        duck.execute(f"SET pg_use_text_protocol = {is_text}")
        sql = f"SELECT id FROM {{}} WHERE {condition} ORDER BY {order} LIMIT 10"
        got, wanted = (duck.execute(sql.format(it)).fetchall() for it in [source, "own"])
        if got != wanted:
            wrong.append(f"{sql.format(source)} gives {got} for {wanted}, as text: {is_text}")
    finish(not wrong, f"{len(wrong)} queries are wrong: {wrong[:3]}")
