"""A bound value gives its literal's answer through each kind of driver, and in every format."""

# H4, H5. psycopg declares its numbers' types, in text or in binary. node-postgres sends them as text
# with no type. asyncpg asks for the types first. The oracle is the literal, in text.

import asyncio
import csv
import io
import itertools
from decimal import Decimal
from typing import Any

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish

psycopg, asyncpg = need("psycopg"), need("asyncpg")
SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, n INTEGER, r REAL, d DECIMAL(9, 2), u, w, at EPOCH);
CREATE VIEW twice AS SELECT id, 2 * n AS v FROM jobs;
"""
ROWS = """INSERT INTO jobs VALUES (1, 9, 9.5, 9, 9, 9, 9), (2, 10, 10, 10, 10, 10.5, 10),
    (3, 100, -2.25, 100, 100, 100, 1700000000123456789), (4, NULL, NULL, NULL, NULL, NULL, NULL)"""
SHAPES = [
    "SELECT id FROM {t} WHERE {c} >= {p} ORDER BY 1",
    "SELECT id FROM {t} WHERE {p} < {c} ORDER BY 1",
    "SELECT id FROM {t} WHERE {c} IN ({p}, 9) ORDER BY 1",
    "SELECT id FROM {t} WHERE {c} BETWEEN 0 AND {p} ORDER BY 1",
    "SELECT id FROM {t} WHERE coalesce({c}, 0) <= {p} ORDER BY 1",
    "SELECT id FROM {t} WHERE {c} IS DISTINCT FROM {p} ORDER BY 1",
    "SELECT id FROM {t} GROUP BY 1 HAVING max({c}) > {p} ORDER BY 1",
    "SELECT id FROM {t} WHERE (SELECT min({c}) FROM {t}) + id > {p} ORDER BY 1",
    "SELECT id FROM (SELECT id, lag({c}) OVER (ORDER BY id) AS x FROM {t}) s WHERE x < {p} ORDER BY 1",
    "SELECT count(*) FILTER (WHERE {c} > {p}) FROM {t}",
    "SELECT id, {c} - {p} FROM {t} ORDER BY 1",
    "SELECT id, coalesce({c}, {p}) FROM {t} ORDER BY 1",
    "SELECT id, CASE WHEN {c} > {p} THEN {c} ELSE {p} END FROM {t} ORDER BY 1",
    "SELECT id, greatest({c}, {p}), nullif({c}, {p}) FROM {t} ORDER BY 1",
]
COLUMNS = [("jobs", it) for it in ["n", "r", "d", "u", "w", "at"]] + [("twice", "v")]
wrong: list[str] = []


def numbers(rows: Any) -> list[list[Decimal | None]]:
    return [[None if it in (None, "") else Decimal(str(it)) for it in row] for row in rows]


def copied(db: Any, sql: str, types: list[int] | None) -> Any:
    style = "binary" if types else "csv"
    with db.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT {style})") as reply:
        if not types:
            return list(csv.reader(io.StringIO(b"".join(reply).decode())))
        reply.set_types(types)
        return list(reply.rows())


with cluster("--lakes", 1) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", ROWS)
    settle(c, "field")
    url, loop = postgres_url(c, "field"), asyncio.new_event_loop()
    db = psycopg.connect(url, autocommit=True, cursor_factory=psycopg.RawCursor)
    strict = loop.run_until_complete(asyncpg.connect(url))

    def check(shape: str, table: str, column: str, value: float) -> None:
        literal, sql = (shape.format(t=table, c=column, p=it) for it in (value, "$1"))
        expected = numbers(db.execute(literal))
        # Python reads JSON's fractions as doubles.
        in_json = c.manage("POST", "lake/query", {"app": "field", "sql": literal})["rows"]
        if [[it and float(it) for it in row] for row in expected] != [
            [it and float(it) for it in row] for row in in_json
        ]:
            wrong.append(f"JSON: {literal}: expected {expected}, got {in_json}")
        exact = Decimal(str(value)) if value % 1 else value
        ways = {
            "typed": lambda: db.execute(sql, [exact], binary=True),
            "untyped": lambda: db.execute(sql, [str(value)]),
            "binary COPY": lambda: copied(
                db, literal, [it.type_code for it in db.execute(literal).description]
            ),
            "CSV": lambda: copied(db, literal, None),
        }
        # As in PostgreSQL, it cuts a fraction that stands beside a column declared for integers.
        if value % 1 == 0 or column != "n":
            ways["described"] = lambda: loop.run_until_complete(strict.fetch(sql, exact))
        for name, way in ways.items():
            try:
                got: object = numbers(way())
            except (psycopg.Error, asyncpg.PostgresError, asyncpg.DataError) as error:
                got = error
            if got != expected:
                wrong.append(f"{name}: {sql} with {value}: expected {expected}, got {got}")

    for shape, (table, column), value in itertools.product(SHAPES, COLUMNS, [10, 9.5]):
        check(shape, table, column, value)
    db.close()
    loop.run_until_complete(strict.close())
finish(not wrong, "\n".join(wrong) or "every way gives the literal's answer")
