"""Clients that stay connected through new types and releases get right values, or an error."""

# H4. A binary COPY names no types. DuckDB and psycopg go by the catalogs, and ADBC and DuckDB's
# postgres_query by a description of the query.

from collections.abc import Callable

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

duck, psycopg = duckdb_with("postgres_scanner"), need("psycopg")
adbc = need("adbc_driver_postgresql.dbapi")
SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, price DECIMAL(10, 2), hours INTEGER, Size INTEGER, note,
    done BOOLEAN, name TEXT COLLATE NOCASE, twice INTEGER AS (2 * id), fax INTEGER);
"""
RELEASE = """
ALTER TABLE jobs ALTER COLUMN Size TO Size REAL;
ALTER TABLE jobs DROP COLUMN fax; ALTER TABLE jobs ADD COLUMN fax REAL DEFAULT 0.5;
"""
TYPES = "SELECT data_type FROM information_schema.columns WHERE table_name = 'jobs' ORDER BY 1"
wrong: list[str] = []


def check(ask: Callable[[str], object], sql: str, expected: object) -> None:
    """Text is expected in an error."""
    try:
        got = ask(sql)
    except (need("duckdb").Error, psycopg.Error) as error:
        got = expected if isinstance(expected, str) and expected in str(error) else error
    if got != expected:
        wrong.append(f"{sql}: expected {expected}, got {got}")


def in_duckdb(sql: str) -> object:
    return duck.execute(sql).fetchall()


with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10, 1, 3, 7, 1, 'a', 5)")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 20, 2, 4, 10, 0, 'A', 6)")
    settle(c, "field")
    url = postgres_url(c, "field")
    duck.execute(f"ATTACH '{url}' AS lake (TYPE postgres); USE lake")
    db, arrow = psycopg.connect(url, autocommit=True), adbc.connect(url, autocommit=True)

    def copied(sql: str) -> object:
        with db.cursor().copy(f"COPY {sql} TO STDOUT (FORMAT binary)") as reply:
            reply.set_types(["float8", "text"])
            return list(reply.rows())

    def in_arrow(sql: str) -> object:
        with arrow.cursor() as cursor:
            cursor.execute(sql)
            return repr(cursor.fetchall())

    def check_all(first_price: str) -> None:
        first = "SELECT price, note FROM jobs WHERE id = 1"
        check(in_duckdb, first, [(10, "7")])
        check(copied, f"({first})", [(10, "7")])
        check(in_arrow, "SELECT price FROM jobs WHERE id = 1", f"[({first_price},)]")
        check(in_duckdb, "FROM postgres_query('lake', 'SELECT min(price) FROM jobs')", [(10,)])
        for condition, ids in [
            ("note < '5'", [2]),
            ("note IN ('7', '8')", [1]),
            ("price IN (10, 11.5)", [1]),
            ("price > 19.995", [2]),
            ("done", [1]),
            ("done = false", [2]),
            ("name = 'a'", [1]),
            ("twice = 4", [2]),
        ]:
            check(in_duckdb, f"SELECT id FROM jobs WHERE {condition}", [(it,) for it in ids])

    types = db.execute(TYPES).fetchall()
    check_all("10")
    check(copied, "jobs (price, note)", [(10, "7"), (20, "10")])
    c.rows("acme", "INSERT INTO jobs(id, price, hours, note) VALUES (3, 19.99, 1.5, 'x')")
    settle(c, "field")
    check(lambda sql: db.execute(sql).fetchall(), TYPES, types)
    check_all("10.0")
    check(in_duckdb, "SELECT hours FROM jobs", "the column hours holds 1.5")

    c.publish("field", 2, RELEASE)
    settle(c, "field")
    for sql in ["size FROM jobs", "fax FROM jobs", "id FROM jobs WHERE size > 3"]:
        check(in_duckdb, f"SELECT {sql}", "pg_clear_cache")
    check_all("10.0")
    duck.execute("CALL pg_clear_cache()")
    check(in_duckdb, "SELECT size::double, fax::double FROM jobs WHERE id = 1", [(3, 0.5)])
    check(in_duckdb, "SELECT id FROM jobs WHERE size = '4'", [(2,)])
    check(in_duckdb, "SELECT count(*) FROM history.jobs WHERE size IS NULL", [(1,)])
    db.close()
    arrow.close()
finish(not wrong, "\n".join(wrong) or "every value is right")
