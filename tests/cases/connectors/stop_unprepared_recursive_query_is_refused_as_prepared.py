"""Once a type has changed, an unprepared recursive query over `postgres_query` is told to "run it unprepared", at each try.

Promises H4 and E2.

Cause: `use_once` in postgres/told.rs allows one COPY for each description, but DuckDB copies once in each round of a recursion.
With --control, no type changes.
"""

from connectors_kit import CONTROL, duckdb_with, need, postgres_url, settle
from harness import cluster, finish

QUERY: str = """WITH RECURSIVE tree(id) AS (SELECT 1::BIGINT UNION ALL
SELECT j.id FROM tree JOIN postgres_query('pg', 'SELECT * FROM jobs') j ON j.parent = tree.id) FROM tree"""

with cluster() as c, duckdb_with("postgres_scanner") as duck:
    c.publish("field", 1, "CREATE TABLE jobs(id INTEGER PRIMARY KEY, parent INT, hours INT)")
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, NULL, 1), (2, 1, 1), (3, 2, 1)")
    settle(c, "field")
    duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
    wanted = duck.execute(QUERY).fetchall()
    c.rows("acme", f"UPDATE jobs SET hours = {2 if CONTROL else 1.5}")
    settle(c, "field")
    errors: list[str] = []
    for _ in range(3):
        duck.execute("CALL pg_clear_cache()")
        try:
            assert duck.execute(QUERY).fetchall() == wanted
        except need("duckdb").Error as error:
            errors.append(str(error).partition("ERROR: ")[2].strip())
    finish(not errors, f"{len(errors)} of 3 tries were refused: {errors[:1]}")
