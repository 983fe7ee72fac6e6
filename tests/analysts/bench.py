"""Times analysts' queries here and in DuckDB, on the same changes and the same cores.

    cargo build --release -p tidewater-analytics --example queries
    target/release/examples/queries fill FOLDER 200000000 100000
    tests/analysts/install
    tests/analysts/.venv/bin/python tests/analysts/bench.py FOLDER 0-3 4-7 8-11 12-15

Each list of cores is one lake node's. The first node alone is compared with DuckDB on its cores,
and with all the nodes. "Cold" is the first query of nodes that have just started, and "again" the
same query once more. DuckDB gets the faster of two ways to pick the latest rows. Runs alternate,
every answer is checked against DuckDB's, and each line of `FOLDER/runs.jsonl` is one run.
"""

import argparse
import collections
import contextlib
import itertools
import json
import math
import os
import pathlib
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any

import duckdb

Rows = list[Any]
PROGRAM = pathlib.Path(__file__).parents[2] / "target/release/examples/queries"
QUERIES = {
    "count": "SELECT count(*) FROM jobs",
    "filter": "SELECT count(*), sum(price) FROM jobs WHERE state = 'done' AND title LIKE '%ab%'",
    "group-by": "SELECT state, count(*), sum(price), avg(minutes) FROM jobs GROUP BY 1 ORDER BY 1",
    "join": """SELECT c.city, count(*), sum(j.price) FROM jobs j
        JOIN customers c ON c._db = j._db AND c.id = j.customer GROUP BY 1 ORDER BY 1""",
    "top-k": "SELECT _db, id, price, title FROM jobs ORDER BY price DESC, _db, id LIMIT 10",
}
TABLES = {"jobs": "customer state price minutes title", "customers": "name city"}
PICKING = ["DuckDB window", "DuckDB arg_max"]


@dataclass
class Run:
    wall: float
    cpu: float
    # The CPU seconds of the busiest process: on a busy machine, the fairer guide to scaling.
    busiest: float
    rows: Rows


def timed(run: Callable[[], Rows], cpu: Callable[[], list[float]]) -> Run:
    wall_before, cpu_before = time.perf_counter(), cpu()
    rows = run()
    used = [after - before for before, after in zip(cpu_before, cpu(), strict=True)]
    return Run(time.perf_counter() - wall_before, sum(used), max(used), rows)


def cpu_seconds(pids: list[int]) -> list[float]:
    stats = [pathlib.Path(f"/proc/{pid}/stat").read_text().split() for pid in pids]
    return [(int(stat[13]) + int(stat[14])) / os.sysconf("SC_CLK_TCK") for stat in stats]


@contextlib.contextmanager
def lake(program: str, cores: list[str]) -> Iterator[Callable[[str, int], Run]]:
    command = [program, "serve", os.getcwd(), *cores]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as server:
        assert server.stdout is not None
        nodes = json.loads(server.stdout.readline())

        def rows(sql: str, at: int) -> Rows:
            body = json.dumps({"app": "field", "sql": sql, "at": at}).encode()
            with urllib.request.urlopen(f"{nodes['url']}/v1/lake/query", body) as reply:
                return list(json.load(reply)["rows"])

        # The nodes dial each other as they start.
        time.sleep(0.5)
        yield lambda sql, at: timed(partial(rows, sql, at), partial(cpu_seconds, nodes["pids"]))


def latest_rows(table: str, last_round: int) -> list[str]:
    changes = f"FROM '{table}-*.parquet' WHERE _round <= {last_round}"
    last = "row_number() OVER (PARTITION BY _db, id ORDER BY _order DESC) = 1"
    columns = [*TABLES[table].split(), "_deleted"]
    picks = ", ".join(f"arg_max({c}, _order) AS {c}" for c in columns)
    ways = [f"SELECT * {changes} QUALIFY {last}", f"SELECT _db, id, {picks} {changes} GROUP BY ALL"]
    return [f"SELECT * FROM ({way}) WHERE NOT _deleted" for way in ways]


