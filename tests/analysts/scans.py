"""Measures analysts' queries on a running cluster while updates go on, against DuckDB.

    tests/analysts/install
    tests/analysts/.venv/bin/python tests/analysts/scans.py --workspaces 20000 --jobs 100

The app is that of `tidewater bench`, with 127 tables. Workspaces have heavy-tailed numbers of jobs,
as many events and half as many visits. DuckDB gets a plain Parquet copy of the live rows, and every
answer is compared with its own. The lake's CPU is counted without what ingest uses meanwhile.
"""

import argparse
import itertools
import random
import statistics
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import duckdb

sys.path += [str(Path(__file__).parents[1] / it) for it in ("cases", "cases/kits")]

from harness import Cluster, Rows, cluster, now, tidewater
from nodes import find
from wide_kit import count_to, create_many, run_all

APP = "bench"
COPIED = {"jobs": "id, status", "jobs_events": "status, parent_id", "visits": "parent_id"}
JOIN = """SELECT j.status, e.status, count(*) FROM jobs j
    JOIN visits v ON v._db = j._db AND v.parent_id = j.id
    JOIN jobs_events e ON e._db = j._db AND e.parent_id = j.id GROUP BY 1, 2 ORDER BY 1, 2"""
QUERIES = {
    "count by status": "SELECT status, count(*) FROM jobs GROUP BY 1 ORDER BY 1",
    "top workspaces": """SELECT _db, count(*) FROM jobs WHERE status = 'billed'
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "join of three": JOIN,
}
STATES = ["new", "scheduled", "en route", "on site", "done", "billed"]
STATUS = "CASE abs(random()) % 6 {} END".format(
    " ".join(f"WHEN {n} THEN '{it}'" for n, it in enumerate(STATES))
)
UUID = "lower({})".format(" || '-' || ".join(f"hex(randomblob({n}))" for n in (4, 2, 2, 2, 6)))
UPDATES_A_SECOND = 300
ROUNDS = 4
ANALYSTS = 20


def fill(jobs: int) -> Iterator[str]:
    columns = "revision, status, title, customer, updated"
    values = f"1, {STATUS}, 'job ' || i, i / 3, 1790000000 + i * 600"
    parent = "(SELECT id FROM jobs WHERE number = i)"
    for table, rows, own_columns, own_values in [
        ("jobs", jobs, "id, number", f"{UUID}, i"),
        ("jobs_events", jobs, "id, parent_id", f"i, {parent}"),
        ("visits", jobs // 2, "id, parent_id", f"i, {parent}"),
    ]:
        insert = f"INSERT OR IGNORE INTO {table}({own_columns}, {columns})"
        yield f"{count_to(rows)}{insert} SELECT {own_values}, {values} FROM n"


def update(db: str, test: str) -> tuple[str, ...]:
    """`test` follows a row's number."""
    change = f"SET revision = revision + 1, status = {STATUS}"
    tables = [("jobs", "number"), ("jobs_events", "id")]
    return db, "BEGIN", *(f"UPDATE {t} {change} WHERE {key} {test}" for t, key in tables), "COMMIT"


def load(c: Cluster, workspaces: int, jobs: int) -> tuple[dict[str, int], list[str]]:
    """Gives each workspace's jobs, and when each round had updated its quarter of the rows."""
    app = ["--traffic", "app", "--seed", 1, "--databases", 1, "--rows", 1, "--load-only"]
    published = tidewater("bench", "--url", c.url, *app)
    assert published.returncode == 0, published.stderr
    chance, ends = random.Random(1), []
    names = create_many(c, APP, workspaces)
    sizes = {it: max(2, round(min(chance.lognormvariate(0, 1) / 1.65, 30) * jobs)) for it in names}
    run_all(c, ((db, "BEGIN", *fill(size), "COMMIT") for db, size in sizes.items()), clients=16)
    for quarter in range(ROUNDS):
        run_all(c, (update(db, f"% 4 = {quarter}") for db in names), clients=16)
        ends.append(now())
    c.lake(APP, "SELECT 1")
    c.manage("POST", "lake/compact", {})
    return sizes, ends


def keep_updating(c: Cluster, sizes: dict[str, int], stop: threading.Event) -> None:
    def updates() -> Iterator[tuple[str, ...]]:
        chance, names, began = random.Random(2), list(sizes), time.monotonic()
        for sent in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            time.sleep(max(0, began + sent / UPDATES_A_SECOND - time.monotonic()))
            db = chance.choice(names)
            yield update(db, f"= {chance.randint(1, sizes[db])}")

    run_all(c, updates(), clients=8)


@dataclass
class Cost:
    cpu: float
    wall: float
    rows: Rows
    snapshot: int = 0


class Analyst:
    def __init__(self, c: Cluster) -> None:
        self.c, self.lakes = c, find(c, "lake")
        self.duck = duckdb.connect(config={"threads": 4})
        before = self.cpu()
        time.sleep(10)
        self.ingest_cores = (self.cpu() - before) / 10

    def cpu(self) -> float:
        return sum(time.clock_gettime(~node["pid"] << 3 | 2) for node in self.lakes)

    def ask(self, sql: str, at: str | None = None) -> Cost:
        body = {"app": APP, "sql": sql} | ({"at": at} if at else {})
        before, began = self.cpu(), time.monotonic()
        reply = self.c.manage("POST", "lake/query", body)
        wall = time.monotonic() - began
        cpu = self.cpu() - before - self.ingest_cores * wall
        return Cost(cpu, wall, reply["rows"], reply.get("snapshot", 0))

    def copy_for_duckdb(self, at: str | int) -> None:
        """The export neither counts nor joins, so it shares no such code with the queries."""
        for table, columns in COPIED.items():
            raw, plain = (self.c.folder / f"{table}-{it}.parquet" for it in ("raw", "plain"))
            raw.unlink(missing_ok=True)
            sql = f"SELECT _db, {columns} FROM {table}"
            exported = self.c.cli("query", APP, sql, "--at", at, "--output", raw)
            assert exported.returncode == 0, exported.stderr
            self.duck.sql(f"COPY (FROM '{raw}' ORDER BY _db) TO '{plain}' (COMPRESSION zstd)")
            self.duck.sql(f"CREATE OR REPLACE VIEW {table} AS FROM '{plain}'")

    def compare(self, label: str, sql: str, ours: Cost, cpu: float) -> None:
        times = []
        for _ in range(3):
            began = time.process_time()
            rows = [list(row) for row in self.duck.sql(sql).fetchall()]
            times.append(time.process_time() - began)
        assert rows == ours.rows, f"{label}: {ours.rows} here, and {rows} in DuckDB"
        theirs = min(times)
        print(f"{label}: {cpu:.3f} s of CPU, DuckDB {theirs:.3f}, {cpu / theirs:.1f} times")


def measure_alone(analyst: Analyst, past: str) -> None:
    for name, sql in QUERIES.items():
        costs = []
        for _ in range(6):
            time.sleep(0.8)  # for another snapshot
            costs.append(analyst.ask(sql))
        print(f"{name}, the first time: {costs[0].cpu:.3f} s of CPU")
        analyst.copy_for_duckdb(costs[-1].snapshot)
        usual = statistics.median(it.cpu for it in costs[1:])
        analyst.compare(f"{name}, at a new snapshot", sql, costs[-1], usual)
    # Each query has a time of its own, so that none finds another's pick.
    for number, (name, sql) in enumerate(QUERIES.items()):
        at = f"{past[:-2]}{number}Z"
        cost = analyst.ask(sql, at)
        analyst.copy_for_duckdb(at)
        analyst.compare(f"{name}, at a past time", sql, cost, cost.cpu)


def measure_together(analyst: Analyst) -> None:
    alone, lags = statistics.median(analyst.ask(JOIN).wall for _ in range(3)), []
    with ThreadPoolExecutor(ANALYSTS) as pool:
        joins = [pool.submit(analyst.ask, JOIN) for _ in range(ANALYSTS)]
        while not all(it.done() for it in joins):
            lags.append(analyst.c.manage("GET", "lake")["lag_seconds"])
            time.sleep(0.2)
    slowest = max(it.result().wall for it in joins)
    print(
        f"{ANALYSTS} joins at once: the last ended after {slowest:.1f} s, which is "
        f"{slowest / (ANALYSTS * alone):.2f} times the sum of {alone:.2f} s each. "
        f"Lag reached {max(lags):.1f} s"
    )


def main(workspaces: int, jobs: int) -> None:
    with cluster("--lakes", 1, "--edges", 1, "--page-cache", "256MiB") as c:
        (sizes, ends), stop = load(c, workspaces, jobs), threading.Event()
        print(f"{sum(sizes.values())} jobs in {workspaces} workspaces", flush=True)
        with ThreadPoolExecutor(1) as pool:
            updating = pool.submit(keep_updating, c, sizes, stop)
            try:
                analyst = Analyst(c)
                counted = analyst.ask("SELECT count(*) FROM jobs").rows
                assert counted == [[sum(sizes.values())]], counted
                measure_alone(analyst, ends[ROUNDS // 2])
                measure_together(analyst)
            finally:
                stop.set()
            updating.result()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workspaces", type=int, default=20_000)
    parser.add_argument("--jobs", type=int, default=100, help="the mean for a workspace")
    main(**vars(parser.parse_args()))
