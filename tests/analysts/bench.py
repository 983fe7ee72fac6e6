"""Times analysts' queries here and in DuckDB, on the same changes and the same number of cores.

    cargo build --release -p tidewater-analytics --example queries
    tests/analysts/install
    tests/analysts/.venv/bin/python tests/analysts/bench.py --changes 20000000

"First" is a query at a snapshot that no query has read, and "again" is one at a snapshot that
another has. DuckDB gets the faster of two ways to pick the latest rows. Answers must agree.
"""

import argparse
import contextlib
import itertools
import json
import math
import pathlib
import shutil
import statistics
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from typing import Any

import duckdb

Rows = list[Any]
PROGRAM = pathlib.Path(__file__).parents[2] / "target/release/examples/queries"
REPEATS = 3
QUERIES = {
    "count": "SELECT count(*) FROM jobs",
    "filter": "SELECT count(*), sum(price) FROM jobs WHERE state = 'done' AND title LIKE '%ab%'",
    "group-by": "SELECT state, count(*), sum(price), avg(minutes) FROM jobs GROUP BY 1 ORDER BY 1",
    "join": """SELECT c.city, count(*), sum(j.price) FROM jobs j
        JOIN customers c ON c._db = j._db AND c.id = j.customer GROUP BY 1 ORDER BY 1""",
    "top-k": "SELECT _db, id, price, title FROM jobs ORDER BY price DESC, _db, id LIMIT 10",
}
TABLES = {"jobs": "customer state price minutes title notes", "customers": "name city"}


def post(url: str, sql: str, at: int, result_format: str = "json") -> Any:  # noqa: ANN401
    body = json.dumps({"app": "field", "sql": sql, "at": at, "format": result_format})
    return urllib.request.urlopen(f"{url}/v1/lake/query", body.encode())


def ours(url: str, sql: str, at: int) -> Rows:
    with post(url, sql, at) as reply:
        return list(json.load(reply)["rows"])


def timed(run: Callable[[], Rows]) -> tuple[float, Rows]:
    started = time.perf_counter()
    rows = run()
    return time.perf_counter() - started, rows


def median(run: Callable[[], Rows]) -> float:
    return statistics.median(timed(run)[0] for _ in range(REPEATS))


def export(duck: duckdb.DuckDBPyConnection, url: str, at: int) -> None:
    """Gives DuckDB every change, in Parquet that it wrote, sorted by database, key and LSN."""
    for table in TABLES:
        part = "SELECT *, _lsn * 1000 + _seq AS _order FROM history.{} WHERE _snapshot % 16 = {}"
        for n in range(16):
            reply = post(url, part.format(table, n), at, "parquet")
            with reply, open(f"part-{n}.parquet", "wb") as file:
                shutil.copyfileobj(reply, file)
        ordered = "SELECT * FROM 'part-*.parquet' ORDER BY _db, id, _order"
        duck.execute(f"COPY ({ordered}) TO '{table}.parquet' (COMPRESSION zstd)")


def latest_rows(table: str, at: int) -> list[str]:
    changes = f"FROM '{table}.parquet' WHERE _snapshot <= {at}"
    last = "row_number() OVER (PARTITION BY _db, id ORDER BY _order DESC) = 1"
    picks = ", ".join(f"arg_max({c}, _order) AS {c}" for c in [*TABLES[table].split(), "_op"])
    ways = [f"SELECT * {changes} QUALIFY {last}", f"SELECT _db, id, {picks} {changes} GROUP BY ALL"]
    return [f"SELECT * FROM ({way}) WHERE _op <> 'delete'" for way in ways]


def in_duckdb(duck: duckdb.DuckDBPyConnection, views: dict[str, str], sql: str) -> Rows:
    tables = ", ".join(f"{table} AS ({view})" for table, view in views.items())
    return duck.execute(f"WITH {tables} {sql}").fetchall()


def check_same(these: Rows, those: Rows) -> None:
    for a, b in zip(itertools.chain(*these), itertools.chain(*those), strict=True):
        assert a == b or math.isclose(a, b, rel_tol=1e-9), (these, those)


def compare(duck: duckdb.DuckDBPyConnection, url: str, at: int, label: str) -> list[list[float]]:
    ways = [{table: latest_rows(table, at)[way] for table in TABLES} for way in range(2)]
    for table, view in ways[0].items():
        live = f"{view} ORDER BY _db, id"
        duck.execute(f"COPY ({live}) TO 'live-{table}.parquet' (COMPRESSION zstd)")
    plain = {table: f"FROM 'live-{table}.parquet'" for table in TABLES}
    unread = iter(range(at - 1, 0, -1))
    results = []
    for name, sql in QUERIES.items():
        first = statistics.median(
            timed(partial(ours, url, sql, next(unread)))[0] for _ in range(REPEATS)
        )
        check_same(ours(url, sql, at), in_duckdb(duck, ways[1], sql))
        again = median(partial(ours, url, sql, at))
        picking = min(median(partial(in_duckdb, duck, views, sql)) for views in ways)
        results.append([first, again, picking, median(partial(in_duckdb, duck, plain, sql))])
        print(f"{label:8}{name:10}" + "".join(f"{s * 1000:16.0f}" for s in results[-1]), flush=True)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in [("changes", 20_000_000), ("databases", 100_000), ("cores", 4)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--nodes", type=int, default=1, help="lake nodes, each with --cores")
    options = parser.parse_args()
    sizes = [options.changes, options.databases, options.cores, options.nodes]
    command = [str(part) for part in [PROGRAM, *sizes]]
    server = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    with server, tempfile.TemporaryDirectory() as folder, contextlib.chdir(folder):
        assert server.stdout is not None
        lake = json.loads(server.stdout.readline())
        duck = duckdb.connect(config={"autoinstall_known_extensions": False})
        export(duck, lake["url"], lake["newest"])
        duck.execute(f"SET threads = {options.cores * options.nodes}")
        duck.execute("SET parquet_metadata_cache = true")
        headings = ["first", "again", "DuckDB picking", "DuckDB plain"]
        print(f"{'ms':18}" + "".join(f"{heading:>16}" for heading in headings))
        old = lake["snapshots"][len(lake["snapshots"]) // 2]
        results = compare(duck, lake["url"], lake["newest"], "newest")
        results += compare(duck, lake["url"], old, "old")
    means = [statistics.geometric_mean(column) for column in zip(*results, strict=True)]
    print(f"{'geometric mean':18}" + "".join(f"{s * 1000:16.0f}" for s in means))


if __name__ == "__main__":
    main()