def duckdb_tables(duck: duckdb.DuckDBPyConnection, last_round: int) -> dict[str, dict[str, str]]:
    """Each way in which DuckDB reads the live rows, with its query for each table."""
    ways = {
        way: {t: latest_rows(t, last_round)[n] for t in TABLES} for n, way in enumerate(PICKING)
    }
    files = {table: f"live-{table}-{last_round}.parquet" for table in TABLES}
    for table, file in files.items():
        if not os.path.exists(file):
            live = f"{ways[PICKING[1]][table]} ORDER BY _db, id"
            duck.execute(f"COPY ({live}) TO '{file}' (COMPRESSION zstd)")
    return ways | {"DuckDB plain": {table: f"FROM '{file}'" for table, file in files.items()}}


def in_duckdb(duck: duckdb.DuckDBPyConnection, views: dict[str, str], sql: str) -> Run:
    tables = ", ".join(f"{table} AS ({view})" for table, view in views.items())
    return timed(
        lambda: duck.execute(f"WITH {tables} {sql}").fetchall(), lambda: [time.process_time()]
    )


def check_same(these: Rows, those: Rows) -> None:
    for a, b in zip(itertools.chain(*these), itertools.chain(*those), strict=True):
        assert a == b or (isinstance(a, float) and math.isclose(a, b, rel_tol=1e-9)), (these, those)


def our_runs(options: argparse.Namespace, sql: str, at: int) -> dict[str, Run]:
    runs: dict[str, Run] = {}
    for count in sorted({1, len(options.cores)}):
        with lake(options.program, options.cores[:count]) as ask:
            runs |= {f"{count} cold": ask(sql, at), f"{count} again": ask(sql, at)}
    return runs


def compare(options: argparse.Namespace, moment: str, at: int, last_round: int) -> Iterator[Any]:
    """For each query, the median wall and CPU seconds of each way to run it."""
    duck = duckdb.connect(config={"autoinstall_known_extensions": False})
    duck.execute(f"SET threads = {len(os.sched_getaffinity(0))}; SET parquet_metadata_cache = true")
    duck.execute("SET memory_limit = '32GB'")
    ways = duckdb_tables(duck, last_round)
    for name, sql in QUERIES.items():
        expected = in_duckdb(duck, ways["DuckDB plain"], sql).rows
        runs: dict[str, list[tuple[float, ...]]] = collections.defaultdict(list)
        rivals = [] if options.without_duckdb else list(ways)
        for _ in range(options.repeats):
            turn = our_runs(options, sql, at) | {w: in_duckdb(duck, ways[w], sql) for w in rivals}
            for way, run in turn.items():
                check_same(run.rows, expected)
                runs[way].append((run.wall, run.cpu, run.busiest))
                with open("runs.jsonl", "a") as log:
                    print(json.dumps([moment, name, way, *runs[way][-1]]), file=log)
            # One run tells which way is the slower.
            if all(way in rivals for way in PICKING):
                slower = max(PICKING, key=lambda way: runs[way])
                rivals.remove(slower)
                del runs[slower]
        medians = {
            "DuckDB picking" if way in PICKING else way: [
                statistics.median(times) for times in zip(*pairs, strict=True)
            ]
            for way, pairs in runs.items()
        }
        yield f"{moment} {name}", medians


def show(label: str, medians: dict[str, list[float]]) -> None:
    cells = [
        f"{way}: {wall:.2f} ({cpu:.2f}, {most:.2f})" for way, (wall, cpu, most) in medians.items()
    ]
    print(f"{label:16}", *cells, sep=" | ", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder")
    parser.add_argument("cores", nargs="+", help="a range for each lake node, such as 0-3")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--program", default=str(PROGRAM))
    parser.add_argument("--without-duckdb", action="store_true", help="it still checks answers")
    options = parser.parse_args()
    os.chdir(options.folder)
    first, last = map(int, options.cores[0].split("-"))
    os.sched_setaffinity(0, range(first, last + 1))
    # As low as our query threads run, so that other work on the machine slows both alike.
    os.nice(5)
    snapshots = json.loads(pathlib.Path("snapshots.json").read_text())
    print("Seconds of wall time, and in brackets of CPU: in all, and on the busiest node")
    results = []
    for moment, last_round in [("newest", len(snapshots) - 1), ("old", len(snapshots) // 2)]:
        for label, medians in compare(options, moment, snapshots[last_round], last_round):
            show(label, medians)
            results.append(medians)
    mean = statistics.geometric_mean
    means = {w: [mean(max(r[w][n], 0.001) for r in results) for n in range(3)] for w in results[0]}
    show("geometric mean", means)


if __name__ == "__main__":
    main()
