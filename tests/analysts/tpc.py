"""Checks and times the queries of TPC-H or TPC-DS, here and in DuckDB on Parquet files.

    tests/analysts/install
    tests/analysts/.venv/bin/python tests/analysts/tpc.py target/release/tidewater FOLDER tpch 1

It runs `tidewater dev` in FOLDER, and the first time deals the rows out to 16 databases. There a
decimal is a REAL and a date is TEXT, as in an app. DuckDB has its own types. Each time is the
median of the repeats that follow a first run. It fails if an answer differs from DuckDB's.
"""

import argparse
import contextlib
import datetime
import decimal
import json
import math
import pathlib
import statistics
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from duckdb import DuckDBPyConnection

from bench import Run, cpu_seconds, timed
from duck import duckdb_with

Rows = list[Any]
DATABASES = 16
ROWS_A_STATEMENT = 5000
GENERATORS = {"tpch": "dbgen", "tpcds": "dsdgen"}
SQLITE_TYPES = {"INTEGER": "INTEGER", "BIGINT": "INTEGER", "DECIMAL": "REAL"}


class Refused(Exception):
    pass


def call(method: str, url: str, body: object) -> Any:  # noqa: ANN401
    """Tries again for as long as the cluster asks for that."""
    while True:
        try:
            request = urllib.request.Request(url, json.dumps(body).encode(), method=method)
            with urllib.request.urlopen(request) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            if error.code not in (429, 503):
                raise Refused(error.read().decode()) from None
            time.sleep(1)


@contextlib.contextmanager
def cluster(program: str, folder: pathlib.Path, lakes: int) -> Iterator[Any]:
    flags = f"--port 0 --regions 1 --latency 0 --lakes {lakes}".split()
    with subprocess.Popen([program, "dev", "--dir", folder, *flags], stdout=subprocess.PIPE) as dev:
        try:
            assert dev.stdout and dev.stdout.readline().startswith(b"ready"), "it didn't start"
            yield json.loads((folder / "cluster.json").read_text())
        finally:
            dev.terminate()


def generate(duck: DuckDBPyConnection, suite: str, scale: float, folder: pathlib.Path) -> None:
    duck.execute(f"CALL {GENERATORS[suite]}(sf = {scale})")
    folder.mkdir(parents=True)
    for (table,) in duck.execute("SHOW TABLES").fetchall():
        duck.execute(f"COPY {table} TO '{folder / table}.parquet'; DROP TABLE {table}")


def load(duck: DuckDBPyConnection, layout: Any, app: str, tables: list[str]) -> None:  # noqa: ANN401
    url = layout["url"]
    types = {
        table: {
            name: SQLITE_TYPES.get(kind.split("(")[0], "TEXT")
            for name, kind, *_ in duck.execute(f"DESCRIBE {table}").fetchall()
        }
        for table in tables
    }
    columns = {t: ", ".join(f"{name} {kind}" for name, kind in types[t].items()) for t in tables}
    schema = "".join(f"CREATE TABLE {table} ({columns[table]});" for table in tables)
    call("PUT", f"{url}/v1/apps/{app}/versions/1", {"sql": schema})

    def fill(number: int) -> None:
        db, rows = f"{app}-{number}", duck.cursor()
        call(
            "PUT", f"{url}/v1/databases/{db}", {"app": app, "region": layout["nodes"][0]["region"]}
        )
        for table in tables:
            values = ", ".join(
                f"coalesce('''' || replace({name}::text, '''', '''''') || '''', 'NULL')"
                for name in types[table]
            )
            mine = f"hash({next(iter(types[table]))}) % {DATABASES} = {number}"
            rows.execute(f"SELECT '(' || concat_ws(',', {values}) || ')' FROM {table} WHERE {mine}")
            while some := rows.fetchmany(ROWS_A_STATEMENT):
                sql = f"INSERT INTO {table} VALUES " + ",".join(row for (row,) in some)
                requests = [{"type": "execute", "stmt": {"sql": sql}}, {"type": "close"}]
                reply = call("POST", f"{url}/db/{db}/v2/pipeline", {"requests": requests})
                assert reply["results"][0]["type"] == "ok", reply

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(fill, range(DATABASES)))


