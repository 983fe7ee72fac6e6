"""Clients that stay connected through new types and releases get right values, or an error."""

# H4. A binary COPY names no types. DuckDB and psycopg go by the catalogs, and ADBC and DuckDB's
# postgres_query by a description of the query.

from collections.abc import Callable
from functools import partial
from typing import Any

from connectors_kit import duckdb_with, need, postgres_url, settle
from harness import cluster, finish

psycopg, adbc = need("psycopg"), need("adbc_driver_postgresql.dbapi")
SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, price NUMBER(10, 2), hours, Size INTEGER, note,
    done BOOLEAN, name TEXT COLLATE NOCASE, twice INTEGER AS (2 * id), fax INTEGER, later,
    zip INTEGER, code TEXT);
CREATE VIEW totals AS SELECT sum(price) AS owed FROM jobs;
"""
RELEASE = """
ALTER TABLE jobs ALTER COLUMN Size TO Size REAL; ALTER TABLE jobs ALTER COLUMN zip TO zip TEXT;
ALTER TABLE jobs ALTER COLUMN code TO code INTEGER;
ALTER TABLE jobs DROP COLUMN fax; ALTER TABLE jobs ADD COLUMN fax REAL DEFAULT 0.5;
"""
TYPES = """SELECT udt_name FROM information_schema.columns
    WHERE table_schema = 'public' AND table_name = 'jobs' AND column_name IN ('price', 'note')
    ORDER BY ordinal_position"""
FIRST = "SELECT price, note FROM jobs WHERE id = 1"
AGAIN = "pg_clear_cache"
wrong: list[str] = []


def check(
    ask: Callable[[str], object], sql: str, expected: object, refusal: str | None = None
) -> None:
    """Text is expected in an error. An error with the words of `refusal` passes too."""
    try:
        got = ask(sql)
    except (need("duckdb").Error, psycopg.Error) as error:
        words = expected if isinstance(expected, str) else refusal
        got = expected if words and words in str(error) else error
    if got != expected:
        wrong.append(f"{sql}: expected {expected}, got {got}")


def attached(url: str, settings: str = "") -> Callable[[str], object]:
    """It has read the catalogs, and makes a new connection for each statement."""
    duck = duckdb_with("postgres_scanner")
    duck.execute(f"SET pg_pool_max_connections = 0; {settings}")
    duck.execute(f"ATTACH '{url}' AS lake (TYPE postgres); USE lake; DESCRIBE jobs")
    return lambda sql: duck.execute(sql).fetchall()


def copied(db: Any, types: list[Any], sql: str) -> object:
    with db.cursor().copy(f"COPY {sql} TO STDOUT (FORMAT binary)") as reply:
        reply.set_types(types)
        return list(reply.rows())


with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10, 1, 3, 7, 1, 'a', 5, NULL, 9, '9')")
    c.rows("acme", "INSERT INTO jobs VALUES (2, 20, 2, 4, 10, 0, 'A', 6, NULL, 10, '010')")
    settle(c, "field")
    url = postgres_url(c, "field")
    first, arrow = attached(url), adbc.connect(url, autocommit=True)
    db, pooled, asker = (psycopg.connect(url, autocommit=True) for _ in range(3))

    def write(sql: str) -> None:
        c.rows("acme", sql)
        settle(c, "field")

    def in_arrow(sql: str) -> object:
        with arrow.cursor() as cursor:
            cursor.execute(sql)
            return repr(cursor.fetchall())

    def check_all(
        duck: Callable[[str], object], first_price: str, may_refuse: bool = False
    ) -> None:
        check(duck, FIRST, [(10, 7)])
        join = "SELECT count(*) FROM jobs a JOIN jobs b USING (id) WHERE id < 3"
        check(duck, join, [(2,)], "outside its transaction" if may_refuse else None)
        check(in_arrow, "SELECT price FROM jobs WHERE id = 1", f"[({first_price},)]")
        query = "FROM postgres_query('lake', 'SELECT min(price){} FROM jobs')"
        check(duck, query.format(""), [(10,)] if first_price == "10" else "cast the column")
        check(duck, query.format("::float8"), [(10,)])
        for condition, ids in [
            ("note < 8", [1]),
            ("note IN (7, 8)", [1]),
            ("price IN (10, 11.5)", [1]),
            ("price > 19.995", [2]),
            ("done", [1]),
            ("done = false", [2]),
            ("name = 'a'", [1]),
            ("twice = 4", [2]),
        ]:
            check(duck, f"SELECT id FROM jobs WHERE {condition}", [(it,) for it in ids])

    def result_types(sql: str) -> list[int]:
        return [it.type_code for it in asker.execute(sql).description]

    check_all(first, "10")
    check(first, "SELECT owed FROM totals", [(30,)])
    asked = result_types(f"{FIRST} LIMIT 0")
    check(partial(copied, pooled, asked), f"({FIRST})", [(10, 7)])
    listed = [it for [it] in db.execute(TYPES)]
    for connection in [db, pooled]:
        check(partial(copied, connection, listed), "jobs (price, note)", [(10, 7), (20, 10)])

    write("INSERT INTO jobs(id, price, hours, later) VALUES (3, 19.99, 1.5, 100)")
    check_all(first, "10.0")
    check(first, "SELECT hours FROM jobs", "the column hours holds 1.5")
    check(partial(copied, asker, asked), f"({FIRST})", [(10, 7)])
    for connection in [db, pooled]:
        check(partial(copied, connection, listed), f"({FIRST})", "read them again")
    for connection in [db, pooled]:
        # It may be another client's connection, until it has read the catalogs itself.
        check(partial(copied, connection, listed), f"({FIRST})", "on this connection")
        again = [it for [it] in connection.execute(TYPES)]
        check(partial(copied, connection, again), f"({FIRST})", [(10, 7)])
    second = attached(url)
    check_all(second, "10.0")
    check(second, "SELECT sum(hours), max(later) FROM jobs", [(4.5, 100)])
    joined = "SELECT sum(a.hours * b.hours) FROM jobs a JOIN jobs b USING (id)"
    check(first, f"SELECT max(hours) FROM postgres_scan('{url}', 'public', 'jobs')", [(2,)])
    by_views = attached(url, "SET pg_use_information_schema_introspection = true")
    for duck in [second, by_views, attached(url, "SET threads = 1")]:
        check(duck, joined, [(7.25,)])
        check(duck, f"CREATE TEMP TABLE kept AS {joined}; FROM kept", [(7.25,)])
    check(second, "SELECT round(owed) FROM totals", [(50,)])
    for sql in ["hours FROM jobs", "later FROM jobs", "owed FROM totals"]:
        check(first, f"SELECT {sql}", AGAIN)
    check(attached(url, "SET pg_use_ctid_scan = false"), "SELECT hours FROM jobs", AGAIN)
    check(
        attached(url, "SET pg_pages_per_task = 10"),
        "SELECT hours FROM jobs ORDER BY 1",
        [(1,), (1.5,), (2,)],
    )

    c.publish("field", 2, RELEASE)
    write("INSERT INTO jobs(id, size, zip) VALUES (4, 0.5, '007')")
    third = attached(url)
    check(attached(url, "SET pg_pages_per_task = 10"), "SELECT hours FROM jobs", "RESET")
    check_all(third, "10.0", may_refuse=True)
    check(
        third, "SELECT min(size), max(fax), min(zip), max(code) FROM jobs", [(0.5, 0.5, "007", 10)]
    )
    check(third, "SELECT id FROM jobs WHERE size = 4 AND code > 9 AND zip < '9'", [(2,)])
    # The row's insert, and its update for the new default.
    check(third, "SELECT count(*) FROM history.jobs WHERE size IS NULL", [(2,)])
    for duck in [first, second]:
        for sql in [
            "size FROM jobs",
            "fax FROM jobs",
            "zip FROM jobs",
            "id FROM jobs WHERE size > 3",
        ]:
            check(duck, f"SELECT {sql}", AGAIN)
        check_all(duck, "10.0")
    first("CALL pg_clear_cache()")
    check(first, "SELECT size, fax, hours FROM jobs WHERE id = 1", [(3, 0.5, 1)])

    write("UPDATE jobs SET note = '7', hours = '' WHERE id = 4")
    check(third, "SELECT note FROM jobs", AGAIN)
    for duck in [attached(url), attached(url, "SET pg_use_text_protocol = true")]:
        check(duck, "SELECT note, hours FROM jobs WHERE id = 4", [("7", "")])
    write("UPDATE jobs SET hours = 10 WHERE id = 4")
    check(attached(url), "SELECT max(hours::double) FROM jobs", [(10,)])
    for connection in [db, pooled, asker, arrow]:
        connection.close()
finish(not wrong, "\n".join(wrong) or "every value is right")
