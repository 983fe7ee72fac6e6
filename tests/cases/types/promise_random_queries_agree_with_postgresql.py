"""Random queries give PostgreSQL's answers or are refused, over retyped columns, changed units, views with unions and misfits.

H5, DT1, DT2 and DT7. PostgreSQL has each column in its newest type. It has a copy of the tables for each of several values in
place of the misfits, and an answer of the lake must be that of every copy.

`SEED` and `QUERIES` in the environment choose other queries and their number. With an odd seed some values are misfits, and with
every fourth from 3 on, each query leaves their rows out.
"""

import os
import random
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta
from decimal import Decimal, getcontext
from typing import Any

from connectors_kit import need, postgres_url, settle
from harness import Cluster, cluster, finish, until
from typed_queries_kit import TIMES, Queries

psycopg = need("psycopg")
getcontext().prec = 90
SEED, COUNT = int(os.environ.get("SEED", 1)), int(os.environ.get("QUERIES", 150))
HAS_MISFITS, IS_GUARDED = SEED % 2 == 1, SEED % 4 == 3
NOBODY = 65534
# Each column's kind, its newest type, and the types that it may have had.
COLUMNS = {
    "k": ("int", "INTEGER", ["TEXT", "REAL"]),
    "m": ("num", "DECIMAL(12,2)", ["TEXT", "REAL"]),
    "q": ("num", "DECIMAL(10,4)", ["TEXT", "REAL"]),
    "f": ("num", "DECIMAL", ["TEXT", "REAL"]),
    "r": ("real", "REAL", ["TEXT", "NUMERIC"]),
    "b": ("bool", "BOOLEAN", ["TEXT", "REAL"]),
    "d": ("date", "DATE", ["TEXT"]),
    "t": ("ts", "DATETIME", ["TEXT"]),
    "z": ("tz", "TIMESTAMPTZ", ["TEXT"]),
    "u": ("ts", "INTEGER", ["TEXT"]),
    "s": ("text", "TEXT", ["INTEGER"]),
}
IN_POSTGRES = {"r": "float8", "t": "timestamp", "u": "timestamp", "k": "bigint"}
# The tables' `u` begins in seconds. That of `b` is converted to the app's milliseconds.
UNITS = "PRAGMA time_unit = milliseconds; PRAGMA time_unit = 'a.u seconds'; PRAGMA time_unit = 'b.u seconds';"
NEW_UNIT = (
    "UPDATE b SET u = u * 1000 WHERE u > 0 AND u < 9e9; PRAGMA time_unit = 'b.u milliseconds';"
)
# Each view's arms, and the kinds of its columns.
VIEWS = {
    "plain": (["id, k, m, b, t, u, s FROM a"], "id:int k:int m:num b:bool t:ts u:ts s:text"),
    "united": (
        [
            "id, k, m, d AS t, r, b, u FROM a",
            "id, k, q, t, r, b, u FROM a",
            "id, NULL, m, t, r, b, NULL FROM b",
        ],
        "id:int k:int m:num t:ts r:real b:bool u:ts",
    ),
    "nested": (
        [
            "id, NULL AS t, 0 AS m, d, s FROM b",
            "id, t, m, NULL, NULL FROM united",
            "id, t, f, d, s FROM a",
        ],
        "id:int t:ts m:num d:date s:text",
    ),
}
VALUES = {
    "k": "-2 0 1 2 3 4 7",
    "m": "0 1 2 1.5 19.99 -0.25 0.1 0.2 0.3 100.1",
    "q": "0 1 1.5 0.0001 19.99 -0.25 0.1 2.3456",
    "f": "0 1 2 1.5 19.99 0.1 0.123456789 -3 0.3",
    "r": "0 1 1.5 0.25 -0.25 2.5 8",
    "s": "'a' 'b' '' 'B' '7' '10'",
}
STAND_INS = [
    {"int": "-77", "num": "-77", "real": "-77", "bool": "false", "text": "'!'", "": "'2001-01-01'"},
    {"int": "1", "num": "1", "real": "1", "bool": "true", "text": "'a'", "": "'2027-01-05'"},
    {"int": "99", "num": "999", "real": "999", "bool": "true", "text": "'zz'", "": "'2040-01-01'"},
]
COPIES = [{"": "NULL"}, *(STAND_INS if HAS_MISFITS else [])]
dice = random.Random(SEED)