def is_same(ours: Rows, theirs: Rows) -> bool:
    def plain(value: object) -> object:
        if isinstance(value, int | float | decimal.Decimal):
            return float(value)
        return str(value) if isinstance(value, datetime.date) else value

    def in_order(rows: Rows) -> list[object]:
        def key(row: list[object]) -> list[str]:
            return [f"{it:.7g}" if isinstance(it, float) else str(it) for it in row]

        return [
            it for row in sorted((list(map(plain, row)) for row in rows), key=key) for it in row
        ]

    return len(ours) == len(theirs) and all(
        math.isclose(a, b, rel_tol=1e-9, abs_tol=1e-9)
        if isinstance(a, float) and isinstance(b, float)
        else a == b
        for a, b in zip(in_order(ours), in_order(theirs), strict=True)
    )


def compare(duck: DuckDBPyConnection, layout: Any, options: argparse.Namespace) -> int:  # noqa: ANN401
    """Prints a line for each query, and gives how many answers were wrong."""
    url, lakes = layout["url"], [it["pid"] for it in layout["nodes"] if it["role"] == "lake"]

    def ask(sql: str, at: object) -> Any:  # noqa: ANN401
        return call("POST", f"{url}/v1/lake/query", {"app": options.suite, "sql": sql, "at": at})

    def ours(sql: str) -> Run:
        return timed(lambda: ask(sql, snapshot)["rows"], partial(cpu_seconds, lakes))

    def theirs(sql: str) -> Run:
        return timed(lambda: duck.execute(sql).fetchall(), lambda: [time.process_time()])

    ask("SELECT 1", datetime.datetime.now(datetime.UTC).isoformat())
    call("POST", f"{url}/v1/lake/compact", {})
    snapshot, wrong, times = ask("SELECT 1", None)["snapshot"], 0, []
    print("query, and wall and CPU seconds here and in DuckDB")
    for number, sql in theirs(f"FROM {options.suite}_queries()").rows:
        try:
            is_right = is_same(ours(sql).rows, theirs(sql).rows)
        except Refused as refusal:
            print(f"{number:3} refused: {refusal}", flush=True)
            continue
        wrong += not is_right
        repeats = [(ours(sql), theirs(sql)) for _ in range(options.repeats)]
        each = [(here.wall, here.cpu, there.wall, there.cpu) for here, there in repeats]
        times.append([statistics.median(column) for column in zip(*each, strict=True)])
        shown = [f"{it:7.3f}" for it in times[-1]]
        print(f"{number:3}", *shown, "right" if is_right else "WRONG", flush=True)
    totals = [sum(column) for column in zip(*times, strict=True)]
    print("all", *[f"{it:7.3f}" for it in totals], f"{len(times) - wrong} right, {wrong} wrong")
    print(f"{totals[0] / totals[2]:.2f} times DuckDB's time, {totals[1] / totals[3]:.2f} its CPU")
    return wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program")
    parser.add_argument("folder", type=pathlib.Path)
    parser.add_argument("suite", choices=GENERATORS)
    parser.add_argument("scale", type=float)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--lakes", type=int, default=1)
    options = parser.parse_args()
    duck, files = duckdb_with(options.suite), options.folder / "parquet"
    # As in PostgreSQL.
    duck.execute("SET integer_division = true")
    duck.execute("SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
    is_new = not files.exists()
    if is_new:
        generate(duck, options.suite, options.scale, files)
    tables = sorted(file.stem for file in files.iterdir())
    for table in tables:
        duck.execute(f"CREATE VIEW {table} AS FROM '{files / table}.parquet'")
    with cluster(options.program, options.folder / "cluster", options.lakes) as layout:
        if is_new:
            load(duck, layout, options.suite, tables)
        wrong = compare(duck, layout, options)
    sys.exit(wrong > 0)


if __name__ == "__main__":
    main()
