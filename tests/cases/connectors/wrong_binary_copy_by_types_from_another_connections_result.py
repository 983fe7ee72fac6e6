"""A client that copies by the types of a result on another connection reads 10 as 4.6e18."""

# H4. The column gets its first fraction between the two, and a binary COPY names no types. The
# results and the copies are at different lake nodes.

from typing import Any

from connectors_kit import need, postgres_url, settle
from harness import cluster, finish
from stress_kit import settings_of

psycopg = need("psycopg")
SCHEMA = """
CREATE TABLE jobs(id INTEGER PRIMARY KEY, price NUMBER(10, 2));
CREATE VIEW dearest AS SELECT max(price) - 10 AS extra FROM jobs;
"""
SQL = "SELECT price FROM jobs WHERE id = 1"
CHANGED = [
    SQL,
    f"SELECT * FROM ({SQL}) AS part",
    "SELECT a.price + b.price FROM jobs a JOIN jobs b USING (id) WHERE id = 1",
    "SELECT price FROM history.jobs WHERE id = 1",
    "SELECT * FROM dearest",
]
UNCHANGED = ["SELECT id * 10 FROM jobs WHERE price = 10", SQL.replace("price", "price::float8")]


def types_of(db: Any, sql: str) -> list[int]:
    return [column.type_code for column in db.execute(sql).description]


def copied(db: Any, sql: str, types: list[int]) -> object:
    try:
        with db.cursor().copy(f"COPY ({sql}) TO STDOUT (FORMAT binary)") as copy:
            copy.set_types(types)
            return list(copy.rows())
    except psycopg.Error as refusal:
        return "refused" if "has changed its type" in str(refusal) else refusal


with cluster("--lakes", 2) as c:
    c.publish("field", 1, SCHEMA)
    c.create("acme", "field")
    c.rows("acme", "INSERT INTO jobs VALUES (1, 10)")
    settle(c, "field")
    ports = [settings_of(c, name)["postgres_port"] for name in ["lake-1", "lake-2"]]
    url = postgres_url(c, "field")
    asker, db = (psycopg.connect(url, port=port, autocommit=True) for port in ports)
    told = {sql: types_of(asker, sql) for sql in CHANGED + UNCHANGED}
    got, expected = [copied(db, SQL, told[SQL])], [[(10,)]]
    c.rows("acme", "INSERT INTO jobs VALUES (2, 19.99)")
    settle(c, "field")
    # The second time, another client of the token has seen the new type.
    for _ in range(2):
        got += [copied(db, sql, types) for sql, types in told.items()]
        expected += ["refused"] * len(CHANGED) + [[(10,)]] * len(UNCHANGED)
        types_of(asker, SQL)
    got.append(copied(db, SQL, types_of(db, f"{SQL} LIMIT 0")))
    expected.append([(10,)])
    asker.close()
    db.close()
    finish(got == expected, f"expected {expected}, got {got}")