@contextmanager
def postgres() -> Iterator[Any]:
    """It listens only on a socket in its own folder, and won't run as root."""
    with tempfile.TemporaryDirectory() as folder:
        options: dict[str, Any] = {
            "cwd": folder,
            "stdout": subprocess.DEVNULL,
            "stderr": subprocess.DEVNULL,
        }
        if os.geteuid() == 0:
            os.chown(folder, NOBODY, NOBODY)
            options |= {"user": NOBODY, "group": NOBODY}
        making = "initdb -D data -U oracle -A trust -E UTF8 --no-sync --locale=C"
        subprocess.run(making.split(), check=True, **options)
        serving = "postgres -D data -F -c listen_addresses= -c timezone=UTC -c jit=off -k"
        server = subprocess.Popen([*serving.split(), folder], **options)
        address = {"host": folder, "user": "oracle", "dbname": "postgres", "autocommit": True}

        def is_up() -> bool:
            try:
                psycopg.connect(**address).close()
            except psycopg.OperationalError:
                return False
            return True

        try:
            assert until(is_up, 120)
            with psycopg.connect(**address) as connection:
                yield connection
        finally:
            server.terminate()
            server.wait()


def cell(column: str, per_second: int) -> tuple[str, str]:
    """A value as SQLite is given it, and as PostgreSQL is. `per_second` is the unit of `u`."""
    time = dice.choice(TIMES)
    seconds = int(time.replace(tzinfo=UTC).timestamp())
    if dice.random() < 0.15:
        return "NULL", "NULL"
    if column in VALUES:
        value = dice.choice(VALUES[column].split())
        return value, value
    if column == "b":
        return dice.choice([("0", "false"), ("1", "true")])
    if column == "d":
        return dice.choice([f"'{time.date()}'", f"'{time.date()}T00:00:00Z'"]), f"'{time.date()}'"
    if column == "u":
        return str(seconds * per_second), f"'{time}'"
    berlin = (time + timedelta(hours=1)).isoformat()
    spellings = [f"'{time}'", f"'{time.isoformat()}Z'", f"'{berlin}+01:00'", str(seconds * 1000)]
    return dice.choice(spellings), f"'{time}'"


def write(c: Cluster, oracle: Any, ids: range, unit_of_b: int) -> None:
    for db in "d0", "d1", "d2":
        for table, per_second in ("a", 1), ("b", unit_of_b):
            for row in ids:
                cells = {it: cell(it, per_second) for it in COLUMNS}
                may_stray = HAS_MISFITS and db == "d1" and row % 3 == 0
                strays = [it for it in COLUMNS if may_stray and dice.random() < 0.15]
                stray = {it: "x'00'" if it == "s" else "'n/a'" for it in strays}
                values = ", ".join(stray.get(it, cells[it][0]) for it in COLUMNS)
                c.rows(db, f"INSERT INTO {table} VALUES ({row}, {values})")
                for number, copy in enumerate(COPIES):
                    stray = {it: copy.get(COLUMNS[it][0], copy[""]) for it in strays}
                    values = ", ".join(stray.get(it, cells[it][1]) for it in COLUMNS)
                    oracle.execute(
                        f"INSERT INTO v{number}.{table} VALUES ({row}, {values}, '{db}')"
                    )


