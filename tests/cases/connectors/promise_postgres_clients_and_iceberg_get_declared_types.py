"""The Postgres catalogs, psycopg, an attached DuckDB and Iceberg's readers all get a column's declared type.

Promise P6. A tenant's stray value changes no type, and Iceberg has it in a column beside the typed one.
The small table's rows are copied for Iceberg, and the large one's files are served with an appendix.
"""

import re
import time
from datetime import date, datetime
from decimal import Decimal
from typing import Any

from connectors_kit import duckdb_with, need, postgres_url, settle_iceberg
from harness import cluster, finish

COLUMNS = "id INTEGER PRIMARY KEY, amount DECIMAL(12,2), n INTEGER, paid BOOLEAN, due DATE, done DATETIME, free DECIMAL"
ADDED = "big DECIMAL(30,4) DEFAULT 2.5"
NAMES = "id, amount, n, paid, due, done, free, big"
SIZES = {"small": 3, "large": 40_000}
AT = datetime.fromisoformat("2027-01-05 14:03:00")
ROW = (2, Decimal("20.00"), 2, True, date(2027, 1, 5), AT, 0.5, Decimal("2.5"))
LISTED = "bigint, numeric(12,2), bigint, boolean, date, timestamp without time zone, numeric, numeric(30,4)"
IN_DUCKDB = "BIGINT, DECIMAL(12,2), BIGINT, BOOLEAN, DATE, TIMESTAMP, DOUBLE, DECIMAL(30,4)"
IN_ICEBERG = "long, decimal(12, 2), long, boolean, date, timestamp, double, decimal(30, 4)"
CATALOG = """SELECT format_type(atttypid, atttypmod) FROM pg_attribute JOIN pg_class c ON attrelid = c.oid
JOIN pg_namespace n ON relnamespace = n.oid WHERE nspname = 'public' AND relname = %s AND attnum <= 8 ORDER BY attnum"""
SIZED = """SELECT data_type, numeric_precision, numeric_scale FROM information_schema.columns
WHERE table_schema = 'public' AND table_name = %s AND column_name = 'amount'"""

with cluster("--lakes", 1) as c:

    def load(name: str) -> Any:
        rest = need("pyiceberg.catalog.rest")
        catalog = rest.RestCatalog("lake", uri=f"{c.url}/iceberg", token=c.token or "none")
        return catalog.load_table(f"field.{name}")

    def check_types(name: str, with_strays: list[str]) -> None:
        def in_iceberg(words: str) -> str:
            return re.sub(r"\w+", lambda it: it[0] + "_fitting" * (it[0] in with_strays), words)

        with need("psycopg").connect(postgres_url(c, "field"), autocommit=True) as pg:
            listed = ", ".join(it for (it,) in pg.execute(CATALOG, [name]))
            assert listed == LISTED, listed
            assert pg.execute(SIZED, [name]).fetchall() == [("numeric", 12, 2)]
            for binary in False, True:
                sql = f"SELECT {NAMES} FROM {name} WHERE id = 2 AND done >= %s AND amount = %s"
                rows = pg.execute(sql, [AT, ROW[1]], binary=binary).fetchall()
                assert rows == [ROW], rows
        with duckdb_with("postgres_scanner", "httpfs", "avro", "iceberg") as duck:
            duck.execute(f"ATTACH '{postgres_url(c, 'field')}' AS pg (TYPE postgres, READ_ONLY)")
            duck.execute(
                f"ATTACH '' AS lake (TYPE iceberg, ENDPOINT '{c.url}/iceberg', TOKEN '{c.token or 'none'}')"
            )
            for table in f"pg.{name}", f"lake.field.{name}":
                sql = f"SELECT {NAMES} FROM {table} WHERE id = 2 AND paid AND amount > 19.99 AND done > '2027-01-05'"
                sql = in_iceberg(sql) if table.startswith("lake") else sql
                types = ", ".join(it[1] for it in duck.execute(f"DESCRIBE {sql}").fetchall())
                assert types == IN_DUCKDB, (table, types)
                assert duck.execute(sql).fetchall() == [ROW], table
        table, names = load(name), in_iceberg(NAMES).split(", ")
        types = ", ".join(str(table.schema().find_type(it)) for it in names)
        assert types == IN_ICEBERG, types
        [row] = (
            table.scan(row_filter=in_iceberg("id = 2 AND amount > 19.99")).to_arrow().to_pylist()
        )
        assert tuple(row[it] for it in names) == ROW, row

    def strays(name: str) -> dict[str, Any]:
        [row] = load(name).scan(row_filter="id = 3").to_arrow().to_pylist()
        assert not any(f"{it}_fitting" in row for it in row), row
        return {k: v for k, v in row.items() if k.find("_") > 0}

    def shown() -> None:
        settle_iceberg(c, "field")
        time.sleep(3.5)  # A client keeps its snapshot until it has paused for 3 s.

    c.publish("field", 1, "".join(f"CREATE TABLE {name}({COLUMNS});" for name in SIZES))
    c.create("acme", "field")
    for name, size in SIZES.items():
        numbers = (
            f"WITH RECURSIVE s(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM s WHERE i < {size})"
        )
        values = "i, iif(i = 2, 20, i + 0.25), i, 1, '2027-01-05', '2027-01-05T14:03:00.000Z', 0.5"
        c.rows("acme", f"{numbers} INSERT INTO {name} SELECT {values} FROM s")
    settle_iceberg(c, "field")
    c.publish("field", 2, "".join(f"ALTER TABLE {name} ADD {ADDED};" for name in SIZES))
    shown()
    for name in SIZES:
        check_types(name, [])
        assert strays(name) == {}, strays(name)
    for name in SIZES:
        c.rows("acme", f"UPDATE {name} SET amount = 1.005, n = '', done = 1799157780 WHERE id = 3")
    shown()
    for name in SIZES:
        expected = {"amount_real": 1.005, "n_text": "", "done_integer": 1799157780}
        expected |= dict.fromkeys(["amount_fitting", "n_fitting", "done_fitting"])
        assert strays(name) == expected, strays(name)
        check_types(name, ["amount", "n", "done"])
    for name in SIZES:
        c.rows("acme", f"DELETE FROM {name} WHERE id = 3")
    shown()
    for name in SIZES:
        check_types(name, [])
    finish(True, "every client got the declared types")