def fill(c: Cluster, oracle: Any) -> None:
    first, second = "", ""
    for table in "a", "b":
        was = {name: dice.choice(old) for name, (*_, old) in COLUMNS.items() if dice.random() < 0.5}
        columns = ", ".join(f"{name} {was.get(name, it[1])}" for name, it in COLUMNS.items())
        first += f"CREATE TABLE {table}(id INTEGER PRIMARY KEY, {columns});"
        second += "".join(
            f"ALTER TABLE {table} ALTER COLUMN {it} TO {it} {COLUMNS[it][1]};" for it in was
        )
    views = ""
    for number in range(len(COPIES)):
        oracle.execute(f"CREATE SCHEMA v{number}; SET search_path = v{number}")
        columns = ", ".join(
            f"{name} {IN_POSTGRES.get(name, it[1])}" for name, it in COLUMNS.items()
        )
        for table in "a", "b":
            oracle.execute(f"CREATE TABLE {table}(id bigint, {columns}, _db text)")
        views = ""
        for view, (arms, _) in VIEWS.items():
            definition = f"CREATE VIEW {view} AS SELECT {' UNION ALL SELECT '.join(arms)};"
            oracle.execute(definition.replace(" FROM", ", _db FROM"))
            views += definition
    c.publish("field", 1, first)
    for db in "d0", "d1", "d2":
        c.create(db, "field")
    write(c, oracle, range(1, 5), 1)
    c.publish("field", 2, second + UNITS)
    c.publish("field", 3, NEW_UNIT + views)
    write(c, oracle, range(5, 8), 1000)
    settle(c, "field")


def shown(value: Any) -> str:
    if isinstance(value, float):
        return f"{value + 0.0:.9g}"
    if isinstance(value, int | Decimal) and not isinstance(value, bool):
        return f"{Decimal(value).normalize() + 0:f}" if value else "0"
    return repr(value.astimezone(UTC) if isinstance(value, datetime) and value.tzinfo else value)


def answer(connection: Any, sql: str) -> Any:
    """Its rows in any order, or its error."""
    try:
        rows = connection.execute(sql.replace("%", "%%"), [], prepare=False).fetchall()
    except psycopg.Error as error:
        return error
    return Counter(tuple(map(shown, row)) for row in rows)


def verdict(lake: Any, oracle: Any, sql: str) -> str:
    expected = []
    for number in range(len(COPIES)):
        oracle.execute(f"SET search_path = v{number}")
        expected.append(answer(oracle, sql))
    errors = [it for it in expected if isinstance(it, Exception)]
    if any(not isinstance(it, psycopg.errors.CardinalityViolation) for it in errors):
        return "not PostgreSQL's"
    got = answer(lake, sql)
    if isinstance(got, Exception):
        reason = "for a misfit" if "as_written" in str(got) else "with PostgreSQL" if errors else ""
        if not reason or (IS_GUARDED and not errors):
            print(f"refused: {sql}\n  {str(got)[:200]}")
        return f"refused {reason}".strip()
    # Either may leave out a subquery whose value can't matter.
    if errors:
        print(f"answered: {sql}")
        return "answered, though a subquery has several rows"
    for rows in expected:
        if got != rows:
            print(
                f"wrong: {sql}\n  only ours: {list(got - rows)[:3]}\n  only theirs: {list(rows - got)[:3]}"
            )
            return "wrong"
    return "same"


with cluster("--lakes", 1) as c, postgres() as oracle:
    fill(c, oracle)
    kinds = {"id": "int"} | {name: it[0] for name, it in COLUMNS.items()}
    tables = {"a": kinds, "b": kinds}
    for view, (_, columns) in VIEWS.items():
        tables[view] = dict(it.split(":") for it in columns.split())
    guards = ["{}._db <> 'd1'", "{}.id % 3 <> 0", "{}._db = 'd0'"] if IS_GUARDED else []
    queries = Queries(SEED, tables, guards)
    with psycopg.connect(postgres_url(c, "field"), autocommit=True) as lake:
        verdicts = Counter(verdict(lake, oracle, queries.next()) for _ in range(COUNT))
    finish(not verdicts["wrong"] and verdicts["same"] > COUNT / 5, str(dict(verdicts)))
